//! Bit sets over dense indexes.

use std::ops::Range;

use crate::{
    Refusal,
    codec::{Put, Reader},
    paged::Paged,
    storable::{Storable, store_fields},
};

/// A growable set of indexes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bits(Paged<u64>);

store_fields!(Bits { 0 });

impl Bits {
    pub fn from_words(words: impl Iterator<Item = u64>) -> Self {
        Self(words.collect())
    }

    pub fn contains(&self, index: u32) -> bool {
        self.word(index / 64) >> (index % 64) & 1 == 1
    }

    pub fn count(&self) -> usize {
        (0..self.0.len() as u32).map(|it| self.word(it).count_ones() as usize).sum()
    }

    /// Adds `index`, and says whether it is new.
    pub fn insert(&mut self, index: u32) -> bool {
        let is_new = !self.contains(index);
        *self.word_mut(index / 64) |= 1 << (index % 64);
        is_new
    }

    pub fn fill(&mut self, range: Range<u32>, present: bool) {
        for (word, mask) in masks(range) {
            let bits = self.word_mut(word);
            *bits = if present { *bits | mask } else { *bits & !mask };
        }
    }

    /// The `length` bits from `start`, lowest first. `length` is 1 to 64.
    #[inline]
    pub fn window(&self, start: u32, length: u32) -> u64 {
        let pair = u128::from(self.word(start / 64 + 1)) << 64 | u128::from(self.word(start / 64));
        (pair >> (start % 64)) as u64 & low_bits(length)
    }

    #[inline]
    pub fn word(&self, word: u32) -> u64 {
        self.0.get(word as usize).copied().unwrap_or(0)
    }

    pub fn word_mut(&mut self, word: u32) -> &mut u64 {
        if self.0.len() <= word as usize {
            self.0.resize(word as usize + 1, 0);
        }
        &mut self.0[word as usize]
    }
}

/// A word with its lowest `count` bits set.
#[inline]
pub(crate) fn low_bits(count: u32) -> u64 {
    !u64::MAX.unbounded_shl(count)
}

/// Each word that `range` touches, with the bits that it covers there.
pub(crate) fn masks(range: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    (range.start / 64..range.end.div_ceil(64)).map(move |word| {
        let below = |index: u32| low_bits(index.saturating_sub(word * 64));
        (word, below(range.end) & !below(range.start))
    })
}

/// The stretches of set bits in `word`, as indexes counted from `base`.
#[inline]
pub(crate) fn stretches(mut word: u64, base: u32) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let start = (word != 0).then(|| word.trailing_zeros())?;
        let end = start + (word >> start).trailing_ones();
        word &= !low_bits(end);
        Some(base + start..base + end)
    })
}

/// Cuts the indexes into consecutive groups, and finds the group of an index in constant time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Groups {
    words: Paged<Word>,
    count: u32,
}

/// What is known of 64 indexes. Padding would make it a third larger.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Word {
    /// Those that start a group.
    starts: u64,
    /// How many groups start before them.
    before: u32,
}

impl Groups {
    /// The groups that start at the set bits of some words.
    pub fn from_words(words: impl Iterator<Item = u64>) -> Self {
        let mut count = 0;
        let counted = words.map(|starts| {
            count += starts.count_ones();
            Word { starts, before: count - starts.count_ones() }
        });
        Self { words: counted.collect(), count }
    }

    /// Starts a group at `index`, which is beyond every earlier start.
    pub fn start(&mut self, index: u32) {
        let word = index as usize / 64;
        while self.words.len() <= word {
            self.words.push(Word { starts: 0, before: self.count });
        }
        self.words[word].starts |= 1 << (index % 64);
        self.count += 1;
    }

    /// How many groups there are.
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether a group starts at `index`.
    pub fn is_start(&self, index: u32) -> bool {
        let word = self.words.get(index as usize / 64);
        word.is_some_and(|it| it.starts >> (index % 64) & 1 == 1)
    }

    /// The last group that starts at or before `index`.
    #[inline]
    pub fn of(&self, index: u32) -> usize {
        self.starting_before(index + 1) as usize - 1
    }

    /// Forgets the groups that start at or after `index`, and says how many are left.
    pub fn truncate(&mut self, index: u32) -> usize {
        self.count = self.starting_before(index);
        self.words.truncate(index as usize / 64 + 1);
        if self.words.len() > index as usize / 64 {
            self.words[index as usize / 64].starts &= low_bits(index % 64);
        }
        self.count as usize
    }

    #[inline]
    fn starting_before(&self, index: u32) -> u32 {
        self.words.get(index as usize / 64).map_or(self.count, |&Word { starts, before }| {
            before + (starts & low_bits(index % 64)).count_ones()
        })
    }
}

/// Only the bits are stored, up to the last start.
impl Storable for Groups {
    fn store(&self, out: &mut Vec<u8>) {
        let empty = self.words.iter().rev().take_while(|it| it.starts == 0).count();
        out.put_count(self.words.len() - empty);
        self.words
            .range(0..self.words.len() - empty)
            .for_each(|&Word { starts, .. }| starts.store(out));
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        let length = from.number()? as usize * size_of::<u64>();
        Ok(Self::from_words(
            from.take(length)?.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)),
        ))
    }
}

/// The groups that start at these indexes, which ascend.
impl FromIterator<u32> for Groups {
    fn from_iter<I: IntoIterator<Item = u32>>(starts: I) -> Self {
        let (mut words, mut count) = (Paged::default(), 0);
        let (mut word, mut word_end) = (Word { starts: 0, before: 0 }, 64);
        starts.into_iter().for_each(|index| {
            while u64::from(index) >= word_end {
                words.push(std::mem::replace(&mut word, Word { starts: 0, before: count }));
                word_end += 64;
            }
            word.starts |= 1 << (index % 64);
            count += 1;
        });
        words.push(word);
        Self { words, count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_reads_across_words() {
        let mut bits = Bits::default();
        bits.fill(60..70, true);
        bits.fill(63..65, false);
        assert_eq!(stretches(bits.window(58, 64), 58).collect::<Vec<_>>(), [60..63, 65..70]);
    }

    #[test]
    fn groups_can_be_cut_back_and_regrown() {
        let mut groups = Groups::default();
        for index in [0, 5, 64, 300] {
            groups.start(index);
        }
        assert_eq!([4, 5, 63, 64, 299, 9000].map(|index| groups.of(index)), [0, 1, 1, 2, 2, 3]);
        assert_eq!(groups.truncate(64), 2);
        groups.start(70);
        assert_eq!([69, 70, 300].map(|index| groups.of(index)), [1, 2, 2]);
    }
}
