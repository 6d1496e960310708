//! The peak growth of peers' disks and memory.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use tideline_harness::{Memory, size_of_files};

/// The kernel remembers the peak of memory. That of a disk has to be caught.
const SAMPLE_EVERY: Duration = Duration::from_millis(50);

/// An amount of disk and of memory.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Weight {
    disk_bytes: u64,
    memory_bytes: u64,
}

impl Weight {
    /// Whether neither amount is more than its limit, if it has one.
    pub fn is_within(self, disk_mib: Option<u64>, memory_mib: Option<u64>) -> bool {
        let fits =
            |bytes: u64, mib: Option<u64>| mib.is_none_or(|mib| bytes.div_ceil(1 << 20) <= mib);
        fits(self.disk_bytes, disk_mib) && fits(self.memory_bytes, memory_mib)
    }

    fn max(self, other: Self) -> Self {
        Self {
            disk_bytes: self.disk_bytes.max(other.disk_bytes),
            memory_bytes: self.memory_bytes.max(other.memory_bytes),
        }
    }
}

#[derive(Debug)]
struct Pan {
    home: PathBuf,
    process_id: u32,
    start: Weight,
    peak: Weight,
}

impl Pan {
    fn sample(&mut self) {
        let memory_bytes = Memory::of(self.process_id).map_or(0, |memory| memory.peak_bytes);
        self.peak = self.peak.max(Weight { disk_bytes: size_of_files(&self.home), memory_bytes });
    }

    fn growth(&self) -> Weight {
        Weight {
            disk_bytes: self.peak.disk_bytes.saturating_sub(self.start.disk_bytes),
            memory_bytes: self.peak.memory_bytes.saturating_sub(self.start.memory_bytes),
        }
    }
}

/// Watches some peers in the background, until it is dropped.
#[derive(Debug)]
pub struct Scales {
    pans: Arc<Mutex<BTreeMap<String, Pan>>>,
}

impl Scales {
    pub fn new() -> Self {
        let pans = Arc::new(Mutex::new(BTreeMap::new()));
        let watched = Arc::downgrade(&pans);
        thread::spawn(move || {
            while let Some(pans) = watched.upgrade() {
                pans.lock().values_mut().for_each(Pan::sample);
                thread::sleep(SAMPLE_EVERY);
            }
        });
        Self { pans }
    }

    /// Starts watching a peer. One that has merely restarted keeps its first weight.
    pub fn watch(&self, name: &str, home: &Path, process_id: u32) -> Result<()> {
        let mut pans = self.pans.lock();
        if let Some(pan) = pans.get_mut(name) {
            pan.process_id = process_id;
            return Ok(());
        }
        Memory::forget_peak(process_id)?;
        let memory_bytes = Memory::of(process_id).map_or(0, |memory| memory.resident_bytes);
        let start = Weight { disk_bytes: size_of_files(home), memory_bytes };
        pans.insert(name.into(), Pan { home: home.into(), process_id, start, peak: start });
        Ok(())
    }

    /// The largest growth among `names`. A peer that never ran has not grown.
    pub fn largest_growth(&self, names: &[String]) -> Weight {
        let mut pans = self.pans.lock();
        pans.values_mut().for_each(Pan::sample);
        names
            .iter()
            .filter_map(|name| pans.get(name))
            .map(Pan::growth)
            .fold(Weight::default(), Weight::max)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_peak_is_remembered_after_it_has_passed() -> Result<()> {
        let home = tempfile::tempdir()?;
        let scales = Scales::new();
        let names = ["p".to_owned()];
        fs::write(home.path().join("old"), [0; 500])?;
        scales.watch("p", home.path(), std::process::id())?;
        fs::write(home.path().join("new"), [0; 70])?;
        drop(std::hint::black_box(vec![1_u8; 64 << 20]));
        scales.largest_growth(&names);
        fs::remove_file(home.path().join("new"))?;
        let growth = scales.largest_growth(&names);
        assert_eq!(growth.disk_bytes, 70);
        assert!(growth.memory_bytes > 32 << 20);
        Ok(())
    }
}
