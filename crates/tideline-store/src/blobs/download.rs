//! A blob that is arriving, a segment at a time and in order.
//!
//! No record is kept of how far it has got, so none can be wrong after a power cut. A download that
//! resumes verifies what is there.

use std::{fs, path::PathBuf};

use bao_tree::io::{DecodeError, sync::decode_ranges};

use super::{
    file::{Blob, hash_tree, partial_path, require_space},
    id::{self, BlobId},
};
use crate::{
    error::{At, Error},
    files,
};

/// The disk is synced after every so many segments, which is 8 MiB. One sync of a whole gigabyte
/// would hold up the saving of edits.
pub(super) const SYNC_PERIOD: u32 = 32;

/// A blob that is not yet whole. Dropping it keeps what has come.
#[derive(Debug)]
pub struct Download {
    blob: Blob,
    verified: u32,
}

impl Download {
    pub(super) fn resume(id: BlobId, path: PathBuf) -> Result<Self, Error> {
        let partial = partial_path(&path);
        let file = files::private_file().open(&partial).at(&partial)?;
        let mut download = Self { blob: Blob::new(id, file, path), verified: 0 };
        while let Some(segment) = download.next_segment()
            && download.blob.read(segment)?.is_some()
        {
            download.verified += 1;
        }
        require_space(&partial, id.size_bytes - download.received_bytes())?;
        Ok(download)
    }

    /// The segment that is wanted next, unless all have come.
    pub fn next_segment(&self) -> Option<u32> {
        Some(self.verified).filter(|&next| next < self.blob.id.segments())
    }

    /// How much of the file has come.
    pub fn received_bytes(&self) -> u64 {
        self.blob.id.bytes_in(self.verified)
    }

    /// Verifies the next segment, as [`Blob::prove`] gives it, and writes it.
    pub fn receive(&mut self, proven: &[u8]) -> Result<(), Error> {
        let chunks = id::chunks_of(self.next_segment().ok_or(Error::FalseSegment)?);
        let Blob { id, file, path } = &self.blob;
        let tree = hash_tree(*id, file.try_clone().at(path)?);
        match decode_ranges(proven, &chunks, file.try_clone().at(path)?, tree) {
            Ok(()) => self.verified += 1,
            Err(DecodeError::Io(error)) => return Err(error).at(path),
            Err(_) => return Err(Error::FalseSegment),
        }
        if self.verified.is_multiple_of(SYNC_PERIOD) {
            file.sync_data().at(path)?;
            require_space(&partial_path(path), 0)?;
        }
        Ok(())
    }

    /// Makes the blob durable and whole, once every segment has come.
    pub fn finish(self) -> Result<(), Error> {
        debug_assert_eq!(self.next_segment(), None);
        let Blob { file, path, .. } = self.blob;
        file.sync_all().at(&path)?;
        fs::rename(partial_path(&path), &path).and_then(|()| files::sync_parent(&path)).at(&path)
    }
}
