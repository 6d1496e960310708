//! Cuts whose author cannot tell whether they have written that text elsewhere.
//!
//! Two people who just delete a sentence get no mark, so one who may have moved it must say so. Where a
//! search for the copy is in doubt or hits a bound, they sign the note of a move that leads nowhere. A
//! colleague's deletion is then a [loss](super::loss) at the old place, and is offered at no wrong one.

use std::ops::Range;

use super::{change::Cells, cuts::is_long_cut, inquiry::Inquiry};
use crate::{Author, Char, Edit, Key, Move, Op, graph::Effect, limits, ranges::union};

/// The most space between two sentences that one note stands for.
const SPACE_CHARS: u32 = 2;

impl Move {
    /// The note of an untraced cut, which names the first character of its source as its copy.
    pub(super) fn untraced(first: Char, last: Char, cut: Op) -> Self {
        Self { first, last, cut, copy: first..first + 1 }
    }

    /// Whether it only says that its source may have been written elsewhere.
    pub fn is_untraced(&self) -> bool {
        self.copy == (self.first..self.first + 1)
    }
}

impl Author<'_> {
    /// The notes that leave all that some edits cut untraced. They read none of that text.
    pub(super) fn untraced_cuts(&self, edits: Range<Op>) -> Vec<Move> {
        let (text, mut notes) = (&self.dossier().text, Vec::new());
        for piece in self.graph().pieces(edits).filter(is_long_cut) {
            let ranges = Vec::from_iter(piece.chars().filter(|it| self.is_placed(it.start)));
            let passages = ranges.chunk_by(|one, next| text.touches(one.end - 1, next.start));
            let long = passages
                .filter(|it| it.iter().map(Range::len).sum::<usize>() >= limits::MOVED_CHARS);
            notes.extend(
                long.map(|it| Move::untraced(it[0].start, it[it.len() - 1].end - 1, piece.first())),
            );
        }
        notes
    }

    /// Some notes of this draft's cuts, with one for each row of untraced sentences.
    pub(super) fn join_untraced(&self, mut notes: Vec<Move>) -> Vec<Move> {
        let place = |char| (self.dossier().root_of(char), self.dossier().position_of(char));
        notes.dedup_by(|next, row| {
            let ((root, end), start) = (place(row.last), place(next.first));
            let is_joined = row.is_untraced()
                && next.is_untraced()
                && row.cut == next.cut
                && ((root, end)..=(root, end + 1 + SPACE_CHARS)).contains(&start);
            row.last = if is_joined { next.last } else { row.last };
            is_joined
        });
        notes
    }
}

/// The cells of a stretch that one person has cut and left untraced, as runs in order.
pub(super) struct UntracedCuts(Vec<Range<u32>>);

impl UntracedCuts {
    pub fn of(inquiry: &Inquiry, author: Key) -> Self {
        let (stretch, graph) = (inquiry.stretch, &inquiry.stretch.dossier.graph);
        let sources = stretch.notes.iter().filter_map(|&(cell, op)| {
            let Effect::Edit(Edit::Moved(moved)) = graph.piece(op).effect() else { return None };
            let is_theirs = moved.is_untraced() && graph.author(op) == author;
            is_theirs.then(|| stretch.cells_of_source(cell, moved))
        });
        Self(union(sources.map(|it| it.start as u32..it.end as u32)))
    }

    pub fn overlap(&self, cells: &Cells) -> bool {
        let next = self.0.partition_point(|it| it.end as usize <= cells.start);
        self.0.get(next).is_some_and(|it| (it.start as usize) < cells.end)
    }
}
