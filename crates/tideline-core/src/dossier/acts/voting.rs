//! The rules that every vote of an honest trustee obeys, whichever act leads to it.
//!
//! 1. A trustee who has voted for a follower of the charter in force endorses no grant or revocation.
//! 2. They vote for a charter only if it is later than all that they have voted for under the same one.
//! 3. It must uphold or drop all that is carried, and all that they have backed.
//! 4. They name each motion that it drops.
//! 5. With it in force, all its trustees must be members.
//!
//! A charter that fails the second or the third is written again, with the same terms and what it omits.

use super::{Act, ActError, backing::Motions, terms::Terms};
use crate::{Deed, Key, Op, View, limits, rule::Entry};

/// Someone who is about to vote, and what they say of particular motions beyond a plain yes.
#[derive(Clone)]
pub struct Voter<'a> {
    pub(super) view: &'a View<'a>,
    pub(super) key: Key,
    pub(super) drops: Motions,
    upholds: Motions,
}

impl View<'_> {
    /// Plans the acts of `by` that may involve a charter. So far they have said only a plain yes.
    pub fn voter(&self, by: Key) -> Voter<'_> {
        Voter { view: self, key: by, drops: Motions::new(), upholds: Motions::new() }
    }

    pub(super) fn motion_at(&self, op: Op) -> Result<Entry, ActError> {
        let entry = self.graph().entry_of(op).filter(|_| self.holds(op));
        entry.filter(|&entry| self.ledger().is_motion(entry)).ok_or(ActError::NotAMotion)
    }

    fn grant_or_revocation_at(&self, op: Op) -> Result<Entry, ActError> {
        let motion = self.motion_at(op)?;
        if self.ledger().is_charter(motion) { Err(ActError::NotAMotion) } else { Ok(motion) }
    }

    fn ops_of(&self, motions: &Motions) -> Vec<Op> {
        motions.iter().map(|&motion| self.graph().op_of(motion)).collect()
    }
}

/// Naming motions.
impl Voter<'_> {
    /// Names grants and revocations that a charter is to let go.
    pub fn dropping(mut self, motions: &[Op]) -> Result<Self, ActError> {
        for &op in motions {
            self.drops.insert(self.view.grant_or_revocation_at(op)?);
        }
        Ok(self)
    }

    /// Names grants and revocations that a charter is to uphold, whatever that changes.
    pub fn upholding(mut self, motions: &[Op]) -> Result<Self, ActError> {
        for &op in motions {
            self.upholds.insert(self.view.grant_or_revocation_at(op)?);
        }
        Ok(self)
    }
}

/// Backing grants and revocations.
impl Voter<'_> {
    /// Endorses a grant or revocation; or if rule 1 forbids that, votes for a follower that upholds it.
    pub(super) fn back(&self, motion: Entry) -> Result<Act, ActError> {
        let view = self.view;
        let Some(mut terms) = self.terms_voted_for() else {
            return Ok(vec![Deed::Endorse(view.graph().op_of(motion))].into());
        };
        terms.upholds.insert(motion);
        let outcome = view.roster_carrying(&(&view.carried() | &terms.upholds));
        // If all whom they had voted for would be out, the present trustees are the only others to name.
        if terms.trustees.iter().all(|&who| outcome.role(who).is_none()) {
            terms = Terms {
                upholds: terms.upholds,
                ..Terms::like(view.ledger(), terms.follows, terms.follows)
            };
        }
        terms.keep_members(&outcome);
        self.support(terms, Vec::new())
    }

    /// Signs `deeds`, and backs the revocations among them if the signer is a trustee.
    pub(super) fn back_new(&self, deeds: Vec<Deed>) -> Result<Act, ActError> {
        let Some(mut terms) = self.terms_voted_for() else {
            return Ok(Act { deeds, endorses: self.view.roster().trustees().contains(&self.key) });
        };
        loop {
            match self.write(&terms, deeds.clone()) {
                Err(ActError::TrusteeNotMember(who)) => terms.leave_out(who),
                outcome => return outcome,
            }
        }
    }

    /// As [`Voter::back_new`], but signs the deeds alone if backing them needs more than a plain yes.
    pub(super) fn backing_if_possible(&self, deeds: Vec<Deed>) -> Act {
        self.back_new(deeds.clone()).unwrap_or_else(|_| deeds.into())
    }

    /// Whether rule 1 binds them: they have voted for a follower of the charter in force.
    pub(super) fn is_bound(&self) -> bool {
        self.terms_voted_for().is_some()
    }

    /// The trustees and the quorum of the latest follower of the charter in force that has their vote.
    fn terms_voted_for(&self) -> Option<Terms> {
        let in_force = self.view.roster().charter()?;
        Some(Terms::like(self.view.ledger(), self.view.latest_vote(self.key, in_force)?, in_force))
    }
}

/// Voting for charters.
impl Voter<'_> {
    /// Votes for a charter that is open to votes, or else for one on top of it with the same terms.
    pub(super) fn vote_for(&self, charter: Entry, follows: Entry) -> Result<Act, ActError> {
        let ledger = self.view.ledger();
        let mut terms = Terms::like(ledger, charter, follows);
        self.take_on(&mut terms, charter)?;
        match self.says_enough(charter, &terms) {
            true => self.cast(charter),
            false => self.support(terms, Vec::new()),
        }
    }

    /// Votes for the proposal that has these terms. If there is none that will do, writes one, after
    /// `deeds`.
    pub(super) fn support(&self, mut terms: Terms, deeds: Vec<Deed>) -> Result<Act, ActError> {
        terms.upholds.extend(&self.upholds);
        let adds_revocation = deeds.iter().any(|deed| matches!(deed, Deed::Revoke(..)));
        if let Some(proposal) = self.view.proposal_within(&terms, &self.drops) {
            self.take_on(&mut terms, proposal)?;
            if !adds_revocation && self.says_enough(proposal, &terms) {
                return self.cast(proposal);
            }
        }
        // A removed trustee's own charter is no proposal until a member votes for it, but writing it
        // again would add nothing.
        let own = self.view.latest_vote(self.key, terms.follows).filter(|_| deeds.is_empty());
        let is_the_same = |it| {
            terms.names_the_same(self.view.ledger(), it)
                && self.view.is_open_to_votes(it)
                && self.says_enough(it, &terms)
        };
        match own.is_some_and(is_the_same) {
            true => Err(ActError::AlreadyVoted),
            false => self.write(&terms, deeds),
        }
    }

    /// Adds to `terms` what a charter upholds, provided that the voter has named all that it drops.
    fn take_on(&self, terms: &mut Terms, charter: Entry) -> Result<(), ActError> {
        let ledger = self.view.ledger();
        terms.upholds.extend(ledger.upholds(charter).iter().chain(&self.upholds));
        let unnamed = &(&Motions::from_iter(ledger.drops(charter)) - &self.drops) - &terms.upholds;
        match unnamed.is_empty() {
            true => Ok(()),
            false => Err(ActError::UnnamedDrops(self.view.ops_of(&unnamed))),
        }
    }

    /// Whether a charter is late enough, omits nothing, and does what the voter asks.
    pub(super) fn says_enough(&self, charter: Entry, terms: &Terms) -> bool {
        let (view, ledger) = (self.view, self.view.ledger());
        let mut upheld = view.upheld_through(terms.follows);
        upheld.extend(ledger.upholds(charter));
        let dropped = &Motions::from_iter(ledger.drops(charter)) & &self.drops;
        let owed = &(&view.carried() | &view.backed_by(self.key, terms.follows)) | &terms.upholds;
        let latest = view.latest_vote(self.key, terms.follows);
        latest.is_none_or(|it| ledger.lateness(it) <= ledger.lateness(charter))
            && owed.is_subset(&(&upheld | &dropped))
            && upheld.is_disjoint(&self.drops)
    }

    fn cast(&self, charter: Entry) -> Result<Act, ActError> {
        if self.view.has_voted(self.key, charter) {
            return Err(ActError::AlreadyVoted);
        }
        self.among_members(vec![Deed::Endorse(self.view.graph().op_of(charter))].into())
    }

    /// Writes a charter after `deeds`, with the writer's vote if they have one. Members' votes are
    /// essential, so it has in its past every charter that one has voted for, and is later than them all.
    pub(super) fn write(&self, terms: &Terms, mut deeds: Vec<Deed>) -> Result<Act, ActError> {
        let view = self.view;
        if terms.trustees.is_empty() {
            return Err(ActError::NoTrusteeLeft);
        }
        let upholds = self.all_to_uphold(terms)?;
        if upholds.len().max(self.drops.len()) > limits::LINKS {
            return Err(ActError::TooMuchToUphold);
        }
        deeds.push(Deed::Charter {
            follows: view.graph().op_of(terms.follows),
            trustees: terms.trustees.iter().copied().collect(),
            quorum: terms.quorum,
            upholds: view.ops_of(&upholds),
            drops: view.ops_of(&self.drops),
        });
        let endorses = view.ledger().trustees_of(terms.follows).contains(&self.key);
        self.among_members(Act { deeds, endorses })
    }

    /// What is asked for, what is carried and what the writer has backed, but for what they drop. A
    /// plain yes "never upholds one that its author merely backed if that would change who is a member
    /// or what counts".
    pub(super) fn all_to_uphold(&self, terms: &Terms) -> Result<Motions, ActError> {
        let view = self.view;
        let inherited = view.upheld_through(terms.follows);
        if !inherited.is_disjoint(&self.drops) {
            return Err(ActError::UpheldEarlier(view.ops_of(&(&inherited & &self.drops))));
        }
        let mut upholds = &(&view.carried() - &inherited) | &(&terms.upholds | &self.upholds);
        upholds.extend(view.roster().carried_by_votes(view.ledger()));
        upholds.retain(|motion| !self.drops.contains(motion));

        let carried = &inherited | &upholds;
        let merely_backed = &(&view.backed_by(self.key, terms.follows) - &carried) - &self.drops;
        let undecided = view.consequential(&merely_backed, &carried);
        match undecided.is_empty() {
            true => Ok(&upholds | &merely_backed),
            false => Err(ActError::Undecided(view.ops_of(&undecided))),
        }
    }

    /// Refuses an act whose charter, once in force, would have a trustee who is no member.
    fn among_members(&self, act: Act) -> Result<Act, ActError> {
        let roster = self.view.roster_after(self.key, &act, true);
        let roster = roster.ok_or(ActError::TooMuchToUphold)?;
        match roster.trustees().iter().find(|&&trustee| roster.role(trustee).is_none()) {
            Some(&outsider) => Err(ActError::TrusteeNotMember(outsider)),
            None => Ok(act),
        }
    }
}
