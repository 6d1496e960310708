//! Why a removal is not final, whose step is missing, and what the trustees have yet to decide.

use super::{Act, backing::Motions};
use crate::{
    Key, Op, Role, View,
    rule::{Entry, Removal, Roster, Standing, UnsafeStep},
};

/// How far the trustees have got with a motion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ballot {
    /// The trustees who have voted for it.
    pub voted: Vec<Key>,
    /// Those who are members and have not.
    pub awaited: Vec<Key>,
    /// How many more votes it needs. If fewer are awaited, members cannot carry it alone.
    pub needed: u32,
}

/// A charter that awaits votes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The charter.
    pub op: Op,
    /// Who wrote it.
    pub author: Key,
    /// The charter that it follows, whose trustees vote.
    pub follows: Op,
    /// The trustees that it names.
    pub trustees: Vec<Key>,
    /// Their quorum.
    pub quorum: u32,
    /// The grants and revocations that it upholds.
    pub upholds: Vec<Op>,
    /// Those that it drops, which each voter must name.
    pub drops: Vec<Op>,
    /// Whether it follows an earlier charter than the one in force, which it would take off the line.
    pub is_repair: bool,
    /// The votes so far.
    pub ballot: Ballot,
}

/// One reason why a removal is contestable. Whoever it names takes the missing step with
/// [`View::plan_confirmation`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// They have an admin seat that no revocation both closes and outranks.
    SeatCanRevoke {
        /// The admins who outrank every such seat, any one of whom can close it for good.
        seniors: Vec<Key>,
        /// The charter that upholds the revocation, if so many trustees have voted for a charter that
        /// endorsements can no longer carry it.
        proposal: Option<Op>,
        /// The trustees' votes for that charter or else for the revocation, which would do the same.
        ballot: Ballot,
    },
    /// They are a trustee of the charter in force.
    StillTrustee {
        /// The charter that would leave them out, if one has been written.
        proposal: Option<Op>,
        /// The votes for it.
        ballot: Ballot,
    },
    /// Too few former trustees have shown that they know of a charter's adoption. Either it left the
    /// removed person out, or their removal is carried under it and so is not yet firm.
    AdoptionUnseen {
        /// The charter that was adopted.
        charter: Op,
        /// The members who have yet to sign something with the adoption in its past.
        awaited: Vec<Key>,
    },
    /// Trustees who are no longer members could give an earlier charter another successor.
    NeedsRepair {
        /// The charter that the repair must follow.
        charter: Op,
        /// The repair, if one has been written.
        proposal: Option<Op>,
        /// The votes for it.
        ballot: Ballot,
    },
    /// The same, but members are a quorum of no charter up to that one, so nothing can mend it.
    BeyondRepair {
        /// The charter that could get another successor.
        charter: Op,
    },
}

impl View<'_> {
    /// Why the removal of `who` is contestable. There is no reason unless it is.
    pub fn obstacles(&self, who: Key) -> Vec<Obstacle> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let Some(in_force) = roster.charter() else { return Vec::new() };
        if roster.standing(who) != Some(Standing::Removed(Removal::Contestable)) {
            return Vec::new();
        }
        let mut obstacles = Vec::new();
        if let Some(seat) = self.best_revoking_seat(who) {
            let admins = roster.members().filter(|&(_, role)| role == Role::Admin);
            let is_senior =
                |&it: &Key| self.best_revoking_seat(it).is_some_and(|it| it.rank < seat.rank);
            let (proposal, ballot) = self.ballot_on_removal(in_force, who);
            obstacles.push(Obstacle::SeatCanRevoke {
                seniors: admins.map(|(admin, _)| admin).filter(is_senior).collect(),
                proposal: self.op_of(proposal),
                ballot,
            });
        }
        if roster.trustees().contains(&who) {
            let terms = self.dismissal_terms(who).ok();
            let proposal = terms.filter(|terms| !terms.upholds.is_empty()).and_then(|terms| {
                let charter = self.proposal_within(&terms, &Motions::new())?;
                terms
                    .upholds
                    .iter()
                    .all(|it| ledger.upholds(charter).contains(it))
                    .then_some(charter)
            });
            let ballot = self.ballot(in_force, proposal);
            obstacles.push(Obstacle::StillTrustee { proposal: self.op_of(proposal), ballot });
        }
        let steps = roster.unsafe_steps().iter();
        let awaits_firmness =
            |seat| roster.could_revoke_again(ledger, seat) && !roster.can_revoke(ledger, seat);
        let insecure =
            roster.insecure_step().filter(|_| ledger.seats_of(who).iter().any(awaits_firmness));
        let steps = steps
            .filter(|&it| Some(it) == insecure || ledger.trustees_of(it.charter).contains(&who));
        let (broken, unseen): (Vec<_>, Vec<_>) = steps.partition(|step| step.needs_repair);
        obstacles.extend(unseen.into_iter().map(|step| self.unseen_adoption(step)));
        // The earliest break is repaired first, whoever's it is, and that replaces all after it.
        let broken = self.broken_charter().filter(|_| !broken.is_empty());
        obstacles.extend(broken.map(|charter| self.missing_repair(charter)));
        obstacles
    }

    /// Whether the removal of `who` would be final once `by` had confirmed it.
    pub fn would_make_final(&self, by: Key, who: Key) -> bool {
        let act = self.plan_confirmation(by, who).ok();
        let standing = act.and_then(|act| self.roster_after(by, &act, false)?.standing(who));
        standing == Some(Standing::Removed(Removal::Final))
    }

    /// The charters that await votes, the latest first.
    pub fn proposals(&self) -> Vec<Proposal> {
        let (graph, ledger) = (self.graph(), self.ledger());
        let describe = |charter| {
            let follows = ledger.follows(charter)?;
            Some(Proposal {
                op: graph.op_of(charter),
                author: ledger.get(charter).author,
                follows: graph.op_of(follows),
                trustees: ledger.trustees_of(charter).to_vec(),
                quorum: ledger.quorum_of(charter),
                upholds: ledger.upholds(charter).iter().map(|&it| graph.op_of(it)).collect(),
                drops: ledger.drops(charter).map(|it| graph.op_of(it)).collect(),
                is_repair: Some(follows) != self.roster().charter(),
                ballot: self.ballot(follows, Some(charter)),
            })
        };
        self.pending_charters().into_iter().filter_map(describe).collect()
    }

    /// The charter that a repair must follow, if trustees who are no longer members could change the
    /// line and members can stop them. See [`Voter::repair`](super::Voter::repair).
    pub fn repair_needed(&self) -> Option<Op> {
        let terms = self.repair_terms(self.broken_charter()?).ok();
        self.op_of(terms.map(|terms| terms.follows))
    }

    /// The grants and revocations that were once carried and are no more, though no charter on the
    /// line drops them. The trustees can vote for them again.
    pub fn dropped_motions(&self) -> Vec<Op> {
        let graph = self.graph();
        let dropped =
            self.roster().dropped_motions(self.ledger(), &|it| self.holds(graph.op_of(it)));
        dropped.into_iter().map(|motion| graph.op_of(motion)).collect()
    }

    fn unseen_adoption(&self, step: &UnsafeStep) -> Obstacle {
        let members = step.loose.iter().copied().filter(|&it| self.roster().role(it).is_some());
        Obstacle::AdoptionUnseen {
            charter: self.graph().op_of(step.successor),
            awaited: members.collect(),
        }
    }

    fn missing_repair(&self, broken: Entry) -> Obstacle {
        let Ok(terms) = self.repair_terms(broken) else {
            return Obstacle::BeyondRepair { charter: self.graph().op_of(broken) };
        };
        let proposal = self.proposal_within(&terms, &Motions::new());
        Obstacle::NeedsRepair {
            charter: self.graph().op_of(terms.follows),
            proposal: self.op_of(proposal),
            ballot: self.ballot(terms.follows, proposal),
        }
    }

    /// The votes for the revocation of `who`. A trustee who has backed it by voting for a charter can
    /// give it no other vote, so if the rest are too few, these are the votes for that charter.
    fn ballot_on_removal(&self, in_force: Entry, who: Key) -> (Option<Entry>, Ballot) {
        let settling = Vec::from_iter(self.settling_revocations(who));
        let mut ballot = self.ballot(in_force, settling.first().copied());
        let Some((charter, revocation)) = self.proposal_upholding(&settling) else {
            return (None, ballot);
        };
        ballot.awaited.retain(|&it| !self.backed_by(it, in_force).contains(&revocation));
        match ballot.awaited.len() < ballot.needed as usize {
            true => (Some(charter), self.ballot(in_force, Some(charter))),
            false => (None, ballot),
        }
    }

    /// The votes under `charter` for a motion, which may be yet to be written.
    pub fn ballot(&self, charter: Entry, motion: Option<Entry>) -> Ballot {
        let (ledger, roster) = (self.ledger(), self.roster());
        let voted = Vec::from_iter(motion.into_iter().flat_map(|motion| roster.voters(motion)));
        let mut awaited = ledger.trustees_of(charter).to_vec();
        awaited.retain(|trustee| roster.role(*trustee).is_some() && !voted.contains(trustee));
        let needed = ledger.quorum_of(charter).saturating_sub(voted.len() as u32);
        Ballot { voted, awaited, needed }
    }

    /// The roster if `by` signed `act` on this version; and if `is_adopted`, once the other trustees had
    /// voted for the charter that it writes or votes for. It is drafted on a copy, and needs no key.
    pub(super) fn roster_after(&self, by: Key, act: &Act, is_adopted: bool) -> Option<Roster> {
        let (mut copy, links) = (self.dossier.clone(), self.next_links(by));
        let mut draft = copy.draft();
        let (mut prev, mut basis) = (links.last_permission, links.basis);
        let principal = act
            .perform(|deed| {
                let op = draft.deed(by, prev, &basis, &[], deed)?;
                (prev, basis) = (Some(op), vec![op]);
                Ok(op)
            })
            .ok()??;
        let (graph, added) = (draft.graph(), draft.added());
        let is_present = |op| added.contains(&op) || self.holds(op);
        let (ledger, principal) = (graph.ledger(), graph.entry_of(principal)?);
        let adopted = is_adopted.then(|| ledger.motion(principal).unwrap_or(principal));
        Some(Roster::decide_assuming(ledger, &|it| is_present(graph.op_of(it)), adopted.as_slice()))
    }

    fn op_of(&self, entry: Option<Entry>) -> Option<Op> {
        entry.map(|entry| self.graph().op_of(entry))
    }
}
