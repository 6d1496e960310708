//! Letters that have outlived their line, and show in another.
//!
//! The card of a moved sentence knows only that sentence and its source, so it must not take such letters for a part of
//! either. Restored work has no [tangle](super::tangles) to see to them.

use std::collections::BTreeSet;

use super::{Wording, inquiry::Inquiry, relocation::Rival};
use crate::{Attribute, Char, Dossier, Op, dossier::formatting::Layers, limits};

impl Dossier {
    /// The deletion that dropped the line of a newline, if that is recorded.
    pub(super) fn dropping_at(&self, layers: &mut Layers, head: Char) -> Option<Op> {
        let is_hidden = self.graph.is_text(head) && !self.text.shown().contains(head);
        let record = is_hidden.then(|| layers.format_at(Attribute::GONE, head))??;
        self.drops(record, head).then(|| self.deletion_before(record))
    }

    /// Those of some characters that show, though their line has been dropped.
    pub(super) fn outliving(&self, chars: impl Iterator<Item = Char>) -> Vec<Char> {
        let mut layers = Layers::new(self);
        let shown = Vec::from_iter(chars.filter(|&it| self.text.shown().contains(it)));
        let runs = shown.chunk_by(|&one, &next| next == one + 1).filter(|run| {
            let earlier = std::iter::successors(Some(run[0]), |&it| Some(self.text.previous(it)));
            let is_head = |&it: &Char| {
                !self.graph.is_text(it) || self.letter(it) == '\n' && self.counts_char(it)
            };
            let head = earlier.take(limits::TANGLED_CHARS).find(is_head);
            head.and_then(|it| self.dropping_at(&mut layers, it)).is_some()
        });
        runs.flatten().copied().collect()
    }
}

impl Inquiry<'_> {
    /// A rival's wording without any such letters that are not theirs, and that no other card offers.
    pub fn without_outliving(&self, wording: Wording, rival: &Rival) -> Wording {
        let mut strays = self.letters_of_deleted_lines();
        if strays.is_empty() {
            return wording;
        }
        rival.chars.iter().for_each(|it| _ = strays.remove(it));
        let letters = wording.chars.into_iter().zip(wording.offsets);
        let (chars, offsets): (Vec<_>, _) = letters.filter(|it| !strays.contains(&it.0)).unzip();
        Wording { text: self.stretch.dossier.spell_with_heads(&chars), chars, offsets, ..wording }
    }

    /// Its letters whose line has been deleted, or moved to another place in it. Those of a line that was moved
    /// further are offered where that went.
    fn letters_of_deleted_lines(&self) -> BTreeSet<Char> {
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        let (mut layers, mut head, mut found) = (None, None, BTreeSet::new());
        for cell in self.with_gaps.start..self.cells.end {
            let char = stretch.chars[cell];
            if stretch.letter(cell) == '\n' && dossier.counts_char(char) {
                head = (!stretch.is_shown(cell)).then_some(char);
            } else if let Some(head) = head.filter(|_| stretch.is_shown(cell)) {
                let layers = layers.get_or_insert_with(|| Layers::new(dossier));
                let is_deletion = |cut: Op| {
                    let notes =
                        Vec::from_iter(dossier.notes_of_cut(cut).take(limits::MOVES_FOLLOWED + 1));
                    let is_here = |note: Op| {
                        let copy = dossier.move_of(note).and_then(|it| dossier.destination(it));
                        copy.and_then(|it| stretch.find_cell(it))
                            .is_some_and(|it| self.cells.contains(&it))
                    };
                    (notes.is_empty()
                        || notes.len() <= limits::MOVES_FOLLOWED && notes.into_iter().any(is_here))
                        && !dossier.had_seen(dossier.graph.origin(char).0, cut)
                };
                found.extend(
                    dossier.dropping_at(layers, head).is_some_and(is_deletion).then_some(char),
                );
            }
        }
        found
    }
}
