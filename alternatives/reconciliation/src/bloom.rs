//! A Bloom filter beside the heads, after Kleppmann and Howard, and as Automerge does it.

use std::collections::HashSet;

use tideline_core::{Op, graph::Cut};

use crate::{
    Party, Turn,
    heads::{self, Walker},
    holding::{Holding, Id},
};

/// These give one false positive in a hundred.
const BITS_AN_ITEM: usize = 10;
const PROBES: u64 = 7;

pub struct Sifter<'a> {
    /// What both are known to hold.
    since: Option<&'a Cut>,
    walker: Walker,
    has_spoken: bool,
    sent: HashSet<Op>,
}

pub struct Words {
    walk: heads::Words,
    filter: Option<Filter>,
}

impl<'a> Sifter<'a> {
    pub fn new(since: Option<&'a Cut>) -> Self {
        Self { since, walker: Walker::default(), has_spoken: false, sent: HashSet::new() }
    }

    fn candidates(&self, holding: &Holding) -> Vec<Op> {
        self.since.map_or_else(|| holding.operations.clone(), |since| holding.since(since))
    }

    fn filter(&mut self, holding: &Holding) -> Option<Filter> {
        let has_spoken = std::mem::replace(&mut self.has_spoken, true);
        (!has_spoken).then(|| Filter::of(holding, &self.candidates(holding)))
    }

    /// What is not in their filter, and whatever follows that, which hides most false positives.
    fn sift(&self, holding: &Holding, theirs: &Filter) -> HashSet<Op> {
        let mut lacking = HashSet::new();
        for op in self.candidates(holding) {
            let follows = || holding.links(op).iter().any(|link| lacking.contains(link));
            if !theirs.may_hold(&holding.id(op)) || (!lacking.is_empty() && follows()) {
                lacking.insert(op);
            }
        }
        lacking
    }
}

impl Party for Sifter<'_> {
    type Words = Words;

    fn open(&mut self, holding: &Holding) -> Words {
        Words { walk: self.walker.open(holding), filter: self.filter(holding) }
    }

    fn answer(&mut self, holding: &Holding, heard: &Turn<Words>) -> Turn<Words> {
        let Turn { mut operations, words: walk } =
            self.walker.walk(holding, &heard.operations, &heard.words.walk);
        operations.extend(heard.words.filter.iter().flat_map(|theirs| self.sift(holding, theirs)));
        operations.retain(|&op| self.sent.insert(op));
        Turn { operations, words: Words { walk, filter: self.filter(holding) } }
    }

    fn bytes(words: &Words) -> usize {
        Walker::bytes(&words.walk) + words.filter.as_ref().map_or(0, |filter| filter.0.len())
    }
}

struct Filter(Vec<u8>);

impl Filter {
    fn of(holding: &Holding, operations: &[Op]) -> Self {
        let mut filter = Self(vec![0; operations.len() * BITS_AN_ITEM / 8 + 1]);
        for &op in operations {
            filter.bits(&holding.id(op)).for_each(|bit| filter.0[bit / 8] |= 1 << (bit % 8));
        }
        filter
    }

    fn may_hold(&self, id: &Id) -> bool {
        self.bits(id).all(|bit| self.0[bit / 8] >> (bit % 8) & 1 == 1)
    }

    /// An id is a hash already, so two words of it serve for all the probes.
    fn bits(&self, id: &Id) -> impl Iterator<Item = usize> + use<> {
        let word = |start: usize| u64::from_le_bytes(std::array::from_fn(|at| id[start + at]));
        let (first, step, length) = (word(0), word(8), self.0.len() as u128 * 8);
        let spots = (0..PROBES).map(move |probe| first.wrapping_add(probe.wrapping_mul(step)));
        spots.map(move |spot| ((u128::from(spot) * length) >> 64) as usize)
    }
}
