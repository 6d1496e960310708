//! Restoring excluded work into a sentence that has changed since its author saw it.
//!
//! The person who restores has seen every change that counts, so nothing in their own edits would
//! show that the result is a merge. They therefore sign a mark.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    excerpt::Excerpt,
    inquiry::Inquiry,
    reader::Reader,
    sentence::sentences,
    stretch::{Contribution, Sight},
};
use crate::{
    Author, Char, Dossier, Edit, Key, Move, Op, Passage, Refusal, graph::BranchId, limits,
};

/// What to sign before restoring some passages. It is planned beforehand, so that no save waits
/// while their sentences are read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::dossier) struct RestorationNotes {
    marks: Vec<Edit>,
    /// Who has done what to those sentences.
    contributions: Vec<(BranchId, Contribution)>,
}

/// A sentence of an excluded text, whose copy is to be tied to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier) struct RestoredSentence {
    first: Char,
    last: Char,
    /// Where it is in that text.
    offsets: Range<u32>,
}

impl Dossier {
    /// The first so many sentences of some excluded text. There are none if two copies of it would
    /// stand in one sentence, since that sentence is then a collision without any note.
    pub(in crate::dossier) fn restored_sentences(
        &self,
        chars: &[Char],
        count: usize,
    ) -> Vec<RestoredSentence> {
        let start = &chars[..chars.len().min(limits::COPY_CHARS)];
        let letters = Vec::from_iter(self.spell(start).chars());
        if sentences(&letters.repeat(2)).len() < 2 {
            return Vec::new();
        }
        let describe = |Range { start, end }: Range<usize>| RestoredSentence {
            first: chars[start],
            last: chars[end - 1],
            offsets: start as u32..end as u32,
        };
        sentences(&letters).into_iter().take(count).map(describe).collect()
    }

    /// The notes for restoring some passages together. Each sentence is read once.
    pub(in crate::dossier) fn notes_for_restoring(&self, passages: &[Passage]) -> RestorationNotes {
        let passages = Vec::from_iter(passages.iter().filter(|it| it.reformatting.is_none()));
        let flipped = passages.iter().flat_map(|it| it.inserted.iter().chain(&it.deleted));
        let flipped = BTreeSet::from_iter(flipped.copied());
        let authors = BTreeSet::from_iter(passages.iter().map(|it| it.author));
        let mut places = Vec::from_iter(passages.iter().map(|it| {
            let end = self.position_of(it.last) + u32::from(self.text.shown().contains(it.last));
            (it.root, self.position_of(it.first)..end)
        }));
        places.sort_unstable_by_key(|(root, positions)| (*root, positions.start));

        let (mut notes, reader) = (RestorationNotes::default(), &mut Reader::unlimited());
        let (mut last, mut done) = (None::<Excerpt>, BTreeSet::new());
        let neighbours = limits::NEIGHBOURING_SENTENCES;
        for (root, positions) in places {
            last = last
                .filter(|it| it.root == root && it.covers(self, &positions, neighbours))
                .or_else(|| Excerpt::around(self, root, &positions, neighbours, reader));
            let Some(excerpt) = &last else { continue };
            for sentence in excerpt.at(&positions) {
                if done.insert((root, excerpt.positions(sentence).start))
                    && let Some(stretch) = excerpt.wide(self, sentence..sentence + 1, reader)
                {
                    let changed = stretch
                        .contributions(&stretch.surroundings_of(excerpt, sentence..sentence + 1));
                    notes.contributions.extend(stretch.branches.iter().copied().zip(changed));
                    if !excerpt.text(sentence).is_empty() {
                        let inquiry = Inquiry::new(&stretch, excerpt, sentence);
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
        notes.marks.iter().chain(&records).try_for_each(|edit| self.edit(edit).map(drop))
    }

    /// Notes sentences of a restored text as moved from their originals, which `cut` has deleted. If a
    /// colleague restores it too, both copies are then marked, as when two people move them.
    pub(in crate::dossier) fn note_restored(
        &mut self,
        sentences: &[RestoredSentence],
        start: Char,
        cut: Op,
    ) -> Result<(), Refusal> {
        let insertion = self.graph().origin(start).1;
        for RestoredSentence { first, last, offsets } in sentences {
            let copy = start + offsets.start..start + offsets.end;
            if copy.end <= insertion.end {
                self.edit(&Edit::Moved(Move { first: *first, last: *last, cut, copy }))?;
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
        let mut lasts = BTreeMap::new();
        for change in stretch.changes_in(cells).filter(|it| !it.counts && landmark.is_some()) {
            let author = stretch.dossier.graph.branch(stretch.branches[change.slot]).author;
            if authors.contains(&author) {
                let last = lasts.entry(author).or_insert(change.op);
                *last = change.op.max(*last);
            }
        }
        let restored = lasts.into_values().take(limits::SIDES / 2).map(|op| stretch.sight(op));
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
        let is_merge =
            !crossed.is_empty() || !restored.is_empty() && !restored.iter().any(is_as_written);
        let hides_collision =
            || self.open_marks().is_empty() && !self.is_plain() && !self.reads_as_someone_left_it();
        if !is_merge && !hides_collision() {
            return None;
        }
        let mut sides = self.sides();
        sides.truncate(limits::SIDES - restored.len() - crossed.len());
        sides.extend(restored.iter().map(|sight| sight.edit).chain(crossed));
        Some(stretch.dossier.firm_mark(stretch.chars[landmark.unwrap_or(self.cells.start)], sides))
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
