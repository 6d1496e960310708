//! Doing one thing to hundreds of peers at once.

use std::{num::NonZero, panic, thread};

use anyhow::Result;
use parking_lot::Mutex;

/// Most of the work is waiting for a peer or for the disk.
const THREADS_PER_CORE: usize = 2;

/// The results of `work` on each item, in order, or else the first error.
pub fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    on_threads(cores * THREADS_PER_CORE, items, work)
}

/// As [`in_parallel`], with at most `thread_count` items in hand at once.
pub fn on_threads<T: Send, R: Send>(
    thread_count: usize,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let items = Vec::from_iter(items);
    let thread_count = thread_count.min(items.len());
    let queue = Mutex::new(items.into_iter().enumerate());
    let drain = || {
        let taken = std::iter::from_fn(|| queue.lock().next());
        Vec::from_iter(taken.map(|(index, item)| (index, work(item))))
    };
    let mut results = thread::scope(|scope| {
        let workers = Vec::from_iter((0..thread_count).map(|_| scope.spawn(drain)));
        let shares = workers.into_iter().map(|worker| worker.join());
        Vec::from_iter(shares.flat_map(|share| share.unwrap_or_else(|it| panic::resume_unwind(it))))
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
