//! A window for bulk that must delay nothing else, as in LEDBAT: it fills the line, but not the router's queue.
//!
//! CUBIC alone fills that queue, where a keystroke then waits its turn, whatever its priority was at the sender.
//! `journal/exhibits-at-hubs.md` has the measurements.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// The wait that it aims at is this part of the shortest round trip,
const TARGET_PART: u32 = 8;
/// or at least this, which is more than an ordinary jitter.
const LEAST_TARGET: Duration = Duration::from_millis(20);
/// It may always have this much in a queue, or others who keep the queue full would starve it.
const QUEUED_BYTES: f64 = 8192.0;
const FIRST_WINDOW_BYTES: f64 = 32.0 * 1024.0;
const LEAST_WINDOW_BYTES: f64 = 8192.0;

/// The window of a path, if it yields. Clones share whether it does.
#[derive(Clone, Debug)]
pub(crate) struct Yielding {
    is_on: Arc<AtomicBool>,
    window_bytes: f64,
    bound: Option<Bound>,
}

/// What has shown that the line is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bound {
    Wait,
    /// The router's queue is too short to make any packet wait that long.
    Loss,
}

impl Default for Yielding {
    fn default() -> Self {
        Self { is_on: Arc::default(), window_bytes: FIRST_WINDOW_BYTES, bound: None }
    }
}

impl Yielding {
    pub fn begin(&self) {
        self.is_on.store(true, Relaxed);
    }

    pub fn window(&self) -> u64 {
        if self.is_on.load(Relaxed) { self.window_bytes as u64 } else { u64::MAX }
    }

    /// Whether a queue is there by design, and so is no sign that a loss was congestion.
    pub fn keeps_a_queue(&self) -> bool {
        self.is_on.load(Relaxed) && self.bound != Some(Bound::Loss)
    }

    pub fn on_congestion(&mut self) {
        self.bound.get_or_insert(Bound::Loss);
    }

    /// In a round trip, the window moves by the difference between what it may have in the queue and what it has.
    /// It stays near the one that `losses_allow`, or it would be far too wide when that grows.
    pub fn on_delivered(
        &mut self,
        bytes: u64,
        wait: Duration,
        shortest: Duration,
        losses_allow: u64,
    ) {
        if !self.is_on.load(Relaxed) {
            return;
        }
        let target = LEAST_TARGET.max(shortest / TARGET_PART);
        let share = |wait: Duration| wait.as_secs_f64() / (shortest + wait).as_secs_f64().max(1e-6);
        let allowed = share(target).max(QUEUED_BYTES / self.window_bytes);
        if wait > target {
            self.bound = Some(Bound::Wait);
        }
        // A burst can end the first growth early. On a long path the rest would take many seconds without this.
        let slack = 1.0 - wait.div_duration_f64(target);
        let least_change = match self.bound {
            None => 0.5,
            Some(_) if slack > 0.0 => slack.min(0.5) * slack,
            Some(_) => -0.5,
        };
        let window = self.window_bytes + bytes as f64 * (allowed - share(wait)).max(least_change);
        self.window_bytes = window.min(2.0 * losses_allow as f64).max(LEAST_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The share of a line that is used in half a minute, and the longest wait in its second half, in milliseconds.
    fn transfer(kbit: u32, round_trip_ms: u64) -> (f64, u128) {
        let (packet_bytes, shortest) = (1250, Duration::from_millis(round_trip_ms));
        let (each, length) = (Duration::from_secs(10) / kbit, Duration::from_secs(30));
        let (mut yielding, mut flight) = (Yielding::default(), VecDeque::new());
        let [mut now, mut free_at, mut busy, mut longest] = [Duration::ZERO; 4];
        yielding.begin();
        while now < length {
            while flight.len() as u64 * packet_bytes < yielding.window() {
                let begins = free_at.max(now);
                free_at = begins + each;
                flight.push_back((begins + shortest, begins - now));
            }
            let wait;
            (now, wait) = flight.pop_front().unwrap();
            yielding.on_delivered(packet_bytes, wait, shortest, u32::MAX.into());
            busy += each;
            longest = if now < length / 2 { longest } else { longest.max(wait) };
        }
        (busy.div_duration_f64(length), longest.as_millis())
    }

    #[test]
    fn it_fills_a_line_and_keeps_its_queue_short() {
        for (kbit, round_trip_ms, most_ms) in [(100_000, 80, 30), (8000, 160, 30), (2000, 600, 100)]
        {
            let (used, waited_ms) = transfer(kbit, round_trip_ms);
            assert!(used > 0.9 && waited_ms < most_ms, "{kbit}: {used}, {waited_ms} ms");
        }
    }
}
