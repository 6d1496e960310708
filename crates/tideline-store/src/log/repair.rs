//! Puts right one wrong byte in a piece, with no second copy of it.
//!
//! A CRC is linear, so the difference between the CRC that a piece has and the one that it should
//! have depends only on the error. If the error is a single byte, then running that difference
//! backwards through the CRC's register leaves just that byte, after as many steps as it lies from
//! the end. About one time in a thousand a larger error looks the same, so what comes out of here
//! is a guess, which decrypting the block must confirm.

use super::piece::{CRC, LENGTH_FIELDS, MAGIC, PAGE_BYTES, Piece};

/// The polynomial of CRC-32, lowest bit first.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// The pieces with a good CRC that differ in one byte from the start of `bytes`.
pub(super) fn guesses(bytes: &[u8]) -> Vec<Vec<u8>> {
    let damaged = &bytes[..bytes.len().min(PAGE_BYTES)];
    let in_magic = (0..MAGIC.len()).filter_map(|at| Some((at, damaged.get(at)? ^ MAGIC[at])));
    // A wrong length moves the end of what the CRC covers, so every other length is tried.
    let in_lengths =
        LENGTH_FIELDS.into_iter().flatten().flat_map(|at| (1..=u8::MAX).map(move |by| (at, by)));
    let located = Piece::parse(damaged).map(|piece| errors_behind(&piece)).unwrap_or_default();

    let (mut row, mut guesses) = (damaged.to_vec(), Vec::new());
    for (at, by) in in_magic.chain(in_lengths).chain(located) {
        if by != 0 && at < row.len() {
            row[at] ^= by;
            if let Some(piece) = Piece::parse(&row).filter(Piece::passes_crc) {
                guesses.push(row[..piece.row_bytes()].to_vec());
            }
            row[at] ^= by;
        }
    }
    guesses
}

/// Each single wrong byte that would explain a piece's CRC: its offset, and the bits that differ.
fn errors_behind(piece: &Piece) -> Vec<(usize, u8)> {
    let mut register = piece.crc_difference();
    let mut errors = Vec::from_iter(CRC.zip(register.to_le_bytes()));
    for at in (CRC.end..piece.row_bytes()).rev() {
        for _ in 0..u8::BITS {
            let was_odd = register >> 31;
            register = (register ^ (POLYNOMIAL * was_odd)) << 1 | was_odd;
        }
        errors.extend(u8::try_from(register).ok().map(|by| (at, by)));
    }
    errors
}
