//! Whether an earlier charter on the line could yet get another successor. This is the third ground
//! on which a removal is contestable, under "Deciding" in `docs/RULE.md`.

use std::collections::BTreeSet;

use super::{Entry, Ledger, line::Line};
use crate::Key;

/// A step of the line that the loose trustees of its earlier charter could undo.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsafeStep {
    /// The earlier charter.
    pub charter: Entry,
    /// Its successor on the line.
    pub successor: Entry,
    /// Its loose trustees.
    pub loose: Vec<Key>,
    /// Whether those of them who are not members could undo it alone. If not, it becomes safe when
    /// the others have seen the successor adopted.
    pub needs_repair: bool,
    /// Whether those who are not members are a quorum by themselves. No vote can guard against them,
    /// so such a step does not keep the charters after it from being secure.
    pub has_removed_quorum: bool,
}

/// One step of a line.
pub(super) struct Succession<'a> {
    pub ledger: &'a Ledger,
    pub line: &'a Line,
    pub charter: Entry,
    pub successor: Entry,
}

impl Succession<'_> {
    /// Whether these trustees, voting together, could give the charter another successor: "they are
    /// a quorum by themselves, or could complete the adoption of a later rival".
    pub fn could_be_undone_by(&self, trustees: &[Key]) -> bool {
        let Self { ledger, line, charter, successor } = *self;
        let quorum = ledger.quorum_of(charter) as usize;
        let could_complete = |rival| {
            let others = line.voters(rival).filter(|voter| !trustees.contains(voter));
            trustees.len() + others.count() >= quorum
        };
        let is_later = |&rival: &Entry| ledger.lateness(rival) > ledger.lateness(successor);
        trustees.len() >= quorum || line.followers(charter).filter(is_later).any(could_complete)
    }

    /// Whether `trustee` has "signed a permission operation that completes, or has in its past, a
    /// quorum of votes for the successor".
    pub fn was_seen_by(&self, trustee: Key, present: &dyn Fn(Entry) -> bool) -> bool {
        let signed = self.ledger.authored_by(trustee).iter().rev().copied();
        let since = signed.take_while(|&entry| entry > self.successor);
        since.filter(|&entry| present(entry)).any(|entry| self.is_adopted_as_of(&[entry]))
    }

    /// Whether a quorum of votes for the successor lies among `heads` and their past.
    pub fn is_adopted_as_of(&self, heads: &[Entry]) -> bool {
        let ledger = self.ledger;
        let is_seen =
            |&vote: &Entry| heads.iter().any(|&it| it == vote || ledger.in_past(vote, it));
        let mut voters = BTreeSet::new();
        self.votes().filter(is_seen).any(|vote| {
            voters.insert(ledger.get(vote).author);
            voters.len() >= ledger.quorum_of(self.charter) as usize
        })
    }

    /// The grants and revocations that some peer may have seen carried before it saw this step: under
    /// the earlier charter, or on a line of adopted rivals that the successor has displaced.
    pub fn carried_before(&self, is_heeded: impl Fn(Entry) -> bool) -> Vec<Entry> {
        let Self { ledger, line, charter, successor } = *self;
        let (mut carried, mut charters) = (Vec::new(), vec![charter]);
        while let Some(under) = charters.pop() {
            let is_timely = |&vote: &Entry| {
                is_heeded(vote)
                    && ledger.is_vote_under(vote, under)
                    && !self.is_adopted_as_of(&[vote])
            };
            let has_quorum = |&motion: &Entry| {
                let votes = ledger.endorsements_of(motion).iter().copied().filter(is_timely);
                let voters = BTreeSet::from_iter(votes.map(|vote| ledger.get(vote).author));
                voters.len() >= ledger.quorum_of(under) as usize
            };
            carried
                .extend(ledger.endorsed().filter(|&it| !ledger.is_charter(it)).filter(has_quorum));
            carried.extend(ledger.upholds(under));
            charters.extend(line.followers(under).filter(|&it| it != successor).filter(has_quorum));
        }
        carried
    }

    /// Every vote for the successor that the ledger holds.
    pub fn votes(&self) -> impl Iterator<Item = Entry> {
        let endorsements = self.ledger.endorsements_of(self.successor).iter().copied();
        endorsements.filter(|&entry| self.ledger.is_vote_under(entry, self.charter))
    }
}

impl Line {
    /// Each step from a charter to its successor, the earliest first.
    pub(super) fn steps<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = Succession<'a>> {
        let step = move |pair: &[Entry]| Succession {
            ledger,
            line: self,
            charter: pair[0],
            successor: pair[1],
        };
        self.charters.windows(2).map(step)
    }
}
