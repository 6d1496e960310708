//! How a block lies on the disk: cut into pieces that each fit in one SQLite page and each say
//! what they are part of. A piece is therefore one unbroken run of bytes in the file, and can be
//! found again with no help from SQLite.
//!
//! ```text
//! magic 4 | crc 4 | index 4 | header 60 | up to BODY_BYTES of the block, encrypted
//! header: first 8 | position 8 | generation 8 | bytes 4 | trailer 32
//! ```
//!
//! Numbers are little-endian. A block is good if it decrypts, which covers its header too. The CRC,
//! of all that follows it, serves only salvage, to tell a sound piece and to repair one wrong byte.
//! Salvage trusts whatever looks like a piece, and it is encryption that keeps anyone from planting
//! one by pasting it into a document.

use std::{collections::BTreeSet, io, ops::Range};

use memchr::memmem;

use super::{Block, Position};
use crate::cipher::{Cipher, Trailer};

pub(super) const PAGE_BYTES: usize = 16 * 1024;
pub(super) const MAGIC: [u8; 4] = *b"\x89TL1";
/// Where a piece holds its CRC.
pub(super) const CRC: Range<usize> = 4..8;
/// Where it holds the numbers from which its length follows: `index` and `bytes`.
pub(super) const LENGTH_FIELDS: [Range<usize>; 2] = [8..12, 36..40];
/// Leaves room in a page for our 72 bytes and SQLite's 40.
const BODY_BYTES: usize = PAGE_BYTES - 128;
const INDEX_BITS: u32 = 16;
/// The last position that leaves room for the index in a row's key.
const LAST_POSITION: Position = i64::MAX as u64 >> INDEX_BITS;

/// Which part of the log a block accounts for. In an undamaged log these follow without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    /// The block's own position, which is the last that it accounts for.
    pub position: Position,
    /// Greater than that of every block that this one replaced.
    pub generation: u64,
    pub first: Position,
}

impl Span {
    /// Whether the block at `self` replaced the one at `other`.
    pub fn supersedes(&self, other: &Span) -> bool {
        self.generation > other.generation && (self.first..=self.position).contains(&other.position)
    }
}

/// What every piece of a block repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Header {
    pub span: Span,
    bytes: u32,
    trailer: Trailer,
}

impl Header {
    /// Encrypts a block, and returns its header with the content that its pieces are to share.
    pub fn encrypt(cipher: &Cipher, span: Span, block: Block) -> io::Result<(Self, Vec<u8>)> {
        let mut header = Self { span, bytes: block.len() as u32, trailer: Trailer::default() };
        let mut content = block.to_vec();
        header.trailer = cipher.encrypt_in_place(&header.numbers(), &mut content)?;
        Ok((header, content))
    }

    pub fn content_bytes(&self) -> usize {
        self.bytes as usize
    }

    pub fn piece_count(&self) -> u32 {
        self.content_bytes().div_ceil(BODY_BYTES).max(1) as u32
    }

    /// Decrypts `content`, the joined bodies of the pieces, and says whether it is what was written
    /// under this header.
    pub fn decrypt(&self, cipher: &Cipher, content: &mut [u8]) -> bool {
        cipher.decrypt_in_place(&self.numbers(), content, &self.trailer)
    }

    /// Whether the block was encrypted with `cipher` and some disk key.
    pub fn is_under_a_disk_key(&self, cipher: &Cipher) -> bool {
        cipher.is_under_a_disk_key(&self.trailer)
    }

    /// The block in `content`, unless it only marks a removal.
    pub fn block<'a>(&self, content: &'a [u8]) -> Option<Block<'a>> {
        (self.bytes > 0).then_some(content)
    }

    /// Writes piece number `index` of the encrypted `content` over `row`.
    pub fn encode_piece(&self, content: &[u8], index: u32, row: &mut Vec<u8>) {
        row.clear();
        row.extend(MAGIC);
        row.extend([0; 4]);
        row.extend(index.to_le_bytes());
        row.extend(self.numbers());
        row.extend(self.trailer);
        row.extend(&content[self.body_range(index)]);
        let crc = crc32fast::hash(&row[CRC.end..]);
        row[CRC].copy_from_slice(&crc.to_le_bytes());
    }

    fn body_range(&self, index: u32) -> Range<usize> {
        let start = index as usize * BODY_BYTES;
        start..self.content_bytes().min(start + BODY_BYTES)
    }

    fn numbers(&self) -> Vec<u8> {
        let wide =
            [self.span.first, self.span.position, self.span.generation].map(u64::to_le_bytes);
        [wide.as_flattened(), &self.bytes.to_le_bytes()].concat()
    }
}

/// One row, as found on the disk and not yet trusted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Piece<'a> {
    pub header: Header,
    pub index: u32,
    body: &'a [u8],
    crc: u32,
    under_crc: &'a [u8],
}

impl<'a> Piece<'a> {
    /// Reads the piece with which `bytes` begin.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let rest = &mut bytes.strip_prefix(&MAGIC)?;
        let crc = u32::from_le_bytes(take(rest)?);
        let after_crc = *rest;
        let index = u32::from_le_bytes(take(rest)?);
        let header = Header {
            span: Span {
                first: u64::from_le_bytes(take(rest)?),
                position: u64::from_le_bytes(take(rest)?),
                generation: u64::from_le_bytes(take(rest)?),
            },
            bytes: u32::from_le_bytes(take(rest)?),
            trailer: take(rest)?,
        };
        if index >= header.piece_count() {
            return None;
        }
        let body = rest.split_off(..header.body_range(index).len())?;
        let under_crc = &after_crc[..after_crc.len() - rest.len()];
        Some(Self { header, index, body, crc, under_crc })
    }

    pub fn passes_crc(&self) -> bool {
        self.crc_difference() == 0
    }

    /// The bits in which the CRC that it carries differs from the CRC of its bytes.
    pub fn crc_difference(&self) -> u32 {
        crc32fast::hash(self.under_crc) ^ self.crc
    }

    /// The length of the whole row.
    pub fn row_bytes(&self) -> usize {
        CRC.end + self.under_crc.len()
    }

    pub fn append_body_to(&self, content: &mut Vec<u8>) {
        content.extend_from_slice(self.body);
    }
}

/// The offsets in a file's image at which the magic number stands, with at most one wrong byte.
pub(super) fn likely_starts(image: &[u8]) -> impl Iterator<Item = usize> {
    let by_front = memmem::find_iter(image, &MAGIC[..2]);
    let by_back = memmem::find_iter(image, &MAGIC[2..]).filter_map(|at| at.checked_sub(2));
    let is_near = |&at: &usize| {
        image[at..].iter().zip(MAGIC).filter(|&(&found, wanted)| found == wanted).count() >= 3
    };
    BTreeSet::from_iter(by_front.chain(by_back).filter(is_near)).into_iter()
}

/// Whether `bytes` begin with a row that passes its CRC at some length. That is so of a sound piece
/// even if an earlier build wrote it, with its length in another place.
pub(super) fn is_sound_in_any_layout(bytes: &[u8]) -> bool {
    let Some((head, rest)) = bytes.split_at_checked(CRC.end) else { return false };
    let mut crc = crc32fast::Hasher::new();
    rest.iter().take(PAGE_BYTES).any(|&byte| {
        crc.update(&[byte]);
        let sum = crc.clone().finalize();
        // A few bytes of 0 or of 255 can have themselves as their CRC.
        sum.to_le_bytes() == head[CRC] && ![0, u32::MAX].contains(&sum)
    })
}

/// The key of a piece's row, which sorts by position and then by index.
pub(super) fn row_key(position: Position, index: u32) -> i64 {
    (position.min(LAST_POSITION) << INDEX_BITS | u64::from(index)) as i64
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
