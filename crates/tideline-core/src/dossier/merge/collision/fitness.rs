//! The sides whose reading of a sentence is no wording, since nobody meant it to read so.
//!
//! A record says only as much as its author's edit needed. So a reading can have
//! letters of two lines in one, or lack a line that nobody deleted. Such a wording is not offered, and the mark stays.

use std::collections::{BTreeMap, BTreeSet};

use super::{Wording, change::Change, inquiry::Inquiry, sentence::is_space, stretch::Sight};
use crate::{
    Attribute, Char, Op,
    dossier::{formatting::Layers, merge::lines::LEAD},
    limits,
};

/// What is known of one collision that bears on all its sides.
pub(super) struct Fitness<'a> {
    inquiry: &'a Inquiry<'a>,
    /// The first open mark on each branch.
    marks: Vec<Op>,
    /// The characters at which any is.
    marked: BTreeSet<Char>,
    /// For the cell of each newline that counts, the deletion that dropped its line or made that the first.
    heads: BTreeMap<usize, Option<Op>>,
}

impl<'a> Fitness<'a> {
    pub fn of(inquiry: &'a Inquiry<'a>) -> Self {
        let (stretch, dossier, mut marks) =
            (inquiry.stretch, inquiry.stretch.dossier, BTreeMap::new());
        let graph = &dossier.graph;
        let open = inquiry.unsettled_marks();
        let marked = open.iter().map(|it| stretch.chars[it.0]).collect();
        for (_, mark) in open {
            let first = marks.entry(graph.position(mark).0).or_insert(mark);
            *first = mark.min(*first);
        }
        let mut layers = None;
        let hiding = |cell: usize| {
            let head = (!stretch.is_shown(cell)).then_some(stretch.chars[cell]);
            let hiding = head.and_then(|head| {
                let layers = layers.get_or_insert_with(|| Layers::new(dossier));
                let lead = layers
                    .format_at(Attribute::SEAM, head)
                    .filter(|&it| dossier.value_of(it) == LEAD);
                dossier.dropping_at(layers, head).or(lead.map(|it| dossier.deletion_before(it)))
            });
            (cell, hiding)
        };
        let heads =
            inquiry.with_gaps.clone().filter(|&it| inquiry.is_head(it)).map(hiding).collect();
        Self { inquiry, marks: marks.into_values().collect(), marked, heads }
    }

    /// Whether a side's wording may be offered.
    pub fn admits(&self, side: &Sight, wording: &Wording) -> bool {
        !self.has_merged_word(side, wording)
            && !self.drops_lines_unasked(side, wording)
            && (self.heads.is_empty() || !self.mixes_lines(wording))
    }

    /// Whether its side typed on top of a mark, and still had the letters of two others run together there.
    fn has_merged_word(&self, side: &Sight, wording: &Wording) -> bool {
        let (dossier, graph) = (self.inquiry.stretch.dossier, &self.inquiry.stretch.dossier.graph);
        let is_merged = |&[left, right]: &[Char; 2]| {
            let typings = [left, right].map(|it| graph.origin(it).0);
            typings[0] != typings[1]
                && !dossier.is_blank(left)
                && dossier.letter(right).is_alphanumeric()
                && (self.marked.contains(&right) || dossier.are_concurrent(typings))
        };
        self.marks.iter().any(|&it| dossier.had_seen(side.edit, it))
            && wording.chars.windows(2).any(|it| is_merged(&[it[0], it[1]]))
    }

    /// Whether it would remove words that its side had not deleted; or lines, if that side is excluded and may only have moved them.
    fn drops_lines_unasked(&self, side: &Sight, wording: &Wording) -> bool {
        let (inquiry, stretch) = (self.inquiry, self.inquiry.stretch);
        let (dossier, graph) = (stretch.dossier, &stretch.dossier.graph);
        if !side.sees_excluded(&inquiry.contributions) {
            return false;
        }
        let is_excluded = !dossier.verdicts.counts(graph, side.edit);
        let mut is_deleted = vec![false; stretch.chars.len()];
        let deletions = stretch.rows_in(&inquiry.with_gaps).filter(|it| it.deletes);
        let deletions =
            Vec::from_iter(deletions.filter_map(|it| it.during(0..side.horizon(it.slot))));
        let has_head = |it: &&Change| it.cells.clone().any(|it| stretch.letter(it) == '\n');
        let of_lines = deletions.iter().filter(|it| is_excluded && !it.counts).filter(has_head);
        let of_lines = BTreeSet::from_iter(of_lines.map(|it| it.op));
        deletions
            .iter()
            .filter(|it| !of_lines.contains(&it.op))
            .for_each(|it| is_deleted[it.cells.clone()].fill(true));
        // A record need not name the text that another had written beside.
        let witnesses =
            wording.chars.first().map(|&it| graph.origin(it).0).into_iter().chain([side.edit]);
        let kept = BTreeSet::from_iter(&wording.chars);
        let lacking =
            inquiry.shown_cells().filter(|&it| !is_deleted[it]).map(|it| stretch.chars[it]);
        let lacking = Vec::from_iter(lacking.filter(|it| !kept.contains(it)));
        let is_owed = |run: &&[Char]| {
            witnesses.clone().any(|it| dossier.had_seen(it, graph.origin(run[0]).0))
                && dossier.moves_into(run[0]..run[0] + 1).next().is_none()
        };
        let text =
            dossier.spell(&Vec::from_iter(dossier.by_insertion(&lacking).filter(is_owed)).concat());
        text.lines()
            .map(str::trim)
            .any(|it| it.len() >= limits::MOVED_CHARS && !wording.text.contains(it))
    }

    /// Whether a line of it has letters that were written in another.
    fn mixes_lines(&self, wording: &Wording) -> bool {
        let (inquiry, stretch) = (self.inquiry, self.inquiry.stretch);
        let before = (0..inquiry.cells.start).rfind(|&it| stretch.is_shown(it));
        let cells = wording.chars.iter().filter_map(|&it| stretch.find_cell(it));
        let cells = Vec::from_iter(before.into_iter().chain(cells));
        let lines = cells.split(|&it| stretch.letter(it) == '\n');
        let letters = |line: &[usize]| {
            Vec::from_iter(line.iter().copied().filter(|&it| !is_space(stretch.letter(it))))
        };
        let lines = Vec::from_iter(lines.map(letters).filter(|it| !it.is_empty()));
        let extents = BTreeMap::from_iter(lines.iter().map(|it| (it[0], it[it.len() - 1])));
        let interleave = |((_, end), (start, next_end))| start < end && end < next_end;
        extents.iter().zip(extents.iter().skip(1)).any(interleave)
            || lines
                .iter()
                .any(|it| self.is_stray(it) || it.windows(2).any(|it| self.is_run_in(it[0], it[1])))
    }

    /// The cell of the head that a letter was written under, with the deletion that hid it, if that is recorded.
    fn hiding_above(&self, cell: usize) -> Option<(usize, Op)> {
        let (&head, hiding) = self.heads.range(..cell).next_back()?;
        Some((head, (*hiding)?))
    }

    fn was_typed_after(&self, cell: usize, deletion: Op) -> bool {
        let (dossier, char) = (self.inquiry.stretch.dossier, self.inquiry.stretch.chars[cell]);
        dossier.had_seen(dossier.graph.origin(char).0, deletion)
    }

    /// Whether a letter follows another only because its own head is gone.
    fn is_run_in(&self, left: usize, cell: usize) -> bool {
        self.hiding_above(cell).is_some_and(|(head, deletion)| {
            left < head && [left, cell].iter().all(|&it| !self.was_typed_after(it, deletion))
        })
    }

    /// Whether some letters are only what was typed in the middle of a line, as by one insertion.
    fn is_stray(&self, line: &[usize]) -> bool {
        let (stretch, graph) = (self.inquiry.stretch, &self.inquiry.stretch.dossier.graph);
        let (first, last) = (stretch.chars[line[0]], stretch.chars[line[line.len() - 1]]);
        let Some((head, deletion)) = self.hiding_above(line[0]) else { return false };
        let is_cut = |cell: usize| {
            stretch.rows_in(&(cell..cell + 1)).any(|it| it.deletes && it.op == deletion)
        };
        let mut before =
            (head + 1..line[0]).filter(|&it| stretch.dossier.counts_char(stretch.chars[it]));
        graph.origin(first).1 == (first..last + 1) && before.next().is_some_and(is_cut)
    }
}
