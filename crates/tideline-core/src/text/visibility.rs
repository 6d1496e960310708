//! Which characters should be shown: those whose insertion counts, and which no counted deletion
//! names. This knows nothing of their order, so deleting a range costs the same however it has been
//! fragmented since.

use std::ops::Range;

use imbl::{OrdMap, OrdSet, ordmap};

use super::counters::Counters;
use crate::{
    Char, Edit, Op,
    bits::{Bits, masks, stretches},
    graph::Effect,
    storable::store_fields,
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Visibility {
    inserted: Bits,
    /// Characters deleted one by one, or at the ragged ends of a range.
    deleted: Bits,
    /// How many more times than once each of those was, by word.
    deleted_again: OrdMap<u32, Counters>,
    /// The middles of ranges, as counts on aligned blocks: `blocks[k][i]` is for the 2ᵏ words from
    /// word `i · 2ᵏ`. A range touches two blocks a level at most.
    blocks: Vec<OrdMap<u32, u32>>,
    /// The acceptances of suggestions whose text is hidden as a second copy. Each counts as a deletion.
    spare: OrdSet<Op>,
    /// Where [`Visibility::word`] may have changed since [`Visibility::take_touched`].
    touched: Vec<Range<u32>>,
}

store_fields!(Visibility { inserted, deleted, deleted_again, blocks, spare; touched });

impl Visibility {
    /// Records that operations with this effect now count, or no longer do.
    pub fn set(&mut self, effect: &Effect, counts: bool) {
        match effect {
            Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
                self.inserted.fill(chars.clone(), counts);
                self.touch(chars.start / 64..chars.end.div_ceil(64));
            }
            Effect::Erased { chars, .. } => {
                masks(chars.clone()).for_each(|(word, mask)| self.delete_bits(word, mask, counts));
            }
            Effect::Edit(Edit::Delete { ranges }) => {
                for range in ranges {
                    self.delete(range, counts);
                }
            }
            Effect::NewDocument { .. } | Effect::Edit(_) | Effect::Permission { .. } => {}
        }
    }

    /// Records whether the characters that an acceptance inserted are a second copy.
    pub fn set_spare(&mut self, op: Op, chars: impl Iterator<Item = Range<Char>>, is_spare: bool) {
        let was_spare = if is_spare { self.spare.insert(op) } else { self.spare.remove(&op) };
        if was_spare.is_some() != is_spare {
            chars.for_each(|it| self.delete(&it, is_spare));
        }
    }

    /// Whether the insertion of a character counts, deleted or not.
    pub fn is_inserted(&self, char: Char) -> bool {
        self.inserted.contains(char)
    }

    /// How many characters have insertions that count.
    pub fn inserted_count(&self) -> usize {
        self.inserted.count()
    }

    /// Those of up to 64 characters whose insertions count.
    pub fn inserted_among(&self, chars: Range<Char>) -> impl Iterator<Item = Range<Char>> + use<> {
        stretches(self.inserted.window(chars.start, chars.len() as u32), chars.start)
    }

    /// Which of the 64 characters from `word · 64` should be shown.
    pub fn word(&self, word: u32) -> u64 {
        self.word_with(word, 0)
    }

    /// The characters of a word whose insertions count, deleted or not.
    pub fn inserted_word(&self, word: u32) -> u64 {
        self.inserted.word(word)
    }

    /// As [`Visibility::word`], if the insertion of the characters in `also_inserted` counted too.
    pub fn word_with(&self, word: u32, also_inserted: u64) -> u64 {
        let mut levels = self.blocks.iter().enumerate();
        let in_block = levels.any(|(level, blocks)| blocks.contains_key(&(word >> level)));
        if in_block {
            0
        } else {
            (self.inserted.word(word) | also_inserted) & !self.deleted.word(word)
        }
    }

    /// The words that may have changed since the last call, each once, in order.
    pub fn take_touched(&mut self) -> impl Iterator<Item = u32> + use<> {
        let mut touched = std::mem::take(&mut self.touched);
        touched.sort_unstable_by_key(|words| words.start);
        let mut done = 0;
        touched.into_iter().flat_map(move |words| {
            let start = words.start.max(done);
            done = done.max(words.end);
            start..words.end
        })
    }

    /// Those of the first so many characters that should be shown.
    pub fn shown_among(&self, chars: u32) -> Bits {
        Bits::from_words((0..chars.div_ceil(64)).map(|word| self.word(word)))
    }

    fn delete(&mut self, chars: &Range<Char>, counts: bool) {
        let mut start = chars.start.div_ceil(64);
        let end = chars.end / 64;
        // The whole words go into blocks, and what is left at each end into bits.
        let middle_start = (start * 64).min(chars.end);
        let middle = middle_start..(end * 64).max(middle_start);
        for (word, mask) in masks(chars.start..middle.start).chain(masks(middle.end..chars.end)) {
            self.delete_bits(word, mask, counts);
        }
        while start < end {
            let level = start.trailing_zeros().min((end - start).ilog2()) as usize;
            if self.blocks.len() <= level {
                self.blocks.resize_with(level + 1, OrdMap::new);
            }
            let words = start..start + (1 << level);
            let deletions = adjust(&mut self.blocks[level], start >> level, counts);
            let is_first_or_last = deletions == if counts { 1 } else { 0 };
            if is_first_or_last {
                self.touch(words.clone());
            }
            start = words.end;
        }
    }

    fn delete_bits(&mut self, word: u32, mask: u64, counts: bool) {
        let again = if counts {
            mask & self.deleted.word(word)
        } else {
            mask & self.deleted_again.get(&word).map_or(0, Counters::positive)
        };
        if again != 0 {
            let counters = self.deleted_again.entry(word).or_default();
            if counts {
                counters.raise(again)
            } else {
                counters.lower(again)
            }
            if counters.positive() == 0 {
                self.deleted_again.remove(&word);
            }
        }
        let flipping = mask & !again;
        if flipping != 0 {
            *self.deleted.word_mut(word) ^= flipping;
            self.touch(word..word + 1);
        }
    }

    fn touch(&mut self, words: Range<u32>) {
        match self.touched.last_mut() {
            Some(last) if (last.start..=last.end).contains(&words.start) => {
                last.end = last.end.max(words.end)
            }
            _ => self.touched.push(words),
        }
    }
}

/// Counts up or down, keeping no zeros, and returns the new count.
fn adjust(counts: &mut OrdMap<u32, u32>, key: u32, up: bool) -> u32 {
    match (counts.entry(key), up) {
        (entry, true) => *entry.and_modify(|count| *count += 1).or_insert(1),
        (ordmap::Entry::Occupied(mut entry), false) if *entry.get() > 1 => {
            *entry.get_mut() -= 1;
            *entry.get()
        }
        (_, false) => {
            counts.remove(&key);
            0
        }
    }
}
