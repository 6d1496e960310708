//! A disk whose syncs take as long as a laptop's, or a failing one's.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_syncs.so"));

/// Makes every sync last at least a given time. Syncs on different threads still overlap.
#[derive(Clone, Debug)]
pub struct SlowSyncs {
    shim: PathBuf,
    tally: PathBuf,
    least: Duration,
}

impl SlowSyncs {
    /// Leaves its shim in `folder`, which must outlast the processes.
    pub fn new(folder: &Path, least: Duration) -> io::Result<Self> {
        if SHIM.is_empty() {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "slow syncs need Linux"));
        }
        let shim = folder.canonicalize()?.join("slow_syncs.so");
        fs::write(&shim, SHIM)?;
        let tally = shim.with_extension("tally");
        fs::write(&tally, [0; 2 * size_of::<u64>()])?;
        Ok(Self { shim, tally, least })
    }

    /// Slows the process that `command` starts. It cannot also have a [`Disk`](crate::Disk).
    pub fn attach(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.shim);
        command.env("TIDELINE_SYNC_US", self.least.as_micros().to_string());
    }

    /// As [`SlowSyncs::attach`], and has the process count its syncs.
    pub fn attach_counting(&self, command: &mut Command) {
        self.attach(command);
        command.env("TIDELINE_SYNC_TALLY", &self.tally);
    }

    /// How many syncs the processes that count them have begun, and how many are under way.
    pub fn tally(&self) -> io::Result<(u64, u64)> {
        let bytes = fs::read(&self.tally)?;
        let &[begun, ended] = bytes.as_chunks().0 else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let [begun, ended] = [begun, ended].map(u64::from_ne_bytes);
        Ok((begun, begun.saturating_sub(ended)))
    }
}
