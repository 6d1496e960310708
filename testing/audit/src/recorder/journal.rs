//! The open record, which many threads write.

use std::{
    collections::HashSet,
    fs::{File, OpenOptions},
    io::Write,
    path::Path,
    time::UNIX_EPOCH,
};

use anyhow::Result;
use parking_lot::Mutex;

use crate::record::{Entry, Event, Micros};

pub fn now() -> Micros {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

pub struct Journal {
    file: Mutex<File>,
    /// The lines of the log that are on record, with their texts.
    pub listed: Mutex<HashSet<Vec<u8>>>,
}

impl Journal {
    /// Adds to the record at `path`, beginning on a fresh line.
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = OpenOptions::new().create(true).append(true).open(path)?;
        writeln!(file)?;
        Ok(Self { file: Mutex::new(file), listed: Mutex::default() })
    }

    /// Notes something that began at `from` and has just ended.
    pub fn span(&self, from: Micros, peer: &str, event: Event) -> Result<()> {
        let mut line = serde_json::to_vec(&Entry { from, to: now(), peer: peer.into(), event })?;
        line.push(b'\n');
        Ok(self.file.lock().write_all(&line)?)
    }

    pub fn note(&self, peer: &str, event: Event) -> Result<()> {
        self.span(now(), peer, event)
    }
}
