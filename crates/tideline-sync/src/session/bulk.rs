//! Weighing what a peer lacks. Both walks stop early, and neither reads any text.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Op,
    graph::{Cut, Effect, Graph, Piece},
};

use crate::limits;

/// If `wanted` has a bulk beyond `held`: an operation near its start, by which to name it.
pub(super) fn bulk_mark(graph: &Graph, held: &Cut, wanted: &Cut) -> Option<Op> {
    first_beyond(limits::LIVE_SIZE, graph, held, wanted)
}

/// The operation at which what `wanted` has beyond `held` comes to more than `most_size`, if it does.
pub(super) fn first_beyond(most_size: u64, graph: &Graph, held: &Cut, wanted: &Cut) -> Option<Op> {
    let mut size = 0;
    let mark = graph.pieces_between(held, wanted).find(|piece| {
        size += rough_size(piece);
        size > most_size
    });
    mark.map(|piece| piece.first())
}

/// The beginning of what a peer lacks, as much as fills a pack or two. Packs are chosen from a window,
/// so that choosing one costs no more in a long history. A window is kept until it has been sent.
#[derive(Debug, Default)]
pub(super) struct Window {
    wanted: Cut,
    /// The last operation that was weighed.
    last: Option<Op>,
    /// The seam at which the window ends, unless it has all that the peer lacks.
    end: Option<Op>,
    /// The author whose work would take up most of the next packs, and so keep everyone else's waiting.
    pub heavy_author: Option<Key>,
}

impl Window {
    /// Moves on to the beginning of what `wanted` has beyond `held`, unless some of it is unsent.
    pub fn advance(&mut self, graph: &Graph, held: &Cut, wanted: &Cut) {
        let is_unsent = self.last.is_some_and(|last| !held.contains(graph, last));
        if !(is_unsent && self.wanted.covers(wanted) && wanted.covers(&self.wanted)) {
            *self = Self::of(graph, held, wanted);
        }
    }

    /// Whether the peer lacks more beyond it.
    pub fn is_followed(&self) -> bool {
        self.end.is_some()
    }

    /// The part of `cut` that arrived before the window's end.
    pub fn clip(&self, graph: &Graph, mut cut: Cut) -> Cut {
        self.end.inspect(|&end| cut.intersect(&graph.before(end)));
        cut
    }

    fn of(graph: &Graph, held: &Cut, wanted: &Cut) -> Self {
        let (mut sizes, mut total, mut last) = (BTreeMap::<Key, u64>::new(), 0, None);
        for piece in graph.pieces_between(held, wanted) {
            let size = rough_size(&piece);
            *sizes.entry(graph.branch(piece.branch()).author).or_default() += size;
            (total, last) = (total + size, Some(piece.last()));
            if total >= limits::WINDOW_SIZE {
                break;
            }
        }
        let seam_after = |op| graph.seams().get(graph.seams().partition_point(|&seam| seam <= op));
        let end = last.filter(|_| total >= limits::WINDOW_SIZE).and_then(seam_after).copied();
        let is_heavy = |size: u64| size >= limits::HEAVY_SIZE && 2 * size > total;
        let heavy_author = sizes.into_iter().find(|it| is_heavy(it.1)).map(|(author, _)| author);
        Self { wanted: wanted.clone(), last, end, heavy_author }
    }
}

/// As [`Piece::size`], but it takes each pasted character for one byte and so need not read them.
fn rough_size(piece: &Piece) -> u64 {
    match piece.effect() {
        Effect::Pasted { chars, .. } => chars.len() as u64 * 9 / 4,
        _ => piece.size(),
    }
}
