//! Where a laptop's time goes, found by looking at its threads every few milliseconds.

use std::{
    collections::BTreeMap,
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use tideline_disk_faults::SlowSyncs;

const LOOK: Duration = Duration::from_millis(4);

/// The first four divide the time that has passed. The others are totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    /// Some thread was running.
    pub computing: Duration,
    /// Threads were ready to run, but other programs had the cores.
    pub waiting_for_core: Duration,
    /// None was ready, and one was reading or syncing.
    pub on_disk: Duration,
    /// None was doing either: the laptop was waiting for the line, or for a timer.
    pub waiting_for_line: Duration,
    /// The time that its threads ran, added up.
    pub threads_running: Duration,
    /// The time that they were ready and had no core, which its own other threads may have had.
    pub threads_queued: Duration,
    pub syncs: u64,
}

/// Watches one process.
pub struct Gauge<'a> {
    process_id: u32,
    disk: &'a SlowSyncs,
    /// How long each thread had run, and been queued, when it was last looked at.
    threads: BTreeMap<String, [Duration; 2]>,
    syncs: u64,
}

impl<'a> Gauge<'a> {
    /// Counts from the process's start, when its disk had made so many `syncs`.
    pub fn new(process_id: u32, disk: &'a SlowSyncs, syncs: u64) -> Self {
        Self { process_id, disk, threads: BTreeMap::new(), syncs }
    }

    /// Counts from now instead.
    pub fn reset(&mut self) -> Result<()> {
        self.look(Duration::ZERO, &mut Spent::default())
    }

    /// What had been spent by each moment from `start` until it `is_over`.
    pub fn watch(
        mut self,
        start: Instant,
        is_over: impl Fn() -> bool,
    ) -> Result<Vec<(Duration, Spent)>> {
        let (mut course, mut spent, mut last) = (Vec::new(), Spent::default(), Duration::ZERO);
        loop {
            let (was_over, now) = (is_over(), start.elapsed());
            self.look(now - std::mem::replace(&mut last, now), &mut spent)?;
            course.push((now, spent));
            if was_over {
                return Ok(course);
            }
            sleep(LOOK);
        }
    }

    fn look(&mut self, passed: Duration, spent: &mut Spent) -> Result<()> {
        let (mut is_ready, mut is_reading, mut ran) = (false, false, Duration::ZERO);
        for task in fs::read_dir(format!("/proc/{}/task", self.process_id))?.flatten() {
            // A thread may end at any moment.
            let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
            let (stat, schedule) = (read("stat"), read("schedstat"));
            let state = stat.rsplit_once(") ").and_then(|(_, rest)| rest.chars().next());
            is_ready |= state == Some('R');
            is_reading |= state == Some('D');
            let mut times = schedule.split(' ').flat_map(str::parse).map(Duration::from_nanos);
            if let (Some(running), Some(queued)) = (times.next(), times.next()) {
                let name = task.file_name().to_string_lossy().into();
                let before = self.threads.insert(name, [running, queued]).unwrap_or_default();
                ran += running.saturating_sub(before[0]);
                spent.threads_queued += queued.saturating_sub(before[1]);
            }
        }
        let (begun, under_way) = self.disk.tally()?;
        spent.syncs += begun - std::mem::replace(&mut self.syncs, begun);
        spent.threads_running += ran;
        spent.computing += ran.min(passed);
        *match () {
            () if is_ready => &mut spent.waiting_for_core,
            () if is_reading || under_way > 0 => &mut spent.on_disk,
            () => &mut spent.waiting_for_line,
        } += passed.saturating_sub(ran);
        Ok(())
    }
}
