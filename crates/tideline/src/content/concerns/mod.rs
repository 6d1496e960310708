//! What an import claims and marks, since no comparison can know how a file was edited.
//!
//! 1. [Cells](cells) between which words may have moved are one change, and are claimed together. A whole sentence
//!    that is only moved needs no claim, since it gets the same note as one that is cut and pasted.
//! 2. A kept cell is claimed if it is [unsure](sureness). A colleague's unseen change in any claimed cell is marked.
//! 3. A file shows no striking, footnotes or comments. Where those may now be on the wrong words, or
//!    [lost](crate::content::carried_formats::doubts), the import marks the place itself.
//!
//! A change of words within a cell claims nothing, and merges as typing does.

mod cells;
mod sureness;

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use tideline_core::{
    ActError, Attribute, Change, Char, Concerns, Rewrite, Spans, Spot, Styling, Tie, View,
};

use self::cells::{Cells, NEW, OLD, stretches};
use super::carried_formats;

/// A text that a file began as, and what the file makes of it.
pub(super) struct Revised<'a> {
    /// The characters of the old text.
    pub chars: &'a [Char],
    /// Their formatting.
    pub spans: &'a Spans,
    pub texts: [&'a str; 2],
    pub changes: &'a [Change],
}

impl Revised<'_> {
    /// What to sign for it, in the document with this root.
    pub fn plan(&self, view: &View, root: Char) -> Result<Rewrite, ActError> {
        let formats = carried_formats::plan(self.spans, self.texts, self.changes);
        let text = (root, self.chars.into());
        let rewrite = view.plan_rewrite_of(text, self.changes, &formats, Styling::BySlot)?;
        Ok(rewrite.concerning(self.concerns(view)))
    }

    fn concerns(&self, view: &View) -> Concerns {
        let cells = Cells::of(self.texts, self.changes);
        let (unsure, stretches) = (cells.unsure(), stretches(self.changes));
        let spot = |at: u32| match stretches[..stretches.partition_point(|it| it[NEW].start <= at)]
            .last()
        {
            Some([_, new]) if at < new.end => Spot::Written(at),
            Some([old, new]) => Spot::Kept(self.chars[(old.end + at - new.end) as usize]),
            None => Spot::Kept(self.chars[at as usize]),
        };
        let tie = |[olds, news]: &[Vec<usize>; 2]| {
            let written = news.iter().filter_map(|&it| cells.sides[NEW][it].changed.first());
            let new = written.map(|it| spot(it.1)).filter(|it| matches!(it, Spot::Written(_)));
            Tie { old: self.passages(&cells, olds), new: new.collect() }
        };
        let tied = BTreeSet::from_iter(cells.ties.iter().flat_map(|it| &it[OLD]));
        let is_alone = |it: &usize| {
            (unsure[*it] || cells.sides[OLD][*it].may_have_moved) && !tied.contains(it)
        };
        let alone = Vec::from_iter((0..unsure.len()).filter(is_alone));
        let mut marked = self.misplaced_annotations(view, &cells, &unsure);
        let doubts = carried_formats::doubts(self.spans, self.texts, self.changes);
        marked.extend(doubts.into_iter().flat_map(|at| cells.within(NEW, &(at..at + 1))));
        Concerns {
            unsure: self.passages(&cells, &alone),
            ties: cells.ties.iter().filter(|it| !cells.is_plain_move(it)).map(tie).collect(),
            marked: marked
                .into_iter()
                .map(|it| spot(cells.sides[NEW][it].positions.start))
                .collect(),
        }
    }

    /// The characters of some old cells, with those of neighbours together.
    fn passages(&self, cells: &Cells, indexes: &[usize]) -> Vec<Vec<Char>> {
        let of_cell = |&index: &usize| {
            let Range { start, end } = cells.sides[OLD][index].positions;
            &self.chars[start as usize..end as usize]
        };
        let neighbours = indexes.chunk_by(|one, next| one + 1 == *next);
        neighbours.map(|run| run.iter().flat_map(of_cell).copied().collect()).collect()
    }

    /// The new cells that have the struck words, footnotes or comments of an old one which may be another.
    fn misplaced_annotations(
        &self,
        view: &View,
        cells: &Cells,
        unsure: &[bool],
    ) -> BTreeSet<usize> {
        let olds = &cells.sides[OLD];
        let has_moves = olds.iter().any(|it| it.may_have_moved);
        let is_doubtful = |&index: &usize| {
            let cell = &olds[index];
            cell.may_have_moved || unsure[index] && (!cell.is_unique || has_moves && cell.is_short)
        };
        if !(0..olds.len()).any(|it| is_doubtful(&it)) {
            return BTreeSet::new();
        }
        let formats =
            self.spans.iter().filter(|it| [Attribute::STRIKE, Attribute::NOTE].contains(&it.0));
        let formatted = formats.map(|(_, slots, _)| slots.start.saturating_sub(1)..slots.end - 1);
        let annotated = formatted.chain(self.commented(view)).flat_map(|it| cells.within(OLD, &it));
        // A cell that moves whole is typed again, and takes all that along.
        let stays = |&index: &usize| olds[index].changed.len() < olds[index].words.len();
        annotated
            .filter(is_doubtful)
            .filter(stays)
            .filter_map(|it| olds[it].counterparts.first().copied())
            .collect()
    }

    /// The positions at which each open comment begins or ends.
    fn commented(&self, view: &View) -> Vec<Range<u32>> {
        let threads = view.threads().into_iter().filter(|it| !it.resolved);
        let ends = Vec::from_iter(threads.flat_map(|it| [it.first, it.last]));
        let wanted = self.chars.iter().copied().zip(0..).filter(|_| !ends.is_empty());
        let positions = HashMap::<Char, u32>::from_iter(wanted);
        ends.iter().filter_map(|it| positions.get(it)).map(|&at| at..at + 1).collect()
    }
}

#[cfg(test)]
mod tests;
