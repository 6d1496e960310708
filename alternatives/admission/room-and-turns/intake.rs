//! How fast one account's work enters a group of connected peers.
//!
//! Room alone does not bound an attacker who shows each of 300 peers a different 48 MiB at the same
//! instant: each peer sees one plain log, takes it, and must then pass it to all the others. So
//! beyond a trickle, at most two peers at a time take an account's work first hand, at a set pace.
//! A peer claims one of the two **turns** by passing on the author's [`Reservation`], and waits long
//! enough to hear of any rival claim. Everyone else gets the work by relay, and so sees the total.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Key, graph::BranchId};

use super::Reservation;
use crate::{Millis, bucket::Bucket, limits};

/// What a pack brings that no member has vouched for by relaying it.
#[derive(Clone, Debug, Default)]
pub(crate) struct FirstHand {
    /// The size of all but the urgent operations.
    pub bytes: u64,
    /// The size of an admin's own permission operations. They have a trickle of their own, so that
    /// a revocation does not wait because its author has been writing.
    pub urgent_bytes: u64,
    /// The branches that it extends or begins.
    pub branches: BTreeSet<BranchId>,
}

impl FirstHand {
    fn with(&self, more: &Self) -> Self {
        Self {
            bytes: self.bytes + more.bytes,
            urgent_bytes: self.urgent_bytes + more.urgent_bytes,
            branches: &self.branches | &more.branches,
        }
    }

    fn all_bytes(&self) -> u64 {
        self.bytes + self.urgent_bytes
    }
}

/// How this peer is placed among the members.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Surroundings {
    pub me: Key,
    pub members: usize,
    /// What is left of the sender's room.
    pub room_left_bytes: u64,
    /// The shortest round trip to a member other than the sender.
    pub round_trip: Millis,
}

/// When a pack may be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Now,
    /// This peer has a turn, and should offer the pack again then.
    At(Millis),
    /// It has none. The sender should try again, with a reservation.
    NoTurn,
}

/// What is known of one account's first-hand work, here and elsewhere.
#[derive(Debug, Default)]
pub(crate) struct Intake {
    trickle: Trickle,
    /// By receiver. The lowest keys win, so peers agree whatever order they hear claims in.
    turns: BTreeMap<Key, Turn>,
    /// The reservations that have had their turn, which a member might otherwise replay for ever.
    spent: BTreeSet<(Key, u64)>,
}

/// What has been taken without a turn in the present period.
#[derive(Debug, Default)]
struct Trickle {
    ends_at: Millis,
    taken: FirstHand,
    /// What was taken in the period before. It counts ever less as this one passes, or two trickles
    /// could come within a moment of each other.
    earlier_bytes: u64,
}

#[derive(Debug, Default)]
struct Turn {
    since: Millis,
    renewed_at: Millis,
    /// What has been taken in it, if it is this peer's.
    taken: FirstHand,
    /// Keeps a turn that has been idle from making up for lost time all at once.
    pace: Bucket,
}

impl Intake {
    /// Takes a claim, and says whether it begins or renews a turn, and so must be passed on.
    pub fn claim(
        &mut self,
        &Reservation { receiver, nonce, .. }: &Reservation,
        now: Millis,
    ) -> bool {
        self.forget_lapsed(now);
        let is_outranked = self.turns.range(..receiver).count() >= limits::TURNS;
        let is_too_soon = self
            .turns
            .get(&receiver)
            .is_some_and(|turn| now < turn.renewed_at + limits::TURN_RENEWAL / 2);
        if self.spent.len() >= limits::SPENT_RESERVATIONS {
            self.forget_spent();
        }
        if is_outranked || is_too_soon || !self.spent.insert((receiver, nonce)) {
            return false;
        }
        let begun = Turn { since: now, renewed_at: now, ..Turn::default() };
        self.turns.entry(receiver).or_insert(begun).renewed_at = now;
        if self.turns.len() > limits::TURNS {
            self.turns.pop_last();
        }
        true
    }

    /// Lets every reservation serve again.
    pub fn forget_spent(&mut self) {
        self.spent.clear();
    }

    /// Whether taking `work` calls for claiming a turn first, or for renewing one.
    pub fn needs_claim(&mut self, work: &FirstHand, here: Surroundings, now: Millis) -> bool {
        let is_fresh = |turn: &Turn| now < turn.renewed_at + limits::TURN_RENEWAL;
        !self.trickle.has_room_for(work, here, now)
            && !self.turns.get(&here.me).is_some_and(is_fresh)
    }

    /// Decides when `work` may be taken, and if that is now, counts it as taken.
    pub fn admit(&mut self, work: &FirstHand, here: Surroundings, now: Millis) -> Admission {
        self.forget_lapsed(now);
        if self.trickle.has_room_for(work, here, now) {
            self.trickle.taken = self.trickle.taken.with(work);
            return Admission::Now;
        }
        let Some(turn) = self.turns.get_mut(&here.me) else { return Admission::NoTurn };
        let taken = turn.taken.with(work);
        let time_to_take = taken.all_bytes() * 1000 / limits::TURN_PACE.per_second;
        let due = turn.since + time_to_take.max(time_to_hear_of_rivals(&taken, here));
        let due = due.max(turn.pace.empty_until(limits::TURN_PACE, now).unwrap_or(0));
        if now < due {
            return Admission::At(due);
        }
        turn.taken = taken;
        turn.pace.spend(limits::TURN_PACE, work.all_bytes(), now);
        Admission::Now
    }

    fn forget_lapsed(&mut self, now: Millis) {
        self.turns.retain(|_, turn| now < turn.renewed_at + limits::TURN_LIFE);
    }
}

impl Trickle {
    /// Begins a new period if it is time.
    fn has_room_for(&mut self, work: &FirstHand, here: Surroundings, now: Millis) -> bool {
        if now >= self.ends_at {
            let is_next = now < self.ends_at + limits::TRICKLE_PERIOD;
            let (start, earlier_bytes) =
                if is_next { (self.ends_at, self.taken.bytes) } else { (now, 0) };
            let ends_at = start + limits::TRICKLE_PERIOD;
            *self = Self { ends_at, taken: FirstHand::default(), earlier_bytes };
        }
        let lingering = self.earlier_bytes * (self.ends_at - now) / limits::TRICKLE_PERIOD;
        lingering + self.taken.bytes + work.bytes <= trickle_bytes(here)
            && self.taken.urgent_bytes + work.urgent_bytes <= limits::URGENT_TRICKLE_BYTES
            && self.taken.branches.union(&work.branches).count() <= limits::TRICKLE_BRANCHES
    }
}

/// So little that the room still holds if every member takes a different one.
fn trickle_bytes(here: Surroundings) -> u64 {
    (here.room_left_bytes / 2).max(limits::LEAST_TRICKLES_BYTES) / here.members.max(1) as u64
}

/// With each hop a claim reaches at least four times as many peers, which leaves a quarter as many
/// who think that the turn is theirs. So four times the bytes, or the branches, call for one hop more.
fn time_to_hear_of_rivals(work: &FirstHand, here: Surroundings) -> Millis {
    let by_bytes = work.all_bytes().div_ceil(trickle_bytes(here).max(1));
    let by_branches = work.branches.len().div_ceil(limits::TRICKLE_BRANCHES) as u64;
    let trickles = by_bytes.max(by_branches).clamp(1, here.members.max(1) as u64);
    let hops = trickles.next_power_of_two().ilog2().div_ceil(2).max(1);
    Millis::from(hops) * (here.round_trip / 2 + limits::HOP_HANDLING)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_period_does_not_let_two_trickles_through_together() {
        let here =
            Surroundings { me: Key([1; 32]), members: 8, room_left_bytes: 0, round_trip: 80 };
        let of = |bytes| FirstHand { bytes, ..FirstHand::default() };
        let (mut intake, most) = (Intake::default(), of(trickle_bytes(here) - 1));
        let period = limits::TRICKLE_PERIOD;
        assert_eq!(intake.admit(&of(1), here, 5 * period), Admission::Now);
        assert_eq!(intake.admit(&most, here, 6 * period - 1), Admission::Now);
        assert_eq!(intake.admit(&most, here, 6 * period), Admission::NoTurn);
        assert_eq!(intake.admit(&most, here, 7 * period), Admission::Now);
    }
}
