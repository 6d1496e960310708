//! Seats and their ranks: "Seats, rank and authority" in `docs/RULE.md`.

use crate::{Key, OpId, Role};

/// A permission operation in one ledger, numbered in order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry(pub u32);

impl Entry {
    /// The create, which always comes first.
    pub const CREATE: Self = Self(0);

    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

/// Seniority. The lower rank is the senior, and no two seats share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// A founder, by place in the create's list.
    Founder(usize),
    /// Anyone else.
    Appointed {
        /// The most grants and revocations on any path from the grant to the create.
        depth: u32,
        /// The grant, which breaks ties.
        grant: OpId,
    },
}

/// What a founding admin or a grant makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Whose it is.
    pub holder: Key,
    /// What it allows.
    pub role: Role,
    /// Its grant, which for a founder is the create.
    pub grant: Entry,
    /// Its seniority.
    pub rank: Rank,
}
