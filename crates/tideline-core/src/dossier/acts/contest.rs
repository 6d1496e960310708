//! What someone who is removed can still do: contest it, or as a trustee, vote out its author.

use std::collections::{BTreeMap, BTreeSet};

use super::{Act, ActError};
use crate::{
    Key, Permissions, View, limits,
    rule::{Authority, Entry, Rank, Removal, Standing},
};

/// How many of someone's latest revocations are examined for those of an earlier contest.
const MOST_EXAMINED: usize = 64;

/// By author, the permission operations that must fall.
type Unwanted = BTreeMap<Key, BTreeSet<Entry>>;

/// What must fall of all that rests on one admin seat.
#[derive(Default)]
struct UnderSeat {
    /// What the seat passed itself.
    own: BTreeSet<Entry>,
    /// What its appointees passed, and theirs in turn.
    appointees: Unwanted,
    /// Its grants to those appointees, with which all of that would fall.
    appointments: BTreeSet<Entry>,
}

impl View<'_> {
    /// Contests the removal or demotion of `by`, whether that is applied or only a notice. If it
    /// is overturned only by a notice, such as an earlier contest that was lost, it is contested afresh.
    pub fn plan_contest(&self, by: Key) -> Result<Act, ActError> {
        let revoke = |(who, entries)| self.revocation(who, &self.work_without(who, &entries));
        let deeds = Vec::from_iter(self.unwanted_by(by).into_iter().map(revoke));
        if deeds.is_empty() {
            Err(ActError::NothingToContest)
        } else {
            Ok(self.voter(by).backing_if_possible(deeds))
        }
    }

    /// Whether `by` could contest, but would only say again what they have signed, and voted for if
    /// they can. Another such motion could only split the trustees' votes.
    pub fn would_repeat_contest(&self, by: Key) -> bool {
        let (Ok(contest), ledger) = (self.plan_contest(by), self.permissions().ledger) else {
            return false;
        };
        let signed = self.ledger().authored_by(by).iter().rev().copied();
        let signed = signed.filter(|&it| ledger.is_revocation(it));
        let signed = Vec::from_iter(signed.take(MOST_EXAMINED));
        self.unwanted_by(by).into_iter().all(|(who, blows)| {
            signed.iter().any(|&answer| {
                ledger.get(answer).who() == Some(who)
                    && self.passed_seats(who).all(|seat| ledger.closes(answer, seat))
                    && !blows.iter().any(|&blow| ledger.keep_reaches(answer, blow))
                    && (!contest.endorses || self.has_backed(by, answer))
            })
        })
    }

    /// What must fall for `by` to have their seats again.
    fn unwanted_by(&self, by: Key) -> Unwanted {
        let permissions = match self.permissions().roster.role(by) > self.roster().role(by) {
            true => Permissions::applied(self.graph(), self.roster()),
            false => self.permissions(),
        };
        let Permissions { ledger, roster, .. } = permissions;
        let is_trustee = roster.trustees().contains(&by);
        if roster.standing(by) == Some(Standing::Removed(Removal::Final)) {
            return Unwanted::new();
        }
        let seats = ledger.seats_of(by).iter().filter(|seat| {
            roster.passed(seat.grant) && (is_trustee || roster.can_revoke(ledger, seat))
        });
        let has_effect = |&&vote: &&Entry| {
            permissions.op_of(vote).is_none_or(|op| self.holds(op))
                && (roster.passed(vote) || roster.trustees().contains(&ledger.get(vote).author))
        };
        let mut blows = BTreeSet::new();
        for revocation in seats.clone().flat_map(|seat| roster.behind_closure(ledger, seat)) {
            blows.insert(revocation);
            blows.extend(ledger.endorsements_of(revocation).iter().filter(has_effect));
        }
        let mut unwanted = answers_to(permissions, blows, seats.map(|seat| seat.rank).min());
        unwanted.remove(&by);
        unwanted
    }

    /// Has a trustee who is no admin move to remove `who`, and vote for that. It keeps all the work of
    /// `who` but their removals of other trustees and what follows those, so that a quorum is left.
    pub fn plan_overrule(&self, by: Key, who: Key) -> Result<Act, ActError> {
        let Permissions { ledger, roster, .. } = self.permissions();
        if !roster.trustees().contains(&by) {
            return Err(ActError::NotTrustee);
        }
        let others = roster.trustees().iter().filter(|&&trustee| trustee != who);
        let removals = others.flat_map(|&trustee| {
            let seats = ledger.seats_of(trustee).iter();
            seats.filter(move |_| trustee == by || roster.role(trustee).is_none())
        });
        let removals = removals.flat_map(|seat| roster.closers(ledger, seat));
        let removals =
            removals.filter(|&it| ledger.get(it).author == who && !roster.is_carried(it));
        let keep = self.work_without(who, &removals.collect());
        Ok(self.voter(by).backing_if_possible(vec![self.revocation(who, &keep)]))
    }
}

/// Whom someone of this `rank` must revoke so that `blows` fall. That is each one's author. But where
/// a junior's appointees are many, it is that junior, from the first of those appointments on.
fn answers_to(permissions: Permissions, blows: BTreeSet<Entry>, rank: Option<Rank>) -> Unwanted {
    let Permissions { ledger, roster, .. } = permissions;
    let junior_seat_behind = |entry| match roster.authority(entry)? {
        Authority::Seat { rank: theirs, grant } if Some(theirs) > rank => Some((theirs, grant)),
        _ => None,
    };
    let add = |unwanted: &mut Unwanted, entries: BTreeSet<Entry>| {
        for entry in entries {
            unwanted.entry(ledger.get(entry).author).or_default().insert(entry);
        }
    };
    let (mut unwanted, mut seats) = (Unwanted::new(), BTreeMap::<_, UnderSeat>::new());
    for blow in blows {
        match junior_seat_behind(blow) {
            Some(seat) => _ = seats.entry(seat).or_default().own.insert(blow),
            None => add(&mut unwanted, [blow].into()),
        }
    }
    // The most junior seat goes first, so each has heard from its appointees before its turn.
    while let Some(((_, grant), mut seat)) = seats.pop_last() {
        add(&mut seat.appointees, seat.own.clone());
        let answers = match seat.appointees.len() > limits::ANSWERED_SINGLY {
            true => &seat.own | &seat.appointments,
            false => seat.appointees.into_values().flatten().collect(),
        };
        match junior_seat_behind(grant) {
            Some(grantor) => {
                let grantor = seats.entry(grantor).or_default();
                grantor.appointments.insert(grant);
                add(&mut grantor.appointees, answers);
            }
            None => add(&mut unwanted, answers),
        }
    }
    unwanted
}
