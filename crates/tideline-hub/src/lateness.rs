//! How long work waits for the threads that serve the links. It is the first figure to rise when a hub is short of cores.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    task::yield_now,
    time::{Instant, sleep_until},
};

use crate::limits;

/// The worst that has lately been seen, in microseconds.
#[derive(Default)]
pub(crate) struct Lateness(AtomicU64);

impl Lateness {
    pub fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    /// Never ends.
    pub async fn keep_measuring(&self) {
        loop {
            let due = Instant::now() + limits::LATENESS_PERIOD;
            sleep_until(due).await;
            yield_now().await;
            self.0.store(due.elapsed().max(self.get() * 3 / 4).as_micros() as u64, Relaxed);
        }
    }
}
