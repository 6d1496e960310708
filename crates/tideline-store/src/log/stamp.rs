//! Noticing that something else has changed, replaced or deleted the files of an open log.
//!
//! SQLite would carry on from its cache, and report as saved what no later load can find.

use std::{fs::Metadata, time::SystemTime};

use tideline_platform::identity::FileId;

use super::wal;
use crate::HomePath;

/// The inode, length and age of a log's file and of its write-ahead log.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Stamp([Option<(FileId, u64, Option<SystemTime>)>; 2]);

impl Stamp {
    pub fn of(log: &HomePath) -> Self {
        let describe = |file: Metadata| (FileId::of(&file), file.len(), file.modified().ok());
        Self([log, &wal::path_of(log)].map(|path| path.metadata().ok().map(describe)))
    }
}
