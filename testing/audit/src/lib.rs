//! A black-box check of what Tideline promises. It is never shipped.
//!
//! It uses only the documents and the public interfaces, and links none of the shipped crates. Its
//! two halves share only the [`record`]:
//!
//! - the [`recorder`] runs real peers and their users through faults and attacks, and writes down
//!   what was asked and what was answered. It judges nothing.
//! - the [`checker`] holds a record against each promise. It runs nothing.
//!
//! `docs/PROMISES.md` lists the promises, and `journal/promise-checks.md` has the results.

pub mod checker;
pub mod record;
pub mod recorder;
