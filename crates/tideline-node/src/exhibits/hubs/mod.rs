//! A laptop's side of the [lockers](tideline_mailbox::locker), where exhibits wait at hubs.
//!
//! No locker is polled. One is called only to leave a file or fetch one, to tell it of a change of members, or
//! because its hub has said that a file is wanted.

mod collecting;
mod errands;
mod leaving;
mod proving;
mod session;
mod sightings;
mod standing;
mod tending;

pub(super) use collecting::HubSearch;
pub(crate) use errands::{Lockers, run_errands};
pub use session::LockerError;
pub use standing::AtHub;
