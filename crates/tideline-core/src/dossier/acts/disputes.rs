//! Trustees who were removed by the very person whose removal they had voted for.
//!
//! A removed trustee's votes still count. Without them the others may be no quorum, so a senior who
//! strikes back in mid-vote must not be able to hide the motion from those who have yet to vote.

use std::collections::BTreeSet;

use super::{backing::Motions, terms::Terms};
use crate::{Key, Op, View, rule::Entry};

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
        let in_force = roster.charter()?;
        let overruled = ledger.revocations_of(opponent).iter().filter(|&&it| !roster.stands(it));
        let overruled =
            &Motions::from_iter(overruled.copied()) & &self.backed_by(trustee, in_force);

        // Any number of puppets can be opponents, so a charter is sought only against a trustee.
        let charter = self.latest_vote(trustee, in_force);
        let charter = charter.filter(|_| roster.trustees().contains(&opponent));
        let ousting = charter.and_then(|charter| self.ousting(charter, opponent, &overruled));
        let revocation = ousting.as_ref().map(|it| it.revocation).or(overruled.last().copied())?;
        let motions = ousting.iter().map(|it| it.charter).chain([revocation]);
        let motions = motions.filter(|&motion| self.has_voted(trustee, motion));
        Some(Dispute {
            trustee,
            opponent,
            removal: graph.op_of(removal),
            motions: motions.map(|motion| graph.op_of(motion)).collect(),
            newcomer: ousting.and_then(|it| it.newcomer),
            keeps_all_edits: self.keeps_all_edits(revocation, opponent),
        })
    }

    /// Reads a charter that leaves out `opponent`, or that also puts one new key in the vacant place.
    /// It must uphold one of the `overruled` revocations, and do no more.
    fn ousting(&self, charter: Entry, opponent: Key, overruled: &Motions) -> Option<Ousting> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let mut terms = Terms::like(ledger, roster.charter()?, roster.charter()?);
        terms.leave_out(opponent);
        let mut trustees = ledger.trustees_of(charter).iter().copied();
        let newcomer = trustees.find(|who| !roster.trustees().contains(who));
        if let Some(newcomer) = newcomer {
            terms.trustees.insert(newcomer);
            terms.quorum = roster.quorum();
        }
        let upheld = || ledger.upholds(charter).iter().copied();
        let revocation = upheld().find(|motion| overruled.contains(motion))?;
        let appoints = |&it: &Entry| ledger.is_grant(it) && ledger.get(it).who() == newcomer;
        let asked = upheld().filter(appoints).chain([revocation]).collect();
        let is_plain = terms.names_the_same(ledger, charter)
            && self.does_no_more(charter, &asked, &Motions::new());
        is_plain.then_some(Ousting { charter, revocation, newcomer })
    }

    fn keeps_all_edits(&self, revocation: Entry, who: Key) -> bool {
        let kept = self.keep_of(revocation, who);
        self.last_counted_edits(who).all(|edit| kept.contains(self.graph(), edit))
    }
}
