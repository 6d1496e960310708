//! Trustees who were removed by the very person whose removal they had voted for.
//!
//! A removed trustee's votes still count. Without them the others may be no quorum, so a senior who
//! strikes back in mid-vote must not be able to hide the motion from those who have yet to vote.

use std::collections::BTreeSet;

use crate::{Key, Op, View, graph::Effect, rule::Entry};

/// A quarrel that the other trustees can decide either way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dispute {
    /// The trustee who is removed.
    pub trustee: Key,
    /// Who removed them.
    pub opponent: Key,
    /// The revocation that did so. It stands, but is not carried.
    pub removal: Op,
    /// What to vote for to side with the trustee, the most decisive first: their charter that only
    /// leaves out the opponent, if they wrote one, and then their revocation of the opponent.
    pub motions: Vec<Op>,
    /// Whether that revocation keeps all of the opponent's edits that count now.
    pub keeps_all_edits: bool,
}

impl View<'_> {
    /// One dispute at most for each trustee in force.
    pub fn disputes(&self) -> Vec<Dispute> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let removed = roster.trustees().iter().filter(|&&trustee| roster.role(trustee).is_none());
        let dispute_of = |&trustee: &Key| {
            let (mut removals, mut seen) = (ledger.revocations_of(trustee).iter(), BTreeSet::new());
            if removals.clone().any(|&it| roster.is_carried(it)) {
                return None;
            }
            removals.find_map(|&removal| {
                let is_new = roster.stands(removal) && seen.insert(ledger.get(removal).author);
                self.dispute(trustee, Some(removal).filter(|_| is_new)?)
            })
        };
        removed.filter_map(dispute_of).collect()
    }

    fn dispute(&self, trustee: Key, removal: Entry) -> Option<Dispute> {
        let (graph, ledger, roster) = (self.graph(), self.ledger(), self.roster());
        let opponent = Some(ledger.get(removal).author).filter(|&it| it != trustee)?;
        let is_backed = |&motion: &Entry| self.has_voted(trustee, motion);
        let is_overruled = |motion: &Entry| !roster.stands(*motion) && is_backed(motion);
        let answers = ledger.revocations_of(opponent).iter().copied().filter(is_overruled);
        let answers = BTreeSet::from_iter(answers);
        let charter = self.dismissal_upholding(opponent, &answers, is_backed);
        let upheld =
            charter.iter().flat_map(|&it| ledger.upholds(it)).find(|it| answers.contains(it));
        let revocation = *upheld.or(answers.last())?;
        Some(Dispute {
            trustee,
            opponent,
            removal: graph.op_of(removal),
            motions: charter.into_iter().chain([revocation]).map(|it| graph.op_of(it)).collect(),
            keeps_all_edits: self.keeps_all_edits(revocation, opponent),
        })
    }

    /// The latest charter that leaves out the trustee `who`, upholds one of `revocations`, and does
    /// nothing else.
    fn dismissal_upholding(
        &self,
        who: Key,
        revocations: &BTreeSet<Entry>,
        is_backed: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let terms = self.dismissal_terms(who).ok().filter(|_| roster.trustees().contains(&who))?;
        let does_only_that = |&charter: &Entry| {
            let mut upholds = BTreeSet::from_iter(ledger.upholds(charter).iter().copied());
            terms.names_the_same(ledger, charter)
                && terms.upholds.iter().all(|kept| upholds.remove(kept))
                && upholds.len() == 1
                && upholds.is_subset(revocations)
        };
        let charters = ledger.entries().filter(|&entry| ledger.is_charter(entry));
        charters.filter(is_backed).filter(does_only_that).max_by_key(|&it| ledger.lateness(it))
    }

    fn keeps_all_edits(&self, revocation: Entry, who: Key) -> bool {
        let graph = self.graph();
        let Effect::Permission { kept_edits, .. } = graph.piece(graph.op_of(revocation)).effect()
        else {
            return false;
        };
        let kept = graph.cut_of(kept_edits.iter().copied());
        self.last_counted_edits(who).all(|edit| kept.contains(graph, edit))
    }
}
