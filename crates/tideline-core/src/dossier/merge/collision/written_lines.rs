//! Which line each letter of a stretch was written in, and how those who wrote there left that line.
//!
//! The merged text cannot say. A figure outlives its line and trails the one above, and two first lines run together.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    change::Cells,
    stretch::{Sight, Stretch},
};
use crate::{Op, limits};

/// A line is known by the cell of its first letter, shown or not.
pub(super) type LineId = usize;

/// A line as someone left it who changed it.
pub(super) struct Draft {
    pub edit: Op,
    /// The newlines before and after it, where the stretch has them.
    pub newlines: [Option<usize>; 2],
    pub cells: Vec<usize>,
}

/// The insertion or a deletion of one character.
#[derive(Clone, Copy)]
struct Event {
    op: Op,
    slot: usize,
    seq: u32,
    counts: bool,
    /// Whether it is excluded, and a side had seen it.
    is_seen: bool,
    deletes: bool,
}

pub(super) struct WrittenLines<'a> {
    stretch: &'a Stretch<'a>,
    /// For each cell, its insertion and then its deletions.
    events: Vec<Vec<Event>>,
    /// The copy of each excluded cell that has been restored.
    restored: BTreeMap<usize, usize>,
    /// For each cell, an earlier one of the same line, or else itself.
    links: Vec<usize>,
    drafts: BTreeMap<LineId, Vec<Draft>>,
    /// The newlines that begin a blank line in some draft.
    blank: BTreeSet<usize>,
    /// The letters that some draft has side by side. The ends of a line are beside nothing.
    seams: BTreeSet<[Option<usize>; 2]>,
}

impl<'a> WrittenLines<'a> {
    /// Reads a stretch, unless that is too much work. Of excluded edits it heeds only those that every replica
    /// holds, since one of the `sides` had seen them or their text has been restored.
    pub fn of(stretch: &'a Stretch<'a>, sides: &[Op]) -> Option<Self> {
        let (graph, all) = (&stretch.dossier.graph, 0..stretch.chars.len());
        let mut events = vec![Vec::new(); all.end];
        let sights = Vec::from_iter(sides.iter().map(|&it| stretch.sight(it)));
        for it in stretch.changes_in(&all) {
            let (op, slot, seq) = (it.op, it.slot, it.seq);
            let is_seen = !it.counts && sights.iter().any(|it| it.sees(slot, seq));
            let event = Event { op, slot, seq, counts: it.counts, is_seen, deletes: it.deletes };
            if it.counts || !it.deletes || is_seen {
                events[it.cells].iter_mut().for_each(|it| it.push(event));
            }
        }
        let (restored, drafts, blank, seams) = Default::default();
        let mut lines =
            Self { stretch, events, restored, links: all.collect(), drafts, blank, seams };
        lines.restored = lines.restored_copies();

        let mut changes = lines.original_changes();
        changes.sort_by_cached_key(|&(it, cell)| (graph.author(it.op), Reverse(it.seq), cell));
        let (mut drafts, mut steps) = (Vec::new(), limits::SIDES * stretch.counted_chars);
        for own in changes.chunk_by(|one, next| graph.author(one.0.op) == graph.author(next.0.op)) {
            let theirs = sides.iter().filter(|&&it| graph.author(it) == graph.author(own[0].0.op));
            for side in theirs.copied().map(Some).chain([None]) {
                let earlier =
                    own.iter().filter(|it| side.is_none_or(|side| graph.reaches(side, it.0.op)));
                drafts.extend(lines.last_drafts(&Vec::from_iter(earlier.copied()), &mut steps)?);
            }
        }
        for cell in 0..lines.links.len() {
            lines.links[cell] = lines.links[lines.links[cell]];
        }
        for draft in drafts {
            lines.seams.extend(seams_of(&draft.cells));
            match draft.cells.first() {
                Some(&first) => lines.drafts.entry(lines.links[first]).or_default().push(draft),
                None => lines.blank.extend(draft.newlines[0]),
            }
        }
        Some(lines)
    }

    /// The cell that stands for one: its copy if it has been restored, or else itself.
    pub fn counted(&self, cell: usize) -> usize {
        self.restored.get(&cell).copied().unwrap_or(cell)
    }

    pub fn line_of(&self, cell: usize) -> LineId {
        self.links[self.counted(cell)]
    }

    pub fn drafts(&self, line: LineId) -> &[Draft] {
        self.drafts.get(&line).map_or(&[], Vec::as_slice)
    }

    /// Whether somebody had a blank line after this newline.
    pub fn was_blank(&self, newline: usize) -> bool {
        self.blank.contains(&newline)
    }

    /// Whether somebody began a line as these cells begin, somebody ended it so, and somebody had each beside the next.
    pub fn is_sound(&self, cells: &[usize]) -> bool {
        !cells.is_empty() && seams_of(cells).all(|it| self.seams.contains(&it))
    }

    /// The edit that first wrote a letter, which a restorer may have typed again.
    pub fn writing_of(&self, cell: usize) -> Op {
        let original =
            self.restored.range(cell..).find(|it| *it.1 == cell).map_or(cell, |it| *it.0);
        self.events[original][0].op
    }

    /// A restorer types a copy of excluded text, and then deletes the original.
    fn restored_copies(&self) -> BTreeMap<usize, usize> {
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        let excluded = self.events.iter().filter(|it| !it[0].counts).flatten();
        let mut cuts = BTreeSet::from_iter(excluded.filter(|it| it.counts).map(|it| it.op));
        cuts.retain(|&it| {
            dossier.graph.piece(it).chars().map(|it| it.len()).sum::<usize>() <= limits::COPY_CHARS
        });
        let mut cuts = Vec::from_iter(cuts);
        cuts.sort_by_cached_key(|&it| dossier.graph.id(it));
        let pairs = cuts.into_iter().take(limits::SIDES).filter_map(|it| dossier.restored_by(it));
        let cells = |(original, copy)| stretch.find_cell(original).zip(stretch.find_cell(copy));
        pairs.flatten().filter_map(cells).collect()
    }

    /// Each change with its cell, but for those that only repeat excluded work. Whoever restores that has the
    /// merged text before them, and vouches for none of it.
    fn original_changes(&self) -> Vec<(Event, usize)> {
        let mut repeats =
            BTreeSet::from_iter(self.restored.values().map(|&it| self.events[it][0].op));
        let has_excluded = !repeats.is_empty() || self.events.iter().flatten().any(|it| it.is_seen);
        let mut starts = BTreeMap::new();
        for (cell, events) in self.events.iter().enumerate().filter(|_| has_excluded) {
            for cut in events[1..].iter().filter(|it| it.counts) {
                // Nothing tells a line that a restorer dropped from one that they dropped of their own accord.
                let takes_lines =
                    *starts.entry(cut.op).or_insert_with(|| self.starts_line(cut.op, cell));
                if self.restored.contains_key(&cell)
                    || takes_lines && self.stretch.letter(cell) == '\n'
                {
                    repeats.insert(cut.op);
                }
            }
        }
        let all = self.events.iter().enumerate();
        let all = all.flat_map(|(cell, events)| events.iter().map(move |&it| (it, cell)));
        let is_original = |(it, cell): &(Event, usize)| match it.counts {
            true => !repeats.contains(&it.op),
            false => it.is_seen || self.restored.contains_key(cell),
        };
        all.filter(is_original).collect()
    }

    /// Whether a cut that begins at a cell took nothing of the line above.
    fn starts_line(&self, cut: Op, cell: usize) -> bool {
        let (sight, is_newline) = (self.stretch.sight(cut), |it| self.stretch.letter(it) == '\n');
        is_newline(cell)
            || (0..cell).rfind(|&it| self.shows(&sight, &(0..0), it)).is_none_or(is_newline)
    }

    /// The cells that went to make way for a restored one. Only its restorer's deletion is sure to tell.
    fn replaced_by(&self, cell: usize) -> Cells {
        let cut =
            self.events[cell].iter().find(|it| it.counts && self.restored.contains_key(&cell));
        let Some(cut) = cut else { return 0..0 };
        let is_cut = |it: &Vec<Event>| it[0].counts && it.iter().any(|it| it.op == cut.op);
        let ends = self.events.iter().position(is_cut).zip(self.events.iter().rposition(is_cut));
        ends.map_or(0..0, |(first, last)| first..last + 1)
    }

    /// How one author left each line, given their changes with the latest first.
    fn last_drafts(&mut self, changes: &[(Event, usize)], steps: &mut usize) -> Option<Vec<Draft>> {
        let (stretch, mut drafts) = (self.stretch, Vec::new());
        // The end of each line that has been read, by its start.
        let mut read = BTreeMap::new();
        for edit in changes.chunk_by(|one, next| one.0.op == next.0.op) {
            let sight = std::cell::LazyCell::new(|| stretch.sight(edit[0].0.op));
            for &(_, cell) in edit {
                if read.range(..=cell).next_back().is_some_and(|it| cell < *it.1) {
                    continue;
                }
                let replaced = self.replaced_by(cell);
                let is_head =
                    |&it: &usize| stretch.letter(it) == '\n' && self.shows(&sight, &replaced, it);
                let newlines =
                    [(0..=cell).rfind(is_head), (cell + 1..self.events.len()).find(is_head)];
                let extent = newlines[0].unwrap_or(0)..newlines[1].unwrap_or(self.events.len());
                let counted = extent.clone().filter(|&it| self.events[it][0].counts);
                *steps = steps.checked_sub(counted.count())?;
                let letters =
                    extent.clone().filter(|&it| !is_head(&it) && self.shows(&sight, &replaced, it));
                let cells = Vec::from_iter(letters.map(|it| self.counted(it)));
                cells.windows(2).for_each(|it| self.link([it[0], it[1]]));
                read.insert(extent.start, extent.end);
                let newlines = newlines.map(|it| Some(self.counted(it?)));
                drafts.push(Draft { edit: sight.edit, newlines, cells });
            }
        }
        Some(drafts)
    }

    /// Whether a cell is in a sight, and is not counted text that has been `replaced`.
    fn shows(&self, sight: &Sight, replaced: &Cells, cell: usize) -> bool {
        let events = &self.events[cell];
        let is_there = match events[0].counts {
            true => !replaced.contains(&cell),
            false => events[0].is_seen || self.restored.contains_key(&cell),
        };
        is_there && events.iter().all(|it| sight.sees(it.slot, it.seq) != it.deletes)
    }

    fn link(&mut self, cells: [usize; 2]) {
        let [one, other] = cells.map(|mut cell| {
            while self.links[cell] != cell {
                self.links[cell] = self.links[self.links[cell]];
                cell = self.links[cell];
            }
            cell
        });
        self.links[one.max(other)] = one.min(other);
    }
}

fn seams_of(cells: &[usize]) -> impl Iterator<Item = [Option<usize>; 2]> {
    let letters = || cells.iter().copied().map(Some);
    [None].into_iter().chain(letters()).zip(letters().chain([None])).map(Into::into)
}
