//! When operations are said to have been signed. No verdict depends on that.

use std::{cell::RefCell, collections::BTreeMap};

use tideline_core::{
    Op,
    graph::{BranchId, Graph},
};

/// The times beside the signatures that are kept. A signature may be thousands of operations further
/// along its branch, so a list cannot afford to walk to one from each of its items.
pub(crate) struct ClaimedTimes<'a> {
    graph: &'a Graph,
    /// By the position of each signature that has been found: the earliest seq known to lead to it, and its time.
    found: RefCell<BTreeMap<(BranchId, u32), (u32, u32)>>,
}

impl<'a> ClaimedTimes<'a> {
    pub fn in_graph(graph: &'a Graph) -> Self {
        Self { graph, found: RefCell::default() }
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
        let mut found = self.found.borrow_mut();
        let next = found.range((branch, seq)..=(branch, u32::MAX)).next();
        if let Some((_, &(_, time))) = next.filter(|(_, (from, _))| *from <= seq) {
            return Some(time);
        }
        let proven = self.graph.next_proven(op)?;
        let time = self.graph.proof(proven)?.claimed_at_s;
        found.insert(self.graph.position(proven), (seq, time));
        Some(time)
    }
}
