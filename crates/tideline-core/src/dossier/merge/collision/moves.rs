//! Noticing that an author has moved a sentence, from what their own log has cut and pasted.
//!
//! Nothing has to tell the engine of a move, so a cut and a paste, two `edit` commands and an
//! `import` are all noticed alike. See [`relocation`](super::relocation) for what the note is for.
//!
//! A sentence that is typed out again has moved too, and so has one that is [rewritten](super::rewrites).
//! A copy must lie within one insertion, so the note of a typed one names only its first keystroke.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    cuts::{is_cut, is_rubbing, may_be_part_of_cut, room_for},
    embedded::embedded_moves,
    homes::Homes,
    list::sentences_and_items,
    past_cuts::PastCuts,
    replacement::parts,
    rewrites::Concordance,
    sentence::{is_space, sentences, without_signs},
};
use crate::{
    Author, Char, Edit, Move, Op, Refusal,
    graph::{Effect, Graph, Piece},
    limits,
    ranges::union,
};

/// A shorter sentence may begin or end a longer one by chance.
pub(super) const LENGTHENED_CHARS: usize = 24;

/// A sentence of the text that was inserted or deleted, or as much of it as was.
pub(super) struct Clipping {
    /// The operation that did so, or the last keystroke.
    pub op: Op,
    pub chars: Vec<Char>,
    pub letters: Vec<char>,
}

/// Clippings by their letters as read from one end, so that those which agree longest are neighbours.
struct Shelf {
    is_backward: bool,
    indexes: BTreeMap<Vec<char>, usize>,
}

impl Author<'_> {
    /// Signs a note of each move that the edits from `first` on have completed.
    pub(in crate::dossier) fn note_moves(&mut self, first: Op) -> Result<(), Refusal> {
        self.note_moved_lines(first)?;
        self.note_moved_sentences(first)?;
        self.mark_overtaken_copies(first)
    }

    fn note_moved_sentences(&mut self, first: Op) -> Result<(), Refusal> {
        let graph = self.graph();
        let ends_word = |piece: &Piece| {
            let mut letters = piece.chars().flat_map(|chars| graph.chars(chars));
            is_insertion(piece) && letters.any(|it| is_space(it) || is_stop(it))
        };
        let ends_rubbing = |piece: &Piece| {
            let mut chars = piece.chars().flatten().filter(|&it| self.is_placed(it));
            is_rubbing(piece) && chars.any(|it| self.dossier().may_be_last_of_sentence(it))
        };
        let added = graph.pieces(first..graph.end());
        let telling = added.filter(|it| clipped_chars(it) > 0 || ends_word(it) || ends_rubbing(it));
        let Some(last) = telling.last() else { return Ok(()) };
        let edits = first..Op(last.first().0 + last.seqs().len() as u32);
        let past_cuts = self.past_cuts();
        let clipped = self.graph().pieces(edits.clone()).map(|it| clipped_chars(&it)).sum();
        // What is not searched now, or not filed for later, may be written again unnoticed.
        let mut notes = match past_cuts.has_room_for(clipped) {
            true => Vec::new(),
            false => self.untraced_cuts(edits.clone()),
        };
        let homes = Homes::of(self, first);
        for part in searchable_parts(self.graph(), edits) {
            notes.extend(self.moves_completed(part, &past_cuts, &homes));
        }
        notes.into_iter().try_for_each(|it| self.edit(&Edit::Moved(it)).map(drop))
    }

    fn past_cuts(&mut self) -> PastCuts {
        let (key, start) = (self.key(), self.start());
        let dossier = self.dossier_mut();
        let mut past_cuts = dossier.collision_index.past_cuts.remove(&key).unwrap_or_default();
        past_cuts.catch_up(dossier, key, start);
        dossier.collision_index.past_cuts.insert(key, past_cuts.clone());
        past_cuts
    }

    /// Text that was there before the cut is no copy if it has itself been cut since, nor for sure if it
    /// is in another document: two leases may well have the same clause.
    pub(super) fn is_plausible(&self, Move { first, copy, cut, .. }: &Move) -> bool {
        let dossier = self.dossier();
        let is_beside =
            || self.is_placed(*first) && dossier.root_of(*first) == dossier.root_of(copy.start);
        !self.is_placed(copy.start)
            || dossier.first_shown(copy).is_some()
                && (dossier.graph.origin(copy.start).0 > *cut || is_beside())
    }

    fn moves_completed(&self, edits: Range<Op>, past_cuts: &PastCuts, homes: &Homes) -> Vec<Move> {
        let (graph, first) = (self.graph(), edits.start);
        let (branch, last) = graph.position(Op(edits.end.0 - 1));
        let start = graph.position(first).1.saturating_sub(limits::MOVE_EDITS);
        let recent = graph.pieces_on(branch, start.max(graph.branch(branch).seqs.start)..last + 1);
        let recent = Vec::from_iter(recent);
        let is_paste = |piece: &&Piece| clipped_chars(piece) > 0 && is_insertion(piece);

        // Whoever is only typing must not wait while a great deal of cut text is searched.
        let clipped = graph.pieces(edits).map(|it| clipped_chars(&it)).sum::<usize>();
        let is_typing = clipped == 0;
        let room = match is_typing {
            true => limits::COPY_CHARS,
            false => limits::MOVE_SEARCH_CHARS + clipped.min(limits::PAST_CUT_CHARS),
        };
        let mut cuts = self.latest_cuts(&recent, room);
        if cuts.is_empty() && past_cuts.is_empty() {
            return Vec::new();
        }
        // What is being pasted has no styles yet. If clauses were cut, it is taken line by line as they are.
        let has_clauses = LazyCell::new(|| {
            let heads = cuts.iter().map(|it| it.chars[0]).filter(|&it| self.is_placed(it));
            let mut heads = heads.map(|it| self.dossier().text.previous(it));
            heads.any(|it| self.dossier().is_head(it) && self.dossier().is_clause(it))
        });
        let pastes = recent.iter().filter(is_paste).filter(|_| !is_typing);
        let pastes = clippings(graph, pastes, room, move |_| *has_clauses);
        let pastes = with_parts(pastes);
        let typed = self.typed_sentences(&recent);

        let mut known = BTreeSet::from_iter(cuts.iter().map(|it| it.chars[0]));
        let written = pastes.iter().chain(typed.iter().map(|it| &it.0)).filter(|it| it.op >= first);
        let older = written.filter_map(|it| past_cuts.most_like(self.dossier(), it));
        cuts.extend(older.filter(|it| known.insert(it.chars[0])));

        // Text can be pasted many times, and has moved only to the first of those places.
        // The import of an older file can cut it again, and has then moved it too.
        let was_pasted =
            |cut: &Clipping| cut.op < self.start() && past_cuts.was_pasted(self.dossier(), cut);
        let (mut moves, mut unpasted, pastes) =
            pasted_moves(graph, &cuts, &pastes, first, homes, was_pasted);
        unpasted.retain(|it| !was_pasted(it));
        moves.extend(self.rewrites(&recent, &unpasted, &typed, &pastes, first, homes));
        let noted = recent.iter().filter_map(|it| self.dossier().move_of(it.first()));
        let noted = BTreeSet::from_iter(noted.chain(&moves).map(|it| it.first));
        let written = pastes.into_iter().chain(typed.iter().map(|it| &it.0));
        let new = written.clone().filter(|it| it.op >= first);
        let older = new.flat_map(|it| past_cuts.begun_in(self.dossier(), it));
        let older = Vec::from_iter(older.filter(|it| known.insert(it.chars[0]) && !was_pasted(it)));
        unpasted.extend(&older);
        unpasted.retain(|it| !noted.contains(&it.chars[0]));
        moves.extend(embedded_moves(graph, &unpasted, written, first));
        moves.retain(|it| self.is_plausible(it));
        // The source of a move may be only the start or the end of a cut.
        let ends = BTreeSet::from_iter(moves.iter().flat_map(|it| [it.first, it.last]));
        let unmoved = cuts.iter().filter(|it| {
            it.op >= first
                && [it.chars.first(), it.chars.last()].iter().flatten().all(|it| !ends.contains(it))
        });
        moves.extend(self.earlier_copies(&Vec::from_iter(unmoved)));
        moves
    }

    /// The sentences of as many of the latest cuts among some pieces as there is room for, the latest first.
    fn latest_cuts(&self, pieces: &[Piece], mut room: usize) -> Vec<Clipping> {
        let edits = Vec::from_iter(pieces.iter().filter(|it| !it.is_note()).cloned());
        let fitting = self.dossier().rows_of_edits(&edits, self.start()).filter(is_cut).rev();
        let fitting =
            Vec::from_iter(fitting.filter(|it| {
                room.checked_sub(room_for(it)).inspect(|&left| room = left).is_some()
            }));
        let sentences_of = |cut| self.dossier().sentences_of_cut(cut, self.start());
        let mut cuts = Vec::from_iter(fitting.iter().copied().flat_map(sentences_of));
        // A sentence may be cut in several goes, with other edits between them.
        let parts = fitting.iter().copied().flatten().filter(|it| {
            may_be_part_of_cut(it)
                && clipped_chars(it) > 0
                && !self.graph().spell(it.chars()).contains('\n')
        });
        let parts = Vec::from_iter(parts.cloned());
        let finished = BTreeSet::from_iter(cuts.iter().map(|it| (it.chars[0], it.chars.len())));
        let ends = BTreeMap::from_iter(cuts.iter().map(|it| (it.chars[0], it.is_finished())));
        let mut joined =
            if parts.len() > 1 && fitting.len() > 1 { sentences_of(&parts) } else { Vec::new() };
        joined.retain(|it| {
            it.is_finished()
                && !finished.contains(&(it.chars[0], it.chars.len()))
                && ends.get(&it.chars[0]) == Some(&false)
        });
        let within = BTreeSet::from_iter(joined.iter().flat_map(|it| &it.chars).copied());
        cuts.retain(|it| {
            !within.contains(&it.chars[0]) || it.letters[0].is_uppercase() && it.is_finished()
        });
        joined.into_iter().chain(cuts).collect()
    }

    /// The moves of those cuts that have been typed out again, or pasted in other words.
    fn rewrites(
        &self,
        recent: &[Piece],
        cuts: &[&Clipping],
        typed: &[(Clipping, bool)],
        pastes: &[&Clipping],
        first: Op,
        homes: &Homes,
    ) -> Vec<Move> {
        let noted = recent.iter().filter_map(|it| self.dossier().move_of(it.first()));
        let noted = BTreeSet::from_iter(noted.map(|it| (it.first, it.copy.start)));
        let concordance = Concordance::of(cuts.iter().copied());
        if concordance.is_empty() {
            return Vec::new();
        }
        let rewrite = |sentence: &Clipping, is_finished, length: usize| {
            let (cut, start) =
                (concordance.original_of(sentence, is_finished, homes)?, sentence.chars[0]);
            let (source, last) = (cut.chars[0], *cut.chars.last()?);
            let is_new = sentence.op > self.graph().origin(last).0
                && !noted.contains(&(source, start))
                && sentence.op.max(cut.op) >= first;
            let copy = start..start + length.min(limits::COPY_CHARS) as u32;
            is_new.then_some(Move { first: source, last, cut: cut.op, copy })
        };
        let typed = typed.iter().filter_map(|(it, is_finished)| rewrite(it, *is_finished, 1));
        typed.chain(pastes.iter().filter_map(|it| rewrite(it, true, it.chars.len()))).collect()
    }

    /// The sentences that some pieces have typed and that still show, and whether each is finished. A
    /// page that lags sends a few keystrokes as one insertion, so those are taken in too.
    fn typed_sentences(&self, pieces: &[Piece]) -> Vec<(Clipping, bool)> {
        let (graph, text) = (self.graph(), &self.dossier().text);
        let typed = pieces.iter().filter(|it| is_insertion(it) && clipped_chars(it) == 0);
        let (placed, drafted): (Vec<_>, Vec<_>) =
            typed.flat_map(Piece::chars).flatten().partition(|&it| self.is_placed(it));
        let shown = placed.iter().filter(|&&it| text.shown().contains(it));
        let sorted = text.sort(union(shown.map(|&it| it..it + 1)));
        let places = sorted.chunk_by(|one, next| text.touches(one.end - 1, next.start));
        let mut places =
            Vec::from_iter(places.map(|it| Vec::from_iter(it.iter().cloned().flatten())));
        // What this draft types has no place yet. It is taken to follow the latest keystroke that shows.
        let latest = placed.iter().rfind(|&&it| text.shown().contains(it));
        let follows = |(index, place): (usize, &Vec<Char>)| {
            Some((index, place.iter().position(|it| Some(it) == latest)? + 1))
        };
        match places.iter().enumerate().find_map(follows) {
            Some((index, at)) => _ = places[index].splice(at..at, drafted),
            None => places.push(drafted),
        }

        let mut found = Vec::new();
        for chars in places {
            let letters = Vec::from_iter(chars.iter().flat_map(|&it| graph.chars(it..it + 1)));
            for Range { start, end } in sentences(&letters) {
                // The keystroke after it may be the one that finishes it.
                let Some(&last) = chars[start..chars.len().min(end + 1)].iter().max() else {
                    continue;
                };
                let (chars, own) = (chars[start..end].into(), letters[start..end].into());
                let clipping = Clipping { op: graph.origin(last).0, chars, letters: own };
                let is_finished = clipping.is_finished() || letters.get(end) == Some(&'\n');
                found.push((clipping, is_finished));
            }
        }
        found
    }
}

/// Some edits in parts, each of which cuts and pastes no more than can be searched at once, or is one edit.
fn searchable_parts(graph: &Graph, edits: Range<Op>) -> Vec<Range<Op>> {
    let (mut parts, mut start, mut clipped) = (Vec::new(), edits.start, 0);
    for piece in graph.pieces(edits.clone()) {
        if clipped > 0 && clipped + clipped_chars(&piece) > limits::PAST_CUT_CHARS {
            parts.push(start..piece.first());
            (start, clipped) = (piece.first(), 0);
        }
        clipped += clipped_chars(&piece);
    }
    parts.push(start..edits.end);
    parts
}

/// The moves of cuts that were pasted with most of their letters as they were, from either end, if the
/// edits from `first` on have completed them; and then the cuts and the pastes that are no such thing.
fn pasted_moves<'a>(
    graph: &Graph,
    cuts: &'a [Clipping],
    pastes: &'a [Clipping],
    first: Op,
    homes: &Homes,
    was_pasted: impl Fn(&Clipping) -> bool,
) -> (Vec<Move>, Vec<&'a Clipping>, Vec<&'a Clipping>) {
    let shelved = if pastes.is_empty() { &[] } else { cuts };
    let mut shelves = [false, true].map(|is_backward| Shelf::of(shelved, is_backward));
    let (mut moves, mut moved) = (Vec::new(), BTreeSet::new());
    let mut by_home = BTreeMap::new();
    for (index, cut) in shelved.iter().enumerate().rev() {
        by_home.extend(homes.root(cut.op).map(|root| ((root, &cut.letters), index)));
    }
    let twin_beside = |paste: &Clipping, like: &'a Clipping| {
        by_home.get(&(homes.root(paste.op)?, &like.letters)).copied()
    };
    let mut is_move = |paste: &Clipping| {
        let matches = shelves.iter().filter_map(|it| Some((it.closest(paste)?, it.is_backward)));
        let Some(((shared, index), is_backward)) = matches.max() else { return false };
        let index = twin_beside(paste, &cuts[index]).unwrap_or(index);
        let cut = &cuts[index];
        // A sentence that is all there but for its stop has moved, however much has been added to it.
        let is_lengthened =
            cut.is_finished() && shared >= LENGTHENED_CHARS && shared + 1 >= cut.chars.len();
        let is_most = is_lengthened || 2 * shared > cut.chars.len().max(paste.chars.len());
        // Of a mere part of a sentence, only what was kept has moved. A diff often leaves a first "The" behind.
        let begins = |it: &&Clipping| !is_backward || it.letters[0].is_uppercase();
        let are_whole = [cut, paste]
            .iter()
            .all(|it| (it.is_finished() || it.letters.contains(&'\t')) && begins(it));
        let [source, copy] = [cut, paste].map(|it| {
            let length = if are_whole { it.chars.len() } else { shared }.min(limits::COPY_CHARS);
            if is_backward { &it.chars[it.chars.len() - length..] } else { &it.chars[..length] }
        });
        // A like clause that was written with the cut one, or before it, is no copy of it.
        let is_younger = || source.iter().any(|&it| graph.origin(it).0 < paste.op);
        if shared < limits::MOVED_CHARS || !is_most || source[0] == copy[0] || !is_younger() {
            return false;
        }
        shelves.iter_mut().for_each(|it| it.remove(cut));
        moved.insert(index);
        moves.extend((cut.op.max(paste.op) >= first && !was_pasted(cut)).then(|| Move {
            first: source[0],
            last: source[source.len() - 1],
            cut: cut.op,
            copy: copy[0]..copy[copy.len() - 1] + 1,
        }));
        true
    };
    let (at_home, others): (Vec<_>, Vec<_>) =
        pastes.iter().partition(|it| twin_beside(it, it).is_some());
    let pastes = at_home.into_iter().chain(others).filter(|it| !is_move(it)).collect();
    let cuts = cuts.iter().enumerate().filter(|it| !moved.contains(&it.0)).map(|it| it.1);
    (moves, cuts.collect(), pastes)
}

impl Clipping {
    /// Whether it ends as a sentence or a clause does.
    pub fn is_finished(&self) -> bool {
        without_signs(&self.letters).last().is_some_and(|&it| is_stop(it))
    }
}

pub(super) fn is_stop(letter: char) -> bool {
    matches!(letter, '.' | '!' | '?' | ';' | '。')
}

pub(super) fn is_insertion(piece: &Piece) -> bool {
    matches!(piece.effect(), Effect::Typed { .. } | Effect::Pasted { .. })
}

/// How many characters a piece pastes, cuts or rubs out, or none if they are too few to be a move.
pub(super) fn clipped_chars(piece: &Piece) -> usize {
    let is_clipping = matches!(
        piece.effect(),
        Effect::Pasted { .. } | Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. })
    );
    let count = piece.chars().map(|chars| chars.len()).sum();
    if is_clipping && count >= limits::MOVED_CHARS { count } else { 0 }
}

/// The clippings of as many of the latest pieces as there is room for, the latest first. A sentence ends at any newline
/// that `is_parting`.
pub(super) fn clippings<'a>(
    graph: &Graph,
    pieces: impl DoubleEndedIterator<Item = &'a Piece<'a>>,
    mut room: usize,
    is_parting: impl Fn(Char) -> bool,
) -> Vec<Clipping> {
    let mut clippings = Vec::new();
    for piece in pieces.rev() {
        let Some(left) = room.checked_sub(clipped_chars(piece)) else { continue };
        room = left;
        let chars = Vec::from_iter(piece.chars().flatten());
        let letters = Vec::from_iter(piece.chars().flat_map(|chars| graph.chars(chars)));
        let clipping = |it: Range<usize>| Clipping {
            op: piece.first(),
            chars: chars[it.clone()].into(),
            letters: letters[it].into(),
        };
        let sentences = sentences_and_items(&letters, |it| is_parting(chars[it]));
        clippings.extend(sentences.into_iter().map(clipping));
    }
    clippings
}

/// Some sentences that may be copies, and after each the parts between its stops, if it has several. A
/// copy is read as one with the sentence after it, if that begins with a figure or a bracket.
pub(super) fn with_parts(sentences: Vec<Clipping>) -> Vec<Clipping> {
    let mut all = Vec::new();
    for sentence in sentences {
        let Clipping { op, ref chars, ref letters } = sentence;
        let ranges = parts(letters, 0..letters.len(), |one, next| is_stop(one) && is_space(next));
        let shorter = ranges.filter(|it| (limits::MOVED_CHARS..letters.len()).contains(&it.len()));
        let part = |it: Range<usize>| Clipping {
            op,
            chars: chars[it.clone()].into(),
            letters: letters[it].into(),
        };
        let shorter = Vec::from_iter(shorter.map(part));
        all.push(sentence);
        all.extend(shorter);
    }
    all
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
