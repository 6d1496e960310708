//! Confirming a removal: which step is next, and which revocation is safe to endorse.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{Act, ActError, Obstacle, Voter};
use crate::{
    Deed, Key, Role, View,
    rule::{Entry, Seat, Standing},
};

/// How many revocations of one person are examined for confirming, since each takes a walk of its
/// past. If none of those will do, a fresh revocation does as well.
const MOST_CONSIDERED: usize = 16;

impl Voter<'_> {
    /// Confirms the removal or demotion of `who`, or adopts one that lapsed. For a trustee, past or
    /// present, and for a removal that is carried but not firm, it takes whichever step is next: see
    /// [`View::obstacles`].
    pub fn confirm(&self, who: Key) -> Result<Act, ActError> {
        let (view, by) = (self.view, self.key);
        let mut refusal = None;
        // What is said of the trustees comes last among the obstacles, and settles the most.
        for obstacle in view.obstacles(who).into_iter().rev() {
            let plan = match obstacle {
                Obstacle::BeyondRepair { .. } => Err(ActError::BeyondRepair),
                Obstacle::NeedsRepair { .. } => self.repair(),
                Obstacle::AdoptionUnseen { awaited, .. } if awaited.contains(&by) => {
                    Ok(vec![Deed::Endorse(view.graph().op_of(view.charter_in_force()?))].into())
                }
                Obstacle::AdoptionUnseen { .. } => Err(ActError::NothingToConfirm),
                Obstacle::StillTrustee { .. } if view.roster().trustees().contains(&by) => {
                    self.dismiss(who)
                }
                Obstacle::StillTrustee { .. } => Err(ActError::NotTrustee),
                // The charter that they have voted for closes the seat too.
                Obstacle::SeatCanRevoke { .. } if refusal == Some(ActError::AlreadyVoted) => break,
                Obstacle::SeatCanRevoke { .. } => self.endorse_removal(who),
            };
            match plan {
                Ok(_) | Err(ActError::UnnamedDrops(_) | ActError::Undecided(_)) => return plan,
                Err(error) => refusal = refusal.or(Some(error)),
            }
        }
        refusal.map_or_else(|| self.endorse_removal(who), Err)
    }

    /// "Endorse the revocation. If that would not close the seat for good, or would exclude more than
    /// was shown, revoke afresh instead."
    fn endorse_removal(&self, who: Key) -> Result<Act, ActError> {
        let (view, by, roster) = (self.view, self.key, self.view.roster());
        // A trustee's vote counts whatever has become of them.
        let is_trustee = roster.trustees().contains(&by);
        if !is_trustee {
            view.require(by, Role::Admin)?;
        }
        let has_endorsed = |motion| match is_trustee {
            true => view.has_voted(by, motion) && (roster.is_carried(motion) || !self.is_bound()),
            false => view.endorsers(motion).any(|(endorser, _)| endorser == by),
        };
        let doubtful = view.doubtful_revocations(who);
        let motion = match self.is_bound() {
            true => view.revocation_to_uphold(who),
            false => view
                .settling_revocations(who)
                .find(|&motion| is_trustee || view.endorsement_passes(by, motion)),
        };
        match motion {
            Some(motion) if has_endorsed(motion) => Err(ActError::NothingToConfirm),
            Some(motion) => self.back(motion),
            None if roster.standing(who).is_none() => Err(ActError::Stranger),
            None if roster.role(who).is_some() && doubtful.is_empty() => {
                Err(ActError::NothingToConfirm)
            }
            None => {
                let mut deeds = vec![view.fresh_revocation(who)];
                // One that stands has left them the role that they have.
                let meant = |&motion: &Entry| match roster.stands(motion) {
                    true => roster.role(who),
                    false => roster.role(who).min(view.demotes_to(motion)),
                };
                let role = doubtful.iter().map(meant).min().flatten();
                deeds.extend(role.map(|role| Deed::Grant(who, role)));
                self.back_new(deeds)
            }
        }
    }
}

impl View<'_> {
    /// [`Voter::confirm`], with a plain yes.
    pub fn plan_confirmation(&self, by: Key, who: Key) -> Result<Act, ActError> {
        self.voter(by).confirm(who)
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
        // A demotion that lapsed has nothing left to do once they have no higher role than it meant.
        let is_spent = |motion| {
            let lapsed_to = self.demotes_to(motion).filter(|_| !roster.stands(motion));
            roster.role(who).is_some() && roster.role(who) <= lapsed_to
        };
        let mut doubtful = ledger.revocations_of(who).to_vec();
        doubtful.retain(|&motion| {
            self.holds(self.graph().op_of(motion))
                && (signer_rank(motion).is_some() || roster.is_carried(motion))
                && !is_spent(motion)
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
        // Endorsing half of a lapsed demotion would remove them.
        if is_member && !stands && self.demotes_to(motion).is_some() {
            return false;
        }
        // A demotion leaves the new seat open on purpose.
        let mut to_close = self
            .passed_seats(who)
            .filter(|seat| !(is_member && stands && roster.is_open(ledger, seat)));
        // A carried revocation keeps only its `keep`, and no longer the past of an appointment.
        let keeps_enough = || {
            let mut kept = self.keep_of(motion, who);
            kept.insert(graph, graph.op_of(Entry::CREATE));
            let mut shown = self.standing_work_of(who);
            // One that lapsed has never been seen to exclude anything, however old its past.
            if stands {
                shown.intersect(&graph.past(graph.op_of(motion)));
            }
            kept.covers(&shown)
        };
        to_close.all(|seat| ledger.closes(motion, seat)) && (is_member || keeps_enough())
    }
}
