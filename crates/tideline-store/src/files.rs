//! Private files that appear whole or not at all.

use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use crate::error::{At, Error};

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
    path: PathBuf,
    file: File,
}

impl Draft {
    pub fn beside(target: &Path) -> Result<Self, Error> {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let serial = SERIAL.fetch_add(1, Ordering::Relaxed);
        let process = std::process::id();
        let path = target.with_added_extension(format!("{process}-{serial}.{DRAFT_EXTENSION}"));
        let file = private_file().truncate(true).open(&path).at(target)?;
        Ok(Self { path, file })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.file.sync_all().at(&self.path)
    }

    pub fn publish(self, target: &Path, durability: Durability) -> io::Result<()> {
        if durability == Durability::Cache {
            return fs::rename(&self.path, target);
        }
        self.file.sync_all()?;
        fs::rename(&self.path, target)?;
        sync_parent(target)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // A published draft is gone already, and `sweep_drafts` collects any that this misses.
        _ = fs::remove_file(&self.path);
    }
}

/// The drafts in `directory`. Unless one is being written, a crash left them.
pub(crate) fn drafts_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = files_in(directory)?;
    files.retain(|path| path.extension().is_some_and(|extension| extension == DRAFT_EXTENSION));
    Ok(files)
}

/// Deletes the drafts that a crash left in `directory`.
pub(crate) fn sweep_drafts(directory: &Path) -> io::Result<()> {
    drafts_in(directory)?.iter().try_for_each(|draft| if_present(fs::remove_file(draft)).map(drop))
}

pub(crate) fn files_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}

/// Overwrites a small file, if there is one, and then deletes it durably. A disk that writes each
/// change to a new place may keep the old bytes all the same. A file that has another name too, as
/// in a backup made of links, only loses this one.
pub(crate) fn shred(path: &Path) -> io::Result<()> {
    let Some(metadata) = if_present(path.symlink_metadata())? else { return Ok(()) };
    if metadata.is_file() && metadata.nlink() == 1 {
        let mut file = File::options().write(true).open(path)?;
        file.write_all(&vec![0; metadata.len() as usize])?;
        file.sync_all()?;
    }
    fs::remove_file(path)?;
    sync_parent(path)
}

/// Replaces the file at `path` by `bytes`.
pub(crate) fn write(path: &Path, bytes: &[u8], durability: Durability) -> Result<(), Error> {
    let mut draft = Draft::beside(path)?;
    draft.file.write_all(bytes).at(path)?;
    draft.publish(path, durability).at(path)
}

/// Replaces the file at `path` by `value` and a checksum that also covers `label`.
pub(crate) fn write_checked(
    path: &Path,
    label: &str,
    value: &[u8],
    durability: Durability,
) -> Result<(), Error> {
    write(path, &[value, checksum(label, value).as_bytes()].concat(), durability)
}

/// Reads what [`write_checked`] wrote, or nothing if it is absent or damaged.
pub(crate) fn read_checked(path: &Path, label: &str) -> Result<Option<Vec<u8>>, Error> {
    let bytes = if_present(fs::read(path)).at(path)?.unwrap_or_default();
    let intact = bytes.split_last_chunk().filter(|(value, sum)| checksum(label, value) == **sum);
    Ok(intact.map(|(value, _)| value.to_vec()))
}

pub(crate) fn checksum(label: &str, value: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(label.as_bytes()).as_bytes(), value)
}

/// Makes `path` and its missing ancestors, durably and for this user only.
pub(crate) fn make_private_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), make_private_directory)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_parent(path)
}

pub(crate) fn private_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    options
}

/// Makes the name `path`, or its absence, durable.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// Turns "no such file" into `None`.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
