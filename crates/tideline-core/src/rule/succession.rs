//! Whether an earlier charter on the line could yet get another successor. This is the third ground
//! on which a removal is contestable, under "Deciding" in `docs/RULE.md`.

use std::collections::{BTreeMap, BTreeSet};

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

    /// The grants and revocations that the step has dropped, though the author of the charter in force
    /// knew nothing of their being carried. They are those that an adopted rival upholds, and those for
    /// which a quorum of members voted before seeing the successor adopted.
    pub fn overlooked_motions(
        &self,
        is_member: impl Fn(Key) -> bool,
        present: &dyn Fn(Entry) -> bool,
    ) -> Vec<Entry> {
        let Self { ledger, line, charter, .. } = *self;
        let is_known =
            |entry| line.in_force().is_some_and(|it| it == entry || ledger.in_past(entry, it));
        let is_timely = |&vote: &Entry| {
            present(vote) && ledger.is_vote_under(vote, charter) && !self.is_adopted_as_of(&[vote])
        };
        let is_overlooked = |&motion: &Entry| {
            let mut voters = BTreeMap::<Key, bool>::new();
            for vote in ledger.endorsements_of(motion).iter().copied().filter(is_timely) {
                *voters.entry(ledger.get(vote).author).or_default() |= is_known(vote);
            }
            let known = voters.values().filter(|&&is_known| is_known).count();
            let members = voters.keys().filter(|&&voter| is_member(voter)).count();
            (known + 1..=members).contains(&(ledger.quorum_of(charter) as usize))
        };
        let voted = ledger.endorsed().filter(|&it| !ledger.is_charter(it)).filter(is_overlooked);
        let rivals =
            line.followers(charter).filter(|&it| line.has_quorum(ledger, it) && !is_known(it));
        voted.chain(rivals.flat_map(|rival| ledger.upholds(rival)).copied()).collect()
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
