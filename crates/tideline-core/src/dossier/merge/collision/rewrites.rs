//! Sentences that were written again, in much the same words, by someone who cut the old one.
//!
//! Only a note can tell that from a plain deletion, so without one a colleague who deleted the old
//! sentence would find it back, unmarked. A note that is mistaken costs at most a needless mark.

use std::collections::{BTreeMap, BTreeSet};

use super::{homes::Homes, moves::Clipping};
use crate::limits;

/// A cut of fewer words is a mere correction, unless it ends as a sentence does.
const FEWEST_WORDS: usize = 4;
/// A sentence is compared with so many cuts: those that have its rarest words.
pub(super) const COMPARED: usize = 16;
/// From here on, as in Chinese, a letter may be a word with no space beside it.
pub(super) const FIRST_IDEOGRAPH: char = '\u{2e80}';

/// Cut sentences, by the words in them.
pub(super) struct Concordance<'a> {
    cuts: Vec<(&'a Clipping, Words)>,
    by_word: BTreeMap<u32, Vec<usize>>,
}

/// How many letters a sentence spends on each word, whatever their order or case. A word is known by its hash.
pub(super) struct Words(BTreeMap<u32, usize>);

impl<'a> Concordance<'a> {
    pub fn of(cuts: impl Iterator<Item = &'a Clipping>) -> Self {
        let cuts = cuts.filter(|it| it.chars.len() >= limits::MOVED_CHARS);
        let cuts = cuts.map(|it| (it, Words::of(&it.letters)));
        let cuts = Vec::from_iter(
            cuts.filter(|(cut, words)| cut.is_finished() || words.0.len() >= FEWEST_WORDS),
        );
        let mut by_word = BTreeMap::<_, Vec<_>>::new();
        for (index, (_, words)) in cuts.iter().enumerate() {
            words.0.keys().for_each(|it| by_word.entry(*it).or_default().push(index));
        }
        Self { cuts, by_word }
    }

    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty()
    }

    pub fn cuts(&self) -> impl Iterator<Item = &'a Clipping> {
        self.cuts.iter().map(|it| it.0)
    }

    /// The cut that a sentence is most like, if the words that they share are over half of each. Many
    /// clauses begin alike, so of one that is still being typed they must be three quarters.
    pub fn original_of(
        &self,
        sentence: &Clipping,
        is_finished: bool,
        homes: &Homes,
    ) -> Option<&'a Clipping> {
        let likeness = |it: &(usize, &Clipping)| (it.0, homes.are_one(it.1.op, sentence.op));
        let (percent, cut) = self.compared_with(sentence).max_by_key(likeness)?;
        (percent > if is_finished { 50 } else { 75 }).then_some(cut)
    }

    /// The cuts that a finished sentence could be a rewording of.
    pub fn all_like(&self, sentence: &Clipping) -> impl Iterator<Item = &'a Clipping> {
        self.compared_with(sentence).filter(|it| it.0 > 50).map(|it| it.1)
    }

    /// The cuts that have the rarest words of a sentence, each once, after the percentage that they share.
    fn compared_with(&self, sentence: &Clipping) -> impl Iterator<Item = (usize, &'a Clipping)> {
        let (words, mut seen) = (Words::of(&sentence.letters), BTreeSet::new());
        let mut lists = Vec::from_iter(words.0.keys().filter_map(|it| self.by_word.get(it)));
        lists.sort_by_key(|it| it.len());
        let compared = lists.into_iter().flatten().filter(move |&&it| seen.insert(it));
        let compared = compared.take(COMPARED).map(|&index| &self.cuts[index]);
        compared.map(move |(cut, old)| (old.percent_shared(&words), *cut))
    }
}

impl Words {
    pub fn of(letters: &[char]) -> Self {
        let is_joining = |it: &char| it.is_alphanumeric() && *it < FIRST_IDEOGRAPH;
        let words = letters.chunk_by(|one, next| is_joining(one) && is_joining(next));
        let mut counts = BTreeMap::new();
        for word in words.filter(|it| it[0].is_alphanumeric()) {
            let small = word.iter().flat_map(|it| it.to_lowercase());
            *counts.entry(hash(small.map(u32::from))).or_default() += word.len();
        }
        Self(counts)
    }

    /// What a sentence is filed under: all its words together, and the weightiest of them up to half of
    /// its letters. Any sentence that shares over half of those must have one of these words.
    pub fn keys(&self) -> impl Iterator<Item = u32> {
        let mut words = Vec::from_iter(self.0.iter().map(|(&word, &count)| (count, word)));
        words.sort_unstable();
        let (all, mut taken) = (self.0.values().sum::<usize>(), 0);
        let weightiest = words.into_iter().rev().take_while(move |(count, _)| {
            taken += count;
            2 * (taken - count) < all
        });
        weightiest.map(|it| it.1).chain([hash(self.0.keys().copied())])
    }

    /// What a sentence like this one may be filed under, the surest first.
    pub fn possible_keys(&self) -> impl Iterator<Item = u32> {
        [hash(self.0.keys().copied())].into_iter().chain(self.0.keys().copied())
    }

    /// How much of the longer of two sentences is in words that both have.
    pub fn percent_shared(&self, other: &Self) -> usize {
        let shared = other.0.iter().filter_map(|(word, count)| Some(self.0.get(word)?.min(count)));
        let [one, other] = [self, other].map(|it| it.0.values().sum::<usize>());
        100 * shared.sum::<usize>() / one.max(other).max(1)
    }
}

/// FNV-1a, taking a number at a time.
fn hash(numbers: impl Iterator<Item = u32>) -> u32 {
    numbers.fold(0x811c_9dc5, |hash, it| (hash ^ it).wrapping_mul(0x0100_0193))
}
