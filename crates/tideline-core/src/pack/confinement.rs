//! Reading a pack as if the graph held only a *view*: what its sender is allowed to know of.
//!
//! Ordinarily a pack may link anything that is here, and needs no signature for what is here
//! already. So whether it is taken would answer any guess about what has been written. Confined to a
//! view, a pack is taken only if it would be by a graph that held nothing else.

use std::collections::BTreeMap;

use super::LaneStart;
use crate::{
    Op, Proof, Refusal,
    graph::{Cut, Graph},
};

pub(super) struct Confinement<'a> {
    view: &'a Cut,
    /// The view, and the operations that the pack's records have spelled out so far.
    shown: Cut,
}

impl<'a> Confinement<'a> {
    pub fn to(view: &'a Cut) -> Self {
        Self { view, shown: view.clone() }
    }

    /// Notes a record whose operations follow `prev` and end with `last`.
    pub fn note_record(
        &mut self,
        graph: &Graph,
        prev: Option<Op>,
        last: Op,
    ) -> Result<(), Refusal> {
        require(prev.is_none_or(|prev| self.shown.contains(graph, prev)))?;
        self.shown.insert(graph, last);
        Ok(())
    }

    /// Checks that the pack names and links nothing else, and itself proves all that it adds to the view.
    pub fn check(
        &self,
        graph: &Graph,
        lanes: &[LaneStart],
        proofs: &BTreeMap<Op, Proof>,
    ) -> Result<(), Refusal> {
        let is_shown = |op: Op| self.shown.contains(graph, op);
        let added = Vec::from_iter(graph.pieces_between(self.view, &self.shown));
        require(lanes.iter().all(|lane| match lane {
            LaneStart::Empty(_) => true,
            start => start.locate(graph).is_some_and(is_shown),
        }))?;
        require(added.iter().all(|piece| piece.links().into_iter().all(is_shown)))?;
        require(proofs.keys().copied().all(is_shown))?;
        require(graph.proofs_needed(&added).iter().all(|op| proofs.contains_key(op)))
    }
}

fn require(holds: bool) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::MissingAncestor) }
}
