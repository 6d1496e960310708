//! The shim's notes of unsynced changes, and how to play them back.
//!
//! - `contents/INODE`: a file's size at its last sync, then (offset, length, old bytes) for each
//!   change since. Numbers are 64 bits, in the machine's order.
//! - `names/INODE/NAME`: what NAME was at the last sync of that directory: a hard link to the old
//!   file, or a symbolic link if there was none.

use std::{
    fs::{self, OpenOptions},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use crate::tampering::remove_if_present;

#[derive(Debug)]
pub(crate) struct Journal {
    contents: PathBuf,
    names: PathBuf,
}

impl Journal {
    pub fn new(control: &Path) -> Self {
        Self { contents: control.join("contents"), names: control.join("names") }
    }

    pub fn clear(&self) -> io::Result<()> {
        for directory in [&self.contents, &self.names] {
            remove_if_present(directory)?;
            fs::create_dir(directory)?;
        }
        Ok(())
    }

    /// Returns `path`, and everything under it, to its state as last synced.
    pub fn undo(&self, path: &Path) -> io::Result<()> {
        let metadata = fs::symlink_metadata(path)?;
        let inode = metadata.ino().to_string();
        if !metadata.is_dir() {
            return undo_contents(&self.contents.join(inode), path);
        }
        undo_names(&self.names.join(inode), path)?;
        fs::read_dir(path)?.try_for_each(|entry| self.undo(&entry?.path()))
    }
}

fn undo_names(notes: &Path, directory: &Path) -> io::Result<()> {
    if !notes.exists() {
        return Ok(());
    }
    for note in fs::read_dir(notes)? {
        let note = note?;
        let name = directory.join(note.file_name());
        remove_if_present(&name)?;
        if !note.file_type()?.is_symlink() {
            fs::hard_link(note.path(), name)?;
        }
    }
    Ok(())
}

fn undo_contents(notes: &Path, path: &Path) -> io::Result<()> {
    if !notes.exists() {
        return Ok(());
    }
    let notes = fs::read(notes)?;
    let rest = &mut notes.as_slice();
    // A note that the kill cut short is of a change that never happened.
    let Some(synced_size) = take_number(rest) else { return Ok(()) };
    let changes: Vec<_> = std::iter::from_fn(|| take_change(rest)).collect();
    let file = OpenOptions::new().write(true).open(path)?;
    for (offset, old_bytes) in changes.into_iter().rev() {
        file.write_all_at(old_bytes, offset)?;
    }
    file.set_len(synced_size)
}

fn take_change<'a>(notes: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (offset, length) = (take_number(notes)?, take_number(notes)?);
    Some((offset, notes.split_off(..length as usize)?))
}

fn take_number(notes: &mut &[u8]) -> Option<u64> {
    notes.split_off(..8)?.try_into().ok().map(u64::from_ne_bytes)
}
