//! What trustees do: the rows about charters in "A person's act" in `docs/RULE.md`.

use std::collections::BTreeSet;

use super::{Act, ActError};
use crate::{
    Deed, Key, Op, Role, View, limits,
    rule::{Entry, Ledger},
};

/// How many endorsements of one charter may carry a trustee's signature before software stops adding
/// more. One vote and one second endorsement are enough, but for a restored backup.
const MOST_ENDORSEMENTS: usize = 4;

/// What a charter says. Two charters that say the same are as good as each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Terms {
    pub follows: Entry,
    pub trustees: BTreeSet<Key>,
    pub quorum: u32,
    pub upholds: BTreeSet<Entry>,
}

impl Terms {
    /// Whether a charter follows the same one as these terms, and has their trustees and quorum.
    pub fn names_the_same(&self, ledger: &Ledger, charter: Entry) -> bool {
        ledger.follows(charter) == Some(self.follows)
            && ledger.quorum_of(charter) == self.quorum
            && self.trustees == ledger.trustees_of(charter).iter().copied().collect()
    }
}

impl View<'_> {
    /// Proposes other trustees, with the vote of `by` if they have one. The quorum is a majority unless
    /// it is given. The charter upholds `also_uphold`, and what is carried by votes now without
    /// needing the vote of anyone whom it leaves out.
    pub fn plan_charter(
        &self,
        by: Key,
        trustees: &[Key],
        quorum: Option<u32>,
        also_uphold: &[Op],
    ) -> Result<Act, ActError> {
        let roster = self.roster();
        if !roster.trustees().contains(&by) {
            self.require(by, Role::Admin)?;
        }
        // A trustee who has been demoted may stay one, but only an admin may become one.
        let is_fit = |&who: &Key| match roster.role(who) {
            Some(role) => role == Role::Admin || roster.trustees().contains(&who),
            None => false,
        };
        if let Some(&unfit) = trustees.iter().find(|who| !is_fit(who)) {
            return Err(ActError::TrusteeNotAdmin(unfit));
        }
        let mut terms = self.successor_terms(trustees.iter().copied().collect())?;
        let count = terms.trustees.len() as u32;
        terms.quorum = quorum.unwrap_or(majority_of(count));
        if !(majority_of(count)..=count).contains(&terms.quorum) {
            return Err(ActError::BadQuorum);
        }
        for &op in also_uphold {
            let motion = self.motion_at(op).filter(|&it| !self.ledger().is_charter(it));
            terms.upholds.insert(motion.ok_or(ActError::NotAMotion)?);
        }
        self.propose(by, terms)
    }

    /// Votes for a grant or a revocation, or for a charter that an honest trustee may vote for.
    pub fn plan_vote(&self, by: Key, motion: Op) -> Result<Act, ActError> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let entry = self.motion_at(motion).ok_or(ActError::NotAMotion)?;
        let electorate = ledger.follows(entry).or(roster.charter());
        if !electorate.is_some_and(|charter| ledger.trustees_of(charter).contains(&by)) {
            return Err(ActError::NotTrustee);
        }
        if self.has_voted(by, entry) {
            return Err(ActError::AlreadyVoted);
        }
        if ledger.is_charter(entry) && !roster.line().contains(&entry) {
            if !self.is_open_to_votes(entry) {
                return Err(ActError::StaleCharter);
            }
            if self.has_voted_for_later(by, entry) {
                return Err(ActError::VotedForLater);
            }
        }
        Ok(vec![Deed::Endorse(motion)].into())
    }

    /// Takes the next step to [repair the line](View::repair_needed): votes for the charter that does
    /// it, or writes one.
    pub fn plan_repair(&self, by: Key) -> Result<Act, ActError> {
        let broken = self.broken_charter().ok_or(ActError::NothingToRepair)?;
        self.plan_branch(by, self.repair_terms(broken)?)
    }

    /// Takes the next step to stop upholding a grant or revocation, by a charter that replaces the one
    /// which upholds it.
    pub fn plan_repeal(&self, by: Key, motion: Op) -> Result<Act, ActError> {
        let (ledger, line) = (self.ledger(), self.roster().line());
        let motion = self.motion_at(motion).ok_or(ActError::NotAMotion)?;
        let step = line.windows(2).find(|step| ledger.upholds(step[1]).contains(&motion));
        let mut terms = self.repair_terms(step.ok_or(ActError::NothingToRepair)?[0])?;
        terms.upholds.remove(&motion);
        self.plan_branch(by, terms)
    }

    /// "On seeing it adopted, endorse it again, so as not to be loose." This is the one act that
    /// software signs unasked. It is due only to a member who voted for a charter on the line, and is
    /// due no longer once it has been signed.
    pub fn plan_second_endorsement(&self, by: Key) -> Option<Act> {
        let (ledger, roster) = (self.ledger(), self.roster());
        roster.role(by)?;
        let is_present = |entry| self.holds(self.graph().op_of(entry));
        let is_due = |&charter: &Entry| {
            let own =
                ledger.endorsements_of(charter).iter().filter(|&&it| ledger.get(it).author == by);
            self.has_voted(by, charter)
                && own.count() < MOST_ENDORSEMENTS
                && !roster.has_seen_adoption(ledger, by, charter, &is_present)
        };
        // One endorsement has every adoption on the line in its past.
        let charter = roster.line().iter().copied().rfind(is_due)?;
        Some(vec![Deed::Endorse(self.graph().op_of(charter))].into())
    }

    /// Takes the next step to leave `who`, who is removed, out of the trustees.
    pub(super) fn plan_dismissal(&self, by: Key, who: Key) -> Result<Act, ActError> {
        let mut terms = self.dismissal_terms(who)?;
        if let Some(act) = self.vote_for(by, self.dismissal_proposal(who, &terms))? {
            return Ok(act);
        }
        // A vote for the revocation lets the present trustees carry it while the charter is pending.
        let mut deeds = Vec::new();
        match self.settling_revocations(who).next() {
            Some(revocation) => {
                terms.upholds.insert(revocation);
                let vote = Deed::Endorse(self.graph().op_of(revocation));
                deeds.extend(Some(vote).filter(|_| !self.has_voted(by, revocation)));
            }
            None => deeds.push(self.fresh_revocation(who)),
        }
        deeds.extend(self.propose(by, terms)?.deeds);
        Ok(Act { deeds, endorses: true })
    }

    /// The charter in force without `who`. A quorum that was more than a majority stays so.
    pub(super) fn dismissal_terms(&self, who: Key) -> Result<Terms, ActError> {
        let others = self.roster().trustees().iter().copied().filter(|&trustee| trustee != who);
        let mut terms = self.successor_terms(others.collect())?;
        terms.quorum = terms.quorum.max(self.roster().quorum() - 1);
        Ok(terms)
    }

    /// The latest proposal that has these terms, upholds a revocation which settles the removal of
    /// `who`, and does nothing else. Confirming a removal must not hand the dossier to someone new.
    pub(super) fn dismissal_proposal(&self, who: Key, terms: &Terms) -> Option<Entry> {
        let settling = BTreeSet::from_iter(self.settling_revocations(who));
        self.latest_proposal(terms, |upholds| {
            upholds.is_superset(&terms.upholds)
                && !upholds.is_disjoint(&settling)
                && upholds.difference(&terms.upholds).all(|extra| settling.contains(extra))
        })
    }

    /// The earliest charter on the line to which trustees who are no longer members could give another
    /// successor, without the help of anyone who has merely not heard.
    pub(super) fn broken_charter(&self) -> Option<Entry> {
        self.roster().unsafe_steps().iter().find(|step| step.needs_repair).map(|step| step.charter)
    }

    /// A charter that takes the place of the successor of `broken`, and of all after it. It keeps the
    /// trustees who are members, and all that is carried. If members are no quorum of `broken`, it
    /// follows the latest charter before that of which they are.
    pub(super) fn repair_terms(&self, broken: Entry) -> Result<Terms, ActError> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let members = |charter| {
            let trustees = ledger.trustees_of(charter).iter().copied();
            BTreeSet::from_iter(trustees.filter(|&trustee| roster.role(trustee).is_some()))
        };
        let can_adopt =
            |&it: &Entry| it <= broken && members(it).len() >= ledger.quorum_of(it) as usize;
        let place = roster.line().iter().rposition(can_adopt).ok_or(ActError::BeyondRepair)?;
        let from_there = &roster.line()[place..];
        let trustees = from_there.iter().rev().map(|&it| members(it)).find(|them| !them.is_empty());

        let mut terms = self.successor_terms(trustees.unwrap_or_default())?;
        terms.follows = from_there[0];
        if terms.trustees == BTreeSet::from_iter(roster.trustees().iter().copied()) {
            terms.quorum = roster.quorum();
        }
        terms.upholds.extend(from_there[1..].iter().flat_map(|&charter| ledger.upholds(charter)));
        Ok(terms)
    }

    /// The latest proposal that says just what `terms` does.
    pub(super) fn matching_proposal(&self, terms: &Terms) -> Option<Entry> {
        self.latest_proposal(terms, |upholds| *upholds == terms.upholds)
    }

    /// Votes for a charter with these terms, which follows an earlier charter, or writes one.
    fn plan_branch(&self, by: Key, terms: Terms) -> Result<Act, ActError> {
        if !self.ledger().trustees_of(terms.follows).contains(&by) {
            return Err(ActError::NotTrustee);
        }
        self.vote_for(by, self.matching_proposal(&terms))?
            .map_or_else(|| self.propose(by, terms), Ok)
    }

    /// A vote for `proposal`, or `None` if `by` has to write a later one.
    fn vote_for(&self, by: Key, proposal: Option<Entry>) -> Result<Option<Act>, ActError> {
        match proposal.map(|charter| self.plan_vote(by, self.graph().op_of(charter))) {
            Some(Err(ActError::VotedForLater)) => Ok(None),
            vote => vote.transpose(),
        }
    }

    /// The terms by default of a charter that follows the one in force.
    fn successor_terms(&self, trustees: BTreeSet<Key>) -> Result<Terms, ActError> {
        let roster = self.roster();
        let follows = roster.charter().filter(|_| !trustees.is_empty());
        let stays_carried = |&motion: &Entry| {
            let staying = roster.voters(motion).filter(|voter| trustees.contains(voter));
            staying.count() >= roster.quorum() as usize
        };
        Ok(Terms {
            follows: follows.ok_or(ActError::NoTrusteeLeft)?,
            quorum: majority_of(trustees.len() as u32),
            upholds: roster.carried_by_votes(self.ledger()).filter(stays_carried).collect(),
            trustees,
        })
    }

    /// Writes a charter. Members' votes are essential, so it will have in its past every charter that
    /// one has voted for, and be later than them all.
    fn propose(&self, by: Key, terms: Terms) -> Result<Act, ActError> {
        if terms.upholds.len() > limits::LINKS {
            return Err(ActError::TooMuchToUphold);
        }
        let graph = self.graph();
        let charter = Deed::Charter {
            follows: graph.op_of(terms.follows),
            trustees: terms.trustees.into_iter().collect(),
            quorum: terms.quorum,
            upholds: terms.upholds.into_iter().map(|motion| graph.op_of(motion)).collect(),
            drops: Vec::new(),
        };
        let endorses = self.ledger().trustees_of(terms.follows).contains(&by);
        Ok(Act { deeds: vec![charter], endorses })
    }

    /// The latest pending charter with the trustees and quorum of `terms`, of those that follow the
    /// same charter and uphold something acceptable.
    fn latest_proposal(
        &self,
        terms: &Terms,
        is_acceptable: impl Fn(&BTreeSet<Entry>) -> bool,
    ) -> Option<Entry> {
        let ledger = self.ledger();
        self.pending_charters().into_iter().find(|&charter| {
            terms.names_the_same(ledger, charter)
                && is_acceptable(&ledger.upholds(charter).iter().copied().collect())
        })
    }

    /// The charters that are open to votes and that a member wrote or has voted for, the latest first.
    pub(super) fn pending_charters(&self) -> Vec<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let is_backed = |charter| {
            let author = Some(ledger.get(charter).author).filter(|_| roster.passed(charter));
            author.into_iter().chain(roster.voters(charter)).any(|who| roster.role(who).is_some())
        };
        let mut pending =
            Vec::from_iter(ledger.entries().filter(|&entry| ledger.is_charter(entry)));
        pending.retain(|&charter| is_backed(charter) && self.is_open_to_votes(charter));
        pending.sort_by_key(|&charter| std::cmp::Reverse(ledger.lateness(charter)));
        pending
    }

    /// "Only for one that follows the charter in force, or for a repair." A repair follows an earlier
    /// charter on the line, and was written in the knowledge of the charter in force.
    fn is_open_to_votes(&self, charter: Entry) -> bool {
        let (ledger, line) = (self.ledger(), self.roster().line());
        ledger.follows(charter).is_some_and(|followed| line.binary_search(&followed).is_ok())
            && line.last().is_some_and(|&in_force| ledger.in_past(in_force, charter))
    }

    fn has_voted_for_later(&self, by: Key, charter: Entry) -> bool {
        let ledger = self.ledger();
        let mut rivals =
            ledger.follows(charter).into_iter().flat_map(|it| self.roster().followers(it));
        rivals.any(|it| ledger.lateness(it) > ledger.lateness(charter) && self.has_voted(by, it))
    }

    pub(super) fn has_voted(&self, who: Key, motion: Entry) -> bool {
        self.roster().voters(motion).any(|voter| voter == who)
    }

    fn motion_at(&self, op: Op) -> Option<Entry> {
        self.graph().entry_of(op).filter(|&entry| self.holds(op) && self.ledger().is_motion(entry))
    }
}

fn majority_of(trustees: u32) -> u32 {
    trustees / 2 + 1
}
