//! Four ways to find what a peer lacks that Tideline does not use. `journal/reconciliation.md` sets
//! them beside author tips.
//!
//! Each works on the real ids and links of a [`Case`], and ends with both sides holding everything.
//! What is counted is the cost of finding the difference: the operations themselves travel free, since
//! they would go in the same packs whichever way they were found.

mod bloom;
mod heads;
mod holding;
mod ranges;
mod rateless;

use std::time::Duration;

use anyhow::{Result, ensure};
use holding::Holding;
use testbed::{Case, worked};
use tideline_core::Op;

/// A way to reconcile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Ask for each unknown head, then for its unknown links, and so on.
    HeadByHead,
    /// Send a Bloom filter of everything, and mend false positives head by head.
    BloomNeverMet,
    /// The same, of only what is new since a meeting just before the difference began.
    BloomHavingMet,
    /// Compare fingerprints of ranges, and split those that differ.
    Ranges,
    /// Stream the symbols of a rateless invertible Bloom lookup table.
    Rateless,
}

/// What a reconciliation took, on both sides together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// One-way trips until both held everything.
    pub flights: u32,
    /// All bytes but those of operations.
    pub bytes: usize,
    /// Processor time.
    pub work: Duration,
    /// More of it, for indexes that a peer could instead keep up to date in memory.
    pub preparation: Duration,
}

impl Method {
    /// Every one.
    pub const ALL: [Self; 5] =
        [Self::HeadByHead, Self::BloomNeverMet, Self::BloomHavingMet, Self::Ranges, Self::Rateless];

    /// Reconciles the two sides of a case, and checks that each got exactly what it lacked.
    pub fn reconcile(self, case: &Case) -> Result<Tally> {
        let mut tally = Tally::default();
        let hold = |side| Holding::new(case.world.graph(), side);
        let mut sides = worked(&mut tally.preparation, || case.sides.each_ref().map(hold));
        match self {
            Self::HeadByHead => converse(&mut sides, |_| heads::Walker::default(), &mut tally),
            Self::BloomNeverMet | Self::BloomHavingMet => {
                let since = (self == Self::BloomHavingMet).then_some(&case.shared);
                converse(&mut sides, |_| bloom::Sifter::new(since), &mut tally)
            }
            Self::Ranges => converse(&mut sides, ranges::Splitter::new, &mut tally),
            Self::Rateless => rateless::reconcile(&mut sides, &mut tally)?,
        }
        let received: usize = sides.iter().map(|side| side.received).sum();
        ensure!(sides.iter().all(Holding::is_whole), "{self:?} left something out");
        ensure!(received == case.difference(), "{self:?} sent something twice");
        Ok(tally)
    }
}

/// One side of a conversation in turns.
trait Party {
    type Words;

    /// The first thing said.
    fn open(&mut self, holding: &Holding) -> Self::Words;

    /// Answers a turn, whose operations are already held.
    fn answer(&mut self, holding: &Holding, heard: &Turn<Self::Words>) -> Turn<Self::Words>;

    /// The length of some words on the wire, which is zero if there is nothing to say.
    fn bytes(words: &Self::Words) -> usize;
}

struct Turn<Words> {
    operations: Vec<Op>,
    words: Words,
}

fn converse<P: Party>(sides: &mut [Holding; 2], party: impl Fn(&Holding) -> P, tally: &mut Tally) {
    let mut parties = worked(&mut tally.preparation, || sides.each_ref().map(party));
    worked(&mut tally.work, || {
        let mut turn = Turn { operations: Vec::new(), words: parties[0].open(&sides[0]) };
        while P::bytes(&turn.words) + turn.operations.len() > 0
            && !sides.iter().all(Holding::is_whole)
        {
            tally.bytes += P::bytes(&turn.words);
            tally.flights += 1;
            let listener = tally.flights as usize % 2;
            sides[listener].receive(&turn.operations);
            turn = parties[listener].answer(&sides[listener], &turn);
        }
    });
}
