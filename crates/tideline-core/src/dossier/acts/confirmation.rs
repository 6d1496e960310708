//! Confirming a removal: which step is next, and which revocation is safe to endorse.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{Act, ActError, Obstacle};
use crate::{
    Deed, Key, Role, View,
    graph::Effect,
    rule::{Entry, Seat, Standing},
};

/// How many revocations of one person are examined for confirming, since each takes a walk of its
/// past. If none of those will do, a fresh revocation does as well.
const MOST_CONSIDERED: usize = 16;

impl View<'_> {
    /// Confirms the removal or demotion of `who`, or adopts one that lapsed. For a trustee, past or
    /// present, it takes whichever step is next: see [`View::obstacles`].
    pub fn plan_confirmation(&self, by: Key, who: Key) -> Result<Act, ActError> {
        let mut refusal = None;
        // What is said of the trustees comes last among the obstacles, and settles the most.
        for obstacle in self.obstacles(who).into_iter().rev() {
            let plan = match obstacle {
                Obstacle::BeyondRepair { .. } => Err(ActError::BeyondRepair),
                Obstacle::NeedsRepair { .. } => self.plan_repair(by),
                Obstacle::AdoptionUnseen { charter, awaited } if awaited.contains(&by) => {
                    Ok(vec![Deed::Endorse(charter)].into())
                }
                Obstacle::AdoptionUnseen { .. } => Err(ActError::NothingToConfirm),
                Obstacle::StillTrustee { .. } if self.roster().trustees().contains(&by) => {
                    self.plan_dismissal(by, who)
                }
                Obstacle::StillTrustee { .. } => Err(ActError::NotTrustee),
                Obstacle::SeatCanRevoke { .. } => self.plan_endorsement(by, who),
            };
            match plan {
                Ok(act) => return Ok(act),
                Err(error) => refusal = refusal.or(Some(error)),
            }
        }
        refusal.map_or_else(|| self.plan_endorsement(by, who), Err)
    }

    /// "Endorse the revocation. If that would not close the seat for good, or would exclude more than
    /// was shown, revoke afresh instead."
    fn plan_endorsement(&self, by: Key, who: Key) -> Result<Act, ActError> {
        // A trustee's vote counts whatever has become of them.
        let is_trustee = self.roster().trustees().contains(&by);
        if !is_trustee {
            self.require(by, Role::Admin)?;
        }
        let has_endorsed = |motion| match is_trustee {
            true => self.has_voted(by, motion),
            false => self.endorsers(motion).any(|(endorser, _)| endorser == by),
        };
        let is_member = self.roster().role(who).is_some();
        let doubtful = self.doubtful_revocations(who);
        let mut settling = self.settling_revocations(who);
        match settling.find(|&motion| is_trustee || self.endorsement_passes(by, motion)) {
            Some(motion) if has_endorsed(motion) => Err(ActError::NothingToConfirm),
            Some(motion) => Ok(vec![Deed::Endorse(self.graph().op_of(motion))].into()),
            None if self.roster().standing(who).is_none() => Err(ActError::Stranger),
            None if is_member && doubtful.is_empty() => Err(ActError::NothingToConfirm),
            None => {
                let mut deeds = vec![self.fresh_revocation(who)];
                let was_demoted = doubtful.iter().all(|&motion| self.roster().stands(motion));
                if was_demoted && let Some(role) = self.roster().role(who) {
                    deeds.push(Deed::Grant(who, role));
                }
                Ok(Act { deeds, endorses: is_trustee })
            }
        }
    }

    /// Revocations of `who` that are worth confirming, the likeliest first: those that close a seat
    /// which is open or can still revoke, or any seat of someone removed, and that an admin signed.
    pub fn doubtful_revocations(&self, who: Key) -> Vec<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let is_live = |seat: &&Seat| {
            roster.role(who).is_none()
                || roster.is_open(ledger, seat)
                || roster.can_revoke(ledger, seat)
        };
        // A removed admin can sign any number of seats that never pass, so those are left out once.
        let signers = ledger.revocations_of(who).iter().map(|&motion| ledger.get(motion).author);
        let admin_seats =
            BTreeMap::from_iter(BTreeSet::from_iter(signers).into_iter().map(|signer| {
                let seats = self.passed_seats(signer).filter(|seat| seat.role == Role::Admin);
                let mut seats = Vec::from_iter(seats);
                seats.sort_unstable_by_key(|seat| seat.rank);
                (signer, seats)
            }));
        let signer_rank = |motion: Entry| {
            let mut seats = admin_seats[&ledger.get(motion).author].iter();
            seats.find(|seat| ledger.in_past(seat.grant, motion)).map(|seat| seat.rank)
        };
        let live = Vec::from_iter(self.passed_seats(who).filter(is_live));
        // A trustee whose grant lapsed is removed, though they have no seat to close.
        let is_removed = matches!(roster.standing(who), Some(Standing::Removed(_)));
        let mut doubtful = ledger.revocations_of(who).to_vec();
        doubtful.retain(|&motion| {
            self.holds(self.graph().op_of(motion))
                && (signer_rank(motion).is_some() || roster.is_carried(motion))
                && (live.is_empty() && is_removed
                    || live.iter().any(|it| ledger.closes(motion, it)))
        });
        doubtful.sort_by_cached_key(|&motion| {
            // Someone who revokes themselves chooses what stays, so their word counts least.
            let is_own = ledger.get(motion).author == who;
            let votes = roster.voters(motion).filter(|&voter| voter != who).count();
            (Reverse(votes), is_own, !roster.stands(motion), signer_rank(motion), ledger.id(motion))
        });
        doubtful
    }

    /// Whether an endorsement that `by` signed now would pass the motion: "The two sweeps".
    fn endorsement_passes(&self, by: Key, motion: Entry) -> bool {
        self.best_revoking_seat(by).is_some_and(|seat| self.ledger().in_past(seat.grant, motion))
    }

    /// The most senior of someone's seats that can still revoke.
    pub(super) fn best_revoking_seat(&self, who: Key) -> Option<&Seat> {
        let seats = self.ledger().seats_of(who).iter();
        seats.filter(|seat| self.roster().can_revoke(self.ledger(), seat)).min_by_key(|it| it.rank)
    }

    /// The revocations of `who` that would settle the matter if they were confirmed, the likeliest first.
    pub(super) fn settling_revocations(&self, who: Key) -> impl Iterator<Item = Entry> {
        let is_member = self.roster().role(who).is_some();
        let doubtful = self.doubtful_revocations(who).into_iter().take(MOST_CONSIDERED);
        doubtful.filter(move |&motion| self.would_settle(motion, who, is_member))
    }

    /// Whether a revocation, once confirmed, closes what it should for good and excludes no more
    /// than it was seen to.
    fn would_settle(&self, motion: Entry, who: Key, is_member: bool) -> bool {
        let (graph, ledger, roster) = (self.graph(), self.ledger(), self.roster());
        let stands = roster.stands(motion);
        // A demotion leaves the new seat open on purpose.
        let mut to_close = self
            .passed_seats(who)
            .filter(|seat| !(is_member && stands && roster.is_open(ledger, seat)));
        // A carried revocation keeps only its `keep`, and no longer the past of an appointment.
        let keeps_enough = || {
            let Effect::Permission { kept_edits, .. } = graph.piece(graph.op_of(motion)).effect()
            else {
                return false;
            };
            let entries =
                ledger.authored_by(who).iter().filter(|&&entry| ledger.keep_reaches(motion, entry));
            let kept = kept_edits.iter().copied().chain(entries.map(|&entry| graph.op_of(entry)));
            let mut shown = self.standing_work_of(who);
            // One that lapsed has never been seen to exclude anything, however old its past.
            if stands {
                shown.intersect(&graph.past(graph.op_of(motion)));
            }
            graph.cut_of(kept.chain([graph.op_of(Entry::CREATE)])).covers(&shown)
        };
        to_close.all(|seat| ledger.closes(motion, seat)) && (is_member || keeps_enough())
    }
}
