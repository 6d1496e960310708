//! Noticing that an author has moved a sentence, from what their own log has lately cut and pasted.
//!
//! Nothing has to tell the engine of a move, so a cut and a paste, two `edit` commands and an
//! `import` are all noticed alike. See [`relocation`](super::relocation) for what the note is for.

use std::{collections::BTreeMap, ops::Range};

use super::sentence::sentences;
use crate::{
    Author, Char, Edit, Move, Op, Refusal,
    graph::{Effect, Graph, Piece},
    limits,
};

/// A sentence of the text that one operation inserted or deleted, or as much of it as that did.
struct Clipping {
    op: Op,
    chars: Vec<Char>,
    letters: Vec<char>,
}

/// Clippings by their letters as read from one end, so that those which agree longest are neighbours.
struct Shelf {
    is_backward: bool,
    indexes: BTreeMap<Vec<char>, usize>,
}

impl Author<'_> {
    /// Signs a note of each move that the edits from `first` on have completed.
    pub(in crate::dossier) fn note_moves(&mut self, first: Op) -> Result<(), Refusal> {
        let mut moves = moves_completed(self.graph(), first);
        // Text that was there before the cut is no copy if it has itself been cut since, nor if it
        // is in another document: two leases may well have the same clause.
        let dossier = self.dossier();
        moves.retain(|Move { first, copy, .. }| {
            !self.is_placed(copy.start)
                || dossier.first_shown(copy).is_some()
                    && self.is_placed(*first)
                    && dossier.root_of(*first) == dossier.root_of(copy.start)
        });
        moves.into_iter().try_for_each(|it| self.edit(&Edit::Moved(it)).map(drop))
    }
}

fn moves_completed(graph: &Graph, first: Op) -> Vec<Move> {
    let added = || graph.pieces(first..graph.end());
    let Some(last) = added().filter(|it| clipped_chars(it) > 0).last() else { return Vec::new() };
    let start = graph.position(first).1.saturating_sub(limits::MOVE_EDITS);
    let seqs = start.max(graph.branch(last.branch()).seqs.start)..last.seqs().end;
    let recent = Vec::from_iter(graph.pieces_on(last.branch(), seqs));
    let (pastes, cuts): (Vec<_>, Vec<_>) = (recent.into_iter().filter(|it| clipped_chars(it) > 0))
        .partition(|it| matches!(it.effect(), Effect::Pasted { .. }));
    if pastes.is_empty() || cuts.is_empty() {
        return Vec::new();
    }

    let (pastes, cuts) = (clippings(graph, &pastes), clippings(graph, &cuts));
    let mut shelves = [false, true].map(|is_backward| Shelf::of(&cuts, is_backward));
    let mut moves = Vec::new();
    for paste in &pastes {
        let matches = shelves.iter().filter_map(|it| Some((it.closest(paste)?, it.is_backward)));
        let Some(((shared, index), is_backward)) = matches.max() else { continue };
        let cut = &cuts[index];
        let is_most = 2 * shared > cut.chars.len().max(paste.chars.len());
        let shared = shared.min(limits::COPY_CHARS);
        let [source, copy] = [cut, paste].map(|it| match is_backward {
            true => &it.chars[it.chars.len() - shared..],
            false => &it.chars[..shared],
        });
        if shared >= limits::MOVED_CHARS && is_most && source[0] != copy[0] {
            shelves.iter_mut().for_each(|it| it.remove(cut));
            moves.extend((cut.op.max(paste.op) >= first).then(|| Move {
                first: source[0],
                last: source[shared - 1],
                cut: cut.op,
                copy: copy[0]..copy[shared - 1] + 1,
            }));
        }
    }
    moves
}

/// How many characters a piece pastes or cuts at once, or none if they are too few to be a move.
fn clipped_chars(piece: &Piece) -> usize {
    let is_at_once =
        matches!(piece.effect(), Effect::Pasted { .. } | Effect::Edit(Edit::Delete { .. }));
    let count = piece.chars().map(|chars| chars.len()).sum();
    if is_at_once && count >= limits::MOVED_CHARS { count } else { 0 }
}

/// The clippings of as many of the latest pieces as are not too long together, the latest first.
fn clippings(graph: &Graph, pieces: &[Piece]) -> Vec<Clipping> {
    let (mut clippings, mut room) = (Vec::new(), limits::MOVE_SEARCH_CHARS);
    for piece in pieces.iter().rev() {
        let Some(left) = room.checked_sub(clipped_chars(piece)) else { continue };
        room = left;
        let chars = Vec::from_iter(piece.chars().flatten());
        let letters = Vec::from_iter(piece.chars().flat_map(|chars| graph.chars(chars)));
        let clipping = |it: Range<usize>| Clipping {
            op: piece.first(),
            chars: chars[it.clone()].into(),
            letters: letters[it].into(),
        };
        clippings.extend(sentences(&letters).into_iter().map(clipping));
    }
    clippings
}

impl Shelf {
    /// Of clippings that read the same, it holds the first.
    fn of(clippings: &[Clipping], is_backward: bool) -> Self {
        let mut shelf = Self { is_backward, indexes: BTreeMap::new() };
        for (index, clipping) in clippings.iter().enumerate() {
            shelf.indexes.entry(shelf.key(clipping)).or_insert(index);
        }
        shelf
    }

    /// The most letters that any clipping here shares with one, and the index of that clipping.
    fn closest(&self, clipping: &Clipping) -> Option<(usize, usize)> {
        let key = self.key(clipping);
        let before = self.indexes.range::<Vec<_>, _>(..&key).next_back();
        let neighbours = before.into_iter().chain(self.indexes.range::<Vec<_>, _>(&key..).next());
        let shared = |other: &[char]| key.iter().zip(other).take_while(|it| it.0 == it.1).count();
        neighbours.map(|(other, &index)| (shared(other), index)).max()
    }

    fn remove(&mut self, clipping: &Clipping) {
        self.indexes.remove(&self.key(clipping));
    }

    fn key(&self, Clipping { letters, .. }: &Clipping) -> Vec<char> {
        if self.is_backward { letters.iter().rev().copied().collect() } else { letters.clone() }
    }
}
