//! Which pairs of edits a choice has already been made between.
//!
//! A [loss](super::loss) stays in the hidden text for good. It is answered by a settled mark in its
//! sentence that sees both of the edits that caused it, either itself or through its sides.

use std::{cmp::Reverse, collections::BTreeMap, collections::BTreeSet};

use super::inquiry::Inquiry;
use crate::{Op, graph::BranchId, limits};

pub(super) struct Answers<'a> {
    inquiry: &'a Inquiry<'a>,
    /// The settled marks. Few sentences need them, so they are listed when first asked for.
    marks: Option<Vec<Op>>,
    /// For each branch, the end of the seqs there that each of those marks sees.
    horizons: BTreeMap<BranchId, Vec<u32>>,
}

impl<'a> Answers<'a> {
    pub fn to(inquiry: &'a Inquiry<'a>) -> Self {
        Self { inquiry, marks: None, horizons: BTreeMap::new() }
    }

    /// Whether one settled mark sees both of these edits.
    pub fn cover(&mut self, edits: [Op; 2]) -> bool {
        let dossier = self.inquiry.stretch.dossier;
        let marks = self.marks.get_or_insert_with(|| self.inquiry.settled_marks());
        let [one, other] = edits.map(|edit| dossier.graph.position(edit));
        for (branch, _) in [one, other] {
            let horizon = |&mark: &Op| {
                let edits = dossier.sides_of(mark).into_iter().flatten().copied().chain([mark]);
                let sightings = &dossier.collision_index.sightings;
                edits.map(|it| sightings.horizon(&dossier.graph, it, branch)).max().unwrap_or(0)
            };
            self.horizons.entry(branch).or_insert_with(|| marks.iter().map(horizon).collect());
        }
        let mut ends = self.horizons[&one.0].iter().zip(&self.horizons[&other.0]);
        ends.any(|ends| one.1 < *ends.0 && other.1 < *ends.1)
    }
}

impl Inquiry<'_> {
    /// The latest settled marks here, but for those of a choice that was undone by signing them again.
    fn settled_marks(&self) -> Vec<Op> {
        let (dossier, graph) = (self.stretch.dossier, &self.stretch.dossier.graph);
        let marks = self.firm_marks().map(|it| it.1);
        let (mut settled, open): (Vec<_>, Vec<_>) = marks.partition(|&it| dossier.is_settled(it));
        let reopened = BTreeSet::from_iter(open.into_iter().map(|it| dossier.sides_of(it)));
        settled.retain(|&it| !reopened.contains(&dossier.sides_of(it)));
        settled.sort_by_cached_key(|&it| (Reverse(graph.position(it).1), graph.id(it)));
        settled.truncate(limits::SIDES);
        settled
    }
}
