//! When a session may announce and pull, so that a busy dossier costs by the second and not by the
//! edit. A quiet one never waits. `journal/spreading.md` has the measurements.

use tideline_core::Key;

use crate::{Millis, limits};

#[derive(Debug)]
pub(super) struct Pace {
    /// When it was last pulled from, or else when it began.
    pub pulled_at: Millis,
    /// Until then, others wait for the answer.
    pub turn_ends: Option<Millis>,
    /// When news that is being kept back may go.
    pub news_due: Option<Millis>,
    hushed_until: Millis,
    /// Spreads a replica's sessions over the period, so that someone is always about to be told.
    offset: Millis,
}

impl Pace {
    pub fn new(peer: Key, now: Millis) -> Self {
        let offset = u16::from_le_bytes([peer.0[0], peer.0[1]]).into();
        Self { pulled_at: now, turn_ends: None, news_due: None, hushed_until: 0, offset }
    }

    pub fn pulled(&mut self, now: Millis) {
        self.pulled_at = now;
        self.turn_ends = Some(now + limits::PULL_TURN);
    }

    pub fn announced(&mut self, partners: usize, now: Millis) {
        let period = limits::NEWS_PERIOD.min(limits::NEWS_PACE * partners as Millis);
        self.hushed_until = now + period - (now + self.offset) % period;
    }

    pub fn is_hushed(&self, now: Millis) -> bool {
        now < self.hushed_until
    }

    pub fn defer_news(&mut self) {
        self.news_due = Some(self.hushed_until);
    }

    pub fn tick(&mut self, now: Millis) {
        self.turn_ends.take_if(|ends| *ends <= now);
        self.news_due.take_if(|due| *due <= now);
    }
}
