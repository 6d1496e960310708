//! A disk whose syncs take as long as a laptop's, or a failing one's.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_syncs.so"));

/// Makes every sync last at least a given time. Syncs on different threads still overlap.
#[derive(Debug)]
pub struct SlowSyncs {
    shim: PathBuf,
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
        Ok(Self { shim, least })
    }

    /// Slows the process that `command` starts. It cannot also have a [`Disk`](crate::Disk).
    pub fn attach(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.shim);
        command.env("TIDELINE_SYNC_US", self.least.as_micros().to_string());
    }
}
