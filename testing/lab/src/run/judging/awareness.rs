//! How much a removed peer can be expected to know.
//!
//! It is sent only the past that the revocations of one of its seats share, standing or fallen, and
//! only if that seat's grant stands. What removes it may follow an edit that is not in that past,
//! and so can never be applied. Only then is a warning enough.

use tideline_core::{Key, View, graph::Cut};
use tideline_harness::remote::Awareness;

use crate::world::World;

/// What `who`, who is no member, must come to know from peers that hold `held`, and so see `view`.
pub fn awareness_due(world: &World, view: &View, held: &Cut, who: Key) -> Awareness {
    let (graph, ledger) = (world.graph(), view.ledger());
    let seats = ledger.seats_of(who);
    let closed = Vec::from_iter(seats.iter().filter(|seat| !view.behind_closure(seat).is_empty()));
    if closed.is_empty() {
        return Awareness::Removed;
    }
    let standing = closed.into_iter().filter(|seat| view.roster().stands(seat.grant));
    let readable = Vec::from_iter(standing.filter_map(|seat| {
        let revocations = ledger.revocations_of(who).iter().filter(|&&it| ledger.closes(it, seat));
        let ops =
            revocations.map(|&entry| graph.op_of(entry)).filter(|&op| held.contains(graph, op));
        let pasts = ops.map(|op| graph.history([op]));
        pasts.reduce(|mut shared, past| {
            shared.intersect(&past);
            shared
        })
    }));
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
