//! Every character between two others, shown or not, with the edits that inserted and deleted them.

use std::{cell::OnceCell, collections::BTreeMap, ops::Range};

use super::sentence::sentences;
use crate::{Char, Dossier, Op, bits::masks, graph::BranchId, limits};

/// Indexes into [`Stretch::chars`].
pub(super) type Cells = Range<usize>;

pub(super) struct Stretch<'a> {
    pub dossier: &'a Dossier,
    /// In reading order.
    pub chars: Vec<Char>,
    pub changes: Vec<Change>,
    /// The branches that the changes are on.
    pub branches: Vec<BranchId>,
    /// The marks and choices that count, each after the index of its character.
    pub notes: Vec<(usize, Op)>,
    /// Whether more counted edits deleted one character than [`limits::SIDES`]. Many of the changes
    /// are then left out, so that deleting a long text again and again costs a reader little.
    pub is_crowded: bool,
    slots: BTreeMap<BranchId, usize>,
    detail: Detail,
}

/// How a stretch lists a row of counted keystrokes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Detail {
    /// As one change each, which a [`Reading`] needs.
    Keystrokes,
    /// As one change by the last of them, which is enough for its [`Contribution`].
    Rows,
}

/// One operation's insertion or deletion of adjacent characters.
#[derive(Clone, Debug)]
pub(super) struct Change {
    pub op: Op,
    /// The index of its branch in [`Stretch::branches`].
    pub slot: usize,
    pub seq: u32,
    pub counts: bool,
    pub deletes: bool,
    pub cells: Cells,
}

/// The changes on one branch, in brief.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Contribution {
    /// The seq of the last that counts, and that operation.
    pub last_counted: Option<(u32, Op)>,
    /// The seq of the first that does not.
    pub first_excluded: Option<u32>,
}

/// The changes to a stretch that the author of one edit had seen on making it, that edit included.
pub(super) struct Sight<'a> {
    pub edit: Op,
    stretch: &'a Stretch<'a>,
    horizons: Vec<OnceCell<u32>>,
}

/// A stretch as one person saw it.
pub(super) struct Reading {
    /// The indexes of the characters that were shown.
    pub cells: Vec<usize>,
    pub letters: Vec<char>,
    /// By index into those.
    pub sentences: Vec<Range<usize>>,
}

impl<'a> Stretch<'a> {
    /// Reads from one character of a document to another, or with none from its start or to its
    /// end; unless that takes more steps than are left in the `budget`.
    pub fn read(
        dossier: &'a Dossier,
        root: Char,
        [first, last]: [Option<Char>; 2],
        detail: Detail,
        budget: &mut usize,
    ) -> Option<Self> {
        let mut stretch = Self {
            dossier,
            chars: Vec::new(),
            changes: Vec::new(),
            branches: Vec::new(),
            notes: Vec::new(),
            is_crowded: false,
            slots: BTreeMap::new(),
            detail,
        };
        let rest = dossier.text.following(first.unwrap_or(root));
        for mut chars in first.map(|first| first..first + 1).into_iter().chain(rest) {
            let last = last.filter(|last| chars.contains(last));
            chars.end = last.map_or(chars.end, |last| last + 1);
            *budget = budget.checked_sub(chars.len())?;
            stretch.add_insertions(chars.clone());
            stretch.add_deletions(chars.clone(), budget)?;
            stretch.add_notes(chars.clone(), budget)?;
            stretch.chars.extend(chars);
            if last.is_some() {
                break;
            }
        }
        Some(stretch)
    }

    fn add_insertions(&mut self, chars: Range<Char>) {
        let (graph, mut start) = (&self.dossier.graph, chars.start);
        while start < chars.end {
            let row_end = graph.run_around(start).end.min(chars.end);
            let (op, end) = match self.stands_for_row(graph.origin(row_end - 1).0) {
                Some(last) => (last, row_end),
                None => {
                    let (op, made) = graph.origin(start);
                    (op, made.end.min(chars.end))
                }
            };
            self.add_change(op, false, start - chars.start..end - chars.start);
            start = end;
        }
    }

    fn add_deletions(&mut self, chars: Range<Char>, budget: &mut usize) -> Option<()> {
        let index = &self.dossier.collision_index.deletions;
        for (word, _) in masks(chars.clone()) {
            let wanted = chars.start.max(word * 64)..chars.end.min((word + 1) * 64);
            let mut deleters = [0_u8; 64];
            for deletion in index.in_word(word) {
                if self.is_crowded {
                    return Some(());
                }
                *budget = budget.checked_sub(1)?;
                let Some((last, row)) = deletion.last_within(&wanted) else { continue };
                let row = self.stands_for_row(last).map(|last| (last, row));
                let parts = row.is_none().then(|| deletion.within(&wanted)).into_iter().flatten();
                for (op, Range { start, end }) in parts.chain(row) {
                    if self.add_change(op, true, start - chars.start..end - chars.start) {
                        for char in start..end {
                            let deleters = &mut deleters[char as usize % 64];
                            *deleters += 1;
                            self.is_crowded |= usize::from(*deleters) > limits::SIDES;
                        }
                    }
                }
            }
        }
        Some(())
    }

    /// The last keystroke of a row, if it is to be listed in place of them all.
    fn stands_for_row(&self, last: Op) -> Option<Op> {
        let Dossier { graph, verdicts, .. } = self.dossier;
        (self.detail == Detail::Rows && verdicts.counts(graph, last)).then_some(last)
    }

    fn add_notes(&mut self, chars: Range<Char>, budget: &mut usize) -> Option<()> {
        for (char, op) in self.dossier.collision_index.marks.at(chars.clone()) {
            *budget = budget.checked_sub(1)?;
            if self.dossier.verdicts.counts(&self.dossier.graph, op) {
                self.notes.push((self.chars.len() + (char - chars.start) as usize, op));
            }
        }
        Some(())
    }

    /// Adds a change at some offsets among the characters that come next, and says whether it counts.
    fn add_change(&mut self, op: Op, deletes: bool, offsets: Range<u32>) -> bool {
        let (branch, seq) = self.dossier.graph.position(op);
        let last_slot = self.changes.last().map(|last| last.slot);
        let slot = last_slot.filter(|&slot| self.branches[slot] == branch).unwrap_or_else(|| {
            *self.slots.entry(branch).or_insert_with(|| {
                self.branches.push(branch);
                self.branches.len() - 1
            })
        });
        let counts = self.dossier.verdicts.windows[branch.index()].contains(seq);
        let first = self.chars.len();
        let cells = first + offsets.start as usize..first + offsets.end as usize;
        self.changes.push(Change { op, slot, seq, counts, deletes, cells });
        counts
    }

    /// The index of a character that is in it.
    pub fn cell_of(&self, char: Char) -> usize {
        self.chars.iter().take_while(|&&it| it != char).count()
    }

    /// Its cells from one character to another, as [`Stretch::read`] takes them.
    pub fn cells_between(&self, [first, last]: [Option<Char>; 2]) -> Cells {
        first.map_or(0, |it| self.cell_of(it))
            ..last.map_or(self.chars.len(), |it| self.cell_of(it) + 1)
    }

    pub fn changes_in(&self, cells: &Cells) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(move |change| overlap(&change.cells, cells))
    }

    /// What each of its branches has done to some cells.
    pub fn contributions(&self, cells: &Cells) -> Vec<Contribution> {
        let mut contributions = vec![Contribution::default(); self.branches.len()];
        for &Change { op, slot, seq, counts, .. } in self.changes_in(cells) {
            let Contribution { last_counted, first_excluded } = &mut contributions[slot];
            match counts {
                true => *last_counted = Some((seq, op)).max(*last_counted),
                false => *first_excluded = Some(first_excluded.map_or(seq, |it| it.min(seq))),
            }
        }
        contributions
    }

    pub fn sight(&self, edit: Op) -> Sight<'_> {
        Sight { edit, stretch: self, horizons: vec![OnceCell::new(); self.branches.len()] }
    }

    pub fn is_shown(&self, cell: usize) -> bool {
        self.dossier.text.shown().contains(self.chars[cell])
    }

    pub fn letter(&self, cell: usize) -> char {
        self.dossier.graph.chars(self.chars[cell]..self.chars[cell] + 1).next().unwrap_or_default()
    }
}

impl Sight<'_> {
    /// Whether it takes in the operation at a seq of one of the stretch's branches.
    pub fn sees(&self, slot: usize, seq: u32) -> bool {
        let Stretch { dossier, branches, .. } = self.stretch;
        let sightings = &dossier.collision_index.sightings;
        let horizon = || sightings.horizon(&dossier.graph, self.edit, branches[slot]);
        seq < *self.horizons[slot].get_or_init(horizon)
    }

    /// Whether it takes in any change that does not count.
    pub fn sees_excluded(&self, contributions: &[Contribution]) -> bool {
        let mut slots = contributions.iter().enumerate();
        slots.any(|(slot, it)| it.first_excluded.is_some_and(|seq| self.sees(slot, seq)))
    }

    /// Whether it takes in exactly the changes that count.
    pub fn is_current(&self, contributions: &[Contribution]) -> bool {
        let mut slots = contributions.iter().enumerate();
        slots.all(|(slot, it)| it.last_counted.is_none_or(|(seq, _)| self.sees(slot, seq)))
            && !self.sees_excluded(contributions)
    }

    pub fn reading(&self) -> Reading {
        let Stretch { chars, changes, .. } = self.stretch;
        let mut is_shown = vec![false; chars.len()];
        // A character's insertion comes before its deletions in the list.
        for change in changes.iter().filter(|it| self.sees(it.slot, it.seq)) {
            is_shown[change.cells.clone()].fill(!change.deletes);
        }
        let cells = Vec::from_iter((0..chars.len()).filter(|&cell| is_shown[cell]));
        let letters = Vec::from_iter(cells.iter().map(|&cell| self.stretch.letter(cell)));
        Reading { sentences: sentences(&letters), cells, letters }
    }
}

impl Reading {
    /// The cells from the first character of one of its sentences to the last.
    pub fn extent(&self, sentence: &Range<usize>) -> Cells {
        self.cells[sentence.start]..self.cells[sentence.end - 1] + 1
    }
}

pub(super) fn overlap(one: &Cells, other: &Cells) -> bool {
    one.start < other.end && other.start < one.end
}

/// A budget for a reader whom no save waits for, and whose answer must not depend on one.
pub(super) fn unlimited() -> usize {
    usize::MAX
}
