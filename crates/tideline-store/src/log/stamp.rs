//! Noticing that something else has changed, replaced or deleted the files of an open log.
//!
//! SQLite would carry on from its cache, and report as saved what no later load can find.

use tideline_platform::identity::{FileId, Status};

use super::wal;
use crate::HomePath;

/// The inode, length and age of a log's file and of its write-ahead log.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Stamp([Option<(FileId, u64, [i64; 2])>; 2]);

impl Stamp {
    pub fn of(log: &HomePath) -> Self {
        let describe = |file: Status| (file.id, file.bytes, file.written_at);
        Self([log, &wal::path_of(log)].map(|path| path.status().ok().map(describe)))
    }
}
