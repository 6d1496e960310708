//! Whether this machine has more to do than it can, going by how late its timers and its jobs are.
//!
//! On such a machine every answer is late. Asking another partner, or dialling one, would only make the
//! next one later still. So one measure, the *slack*, lengthens every wait that ends in more work.
//!
//! It takes a crowd to multiply work in that way. With a few colleagues the load is some other program's,
//! and longer waits would gain nothing, so there is no slack.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use cpu_time::ThreadTime;
use tokio::time::sleep;

use crate::{Peer, limits};

#[derive(Default)]
pub(crate) struct Strain {
    /// The longest hold-up in the present period.
    longest: Duration,
    /// That of each of the latest periods, the oldest first.
    periods: VecDeque<Duration>,
    /// It is zero on a machine that keeps up.
    pub slack: Duration,
}

impl Strain {
    /// Takes how long some work has waited for the processor or the disk.
    pub fn note_hold_up(&mut self, hold_up: Duration) {
        self.longest = self.longest.max(hold_up);
    }

    fn end_period(&mut self, connected_peers: usize) {
        self.periods.push_back(std::mem::take(&mut self.longest));
        if self.periods.len() > limits::STRAIN_PERIODS {
            self.periods.pop_front();
        }
        let mut sorted = Vec::from(self.periods.clone());
        sorted.sort_unstable();
        let total: Duration = sorted.iter().rev().skip(limits::EXCUSED_PERIODS).sum();
        let excess = (total / sorted.len() as u32).saturating_sub(limits::USUAL_HOLD_UP);
        self.slack = (excess * limits::HOLD_UPS_AN_ANSWER).min(limits::most_slack(connected_peers));
    }
}

/// A time in which a thread has had work without a break.
pub(crate) struct Spell(Instant, ThreadTime);

impl Spell {
    pub fn begin() -> Self {
        Self(Instant::now(), ThreadTime::now())
    }

    /// How much of it the thread has not been running. No partner can add to this by sending what is
    /// slow to decide.
    pub fn stalled(&self) -> Duration {
        self.0.elapsed().saturating_sub(self.1.elapsed())
    }
}

/// Runs until the peer shuts down.
pub(crate) async fn keep_gauging(peer: Peer) {
    while !peer.state().is_shutting_down {
        let due = Instant::now() + limits::STRAIN_PERIOD;
        sleep(limits::STRAIN_PERIOD).await;
        let (lateness, mut state) =
            (due.elapsed().saturating_sub(limits::TIMER_GRAIN), peer.state());
        let connected = state.contacts.values().filter(|it| !it.connections.is_empty()).count();
        state.strain.note_hold_up(lateness * limits::WAKINGS_A_HOLD_UP);
        state.strain.end_period(connected);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWD: usize = 12;

    fn after(strain: &mut Strain, periods: usize, hold_up_ms: u64, connected: usize) -> Duration {
        for _ in 0..periods {
            strain.note_hold_up(Duration::from_millis(hold_up_ms));
            strain.end_period(connected);
        }
        strain.slack
    }

    #[test]
    fn slack_comes_within_seconds_of_an_overload_and_goes_within_ten_of_its_end() {
        let strain = &mut Strain::default();
        assert_eq!(after(strain, 40, 50, CROWD), Duration::ZERO);
        assert!(after(strain, 6, 1000, CROWD) > Duration::from_secs(1));
        assert_eq!(after(strain, 18, 50, CROWD), Duration::ZERO);
    }

    #[test]
    fn there_is_none_after_a_sleep_or_among_a_few_colleagues() {
        let strain = &mut Strain::default();
        assert_eq!(after(strain, 2, 3_600_000, CROWD), Duration::ZERO);
        assert_eq!(after(strain, 40, 1000, 5), Duration::ZERO);
    }
}
