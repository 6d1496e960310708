//! Weighing what a peer lacks. Both walks stop early, so neither costs more than making one pack.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Op,
    graph::{Cut, Graph},
};

use crate::limits;

/// If `wanted` has a bulk beyond `held`: an operation near its start, by which to name it.
pub(super) fn bulk_mark(graph: &Graph, held: &Cut, wanted: &Cut) -> Option<Op> {
    let mut size = 0;
    let mark = graph.pieces_between(held, wanted).find(|piece| {
        size += piece.size();
        size > limits::LIVE_SIZE
    });
    mark.map(|piece| piece.first())
}

/// The author whose work would take up most of the next pack, and so keep everyone else's waiting.
pub(super) fn heavy_author(graph: &Graph, held: &Cut, wanted: &Cut) -> Option<Key> {
    let (mut sizes, mut total) = (BTreeMap::<Key, u64>::new(), 0);
    for piece in graph.pieces_between(held, wanted) {
        let size = piece.size();
        *sizes.entry(graph.branch(piece.branch()).author).or_default() += size;
        total += size;
        if total >= limits::WEIGHED_SIZE {
            break;
        }
    }
    let is_heavy = |size: u64| size >= limits::HEAVY_SIZE && 2 * size > total;
    sizes.into_iter().find(|&(_, size)| is_heavy(size)).map(|(author, _)| author)
}
