//! Which changes to moved lines have been put before someone who then chose.
//!
//! Such a choice is a mark, its edits, and then an [`Edit::Choose`] that names the note of the move and
//! that mark. It has heard whatever its author had seen. It is taken back by another that names it.

use std::collections::BTreeSet;

use crate::{
    Dossier, Edit, Key, Op,
    dossier::merge::collision::{Trail, trail::NOTE_STEPS},
    graph::Effect,
    limits,
};

/// The choices that name one note.
pub(super) struct Hearings<'a> {
    dossier: &'a Dossier,
    /// The first and last operations of the latest of those that stand.
    standing: Vec<[Op; 2]>,
    /// Those who have taken one back, and so have typed again what it removed.
    pub undoers: BTreeSet<Key>,
}

impl<'a> Hearings<'a> {
    pub fn of(dossier: &'a Dossier, note: Op, trail: &mut Trail) -> Option<Self> {
        let graph = &dossier.graph;
        let choices = Vec::from_iter(dossier.choices_naming(note));
        trail.spend(choices.len() * NOTE_STEPS)?;
        let (undone, mut standing): (Vec<_>, Vec<_>) =
            choices.into_iter().partition(|&it| dossier.is_settled(it));
        standing.sort_by_cached_key(|&it| (graph.position(it).1, graph.id(it)));
        let with_start = |choice| match graph.piece(choice).effect() {
            Effect::Edit(Edit::Choose { marks, .. }) => Some([*marks.last()?, choice]),
            _ => None,
        };
        let standing =
            standing.into_iter().rev().take(limits::MOVES_FOLLOWED).filter_map(with_start);
        let undoers = undone.into_iter().map(|it| graph.author(it)).collect();
        Some(Self { dossier, standing: standing.collect(), undoers })
    }

    /// The steps that one question takes.
    pub fn steps(&self) -> usize {
        1 + self.standing.len()
    }

    pub fn have_heard(&self, edit: Op) -> bool {
        self.standing.iter().any(|&[start, _]| self.dossier.had_seen(start, edit))
    }

    /// Whether an edit is part of a choice that stands.
    pub fn include(&self, edit: Op) -> bool {
        let reaches = |later, earlier| self.dossier.graph.reaches(later, earlier);
        self.standing.iter().any(|&[start, end]| reaches(end, edit) && reaches(edit, start))
    }
}
