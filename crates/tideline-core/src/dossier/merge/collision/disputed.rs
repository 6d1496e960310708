//! Where in a sentence its marks are signed.
//!
//! A mark belongs to whichever sentence its character ends up in. So each word on which the sides
//! differ gets one, and however the sentence is later cut up, every part with such a word stays marked.

use std::collections::BTreeMap;

use super::{
    change::{Cells, Change},
    inquiry::Inquiry,
    reader::{LOOKUP_STEPS, Reader},
    sentence::is_space,
};
use crate::{Edit, Op, limits};

impl Inquiry<'_> {
    /// A mark for each word on which some sides differ, and which has none of the open marks; unless
    /// finding those takes more steps than the reader has left.
    pub fn marks_for_disputed_words(
        &self,
        sides: &[Op],
        open_marks: &[Op],
        reader: &mut Reader,
    ) -> Option<Vec<Edit>> {
        if sides.is_empty() {
            return Some(Vec::new());
        }
        let (stretch, start) = (self.stretch, self.cells.start);
        reader.spend(self.cells.len() + sides.len() * stretch.branches.len() * LOOKUP_STEPS)?;
        let is_disputed = self.disputed_cells(sides);
        // A disputed phrase counts as one word, but for its last, so that either half of it has a mark.
        let (mut spaces, mut is_in_phrase) = (Vec::new(), false);
        for cell in self.cells.clone().rev().filter(|&cell| stretch.is_shown(cell)) {
            is_in_phrase &= is_disputed[cell - start];
            if is_space(stretch.letter(cell)) && !is_in_phrase {
                spaces.push(cell);
                is_in_phrase = is_disputed[cell - start];
            }
        }
        spaces.reverse();
        let word_at = |cell| spaces.partition_point(|&space| space < cell);

        let disputed = self.cells.clone().rev().filter(|cell| is_disputed[cell - start]);
        let mut firsts = BTreeMap::new();
        firsts.extend(disputed.map(|cell| (word_at(cell), cell)));
        for (cell, _) in self.firm_marks().filter(|it| open_marks.contains(&it.1)) {
            firsts.remove(&word_at(cell));
        }
        let mark = |cell: usize| Edit::Mark { at: stretch.chars[cell], sides: sides.into() };
        Some(firsts.into_values().take(limits::SIDES).map(mark).collect())
    }

    /// For each of its cells, whether a side saw a change there that another did not, or that is excluded.
    fn disputed_cells(&self, sides: &[Op]) -> Vec<bool> {
        let sights = Vec::from_iter(sides.iter().map(|&side| self.stretch.sight(side)));
        let mut is_disputed = vec![false; self.cells.len()];
        for row in self.stretch.rows_in(&self.cells) {
            let horizons = sights.iter().map(|sight| sight.horizon(row.slot));
            let common = horizons.clone().min().filter(|_| row.counts).unwrap_or(0);
            let part = row.during(common..horizons.max().unwrap_or(0));
            if let Some(Change { cells, .. }) = part {
                let Cells { start, end } = self.cells;
                let [from, to] = [cells.start, cells.end].map(|it| it.clamp(start, end) - start);
                is_disputed[from..to].fill(true);
            }
        }
        is_disputed
    }
}
