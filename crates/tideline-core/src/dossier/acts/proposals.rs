//! The charters that await votes, and which of them does no more than someone asks.

use std::cmp::Reverse;

use super::{backing::Motions, terms::Terms};
use crate::{View, rule::Entry};

/// How many proposals with the right trustees are examined, since each can take a decision of the
/// whole ledger. If none of those will do, a fresh charter does as well.
const MOST_EXAMINED: usize = 4;

impl View<'_> {
    /// The charters that are open to votes and that a member wrote or has voted for, the latest first.
    pub(super) fn pending_charters(&self) -> Vec<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let is_by_member = |it| roster.passed(it) && roster.role(ledger.get(it).author).is_some();
        let mut pending =
            Vec::from_iter(ledger.entries().filter(|&entry| ledger.is_charter(entry)));
        pending.retain(|&it| {
            (is_by_member(it) || self.has_members_vote(it)) && self.is_open_to_votes(it)
        });
        pending.sort_by_key(|&charter| Reverse(ledger.lateness(charter)));
        pending
    }

    /// Whether a charter follows the one in force, or is a repair. A repair follows an earlier charter
    /// on the line, and was written in the knowledge that the one in force was adopted. One written
    /// while that still awaited votes is a rival that lost, and a vote for it could undo a firm removal.
    pub(super) fn is_open_to_votes(&self, charter: Entry) -> bool {
        let (ledger, roster) = (self.ledger(), self.roster());
        let Some(followed) = ledger.follows(charter) else { return false };
        roster.charter() == Some(followed)
            || roster.line().binary_search(&followed).is_ok()
                && roster.knew_of_adoption(ledger, charter)
    }

    /// The latest proposal that has the trustees and the quorum of `terms`, and does no more than they
    /// ask. Confirming a removal must not hand the dossier to someone new.
    pub(super) fn proposal_within(&self, terms: &Terms, drops: &Motions) -> Option<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        // Its voters may all be removed for now, by the person whom it would dismiss.
        let is_by_heirs =
            |&it: &Entry| roster.voters(it).any(|voter| terms.trustees.contains(&voter));
        let mut alike = self.pending_charters();
        alike.extend(roster.followers(terms.follows).filter(is_by_heirs));
        alike.retain(|&it| terms.names_the_same(ledger, it) && self.is_open_to_votes(it));
        alike.sort_by_key(|&charter| Reverse(ledger.lateness(charter)));
        alike.dedup();
        alike
            .into_iter()
            .take(MOST_EXAMINED)
            .find(|&it| self.does_no_more(it, &terms.upholds, drops))
    }

    /// Whether a charter leaves all as it is, but for its trustees and for upholding and dropping
    /// what is asked. A voter may not omit what they have backed, so it may also uphold motions that
    /// change neither who is a member nor what counts, and drop those that would.
    pub fn does_no_more(&self, charter: Entry, upholds: &Motions, drops: &Motions) -> bool {
        let ledger = self.ledger();
        let expected = &(&self.carried() | upholds) - drops;
        let extra = &Motions::from_iter(ledger.upholds(charter).iter().copied()) - &expected;
        let has_vote = self.roster().voters(charter).next().is_some();
        let unasked = &Motions::from_iter(ledger.drops(charter)) - drops;
        unasked.is_disjoint(&expected)
            && self.consequential(&unasked, &expected) == unasked
            && extra.is_disjoint(drops)
            && (extra.is_empty() || has_vote && self.consequential(&extra, &expected).is_empty())
    }

    /// The latest follower of the charter in force that has a member's vote and upholds one of
    /// `motions`, with that motion.
    pub(super) fn proposal_upholding(&self, motions: &[Entry]) -> Option<(Entry, Entry)> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let upheld = |it| Some((it, *motions.iter().find(|m| ledger.upholds(it).contains(m))?));
        let voted = roster.followers(roster.charter()?).filter(|&it| self.has_members_vote(it));
        voted.filter_map(upheld).max_by_key(|&(charter, _)| ledger.lateness(charter))
    }

    fn has_members_vote(&self, charter: Entry) -> bool {
        self.roster().voters(charter).any(|voter| self.roster().role(voter).is_some())
    }
}
