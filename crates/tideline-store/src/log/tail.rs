//! The mark that says where a log ends. Without it, a log that had lost its last blocks would look
//! whole. Like a piece, it can be found in a damaged file with no help from SQLite.
//!
//! ```text
//! magic 4 | next position 8 | checksum 8
//! ```

use super::{Position, piece::PAGE_BYTES};
use crate::cipher::Cipher;

const MAGIC: [u8; 4] = *b"\x89END";
/// The length of a mark.
pub(super) const BYTES: usize = 20;
/// The mark's table is made with the file, and has its fourth page.
pub(super) const WITHIN_BYTES: usize = 4 * PAGE_BYTES;

/// The mark of a log whose next block will be at `next`.
pub(super) fn encode(cipher: &Cipher, next: Position) -> Vec<u8> {
    let next = next.to_le_bytes();
    [&MAGIC[..], &next, &cipher.checksum(&next)[..8]].concat()
}

/// Reads the mark with which `bytes` begin, unless it is damaged.
pub(super) fn parse(cipher: &Cipher, bytes: &[u8]) -> Option<Position> {
    let next = Position::from_le_bytes(*bytes.strip_prefix(&MAGIC)?.first_chunk()?);
    bytes.starts_with(&encode(cipher, next)).then_some(next)
}

/// The ends that the intact marks in a file's image give.
pub(super) fn search(cipher: &Cipher, image: &[u8]) -> impl Iterator<Item = Position> {
    memchr::memmem::find_iter(image, &MAGIC).filter_map(|start| parse(cipher, &image[start..]))
}

/// Whether a file's image holds a mark, under whatever key.
pub(super) fn is_in(image: &[u8]) -> bool {
    memchr::memmem::find(image, &MAGIC).is_some()
}
