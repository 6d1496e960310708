//! Whole lines that one person moved while another changed them.
//!
//! To the merge a move is a deletion and an unrelated insertion, so a colleague's words, new sub-clauses
//! and styles stay at the old place, and the copy reads as if they had done nothing.
//!
//! 1. An author whose paste is exactly some lines that they cut signs [a note of that](noting).
//! 2. The note's source is [read](walk) as it would be had nobody cut it, and cut into [lines](source).
//! 3. If that has changes which no choice has been offered, they are [merged](merging) into the copy word by
//!    word, by the [trail](super::trail) from each character to its copy. The result is [offered](stale).
//! 4. [One choice](settling) changes the copy, and removes what was left at the old place.
//!
//! If a move is excluded after a colleague has changed its copy, the same is done the other way round.
//!
//! The sentences of those lines have [notes of their own](super::relocation) too. Their marks stand wherever
//! this offers nothing, as when a colleague joined a moved line to its neighbour.

mod formats;
mod hearings;
mod merging;
mod noting;
mod restyling;
mod settling;
mod source;
mod stale;
mod walk;

use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

pub(super) use merging::Hunk;
pub(super) use settling::{Settlement, hunks_of};
pub(super) use stale::Stale;

use super::{Trail, moves::is_insertion, trail::NOTE_STEPS};
use crate::{
    Char, Dossier, Edit, Key, Move, Op, Recorder, dossier::formatting::Layers, graph::Effect,
    limits,
};
use hearings::Hearings;

/// The note of a move, as the edits that it cut across must see it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Note {
    op: Op,
    moved: Move,
    /// Whether it no longer counts. The lines are then back, so its copy is read as the source, and its
    /// source as the copy.
    is_excluded: bool,
}

/// The reading of one note.
struct Inquest<'a, 'b> {
    dossier: &'a Dossier,
    note: Note,
    hearings: Hearings<'a>,
    /// It holds the steps of the note's author.
    trail: &'b mut Trail<'a>,
    layers: &'b mut Layers<'a>,
    /// The characters of the source's document whose insertions count, in reading order.
    counted: &'b [Range<Char>],
}

impl Dossier {
    /// Reads each note of moved lines, in the same order on every replica. Each author has their own steps,
    /// which go to their latest notes first, so a flood can crowd out nobody else's.
    fn read_moved_lines<'a, T>(
        &'a self,
        mut read: impl FnMut(&mut Inquest<'a, '_>) -> Option<T>,
    ) -> Vec<T> {
        let (graph, mut by_author) = (&self.graph, BTreeMap::<Key, Vec<_>>::new());
        // An excluded note is on every replica only if something that counts was built on it.
        let held = LazyCell::new(|| graph.history(self.now().essentials().tips(graph)));
        for &(_, op) in &self.collision_index.copies.of_lines {
            let Effect::Edit(Edit::MovedLines(moved)) = graph.piece(op).effect() else { continue };
            let is_excluded = !self.verdicts.counts(graph, op);
            if !is_excluded || !self.counts_char(moved.copy.start) && held.contains(graph, op) {
                let note = Note { op, moved: moved.clone(), is_excluded };
                by_author.entry(graph.author(op)).or_default().push(note);
            }
        }
        let (mut found, mut layers, mut documents) =
            (Vec::new(), Layers::new(self), BTreeMap::new());
        for mut notes in by_author.into_values() {
            notes.sort_by_cached_key(|it| (Reverse(graph.position(it.op).1), graph.id(it.op)));
            let mut copies = BTreeSet::new();
            notes.retain(|it| copies.insert(it.moved.copy.start));
            let trail = &mut Trail::new(self);
            for note in notes {
                let hearings =
                    trail.spend(NOTE_STEPS).and_then(|()| Hearings::of(self, note.op, trail));
                let Some(hearings) = hearings else { break };
                let root = self.root_of(note.ends(self)[1]);
                let counted = documents.entry(root).or_insert_with(|| self.counted_chars(root));
                let (dossier, layers) = (self, &mut layers);
                found.extend(read(&mut Inquest {
                    dossier,
                    note,
                    hearings,
                    trail,
                    layers,
                    counted,
                }));
            }
        }
        found
    }

    /// The cut and the paste of each move of lines, whether it counts or not.
    pub(in crate::dossier) fn edits_that_move_lines(&self) -> BTreeSet<Op> {
        let edits = |&(copy, note): &(Char, Op)| match self.graph.piece(note).effect() {
            Effect::Edit(Edit::MovedLines(moved)) => Some([moved.cut, self.graph.origin(copy).0]),
            _ => None,
        };
        self.collision_index.copies.of_lines.iter().filter_map(edits).flatten().collect()
    }

    /// Not every replica holds excluded text, so it must cost a note no steps. It is passed over once, here.
    fn counted_chars(&self, root: Char) -> Vec<Range<Char>> {
        let all = self.text.following(root);
        all.flat_map(|chars| self.text.visibility.inserted_among(chars)).collect()
    }

    /// The note of the last lines that were moved by the paste of a character.
    pub(super) fn note_of_lines_at(&self, char: Char) -> Option<Op> {
        let paste = self.graph.origin(char).1;
        let notes =
            self.collision_index.copies.of_lines.range((paste.start, Op(0))..(paste.end, Op(0)));
        let notes = notes.rev().take(limits::SIDES).map(|it| it.1);
        let is_movers =
            |&it: &Op| self.graph.author(it) == self.graph.author(self.graph.origin(char).0);
        notes.filter(is_movers).filter(|&it| self.verdicts.counts(&self.graph, it)).max()
    }
}

impl Recorder {
    /// The records to sign before changing or commenting on some characters that may have been moved. If that move is
    /// excluded, the change or the comment can then go back with the lines.
    pub(in crate::dossier) fn records_of_moves(
        &mut self,
        dossier: &Dossier,
        chars: &[Char],
    ) -> Vec<Edit> {
        let notes = Vec::from_iter(chars.iter().filter_map(|&it| dossier.note_of_lines_at(it)));
        if notes.is_empty() { Vec::new() } else { self.records_of(dossier, notes.into_iter()) }
    }
}

impl Note {
    /// The head and the last character of the lines that are hidden.
    fn ends(&self, dossier: &Dossier) -> [Char; 2] {
        let Move { first, last, ref copy, .. } = self.moved;
        if !self.is_excluded {
            return [first, last];
        }
        // Words that were pasted into an empty line have no head of their own.
        let has_head = dossier.graph.origin(copy.start).1.start < copy.start
            && dossier.letter(copy.start - 1) == '\n';
        [copy.start - u32::from(has_head), copy.end - 1]
    }

    /// Whether an edit may have been made to those lines by someone who took them to be staying.
    fn is_crossed_by(&self, dossier: &Dossier, edit: Op) -> bool {
        match self.is_excluded {
            true => dossier.had_seen(edit, self.op),
            false => {
                dossier.are_concurrent([edit, self.moved.cut]) || self.is_overtaken(dossier, edit)
            }
        }
    }

    /// Whether the mover replaced some words of those lines, and cut those words too. Only the import of an older file
    /// does both, and it may be either of the two.
    fn is_overtaken(&self, dossier: &Dossier, edit: Op) -> bool {
        let (graph, Move { first, last, cut, copy }) = (&dossier.graph, &self.moved);
        // Whoever restores an excluded change deletes again too, and names that change in a mark at the copy.
        let has_restored_change = || {
            let marks = dossier.collision_index.marks.at(copy.clone());
            let counted =
                marks.filter(|it| dossier.verdicts.counts(graph, it.1)).take(limits::SIDES);
            let mut sides = counted.filter_map(|it| dossier.sides_of(it.1)).flatten();
            sides.any(|&it| !dossier.verdicts.counts(graph, it))
        };
        let cuts_again = |op: Op| {
            let Effect::Edit(Edit::Delete { ranges }) = graph.piece(op).effect() else {
                return false;
            };
            let Some(again) = ranges.first() else { return false };
            let [first, start, last] =
                [*first, again.start, *last].map(|it| dossier.text.address(it));
            // Whoever restores a version deletes its hidden text once more, and notes that as moved.
            op != *cut
                && first < start
                && start <= last
                && again.len() < copy.len()
                && graph.piece(*cut).chars().any(|it| it.contains(&again.start))
                && dossier.notes_of_cut(op).next().is_none()
                && !has_restored_change()
        };
        edit != *cut
            && (graph.reaches(edit, *cut) || graph.reaches(*cut, edit))
            && (cuts_again(edit)
                || is_insertion(&graph.piece(edit)) && graph.prev(edit).is_some_and(cuts_again))
    }
}

impl Inquest<'_, '_> {
    fn is_apart(&self, edit: Op) -> bool {
        self.note.is_crossed_by(self.dossier, edit)
    }
}
