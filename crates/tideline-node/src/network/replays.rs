//! Telling a member's question from a recording of it, even across a restart.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tideline_core::Key;
use tideline_store::{Records, record};

use crate::limits;

/// The times of the questions that have been heard.
pub(super) struct Replays {
    records: Records,
    /// An earlier run may have heard any question that is dated before this.
    earliest: SystemTime,
    /// What the record says. It matters only while it is in the future.
    horizon: SystemTime,
    /// The time in each member's latest question, by their own clock.
    latest: BTreeMap<Key, SystemTime>,
}

impl Replays {
    /// Begins a run. If the record cannot be read, it may have said anything that a question can.
    pub fn recall(records: Records, now: SystemTime) -> Self {
        let saved = records.get(record::QUESTIONS).ok().flatten().and_then(|bytes| {
            UNIX_EPOCH.checked_add(Duration::from_secs(u64::from_le_bytes(bytes.try_into().ok()?)))
        });
        let is_damaged = saved.is_none() && records.contains(record::QUESTIONS).unwrap_or(true);
        let unknown = if is_damaged { now + tideline_net::QUESTION_LIFETIME } else { now };
        let earliest = saved.unwrap_or(unknown).max(now);
        Self { records, earliest, horizon: saved.unwrap_or(UNIX_EPOCH), latest: BTreeMap::new() }
    }

    /// Whether a question is heard for the first time. One from a fast clock would look new to a run
    /// that began before its date, so this first writes that date down, and blocks while it does.
    pub fn is_new(&mut self, caller: Key, asked_at: SystemTime, now: SystemTime) -> bool {
        if asked_at < self.earliest || self.latest.get(&caller) >= Some(&asked_at) {
            return false;
        }
        self.latest.insert(caller, asked_at);
        asked_at < now.max(self.horizon) || self.save_horizon(asked_at + limits::QUESTIONS_AHEAD)
    }

    /// Whether [`Replays::is_new`] may have to write.
    pub fn may_block(&self, asked_at: SystemTime, now: SystemTime) -> bool {
        asked_at >= now.max(self.horizon)
    }

    fn save_horizon(&mut self, horizon: SystemTime) -> bool {
        let seconds = horizon.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let is_saved = self.records.put(record::QUESTIONS, &seconds.to_le_bytes()).is_ok();
        if is_saved {
            self.horizon = UNIX_EPOCH + Duration::from_secs(seconds);
        }
        is_saved
    }
}

#[cfg(test)]
mod tests {
    use tideline_store::Home;

    use super::*;

    const CALLER: Key = Key([1; 32]);

    fn minute(nth: u64) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(1_800_000_000 + 60 * nth)
    }

    #[test]
    fn a_question_from_a_fast_clock_is_not_answered_again_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let records = Home::open(folder.path()).unwrap().records();
        let mut first_run = Replays::recall(records.clone(), minute(0));
        assert!(first_run.is_new(CALLER, minute(30), minute(1)));
        assert!(!first_run.is_new(CALLER, minute(30), minute(2)));
        for (started, replayed) in [(3, 4), (5, 40)] {
            let mut run = Replays::recall(records.clone(), minute(started));
            assert!(!run.is_new(CALLER, minute(30), minute(replayed)));
        }
        assert!(Replays::recall(records, minute(6)).is_new(CALLER, minute(36), minute(7)));
    }

    #[test]
    fn a_question_from_a_clock_that_is_right_writes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let records = Home::open(folder.path()).unwrap().records();
        assert!(Replays::recall(records.clone(), minute(0)).is_new(CALLER, minute(1), minute(2)));
        assert!(!records.contains(record::QUESTIONS).unwrap());
    }
}
