//! The simulator's half for mailboxes: real replicas visiting a hub's real store, with no network and
//! on a clock of their own. The hub [lies](Lie), members [spoil](Sabotage) what they post, and a
//! [story] of all that replays from a seed. So does a [departure], which tests "left at the hub",
//! and a [desertion], which tests that and "collected" through long absences.
//!
//! It is a crate apart from `tideline-sim` so that the protocol's tests need not compile a hub.

pub mod departure;
pub mod desertion;
mod hub;
mod office;
mod sabotage;
pub mod story;

pub use hub::{HostileHub, Lie};
pub use office::{DAY_S, Office, Person, key, seed};
pub use sabotage::{Sabotage, junk};
