//! What trustees do: the rows about charters in "A person's act" in `docs/RULE.md`.

use std::collections::BTreeSet;

use super::{
    Act, ActError, Voter,
    backing::Motions,
    terms::{Terms, majority_of},
};
use crate::{Deed, Key, Op, Role, View, rule::Entry};

/// How many endorsements of one charter may carry a trustee's signature before software stops adding
/// more. One vote and one second endorsement are enough, but for a restored backup.
const MOST_ENDORSEMENTS: usize = 4;

impl Voter<'_> {
    /// Proposes other trustees, with the proposer's vote if they have one. The quorum is a majority
    /// unless it is given.
    pub fn propose(&self, trustees: &[Key], quorum: Option<u32>) -> Result<Act, ActError> {
        let (view, roster) = (self.view, self.view.roster());
        if !roster.trustees().contains(&self.key) {
            view.require(self.key, Role::Admin)?;
        }
        // A trustee who has been demoted may stay one, but only an admin may become one.
        let is_fit =
            |&who: &Key| roster.role(who) == Some(Role::Admin) || roster.trustees().contains(&who);
        if let Some(&unfit) = trustees.iter().find(|who| !is_fit(who)) {
            return Err(ActError::TrusteeNotAdmin(unfit));
        }
        let trustees = BTreeSet::from_iter(trustees.iter().copied());
        let allowed = majority_of(trustees.len())..=trustees.len() as u32;
        let quorum = quorum.unwrap_or(*allowed.start());
        if !trustees.is_empty() && !allowed.contains(&quorum) {
            return Err(ActError::BadQuorum);
        }
        let terms =
            Terms { follows: view.charter_in_force()?, trustees, quorum, upholds: Motions::new() };
        self.write(&terms, Vec::new())
    }

    /// Votes for a grant, a revocation, or a charter that follows the one in force.
    pub fn vote(&self, motion: Op) -> Result<Act, ActError> {
        let (view, motion) = (self.view, self.view.motion_at(motion)?);
        let is_repair = view.ledger().follows(motion).is_some_and(|followed| {
            view.is_open_to_votes(motion) && view.roster().charter() != Some(followed)
        });
        if is_repair { Err(ActError::UnaskedRepair) } else { self.vote_on(motion) }
    }

    /// Votes for a charter that would replace the one in force, and that the voter asks for as such.
    pub fn vote_for_repair(&self, charter: Op) -> Result<Act, ActError> {
        self.vote_on(self.view.motion_at(charter)?)
    }

    fn vote_on(&self, motion: Entry) -> Result<Act, ActError> {
        let (view, ledger, roster) = (self.view, self.view.ledger(), self.view.roster());
        let is_loose = roster.unsafe_steps().iter().any(|step| step.loose.contains(&self.key));
        let endorsement = || Ok(vec![Deed::Endorse(view.graph().op_of(motion))].into());
        if roster.charter() == Some(motion) && is_loose && roster.role(self.key).is_some() {
            return endorsement();
        }
        let electorate = ledger.follows(motion).unwrap_or(view.charter_in_force()?);
        if !ledger.trustees_of(electorate).contains(&self.key) {
            Err(ActError::NotTrustee)
        } else if !ledger.is_charter(motion) {
            let is_done = view.has_voted(self.key, motion);
            if is_done { Err(ActError::AlreadyVoted) } else { self.back(motion) }
        } else if view.is_open_to_votes(motion) {
            self.vote_for(motion, electorate)
        } else if !roster.line().contains(&motion) {
            Err(ActError::StaleCharter)
        } else if view.has_voted(self.key, motion) {
            Err(ActError::AlreadyVoted)
        } else {
            endorsement()
        }
    }

    /// Takes the next step to [repair the line](View::repair_needed): votes for the charter that does
    /// it, or writes one.
    pub fn repair(&self) -> Result<Act, ActError> {
        self.repair_from(self.view.broken_charter().ok_or(ActError::NothingToRepair)?)
    }

    /// Takes the next step to stop upholding a grant or revocation, by a charter that drops it and
    /// replaces the one which upholds it.
    pub fn repeal(&self, motion: Op) -> Result<Act, ActError> {
        let (ledger, line) = (self.view.ledger(), self.view.roster().line());
        let entry = self.view.motion_at(motion)?;
        let step = line.windows(2).find(|step| ledger.upholds(step[1]).contains(&entry));
        self.clone().dropping(&[motion])?.repair_from(step.ok_or(ActError::NothingToRepair)?[0])
    }

    fn repair_from(&self, broken: Entry) -> Result<Act, ActError> {
        let terms = self.view.repair_terms(broken)?;
        if !self.view.ledger().trustees_of(terms.follows).contains(&self.key) {
            return Err(ActError::NotTrustee);
        }
        self.support(terms, Vec::new())
    }

    /// Takes the next step to leave `who`, who is removed, out of the trustees.
    pub(super) fn dismiss(&self, who: Key) -> Result<Act, ActError> {
        let (view, terms) = (self.view, self.view.dismissal_terms(who)?);
        let deed = match terms.upholds.first() {
            None => Some(view.fresh_revocation(who)),
            // A vote for the revocation lets the present trustees carry it while the charter is pending.
            Some(&revocation) => Some(Deed::Endorse(view.graph().op_of(revocation)))
                .filter(|_| !self.is_bound() && !view.has_voted(self.key, revocation)),
        };
        self.support(terms, Vec::from_iter(deed))
    }
}

impl View<'_> {
    /// [`Voter::propose`], by someone who drops nothing and asks to uphold these motions.
    pub fn plan_charter(
        &self,
        by: Key,
        trustees: &[Key],
        quorum: Option<u32>,
        also_uphold: &[Op],
    ) -> Result<Act, ActError> {
        self.voter(by).upholding(also_uphold)?.propose(trustees, quorum)
    }

    /// "On seeing it adopted, endorse it again, so as not to be loose." This is the one act that
    /// software signs unasked. It is due only to a member who voted for a charter on the line, and is
    /// due no longer once it has been signed.
    pub fn plan_second_endorsement(&self, by: Key) -> Option<Act> {
        let (ledger, roster) = (self.ledger(), self.roster());
        roster.role(by)?;
        let is_due = |&charter: &Entry| {
            let own =
                ledger.endorsements_of(charter).iter().filter(|&&it| ledger.get(it).author == by);
            self.has_voted(by, charter)
                && own.count() < MOST_ENDORSEMENTS
                && !roster.has_seen_adoption(ledger, by, charter, &|it| self.holds_entry(it))
        };
        // One endorsement has every adoption on the line in its past.
        let charter = roster.line().iter().copied().rfind(is_due)?;
        Some(vec![Deed::Endorse(self.graph().op_of(charter))].into())
    }
}
