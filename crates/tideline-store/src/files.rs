//! Private files that appear whole or not at all.

use std::{
    fs::File,
    io::{self, Write},
    sync::atomic::{AtomicU64, Ordering},
};

use tideline_platform::private;

use crate::{
    HomePath,
    error::{At, Error},
};

const DRAFT_EXTENSION: &str = "draft";

/// Whether a write waits for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Durability {
    /// The value survives a power cut once the call returns.
    Durable,
    /// After a power cut the value may be an older one, or absent.
    Cache,
}

/// A file being written under a temporary name, which is deleted unless it is published.
pub(crate) struct Draft {
    path: HomePath,
    file: File,
}

impl Draft {
    pub fn beside(target: &HomePath) -> Result<Self, Error> {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let serial = SERIAL.fetch_add(1, Ordering::Relaxed);
        let process = std::process::id();
        let path = target.with_ending(&format!(".{process}-{serial}.{DRAFT_EXTENSION}"));
        let file = path.open_with(private::file().truncate(true)).at(target)?;
        Ok(Self { path, file })
    }

    /// One that holds what [`write_checked`] would write.
    pub fn checked(target: &HomePath, label: &str, value: &[u8]) -> Result<Self, Error> {
        let mut draft = Self::beside(target)?;
        draft.file.write_all(&[value, checksum(label, value).as_bytes()].concat()).at(target)?;
        Ok(draft)
    }

    pub fn path(&self) -> &HomePath {
        &self.path
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.file.sync_all().at(&self.path)
    }

    pub fn publish(self, target: &HomePath, durability: Durability) -> io::Result<()> {
        if durability == Durability::Cache {
            return self.path.rename(target);
        }
        self.file.sync_all()?;
        self.path.rename(target)?;
        target.sync_parent()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // A published draft is gone already, and `sweep_drafts` collects any that this misses.
        _ = self.path.remove();
    }
}

/// The drafts in `directory`. Unless one is being written, a crash left them.
pub(crate) fn drafts_in(directory: &HomePath) -> io::Result<Vec<HomePath>> {
    let mut files = directory.list()?;
    files.retain(|path| {
        path.name().extension().is_some_and(|extension| extension == DRAFT_EXTENSION)
    });
    Ok(files)
}

/// Deletes the drafts that a crash left in `directory`.
pub(crate) fn sweep_drafts(directory: &HomePath) -> io::Result<()> {
    drafts_in(directory)?.iter().try_for_each(|draft| if_present(draft.remove()).map(drop))
}

/// Overwrites a small file, if there is one, and then deletes it durably. A disk that writes each
/// change to a new place may keep the old bytes all the same. A file that has another name too, as
/// in a backup made of links, only loses this one.
pub(crate) fn shred(path: &HomePath) -> io::Result<()> {
    let Some(metadata) = if_present(path.for_reading()?.symlink_metadata())? else { return Ok(()) };
    if metadata.is_file() && path.status()?.name_count == 1 {
        let mut file = path.open_with(File::options().write(true))?;
        file.write_all(&vec![0; metadata.len() as usize])?;
        file.sync_all()?;
    }
    path.remove()?;
    path.sync_parent()
}

/// Replaces the file at `path` by `bytes`.
pub(crate) fn write(path: &HomePath, bytes: &[u8], durability: Durability) -> Result<(), Error> {
    let mut draft = Draft::beside(path)?;
    draft.file.write_all(bytes).at(path)?;
    draft.publish(path, durability).at(path)
}

/// Replaces the file at `path` by `value` and a checksum that also covers `label`.
pub(crate) fn write_checked(
    path: &HomePath,
    label: &str,
    value: &[u8],
    durability: Durability,
) -> Result<(), Error> {
    Draft::checked(path, label, value)?.publish(path, durability).at(path)
}

/// Reads what [`write_checked`] wrote, or nothing if it is absent or damaged.
pub(crate) fn read_checked(path: &HomePath, label: &str) -> Result<Option<Vec<u8>>, Error> {
    let bytes = if_present(path.read()).at(path)?.unwrap_or_default();
    let intact = bytes.split_last_chunk().filter(|(value, sum)| checksum(label, value) == **sum);
    Ok(intact.map(|(value, _)| value.to_vec()))
}

pub(crate) fn checksum(label: &str, value: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(label.as_bytes()).as_bytes(), value)
}

/// Turns "no such file" into `None`.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
