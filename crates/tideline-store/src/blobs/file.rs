//! A blob on the disk: its ciphertext, and then its hash tree.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use bao_tree::io::{EncodeError, outboard::PreOrderOutboard, sync::encode_ranges_validated};
use positioned_io::Slice;
use ring::aead::Aad;

use super::id::{self, BlobId, BlobKey, PROVEN_SEGMENT_BYTES};
use crate::error::{At, Error};

/// No blob is written into the last of the disk's space, which is left for edits.
const RESERVED_BYTES: u64 = 256 << 20;

/// A blob that is open for reading.
#[derive(Debug)]
pub struct Blob {
    pub(super) id: BlobId,
    pub(super) file: File,
    /// Where it is once it is whole.
    pub(super) path: PathBuf,
}

impl Blob {
    pub(super) fn new(id: BlobId, file: File, path: PathBuf) -> Self {
        Self { id, file, path }
    }

    /// A segment with the hashes that prove it, for [`Download::receive`](super::Download::receive).
    ///
    /// If the segment is damaged, the blob becomes a partial download, so that it is offered to
    /// nobody until it has been mended.
    pub fn prove(&self, segment: u32) -> Result<Vec<u8>, Error> {
        self.read(segment)?.ok_or_else(|| {
            // This fails if another reader has met the damage first.
            _ = fs::rename(&self.path, partial_path(&self.path));
            Error::BlobDamaged
        })
    }

    /// A segment's part of the file.
    pub fn decrypt(&self, segment: u32, key: &BlobKey) -> Result<Vec<u8>, Error> {
        let mut bytes = self.prove(segment)?;
        let proof_bytes = bytes.len() - self.id.segment_bytes(segment);
        let opened = id::cipher(key)
            .open_within(id::nonce(segment), Aad::empty(), &mut bytes, proof_bytes..)
            .map_err(|_| Error::WrongBlobKey)?;
        let length = opened.len();
        bytes.truncate(length);
        Ok(bytes)
    }

    /// A segment with its proof, unless either is missing or wrong.
    pub(super) fn read(&self, segment: u32) -> Result<Option<Vec<u8>>, Error> {
        let mut proven = Vec::with_capacity(PROVEN_SEGMENT_BYTES);
        let tree = hash_tree(self.id, &self.file);
        match encode_ranges_validated(&self.file, tree, &id::chunks_of(segment), &mut proven) {
            Ok(()) => Ok(Some(proven)),
            Err(EncodeError::Io(error)) if error.kind() != ErrorKind::UnexpectedEof => {
                Err(error).at(&self.path)
            }
            Err(_) => Ok(None),
        }
    }
}

/// The part of a blob's file that holds its hash tree.
pub(super) fn hash_tree<F>(id: BlobId, file: F) -> PreOrderOutboard<Slice<F>> {
    let tree = id.tree();
    PreOrderOutboard { root: id.hash.into(), tree, data: Slice::new(file, tree.size(), None) }
}

/// Where a blob is until it is whole.
pub(super) fn partial_path(whole: &Path) -> PathBuf {
    whole.with_extension("part")
}

/// Fails unless so many more bytes can be written to the file at `path`, and still leave the reserve.
pub(super) fn require_space(path: &Path, bytes: u64) -> Result<(), Error> {
    let has_space = fs4::available_space(path).at(path)? >= bytes.saturating_add(RESERVED_BYTES);
    if has_space { Ok(()) } else { Err(Error::DiskFull(path.to_owned())) }
}
