//! Which leaf each character is in.
//!
//! A snapshot says that once for each of its spans, and is used as it is. Later characters have a number each.

use std::ops::Range;

use super::SPAN_CHARS;
use crate::{
    Char, Refusal,
    bits::Groups,
    codec::{Put, Reader},
    packed::Packed,
    paged::Paged,
    storable::Storable,
};

/// Set in place of a leaf, with an index into [`LeafOf::scattered`].
const IS_SCATTERED: u32 = 1 << 31;

#[derive(Clone, Debug, Default)]
pub(super) struct LeafOf {
    /// How many characters the snapshot had.
    old: Char,
    /// Its spans, in order of their handles.
    spans: Groups,
    /// The leaf of each of those.
    leaves: Paged<u32>,
    /// For each that has since been cut between leaves: the leaf of each character, by the end of its handle.
    scattered: Paged<[u32; SPAN_CHARS as usize]>,
    recent: Packed,
}

impl LeafOf {
    pub fn len(&self) -> Char {
        self.old + self.recent.len() as Char
    }

    #[inline]
    pub fn get(&self, char: Char) -> u32 {
        if char >= self.old {
            return self.recent.get((char - self.old) as usize);
        }
        match self.leaves[self.spans.of(char)] {
            leaf if leaf < IS_SCATTERED => leaf,
            mark => self.scattered[(mark - IS_SCATTERED) as usize][(char % SPAN_CHARS) as usize],
        }
    }

    /// Adds so many characters.
    pub fn extend(&mut self, count: usize, leaf: u32) {
        self.recent.extend(std::iter::repeat_n(leaf, count));
    }

    /// Moves the characters of one span, which was no more than one in the snapshot either.
    pub fn set(&mut self, Range { start, end }: Range<Char>, leaf: u32) {
        if end > self.old {
            self.recent
                .fill(start.saturating_sub(self.old) as usize..(end - self.old) as usize, leaf);
        }
        if start >= self.old {
            return;
        }
        let (end, span) = (end.min(self.old), self.spans.of(start));
        let earlier = self.leaves[span];
        if self.spans.is_start(start) && (end == self.old || self.spans.is_start(end)) {
            self.leaves[span] = leaf;
            return;
        } else if earlier < IS_SCATTERED {
            self.leaves[span] = IS_SCATTERED + self.scattered.len() as u32;
            self.scattered.push([earlier; _]);
        }
        let leaves = &mut self.scattered[(self.leaves[span] - IS_SCATTERED) as usize];
        (start..end).for_each(|char| leaves[(char % SPAN_CHARS) as usize] = leaf);
    }

    /// Writes the index of a snapshot, given the first character and the leaf of each of its spans.
    pub fn write(&self, spans: &[(Char, u32)], out: &mut Vec<u8>) {
        let mut words = vec![0_u64; self.len().div_ceil(64) as usize];
        spans.iter().for_each(|&(start, _)| words[start as usize / 64] |= 1 << (start % 64));
        let (starts, mut leaves) =
            (Groups::from_words(words.into_iter()), vec![0_u32; spans.len()]);
        spans.iter().for_each(|&(start, leaf)| leaves[starts.of(start)] = leaf);
        self.len().store(out);
        starts.store(out);
        leaves.iter().for_each(|leaf| out.put(&leaf.to_le_bytes()));
    }

    pub fn read(from: &mut Reader) -> Result<Self, Refusal> {
        let (old, spans): (_, Groups) = Storable::load(from)?;
        let leaves = from.take(spans.len() * size_of::<u32>())?.as_chunks().0;
        let leaves = leaves.iter().map(|&bytes| u32::from_le_bytes(bytes)).collect();
        Ok(Self { old, spans, leaves, ..Self::default() })
    }
}
