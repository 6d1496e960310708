//! A rateless invertible Bloom lookup table, after Yang, Gilad and Alizadeh.
//!
//! The dialler streams symbols until the other side can decode; that side sends what the dialler lacks,
//! and asks for the rest. Two things flatter the method here. The stream stops at once, where a real
//! one runs on for a round trip. And the symbols are prepared in advance, which needs a checksum that
//! everyone knows, so that a member could craft operations that stop it from ever decoding.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use testbed::worked;

use crate::{
    Tally,
    holding::{Holding, ID_BYTES, Id},
};

/// Enough for a difference of about 90,000.
const PREPARED_SYMBOLS: usize = 1 << 17;
/// A sum of ids, a checksum, and a count as its distance from the expected one.
const SYMBOL_BYTES: usize = ID_BYTES + size_of::<u64>() + 1;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Symbol {
    sum: Id,
    checksum: u64,
    count: i32,
}

impl Symbol {
    fn of(id: Id, count: i32) -> Self {
        let hash = *blake3::hash(&id).as_bytes();
        Self { sum: id, checksum: u64::from_le_bytes(std::array::from_fn(|at| hash[at])), count }
    }

    fn add(&mut self, other: &Self, sign: i32) {
        self.sum.iter_mut().zip(other.sum).for_each(|(byte, other)| *byte ^= other);
        self.checksum ^= other.checksum;
        self.count += sign * other.count;
    }

    fn is_one_id(&self) -> bool {
        self.count.abs() == 1 && *self == Self::of(self.sum, self.count)
    }

    /// The symbols that one id is part of: the first, and the i-th with a chance of 1 / (1 + i/2).
    fn indices(&self) -> impl Iterator<Item = usize> + use<> {
        let mut state = self.checksum | 1;
        std::iter::successors(Some(0), move |&index: &usize| {
            state = state.wrapping_mul(0xda94_2042_e4dd_58b5);
            let uniform = (state as f64 + 1.0) / 2f64.powi(64);
            let gap = (index as f64 + 1.5) * (uniform.sqrt().recip() - 1.0);
            Some(index.saturating_add(gap.ceil().max(1.0) as usize))
        })
        .take_while(|&index| index < PREPARED_SYMBOLS)
    }
}

pub fn reconcile(sides: &mut [Holding; 2], tally: &mut Tally) -> Result<()> {
    let [theirs, ours] = worked(&mut tally.preparation, || sides.each_ref().map(encode));
    worked(&mut tally.work, || {
        let (streamed, found) = decode(&theirs, ours).context("the prepared symbols ran out")?;
        for (holder, count) in [(0, 1), (1, -1)] {
            let ids = found.iter().filter(|(_, found)| **found == count).map(|(id, _)| id);
            let operations = Vec::from_iter(ids.filter_map(|id| sides[holder].find(id)));
            sides[1 - holder].receive(&operations);
        }
        tally.bytes = streamed * SYMBOL_BYTES + sides[1].received * ID_BYTES;
        tally.flights = 3;
        Ok(())
    })
}

fn encode(holding: &Holding) -> Vec<Symbol> {
    let mut symbols = vec![Symbol::default(); PREPARED_SYMBOLS];
    for &op in &holding.operations {
        let one = Symbol::of(holding.id(op), 1);
        one.indices().for_each(|index| symbols[index].add(&one, 1));
    }
    symbols
}

/// Says how many of their symbols it read, and what only they hold (1) or only we do (-1).
fn decode(theirs: &[Symbol], ours: Vec<Symbol>) -> Option<(usize, BTreeMap<Id, i32>)> {
    let mut difference =
        Vec::from_iter(ours.into_iter().map(|symbol| Symbol { count: -symbol.count, ..symbol }));
    let mut found = BTreeMap::new();
    for (last, symbol) in theirs.iter().enumerate() {
        difference[last].add(symbol, 1);
        let mut changed = vec![last];
        while let Some(index) = changed.pop() {
            let one = difference[index];
            if one.is_one_id() {
                found.insert(one.sum, one.count);
                one.indices().for_each(|index| difference[index].add(&one, -1));
                changed.extend(one.indices().take_while(|&index| index <= last));
            }
        }
        if difference[0] == Symbol::default() {
            return Some((last + 1, found));
        }
    }
    None
}
