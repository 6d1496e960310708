//! Clocks, cores and summaries.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use tideline_harness::Memory;

/// Does some work, and adds the time that it took to `total`.
pub fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    *total += start.elapsed();
    outcome
}

/// Rounds to two places.
pub fn rounded(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}

/// To two places.
pub fn milliseconds(time: Duration) -> f64 {
    rounded(time.as_secs_f64() * 1e3)
}

/// In millions, not in 2²⁰s.
pub fn megabytes(bytes: u64) -> f64 {
    rounded(bytes as f64 / 1e6)
}

/// What a process has resident, now and at most.
pub fn memory(process_id: u32) -> Result<Memory> {
    Memory::of(process_id).context("cannot read a process's memory from /proc")
}

/// Percentiles by nearest rank, so of fewer than a hundred samples the p99 is the worst.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub worst: f64,
}

impl Spread {
    pub fn of(samples: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut samples = Vec::from_iter(samples);
        samples.sort_unstable_by(f64::total_cmp);
        let worst = rounded(*samples.last()?);
        let at = |percent: usize| rounded(samples[(samples.len() * percent).div_ceil(100) - 1]);
        Some(Self { p50: at(50), p99: at(99), worst })
    }
}

/// Does some work on a thread that is confined to the `nth` set of `count` cores, as is every
/// process that it starts. Sets overlap only if the machine has too few cores.
pub fn on_cores<T: Send>(
    nth: usize,
    count: usize,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core));
    let mut chosen = CpuSet::new();
    cores.cycle().skip(nth * count).take(count).for_each(|core| chosen.set(core));
    let confined = || {
        sched_setaffinity(None, &chosen)?;
        work()
    };
    std::thread::scope(|scope| joined(scope.spawn(confined).join()))
}

/// How many sets of `count` cores there are that do not overlap.
pub fn sets_of_cores(count: usize) -> Result<usize> {
    Ok(sched_getaffinity(None)?.count() as usize / count)
}

/// The outcome of a thread.
pub fn joined<T>(outcome: std::thread::Result<Result<T>>) -> Result<T> {
    outcome.map_err(|_| anyhow!("a thread of the benchmark panicked"))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_of_three_hundred_samples_leaves_out_three() {
        let spread = Spread::of((1..=300).rev().map(f64::from));
        assert_eq!(spread, Some(Spread { p50: 150.0, p99: 297.0, worst: 300.0 }));
        assert_eq!(Spread::of([]), None);
    }
}
