//! Two people who settle one collision differently while apart.
//!
//! A choice deletes what it does not keep, so two choices can delete everything. Both are then
//! [losses](super::loss), whatever text is left.

use super::{answers::Answers, inquiry::Inquiry, loss::Losses, reader::Reader, stretch::Stretch};
use crate::{Char, Dossier, Edit, Move, Op, graph::Effect, limits};

impl Inquiry<'_> {
    /// Adds the choices here that changed the text, to different wordings, unseen by each other.
    pub fn add_contrary_choices(&self, answers: &mut Answers, losses: &mut Losses) {
        let (dossier, graph) = (self.stretch.dossier, &self.stretch.dossier.graph);
        let notes = self.stretch.notes.iter().filter(|it| self.own.contains(&it.0));
        let choices = notes.filter_map(|&(cell, op)| match graph.piece(op).effect() {
            Effect::Edit(Edit::Choose { marks, text, .. }) if !marks.is_empty() => {
                Some((cell, dossier.last_change_of(op)?, text))
            }
            _ => None,
        });
        let choices = Vec::from_iter(choices);
        if choices.len().pow(2) > limits::NOTES_COMPARED {
            // They are too many to compare in pairs, so only a choice that saw them all will do.
            let last = choices.iter().map(|it| it.1).max();
            let is_seen = |edit| last.is_some_and(|last| dossier.had_seen(last, edit));
            let mut edits = choices.iter().map(|it| it.1);
            if !edits.all(is_seen) && !choices.iter().all(|it| answers.cover([it.1; 2])) {
                losses.places.extend(choices.iter().map(|it| it.0).min());
            }
            return;
        }
        for &(cell, edit, text) in &choices {
            let mut others = choices.iter().filter(|it| it.2 != text).map(|it| [edit, it.1]);
            if others.any(|both| dossier.are_concurrent(both) && !answers.cover(both)) {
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
        let Stretch { dossier, chars, notes, .. } = self.stretch;
        for &(cell, note) in notes.iter().filter(|it| self.own.contains(&it.0)) {
            let Some(moved) = dossier.move_of(note).filter(|it| it.copy.start == chars[cell])
            else {
                continue;
            };
            let is_gone = |moved| dossier.destination(moved).is_none();
            let mut twins = dossier.twins_after(note, moved).filter(|&it| is_gone(it)).peekable();
            if dossier.first_shown(&moved.copy).is_some()
                || twins.peek().is_none()
                || !is_gone(moved)
            {
                continue;
            }
            let Some(deletion) = dossier.deletion_of(moved.copy.start, reader) else { continue };
            let mut others = twins.filter_map(|it| dossier.deletion_of(it.copy.start, reader));
            if others.any(|it| dossier.are_concurrent([deletion, it]))
                && !answers.cover([deletion; 2])
            {
                let end = dossier.text.address(moved.copy.end - 1);
                let length = chars[cell..].partition_point(|&it| dossier.text.address(it) <= end);
                losses.add(note, cell..cell + length, cell);
            }
        }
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

    /// The moves of the same text that were made unseen by one, and that come after it in an order
    /// which all peers share. Each pair is thus found once.
    fn twins_after<'a>(&'a self, note: Op, moved: &'a Move) -> impl Iterator<Item = &'a Move> {
        let insertion = self.graph.origin(moved.first).1;
        let end = if insertion.contains(&moved.last) { moved.last + 1 } else { insertion.end };
        let others = self.moves_out_of(moved.first..end.max(moved.first + 1));
        others.take(limits::MOVES_FOLLOWED).filter_map(move |(id, it)| {
            let is_later = it.first > moved.first || id > self.graph.id(note);
            (is_later && self.are_concurrent([moved.cut, it.cut])).then_some(it)
        })
    }

    /// One of the counted edits that deleted a character: the same on every peer.
    fn deletion_of(&self, char: Char, reader: &mut Reader) -> Option<Op> {
        let stretch = Stretch::read(self, self.root_of(char), [Some(char); 2], reader)?;
        let deletions = stretch
            .rows_in(&(0..1))
            .filter(|it| it.counts && it.deletes)
            .map(|it| it.op)
            .min_by_key(|&it| self.graph.id(it));
        deletions.filter(|_| !stretch.is_crowded)
    }
}
