//! Telling a slow transfer from one that has stopped.
//!
//! Any deadline on a whole frame cuts it off on a line that is thin enough, and again at every attempt.
//! So whoever waits for a frame that may be long waits [unless it stalls](Motion::unless_stalled).

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use tokio::time::{Instant, sleep_until};

use crate::limits::MOTION_STEP_BYTES;

/// Whether long frames are moving on the streams that report to it. Clones share that.
///
/// A frame moves when a further 16 KiB of it has arrived here, or has been confirmed by the peer. Short
/// frames, pings and a dribble of single bytes are not motion.
#[derive(Clone, Debug, Default)]
pub struct Motion(Arc<Mutex<Option<Instant>>>);

impl Motion {
    /// The outcome of `work`, or `None` as soon as nothing has moved for `patience`.
    pub async fn unless_stalled<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        Self::unless_all_stalled(&[self], patience, work).await
    }

    /// The same, for work that goes on for as long as any of several is moving.
    pub async fn unless_all_stalled<T>(
        motions: &[&Self],
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let began = Instant::now();
        let due =
            || motions.iter().filter_map(|it| *it.last_step()).fold(began, Instant::max) + patience;
        let stall = async {
            while Instant::now() < due() {
                sleep_until(due()).await;
            }
        };
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = stall => None,
        }
    }

    /// Whether anything has moved in the last `span`.
    pub fn has_moved_within(&self, span: Duration) -> bool {
        self.last_step().is_some_and(|at| at.elapsed() < span)
    }

    /// Notes a step forward, which renews the patience of all who wait.
    pub fn step(&self) {
        *self.last_step() = Some(Instant::now());
    }

    fn last_step(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Notes that so many bytes of a frame have arrived, after `earlier_bytes` of it.
    pub(crate) fn on_arrival(&self, earlier_bytes: usize, count_bytes: usize) {
        if earlier_bytes % MOTION_STEP_BYTES + count_bytes >= MOTION_STEP_BYTES {
            self.step();
        }
    }

    /// Cuts whole steps from the front of a frame that is to be sent. QUIC drops each once the peer has
    /// confirmed it, which is the only sign that it gives of that.
    pub(crate) fn take_steps(&self, frame: &mut Bytes) -> Vec<Bytes> {
        let count = frame.len() / MOTION_STEP_BYTES;
        let next = |_| Step { bytes: frame.split_to(MOTION_STEP_BYTES), motion: self.clone() };
        (0..count).map(next).map(Bytes::from_owner).collect()
    }
}

/// A part of a frame, which counts as a step when it is dropped.
struct Step {
    bytes: Bytes,
    motion: Motion,
}

impl AsRef<[u8]> for Step {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.motion.step();
    }
}
