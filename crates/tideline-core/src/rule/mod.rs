//! The rule of `docs/RULE.md`, as far as it can be decided from permission operations alone.
//!
//! A [`Ledger`] holds those operations and answers what never changes about them: their past, their
//! seats and ranks, what closes what. A [`Roster`] is the outcome of the two sweeps over a ledger.
//! Which *edits* a seat covers needs the rest of the graph, and is left to the dossier.

mod clock;
mod ledger;
mod roster;
mod sweep;

pub use ledger::{Entry, Ledger, Rank, Seat};
pub use roster::{Removal, Roster, Standing};
pub use sweep::Authority;
