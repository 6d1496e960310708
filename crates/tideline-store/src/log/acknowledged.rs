//! How far a log has been acknowledged, kept in a file apart from it.
//!
//! The end of a write-ahead log cannot speak for itself: a last commit that has rotted looks just
//! like one that a power cut tore. So after each commit, and before the answer, the log's end is
//! written here as a [mark](tail). Whatever is missing below it is damage. The mark is never ahead
//! of the log, but it may be behind or absent, so it is no reason to drop anything that is whole.

use std::{fs, io, os::unix::fs::FileExt, path::PathBuf};

use super::{Position, tail};
use crate::{cipher::Cipher, files};

#[derive(Clone)]
pub(super) struct Acknowledged {
    path: PathBuf,
    cipher: Cipher,
    /// The position after the last block that was reported stored, if that is known.
    end: Option<Position>,
    /// Whether the file says so.
    is_saved: bool,
}

impl Acknowledged {
    pub fn read(path: PathBuf, cipher: Cipher) -> Self {
        let end = fs::read(&path).ok().and_then(|bytes| tail::parse(&cipher, &bytes));
        Self { path, cipher, end, is_saved: end.is_some() }
    }

    pub fn end(&self) -> Option<Position> {
        self.end
    }

    /// Whether there has ever been a log. Even a mark that is unreadable shows that.
    pub fn is_log_expected(&self) -> bool {
        self.end.is_some() || self.path.exists()
    }

    /// Whether the file says at least as much as is known here.
    pub fn is_on_disk(&self) -> bool {
        Self::read(self.path.clone(), self.cipher).end >= self.end
    }

    /// Has the next [`Acknowledged::raise`] write the file again, if it has been lost or set back.
    pub fn check(&mut self) {
        self.is_saved &= self.is_on_disk();
    }

    /// Records that every block before `end` is durable. They are so even if this fails, and the
    /// mark is then emptied, which makes the next load take any broken write for damage.
    pub fn raise(&mut self, end: Position) {
        if self.is_saved && self.end >= Some(end) {
            return;
        }
        let end = *self.end.insert(self.end.unwrap_or(0).max(end));
        self.is_saved = self.save(end).is_ok();
        if !self.is_saved {
            _ = files::private_file().truncate(true).open(&self.path);
        }
    }

    /// Writes in place, which takes one sync where a new file would take two.
    fn save(&self, end: Position) -> io::Result<()> {
        let is_new = !self.is_saved || !self.path.exists();
        let file = files::private_file().open(&self.path)?;
        file.write_all_at(&tail::encode(&self.cipher, end), 0)?;
        file.sync_data()?;
        if is_new { files::sync_parent(&self.path) } else { Ok(()) }
    }
}
