//! What a trustee has backed, and what carrying some motions would change.
//!
//! A removal lasts because any quorum that adopts a charter includes a trustee who backed the removal,
//! and that trustee votes for no charter that omits it.

use std::collections::BTreeSet;

use crate::{
    Key, Log, View,
    dossier::coverage::{Coverage, Windows},
    rule::{Entry, Roster},
};

/// Some grants and revocations.
pub(super) type Motions = BTreeSet<Entry>;

/// How many motions are tried one by one, to find which of them would change something. Each try
/// decides the whole ledger. If there are more, the trustee is asked about them all.
const MOST_TRIED_SINGLY: usize = 32;

impl View<'_> {
    /// "A trustee has backed a grant or revocation under a charter if they voted under it for that
    /// motion, or for a follower that upholds it."
    pub(super) fn backed_by(&self, trustee: Key, charter: Entry) -> Motions {
        let ledger = self.ledger();
        let mut backed = Motions::new();
        let signed = ledger.authored_by(trustee).iter().copied();
        let votes = signed.filter(|&it| self.holds_entry(it) && ledger.is_vote_under(it, charter));
        for motion in votes.filter_map(|vote| ledger.motion(vote)) {
            match ledger.follows(motion) {
                None => backed.extend([motion]),
                Some(followed) if followed == charter => backed.extend(ledger.upholds(motion)),
                Some(_) => {}
            }
        }
        backed
    }

    /// Whether `trustee` has voted for a motion under the charter in force, or for a follower that
    /// upholds it.
    pub fn has_backed(&self, trustee: Key, motion: Entry) -> bool {
        let is_backed = |charter| self.backed_by(trustee, charter).contains(&motion);
        self.has_voted(trustee, motion) || self.roster().charter().is_some_and(is_backed)
    }

    /// The latest follower of `charter` that `trustee` has voted for.
    pub fn latest_vote(&self, trustee: Key, charter: Entry) -> Option<Entry> {
        let voted = self.roster().followers(charter).filter(|&it| self.has_voted(trustee, it));
        voted.max_by_key(|&follower| self.ledger().lateness(follower))
    }

    pub(super) fn has_voted(&self, who: Key, motion: Entry) -> bool {
        self.roster().voters(motion).any(|voter| voter == who)
    }

    /// What the line upholds, up to and including `charter`. That stays carried under any follower.
    pub(super) fn upheld_through(&self, charter: Entry) -> Motions {
        let line = self.roster().line().iter().take_while(|&&it| it <= charter);
        line.flat_map(|&it| self.ledger().upholds(it)).copied().collect()
    }

    /// All that is carried now.
    pub(super) fn carried(&self) -> Motions {
        self.roster().carried(self.ledger()).collect()
    }

    /// Who would be a member, and what would stand, if just these motions were carried.
    pub(super) fn roster_carrying(&self, carried: &Motions) -> Roster {
        self.roster().supposing_carried(self.ledger(), &|it| self.holds_entry(it), carried)
    }

    /// Those of `extra` that "would change who is a member or what counts", if they were carried
    /// besides `carried`. A motion that only preserves the present state changes nothing.
    pub(super) fn consequential(&self, extra: &Motions, carried: &Motions) -> Motions {
        if extra.is_empty() {
            return Motions::new();
        }
        let without = self.roster_carrying(carried);
        let changes_something = |some: &Motions| {
            let with = self.roster_carrying(&(carried | some));
            !self.shows_the_same(&with, &without) && !self.shows_the_same(&with, self.roster())
        };
        if !changes_something(extra) {
            return Motions::new();
        }
        let singly = extra.iter().copied().filter(|_| extra.len() <= MOST_TRIED_SINGLY);
        let found = Motions::from_iter(singly.filter(|&it| changes_something(&[it].into())));
        if found.is_empty() { extra.clone() } else { found }
    }

    /// Whether two rosters have the same members, and count the same edits.
    fn shows_the_same(&self, one: &Roster, other: &Roster) -> bool {
        let graph = self.graph();
        let mut walks = self.dossier.verdicts.walks.clone();
        let affected = one.differences(self.ledger(), other).into_iter();
        let mut branches = affected.flat_map(|who| graph.branches_of(who, Log::Edits));
        one.members().eq(other.members())
            && branches.all(|&branch| {
                let [old, new] =
                    [one, other].map(|it| Coverage::new(graph, it, &mut walks).windows(branch));
                Windows::changes(&old, &new, self.seqs(branch).end).is_empty()
            })
    }

    pub(super) fn holds_entry(&self, entry: Entry) -> bool {
        self.holds(self.graph().op_of(entry))
    }
}
