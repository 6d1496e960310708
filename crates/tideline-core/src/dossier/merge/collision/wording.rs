//! A sentence as each side of a collision left it.

use std::{cell::LazyCell, collections::BTreeSet};

use super::{
    change::{Cells, Change, hull, overlap},
    fitness::Fitness,
    inquiry::Inquiry,
    loss::Loss,
    reader::Reader,
    relocation::Rival,
    sentence::{is_space, sentences},
    stretch::{Reading, Sight, Stretch},
    vetting::Vetting,
};
use crate::{Char, Key, Op, limits};

/// What can be chosen in place of a [collision](crate::Collision).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wording {
    /// Who left it so.
    pub authors: Vec<Key>,
    /// Their whole sentence. It is blank if they deleted it, and several if the merge joined those.
    pub text: String,
    /// For each of its letters, the offset at which the collision shows that very character.
    pub(super) offsets: Vec<Option<u32>>,
    /// For each of its letters, the character that it is read from.
    pub chars: Vec<Char>,
    /// How they had each of the collision's [other passages](crate::Collision::elsewhere), by the same characters.
    pub elsewhere: Vec<Vec<Char>>,
}

impl Inquiry<'_> {
    /// The different wordings of these sides and rivals, leaving out any that reads as the sentence
    /// does now.
    pub fn wordings(
        &self,
        sides: &[Sight],
        rivals: &[Rival],
        losses: &[Loss],
        reader: &mut Reader,
    ) -> Vec<Wording> {
        let here = sides.iter().zip(self.cells_of_all(sides, losses, reader));
        let here =
            here.map(|(side, cells)| (self.wording(side, cells), side.edit, Some(side), None));
        let moved =
            rivals.iter().filter_map(|it| Some((self.wording_of(it)?, it.edit, None, Some(it))));
        let all = Vec::from_iter(here.chain(moved));
        let edits = Vec::from_iter(all.iter().map(|it| it.1));
        let fitness = self.stretch.dossier.has_moves().then(|| Fitness::of(self));
        let (vetting, mut wordings) =
            (LazyCell::new(|| Vetting::of(self, &edits)), Vec::<Wording>::new());
        let has_lines = self.cells.clone().any(|it| self.is_head(it));
        for (wording, side, sight, rival) in all {
            let is_of_lines = has_lines || wording.text.is_empty() || wording.text.contains('\n');
            let mended = is_of_lines.then(|| vetting.as_ref()?.mended(&wording, side, rival));
            let mut wording = mended.flatten().unwrap_or(wording);
            if let Some(rival) = rival {
                wording = self.without_outliving(wording, rival);
            }
            if sight
                .zip(fitness.as_ref())
                .is_some_and(|(it, fitness)| !fitness.admits(it, &wording))
            {
                continue;
            }
            match wordings.iter_mut().find(|it| it.text == wording.text) {
                Some(same) if same.authors.contains(&wording.authors[0]) => {}
                Some(same) => same.authors.extend(wording.authors),
                None => wordings.push(wording),
            }
        }
        wordings.retain(|wording| !wording.text.chars().eq(self.text.iter().copied()));
        wordings
    }

    /// Its cells, and any space beside it that lies within a side's wording, as when a rival deleted
    /// the first word or emptied the first cell of a row. A choice would otherwise repeat that space.
    pub fn with_margins(&self, sides: &[Sight], losses: &[Loss], reader: &mut Reader) -> Cells {
        let Cells { start, end } = self.with_gaps;
        let is_shown = |cell: &usize| self.stretch.is_shown(*cell);
        // Excluded text that no side saw is not held by everyone, so it must make no difference.
        let hides = |it: Change| match it.counts {
            true => it.deletes,
            false => !it.deletes && sides.iter().any(|side| side.sees(it.slot, it.seq)),
        };
        let gaps = [start..self.cells.start, self.cells.end..end];
        if !gaps.iter().flat_map(|gap| self.stretch.rows_in(gap)).any(hides) {
            return self.cells.clone();
        }
        let cells = self.cells_of_all(sides, losses, reader).into_iter().flatten();
        let shown = cells.filter(|cell| (start..end).contains(cell) && is_shown(cell));
        let mut all = shown.fold(self.cells.clone(), |all, cell| hull(&all, &(cell..cell + 1)));
        if all.start < self.cells.start {
            all.start = (start..all.start).rfind(is_shown).map_or(start, |cell| cell + 1);
        }
        if all.end > self.cells.end {
            all.end = (all.end..end).find(is_shown).unwrap_or(end);
        }
        all
    }

    /// The cells of each side's wording. They may reach into its neighbours.
    pub fn cells_of_all(
        &self,
        sides: &[Sight],
        losses: &[Loss],
        reader: &mut Reader,
    ) -> Vec<Vec<usize>> {
        let has_left = self.departed_cells(losses, reader);
        sides.iter().map(|side| self.cells_of(side, sides, losses, &has_left)).collect()
    }

    /// Text that has been moved is offered where it went. To offer it here too would repeat it. But a
    /// wording that is lost is offered nowhere else, and nor is one whose mark could not follow the move.
    fn departed_cells(&self, losses: &[Loss], reader: &mut Reader) -> Vec<bool> {
        let Stretch { dossier, chars, .. } = self.stretch;
        let left_behind = LazyCell::new(|| {
            let open = BTreeSet::from_iter(self.open_marks(reader));
            let doubts = self.doubted_sides().into_iter().flat_map(|_| self.doubts());
            BTreeSet::from_iter(self.firm_marks().filter(|it| open.contains(&it.1)).chain(doubts))
        });
        let mut has_left = vec![false; chars.len()];
        for (source, moved) in self.departures() {
            let mut marks =
                left_behind.range((source.start, Op(0))..(source.end, Op(0))).enumerate();
            if !marks.any(|(nth, it)| nth == limits::SIDES || dossier.had_seen(moved.cut, it.1)) {
                has_left[source].fill(true);
            }
        }
        let lost = losses.iter().filter(|it| !it.is_crossing);
        lost.for_each(|it| has_left[it.cells.clone()].fill(false));
        has_left
    }

    fn wording(&self, side: &Sight, mut cells: Vec<usize>) -> Wording {
        let stretch = self.stretch;
        // What shows beyond the furthest that a collision can reach stays there, and is not repeated.
        cells.retain(|cell| self.cells.contains(cell) || !stretch.is_shown(*cell));
        let shown = Vec::from_iter(self.shown_cells());
        let cells = self.with_new_sentences(&cells, &shown);
        Wording {
            authors: vec![stretch.dossier.graph.author(side.edit)],
            text: cells.iter().map(|&cell| stretch.letter(cell)).collect(),
            offsets: self.offsets_in_order(cells.iter().copied().map(Some)),
            chars: cells.iter().map(|&cell| stretch.chars[cell]).collect(),
            elsewhere: Vec::new(),
        }
    }

    /// Where it shows each of some cells. A letter that now comes before one that it used to follow must be typed again.
    pub fn offsets_in_order(
        &self,
        cells: impl DoubleEndedIterator<Item = Option<usize>>,
    ) -> Vec<Option<u32>> {
        let shown = Vec::from_iter(self.shown_cells());
        let mut next = shown.len();
        let mut offsets = Vec::from_iter(cells.rev().map(|cell| {
            next = shown[..next].binary_search(&cell?).ok()?;
            Some(next as u32)
        }));
        offsets.reverse();
        offsets
    }

    /// The cells of a wording, and after each of its sentences the whole sentences that someone else
    /// has written into the middle of that one, so that choosing it does not delete them. A single one
    /// is taken for part of their rewording.
    fn with_new_sentences(&self, cells: &[usize], shown: &[usize]) -> Vec<usize> {
        let own = BTreeSet::from_iter(cells);
        let is_new = |cell: &usize| is_space(self.stretch.letter(*cell)) || !own.contains(cell);
        let present = sentences(self.text);
        let with_space = present.windows(2).map(|pair| &shown[pair[0].end..pair[1].end]);
        let new = Vec::from_iter(with_space.filter(|it| it.iter().all(is_new)));
        let letters = Vec::from_iter(cells.iter().map(|&cell| self.stretch.letter(cell)));
        let (mut all, mut done) = (Vec::new(), 0);
        for sentence in sentences(&letters) {
            let [from, to] = [cells[sentence.start], cells[sentence.end - 1]]
                .map(|cell| new.partition_point(|it| it[it.len() - 1] < cell));
            if to > from + 1 {
                all.extend(&cells[done..sentence.end]);
                all.extend(new[from..to].concat());
                done = sentence.end;
            }
        }
        [&all, &cells[done..]].concat()
    }

    /// An author records what they saw only of the sentences that they change. So those are read as
    /// the author saw them, and whatever else the merge has joined to them is read as it is now.
    fn cells_of(
        &self,
        side: &Sight,
        all: &[Sight],
        losses: &[Loss],
        has_left: &[bool],
    ) -> Vec<usize> {
        let (stretch, reading) = (self.stretch, side.reading());
        let shown = Vec::from_iter(self.shown_cells());
        let mut theirs = self.sentences_at(&reading, &self.disputed_by(side, all, losses));
        // Whatever a rival did to join the two parts lies next to the seam, and is left out too.
        let common = || shown.iter().filter(|cell| reading.cells.binary_search(cell).is_ok());
        theirs.start = common().rfind(|&&it| it < theirs.start).map_or(theirs.start, |it| it + 1);
        theirs.end = common().find(|&&it| it >= theirs.end).map_or(theirs.end, |&it| it);

        let mut cells = Vec::from_iter(shown.iter().copied().filter(|cell| !theirs.contains(cell)));
        cells.extend(
            reading.cells.iter().filter(|&&cell| theirs.contains(&cell) && !has_left[cell]),
        );
        cells.sort_unstable();
        let mut cells = self.with_other_lines_as_they_are(cells, side, all, losses);

        // Space at either end stays where a choice would replace it, since it may part a row's cells.
        let is_letter = |cell: &&usize| !is_space(stretch.letter(**cell));
        let words = shown.iter().find(is_letter)..=shown.iter().rfind(is_letter);
        let is_kept = |cell: &usize| {
            is_letter(&cell)
                || self.cells.contains(cell)
                    && (stretch.is_shown(*cell) || !words.contains(&Some(cell)))
        };
        cells.truncate(cells.iter().rposition(is_kept).map_or(0, |last| last + 1));
        cells.split_off(cells.iter().position(is_kept).unwrap_or(0))
    }

    /// The cells from the first to the last that a side changed unseen by another, or has lost;
    /// or else the sentence's own.
    fn disputed_by(&self, side: &Sight, all: &[Sight], losses: &[Loss]) -> Cells {
        let cells =
            self.changed_by(side, all, losses).into_iter().reduce(|it, next| hull(&it, &next));
        cells.map_or(self.cells.clone(), |cells| {
            cells.start.max(self.with_gaps.start)..cells.end.min(self.with_gaps.end)
        })
    }

    /// The cells that a side changed unseen by another, or has lost.
    pub fn changed_by(&self, side: &Sight, all: &[Sight], losses: &[Loss]) -> Vec<Cells> {
        let (graph, branches) = (&self.stretch.dossier.graph, &self.stretch.branches);
        let author = graph.author(side.edit);
        let disputed = self.stretch.changes_in(&self.with_gaps).filter(|it| {
            // A reader passes over some excluded deletions, and which those are depends on their arrival.
            (it.counts || !it.deletes)
                && graph.branch(branches[it.slot]).author == author
                && side.sees(it.slot, it.seq)
                && all.iter().any(|other| !other.sees(it.slot, it.seq))
        });
        let lost = losses.iter().filter(|it| it.edit == side.edit).map(|it| it.cells.clone());
        disputed.map(|change| change.cells).chain(lost).collect()
    }

    /// The disputed cells, widened to the sentences of a reading that they are in or beside, and to
    /// the gaps around those. A sentence that is now a neighbour of this one stays out.
    fn sentences_at(&self, reading: &Reading, disputed: &Cells) -> Cells {
        let sentences = reading.sentences.iter().enumerate();
        let here = sentences.filter(|it| overlap(&reading.extent(it.1), &self.with_gaps));
        let touched = here.map(|it| reading.with_gaps(it.0)).filter(|it| overlap(it, disputed));
        touched.fold(disputed.clone(), |cells, next| hull(&cells, &next))
    }
}
