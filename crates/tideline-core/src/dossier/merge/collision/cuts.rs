//! The sentences that some edits have cut, whether at once or by rubbing them out a little at a time.

use std::ops::Range;

use super::{
    list::sentences_and_items,
    moves::{Clipping, clipped_chars, clippings, is_insertion, is_stop},
    sentence::is_space,
};
use crate::{
    Char, Dossier, Op,
    graph::{Effect, Piece},
    limits,
};

/// A deletion of no more characters than this may be a word, or a few keystrokes from a page that lags.
const RUBBED_CHARS: usize = 24;
/// One of no more than this may be a line, or some other part of a sentence.
const PART_CHARS: usize = 512;

pub(super) fn is_rubbing(piece: &Piece) -> bool {
    let length = || piece.chars().map(|it| it.len()).sum::<usize>();
    matches!(piece.effect(), Effect::Erased { .. })
        || !is_insertion(piece) && (1..=RUBBED_CHARS).contains(&length())
}

pub(super) fn is_long_cut(piece: &Piece) -> bool {
    !is_insertion(piece) && !is_rubbing(piece) && clipped_chars(piece) > 0
}

/// Whether a [row of edits](Dossier::rows_of_edits) is a cut.
pub(super) fn is_cut(row: &&[Piece]) -> bool {
    is_rubbing(&row[0]) || is_long_cut(&row[0])
}

/// The room that a cut takes in a search. Rubbing takes none, since it is bounded by its keystrokes.
pub(super) fn room_for(cut: &[Piece]) -> usize {
    cut.iter().filter(|it| is_long_cut(it)).map(clipped_chars).sum()
}

/// Whether a piece deletes so little that the next may go on with the same sentence.
pub(super) fn may_be_part_of_cut(piece: &Piece) -> bool {
    is_rubbing(piece) || is_long_cut(piece) && clipped_chars(piece) <= PART_CHARS
}

impl Dossier {
    /// Some pieces of a log that hold no notes, in rows that are each one cut or no deletion at all. A cut is
    /// a row of short deletions, or of longer ones that touch in the text from before the `draft`.
    pub(super) fn rows_of_edits<'a>(
        &self,
        pieces: &'a [Piece<'a>],
        draft: Op,
    ) -> impl DoubleEndedIterator<Item = &'a [Piece<'a>]> {
        let ends = move |piece: &Piece| {
            let (first, last) = (piece.chars().next(), piece.chars().last());
            let ends = [first.map(|it| it.start), last.map(|it| it.end - 1)];
            ends.map(|it| it.filter(|&it| self.graph.origin(it).0 < draft))
        };
        pieces.chunk_by(move |one, next| {
            let touch = |one, other| self.text.touches(one, other) || self.text.touches(other, one);
            let touches_next = |char| ends(next).into_iter().flatten().any(|it| touch(char, it));
            is_rubbing(one) && is_rubbing(next)
                || may_be_part_of_cut(one)
                    && may_be_part_of_cut(next)
                    && ends(one).into_iter().flatten().any(touches_next)
        })
    }

    /// The sentences of a cut. Of those that were rubbed out, each has the operation that finished it,
    /// and none has a character that was written from `draft` on, since that has no place yet.
    pub(super) fn sentences_of_cut(&self, cut: &[Piece], draft: Op) -> Vec<Clipping> {
        let graph = &self.graph;
        if cut.iter().flat_map(Piece::chars).map(|it| it.len()).sum::<usize>() < limits::MOVED_CHARS
        {
            return Vec::new();
        }
        let is_parting = |head: Char| graph.origin(head).0 < draft && self.is_clause(head);
        if matches!(cut, [only] if is_long_cut(only)) {
            return clippings(graph, cut.iter(), usize::MAX, is_parting);
        }
        let ops = cut.iter().flat_map(|it| it.first().0..=it.last().0).map(Op);
        let rubbed = ops.flat_map(|op| graph.piece(op).chars().flatten().map(move |it| (it, op)));
        let mut rubbed = Vec::from_iter(rubbed.filter(|it| graph.origin(it.0).0 < draft));
        rubbed.sort_by_cached_key(|it| self.text.address(it.0));
        let mut found = Vec::new();
        for place in rubbed.chunk_by(|one, next| self.text.touches(one.0, next.0)) {
            let letters = Vec::from_iter(place.iter().flat_map(|it| graph.chars(it.0..it.0 + 1)));
            let clipping = |sentence: Range<usize>| {
                let (chars, ops): (_, Vec<_>) = place[sentence.clone()].iter().copied().unzip();
                Some(Clipping {
                    op: ops.into_iter().max()?,
                    chars,
                    letters: letters[sentence].into(),
                })
            };
            let sentences = sentences_and_items(&letters, |it| self.is_clause(place[it].0));
            found.extend(sentences.into_iter().filter_map(clipping));
        }
        found
    }

    /// Whether rubbing out a character that still shows may leave nothing of a sentence, from either end.
    pub(super) fn may_be_last_of_sentence(&self, char: Char) -> bool {
        let letter = |char: Char| self.graph.chars(char..char + 1).next();
        let ends = |letter: char| is_stop(letter) || letter == '\n';
        let (root, position) = (self.root_of(char), self.position_of(char));
        let before = (position.saturating_sub(2)..position).rev();
        let mut before = before.filter_map(|it| letter(self.char_at(root, it)?));
        letter(char).is_some_and(|it| ends(it) || it.is_uppercase())
            || before.find(|&it| ends(it) || !is_space(it)).is_none_or(ends)
    }
}
