//! Range-based reconciliation, after Meyer, with the fan-out and the fingerprints of negentropy.
//!
//! Operations are ordered by depth in the graph, which keeps recent ones together and needs no clock.
//! A fingerprint is a sum of ids, so any range costs one subtraction. That is the method's fastest
//! setting, not its safest: a member can grind operations whose ids cancel.

use std::ops::Range;

use tideline_core::Op;

use crate::{
    Party, Turn,
    holding::{Holding, ID_BYTES, Id},
};

const FAN_OUT: usize = 16;
/// A range with fewer operations than this is listed instead of split.
const LISTED_BELOW: usize = 2 * FAN_OUT;

/// A depth, and then the start of an id.
type Place = u64;

pub struct Splitter {
    sorted: Vec<(Place, Op)>,
    /// The sum of the ids before each.
    sums: Vec<u128>,
}

#[derive(Default)]
pub struct Words {
    claims: Vec<(Range<Place>, Claim)>,
    wanted: Vec<Id>,
}

enum Claim {
    Fingerprint(u128),
    List(Vec<Id>),
}

impl Splitter {
    pub fn new(holding: &Holding) -> Self {
        let mut depths = vec![0; holding.operations.last().map_or(0, |last| last.0 as usize + 1)];
        let mut place = |op: Op| {
            let deepest = holding.links(op).iter().map(|link| depths[link.0 as usize]).max();
            depths[op.0 as usize] = deepest.map_or(0, |depth: u64| depth + 1);
            depths[op.0 as usize] << 32 | u64::from(number(&holding.id(op)) as u32)
        };
        let mut sorted = Vec::from_iter(holding.operations.iter().map(|&op| (place(op), op)));
        sorted.sort_unstable();
        let mut sums = vec![0u128];
        for (index, &(_, op)) in sorted.iter().enumerate() {
            sums.push(sums[index].wrapping_add(number(&holding.id(op))));
        }
        Self { sorted, sums }
    }

    fn within(&self, range: &Range<Place>) -> Range<usize> {
        let index = |bound| self.sorted.partition_point(|&(place, _)| place < bound);
        index(range.start)..index(range.end)
    }

    fn operations(&self, range: &Range<Place>) -> impl Iterator<Item = Op> {
        self.sorted[self.within(range)].iter().map(|&(_, op)| op)
    }

    fn fingerprint(&self, range: &Range<Place>) -> u128 {
        let within = self.within(range);
        self.sums[within.end].wrapping_sub(self.sums[within.start])
    }

    fn split(&self, holding: &Holding, range: &Range<Place>) -> Vec<(Range<Place>, Claim)> {
        let within = self.within(range);
        if within.len() < LISTED_BELOW {
            let ids = self.operations(range).map(|op| holding.id(op));
            return vec![(range.clone(), Claim::List(ids.collect()))];
        }
        let bound = |part| match part {
            0 => range.start,
            FAN_OUT => range.end,
            _ => self.sorted[within.start + within.len() * part / FAN_OUT].0,
        };
        let parts = (0..FAN_OUT).map(|part| bound(part)..bound(part + 1));
        parts.map(|part| (part.clone(), Claim::Fingerprint(self.fingerprint(&part)))).collect()
    }
}

impl Party for Splitter {
    type Words = Words;

    fn open(&mut self, holding: &Holding) -> Words {
        Words { claims: self.split(holding, &(0..Place::MAX)), wanted: Vec::new() }
    }

    fn answer(&mut self, holding: &Holding, heard: &Turn<Words>) -> Turn<Words> {
        let mut operations =
            Vec::from_iter(heard.words.wanted.iter().filter_map(|id| holding.find(id)));
        let mut words = Words::default();
        for (range, claim) in &heard.words.claims {
            match claim {
                Claim::Fingerprint(theirs) if *theirs == self.fingerprint(range) => {}
                Claim::Fingerprint(_) => words.claims.extend(self.split(holding, range)),
                Claim::List(theirs) => {
                    let is_lacking = |op: &Op| !theirs.contains(&holding.id(*op));
                    operations.extend(self.operations(range).filter(is_lacking));
                    words.wanted.extend(theirs.iter().filter(|id| holding.find(id).is_none()));
                }
            }
        }
        Turn { operations, words }
    }

    /// A range that begins where the last one ended needs only its end.
    fn bytes(words: &Words) -> usize {
        let (mut bytes, mut end) = (words.wanted.len() * ID_BYTES, 0);
        for (range, claim) in &words.claims {
            let bounds = if std::mem::replace(&mut end, range.end) == range.start { 1 } else { 2 };
            bytes += bounds * size_of::<Place>();
            bytes += match claim {
                Claim::Fingerprint(_) => size_of::<u128>(),
                Claim::List(ids) => ids.len() * ID_BYTES,
            };
        }
        bytes
    }
}

fn number(id: &Id) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|index| id[index]))
}
