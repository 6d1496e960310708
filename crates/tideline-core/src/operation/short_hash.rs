//! Keyed BLAKE3 of one short input, in plain registers.
//!
//! Each id hashes the one before it, so what counts is the time from input to output. The library
//! spreads one block over a vector, whose every step waits for the last, and that takes twice as long
//! on some processors. See `journal/first-copy.md`.

use std::ops::BitXor;

/// The longest input that is one *chunk* of the hash, and so needs no tree.
const CHUNK_BYTES: usize = 1024;
const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// The same as [`blake3::keyed_hash`].
pub(crate) fn keyed_hash(key: &[u8; 32], input: &[u8]) -> [u8; 32] {
    if input.is_empty() || input.len() > CHUNK_BYTES {
        return blake3::keyed_hash(key, input).into();
    }
    let (whole, rest) = input.split_at((input.len() - 1) / 64 * 64);
    let (mut value, mut flags) = (words(key), KEYED_HASH | CHUNK_START);
    for block in whole.as_chunks::<64>().0 {
        value = compress(&value, &words(block), 64, std::mem::replace(&mut flags, KEYED_HASH));
    }
    let mut last = [0; 64];
    last[..rest.len()].copy_from_slice(rest);
    bytes(compress(&value, &words(&last), rest.len() as u32, flags | CHUNK_END | ROOT))
}

/// The same for an input of `length` bytes, from 65 to 128, which zeros follow.
#[inline]
pub(crate) fn keyed_hash_of_two(key: &[u8; 32], blocks: &[u8; 128], length: usize) -> [u8; 32] {
    let value = compress(&words(key), &words(blocks), 64, KEYED_HASH | CHUNK_START);
    let flags = KEYED_HASH | CHUNK_END | ROOT;
    bytes(compress(&value, &words(&blocks[64..]), length as u32 - 64, flags))
}

/// The same in words, each of which may be a vector with a lane for each of several inputs.
#[inline(always)]
pub(crate) fn keyed_hash_in_words<W: Word>(
    key: &[W; 8],
    blocks: &[[W; 16]; 2],
    length: W,
) -> [W; 8] {
    let (first, last) =
        (length.like(KEYED_HASH | CHUNK_START), length.like(KEYED_HASH | CHUNK_END | ROOT));
    let value = compress_words(key, &blocks[0], length.like(64), first);
    compress_words(&value, &blocks[1], length.plus(length.like(64u32.wrapping_neg())), last)
}

/// What the hash does to 32 bits.
pub(crate) trait Word: Copy + BitXor<Output = Self> {
    /// One of the same kind, with this value.
    fn like(self, value: u32) -> Self;
    fn plus(self, other: Self) -> Self;
    fn turned_right(self, bits: u32) -> Self;
}

impl Word for u32 {
    #[inline(always)]
    fn like(self, value: u32) -> Self {
        value
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    #[inline(always)]
    fn turned_right(self, bits: u32) -> Self {
        self.rotate_right(bits)
    }
}

#[inline(always)]
pub(crate) fn words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
}

#[inline(always)]
pub(crate) fn bytes(words: [u32; 8]) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    bytes
}

#[inline(never)]
fn compress(value: &[u32; 8], block: &[u32; 16], length: u32, flags: u32) -> [u32; 8] {
    compress_words(value, block, length, flags)
}

#[inline(always)]
fn compress_words<W: Word>(value: &[W; 8], block: &[W; 16], length: W, flags: W) -> [W; 8] {
    let [a, b, c, d, e, f, g, h] = *value;
    let (i, j, k, l, zero) =
        (a.like(IV[0]), a.like(IV[1]), a.like(IV[2]), a.like(IV[3]), a.like(0));
    let mut state = [a, b, c, d, e, f, g, h, i, j, k, l, zero, zero, length, flags];
    // Written out, so that each word of the block is known where it is used.
    let message = round(&mut state, *block);
    let message = round(&mut state, message);
    let message = round(&mut state, message);
    let message = round(&mut state, message);
    let message = round(&mut state, message);
    let message = round(&mut state, message);
    round(&mut state, message);
    let [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p] = state;
    [a ^ i, b ^ j, c ^ k, d ^ l, e ^ m, f ^ n, g ^ o, h ^ p]
}

/// Mixes the columns and then the diagonals, and returns the message of the next round.
#[inline(always)]
fn round<W: Word>(state: &mut [W; 16], m: [W; 16]) -> [W; 16] {
    mix(state, [0, 4, 8, 12], m[0], m[1]);
    mix(state, [1, 5, 9, 13], m[2], m[3]);
    mix(state, [2, 6, 10, 14], m[4], m[5]);
    mix(state, [3, 7, 11, 15], m[6], m[7]);
    mix(state, [0, 5, 10, 15], m[8], m[9]);
    mix(state, [1, 6, 11, 12], m[10], m[11]);
    mix(state, [2, 7, 8, 13], m[12], m[13]);
    mix(state, [3, 4, 9, 14], m[14], m[15]);
    [
        m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14],
        m[15], m[8],
    ]
}

#[inline(always)]
fn mix<W: Word>(state: &mut [W; 16], [a, b, c, d]: [usize; 4], first: W, second: W) {
    state[a] = state[a].plus(first).plus(state[b]);
    state[d] = (state[d] ^ state[a]).turned_right(16);
    state[c] = state[c].plus(state[d]);
    state[b] = (state[b] ^ state[c]).turned_right(12);
    state[a] = state[a].plus(second).plus(state[b]);
    state[d] = (state[d] ^ state[a]).turned_right(8);
    state[c] = state[c].plus(state[d]);
    state[b] = (state[b] ^ state[c]).turned_right(7);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_library_at_every_length() {
        let mut bytes = [0; 32 + CHUNK_BYTES + 70];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (key, all) = bytes.split_first_chunk().unwrap();
        for input in (0..=all.len()).map(|length| &all[..length]) {
            let expected = *blake3::keyed_hash(key, input).as_bytes();
            assert_eq!(keyed_hash(key, input), expected);
            if (65..=128).contains(&input.len()) {
                let mut blocks = [0; 128];
                blocks[..input.len()].copy_from_slice(input);
                assert_eq!(keyed_hash_of_two(key, &blocks, input.len()), expected);
            }
        }
    }
}
