//! Which pairs of edits a choice has already been made between.
//!
//! A [loss](super::loss) stays in the hidden text for good. It is answered by a settled mark that is at
//! the same position and sees both of the edits that caused it. A mark elsewhere in its sentence will
//! do if its sides see both, since choices that were signed before losses were found have no others.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::inquiry::Inquiry;
use crate::{Op, graph::BranchId, limits};

pub(super) struct Answers<'a> {
    inquiry: &'a Inquiry<'a>,
    /// The settled marks, each after its cell. Few sentences need them, so they are listed on demand.
    marks: Option<Vec<(usize, Op)>>,
    /// For each branch, the end of the seqs there that the sides of each of those marks see.
    horizons: BTreeMap<BranchId, Vec<u32>>,
    /// For each position, the latest of those marks that are at it.
    by_position: BTreeMap<u32, Vec<Op>>,
}

impl<'a> Answers<'a> {
    pub fn to(inquiry: &'a Inquiry<'a>) -> Self {
        Self { inquiry, marks: None, horizons: BTreeMap::new(), by_position: BTreeMap::new() }
    }

    /// Whether what two edits did at a cell is answered.
    pub fn cover(&mut self, edits: [Op; 2], cell: usize) -> bool {
        let (dossier, chars) = (self.inquiry.stretch.dossier, &self.inquiry.stretch.chars);
        let marks = self.marks.get_or_insert_with(|| {
            let marks = self.inquiry.settled_marks();
            for &(cell, mark) in &marks {
                self.by_position.entry(dossier.position_of(chars[cell])).or_default().push(mark);
            }
            marks
        });
        let here = self.by_position.get(&dossier.position_of(chars[cell]));
        let sees_both = |&mark: &Op| edits.iter().all(|&edit| dossier.had_seen(mark, edit));
        if here.into_iter().flatten().take(limits::SIDES).any(sees_both) {
            return true;
        }

        let [one, other] = edits.map(|edit| dossier.graph.position(edit));
        for (branch, _) in [one, other] {
            let horizon = |&(_, mark): &(usize, Op)| {
                let sides = dossier.sides_of(mark).into_iter().flatten();
                let sightings = &dossier.collision_index.sightings;
                sides.map(|&it| sightings.horizon(&dossier.graph, it, branch)).max().unwrap_or(0)
            };
            let latest = || marks.iter().take(limits::SIDES).map(horizon).collect();
            self.horizons.entry(branch).or_insert_with(latest);
        }
        let mut ends = self.horizons[&one.0].iter().zip(&self.horizons[&other.0]);
        ends.any(|ends| one.1 < *ends.0 && other.1 < *ends.1)
    }
}

impl Inquiry<'_> {
    /// The settled marks here, the latest first; but not those of a choice that has been undone, which
    /// signs them again.
    fn settled_marks(&self) -> Vec<(usize, Op)> {
        let (dossier, graph) = (self.stretch.dossier, &self.stretch.dossier.graph);
        let mut settled = Vec::from_iter(self.firm_marks().filter(|it| dossier.is_settled(it.1)));
        let open = self.unsettled_marks().into_iter();
        let reopened = BTreeSet::from_iter(open.map(|it| dossier.sides_of(it.1)));
        settled.retain(|it| !reopened.contains(&dossier.sides_of(it.1)));
        settled.sort_by_cached_key(|it| (Reverse(graph.position(it.1).1), graph.id(it.1)));
        settled
    }
}
