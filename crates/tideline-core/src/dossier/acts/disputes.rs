//! Trustees who were removed by the very person whose removal they had voted for.
//!
//! A removed trustee's votes still count. Without them the others may be no quorum, so a senior who
//! strikes back in mid-vote must not be able to hide the motion from those who have yet to vote.

use std::collections::BTreeSet;

use super::charters::Terms;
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
    /// leaves out or replaces the opponent, and their revocation of the opponent. Each has their vote.
    pub motions: Vec<Op>,
    /// The key that their charter puts in the opponent's place.
    pub newcomer: Option<Key>,
    /// Whether the revocation keeps all of the opponent's edits that count now.
    pub keeps_all_edits: bool,
}

/// A charter that does nothing but leave out one trustee, or replace their key.
struct Ousting {
    charter: Entry,
    revocation: Entry,
    newcomer: Option<Key>,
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
        let is_backed = |motion: &Entry| self.has_voted(trustee, *motion);
        let overruled = ledger.revocations_of(opponent).iter().filter(|&&it| !roster.stands(it));
        let overruled = BTreeSet::from_iter(overruled.copied());

        // Any number of puppets can be opponents, so the ledger is read only for a trustee.
        let terms = roster.trustees().contains(&opponent).then(|| self.dismissal_terms(opponent));
        let ousting = terms.and_then(Result::ok).and_then(|terms| {
            let charters = ledger.entries().filter(|&it| ledger.is_charter(it)).filter(is_backed);
            charters
                .filter_map(|charter| self.ousting(charter, &terms))
                .filter(|it| overruled.contains(&it.revocation))
                .max_by_key(|it| ledger.lateness(it.charter))
        });
        let upheld = ousting.as_ref().map(|it| it.revocation);
        let revocation = upheld.or_else(|| overruled.iter().copied().rfind(is_backed))?;
        let motions = ousting.iter().map(|it| it.charter).chain([revocation]).filter(is_backed);
        Some(Dispute {
            trustee,
            opponent,
            removal: graph.op_of(removal),
            motions: motions.map(|motion| graph.op_of(motion)).collect(),
            newcomer: ousting.and_then(|it| it.newcomer),
            keeps_all_edits: self.keeps_all_edits(revocation, opponent),
        })
    }

    /// Reads a charter that has the terms of a `dismissal`, or that also puts one new key in the
    /// vacant place. Besides that key's grant, it must uphold exactly one motion more.
    fn ousting(&self, charter: Entry, dismissal: &Terms) -> Option<Ousting> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let mut trustees = ledger.trustees_of(charter).iter().copied();
        let newcomer = trustees.find(|who| !roster.trustees().contains(who));
        let mut terms = dismissal.clone();
        if let Some(newcomer) = newcomer {
            terms.trustees.insert(newcomer);
            terms.quorum = roster.quorum();
        }
        let mut upholds = BTreeSet::from_iter(ledger.upholds(charter).iter().copied());
        let keeps_all = terms.upholds.iter().all(|kept| upholds.remove(kept));
        upholds.retain(|&it| !ledger.is_grant(it) || ledger.get(it).who() != newcomer);
        let is_plain = terms.names_the_same(ledger, charter) && keeps_all && upholds.len() == 1;
        Some(Ousting { charter, revocation: *upholds.first().filter(|_| is_plain)?, newcomer })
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
