//! Hashing several runs of typing abreast, one in each lane of a vector.
//!
//! The keystrokes of one run must be hashed in turn. But a pack links many old runs, which have nothing
//! to do with each other, and sixteen of those take little longer than one.

use fearless_simd::{Level, dispatch, prelude::*, u32x16};

use crate::{
    Key, OpId, Side,
    operation::short_hash::{Word, bytes, keyed_hash_in_words, words},
};

/// How many runs go abreast.
pub(super) const ABREAST: usize = 16;

/// One word of each run.
type Words = [u32; ABREAST];

/// The authors of some runs, and the ids that they have come to.
pub(super) struct Abreast {
    dossier: [u32; 8],
    authors: [Words; 8],
    ids: [Words; 8],
}

impl Abreast {
    pub fn new(dossier: OpId, runs: impl Iterator<Item = (Key, OpId)>) -> Self {
        let (mut authors, mut ids) = ([[0; ABREAST]; 8], [[0; ABREAST]; 8]);
        for (run, (author, id)) in runs.enumerate() {
            let (author, id): ([u32; 8], [u32; 8]) = (words(&author.0), words(&id.0));
            for word in 0..8 {
                (authors[word][run], ids[word][run]) = (author[word], id[word]);
            }
        }
        Self { dossier: words(&dossier.0), authors, ids }
    }

    pub fn id(&self, run: usize) -> OpId {
        OpId(bytes(std::array::from_fn(|word| self.ids[word][run])))
    }

    /// Types one more character in each run.
    pub fn type_on(&mut self, chars: &[char; ABREAST]) {
        let (mut lengths, mut texts) = ([0; ABREAST], [0; ABREAST]);
        for (run, char) in chars.iter().enumerate() {
            let mut utf8 = [0; 4];
            lengths[run] = char.encode_utf8(&mut utf8).len() as u32;
            texts[run] = u32::from_le_bytes(utf8);
        }
        dispatch!(Level::new(), simd => self.hash(simd, lengths, texts));
    }

    /// The words are those of [`KeystrokeHasher::typing`](super::ids::KeystrokeHasher::typing).
    #[inline(always)]
    fn hash<S: Simd>(&mut self, simd: S, lengths: Words, texts: Words) {
        let (lengths, texts) = (u32x16::simd_from(simd, lengths), u32x16::simd_from(simd, texts));
        let zero = lengths.like(0);
        let (mut key, mut author, mut prev) = ([zero; 8], [zero; 8], [zero; 8]);
        for word in 0..8 {
            key[word] = zero.like(self.dossier[word]);
            author[word] = u32x16::simd_from(simd, self.authors[word]);
            prev[word] = u32x16::simd_from(simd, self.ids[word]);
        }
        let mut blocks = [[zero; 16]; 2];
        let encoding = blocks.as_flattened_mut();
        place(encoding, 1, &author);
        place(encoding, 33, &[zero.like(1)]);
        place(encoding, 34, &prev);
        // As the anchor, which an offset of zero, a side and the text follow.
        place(encoding, 69, &prev);
        place(encoding, 102, &[zero.like(Side::After as u32) | lengths << 8]);
        place(encoding, 104, &[texts]);
        let id = keyed_hash_in_words(&key, &blocks, lengths.plus(zero.like(104)));
        for (words, vector) in self.ids.iter_mut().zip(id) {
            *words = vector.into();
        }
    }
}

/// Adds `words` to an encoding, from the byte `at`.
#[inline(always)]
fn place<S: Simd>(encoding: &mut [u32x16<S>], at: usize, words: &[u32x16<S>]) {
    let bits = 8 * (at % 4) as u32;
    for (index, &word) in words.iter().enumerate() {
        encoding[at / 4 + index] |= word << bits;
        if bits > 0 {
            encoding[at / 4 + index + 1] |= word >> (32 - bits);
        }
    }
}

impl<S: Simd> Word for u32x16<S> {
    #[inline(always)]
    fn like(self, value: u32) -> Self {
        Self::splat(self.simd, value)
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        self + other
    }

    #[inline(always)]
    fn turned_right(self, bits: u32) -> Self {
        self >> bits | self << (32 - bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Graph;

    #[test]
    fn runs_abreast_have_the_ids_that_they_have_alone() {
        let random = |nth: usize| *blake3::hash(&nth.to_le_bytes()).as_bytes();
        let graph = Graph::new(OpId(random(99)));
        let mut runs =
            Vec::from_iter((0..ABREAST).map(|run| (Key(random(run)), OpId(random(!run)))));
        let mut abreast = Abreast::new(OpId(random(99)), runs.iter().copied());
        for step in 0..5 {
            let chars = std::array::from_fn(|run| ['a', 'é', '潮', '🌊', '\0'][(run + step) % 5]);
            abreast.type_on(&chars);
            for (run, (author, id)) in runs.iter_mut().enumerate() {
                *id = graph.keystroke_hasher(*author).typing(*id, chars[run]);
                assert_eq!(abreast.id(run), *id);
            }
        }
    }
}
