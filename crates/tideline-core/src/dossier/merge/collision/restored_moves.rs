//! Restoring excluded work that crossed a move.
//!
//! One person moved a sentence while another changed it, and one of the two is excluded. Whoever restores that work
//! has seen both, so nothing in their edits would show the [collision](super::relocation). They therefore sign a
//! mark at the copy that names the change, and its wording is offered there.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    moves::is_insertion,
    reader::Reader,
    stretch::{Stretch, summarize},
};
use crate::{
    Author, Char, Dossier, Edit, Key, Move, Op, Refusal,
    bits::{masks, stretches},
    graph::{Effect, Piece},
    limits,
    ranges::{covers, union},
};

/// A source that takes more steps to read might be beyond the budget of the sentence that must offer it.
const SOURCE_STEPS: usize = limits::SENTENCE_STEPS / 8;
/// The same for one that has been moved on more often.
const MOVES: usize = limits::MOVES_FOLLOWED / 2;

/// An author's excluded changes to a sentence that a colleague has moved.
pub(in crate::dossier) struct MissedChange {
    /// The last of them.
    pub op: Op,
    /// All the characters of the sentence where it was, in reading order.
    pub source: Vec<Char>,
    /// The first character of its latest copy; unless the change has been offered there, or makes no difference.
    pub copy: Option<Char>,
}

/// The excluded notes of one author's moves, by the first characters of their copies.
pub(in crate::dossier) struct ExcludedMoves<'a> {
    dossier: &'a Dossier,
    by_copy: BTreeMap<Char, &'a Move>,
}

/// A part of some restored text that its author had moved there, perhaps unaware of `changes` to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier) struct MovedPart {
    source: [Char; 2],
    offsets: Range<u32>,
    changes: Vec<Op>,
}

impl<'a> ExcludedMoves<'a> {
    pub fn among(dossier: &'a Dossier, edits: &[Piece]) -> Self {
        let moves = edits.iter().filter_map(|it| dossier.move_of(it.first()));
        Self { dossier, by_copy: moves.map(|it| (it.copy.start, it)).collect() }
    }

    fn to(&self, char: Char) -> Option<&'a Move> {
        self.by_copy.range(..=char).next_back().map(|it| *it.1).filter(|it| it.copy.contains(&char))
    }

    /// The move of counted text that led to a character, perhaps by way of others.
    pub fn origin_of(&self, char: Char) -> Option<&'a Move> {
        let moves = std::iter::successors(self.to(char), |it| self.to(it.first));
        moves
            .take(self.by_copy.len().min(limits::SIDES))
            .find(|it| self.dossier.counts_char(it.first))
    }

    /// The moves of counted text whose copies the same `edits` have not deleted again.
    fn lasting(&self, edits: &[Piece]) -> impl Iterator<Item = &'a Move> {
        let deletions = edits.iter().filter(|it| !self.by_copy.is_empty() && !is_insertion(it));
        let deleted = union(deletions.flat_map(Piece::chars));
        let kept =
            self.by_copy.values().filter(move |it| it.copy.clone().any(|it| !covers(&deleted, it)));
        kept.filter_map(|it| self.origin_of(it.copy.start))
    }

    /// The parts of some excluded text that were moved from counted text.
    pub fn moved_parts(&self, chars: &[Char]) -> Vec<MovedPart> {
        let mut copies = BTreeMap::<Char, Range<u32>>::new();
        for (offset, moved) in (0..).zip(chars).filter_map(|it| Some((it.0, self.to(*it.1)?))) {
            copies.entry(moved.copy.start).or_insert(offset..offset).end = offset + 1;
        }
        let part = |(copy, offsets)| {
            let (dossier, moved) = (self.dossier, self.origin_of(copy)?);
            let (root, ends) = (dossier.root_of(moved.first), [moved.first, moved.last]);
            let source = Stretch::read(
                dossier,
                root,
                ends.map(Some),
                &mut Reader::within(limits::SENTENCE_STEPS),
            )?;
            let all = 0..source.chars.len();
            let unseen = source
                .rows_in(&all)
                .filter(|it| it.counts && !dossier.had_seen(moved.cut, it.last().1));
            let changes = source.sides(&summarize(unseen, source.branches.len()));
            Some(MovedPart { source: ends, offsets, changes })
        };
        copies.into_iter().filter_map(part).collect()
    }
}

impl Dossier {
    /// The sentences that colleagues have moved, of those in which an author's excluded edits changed some
    /// characters. One that the author moved too is left out.
    pub(in crate::dossier) fn missed_changes(
        &self,
        author: Key,
        (edits, changed): (&[Piece], &[Range<Char>]),
        own_moves: &ExcludedMoves,
    ) -> Vec<MissedChange> {
        let own =
            own_moves.lasting(edits).map(|it| [it.first, it.last].map(|it| self.text.address(it)));
        let own = BTreeMap::from_iter(own.map(|[first, last]| (first, last)));
        let missed = |moved: &Move| {
            let (ends, mut steps) = ([moved.first, moved.last], SOURCE_STEPS);
            let [first, last] = ends.map(|it| self.text.address(it));
            own.range(..=last).next_back().is_none_or(|it| *it.1 < first).then_some(())?;
            let onward = |it: &&Move| Some(self.moves_out_of(it.copy.clone()).next()?.1);
            let mut moves = std::iter::successors(Some(moved), onward).take(MOVES);
            let copy = moves.find(|it| self.start_of_copy(&it.copy).is_some())?.copy.start;
            let source = Stretch::read_within(self, ends, &mut steps, &mut Reader::unlimited())?;
            let all = 0..source.chars.len();
            let own =
                source.rows_in(&all).filter(|it| !it.counts && self.graph.author(it.op) == author);
            let op = own.map(|it| it.last()).max()?.1;
            let text = self.spell(&source.trimmed(&source.sight(op).reading()));
            let is_due = self.offered_at(copy).all(|it| it != op)
                && !text.chars().eq(self.graph.chars(moved.copy.clone()));
            let change = MissedChange { op, source: source.chars, copy: is_due.then_some(copy) };
            (!self.had_seen(op, moved.cut)).then_some(change)
        };
        let moves = self.moves_across(edits, changed).into_iter();
        moves.filter(|it| self.counts_char(it.first)).filter_map(missed).collect()
    }

    /// The counted moves whose sources hold any of the characters that some edits have `changed`.
    fn moves_across(&self, edits: &[Piece], changed: &[Range<Char>]) -> Vec<&Move> {
        let anchors = edits.iter().filter_map(|it| match it.effect() {
            Effect::Typed { anchor, .. } | Effect::Pasted { anchor, .. } => Some(anchor.char),
            _ => None,
        });
        let near = union(anchors.map(|it| it..it + 1).chain(changed.iter().cloned()));
        let cut = near.into_iter().flat_map(masks).flat_map(|(word, mask)| {
            let counted = mask & self.text.visibility.inserted_word(word);
            stretches(counted & !self.text.shown().word(word), word * 64)
        });
        let cuts = BTreeSet::from_iter(union(cut).into_iter().flat_map(self.deleters_of()));
        let notes = cuts.into_iter().flat_map(|it| self.notes_of_cut(it));
        let (address, changed) =
            (|it| self.text.address(it), LazyCell::new(|| self.text.sort(changed.to_vec())));
        let holds_any = |moved: &&Move| {
            let next = changed.partition_point(|it| address(it.end - 1) < address(moved.first));
            changed.get(next).is_some_and(|it| address(it.start) <= address(moved.last))
        };
        let moves = notes.filter_map(|it| Some((it, self.move_of(it).filter(holds_any)?)));
        BTreeMap::from_iter(moves.map(|it| (self.graph.id(it.0), it.1))).into_values().collect()
    }
}

impl MovedPart {
    /// Whether it lacks a colleague's changes.
    pub fn is_stale(&self) -> bool {
        !self.changes.is_empty()
    }
}

impl Author<'_> {
    /// Notes the moves within a restored text that begins at `start`, and marks the stale ones. A source that the
    /// restoration has deleted is in `cuts`: the end of each range and its deletion, by its start.
    pub(in crate::dossier) fn note_restored_moves(
        &mut self,
        copies: &[MovedPart],
        (start, retired): (Char, Op),
        cuts: &BTreeMap<Char, (Char, Op)>,
    ) -> Result<(), Refusal> {
        for &MovedPart { source: [first, last], ref offsets, ref changes } in copies {
            let cut = cuts.range(..=first).next_back().filter(|it| first < it.1.0).map(|it| it.1.1);
            let Some(cut) = cut.or((!changes.is_empty()).then_some(retired)) else { continue };
            let at = start + offsets.start;
            let length = offsets.len().min(limits::COPY_CHARS) as u32;
            let copy = at..(at + length).min(self.graph().origin(at).1.end);
            self.edit(&Edit::Moved(Move { first, last, cut, copy }))?;
            if let Some(sides) = changes.chunks(limits::SIDES).next() {
                self.edit(&Edit::Mark { at, sides: sides.into() })?;
            }
        }
        Ok(())
    }
}
