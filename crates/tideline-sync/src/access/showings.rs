//! The motions whose past the user has agreed to show to removed trustees.
//!
//! A trustee cannot vote for a motion without its past, which may have been written since her removal.
//! A vote alone never shows her that, since her removal may reach the voter only after it.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Malformed, OpId, Permissions,
    codec::{Put, Reader},
    rule::{Entry, Roster},
};

use crate::limits;

/// Each motion that the user has agreed to show, with the trustee whom they named.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Showings(BTreeSet<(OpId, Key)>);

impl Showings {
    /// Agrees that `who` is shown the past of `motion`, once it awaits her vote.
    pub fn agree(&mut self, motion: OpId, who: Key) {
        self.0.insert((motion, who));
    }

    /// How many have been agreed to.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The motions that `me` has voted for, and that `who` needs to be shown but is not.
    pub fn awaited_by(&self, permissions: Permissions, me: Key, who: Key) -> Vec<OpId> {
        let Permissions { ledger, roster, .. } = permissions;
        let holds_past = |motion| {
            ledger.get(motion).author == who || roster.voters(motion).any(|voter| voter == who)
        };
        let motions = motions_that_would_restore(permissions, me, who).into_iter();
        let needed = motions.filter(|&it| !holds_past(it)).map(|it| ledger.id(it));
        needed.filter(|&motion| !self.allows(motion, who)).collect()
    }

    /// Whether the user has agreed that `who` is shown the past of `motion`.
    pub fn allows(&self, motion: OpId, who: Key) -> bool {
        self.0.contains(&(motion, who))
    }

    /// The bytes for a host to keep.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&Vec::from_iter(&self.0), |(motion, who), out| {
            out.put(&motion.0);
            out.put(&who.0);
        });
        out
    }

    /// Reads what was kept. Bytes that are unreadable agree to nothing.
    pub fn decode(bytes: &[u8]) -> Self {
        let showing =
            |from: &mut Reader| Ok::<_, Malformed>((OpId::decode(from)?, Key::decode(from)?));
        let showings = Reader::new(bytes).list(bytes.len(), "showings", showing);
        Self(showings.into_iter().flatten().collect())
    }
}

/// The latest revocations for which `me` has voted, that would make the trustee `who` a member again
/// if they were carried, and that lack no votes but those of the trustees whom they would restore.
pub(super) fn motions_that_would_restore(
    permissions: Permissions,
    me: Key,
    who: Key,
) -> Vec<Entry> {
    let Permissions { ledger, roster, .. } = permissions;
    // Someone who is barred may look like a member, whom any motion at all would leave one.
    if !roster.trustees().contains(&who) || roster.role(who).is_some() {
        return Vec::new();
    }
    let endorsed = ledger.authored_by(me).iter().rev().filter_map(|&entry| ledger.motion(entry));
    let is_open = |&motion: &Entry| {
        ledger.is_revocation(motion)
            && permissions.op_of(motion).is_some()
            && !roster.is_carried(motion)
            && roster.voters(motion).any(|voter| voter == me)
    };
    let awaits_them = |&motion: &Entry| {
        let outcome = Roster::decide_with_quorum_for(ledger, &[motion]);
        let is_restored = |&it: &Key| roster.role(it).is_none() && outcome.role(it).is_some();
        let restored = roster.trustees().iter().copied().filter(is_restored);
        let votes = BTreeSet::from_iter(restored.chain(roster.voters(motion)));
        is_restored(&who) && votes.len() >= roster.quorum() as usize
    };
    endorsed.filter(is_open).take(limits::MOTIONS_SHOWN).filter(awaits_them).collect()
}
