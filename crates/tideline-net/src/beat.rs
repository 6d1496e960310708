//! One beat for all of a process's periodic chores.
//!
//! Waking up is most of what a quiet peer costs, so chores that each kept their own time would cost
//! many times their work. Peers have different phases, even if they start together.

use std::{sync::LazyLock, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::limits::{BEAT, KEEP_ALIVE_BEATS};

/// Waits for the next of every so many beats, and says when that was due. They are a second apart.
pub async fn beat(every: u32) -> Instant {
    let due = next_beat(every);
    sleep_until(due).await;
    due
}

/// The next beat at which idle connections are pinged. Whatever is sent just before it takes a ping's place.
pub fn next_ping() -> Instant {
    next_beat(KEEP_ALIVE_BEATS)
}

fn next_beat(every: u32) -> Instant {
    static FIRST: LazyLock<Instant> =
        LazyLock::new(|| Instant::now() + BEAT.mul_f64(rand::random()));
    next_after(Instant::now(), *FIRST, BEAT * every)
}

fn next_after(now: Instant, first: Instant, period: Duration) -> Instant {
    let Some(since) = now.checked_duration_since(first) else { return first };
    first + period * (since.as_nanos() / period.as_nanos() + 1) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_chore_shares_its_beats_with_a_quick_one_and_neither_gets_one_twice() {
        let first = Instant::now() + BEAT;
        assert_eq!(next_after(first - BEAT / 2, first, 4 * BEAT), first);
        assert_eq!(next_after(first, first, BEAT), first + BEAT);
        let later = first + BEAT * 7 / 2;
        assert_eq!([1, 4].map(|it| next_after(later, first, it * BEAT)), [first + 4 * BEAT; 2]);
    }
}
