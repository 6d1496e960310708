//! How much a removed peer can be expected to know.
//!
//! It may read only the past that the revocations of one of its seats share. What removes it may
//! follow an edit that is not in that past, and so can never be applied. Only then is a warning enough.

use tideline_core::{Key, View, graph::Cut};
use tideline_harness::remote::Awareness;

use crate::world::World;

/// What `who`, who is no member, must come to know from peers that hold `held`, and so see `view`.
pub fn awareness_due(world: &World, view: &View, held: &Cut, who: Key) -> Awareness {
    let (graph, ledger) = (world.graph(), view.ledger());
    let seats = ledger.seats_of(who);
    let readable = Vec::from_iter(seats.iter().filter_map(|seat| {
        let revocations = view.behind_closure(seat);
        let pasts = revocations.iter().map(|&entry| graph.history([graph.op_of(entry)]));
        pasts.reduce(|mut shared, past| {
            shared.intersect(&past);
            shared
        })
    }));
    if readable.is_empty() {
        return Awareness::Removed;
    }
    let mut within_reach = world.view(who).clone();
    readable.iter().for_each(|past| within_reach.merge(past));
    for op in ledger.entries().map(|entry| graph.op_of(entry)) {
        let links = graph.piece(op).links();
        if held.contains(graph, op) && links.iter().all(|&it| within_reach.contains(graph, it)) {
            within_reach.insert(graph, op);
        }
    }
    match world.seen(&within_reach).roster().role(who) {
        Some(_) => Awareness::Warned,
        None => Awareness::Removed,
    }
}
