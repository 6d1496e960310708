//! Cut sentences that their author has written again, word for word, inside far longer ones.

use std::collections::BTreeMap;

use super::moves::{Clipping, LENGTHENED_CHARS, is_stop};
use crate::{Move, Op, graph::Graph, limits};

/// A place in a sentence is compared with so many of the cuts that begin as it does.
const COMPARED: usize = 4;

/// The moves of some cuts into some `sentences`, which the edits from `first` on have completed. A cut may have lost
/// its capital and its stop there.
pub(super) fn embedded_moves<'a>(
    graph: &Graph,
    cuts: &[&Clipping],
    sentences: impl Iterator<Item = &'a Clipping>,
    first: Op,
) -> Vec<Move> {
    let mut by_start = BTreeMap::<_, Vec<_>>::new();
    for cut in cuts.iter().filter(|it| it.letters.len() > LENGTHENED_CHARS && it.is_finished()) {
        by_start.entry(&cut.letters[1..LENGTHENED_CHARS]).or_default().push(*cut);
    }
    let mut moves = Vec::new();
    for Clipping { op, chars, letters } in sentences.filter(|_| !cuts.is_empty()) {
        let mut at = 0;
        while let Some(start) = letters.get(at + 1..at + LENGTHENED_CHARS) {
            let words = |cut: &Clipping| {
                cut.letters.iter().rposition(|&it| !is_stop(it)).map_or(0, |it| it + 1)
            };
            let is_here = |cut: &&&Clipping| {
                letters[at].to_lowercase().eq(cut.letters[0].to_lowercase())
                    && letters[at + 1..].starts_with(&cut.letters[1..words(cut).max(1)])
                    && graph.origin(cut.chars[0]).0 < graph.origin(chars[at]).0
            };
            let Some(cut) =
                by_start.get(start).and_then(|it| it.iter().take(COMPARED).find(is_here))
            else {
                at += 1;
                continue;
            };
            let (copy, length) = (chars[at], words(cut).clamp(1, limits::COPY_CHARS));
            let copy = copy..graph.origin(copy).1.end.min(copy + length as u32);
            let (source, last) = (cut.chars[0], cut.chars[length - 1]);
            moves.extend((cut.op.max(*op) >= first).then_some(Move {
                first: source,
                last,
                cut: cut.op,
                copy,
            }));
            at += length;
        }
    }
    moves
}
