//! An older file that changes or deletes a line which has been moved since.
//!
//! Its edits fall on the hidden original. If its author's log has seen the move by then, nothing in them would say
//! that the copy lacks them, so the author marks that.

use std::collections::BTreeSet;

use super::{Trail, moves::is_insertion};
use crate::{Author, Char, Op, Refusal, limits};

impl Author<'_> {
    /// Marks the copy of each line in which the edits from `first` on have deleted text that was moved.
    pub(super) fn mark_overtaken_copies(&mut self, first: Op) -> Result<(), Refusal> {
        for copy in self.overtaken_copies(first).unwrap_or_default() {
            self.edit(&self.dossier().firm_mark(copy, Vec::new()))?;
        }
        Ok(())
    }

    fn overtaken_copies(&self, first: Op) -> Option<BTreeSet<Char>> {
        let (dossier, graph) = (self.dossier(), self.graph());
        let last = graph.prev(self.start()).filter(|_| self.recorder.is_planned())?;
        let (mut trail, mut copies) = (Trail::new(dossier), BTreeSet::new());
        let moved_again =
            graph.pieces(first..graph.end()).filter_map(|it| dossier.move_of(it.first()));
        let moved_again = moved_again.filter(|it| graph.origin(it.copy.start).0 >= first);
        let moved_again = BTreeSet::from_iter(moved_again.map(|it| it.first));
        for piece in
            graph.pieces(first..graph.end()).filter(|it| !is_insertion(it) && !it.is_note())
        {
            let chars = Vec::from_iter(piece.chars().flatten().filter(|&it| self.is_placed(it)));
            for line in chars.split(|&it| dossier.letter(it) == '\n') {
                let Some(&char) = line.first().filter(|it| !moved_again.contains(it)) else {
                    continue;
                };
                if dossier.text.shown().contains(char) {
                    continue;
                }
                let copy = trail.follow(char)?;
                // The card of moved lines knows of one's own change of words in them.
                let is_part = line.len() + limits::MOVED_CHARS <= dossier.line_around(copy).len();
                let is_unsaid = |&cut: &Op| {
                    dossier.had_seen(last, cut) && !(is_part && graph.author(cut) == self.key())
                };
                if dossier.text.shown().contains(copy)
                    && trail.deletions_of(char)?.iter().any(is_unsaid)
                {
                    copies.insert(copy);
                }
            }
        }
        Some(copies)
    }
}
