//! What the file system says of a file, by which it is told from a copy.

use std::{fs::File, io, path::Path, time::SystemTime};

use crate::system::identity as system;

/// Tells a file from every other that exists at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    pub(crate) device: u64,
    pub(crate) number: u128,
}

impl FileId {
    /// That of the file or folder to which `path` leads.
    pub fn at(path: &Path) -> io::Result<Self> {
        system::id_at(path)
    }
}

/// A file as it is at one moment. Times in pairs are Unix seconds and nanoseconds.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    /// Which file it is.
    pub id: FileId,
    /// Its length.
    pub bytes: u64,
    /// How many names it has.
    pub name_count: u64,
    /// A number of its own, which outlasts a restart.
    pub number: u128,
    /// Whether a later file may be given that number again, so that it takes the time of making to tell them apart.
    pub is_number_reused: bool,
    /// When it was made, if the file system says.
    pub made_at: Option<SystemTime>,
    /// When it was last written. A copy may keep this.
    pub written_at: [i64; 2],
    /// When it was last touched in any way, which includes being copied here.
    pub changed_at: [i64; 2],
    /// Something that rises whenever a file on its volume is touched, and that no tool can set.
    pub change_mark: [i64; 2],
}

impl Status {
    /// That of an open file.
    pub fn of(file: &File) -> io::Result<Self> {
        system::status_of(file)
    }

    /// That of the file or folder to which `path` leads.
    pub fn at(path: &Path) -> io::Result<Self> {
        system::status_at(path)
    }
}

/// Something that differs each time that the volume with this folder is mounted, where file numbers begin again
/// then. Elsewhere it is empty.
pub fn mounting(folder: &Path) -> Vec<u8> {
    system::mounting(folder).unwrap_or_default()
}
