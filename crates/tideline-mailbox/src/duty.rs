//! Sharing out the posts that any member could make, so that three hundred do not all make them.
//!
//! Everyone reads the same labels, and so sees the same lack at the same moment. Three rules keep them apart:
//!
//! 1. In a crowd or in company, only an admin, or an author with new work, posts without being asked to volunteer.
//! 2. In company, work that has only just come is left to its authors.
//! 3. In a crowd, a backlog begins with a short post whose labels say that more follows. The first such
//!    poster is its [`Carrier`], and the others leave it to her.

use tideline_core::{Key, Op};
use tideline_sync::{Disk, Replica};

use crate::{limits, mailbox::colleagues_in_use};

/// How much a visit takes upon itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// It posts the user's own work, and whatever else is too little to be worth sharing out.
    #[default]
    Own,
    /// It volunteers, after a random wait, for what nobody else has posted or is posting.
    Chores,
    /// It leaves nothing to anyone, since the user is waiting for it or is about to go.
    All,
}

/// What one visit goes by in choosing a post.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Shift {
    pub duty: Duty,
    /// If colleagues are connected: the first operation that is so recent that its author may yet post it.
    pub fresh_from: Option<Op>,
    /// Whether the visit has posted packs.
    pub has_posted: bool,
    /// Whether it has posted all that there was at one moment.
    pub has_caught_up: bool,
    /// The last operation of the [stage](crate::announcing::Stage) whose notices it has posted last.
    pub announced_stage: Option<Op>,
}

impl Shift {
    pub fn is_volunteer(self) -> bool {
        self.duty >= Duty::Chores
    }
}

/// Whether a dossier has too many members for each to do what any one could.
pub(crate) fn is_crowd<D: Disk>(replica: &Replica<D>) -> bool {
    colleagues_in_use(replica).nth(limits::FEW_MEMBERS - 1).is_some()
}

/// The member who is posting a backlog. It is not saved.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Carrier {
    poster: Key,
    /// When the first of an unbroken line of carriers was noticed, and when this one last was, in Unix seconds.
    since_s: u32,
    seen_at_s: u32,
}

impl Carrier {
    /// Who it is after a member's label, which may say that her post `goes_on`.
    pub fn after(old: Option<Self>, poster: Key, goes_on: bool, now_s: u32) -> Option<Self> {
        match old.filter(|it| it.is_alive(now_s)) {
            Some(other) if other.poster != poster => Some(other),
            old => goes_on.then(|| Self {
                poster,
                since_s: old.map_or(now_s, |it| it.since_s),
                seen_at_s: now_s,
            }),
        }
    }

    /// Its key, unless she has fallen silent, or has gone on for so long that she may only be pretending.
    pub fn key(self, now_s: u32) -> Option<Key> {
        let is_believed = self.since_s.abs_diff(now_s) < limits::CARRIER_BELIEVED_S;
        (self.is_alive(now_s) && is_believed).then_some(self.poster)
    }

    /// Whether she is still at it after the time for which she is left to it.
    pub fn is_overdue(self, now_s: u32) -> bool {
        self.is_alive(now_s) && self.key(now_s).is_none()
    }

    fn is_alive(self, now_s: u32) -> bool {
        self.seen_at_s.abs_diff(now_s) < limits::CARRIER_SILENCE_S
    }
}
