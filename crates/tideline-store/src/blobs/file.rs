//! A blob on the disk: its ciphertext, and then its hash tree.

use std::{
    fs::File,
    io::{self, ErrorKind},
    sync::atomic::{AtomicBool, Ordering},
};

use bao_tree::io::{
    EncodeError,
    outboard::PreOrderOutboard,
    sync::{encode_ranges_validated, outboard},
};
use positioned_io::{Cursor, Slice};
use ring::aead::Aad;
use tideline_platform::file::{read_exact_at, write_all_at};

use super::id::{self, BlobId, BlobKey, PROVEN_SEGMENT_BYTES, TAG_BYTES};
use crate::{
    HomePath,
    error::{At, Error},
};

/// No blob is written into the last of the disk's space, which is left for edits.
const RESERVED_BYTES: u64 = 256 << 20;
pub(super) const DAMAGED_EXTENSION: &str = "damaged";
/// The number of the error that a read of a bad sector gives.
const EIO: i32 = 5;

/// A blob that is open for reading.
#[derive(Debug)]
pub struct Blob {
    pub(super) id: BlobId,
    pub(super) file: File,
    /// Where it is once it is whole.
    pub(super) path: HomePath,
    /// Whether it was whole when it was opened, and no damage has been met since.
    seems_whole: AtomicBool,
}

impl Blob {
    pub(super) fn whole(id: BlobId, file: File, path: HomePath) -> Self {
        Self { id, file, path, seems_whole: AtomicBool::new(true) }
    }

    pub(super) fn unfinished(id: BlobId, file: File, path: HomePath) -> Self {
        Self { id, file, path, seems_whole: AtomicBool::new(false) }
    }

    /// A segment with the hashes that prove it, for [`Download::receive`](super::Download::receive).
    ///
    /// Damage to the hash tree is put right. If the segment itself is damaged, the blob no longer
    /// counts as whole until it has been mended, though its other segments can still be read.
    pub fn prove(&self, segment: u32) -> Result<Vec<u8>, Error> {
        if let Some(proven) = self.read(segment)? {
            return Ok(proven);
        }
        if self.seems_whole.swap(false, Ordering::Relaxed) {
            if self.rebuild_tree(&self.path).is_ok_and(|is_rebuilt| is_rebuilt)
                && let Some(proven) = self.read(segment)?
            {
                self.seems_whole.store(true, Ordering::Relaxed);
                return Ok(proven);
            }
            // This fails if another reader has met the damage first.
            _ = self.path.rename(&damaged_path(&self.path)).and_then(|()| self.path.sync_parent());
        }
        Err(Error::BlobDamaged)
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
            Err(EncodeError::Io(error)) if !is_damage(&error) => Err(error).at(&self.path),
            Err(_) => Ok(None),
        }
    }

    /// Writes the hash tree afresh if the ciphertext still has the blob's hash, and says whether it
    /// has. The file is now at `path`.
    pub(super) fn rebuild_tree(&self, path: &HomePath) -> Result<bool, Error> {
        let (tree, mut last_tag) = (self.id.tree(), [0; TAG_BYTES]);
        // A download that has not reached the end is not worth hashing.
        let ending = read_exact_at(&self.file, &mut last_tag, tree.size() - TAG_BYTES as u64);
        if ending.is_err() || last_tag == [0; TAG_BYTES] {
            return Ok(false);
        }
        let mut rebuilt = PreOrderOutboard { root: self.id.hash.into(), tree, data: Vec::new() };
        match outboard(Cursor::new(&self.file), tree, &mut rebuilt) {
            Ok(hash) if hash == self.id.hash => {}
            Err(error) if !is_damage(&error) => return Err(error).at(path),
            _ => return Ok(false),
        }
        let file = path.open_with(File::options().write(true)).at(path)?;
        write_all_at(&file, &rebuilt.data, tree.size()).and_then(|()| file.sync_data()).at(path)?;
        Ok(true)
    }
}

/// Whether a read failed because those bytes are gone.
fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::UnexpectedEof || error.raw_os_error() == Some(EIO)
}

/// The part of a blob's file that holds its hash tree.
pub(super) fn hash_tree<F>(id: BlobId, file: F) -> PreOrderOutboard<Slice<F>> {
    let tree = id.tree();
    PreOrderOutboard { root: id.hash.into(), tree, data: Slice::new(file, tree.size(), None) }
}

/// Where a blob is until it is whole.
pub(super) fn partial_path(whole: &HomePath) -> HomePath {
    whole.with_extension("part")
}

/// Where a blob that was whole is, from when damage is met until it is mended.
pub(super) fn damaged_path(whole: &HomePath) -> HomePath {
    whole.with_extension(DAMAGED_EXTENSION)
}

/// Fails unless so many more bytes can be written to the file at `path`, and still leave the reserve.
pub(super) fn require_space(path: &HomePath, bytes: u64) -> Result<(), Error> {
    let has_space = path.for_reading().and_then(fs4::available_space).at(path)?
        >= bytes.saturating_add(RESERVED_BYTES);
    if has_space { Ok(()) } else { Err(Error::DiskFull(path.shown())) }
}
