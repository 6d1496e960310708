//! The order in which named versions are listed, which is the same on every replica.

use std::collections::BTreeMap;

use crate::{
    Op,
    graph::{BranchId, Graph},
};

/// Sorts the edits that name versions, so that each comes after those that its version holds. Those
/// that were named apart go by the length of the longest chain of namings behind them, and then by id.
///
/// A naming links the last edit of every branch in its version, so no history has to be walked.
pub(super) fn sort<T>(graph: &Graph, namings: &mut [(Op, T)]) {
    namings.sort_unstable_by_key(|&(op, _)| op);
    let mut chains = Chains::default();
    for &(op, _) in namings.iter() {
        let links = graph.piece(op).after().iter().copied().chain(graph.prev(op));
        let longest = links.map(|link| chains.behind(graph, link)).max().unwrap_or(0);
        chains.lengths.insert(graph.position(op), longest + 1);
    }
    namings.sort_by_cached_key(|&(op, _)| (chains.lengths[&graph.position(op)], graph.id(op)));
}

/// The lengths of the longest chains of namings.
#[derive(Default)]
struct Chains {
    /// Of the one that ends with each naming, by its branch and seq.
    lengths: BTreeMap<(BranchId, u32), u32>,
    /// Of the one that each branch begins with, for as many branches as have been needed.
    inherited: Vec<u32>,
}

impl Chains {
    /// That of the last naming which an operation is, or reaches by `prev`.
    fn behind(&mut self, graph: &Graph, op: Op) -> u32 {
        let (branch, seq) = graph.position(op);
        for id in self.inherited.len()..=branch.index() {
            let fork = graph.branch(BranchId(id as u32));
            let length = fork.parent.map_or(0, |parent| self.at(parent, fork.seqs.start - 1));
            self.inherited.push(length);
        }
        self.at(branch, seq)
    }

    fn at(&self, branch: BranchId, seq: u32) -> u32 {
        let last = self.lengths.range((branch, 0)..=(branch, seq)).next_back();
        last.map_or(self.inherited[branch.index()], |(_, &length)| length)
    }
}
