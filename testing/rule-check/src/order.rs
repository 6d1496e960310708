//! Rank and height.
//!
//! The check does not compute them. It lets seats and charters stand in any order that agrees with
//! the graph, which covers every id that could be ground and any number of operations that serve
//! only to add depth or height. The real orders are needed just to write a counterexample down.

use tideline_model::graph::Index;

use crate::{
    circuit::{Bit, Circuit},
    history::{Operation, UnknownHistory},
};

/// An unknown order of charters, in which each is later than those in its past.
pub(crate) struct CharterOrder {
    /// At `[x][y]`, for each `y` listed before `x`, whether `x` is the later.
    is_later: Vec<Vec<Bit>>,
}

impl CharterOrder {
    pub(crate) fn new(circuit: &Circuit, history: &UnknownHistory) -> Self {
        let is_later = Vec::from_iter(history.all().map(|x| circuit.free_bits(x)));
        for x in history.all() {
            for y in 0..x {
                circuit.require_if(history.operations[x].past[y], is_later[x][y]);
                for z in 0..y {
                    let cycle = [is_later[x][y], is_later[y][z], !is_later[x][z]];
                    let charters = [x, y, z].map(|it| !history.operations[it].is_charter);
                    circuit.require_any(cycle.into_iter().chain(charters));
                    circuit.require_any(cycle.map(|bit| !bit).into_iter().chain(charters));
                }
            }
        }
        CharterOrder { is_later }
    }

    /// Whether one charter is later than a different one.
    pub(crate) fn is_later(&self, x: Index, y: Index) -> Bit {
        if y < x { self.is_later[x][y] } else { !self.is_later[y][x] }
    }

    /// Whether, among the `present` operations, this is the order by height and the listed order is
    /// that by depth, given ids that ascend as listed.
    pub(crate) fn is_real(
        &self,
        circuit: &Circuit,
        history: &UnknownHistory,
        present: &[Bit],
    ) -> Bit {
        let operations = &history.operations;
        let depths = most_on_a_path(circuit, history, present, |x| {
            circuit.any([x.is_grant, x.is_revocation])
        });
        let heights = most_on_a_path(circuit, history, present, |x| x.is_charter);
        let pairs = history.all().flat_map(|x| (0..x).map(move |y| (x, y)));
        circuit.all(pairs.flat_map(|(x, y)| {
            let both = |is_kind: fn(&Operation) -> Bit| {
                circuit.all([
                    present[x],
                    present[y],
                    is_kind(&operations[x]),
                    is_kind(&operations[y]),
                ])
            };
            let is_junior = circuit.at_least(&depths[x], &depths[y]);
            let is_higher = !circuit.at_least(&heights[y], &heights[x]);
            [
                circuit.implies(both(|it| it.is_grant), is_junior),
                circuit.implies(
                    both(|it| it.is_charter),
                    circuit.equal(self.is_later(x, y), is_higher),
                ),
            ]
        }))
    }
}

/// For each operation, in unary, the most of some kind on any path back, itself included.
fn most_on_a_path(
    circuit: &Circuit,
    history: &UnknownHistory,
    present: &[Bit],
    is_counted: impl Fn(&Operation) -> Bit,
) -> Vec<Vec<Bit>> {
    let mut counts: Vec<Vec<Bit>> = Vec::new();
    for (operation, &is_present) in history.operations.iter().zip(present) {
        let exceeds = |count: usize| Vec::from_iter(counts.iter().map(|earlier| earlier[count]));
        let most = history.all().map(|count| circuit.overlap(&operation.past, &exceeds(count)));
        let adds_one = circuit.all([is_present, is_counted(operation)]);
        counts.push(circuit.increment_if(&Vec::from_iter(most), adds_one));
    }
    counts
}
