//! Processor time, and the cost of opening a document.

use std::{
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tideline_lab::bench::{megabytes, memory, milliseconds, timed};

/// Does some work, and adds the processor time that it took, on all threads, to `total`. Unlike the
/// time that passes, that does not grow much when the machine is busy with other things.
pub fn worked<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let start = now();
    let outcome = work();
    *total += now() - start;
    outcome
}

/// Runs a command, and reads the line of JSON that it prints.
pub fn output_of<T: DeserializeOwned>(command: &mut Command) -> Result<T> {
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// What it took to get from a file in the page cache to readable text.
#[derive(Debug, Serialize, Deserialize)]
pub struct Opened {
    /// Processor time.
    pub work_ms: f64,
    /// The time that passed.
    pub elapsed_ms: f64,
    /// The memory of the whole process afterwards.
    pub resident_mb: f64,
    /// The most that it ever was.
    pub peak_mb: f64,
    text_hash: String,
}

impl Opened {
    /// Opens a document and reads it. The figures for memory mean something only in a process that has
    /// done nothing else.
    pub fn measure<T>(
        open: impl FnOnce() -> Result<T>,
        read: impl FnOnce(&T) -> Result<String>,
    ) -> Result<(Self, T)> {
        let (mut elapsed, mut work) = Default::default();
        let open_and_read = || open().and_then(|document| Ok((read(&document)?, document)));
        let (text, document) = timed(&mut elapsed, || worked(&mut work, open_and_read))?;
        let memory = memory(std::process::id())?;
        let opened = Self {
            work_ms: milliseconds(work),
            elapsed_ms: milliseconds(elapsed),
            resident_mb: megabytes(memory.resident_bytes),
            peak_mb: megabytes(memory.peak_bytes),
            text_hash: hash(&text),
        };
        Ok((opened, document))
    }

    /// Fails unless this is the text that was read.
    pub fn check(&self, expected: &str) -> Result<()> {
        ensure!(self.text_hash == hash(expected), "what was loaded shows another text");
        Ok(())
    }
}

fn hash(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_string()
}
