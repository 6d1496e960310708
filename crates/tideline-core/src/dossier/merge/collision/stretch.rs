//! Every character between two others, shown or not, with the edits that inserted and deleted them.

use std::{cell::OnceCell, collections::BTreeMap, ops::Range};

use super::{
    budget::NOTE_STEPS,
    change::{Cells, Change},
    deletions::{Deletion, Manner},
    excerpt::Excerpt,
    reader::{LOOKUP_STEPS, Reader},
};
use crate::{Char, ClaimKind, Dossier, Op, bits::masks, graph::BranchId, limits};

/// About the steps that it will take to tell who had seen the changes in one log.
const LOG_STEPS: usize = 48;
/// The same for a fork, which must also be compared with the other branches of its log.
const FORK_STEPS: usize = 256;

pub(super) struct Stretch<'a> {
    pub dossier: &'a Dossier,
    /// In reading order.
    pub chars: Vec<Char>,
    changes: Vec<Change>,
    /// The branches that the changes are on.
    pub branches: Vec<BranchId>,
    /// The marks, choices and notes of moves that count, each after the index of its character.
    pub notes: Vec<(usize, Op)>,
    /// The claims that count, each after some of the cells that it names.
    pub claims: Vec<(Cells, Op)>,
    /// The same for [adoptions](super::adoption), which are not among those.
    pub adoptions: Vec<(Cells, Op)>,
    /// Whether more counted edits deleted one character than [`limits::SIDES`]. Many of the changes
    /// are then left out, so that deleting a long text again and again costs a reader little.
    pub is_crowded: bool,
    /// How many of its characters were inserted by edits that count.
    pub counted_chars: usize,
    /// Whether it stops short of its document's start, and whether of its end. Nothing beyond it is looked
    /// at to tell, since that may be excluded text which only some replicas hold.
    pub has_more: [bool; 2],
    /// How many more of a [budget](super::budget)'s steps it may take in.
    steps_left: usize,
    slots: BTreeMap<BranchId, usize>,
    letters: OnceCell<Vec<char>>,
}

/// The changes on one branch, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Contribution {
    /// The seq of the last that counts, and that operation.
    pub last_counted: Option<(u32, Op)>,
    /// The seq of the first that does not.
    pub first_excluded: Option<u32>,
}

/// The changes to a stretch that the author of one edit had seen on making it, that edit included.
pub(super) struct Sight<'a> {
    pub edit: Op,
    pub stretch: &'a Stretch<'a>,
    /// That of the edit.
    position: (BranchId, u32),
    horizons: Vec<OnceCell<u32>>,
}

/// A stretch as one person saw it.
pub(super) struct Reading {
    /// The indexes of the characters that were shown.
    pub cells: Vec<usize>,
    pub letters: Vec<char>,
    /// By index into those.
    pub sentences: Vec<Range<usize>>,
    /// How many cells the stretch has.
    end: usize,
}

impl<'a> Stretch<'a> {
    /// Reads from one character of a document to another, or with none from its start or to
    /// its end; unless that takes more steps than the reader has left.
    pub fn read(
        dossier: &'a Dossier,
        root: Char,
        ends: [Option<Char>; 2],
        reader: &mut Reader,
    ) -> Option<Self> {
        Self::between(dossier, root, ends, usize::MAX, reader)
    }

    /// Reads from one character to another, and takes a step of a [budget](super::budget) for each
    /// character of a counted change; unless there are not so many, or it is crowded.
    pub fn read_within(
        dossier: &'a Dossier,
        [first, last]: [Char; 2],
        steps: &mut usize,
        reader: &mut Reader,
    ) -> Option<Self> {
        let counts = |char| dossier.verdicts.counts(&dossier.graph, dossier.graph.origin(char).0);
        let following = std::iter::once(first).chain(dossier.text.following(first).flatten());
        following.filter(|&it| it == last || counts(it)).take(*steps).find(|&it| it == last)?;
        let (root, ends) = (dossier.root_of(first), [Some(first), Some(last)]);
        let stretch = Self::between(dossier, root, ends, *steps, reader)?;
        *steps = stretch.steps_left;
        (!stretch.is_crowded).then_some(stretch)
    }

    fn between(
        dossier: &'a Dossier,
        root: Char,
        ends: [Option<Char>; 2],
        steps_left: usize,
        reader: &mut Reader,
    ) -> Option<Self> {
        let spans = spans(dossier, root, ends, reader)?;
        let mut stretch = Self {
            dossier,
            chars: Vec::with_capacity(spans.iter().map(Range::len).sum()),
            changes: Vec::with_capacity(spans.len() * 3 / 2),
            branches: Vec::new(),
            notes: Vec::new(),
            claims: Vec::new(),
            adoptions: Vec::new(),
            is_crowded: false,
            counted_chars: 0,
            has_more: ends.map(|it| it.is_some()),
            steps_left,
            slots: BTreeMap::new(),
            letters: OnceCell::new(),
        };
        for chars in spans {
            stretch.add_insertions(&chars, reader)?;
            stretch.add_deletions(&chars, reader)?;
            stretch.add_notes(&chars, reader)?;
            stretch.chars.extend(chars);
        }
        Some(stretch)
    }

    fn add_insertions(&mut self, chars: &Range<Char>, reader: &mut Reader) -> Option<()> {
        let (graph, mut start) = (&self.dossier.graph, chars.start);
        while start < chars.end {
            let (first, made) = graph.origin(start);
            let (mut manner, mut end) = match made.len() {
                1 => (Manner::Forward, graph.run_around(start).end.min(chars.end)),
                _ => (Manner::AtOnce, made.end.min(chars.end)),
            };
            let ops = first..Op(first.0 + if made.len() == 1 { end - start } else { 1 });
            let mut echoes = Vec::new();
            match self.dossier.review.shared_insertion(graph, ops) {
                Some((op, more)) if op == first => {
                    (manner, end, echoes) = (Manner::AtOnce, made.end.min(chars.end), more);
                }
                Some((op, _)) => end = start + op.0 - first.0,
                None => {}
            }
            for (op, deletes) in [(first, false)].into_iter().chain(echoes) {
                self.add_change(
                    op,
                    manner,
                    deletes,
                    start - chars.start..end - chars.start,
                    reader,
                )?;
            }
            start = end;
        }
        Some(())
    }

    fn add_deletions(&mut self, chars: &Range<Char>, reader: &mut Reader) -> Option<()> {
        let (dossier, first_change) = (self.dossier, self.changes.len());
        let index = &dossier.collision_index.deletions;
        if self.is_crowded {
            return Some(());
        }
        let mut add = |deletion: &Deletion, wanted: &Range<Char>, reader: &mut Reader| {
            let Some((Range { start, end }, manner, first)) = deletion.within(wanted) else {
                return reader.spend(1);
            };
            self.add_change(first, manner, true, start - chars.start..end - chars.start, reader)
        };
        for (chain, wanted) in index.in_words(chars.clone()) {
            index.chain(chain).try_for_each(|it| add(it, &wanted, reader))?;
        }
        for (chain, wanted) in index.in_blocks(chars.clone()) {
            reader.condense(dossier, chain)?.iter().try_for_each(|it| add(it, &wanted, reader))?;
        }
        self.is_crowded = are_crowded(&self.changes[first_change..]);
        Some(())
    }

    fn add_notes(&mut self, chars: &Range<Char>, reader: &mut Reader) -> Option<()> {
        let Dossier { graph, verdicts, collision_index, .. } = self.dossier;
        for (word, _) in masks(chars.clone()) {
            let wanted = chars.start.max(word * 64)..chars.end.min((word + 1) * 64);
            for (char, op) in collision_index.marks.at(wanted) {
                reader.spend(LOOKUP_STEPS)?;
                if verdicts.counts(graph, op) {
                    self.steps_left = self.steps_left.checked_sub(NOTE_STEPS)?;
                    self.notes.push((self.chars.len() + (char - chars.start) as usize, op));
                }
            }
        }
        for (claimed, op) in self.dossier.claims_at(chars.clone()) {
            reader.spend(LOOKUP_STEPS)?;
            if verdicts.counts(graph, op) {
                self.steps_left = self.steps_left.checked_sub(claimed.len())?;
                let first = self.chars.len() + (claimed.start - chars.start) as usize;
                let is_adoption = self.dossier.claim_of(op)?.kind == ClaimKind::Adoption;
                let list = if is_adoption { &mut self.adoptions } else { &mut self.claims };
                list.push((first..first + claimed.len(), op));
            }
        }
        Some(())
    }

    /// Adds a change that begins with `op`, at some offsets among the characters that come next.
    fn add_change(
        &mut self,
        op: Op,
        manner: Manner,
        deletes: bool,
        offsets: Range<u32>,
        reader: &mut Reader,
    ) -> Option<()> {
        let (branch, seq) = self.dossier.graph.position(op);
        reader.spend(match self.slots.contains_key(&branch) {
            true => LOOKUP_STEPS,
            false if self.dossier.graph.branch(branch).parent.is_some() => FORK_STEPS,
            false => LOG_STEPS,
        })?;
        let slot = *self.slots.entry(branch).or_insert_with(|| {
            self.branches.push(branch);
            self.branches.len() - 1
        });
        let first = self.chars.len();
        let cells = first + offsets.start as usize..first + offsets.end as usize;
        let change = Change { op, slot, seq, manner, counts: false, deletes, cells };
        let Range { mut start, end } = change.seqs();
        for counted in self.dossier.verdicts.windows[branch.index()].within(start..end) {
            self.changes.extend(change.during(start..counted.start));
            start = counted.end;
            if let Some(part) = change.during(counted) {
                self.steps_left = self.steps_left.checked_sub(part.cells.len())?;
                self.counted_chars += if deletes { 0 } else { part.cells.len() };
                self.changes.push(Change { counts: true, ..part });
            }
        }
        self.changes.extend(change.during(start..end));
        Some(())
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

    /// The changes to some cells, with a row of keystrokes as one.
    pub fn rows_in(&self, cells: &Cells) -> impl Iterator<Item = Change> {
        self.changes.iter().filter_map(move |change| change.at(cells))
    }

    /// The changes to some cells, one for each operation.
    pub fn changes_in(&self, cells: &Cells) -> impl Iterator<Item = Change> {
        let rows = self.rows_in(cells);
        rows.flat_map(|row| row.seqs().filter_map(move |seq| row.during(seq..seq + 1)))
    }

    /// What each of its branches has done to some cells.
    pub fn contributions(&self, cells: &Cells) -> Vec<Contribution> {
        summarize(self.rows_in(cells), self.branches.len())
    }

    /// What each branch has done anywhere in it, with each note taken for a change.
    pub fn everything(&self) -> Vec<(BranchId, Contribution)> {
        let changes = self.contributions(&(0..self.chars.len()));
        let mut all = BTreeMap::from_iter(self.branches.iter().copied().zip(changes));
        for note in self
            .notes
            .iter()
            .map(|it| it.1)
            .chain(self.claims.iter().chain(&self.adoptions).map(|it| it.1))
        {
            let (branch, seq) = self.dossier.graph.position(note);
            let last = &mut all.entry(branch).or_default().last_counted;
            *last = Some((seq, note)).max(*last);
        }
        all.into_iter().collect()
    }

    pub fn sight(&self, edit: Op) -> Sight<'_> {
        let position = self.dossier.graph.position(edit);
        Sight {
            edit,
            stretch: self,
            position,
            horizons: vec![OnceCell::new(); self.branches.len()],
        }
    }

    /// How it reads to someone who has seen each of its branches up to a seq.
    pub fn reading(&self, horizon: impl Fn(usize) -> u32) -> Reading {
        let Self { chars, changes, .. } = self;
        let mut is_shown = vec![false; chars.len()];
        // A character's insertion comes before its deletions in the list.
        for change in changes.iter().filter_map(|it| it.during(0..horizon(it.slot))) {
            is_shown[change.cells].fill(!change.deletes);
        }
        let mut cells = Vec::with_capacity(is_shown.iter().filter(|&&it| it).count());
        cells.extend((0..chars.len()).filter(|&cell| is_shown[cell]));
        let letters = Vec::from_iter(cells.iter().map(|&cell| self.letter(cell)));
        let sentences = self.dossier.sentences_of(&letters, |it| chars[cells[it]]);
        Reading { sentences, cells, letters, end: chars.len() }
    }

    /// The index of the first of its characters that does not come before this one.
    pub fn cell_from(&self, char: Char) -> usize {
        let address = |char| self.dossier.text.address(char);
        self.chars.partition_point(|&it| address(it) < address(char))
    }

    /// The index of a character, unless that is not in it.
    pub fn find_cell(&self, char: Char) -> Option<usize> {
        Some(self.cell_from(char)).filter(|&it| self.chars.get(it) == Some(&char))
    }

    pub fn is_shown(&self, cell: usize) -> bool {
        self.dossier.text.shown().contains(self.chars[cell])
    }

    pub fn letter(&self, cell: usize) -> char {
        let read = |&char| self.dossier.graph.chars(char..char + 1).next().unwrap_or_default();
        self.letters.get_or_init(|| self.chars.iter().map(read).collect())[cell]
    }
}

impl Contribution {
    /// One edit that counts, with its branch.
    pub fn of(dossier: &Dossier, edit: Op) -> (BranchId, Self) {
        let (branch, seq) = dossier.graph.position(edit);
        (branch, Self { last_counted: Some((seq, edit)), first_excluded: None })
    }
}

impl Sight<'_> {
    /// Whether it takes in the operation at a seq of one of the stretch's branches.
    pub fn sees(&self, slot: usize, seq: u32) -> bool {
        seq < self.horizon(slot)
    }

    /// The end of the seqs that it takes in, on one of the stretch's branches.
    pub fn horizon(&self, slot: usize) -> u32 {
        let Stretch { dossier, branches, .. } = self.stretch;
        let sightings = &dossier.collision_index.sightings;
        let horizon = || sightings.horizon_from(&dossier.graph, self.position, branches[slot]);
        *self.horizons[slot].get_or_init(horizon)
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
        self.stretch.reading(|slot| self.horizon(slot))
    }
}

impl Reading {
    /// The cells from the first character of one of its sentences to the last.
    pub fn extent(&self, sentence: &Range<usize>) -> Cells {
        self.cells[sentence.start]..self.cells[sentence.end - 1] + 1
    }

    /// The cells from the [margin](Excerpt::margin) of the sentence before the one at an index, to the
    /// start of the next.
    pub fn surroundings(&self, index: usize) -> Cells {
        let margin = |before: usize| self.cells[Excerpt::margin(&self.sentences[before])];
        index.checked_sub(1).map_or(0, margin)..self.with_gaps(index).end
    }

    /// The cells from the end of the sentence before the one at an index, to the start of the next.
    pub fn with_gaps(&self, index: usize) -> Cells {
        let extent = |index| self.sentences.get(index).map(|it| self.extent(it));
        index.checked_sub(1).and_then(extent).map_or(0, |before| before.end)
            ..extent(index + 1).map_or(self.end, |next| next.start)
    }
}

/// What each of so many branches has done, by these changes.
pub(super) fn summarize(
    changes: impl Iterator<Item = Change>,
    branches: usize,
) -> Vec<Contribution> {
    let mut contributions = vec![Contribution::default(); branches];
    for change in changes {
        let Contribution { last_counted, first_excluded } = &mut contributions[change.slot];
        match change.counts {
            true => *last_counted = Some(change.last()).max(*last_counted),
            false => *first_excluded = Some(first_excluded.unwrap_or(u32::MAX).min(change.seq)),
        }
    }
    contributions
}

/// The characters from one to another as ranges of handles.
fn spans(
    dossier: &Dossier,
    root: Char,
    [first, last]: [Option<Char>; 2],
    reader: &mut Reader,
) -> Option<Vec<Range<Char>>> {
    let following = dossier.text.following(first.unwrap_or(root));
    let mut spans = Vec::<Range<Char>>::new();
    for mut chars in first.map(|it| it..it + 1).into_iter().chain(following) {
        let last = last.filter(|last| chars.contains(last));
        chars.end = last.map_or(chars.end, |last| last + 1);
        reader.spend(4 + chars.len() / 4)?;
        match spans.last_mut() {
            Some(span) if span.end == chars.start => span.end = chars.end,
            _ => spans.push(chars),
        }
        if last.is_some() {
            break;
        }
    }
    Some(spans)
}

/// Whether more than [`limits::SIDES`] of these changes count and are at one cell.
fn are_crowded(changes: &[Change]) -> bool {
    if changes.len() <= limits::SIDES {
        return false;
    }
    let counted = changes.iter().filter(|it| it.counts);
    let mut edges =
        Vec::from_iter(counted.flat_map(|it| [(it.cells.start, 1), (it.cells.end, -1)]));
    edges.sort_unstable();
    let mut depth = 0_isize;
    edges.into_iter().any(|(_, step)| {
        depth += step;
        depth > limits::SIDES as isize
    })
}
