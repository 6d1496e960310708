//! Keeps news back for a while, so that a busy dossier costs by the second and not by the edit.
//! `journal/spreading.md` has the measurements.

use crate::Millis;

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// How many items of news wait.
    waiting: u32,
    hushed_until: Option<Millis>,
}

impl Pace {
    pub fn on_news(&mut self, items: u32) {
        self.waiting = self.waiting.saturating_add(items);
    }

    /// Keeps back the news until then, unless it is kept back already.
    pub fn hush(&mut self, until: Millis) {
        self.hushed_until.get_or_insert(until);
    }

    /// Lets the news go at once.
    pub fn hurry(&mut self) {
        self.hushed_until = None;
    }

    /// Keeps back the news until then at the latest.
    pub fn shorten(&mut self, latest: Millis) {
        self.hushed_until = self.hushed_until.min(Some(latest));
    }

    /// How many items go now, if any do.
    pub fn take(&mut self) -> Option<u32> {
        (!self.is_idle() && self.hushed_until.is_none()).then(|| std::mem::take(&mut self.waiting))
    }

    /// Lets the news go though it is being kept back, and says whether there is any.
    pub fn take_early(&mut self) -> bool {
        std::mem::take(&mut self.waiting) > 0
    }

    pub fn is_idle(&self) -> bool {
        self.waiting == 0
    }

    /// When news that is being kept back may go.
    pub fn next_tick(&self) -> Option<Millis> {
        self.hushed_until.filter(|_| !self.is_idle())
    }

    pub fn tick(&mut self, now: Millis) {
        self.hushed_until.take_if(|until| *until <= now);
    }
}
