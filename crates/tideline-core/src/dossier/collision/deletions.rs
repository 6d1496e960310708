//! Which operations deleted a character, whether they count or not.
//!
//! Each deleted range is filed under the 64-character words at its ragged ends, and under the aligned
//! blocks of words that make up its middle. So filing a range costs the logarithm of its length, and
//! a lookup meets only deletions that touch the word asked about.

use std::ops::Range;

use imbl::OrdMap;

use crate::{Char, Edit, Op, graph::Effect, paged::Paged, ranges::union};

/// One operation's deletion of consecutive characters, or a row of keystrokes that erased them.
#[derive(Clone, Debug)]
pub(super) struct Deletion {
    chars: Range<Char>,
    first: Op,
    manner: Manner,
}

#[derive(Clone, Copy, Debug)]
enum Manner {
    AtOnce,
    Forward,
    Backward,
}

/// A deletion, and the index of the one that was filed in the same place before it.
type Filed = (Deletion, Option<u32>);

#[derive(Clone, Debug, Default)]
pub(super) struct Deletions {
    filed: Paged<Filed>,
    /// For each word, the last deletion of part of it.
    words: Paged<Option<u32>>,
    /// `blocks[k][i]` is the last deletion of all the 2ᵏ words from word `i · 2ᵏ`.
    blocks: Vec<OrdMap<u32, u32>>,
}

impl Deletions {
    pub fn take_in(&mut self, first: Op, effect: &Effect) {
        match effect {
            Effect::Erased { chars, backward } => {
                let manner = if *backward { Manner::Backward } else { Manner::Forward };
                self.file(&Deletion { chars: chars.clone(), first, manner });
            }
            Effect::Edit(Edit::Delete { ranges }) => {
                for chars in union(ranges.iter().cloned()) {
                    self.file(&Deletion { chars, first, manner: Manner::AtOnce });
                }
            }
            _ => {}
        }
    }

    /// Every deletion of any character in one word.
    pub fn in_word(&self, word: u32) -> impl Iterator<Item = &Deletion> {
        let blocks = (0..).zip(&self.blocks).filter_map(move |(k, it)| it.get(&(word >> k)));
        let lasts = blocks.chain(self.words.get(word as usize).into_iter().flatten());
        let at = |index: u32| &self.filed[index as usize];
        let chain = move |&last| std::iter::successors(Some(at(last)), move |it| it.1.map(at));
        lasts.flat_map(chain).map(|(deletion, _)| deletion)
    }

    fn file(&mut self, deletion: &Deletion) {
        let Range { start, end } = deletion.chars;
        let mut word = start / 64;
        while word < end.div_ceil(64) {
            let index = self.filed.len() as u32;
            let earlier = if start <= word * 64 && word < end / 64 {
                let level = word.trailing_zeros().min((end / 64 - word).ilog2()) as usize;
                self.blocks.resize_with(self.blocks.len().max(level + 1), OrdMap::new);
                let block = word >> level;
                word += 1 << level;
                self.blocks[level].insert(block, index)
            } else {
                word += 1;
                self.words.resize(self.words.len().max(word as usize), None);
                self.words[word as usize - 1].replace(index)
            };
            self.filed.push((deletion.clone(), earlier));
        }
    }
}

impl Deletion {
    /// Its operations that delete any of `wanted`, each with those that it deletes.
    pub fn within(&self, wanted: &Range<Char>) -> impl Iterator<Item = (Op, Range<Char>)> {
        let Range { start, end } = self.overlap(wanted);
        let step = if let Manner::AtOnce = self.manner { wanted.len() as u32 } else { 1 };
        let part = move |char| (self.deleter_of(char), char..end.min(char + step));
        (start..end).step_by(step as usize).map(part)
    }

    /// The last of those operations, and all that they delete of `wanted`.
    pub fn last_within(&self, wanted: &Range<Char>) -> Option<(Op, Range<Char>)> {
        let chars = Some(self.overlap(wanted)).filter(|chars| !chars.is_empty())?;
        Some((self.deleter_of(chars.start).max(self.deleter_of(chars.end - 1)), chars))
    }

    fn overlap(&self, wanted: &Range<Char>) -> Range<Char> {
        self.chars.start.max(wanted.start)..self.chars.end.min(wanted.end)
    }

    fn deleter_of(&self, char: Char) -> Op {
        let earlier = match self.manner {
            Manner::AtOnce => 0,
            Manner::Forward => char - self.chars.start,
            Manner::Backward => self.chars.end - 1 - char,
        };
        Op(self.first.0 + earlier)
    }
}
