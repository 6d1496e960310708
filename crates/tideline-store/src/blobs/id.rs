//! A blob's name and key, and the layout that follows from them.

use std::fmt;

use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges, io::sync::DecodeResponseIter};
use ring::aead::{AES_256_GCM, LessSafeKey, Nonce, UnboundKey};

/// A segment is 256 of BLAKE3's chunks. The hash tree then takes 256 KiB for each GiB.
const SEGMENT: BlockSize = BlockSize::from_chunk_log(8);
pub(super) const TAG_BYTES: usize = 16;
/// How much of the file is in each segment but the last.
pub const PLAINTEXT_BYTES: usize = SEGMENT.bytes() - TAG_BYTES;
/// The most that a segment takes with its proof, which is a pair of hashes for each level of the tree.
pub const PROVEN_SEGMENT_BYTES: usize = SEGMENT.bytes() + 64 * u32::BITS as usize;

/// Names a blob. The size is part of the name, so a false one cannot be used to misread a true blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlobId {
    /// The BLAKE3 hash of the ciphertext.
    pub hash: [u8; 32],
    /// The length of the file before encryption.
    pub size_bytes: u64,
}

impl BlobId {
    /// How many segments it has. An empty file has one.
    pub fn segments(&self) -> u32 {
        self.size_bytes.div_ceil(PLAINTEXT_BYTES as u64).clamp(1, u32::MAX.into()) as u32
    }

    /// How much of the file is in its first `segments`.
    pub fn bytes_in(&self, segments: u32) -> u64 {
        self.size_bytes.min(u64::from(segments) * PLAINTEXT_BYTES as u64)
    }

    /// Whether these bytes are one of its segments, as [`Blob::prove`](super::Blob::prove) gives it.
    pub fn is_proven(&self, segment: u32, mut proven: &[u8]) -> bool {
        let chunks = chunks_of(segment);
        let parts = DecodeResponseIter::new(self.hash.into(), self.tree(), &mut proven, &chunks);
        segment < self.segments() && parts.into_iter().all(|part| part.is_ok()) && proven.is_empty()
    }

    /// Reads an id as it is displayed.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let ((digits, size), mut hash) = (text.split_once('-')?, [0; 32]);
        hex::decode_to_slice(digits, &mut hash).ok()?;
        Some(Self { hash, size_bytes: size.parse().ok()? })
    }

    /// The shape of the hash tree over its ciphertext.
    pub(super) fn tree(&self) -> BaoTree {
        let tags_bytes = u64::from(self.segments()) * TAG_BYTES as u64;
        BaoTree::new(self.bytes_in(self.segments()) + tags_bytes, SEGMENT)
    }

    /// The length of one segment's ciphertext.
    pub(super) fn segment_bytes(&self, segment: u32) -> usize {
        (self.bytes_in(segment + 1) - self.bytes_in(segment)) as usize + TAG_BYTES
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", hex::encode(self.hash), self.size_bytes)
    }
}

/// The key of one blob.
pub type BlobKey = [u8; 32];

pub(super) fn cipher(key: &BlobKey) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it is as long as a key of AES-256"))
}

/// A key encrypts one file once, so the number of a segment is a nonce that never repeats.
pub(super) fn nonce(segment: u32) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..4].copy_from_slice(&segment.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

pub(super) fn chunks_of(segment: u32) -> ChunkRanges {
    let first_chunk = |segment: u64| ChunkNum(segment << SEGMENT.chunk_log());
    ChunkRanges::from(first_chunk(segment.into())..first_chunk(u64::from(segment) + 1))
}
