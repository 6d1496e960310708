//! The history that is being sent to a member. It may take many packs, and walking all that is left
//! of it for each one would take quadratic time.

use tideline_core::{
    Op,
    graph::{Cut, Graph},
};

/// The last provable history that was worked out, with what it was worked out from.
#[derive(Debug, Default)]
pub(super) struct Closure {
    held: Cut,
    tips: Vec<Op>,
    history: Cut,
}

impl Closure {
    /// `held`, and the provable history of `tips`.
    pub fn of(&mut self, graph: &Graph, held: &Cut, tips: Vec<Op>) -> Cut {
        if !self.still_serves(graph, held, &tips) {
            self.history.clone_from(held);
            graph.add_provable_history(&mut self.history, tips.iter().copied());
        }
        self.history.merge(held);
        (self.held, self.tips) = (held.clone(), tips);
        self.history.clone()
    }

    /// Whether the peer has only gained since, and the signatures that the rest needs are still kept.
    fn still_serves(&self, graph: &Graph, held: &Cut, tips: &[Op]) -> bool {
        let unsent = self.history.branches_beyond(held);
        let mut ends = unsent.filter_map(|id| self.history.last(graph, id));
        held.covers(&self.held)
            && self.tips.iter().filter(|&&tip| !held.contains(graph, tip)).eq(tips)
            && ends.all(|end| graph.proof(end).is_some())
    }
}
