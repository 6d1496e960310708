//! When a session may announce news, so that a busy dossier costs by the second and not by the edit.
//! A quiet one never waits. `journal/spreading.md` has the measurements.

use tideline_core::Key;

use crate::{Millis, limits};

#[derive(Debug)]
pub(super) struct Pace {
    /// When news that is being kept back may go.
    pub news_due: Option<Millis>,
    hushed_until: Millis,
    /// Spreads a replica's sessions over the period, so that someone is always about to be told.
    offset: Millis,
}

impl Pace {
    pub fn new(peer: Key) -> Self {
        let offset = u16::from_le_bytes([peer.0[0], peer.0[1]]).into();
        Self { news_due: None, hushed_until: 0, offset }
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
        self.news_due.take_if(|due| *due <= now);
    }
}
