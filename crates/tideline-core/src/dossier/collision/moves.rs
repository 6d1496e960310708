//! Noticing that an author has moved a sentence, from what their own log has lately cut and pasted.
//!
//! Nothing has to tell the engine of a move, so a cut and a paste, two `edit` commands and an
//! `import` are all noticed alike. See [`relocation`](super::relocation) for what the note is for.
//!
//! A sentence that is typed out again, letter for letter, has moved too. A copy must lie within one
//! insertion, so its note names only the first keystroke, which stands for the rest of its sentence.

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
        let is_kept = |char| !self.is_placed(char) || self.dossier().text.shown().contains(char);
        let mut moves = moves_completed(self.graph(), first, is_kept);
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

/// `is_kept` tells whether a keystroke is still there, or was rubbed out.
fn moves_completed(graph: &Graph, first: Op, is_kept: impl Fn(Char) -> bool) -> Vec<Move> {
    let types_stop = |piece: &Piece| matches!(piece.effect(), Effect::Typed { chars, .. } if graph.chars(chars.clone()).any(is_stop));
    let added = graph.pieces(first..graph.end());
    let last = added.filter(|it| clipped_chars(it) > 0 || types_stop(it)).last();
    let Some(last) = last else { return Vec::new() };
    let start = graph.position(first).1.saturating_sub(limits::MOVE_EDITS);
    let seqs = start.max(graph.branch(last.branch()).seqs.start)..last.seqs().end;
    let recent = Vec::from_iter(graph.pieces_on(last.branch(), seqs));
    let (pastes, cuts): (Vec<_>, Vec<_>) = (recent.iter().filter(|it| clipped_chars(it) > 0))
        .partition(|it| matches!(it.effect(), Effect::Pasted { .. }));
    if cuts.is_empty() {
        return Vec::new();
    }
    let (pastes, typed) = (clippings(graph, &pastes), typed_sentences(graph, &recent, is_kept));
    if pastes.is_empty() && typed.is_empty() {
        return Vec::new();
    }

    let cuts = clippings(graph, &cuts);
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
    let [_, by_ends] = &mut shelves;
    for typed in &typed {
        let Some((shared, index)) = by_ends.closest(typed) else { continue };
        let (cut, start) = (&cuts[index], typed.chars[typed.chars.len() - shared.max(1)]);
        if shared >= limits::MOVED_CHARS && shared == cut.chars.len() && cut.chars[0] != start {
            by_ends.remove(cut);
            moves.extend((cut.op.max(typed.op) >= first).then(|| Move {
                first: cut.chars[0],
                last: cut.chars[shared - 1],
                cut: cut.op,
                copy: start..start + 1,
            }));
        }
    }
    moves
}

/// The finished sentences that some pieces have typed, the latest first, each with its last keystroke.
fn typed_sentences(
    graph: &Graph,
    pieces: &[Piece],
    is_kept: impl Fn(Char) -> bool,
) -> Vec<Clipping> {
    let typed = pieces.iter().filter(|it| matches!(it.effect(), Effect::Typed { .. }));
    let chars = Vec::from_iter(typed.flat_map(Piece::chars).flatten().filter(|&it| is_kept(it)));
    let letters = Vec::from_iter(chars.iter().flat_map(|&it| graph.chars(it..it + 1)));
    let finished = sentences(&letters).into_iter().rev().filter(|it| is_stop(letters[it.end - 1]));
    let clipping = |it: Range<usize>| Clipping {
        op: graph.origin(chars[it.end - 1]).0,
        chars: chars[it.clone()].into(),
        letters: letters[it].into(),
    };
    finished.map(clipping).collect()
}

fn is_stop(letter: char) -> bool {
    matches!(letter, '.' | '!' | '?' | '。')
}

/// How many characters a piece pastes, cuts or rubs out, or none if they are too few to be a move.
fn clipped_chars(piece: &Piece) -> usize {
    let is_clipping = matches!(
        piece.effect(),
        Effect::Pasted { .. } | Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. })
    );
    let count = piece.chars().map(|chars| chars.len()).sum();
    if is_clipping && count >= limits::MOVED_CHARS { count } else { 0 }
}

/// The clippings of as many of the latest pieces as are not too long together, the latest first.
fn clippings(graph: &Graph, pieces: &[&Piece]) -> Vec<Clipping> {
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
