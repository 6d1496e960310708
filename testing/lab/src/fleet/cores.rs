//! Where the time of a machine's processors has gone, as Linux counts it.

use std::fs;

use rustix::thread::sched_getaffinity;
use serde::{Deserialize, Serialize};

/// What each element of [`CoreTimes`] counts.
pub const CORE_STATES: [&str; 6] = ["programs", "kernel", "packets", "stolen", "disk", "idle"];
/// The columns of `/proc/stat` that make up each.
const COLUMNS: [&[usize]; 6] = [&[0, 1], &[2], &[5, 6], &[7], &[4], &[3]];

/// The ticks that the processors on which the peers may run have spent in each of [`CORE_STATES`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CoreTimes(pub [u64; 6]);

impl CoreTimes {
    /// Since the machine started.
    pub fn now() -> Option<Self> {
        let (stat, allowed) =
            (fs::read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
        let rows = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
        let mut sums = [0; 6];
        for (_, row) in rows.filter(|(core, _)| core.parse().is_ok_and(|it| allowed.is_set(it))) {
            let ticks =
                Vec::from_iter(row.split_whitespace().map_while(|it| it.parse::<u64>().ok()));
            for (sum, columns) in sums.iter_mut().zip(COLUMNS) {
                *sum += columns.iter().map(|&it| ticks.get(it)).sum::<Option<u64>>()?;
            }
        }
        Some(Self(sums))
    }

    /// What has been added since an earlier reading.
    pub fn since(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|state| self.0[state].saturating_sub(earlier.0[state])))
    }

    /// The share in which the processors were neither idle nor waiting for the disk.
    pub fn busy(self) -> f64 {
        let [busy @ .., disk, idle] = self.0;
        let busy = busy.iter().sum::<u64>();
        busy as f64 / (busy + disk + idle).max(1) as f64
    }
}
