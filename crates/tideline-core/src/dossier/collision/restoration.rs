//! Restoring excluded work into a sentence that has changed since its author saw it.
//!
//! The person who restores has seen every change that counts, so nothing in their own edits would
//! show that the result is a merge. They therefore sign a mark.

use std::collections::BTreeSet;

use super::{excerpt::Excerpt, inquiry::Inquiry, stretch::unlimited};
use crate::{Dossier, Edit, Passage, limits};

impl Dossier {
    /// The marks for those sentences of a passage that would read as its author never saw them.
    pub(in crate::dossier) fn marks_for_restoring(&self, passage: &Passage) -> Vec<Edit> {
        let positions = self.position_of(passage.first)..self.position_of(passage.last);
        let neighbours = limits::NEIGHBOURING_SENTENCES;
        let excerpt = Excerpt::around(self, passage.root, &positions, neighbours, &mut unlimited());
        let Some(excerpt) = excerpt else { return Vec::new() };
        let flipped = BTreeSet::from_iter(passage.inserted.iter().chain(&passage.deleted));
        let mark = |sentence| {
            let stretch = excerpt.wide(self, sentence, &mut unlimited())?;
            let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
            let is_flipped = |cell: usize| flipped.contains(&stretch.chars[cell]);
            let cells = || inquiry.with_gaps.clone();
            let landmark = cells().find(|&cell| is_flipped(cell))?;
            let excluded = stretch.changes_in(&inquiry.with_gaps).filter(|it| !it.counts);
            let theirs = excluded.filter(|it| self.graph.author(it.op) == passage.author);
            let sight = stretch.sight(theirs.map(|change| change.op).max()?);

            let mut counted = stretch.changes_in(&inquiry.with_gaps).filter(|it| it.counts);
            let restored = cells().filter(|&cell| stretch.is_shown(cell) != is_flipped(cell));
            let written = sight.reading().cells.into_iter().filter(|it| cells().contains(it));
            let letter = |cell| stretch.letter(cell);
            if counted.all(|it| sight.sees(it.slot, it.seq))
                || restored.map(letter).eq(written.map(letter))
            {
                return None;
            }
            let mut sides = inquiry.sides();
            sides.truncate(limits::SIDES - 1);
            sides.push(sight.edit);
            Some(Edit::Mark { at: stretch.chars[landmark], sides })
        };
        excerpt.at(&positions).filter(|&it| !excerpt.text(it).is_empty()).filter_map(mark).collect()
    }
}
