//! The rule of `docs/RULE.md`, as far as it can be decided from permission operations alone.
//!
//! A [`Ledger`] holds those operations and answers what never changes about them: whether they are
//! well formed, their past, their seats and ranks, what closes what. A [`Roster`] is what follows from
//! a ledger. Which *edits* a seat covers needs the rest of the graph, and is left to the dossier.
//!
//! | File | The part of the rule |
//! |---|---|
//! | `ledger` | Operations, and "only named keys sign" |
//! | `line` | Votes, adoption, the line, and what is carried |
//! | `sweep` | The two sweeps |
//! | `succession` | Loose trustees |
//! | `roster` | Members, secure charters, firm motions, and final and contestable removals |
//! | `closure` | Which revocations are behind a removal |
//! | `essentials` | What peers must compare |
//! | `candidates`, `incremental` | None: they reach the same roster sooner |

mod candidates;
mod closure;
mod essentials;
mod incremental;
mod ledger;
mod line;
mod roster;
mod seat;
mod sets;
mod succession;
mod sweep;

pub use incremental::Affected;
pub use ledger::Ledger;
pub use roster::{Removal, Roster, Standing};
pub use seat::{Entry, Rank, Seat};
pub use succession::UnsafeStep;
pub use sweep::Authority;
