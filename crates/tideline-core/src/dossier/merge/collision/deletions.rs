//! Which operations deleted a character, whether they count or not.
//!
//! Each deleted range is filed under the 64-character words at its ragged ends, and under the aligned
//! blocks of words that make up its middle. So filing a range costs the logarithm of its length, and
//! a lookup meets only deletions that touch the word asked about. The range itself is kept once, with
//! one small number for each of those places, since its author's quota charges it only once.

use std::{collections::BTreeMap, ops::Range};

use imbl::OrdMap;

use super::reader::Reader as SentenceReader;
use crate::{
    Char, Dossier, Edit, Op, Refusal,
    archive::Archive,
    codec::{Put, Reader},
    graph::Effect,
    limits,
    paged::Paged,
    ranges::union,
    storable::{Storable, store_fields},
};

/// One operation's deletion of consecutive characters, or a row of keystrokes that erased them.
#[derive(Clone, Debug)]
pub(in crate::dossier) struct Deletion {
    chars: Range<Char>,
    first: Op,
    manner: Manner,
}

/// Whether one operation changed some characters, or one keystroke each from either end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    AtOnce,
    Forward,
    Backward,
}

/// Where a deletion is filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// Part of this word.
    Word(u32),
    /// All the 2ᵏ words from word `index · 2ᵏ`, where k is the level.
    Block { level: usize, index: u32 },
}

/// The deletions that are filed in one place, known by the index of the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::dossier) struct Chain(Place, u32);

/// A deletion, and for each of its places how far back the one before it there is, or zero for none.
type Filed = (Deletion, Vec<u32>);

#[derive(Clone, Debug, Default)]
pub(super) struct Deletions {
    /// A snapshot has these apart from the other fields.
    pub filed: Archive<Filed>,
    /// For each word, the last deletion of part of it.
    words: Paged<Option<u32>>,
    /// `blocks[k][i]` is the last deletion of all the 2ᵏ words from word `i · 2ᵏ`.
    blocks: Vec<OrdMap<u32, u32>>,
}

store_fields!(Deletions { words, blocks; filed });
store_fields!(Deletion { chars, first, manner });

impl Storable for Manner {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_byte(*self as u8);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok([Self::AtOnce, Self::Forward, Self::Backward][usize::from(from.byte()?)])
    }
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

    /// The chains of deletions of part of a word, for the words of some characters. Each comes with
    /// those of the characters that it is filed under.
    pub fn in_words(&self, chars: Range<Char>) -> impl Iterator<Item = (Chain, Range<Char>)> {
        (chars.start / 64..chars.end.div_ceil(64)).filter_map(move |word| {
            let last = (*self.words.get(word as usize)?)?;
            Some((
                Chain(Place::Word(word), last),
                chars.start.max(word * 64)..chars.end.min((word + 1) * 64),
            ))
        })
    }

    /// The same for deletions of whole blocks.
    pub fn in_blocks(&self, chars: Range<Char>) -> impl Iterator<Item = (Chain, Range<Char>)> {
        let Range { start, end } = chars;
        (6..).zip(&self.blocks).flat_map(move |(shift, blocks)| {
            (start >> shift..=(end - 1) >> shift).filter_map(move |block| {
                let chain =
                    Chain(Place::Block { level: shift - 6, index: block }, *blocks.get(&block)?);
                Some((chain, start.max(block << shift)..end.min((block + 1) << shift)))
            })
        })
    }

    /// The deletions of a chain, the latest first.
    pub fn chain(&self, Chain(place, last): Chain) -> impl Iterator<Item = &Deletion> {
        let earlier = move |&index: &u32| {
            let (deletion, distances) = &self.filed[index as usize];
            let (_, &distance) = deletion.places().zip(distances).find(|it| it.0 == place)?;
            (distance > 0).then(|| index - distance)
        };
        std::iter::successors(Some(last), earlier).map(|index| &self.filed[index as usize].0)
    }

    fn file(&mut self, deletion: &Deletion) {
        let last = self.filed.len() as u32;
        let earlier = deletion.places().map(|place| match place {
            Place::Word(word) => {
                self.words.resize(self.words.len().max(word as usize + 1), None);
                self.words[word as usize].replace(last)
            }
            Place::Block { level, index } => {
                self.blocks.resize_with(self.blocks.len().max(level + 1), OrdMap::new);
                self.blocks[level].insert(index, last)
            }
        });
        let distances = earlier.map(|it| it.map_or(0, |index| last - index)).collect();
        self.filed.push((deletion.clone(), distances));
        self.filed.compact();
    }
}

impl Dossier {
    /// The chains that hold every deletion of a character.
    pub(in crate::dossier) fn chains_at(&self, char: Char) -> impl Iterator<Item = Chain> {
        let index = &self.collision_index.deletions;
        index.in_words(char..char + 1).chain(index.in_blocks(char..char + 1)).map(|it| it.0)
    }

    pub(in crate::dossier) fn deletions_in(&self, chain: Chain) -> impl Iterator<Item = &Deletion> {
        self.collision_index.deletions.chain(chain)
    }

    /// A function that finds the operations which deleted any of some characters. Of a row of keystrokes
    /// it gives the first and the last.
    pub(in crate::dossier) fn deleters_of(&self) -> impl FnMut(Range<Char>) -> Vec<Op> {
        let (index, mut reader) = (&self.collision_index.deletions, SentenceReader::unlimited());
        move |chars| {
            let mut ops = Vec::new();
            let mut add = |deletion: &Deletion| {
                if let Some((part, ..)) = deletion.within(&chars) {
                    ops.extend([part.start, part.end - 1].map(|it| deletion.deleter_of(it)));
                }
            };
            index.in_words(chars.clone()).flat_map(|it| index.chain(it.0)).for_each(&mut add);
            for (chain, _) in index.in_blocks(chars.clone()) {
                reader.condense(self, chain).iter().flat_map(|it| it.iter()).for_each(&mut add);
            }
            ops
        }
    }

    /// A function that finds the counted deletions of one character, unless they are too many to compare.
    /// It looks each character up only once, since a flood of deletions makes that slow.
    pub(in crate::dossier) fn counted_deletions_of(&self) -> impl FnMut(Char) -> Option<Vec<Op>> {
        let (mut deleters_of, mut known) = (self.deleters_of(), BTreeMap::new());
        move |char| {
            let find = || {
                let mut deletions = deleters_of(char..char + 1);
                deletions.retain(|&it| self.verdicts.counts(&self.graph, it));
                deletions.sort_unstable();
                deletions.dedup();
                (deletions.len() <= limits::SIDES).then_some(deletions)
            };
            known.entry(char).or_insert_with(find).clone()
        }
    }
}

impl Deletion {
    pub fn first(&self) -> Op {
        self.first
    }

    pub fn operations(&self) -> u32 {
        if self.manner == Manner::AtOnce { 1 } else { self.chars.len() as u32 }
    }

    /// What some of its operations delete, which are counted from its first.
    pub fn by(&self, ops: Range<u32>) -> Range<Char> {
        match self.manner {
            Manner::AtOnce => self.chars.clone(),
            Manner::Forward => self.chars.start + ops.start..self.chars.start + ops.end,
            Manner::Backward => self.chars.end - ops.end..self.chars.end - ops.start,
        }
    }

    /// What it deletes of `wanted`, in what manner, and the first operation that deletes any of that.
    pub(super) fn within(&self, wanted: &Range<Char>) -> Option<(Range<Char>, Manner, Op)> {
        let chars = self.chars.start.max(wanted.start)..self.chars.end.min(wanted.end);
        let first = || self.deleter_of(chars.start).min(self.deleter_of(chars.end - 1));
        (!chars.is_empty()).then(|| (chars.clone(), self.manner, first()))
    }

    fn places(&self) -> impl Iterator<Item = Place> {
        let Range { start, end } = self.chars;
        let mut next = start / 64;
        std::iter::from_fn(move || {
            let word = Some(next).filter(|&it| it < end.div_ceil(64))?;
            if word * 64 < start || word >= end / 64 {
                next += 1;
                return Some(Place::Word(word));
            }
            let level = word.trailing_zeros().min((end / 64 - word).ilog2()) as usize;
            next += 1 << level;
            Some(Place::Block { level, index: word >> level })
        })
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
