//! What a returning laptop waits for, found by looking at the states of its peer's threads.

use std::{
    fs,
    path::PathBuf,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
};

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{Machine, Time, gauge::stat_fields};

/// Looking takes processor time from the peers. Thousands of laptops make up for few looks at each.
const INTERVAL: Time = 200;

/// Milliseconds since a peer's API first answered, by what it was doing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    /// A thread was running, or ready to.
    pub runnable: Time,
    /// None was, and one was blocked on the disk.
    pub disk: Time,
    /// All slept, waiting for a colleague, a hub or a timer.
    pub asleep: Time,
    /// The processor time of its living threads, since it started.
    pub computing: Time,
    /// How long they have queued for a processor, summed.
    pub queued: Time,
}

/// Looks at one peer until all its replicas have caught up.
pub(super) struct Sampler {
    process_id: u32,
    behind: AtomicUsize,
    spent: Mutex<Spent>,
}

impl Sampler {
    pub fn new(process_id: u32) -> Self {
        Self { process_id, behind: AtomicUsize::new(0), spent: Mutex::default() }
    }

    /// Counts a replica that has to catch up.
    pub fn expect_one(&self) {
        self.behind.fetch_add(1, Ordering::Relaxed);
    }

    /// Counts a replica that has, and tells what the peer has done so far.
    pub fn finish_one(&self) -> Spent {
        self.behind.fetch_sub(1, Ordering::Relaxed);
        let mut spent = *self.spent();
        for schedule in self.of_each_thread("schedstat") {
            let nanoseconds = schedule.split_whitespace().map_while(|it| it.parse::<u64>().ok());
            for (sum, time) in
                [&mut spent.computing, &mut spent.queued].into_iter().zip(nanoseconds)
            {
                *sum += (time / 1_000_000) as Time;
            }
        }
        spent
    }

    /// A look that comes late stands for all the time that it is late by.
    pub fn sample(&self, machine: &Machine) {
        let mut due = machine.now() + rand::rng().random_range(0..INTERVAL);
        loop {
            machine.sleep_until(due);
            if self.behind.load(Ordering::Relaxed) == 0 {
                return;
            }
            let stats = self.of_each_thread("stat");
            let states =
                String::from_iter(stats.filter_map(|it| stat_fields(&it)?.next()?.chars().next()));
            let weight = INTERVAL + machine.now().saturating_sub(due);
            let spent = &mut *self.spent();
            match (states.contains('R'), states.contains('D')) {
                (true, _) => spent.runnable += weight,
                (false, true) => spent.disk += weight,
                (false, false) => spent.asleep += weight,
            }
            due += weight;
        }
    }

    fn of_each_thread(&self, file: &'static str) -> impl Iterator<Item = String> {
        let folder = PathBuf::from(format!("/proc/{}/task", self.process_id));
        let threads = fs::read_dir(folder).into_iter().flatten();
        threads.filter_map(move |thread| fs::read_to_string(thread.ok()?.path().join(file)).ok())
    }

    fn spent(&self) -> MutexGuard<'_, Spent> {
        self.spent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
