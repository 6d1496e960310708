//! How far a log has been acknowledged, kept in a file apart from it.
//!
//! The end of a write-ahead log cannot speak for itself: a last commit that has rotted looks just
//! like one that a power cut tore. So after each commit, and before the answer, the log's end is
//! written here as a [mark](tail). Whatever is missing below it is damage. The mark is never ahead
//! of the log, but it may be behind or absent, so it is no reason to drop anything that is whole.
//!
//! The mark counts blocks and cannot say what they held. The log's owner can, in a *caption* that
//! follows the mark and shares its sync. A caption that is torn or rotten reads as absent. A second
//! file, with a blank for the mark, has a copy of it. That is not synced, so it may be old after a power cut.
//!
//! ```text
//! mark 20 | length 4 | encrypted: the log's end when the caption was written 8 | caption
//! ```

use std::io;

use tideline_platform::{file::write_all_at, private};

use super::{Position, tail};
use crate::{HomePath, cipher::Cipher};

#[derive(Clone)]
pub(super) struct Acknowledged {
    path: HomePath,
    cipher: Cipher,
    /// The position after the last block that was reported stored, if that is known.
    end: Option<Position>,
    /// Whether the file says so.
    is_saved: bool,
}

impl Acknowledged {
    pub fn read(path: HomePath, cipher: Cipher) -> Self {
        let end = path.read().ok().and_then(|bytes| tail::parse(&cipher, &bytes));
        Self { path, cipher, end, is_saved: end.is_some() }
    }

    pub fn end(&self) -> Option<Position> {
        self.end
    }

    /// The last caption in each of its files, with where the log ended when it was written.
    pub fn captions(&self) -> Vec<(Position, Vec<u8>)> {
        self.caption_paths().iter().filter_map(|path| self.read_caption(path)).collect()
    }

    /// Removes the caption durably.
    pub fn forget_caption(&self) -> io::Result<()> {
        for path in self.caption_paths().iter().filter(|it| self.read_caption(it).is_some()) {
            let file = path.create()?;
            file.set_len(tail::BYTES as u64).and_then(|()| file.sync_all())?;
        }
        Ok(())
    }

    /// Whether there has ever been a log. Even a mark that is unreadable shows that.
    pub fn is_log_expected(&self) -> bool {
        self.end.is_some() || self.path.exists()
    }

    /// Whether the file says at least as much as is known here.
    pub fn is_on_disk(&self) -> bool {
        Self::read(self.path.clone(), self.cipher.clone()).end >= self.end
    }

    /// Has the next [`Acknowledged::raise`] write the file again, if it has been lost or set back.
    pub fn check(&mut self) {
        self.is_saved &= self.is_on_disk();
    }

    /// Records that every block before `end` is durable. They are so even if this fails, and the
    /// mark is then emptied, which makes the next load take any broken write for damage.
    pub fn raise(&mut self, end: Position) {
        self.raise_with_caption(end, None);
    }

    /// As [`Acknowledged::raise`]. Without a `caption`, the earlier one stays.
    pub fn raise_with_caption(&mut self, end: Position, caption: Option<&[u8]>) {
        if self.is_saved && self.end >= Some(end) {
            return;
        }
        let end = *self.end.insert(self.end.unwrap_or(0).max(end));
        self.is_saved = self.save(end, caption).is_ok();
        if !self.is_saved {
            _ = self.path.open_with(private::file().truncate(true));
        }
    }

    /// Writes in place, which takes one sync where a new file would take two.
    fn save(&self, end: Position, caption: Option<&[u8]>) -> io::Result<()> {
        let is_new = !self.is_saved || !self.path.exists();
        let file = self.path.create()?;
        if let Some(caption) = caption {
            // A full disk may have no room for it, and that must not cost the mark.
            self.caption_paths().iter().for_each(|it| _ = self.write_caption(it, end, caption));
        }
        write_all_at(&file, &tail::encode(&self.cipher, end), 0)?;
        file.sync_data()?;
        if is_new { self.path.sync_parent() } else { Ok(()) }
    }

    fn caption_paths(&self) -> [HomePath; 2] {
        [self.path.clone(), self.path.with_extension("caption")]
    }

    fn read_caption(&self, path: &HomePath) -> Option<(Position, Vec<u8>)> {
        let bytes = path.read().ok()?;
        let (&length, rest) = bytes.get(tail::BYTES..)?.split_first_chunk()?;
        let plain = self.cipher.decrypt(rest.get(..u32::from_le_bytes(length) as usize)?.into())?;
        let (&end, caption) = plain.split_first_chunk()?;
        Some((Position::from_le_bytes(end), caption.into()))
    }

    fn write_caption(&self, path: &HomePath, end: Position, caption: &[u8]) -> io::Result<()> {
        let encrypted = self.cipher.encrypt(&[&end.to_le_bytes(), caption].concat())?;
        let bytes = [&(encrypted.len() as u32).to_le_bytes()[..], &encrypted].concat();
        write_all_at(&path.create()?, &bytes, tail::BYTES as u64)
    }
}
