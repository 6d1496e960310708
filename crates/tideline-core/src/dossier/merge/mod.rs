//! What is done so that edits which were made apart read well together, and is marked where they do not.
//!
//! Nothing here decides what counts, or the order of characters. An author calls it to choose which
//! edits to sign, and a reader to find what needs a person's choice.
//!
//! | Module | Keeps whole |
//! |---|---|
//! | `collision` | Sentences and moves: it finds those that nobody wrote, and carries out a choice |
//! | `lines` | Lines, with their styles and numbers |
//! | `repeats` | Lines and documents that two laptops both added |
//! | `tables` | The rows of a table |
//!
//! Disputes over formats are found in `formatting`, beside the index that they read.

pub(super) mod collision;
pub(super) mod lines;
pub(super) mod repeats;
pub(super) mod tables;
