//! What work costs, in measures that other programs on the machine do not disturb.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use cpu_time::ThreadTime;

use crate::allocator;

/// Allocating and filling this much memory takes about as long as one read.
const BYTES_PER_STEP: u64 = 16;

/// What one or more threads have done.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Effort {
    time: Duration,
    steps: u64,
}

impl Effort {
    /// All that the calling thread has done since it began.
    pub fn of_this_thread() -> Self {
        let steps = tideline_core::reads::count() + allocator::allocated_bytes() / BYTES_PER_STEP;
        Self { time: ThreadTime::now().as_duration(), steps }
    }
}

impl Add for Effort {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { time: self.time + other.time, steps: self.steps + other.steps }
    }
}

impl Sub for Effort {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { time: self.time - other.time, steps: self.steps - other.steps }
    }
}

/// What a stage cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// Processor time.
    pub time: Duration,
    /// Reads of the engine's tables, and memory allocated. Unlike time, this does not depend on the
    /// machine, so tests can assert on it.
    pub steps: u64,
    /// The most memory that was held beyond what was held before.
    pub peak_bytes: usize,
}

impl Cost {
    pub(crate) fn of(Effort { time, steps }: Effort, peak_bytes: usize) -> Self {
        Self { time, steps, peak_bytes }
    }

    /// Runs `work` on the calling thread, and adds its time and steps to these.
    pub(crate) fn add<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let before = Effort::of_this_thread();
        let outcome = work();
        let Effort { time, steps } = Effort::of_this_thread() - before;
        self.time += time;
        self.steps += steps;
        outcome
    }
}

/// Runs `work` on the calling thread, and says what it cost.
pub(crate) fn measure<T>(work: impl FnOnce() -> T) -> (T, Cost) {
    let (held, before) = (allocator::reset_peak(), Effort::of_this_thread());
    let outcome = work();
    (outcome, Cost::of(Effort::of_this_thread() - before, allocator::peak_beyond(held)))
}
