//! A blob that is arriving, or being mended, a segment at a time.
//!
//! No record is kept of how far it has got, so none can be wrong after a power cut. A download that
//! resumes verifies what is there, and wants only the segments that are not.

use std::collections::BTreeSet;

use bao_tree::io::{DecodeError, sync::decode_ranges};

use super::{
    file::{Blob, damaged_path, hash_tree, partial_path, require_space},
    id::{self, BlobId},
};
use crate::{
    HomePath,
    error::{At, Error},
};

/// The disk is synced after every so many segments, which is 8 MiB. One sync of a whole gigabyte
/// would hold up the saving of edits.
pub(super) const SYNC_PERIOD: u32 = 32;

/// A blob that is not yet whole. Dropping it keeps what has come.
#[derive(Debug)]
pub struct Download {
    blob: Blob,
    /// Where it is until it is whole.
    unfinished: HomePath,
    missing: BTreeSet<u32>,
}

impl Download {
    pub(super) fn resume(id: BlobId, path: HomePath) -> Result<Self, Error> {
        let damaged = Some(damaged_path(&path)).filter(|it| it.exists());
        let unfinished = damaged.unwrap_or_else(|| partial_path(&path));
        let file = unfinished.create().at(&unfinished)?;
        let (blob, missing) = (Blob::unfinished(id, file, path), (0..id.segments()).collect());
        let mut download = Self { blob, unfinished, missing };
        download.review()?;
        Ok(download)
    }

    /// Fails unless the disk has room for all that is missing.
    pub fn require_space(&self) -> Result<(), Error> {
        match self.blob.id.size_bytes - self.received_bytes() {
            0 => Ok(()),
            bytes => require_space(&self.unfinished, bytes),
        }
    }

    /// Strikes off the segments that are sound on the disk. One that is received brings hashes
    /// which may prove others, if only the hash tree was damaged there.
    pub fn review(&mut self) -> Result<(), Error> {
        for segment in self.missing.clone() {
            if self.blob.read(segment)?.is_some() {
                self.missing.remove(&segment);
            }
        }
        if !self.missing.is_empty() && self.blob.rebuild_tree(&self.unfinished)? {
            self.missing.clear();
        }
        Ok(())
    }

    /// The segments that are wanted, in order.
    pub fn missing(&self) -> &BTreeSet<u32> {
        &self.missing
    }

    /// How much of the file has come, to within a segment.
    pub fn received_bytes(&self) -> u64 {
        self.blob.id.bytes_in(self.blob.id.segments() - self.missing.len() as u32)
    }

    /// Verifies a segment, as [`Blob::prove`] gives it, and writes it if it is missing.
    pub fn receive(&mut self, segment: u32, proven: &[u8]) -> Result<(), Error> {
        if !self.missing.contains(&segment) {
            return Ok(());
        }
        let (Blob { id, file, .. }, path) = (&self.blob, &self.unfinished);
        let tree = hash_tree(*id, file.try_clone().at(path)?);
        match decode_ranges(proven, &id::chunks_of(segment), file.try_clone().at(path)?, tree) {
            Ok(()) => self.missing.remove(&segment),
            Err(DecodeError::Io(error)) => return Err(error).at(path),
            Err(_) => return Err(Error::FalseSegment),
        };
        if (self.missing.len() as u32 + 1).is_multiple_of(SYNC_PERIOD) {
            file.sync_data().at(path)?;
            require_space(path, 0)?;
        }
        Ok(())
    }

    /// Makes the blob durable and whole, and says so, if every segment has come.
    pub fn finish(self) -> Result<bool, Error> {
        let Blob { file, path, .. } = self.blob;
        file.sync_all().at(&path)?;
        if self.missing.is_empty() {
            self.unfinished.rename(&path).and_then(|()| path.sync_parent()).at(&path)?;
        }
        Ok(self.missing.is_empty())
    }
}
