//! Telling whether a file is the one of which a blob was made, without having the blob.

use ring::aead::{Aad, LessSafeKey};

use super::id::{self, BlobId, BlobKey, PLAINTEXT_BYTES};

/// Encrypts a file under a blob's key, and keeps only the hash. No ciphertext leaves, so no nonce is reused.
pub struct Comparison {
    id: BlobId,
    cipher: LessSafeKey,
    hasher: blake3::Hasher,
    segments: u32,
    pending: Vec<u8>,
}

impl Comparison {
    /// Begins to compare a file with this blob.
    pub fn with(id: BlobId, key: &BlobKey) -> Self {
        let (hasher, segments, pending) = Default::default();
        Self { id, cipher: id::cipher(key), hasher, segments, pending }
    }

    /// Takes the next bytes of the file.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.pending.len() == PLAINTEXT_BYTES {
                self.end_segment();
            }
            let (some, rest) =
                bytes.split_at(bytes.len().min(PLAINTEXT_BYTES - self.pending.len()));
            self.pending.extend(some);
            bytes = rest;
        }
    }

    /// Whether the bytes so far are the blob's whole file.
    pub fn is_same(mut self) -> bool {
        self.end_segment();
        self.hasher.finalize() == self.id.hash
    }

    fn end_segment(&mut self) {
        self.cipher
            .seal_in_place_append_tag(id::nonce(self.segments), Aad::empty(), &mut self.pending)
            .expect("a segment is far shorter than GCM's limit");
        self.hasher.update(&self.pending);
        self.pending.clear();
        self.segments += 1;
    }
}
