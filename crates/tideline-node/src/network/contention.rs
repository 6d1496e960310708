//! Whether this machine is short of cores just now, as when many programs start together.
//!
//! A returning laptop does most of its work in its first second, and the [strain](crate::strain) takes longer
//! than that to show. So this goes by how long the network's thread has waited for each turn on a core, which
//! is known before the first dial. While cores are short, whatever a catch-up can do without is put off.

use std::time::{Duration, Instant};

use crate::{Peer, limits};

#[derive(Default)]
pub(crate) struct Contention {
    /// The thread's waits and its turns, as of the last look that counted.
    seen: (Duration, u64),
    /// When the cores were first and last found short, in the latest such time.
    spell: Option<(Instant, Instant)>,
}

impl Contention {
    /// Takes how long the network's thread has [waited](tideline_platform::priority::queueing), in how many turns.
    pub fn note_queueing(&mut self, (waited, turns): (Duration, u64), now: Instant) {
        let new_turns = turns.abs_diff(self.seen.1);
        if new_turns >= limits::TURNS_A_LOOK {
            let wait = waited.saturating_sub(self.seen.0).div_f64(new_turns as f64);
            self.seen = (waited, turns);
            if wait >= limits::CONTENDED_WAIT {
                self.note_shortness(now);
            }
        }
    }

    pub fn note_shortness(&mut self, now: Instant) {
        self.spell = Some((self.since(now).unwrap_or(now), now));
    }

    /// Since when cores have been short, if they are.
    pub fn since(&self, now: Instant) -> Option<Instant> {
        let (first, last) = self.spell?;
        (now < last + limits::CONTENTION_KEPT).then_some(first)
    }
}

impl Peer {
    /// Looks whether cores are short. It is for the network's thread to call.
    pub(super) fn gauge_contention(&self) {
        if let Some(queueing) = tideline_platform::priority::queueing() {
            self.state().contention.note_queueing(queueing, Instant::now());
        }
    }

    pub(crate) fn is_short_of_cores(&self) -> bool {
        self.state().contention.since(Instant::now()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_short_from_a_start_that_waited_until_a_while_after_the_waits_end() {
        let (mut contention, began) = (Contention::default(), Instant::now());
        let mut is_short = |(at_s, waited_ms, turns)| {
            let now = began + Duration::from_secs(at_s);
            contention.note_queueing((Duration::from_millis(waited_ms), turns), now);
            contention.since(now).inspect(|&since| assert_eq!(since, began)).is_some()
        };
        let rush = [(0, 300, 10), (2, 900, 40), (4, 905, 60)].map(&mut is_short);
        // One long wait is no sign.
        let calm = [(6, 910, 80), (7, 930, 81), (8, 935, 100)].map(&mut is_short);
        assert_eq!((rush, calm), ([true; 3], [false; 3]));
    }
}
