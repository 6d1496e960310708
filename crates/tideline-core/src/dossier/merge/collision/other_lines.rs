//! The whole lines within a collision that one side has left alone.
//!
//! A [wording](super::wording) has them as they now stand. Otherwise to choose it would drop a line that a colleague
//! has added beside the disputed one, bring back one that is gone, or undo every other change to a [list](super::list).

use std::{collections::BTreeSet, ops::Range};

use super::{
    inquiry::Inquiry,
    list::items_in,
    loss::Loss,
    sentence::{ends_item, is_open_ended, is_space},
    stretch::Sight,
};
use crate::{
    Char, limits,
    ranges::{covers, union},
};

impl Inquiry<'_> {
    /// The `cells` of a side's wording, with such lines as they stand.
    pub fn with_other_lines_as_they_are(
        &self,
        cells: Vec<usize>,
        side: &Sight,
        all: &[Sight],
        losses: &[Loss],
    ) -> Vec<usize> {
        let stretch = self.stretch;
        let Some(any_head) = self.with_gaps.clone().find(|&it| self.is_head(it)) else {
            return cells;
        };
        // Whoever restores a change has seen it, so it is in no dispute, though it is why its side is offered.
        let last = stretch
            .rows_in(&self.with_gaps)
            .filter(|it| (it.op..=it.last().1).contains(&side.edit));
        let last = Vec::from_iter(
            last.filter_map(|it| it.during(side.horizon(it.slot) - 1..side.horizon(it.slot))),
        );
        let [changed, lost] = [&[], losses].map(|losses| {
            let all = self
                .changed_by(side, all, losses)
                .into_iter()
                .chain(last.iter().map(|it| it.cells.clone()));
            union(all.map(|it| it.start as u32..it.end as u32))
        });
        if lost.is_empty() {
            return cells;
        }
        let (cells, seen) = (BTreeSet::from_iter(cells), side.reading().cells);
        let wording = self.merged_by_line(&cells, &seen, &changed, any_head);
        // A new line is theirs to dispute only if it stands in place of one that they deleted, and nothing else is amiss.
        match self.trimmed_letters(wording.iter())
            == self.trimmed_letters(Vec::from_iter(self.shown_cells()).iter())
        {
            true => self.merged_by_line(&cells, &seen, &lost, any_head),
            false => wording,
        }
    }

    /// Whether a cell is a newline that counts, shown or not.
    pub fn is_head(&self, cell: usize) -> bool {
        self.stretch.letter(cell) == '\n'
            && self.stretch.dossier.counts_char(self.stretch.chars[cell])
    }

    /// Some `cells` of the lines that have been `changed`, and the rest as they stand. Their author had `seen` others too.
    fn merged_by_line(
        &self,
        cells: &BTreeSet<usize>,
        seen: &[usize],
        changed: &[Range<u32>],
        any_head: usize,
    ) -> Vec<usize> {
        let (stretch, here) = (self.stretch, Vec::from_iter(self.with_gaps.clone()));
        let mut letters = self.trimmed_letters(cells.iter());
        letters.dedup_by(|next, one| [*one, *next] == ['\n'; 2]);
        let (is_list, is_head) = (items_in(&letters) > 0, |cell: usize| self.is_head(cell));
        let copies = self.copies_of(changed, cells);
        let is_own_copy = |cell: &usize| copies.contains(&stretch.chars[*cell]);
        let was_moved =
            |cell: &usize| stretch.dossier.note_of_lines_at(stretch.chars[*cell]).is_some();
        let (mut wording, mut follows_new_line) =
            (Vec::from_iter(cells.range(..here[0]).copied()), false);
        // Lines that a colleague typed into the middle of one of theirs wait here until its end.
        let mut others = Vec::new();
        for line in here.chunk_by(|_, &next| !is_head(next)) {
            let head = Some(line[0]).filter(|&it| is_head(it));
            let words = || line[head.iter().len()..].iter().copied();
            let had = Vec::from_iter(words().filter(|it| cells.contains(it)));
            let mut stands = Vec::from_iter(words().filter(|&it| stretch.is_shown(it)));
            let unseen =
                Vec::from_iter(stands.iter().copied().filter(|it| seen.binary_search(it).is_err()));
            // A line that has been moved here takes the place of no other.
            let has_arrived =
                unseen.first().is_some_and(was_moved) && !unseen.iter().any(is_own_copy);
            // One that is gone from above the sentence is offered by the sentence before.
            let is_here = line[line.len() - 1] >= self.own.start;
            let is_theirs =
                is_here && words().any(|it| covers(changed, it as u32) || is_own_copy(&it));
            // What a colleague typed in a line that another dropped is for those two to dispute.
            let first = words().find(|&it| stretch.dossier.counts_char(stretch.chars[it]));
            let is_dropped = head
                .zip(first)
                .is_some_and(|it| !stretch.is_shown(it.0) && !stretch.is_shown(it.1));
            let is_remnant = is_dropped && !stands.is_empty() && stands == unseen;
            stands.retain(|_| !is_remnant);
            let [old, new] = [&had, &stands].map(|it| self.trimmed_letters(it.iter()));
            let is_clause = head.is_some_and(|it| stretch.dossier.is_clause(stretch.chars[it]));
            let is_whole = |line: &[char]| is_whole(line) || is_clause && !line.is_empty();
            // A first line that is gone has left its newline behind, which a mark of its own mends.
            let is_other = old != new
                && !is_theirs
                && (is_list
                    || old.is_empty() && is_whole(&new)
                    || new.is_empty()
                        && (head.is_some() && is_whole(&old)
                            || is_remnant && head.is_some_and(|it| cells.contains(&it))));
            // A line that had become the first needs its head again.
            let needs_head = follows_new_line && old.first().is_some_and(|it| it.is_uppercase());
            let own_head = head.filter(|it| cells.contains(it) || needs_head);
            if own_head.is_some() && !is_other {
                wording.append(&mut others);
            }
            if own_head.is_none() && !others.is_empty() && old.is_empty() && new.is_empty() {
                others.extend(head.filter(|&it| stretch.is_shown(it)));
            } else if is_other {
                others.extend(head.filter(|_| !new.is_empty()).into_iter().chain(stands));
            } else if has_arrived && !cells.contains(&unseen[0]) {
                wording.extend(head.into_iter().chain(unseen));
                wording.extend((!old.is_empty()).then_some(any_head).into_iter().chain(had));
            } else {
                wording.extend(own_head.into_iter().chain(had));
            }
            if !(if is_other { &new } else { &old }).is_empty() {
                follows_new_line = is_other && old.is_empty();
            }
        }
        wording.append(&mut others);
        wording.extend(cells.range(self.with_gaps.end..));
        self.without_spare_head(wording)
    }

    /// Where the lines that a side has `changed`, and has among some `cells`, have been moved to.
    fn copies_of(&self, changed: &[Range<u32>], cells: &BTreeSet<usize>) -> BTreeSet<Char> {
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        let moves = self.moves_away().filter(|(source, moved)| {
            // A note may have taken a like line for the copy.
            let written = source.clone().filter(|&it| dossier.counts_char(stretch.chars[it]));
            let start = written.map(|it| stretch.letter(it)).take(limits::MOVED_CHARS);
            source.clone().any(|it| covers(changed, it as u32))
                && cells.range(source.clone()).next().is_some()
                && stretch.letter(source.start).is_uppercase()
                && start.eq(dossier.graph.chars(moved.copy.clone()).take(limits::MOVED_CHARS))
        });
        moves.filter_map(|it| dossier.destination(it.1)).collect()
    }

    /// A wording that lacks the collision's first line begins with the head of the second, which would leave a blank one.
    fn without_spare_head(&self, mut cells: Vec<usize>) -> Vec<usize> {
        let (stretch, start) = (self.stretch, self.cells.start);
        let is_newline = |cell: usize| stretch.letter(cell) == '\n';
        let starts_line = (0..start).rfind(|&it| stretch.is_shown(it)).is_none_or(is_newline);
        let first = cells.iter().position(|&it| it >= start || !is_space(stretch.letter(it)));
        if let Some(first) =
            first.filter(|&it| starts_line && cells[it] > start && is_newline(cells[it]))
        {
            cells.remove(first);
        }
        cells
    }

    fn trimmed_letters<'a>(&self, cells: impl Iterator<Item = &'a usize>) -> Vec<char> {
        let text = String::from_iter(cells.map(|&it| self.stretch.letter(it)));
        text.trim_matches(is_space).chars().collect()
    }
}

/// Whether a line is a row or an item of a list, or begins and ends as sentences do.
pub(super) fn is_whole(line: &[char]) -> bool {
    line.contains(&'\t')
        || ends_item(line)
        || line.first().is_some_and(|it| !it.is_lowercase()) && !is_open_ended(line)
}
