//! Making a blob of a file.

use std::{
    io::{self, BufRead, Read, Write},
    ops::Range,
};

use bao_tree::io::sync::outboard;
use positioned_io::Cursor;
use ring::aead::Aad;

use super::{
    download::SYNC_PERIOD,
    file::{Blob, hash_tree, require_space},
    id::{self, BlobId, BlobKey, PLAINTEXT_BYTES},
};
use crate::{
    error::{At, Error},
    files::Draft,
};

/// Writes the ciphertext of all that `plaintext` gives, and then its hash tree.
pub(super) fn encrypt(
    mut plaintext: impl Read,
    limit_bytes: u64,
    key: &BlobKey,
    draft: &Draft,
) -> Result<BlobId, Error> {
    let (mut file, path) = (draft.file(), draft.path());
    let (cipher, mut size_bytes, mut bytes) = (id::cipher(key), 0, Vec::new());
    for segment in 0.. {
        bytes.clear();
        let mut next = plaintext.by_ref().take(PLAINTEXT_BYTES as u64);
        let length = next.read_to_end(&mut bytes).map_err(Error::Input)?;
        size_bytes += length as u64;
        if size_bytes > limit_bytes {
            return Err(Error::FileTooLarge { limit_bytes });
        } else if length == 0 && segment > 0 {
            break;
        } else if segment % SYNC_PERIOD == 0 {
            if segment > 0 {
                file.sync_data().at(path)?;
            }
            require_space(path, 0)?;
        }
        cipher
            .seal_in_place_append_tag(id::nonce(segment), Aad::empty(), &mut bytes)
            .expect("a segment is far shorter than GCM's limit");
        file.write_all(&bytes).at(path)?;
        if length < PLAINTEXT_BYTES {
            break;
        }
    }
    // The shape of the tree depends on the size, which is known only now. Its hash is still to come.
    let unhashed = BlobId { hash: [0; 32], size_bytes };
    let tree = hash_tree(unhashed, file.try_clone().at(path)?);
    let hash = outboard(Cursor::new(file), unhashed.tree(), tree).at(path)?;
    Ok(BlobId { hash: hash.into(), size_bytes })
}

/// The file of which a blob was made.
pub(super) struct Plaintext {
    blob: Blob,
    key: BlobKey,
    unread: Range<u32>,
    segment: io::Cursor<Vec<u8>>,
}

impl Plaintext {
    pub fn of(blob: Blob, key: BlobKey) -> Self {
        Self { unread: 0..blob.id.segments(), blob, key, segment: io::Cursor::default() }
    }
}

impl Read for Plaintext {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.segment.fill_buf()?.is_empty()
            && let Some(next) = self.unread.next()
        {
            let bytes = self.blob.decrypt(next, &self.key).map_err(io::Error::other)?;
            self.segment = io::Cursor::new(bytes);
        }
        self.segment.read(buffer)
    }
}
