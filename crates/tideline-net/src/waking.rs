//! Noticing that the laptop has slept. Timers stand still while its lid is closed, so only the wall clock shows it.

use std::time::{Duration, SystemTime};

use tokio::time::sleep;

use crate::{beat, limits};

/// Looks at the wall clock now and then, and as soon as the laptop wakes.
pub(crate) struct Watch(Option<alarm::Alarm>);

impl Watch {
    pub fn new() -> Self {
        Self(alarm::Alarm::new())
    }

    /// Waits for the next look, and says by how much it is later than the last would have had it.
    pub async fn next_gap(&mut self) -> Duration {
        let (before, began) = (SystemTime::now(), tokio::time::Instant::now());
        let pause = match &mut self.0 {
            Some(alarm) => tokio::select! {
                due = beat(1) => due - began,
                Some(()) = alarm.ring_after(limits::SLEEP_NOTICED) => Duration::ZERO,
            },
            None => {
                sleep(limits::NETWORK_REVIEW).await;
                limits::NETWORK_REVIEW
            }
        };
        before.elapsed().unwrap_or_default().saturating_sub(pause)
    }
}

#[cfg(target_os = "linux")]
mod alarm {
    use std::time::Duration;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::{io::AsyncReadExt, net::unix::pipe::Receiver};

    /// A timer that runs on while the laptop sleeps, and so rings when it wakes.
    pub struct Alarm(Receiver);

    impl Alarm {
        pub fn new() -> Option<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Boottime, flags).ok()?;
            Receiver::from_owned_fd_unchecked(timer).ok().map(Self)
        }

        pub async fn ring_after(&mut self, pause: Duration) -> Option<()> {
            let once =
                Itimerspec { it_interval: Timespec::default(), it_value: pause.try_into().ok()? };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).ok()?;
            self.0.read(&mut [0; 8]).await.ok().map(drop)
        }
    }

    #[cfg(test)]
    #[tokio::test]
    async fn an_alarm_rings_only_at_the_time_for_which_it_was_last_set() {
        let (mut alarm, pause) = (Alarm::new().unwrap(), Duration::from_millis(20));
        futures_util::FutureExt::now_or_never(alarm.ring_after(pause / 20));
        tokio::time::sleep(pause).await;
        let began = std::time::Instant::now();
        assert!(alarm.ring_after(pause).await.is_some() && began.elapsed() >= pause);
    }
}

/// Other systems have no such timer, and the clock is looked at more often.
#[cfg(not(target_os = "linux"))]
mod alarm {
    pub enum Alarm {}

    impl Alarm {
        pub fn new() -> Option<Self> {
            None
        }

        pub async fn ring_after(&mut self, _: std::time::Duration) -> Option<()> {
            match *self {}
        }
    }
}
