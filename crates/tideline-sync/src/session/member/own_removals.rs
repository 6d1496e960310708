//! The user's own removals and votes that a peer lacks, with what they need, when that is little.
//! When it is much, they go [bare](crate::bare).

use tideline_core::{Op, graph::Cut};

use crate::{
    limits,
    session::{bulk::first_beyond, local::Local},
};

/// `held` and those operations with their past, unless there are none or they would make a long pack.
pub(super) fn with_own_removals(local: Local, held: &Cut) -> Option<Cut> {
    let (graph, own) = (local.graph, own_removals(local, held));
    if own.is_empty() || graph.is_history_longer(held, own.clone(), limits::WALKED_PIECES) {
        return None;
    }
    let mut want = held.clone();
    graph.add_provable_history(&mut want, own);
    first_beyond(limits::OWN_REMOVALS_SIZE, graph, held, &want).is_none().then_some(want)
}

/// The user's removals and votes that are not in `held`, oldest first.
fn own_removals(local: Local, held: &Cut) -> Vec<Op> {
    let Local { graph, permissions, me, .. } = local;
    let Some(&last) = permissions.ledger.authored_by(me).last() else { return Vec::new() };
    let is_held = permissions.op_of(last).is_some_and(|op| held.contains(graph, op));
    // A copy that is not sound may send only some of what it holds.
    if is_held || local.sendable.is_some() {
        return Vec::new();
    }
    let urgent = permissions.urgent().into_iter().filter_map(|entry| permissions.op_of(entry));
    urgent.filter(|&op| graph.author(op) == me && !held.contains(graph, op)).collect()
}
