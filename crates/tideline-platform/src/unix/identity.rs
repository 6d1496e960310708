//! What the file system says of a file, by which it is told from a copy.

use std::{fs::Metadata, os::unix::fs::MetadataExt};

/// Tells a file from every other that exists at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    device: u64,
    number: u64,
}

impl FileId {
    /// That of the file which `file` describes.
    pub fn of(file: &Metadata) -> Self {
        Self { device: file.dev(), number: file.ino() }
    }
}

/// A file's number on its volume, which outlasts a restart. A later file may be given it again.
pub fn number(file: &Metadata) -> u64 {
    file.ino()
}

/// When a file was last touched in any way, in Unix seconds and nanoseconds. No tool can set this.
pub fn changed_at(file: &Metadata) -> [i64; 2] {
    [file.ctime(), file.ctime_nsec()]
}

/// When it was last written, likewise. A copy may keep this.
pub fn written_at(file: &Metadata) -> [i64; 2] {
    [file.mtime(), file.mtime_nsec()]
}

/// How many names it has.
pub fn name_count(file: &Metadata) -> u64 {
    file.nlink()
}
