//! The one place that says whether a copy is whole and sound.
//!
//! Whatever is worked out from a copy with a [`Flaw`] may be wrong for want of what it lacks: the
//! work that a revocation keeps, the text that is exported, the people who are carried into a move.
//! So all of those ask here first. Typing and reading never do, since the owner must be able to work.

use crate::{Disk, Replica};

/// Why a copy lacks something that it ought to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The disk has lost something that was saved. [`Replica::damage`] says what.
    Damaged,
    /// The first copy is only half received.
    Incomplete,
}

impl<D: Disk> Replica<D> {
    /// What keeps this copy from being whole and sound, if anything does.
    pub fn flaw(&self) -> Option<Flaw> {
        if self.is_damaged() {
            Some(Flaw::Damaged)
        } else {
            (!self.is_complete).then_some(Flaw::Incomplete)
        }
    }
}
