//! Two people who settle one collision differently while apart.
//!
//! A choice deletes what it does not keep, so two choices can delete everything. Both are then
//! [losses](super::loss), whatever text is left.

use std::collections::BTreeMap;

use super::{
    answers::Answers,
    budget::COMPARISON_STEPS,
    inquiry::Inquiry,
    loss::Losses,
    reader::Reader,
    stretch::{Contribution, Stretch},
};
use crate::{
    Dossier, Edit, Fingerprint, Move, Op, OpId,
    graph::{BranchId, Effect},
    limits,
};

/// A copy that begins at a cell, with the note that says so.
struct NotedCopy {
    cell: usize,
    note: Op,
    moved: Move,
    /// The other copies of the same text that are gone, each after the id of its note.
    twins: Vec<(OpId, Move)>,
}

impl Inquiry<'_> {
    /// The choices here that changed the text or kept moved lines: the cell of each, its last change, and what it chose.
    pub fn choices(&self) -> impl Iterator<Item = (usize, Op, &Fingerprint)> {
        let dossier = self.stretch.dossier;
        let notes = self.stretch.notes.iter().filter(|it| self.own.contains(&it.0));
        notes.filter_map(|&(cell, op)| match dossier.graph.piece(op).effect() {
            Effect::Edit(Edit::Choose { marks, text, .. }) if !marks.is_empty() => {
                // To keep moved lines as they read is to refuse a change that is not in them yet.
                let is_of_lines = matches!(
                    dossier.graph.piece(marks[0]).effect(),
                    Effect::Edit(Edit::MovedLines(_))
                );
                let keeping = (is_of_lines && !dossier.is_settled(op)).then_some(op);
                Some((cell, dossier.last_change_of(op).or(keeping)?, text))
            }
            _ => None,
        })
    }

    /// Adds the choices here that changed the text, to different wordings, unseen by each other.
    pub fn add_contrary_choices(&self, answers: &mut Answers, losses: &mut Losses) {
        let (dossier, choices) = (self.stretch.dossier, Vec::from_iter(self.choices()));
        if self.spend(choices.len().pow(2) * COMPARISON_STEPS).is_none() {
            // They are too many to compare in pairs, so only a choice that saw them all will do.
            let last = choices.iter().map(|it| it.1).max();
            let is_seen = |edit| last.is_some_and(|last| dossier.had_seen(last, edit));
            let mut edits = choices.iter().map(|it| it.1);
            if !edits.all(is_seen) && !choices.iter().all(|it| answers.cover([it.1; 2], it.0)) {
                losses.places.extend(choices.iter().map(|it| it.0).min());
            }
            return;
        }
        for &(cell, edit, text) in &choices {
            let mut others = choices.iter().filter(|it| it.2 != text).map(|it| [edit, it.1]);
            if others.any(|both| dossier.are_concurrent(both) && !answers.cover(both, cell)) {
                losses.add(edit, cell..cell + 1, cell);
            }
        }
    }

    /// Adds each copy here that has a twin, if each of the two was deleted by someone who may have
    /// meant to keep the other. Twins come of two people moving or restoring one sentence at once.
    pub fn add_vanished_twins(
        &self,
        answers: &mut Answers,
        losses: &mut Losses,
        reader: &mut Reader,
    ) {
        let Stretch { dossier, chars, .. } = self.stretch;
        for NotedCopy { cell, note, moved, twins } in self.copies(reader) {
            if !dossier.has_vanished(&moved) {
                continue;
            }
            // Of each pair, only the one that comes first is marked. A single sentence does not know of
            // its twin in a run, so there it is the run's that is marked.
            let is_run = dossier.move_of(note).is_none();
            let is_first = |(id, twin): &&(OpId, Move)| {
                (moved.first, dossier.graph.id(note)) < (twin.first, *id)
                    || is_run
                        && dossier.moves_out_of(twin.first..twin.first + 1).any(|it| it.0 == *id)
            };
            let twins = twins.iter().filter(is_first);
            let others = Vec::from_iter(twins.map(|it| self.deletions_of(&it.1, reader)));
            if others.is_empty() {
                continue;
            }
            let knew_of = |some: &[Op], others: &[Op]| {
                others
                    .first()
                    .is_none_or(|&other| some.iter().any(|&it| dossier.had_seen(it, other)))
            };
            let is_lost =
                match self.deletions_of(&moved, reader).zip(Option::<Vec<_>>::from_iter(others)) {
                    Some((own, others)) => {
                        others.iter().any(|other| !knew_of(&own, other) && !knew_of(other, &own))
                            && own.iter().any(|&it| !answers.cover([it; 2], cell))
                    }
                    None => !answers.cover([note; 2], cell),
                };
            if is_lost {
                let end = dossier.text.address(moved.copy.end - 1);
                let length = chars[cell..].partition_point(|&it| dossier.text.address(it) <= end);
                losses.add(note, cell..cell + length, cell);
            }
        }
    }

    /// The deletions of the twins of the copies here, for a choice to record that it knew of them.
    pub fn deletions_of_twins(&self, reader: &mut Reader) -> Vec<(BranchId, Contribution)> {
        let dossier = self.stretch.dossier;
        let twins = self.copies(reader).into_iter().flat_map(|it| it.twins);
        let deletions = twins.filter_map(|it| self.deletions_of(&it.1, reader)?.first().copied());
        deletions.map(|op| Contribution::of(dossier, op)).collect()
    }

    /// The copies that begin here.
    fn copies(&self, reader: &mut Reader) -> Vec<NotedCopy> {
        let Stretch { dossier, chars, notes, .. } = self.stretch;
        let single =
            notes.iter().filter(|it| self.own.contains(&it.0)).filter_map(|&(cell, note)| {
                let moved = dossier.move_of(note).filter(|it| it.copy.start == chars[cell])?;
                let twins =
                    dossier.vanished_twins(moved).map(|(id, it)| (id, it.clone())).collect();
                Some(NotedCopy { cell, note, moved: moved.clone(), twins })
            });
        let parts = self.restored_in(&self.own, reader).into_iter().filter_map(|(note, moved)| {
            let cell = self.stretch.cell_from(moved.copy.start);
            let mut twins = dossier.restored_twins(&moved);
            twins.retain(|it| dossier.has_vanished(&it.1));
            let is_here = self.own.contains(&cell) && chars[cell] == moved.copy.start;
            is_here.then_some(NotedCopy { cell, note, moved, twins })
        });
        let mut all = Vec::from_iter(single.chain(parts));
        all.sort_by_cached_key(|it| (it.cell, dossier.graph.id(it.note)));
        all
    }

    /// The last counted deletion by each author within the copy of a move, in order of their keys;
    /// unless there is too much there to read.
    fn deletions_of(&self, Move { copy, .. }: &Move, reader: &mut Reader) -> Option<Vec<Op>> {
        let stretch = self.read_elsewhere([copy.start, copy.end - 1], reader)?;
        let graph = &stretch.dossier.graph;
        let (all, mut lasts) = (0..stretch.chars.len(), BTreeMap::new());
        for (seq, op) in
            stretch.rows_in(&all).filter(|it| it.counts && it.deletes).map(|it| it.last())
        {
            let found = (seq, graph.id(op), op);
            let last = lasts.entry(graph.author(op)).or_insert(found);
            *last = found.max(*last);
        }
        Some(lasts.into_values().map(|it| it.2).collect())
    }
}

impl Dossier {
    /// The last edit with which a choice changed the text, if it did.
    fn last_change_of(&self, choice: Op) -> Option<Op> {
        let earlier = std::iter::successors(self.graph.prev(choice), |&op| self.graph.prev(op));
        let is_own_mark = |op| self.sides_of(op).is_some_and(|sides| !sides.is_empty());
        let mut edits = earlier.take_while(|&op| !is_own_mark(op)).enumerate();
        // Behind so many formats and notes, there is taken to be a change.
        let is_change = |op| self.graph.piece(op).chars().next().is_some();
        edits.find(|&(index, op)| index == limits::SIDES || is_change(op)).map(|it| it.1)
    }

    /// The moves of the same text that were made unseen by one, and whose copies are gone.
    fn vanished_twins<'a>(&'a self, moved: &'a Move) -> impl Iterator<Item = (OpId, &'a Move)> {
        // Two notes of one sentence may begin a word or two apart, if a mover changed its start.
        let (insertion, reach) = (self.graph.origin(moved.first).1, moved.copy.len() as u32 / 2);
        let start = moved.first.saturating_sub(reach).max(insertion.start);
        let near = self.moves_out_of(start..insertion.end.min(moved.first + reach + 1));
        let are_in_order = |first, last| {
            self.root_of(first) == self.root_of(last)
                && self.text.address(first) <= self.text.address(last)
        };
        near.take(limits::MOVES_FOLLOWED).filter(move |(_, it)| {
            are_in_order(moved.first, it.last)
                && are_in_order(it.first, moved.last)
                && self.are_concurrent([moved.cut, it.cut])
                && self.has_vanished(it)
        })
    }

    /// Whether the copy of a move has been deleted, and not just moved on.
    pub(super) fn has_vanished(&self, Move { copy, .. }: &Move) -> bool {
        self.start_of_copy(copy).is_none() && self.moves_out_of(copy.clone()).next().is_none()
    }
}
