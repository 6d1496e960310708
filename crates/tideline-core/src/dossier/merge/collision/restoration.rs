//! Restoring excluded work into a sentence that has changed since its author saw it.
//!
//! The person who restores has seen every change that counts, so nothing in their own edits would
//! show that the result is a merge. They therefore sign a mark.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    change::{Cells, Change},
    excerpt::Excerpt,
    inquiry::Inquiry,
    list::items_in,
    moves::is_insertion,
    reader::Reader,
    sentence::sentences,
    stretch::{Contribution, Sight},
};
use crate::{
    Author, Char, Dossier, Edit, Key, Move, Op, Passage, Refusal,
    dossier::passage::Kinship,
    graph::{BranchId, Piece},
    limits,
};

/// What to sign before restoring some passages. It is planned beforehand, so that no save waits
/// while their sentences are read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::dossier) struct RestorationNotes {
    marks: Vec<Edit>,
    /// Who has done what to those sentences.
    contributions: Vec<(BranchId, Contribution)>,
}

/// A sentence of an excluded text, or a [run](super::runs) of them, whose copy is to be tied to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier) struct RestoredPart {
    first: Char,
    last: Char,
    /// Where it is in that text.
    offsets: Range<u32>,
    is_run: bool,
}

impl Dossier {
    /// The parts of some excluded text. There are none if two copies of it would stand in one
    /// sentence, since that sentence is then a collision without any note. Two copies of a whole line may each have a line.
    pub(in crate::dossier) fn restored_parts(
        &self,
        chars: &[Char],
        is_line: bool,
    ) -> Vec<RestoredPart> {
        let letters = Vec::from_iter(self.spell(chars).chars());
        let all = sentences(&letters);
        if !is_line && all.len() < 2 && sentences(&letters.repeat(2)).len() < 2 {
            return Vec::new();
        }
        let part = |Range { start, end }: Range<usize>, is_run| RestoredPart {
            first: chars[start],
            last: chars[end - 1],
            offsets: start as u32..end as u32,
            is_run,
        };
        let (mut parts, mut rest) = (Vec::new(), &all[..]);
        while let Some(first) = rest.first() {
            let source = chars[first.start]..self.graph.origin(chars[first.start]).1.end;
            let pairs = chars[first.start..].iter().zip(source).take(limits::COPY_CHARS);
            let end = first.start + pairs.take_while(|it| *it.0 == it.1).count();
            let count = rest.partition_point(|it| it.end <= end);
            let (taken, later) = rest.split_at(count.max(1));
            if count > limits::SENTENCES_NOTED_SINGLY {
                parts.push(part(first.start..taken[count - 1].end, true));
            } else {
                let start_of =
                    |it: &Range<usize>| it.start..it.end.min(it.start + limits::COPY_CHARS);
                parts.extend(taken.iter().map(|it| part(start_of(it), false)));
            }
            rest = later;
        }
        parts
    }

    /// The notes for restoring some passages together. Each sentence is read once.
    pub(in crate::dossier) fn notes_for_restoring(&self, passages: &[Passage]) -> RestorationNotes {
        let passages = Vec::from_iter(passages.iter().filter(|it| it.reformatting.is_none()));
        let in_place = passages
            .iter()
            .filter(|it| !matches!(it.kinship, Kinship::Carried { .. } | Kinship::Missed));
        let flipped = in_place.flat_map(|it| it.inserted.iter().chain(&it.deleted));
        let flipped = BTreeSet::from_iter(flipped.copied());
        let authors = BTreeSet::from_iter(passages.iter().map(|it| it.author));
        let mut places =
            Vec::from_iter(passages.iter().map(|it| (it.root, self.positions_of(it), it.kinship)));
        places.sort_unstable_by_key(|(root, positions, _)| (*root, positions.start));

        let (mut notes, reader) = (RestorationNotes::default(), &mut Reader::unlimited());
        let (mut last, mut done) = (None::<Excerpt>, BTreeSet::new());
        let missed = passages.iter().filter(|it| it.kinship == Kinship::Missed);
        notes.marks.extend(missed.map(|it| Edit::Mark { at: it.first, sides: vec![it.op] }));
        let mut judged = BTreeSet::new();
        let neighbours = limits::NEIGHBOURING_SENTENCES;
        for (root, positions, kinship) in places {
            last = last
                .filter(|it| it.root == root && it.covers(self, &positions, neighbours))
                .or_else(|| Excerpt::around(self, root, &positions, neighbours, reader));
            let Some(excerpt) = &last else { continue };
            for sentence in excerpt.at(&positions) {
                let is_overtaken = kinship == Kinship::Carried { is_overtaken: true };
                if done.insert((root, excerpt.positions(sentence).start, is_overtaken))
                    && let Some(stretch) = excerpt.wide(self, sentence..sentence + 1, reader)
                {
                    let changed = stretch
                        .contributions(&stretch.surroundings_of(excerpt, sentence..sentence + 1));
                    notes.contributions.extend(stretch.branches.iter().copied().zip(changed));
                    let claims = stretch.claims.iter().map(|it| Contribution::of(self, it.1));
                    notes.contributions.extend(claims);
                    let inquiry = Inquiry::new(&stretch, excerpt, sentence);
                    notes.marks.extend(inquiry.marks_between_restored(
                        &flipped,
                        &authors,
                        &mut judged,
                    ));
                    if is_overtaken && !inquiry.text.is_empty() {
                        notes.marks.push(self.firm_mark(inquiry.first(), inquiry.sides()));
                    } else if !inquiry.text.is_empty() {
                        notes.marks.extend(inquiry.mark_for_restoring(&flipped, &authors));
                    }
                }
            }
        }
        notes
    }
}

impl Author<'_> {
    pub(in crate::dossier) fn announce_restoring(
        &mut self,
        notes: &RestorationNotes,
    ) -> Result<(), Refusal> {
        let (recorder, dossier) = self.recorder_and_dossier();
        let records = recorder.records(dossier, notes.contributions.clone());
        records.iter().try_for_each(|edit| self.edit(edit).map(drop))
    }

    pub(in crate::dossier) fn mark_restored(
        &mut self,
        notes: &RestorationNotes,
    ) -> Result<(), Refusal> {
        notes.marks.iter().try_for_each(|edit| self.edit(edit).map(drop))
    }

    /// Notes the parts of a restored text as moved from their originals, which `cut` has deleted. If a
    /// colleague restores it too, both copies are then marked, as when two people move them.
    pub(in crate::dossier) fn note_restored(
        &mut self,
        parts: &[RestoredPart],
        start: Char,
        cut: Op,
    ) -> Result<(), Refusal> {
        for &RestoredPart { mut first, last, ref offsets, is_run } in parts {
            // A long text takes several insertions, and a copy must lie within one.
            let mut rest = start + offsets.start..start + offsets.end;
            while !rest.is_empty() {
                let copy = rest.start..rest.end.min(self.graph().origin(rest.start).1.end);
                if !is_run {
                    self.edit(&Edit::Moved(Move { first, last, cut, copy }))?;
                    break;
                }
                let end = first + copy.len() as u32;
                rest.start = copy.end;
                self.edit(&Edit::Restored(Move { first, last: end - 1, cut, copy }))?;
                first = end;
            }
        }
        Ok(())
    }
}

impl Inquiry<'_> {
    /// The mark that is due if the sentence would read as the restored `authors` never saw it, once
    /// the `flipped` characters are shown or hidden; or if it is a collision that this would hide.
    fn mark_for_restoring(
        &self,
        flipped: &BTreeSet<Char>,
        authors: &BTreeSet<Key>,
    ) -> Option<Edit> {
        let (stretch, cells) = (self.stretch, &self.with_gaps);
        let is_flipped = |cell: usize| flipped.contains(&stretch.chars[cell]);
        let landmark = cells.clone().find(|&cell| is_flipped(cell));
        let lasts =
            landmark.map(|_| self.last_excluded_changes(cells, authors)).unwrap_or_default();
        let restored = lasts.into_iter().map(|op| stretch.sight(op));
        let restored = Vec::from_iter(restored);
        let is_as_written = |sight: &Sight| {
            let mut counted = stretch.changes_in(cells).filter(|it| it.counts);
            let result = cells.clone().filter(|&cell| stretch.is_shown(cell) != is_flipped(cell));
            let written = || sight.reading().cells.into_iter().filter(|it| cells.contains(it));
            let letter = |cell| stretch.letter(cell);
            restored.len() == 1 && counted.all(|it| sight.sees(it.slot, it.seq))
                || result.map(letter).eq(written().map(letter))
        };
        let crossed = restored.iter().filter_map(|last| self.last_crossing(last));
        let crossed = Vec::from_iter(crossed.take(limits::SIDES / 4));
        let touched = self.sentences_with(is_flipped);
        // Whole sentences that were written beside the others, and in place of none, join nothing.
        let is_apart = touched.iter().flatten().all(|&cell| is_flipped(cell))
            && !self.cells.clone().any(is_flipped)
            && stretch.changes_in(cells).filter(|it| it.deletes).all(|it| {
                let is_own = !it.counts
                    && it
                        .cells
                        .clone()
                        .all(|cell| !stretch.dossier.counts_char(stretch.chars[cell]));
                is_own || it.counts && restored.iter().all(|sight| sight.sees(it.slot, it.seq))
            });
        let is_merge = !crossed.is_empty()
            || !restored.is_empty()
                && !is_apart
                && !self.changes_only_lines(is_flipped, &restored)
                && !restored.iter().any(is_as_written);
        let hides_collision = || {
            self.unmoved_marks().is_empty() && !self.is_plain() && !self.reads_as_someone_left_it()
        };
        if !is_merge && !hides_collision() {
            return None;
        }
        let mut sides = self.sides();
        sides.truncate(limits::SIDES - restored.len() - crossed.len());
        sides.extend(restored.iter().map(|sight| sight.edit).chain(crossed));
        // A mark in the hidden text beside a sentence would pass to whatever is next written there.
        let kept =
            touched.into_iter().flatten().find(|&it| self.cells.contains(&it) && !is_flipped(it));
        let (flipped, staying): (Vec<_>, Vec<_>) =
            self.cells.clone().partition(|&it| is_flipped(it));
        // Nor must it be in text that is being cut, which may be moved and would take it along.
        let is_cut = flipped.first() == Some(&self.cells.start);
        let at = (staying.into_iter().find(|&it| is_cut && stretch.is_shown(it)))
            .or(flipped.first().copied())
            .or(kept)
            .or(landmark.filter(|_| is_merge));
        Some(stretch.dossier.firm_mark(stretch.chars[at.unwrap_or(self.cells.start)], sides))
    }

    /// Whether flipping some cells leaves each line here as it is, or as one of the `restored` had it. A
    /// line that takes the place of one which a colleague has dropped too is no mere addition.
    fn changes_only_lines(&self, is_flipped: impl Fn(usize) -> bool, restored: &[Sight]) -> bool {
        let (stretch, all) = (self.stretch, 0..self.stretch.chars.len());
        let lines = |cells: Vec<usize>| {
            let lines = cells.split(|&it| stretch.letter(it) == '\n');
            let here = lines.filter(|it| it.iter().any(|it| self.with_gaps.contains(it)));
            BTreeSet::from_iter(here.map(<[_]>::to_vec))
        };
        let present = lines(all.clone().filter(|&it| stretch.is_shown(it)).collect());
        let result = lines(all.filter(|&it| stretch.is_shown(it) != is_flipped(it)).collect());
        let written = BTreeSet::from_iter(restored.iter().flat_map(|it| lines(it.reading().cells)));
        let is_restored = |it: &Change| {
            !it.counts && restored.iter().any(|sight| sight.sees(it.slot, it.last().0))
        };
        let is_known = |line: &Vec<usize>| {
            let cells = line[0]..line[line.len() - 1] + 1;
            let changes = || stretch.rows_in(&cells).filter(|it| it.counts || is_restored(it));
            restored.iter().any(|sight| changes().all(|it| sight.sees(it.slot, it.last().0)))
        };
        let is_dropped_twice = |cell: usize| {
            stretch.letter(cell).is_uppercase()
                && stretch.rows_in(&(cell..cell + 1)).any(|it| it.deletes && is_restored(&it))
        };
        let is_replaced = |gap: Cells| {
            let unseen = stretch.rows_in(&gap).filter(|it| {
                it.counts
                    && it.deletes
                    && restored.iter().any(|sight| !sight.sees(it.slot, it.last().0))
            });
            gap.clone().any(|it| is_flipped(it) && !stretch.is_shown(it))
                && unseen.flat_map(|it| it.cells).any(is_dropped_twice)
        };
        (items_in(self.text) > 0 || !self.text.contains(&'\n'))
            && result.difference(&present).all(|it| written.contains(it))
            && present.difference(&result).all(is_known)
            && !is_replaced(self.with_gaps.start..self.cells.start)
            && !is_replaced(self.cells.end..self.with_gaps.end)
    }

    /// A mark for each wholly restored sentence beside this one that none of the restored `authors` had so, as
    /// when two of them corrected one figure. Those that begin with a character in `judged` are passed over.
    fn marks_between_restored(
        &self,
        flipped: &BTreeSet<Char>,
        authors: &BTreeSet<Key>,
        judged: &mut BTreeSet<Char>,
    ) -> Vec<Edit> {
        if authors.len() < 2 {
            return Vec::new();
        }
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        let is_flipped = |cell: usize| flipped.contains(&stretch.chars[cell]);
        let writer =
            |cell: usize| dossier.graph.author(dossier.graph.origin(stretch.chars[cell]).0);
        let all = self.last_excluded_changes(&self.with_gaps, authors).into_iter();
        let readings = Vec::from_iter(all.map(|it| stretch.sight(it).reading().cells));
        let mark = |cells: Vec<usize>| {
            let has_it = |read: &[usize]| {
                read.binary_search(&cells[0]).is_ok_and(|it| read[it..].starts_with(&cells))
            };
            if !cells.iter().all(|&it| is_flipped(it))
                || !judged.insert(stretch.chars[cells[0]])
                || readings.iter().any(|it| has_it(it))
            {
                return None;
            }
            let sides = self.last_excluded_changes(&(cells[0]..cells.last()? + 1), authors);
            if sides.len() < 2 || sides.iter().any(|&it| has_it(&stretch.sight(it).reading().cells))
            {
                return None;
            }
            // Each part is copied to just before its original, so the end of any but the last is within the copy.
            let mut pairs = cells.windows(2);
            let seam = pairs.clone().find(|it| writer(it[0]) != writer(it[1]));
            let seam = seam.or_else(|| pairs.find(|it| it[0] + 1 != it[1]))?;
            Some(dossier.firm_mark(stretch.chars[seam[0]], sides))
        };
        self.sentences_with(is_flipped).into_iter().filter_map(mark).collect()
    }

    /// The last excluded change to some cells by each of these authors.
    fn last_excluded_changes(&self, cells: &Cells, authors: &BTreeSet<Key>) -> Vec<Op> {
        let (stretch, mut lasts) = (self.stretch, BTreeMap::new());
        for row in stretch.rows_in(cells).filter(|it| !it.counts) {
            let author = stretch.dossier.graph.branch(stretch.branches[row.slot]).author;
            if authors.contains(&author) {
                let last = lasts.entry(author).or_insert(row.last().1);
                *last = row.last().1.max(*last);
            }
        }
        // What was typed for a deletion may hang just beyond those cells.
        let graph = &stretch.dossier.graph;
        let with_replacement = |op: Op| {
            let (id, seq) = graph.position(op);
            let later = graph.pieces_on(id, seq + 1..graph.branch(id).seqs.end);
            let next = later.take(limits::SIDES).find(|it| !it.is_note());
            let replaces = |it: &Piece| !is_insertion(&graph.piece(op)) && is_insertion(it);
            next.filter(replaces).map_or(op, |it| it.first())
        };
        lasts.into_values().take(limits::SIDES / 2).map(with_replacement).collect()
    }

    /// The cells of the sentences here that will hold restored text, once some cells are shown or hidden.
    fn sentences_with(&self, is_flipped: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let all = 0..self.stretch.chars.len();
        let cells = Vec::from_iter(all.filter(|&it| self.stretch.is_shown(it) != is_flipped(it)));
        let letters = Vec::from_iter(cells.iter().map(|&it| self.stretch.letter(it)));
        let found = self.stretch.dossier.sentences_of(&letters, |it| self.stretch.chars[cells[it]]);
        let found = found.into_iter().map(|it| cells[it].to_vec());
        found
            .filter(|it| it.iter().any(|&it| is_flipped(it) && self.with_gaps.contains(&it)))
            .collect()
    }

    /// The last excluded change of a restored author that crossed with a counted one which they saw
    /// later. They then had a collision before them, and their mark or choice there is excluded too.
    fn last_crossing(&self, last: &Sight) -> Option<Op> {
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        let author = dossier.graph.author(last.edit);
        let seen =
            stretch.rows_in(&self.with_gaps).filter_map(|it| it.during(0..last.horizon(it.slot)));
        let (counted, excluded): (Vec<_>, Vec<_>) = seen.partition(|it| it.counts);
        let own = excluded.iter().map(|it| it.last().1);
        let crossed = own.filter(|&op| dossier.graph.author(op) == author).filter(|&op| {
            let sight = stretch.sight(op);
            let mut unseen = counted.iter().filter(|it| !sight.sees(it.slot, it.last().0));
            unseen.any(|it| !dossier.had_seen(it.op, op))
        });
        crossed.max()
    }
}
