//! Whether something that we asked a peer for is on its way, so that others need not be asked.

use crate::{Millis, limits};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Awaited {
    Nothing,
    /// The answer to our tips.
    CatchUp {
        due: Millis,
    },
    /// The answer to a pull. Until `turn_ends`, other partners' offers wait for it.
    Pull {
        due: Millis,
        turn_ends: Option<Millis>,
    },
}

/// What is awaited from one peer, and how well it has answered.
#[derive(Debug)]
pub(crate) struct Fetch {
    awaited: Awaited,
    round_trip: Millis,
    /// When it was last pulled from, or else when the session began.
    pulled_at: Millis,
    /// It let an answer fall due, so nobody waits for it until it is prompt again.
    is_slow: bool,
}

impl Fetch {
    pub fn new(round_trip: Millis, now: Millis) -> Self {
        Self { awaited: Awaited::Nothing, round_trip, pulled_at: now, is_slow: false }
    }

    /// Beginning again earns no more time, or a peer could keep others waiting for ever.
    pub fn await_catch_up(&mut self, now: Millis) {
        let due = self.due().unwrap_or(now + limits::CATCH_UP_PATIENCE + 2 * self.round_trip);
        self.awaited = Awaited::CatchUp { due };
    }

    pub fn await_pull(&mut self, now: Millis) {
        let due = self.due().unwrap_or(now + limits::PULL_PATIENCE + 2 * self.round_trip);
        self.awaited = Awaited::Pull { due, turn_ends: Some(now + limits::PULL_TURN) };
        self.pulled_at = now;
    }

    pub fn await_nothing(&mut self) {
        self.awaited = Awaited::Nothing;
    }

    /// All that was pulled has come.
    pub fn on_answered(&mut self) {
        self.is_slow &= self.awaited == Awaited::Nothing;
        self.await_nothing();
    }

    pub fn next_tick(&self) -> Option<Millis> {
        self.due().into_iter().chain(self.turn_ends()).min()
    }

    pub fn tick(&mut self, now: Millis) {
        if self.due().is_some_and(|due| due <= now) {
            (self.awaited, self.is_slow) = (Awaited::Nothing, true);
        } else if let Awaited::Pull { turn_ends, .. } = &mut self.awaited {
            turn_ends.take_if(|ends| *ends <= now);
        }
    }

    /// Whether an answer is awaited, from a peer that has not let one fall due.
    pub fn is_dependable(&self) -> bool {
        self.awaited != Awaited::Nothing && !self.is_slow
    }

    /// Whether a pull from `other` is ahead of one from here. Nobody who answers promptly waits for
    /// someone who does not.
    pub fn must_wait_for(&self, other: &Self) -> bool {
        other.turn_ends().is_some() && (self.is_slow || !other.is_slow)
    }

    /// Of the peers that have something on offer, the one with the lowest place is pulled from.
    pub fn place_in_line(&self) -> Millis {
        self.pulled_at + limits::DISTANCE_PENALTY * self.round_trip
    }

    fn due(&self) -> Option<Millis> {
        match self.awaited {
            Awaited::Nothing => None,
            Awaited::CatchUp { due } | Awaited::Pull { due, .. } => Some(due),
        }
    }

    fn turn_ends(&self) -> Option<Millis> {
        match self.awaited {
            Awaited::Pull { turn_ends, .. } => turn_ends,
            Awaited::Nothing | Awaited::CatchUp { .. } => None,
        }
    }
}
