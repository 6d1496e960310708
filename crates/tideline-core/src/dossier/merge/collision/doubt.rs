//! Marks whose authors could not tell, within a save's budget, whether the sentence was a collision.
//!
//! Such an author records all that they have seen, and then signs a doubt: a mark with no sides.
//! The survey, for which no save waits, reads the sentence as it was for them. The doubt keeps the
//! sentence marked if it was a collision then, and means nothing if it was not.
//!
//! A doubt also keeps excluded work from clearing a mark. Whoever types after a colleague's mark or
//! choice signs one, and whoever had seen a change that is now excluded is taken to have signed one.

use std::collections::BTreeSet;

use super::{
    budget::COMPARISON_STEPS,
    change::{Cells, Change, overlap},
    inquiry::Inquiry,
    stretch::{Contribution, Sight, Stretch},
};
use crate::{Edit, Op, graph::Effect};

/// About how often a sentence is read, to tell whether it was a collision for a doubter.
const READINGS_OF_A_DOUBT: usize = 4;

/// The changes to some cells, arranged so that what any one person had seen of them is quick to tell.
struct Timeline {
    /// For each branch of the stretch, its counted changes in order.
    counted: Vec<Vec<Change>>,
    all: Vec<Contribution>,
}

impl Inquiry<'_> {
    /// The doubts here that no choice has settled, each after its cell.
    pub fn doubts(&self) -> impl Iterator<Item = (usize, Op)> {
        let dossier = self.stretch.dossier;
        let signed = self.stretch.notes.iter().copied().filter(move |&(cell, op)| {
            self.surroundings.contains(&cell) && dossier.sides_of(op).is_some_and(<[Op]>::is_empty)
        });
        signed.chain(self.implied_doubts()).filter(|&(_, op)| !dossier.is_settled(op))
    }

    /// For each author, the edit before their first change here that had seen excluded work here,
    /// unless a choice has been made since.
    fn implied_doubts(&self) -> Vec<(usize, Op)> {
        let (stretch, graph) = (self.stretch, &self.stretch.dossier.graph);
        if stretch.is_crowded || self.contributions.iter().all(|it| it.first_excluded.is_none()) {
            return Vec::new();
        }
        let mut rows = Vec::from_iter(stretch.rows_in(&self.cells).filter(|it| it.counts));
        rows.sort_by_cached_key(|it| (it.seq, graph.id(it.op), it.cells.start));
        let (mut authors, contributions) = (BTreeSet::new(), stretch.contributions(&self.cells));
        let excluded = stretch.branches.iter().zip(contributions);
        let excluded =
            excluded.filter_map(|(&id, it)| Some(graph.branch(id).op_at(it.first_excluded?)));
        let excluded = Vec::from_iter(excluded);
        rows.retain(|it| {
            !authors.contains(&graph.author(it.op))
                && excluded.iter().any(|&first| stretch.dossier.had_seen(it.op, first))
                && authors.insert(graph.author(it.op))
        });
        let firsts = rows.iter().filter_map(|it| it.during(it.seq..it.seq + 1));
        let is_choice = |op| matches!(graph.piece(op).effect(), Effect::Edit(Edit::Choose { .. }));
        let choices =
            stretch.notes.iter().filter(|it| self.with_gaps.contains(&it.0) && is_choice(it.1));
        let choices = Vec::from_iter(choices.map(|it| it.1));
        let open = firsts
            .filter(|it| !choices.iter().any(|&choice| stretch.dossier.had_seen(choice, it.op)));
        // A paste may begin before the sentence, and its row then begins wherever hidden text last cut it.
        let cell = |it: &Change| it.cells.start.max(self.cells.start);
        open.filter_map(|it| Some((cell(&it), graph.prev(it.op)?))).collect()
    }

    /// The sides of the collisions that doubters typed in, if any did. This needs a wide stretch.
    pub fn doubted_sides(&self) -> Option<Vec<Op>> {
        let mut doubts = Vec::from_iter(self.doubts());
        doubts.first()?;
        let paths = self.stretch.ends_of_paths(&self.contributions);
        if paths.and_then(|it| self.spend(doubts.len() * it.len() * COMPARISON_STEPS)).is_none() {
            return Some(Vec::new());
        }
        doubts.sort_by_cached_key(|&(cell, doubt)| (cell, self.stretch.dossier.graph.id(doubt)));
        let timeline = Timeline::of(self.stretch, &self.surroundings);
        let sights = doubts.into_iter().map(|(cell, doubt)| (cell, self.stretch.sight(doubt)));
        let unclear = sights.filter(|it| !self.stretch.was_seen_whole(&timeline.seen_by(&it.1)));
        let unclear = Vec::from_iter(unclear);
        if self.spend(unclear.len() * READINGS_OF_A_DOUBT * self.reading_steps()).is_none() {
            return Some(Vec::new());
        }
        let sides = unclear.iter().flat_map(|(cell, sight)| {
            let all = self.collisions_for(sight, *cell).into_iter();
            all.filter(|sides| !self.is_forestalled(sight.edit, sides))
        });
        sides.reduce(|all, more| [all, more].concat())
    }

    /// The sides of each collision that someone had before them at a cell.
    fn collisions_for(&self, sight: &Sight, cell: usize) -> Vec<Vec<Op>> {
        let reading = sight.reading();
        let collision = |index: usize| {
            let (sentence, with_gaps) = (&reading.sentences[index], reading.with_gaps(index));
            let cells = reading.extent(sentence);
            let surroundings = reading.surroundings(index);
            let margin = surroundings.start;
            // A doubt at the start of the next sentence says nothing of one that has been deleted since.
            let near = if cell == with_gaps.end { &self.cells } else { &self.with_gaps };
            if !overlap(&cells, near) || !(margin..=with_gaps.end).contains(&cell) {
                return None;
            }
            let seen = |cells: &Cells| Timeline::of(self.stretch, cells).seen_by(sight);
            let then = Inquiry {
                stretch: self.stretch,
                text: &reading.letters[sentence.clone()],
                contributions: seen(&surroundings),
                own: with_gaps.clone(),
                cells,
                with_gaps,
                budget: self.budget.clone(),
                surroundings,
            };
            let shown = reading.cells[sentence.clone()].iter().copied();
            let was_seen =
                then.is_plain() || then.was_left_so() || then.is_list_of_seen_items(shown, seen);
            (!was_seen).then(|| then.sides())
        };
        (0..reading.sentences.len()).filter_map(collision).collect()
    }
}

impl Timeline {
    fn of(stretch: &Stretch, cells: &Cells) -> Self {
        let mut counted = vec![Vec::new(); stretch.branches.len()];
        for row in stretch.rows_in(cells).filter(|it| it.counts) {
            counted[row.slot].push(row);
        }
        counted.iter_mut().for_each(|rows| rows.sort_unstable_by_key(|it| it.seqs().end));
        Self { counted, all: stretch.contributions(cells) }
    }

    /// What each branch had done, as far as one person could see.
    fn seen_by(&self, sight: &Sight) -> Vec<Contribution> {
        let seen = |(slot, rows): (usize, &Vec<Change>)| {
            let horizon = sight.horizon(slot);
            let whole = rows.partition_point(|it| it.seqs().end <= horizon);
            let last = rows.iter().take(whole + 1).rev().find_map(|it| it.during(0..horizon));
            Contribution { last_counted: last.map(|it| it.last()), ..self.all[slot] }
        };
        self.counted.iter().enumerate().map(seen).collect()
    }
}
