//! When operations are said to have been signed. No verdict depends on that.

use std::collections::BTreeMap;

use tideline_core::{
    Op,
    graph::{BranchId, Graph},
};

/// The times beside the signatures that are kept. A signature may be thousands of operations further
/// along its branch, so a list cannot afford to walk to one from each of its items.
pub(crate) struct ClaimedTimes<'a> {
    graph: &'a Graph,
    by_position: BTreeMap<(BranchId, u32), u32>,
}

impl<'a> ClaimedTimes<'a> {
    pub fn in_graph(graph: &'a Graph) -> Self {
        let times = graph.proofs().map(|(op, proof)| (graph.position(op), proof.claimed_at_s));
        Self { graph, by_position: times.collect() }
    }

    /// Whether [`ClaimedTimes::of`] gives the time of a later edit, and so only says that `op` was no later.
    pub fn is_borrowed(&self, op: Op) -> bool {
        self.graph.time_of_remark(op).is_none() && self.graph.proof(op).is_none()
    }

    /// The time that `op` claims, or else that beside the first kept signature that covers it, in Unix seconds.
    pub fn of(&self, op: Op) -> Option<u32> {
        self.graph.time_of_remark(op).or_else(|| self.of_signature(op))
    }

    fn of_signature(&self, op: Op) -> Option<u32> {
        let (branch, seq) = self.graph.position(op);
        self.by_position.range((branch, seq)..=(branch, u32::MAX)).next().map(|(_, &time)| time)
    }
}
