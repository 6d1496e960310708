//! Weighing what a peer lacks. Both walks stop early, and neither reads any text.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Op,
    graph::{Cut, Effect, Graph, Piece},
};

use crate::limits;

/// If `wanted` has a bulk beyond `held`: an operation near its start, by which to name it.
pub(super) fn bulk_mark(graph: &Graph, held: &Cut, wanted: &Cut) -> Option<Op> {
    let mut size = 0;
    let mark = graph.pieces_between(held, wanted).find(|piece| {
        size += rough_size(piece);
        size > limits::LIVE_SIZE
    });
    mark.map(|piece| piece.first())
}

/// The last weighing of what a peer lacks. It covers several packs, and is kept until those have gone.
#[derive(Debug, Default)]
pub(super) struct Weighing {
    wanted: Cut,
    /// The last operation that was weighed.
    last: Option<Op>,
    heavy: Option<Key>,
}

impl Weighing {
    /// The author whose work would take up most of the next packs, and so keep everyone else's waiting.
    pub fn heavy_author(&mut self, graph: &Graph, held: &Cut, wanted: &Cut) -> Option<Key> {
        let is_unsent = self.last.is_some_and(|last| !held.contains(graph, last));
        if !(is_unsent && self.wanted.covers(wanted) && wanted.covers(&self.wanted)) {
            *self = Self::of(graph, held, wanted);
        }
        self.heavy
    }

    fn of(graph: &Graph, held: &Cut, wanted: &Cut) -> Self {
        let (mut sizes, mut total, mut last) = (BTreeMap::<Key, u64>::new(), 0, None);
        for piece in graph.pieces_between(held, wanted) {
            let size = rough_size(&piece);
            *sizes.entry(graph.branch(piece.branch()).author).or_default() += size;
            (total, last) = (total + size, Some(piece.last()));
            if total >= limits::WEIGHED_SIZE {
                break;
            }
        }
        let is_heavy = |size: u64| size >= limits::HEAVY_SIZE && 2 * size > total;
        let heavy = sizes.into_iter().find(|&(_, size)| is_heavy(size)).map(|(author, _)| author);
        Self { wanted: wanted.clone(), last, heavy }
    }
}

/// As [`Piece::size`], but it takes each pasted character for one byte and so need not read them.
fn rough_size(piece: &Piece) -> u64 {
    match piece.effect() {
        Effect::Pasted { chars, .. } => chars.len() as u64 * 9 / 4,
        _ => piece.size(),
    }
}
