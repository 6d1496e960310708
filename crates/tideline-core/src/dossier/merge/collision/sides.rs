//! Who last changed some text, and which of them nobody else built on.

use std::{cmp::Reverse, collections::BTreeMap};

use super::stretch::{Contribution, Sight, Stretch};
use crate::{Op, graph::BranchId, limits};

/// The last change on one path of one author's log.
struct Tip<'a> {
    slot: usize,
    seq: u32,
    sight: Sight<'a>,
}

impl Stretch<'_> {
    /// Whether one of these contributions was made knowing of exactly those that count.
    pub fn was_seen_whole(&self, contributions: &[Contribution]) -> bool {
        // Whoever has seen an operation links it, so only the last to arrive can have seen them all.
        let last = contributions.iter().filter_map(|it| Some(it.last_counted?.1)).max();
        !self.is_crowded && last.is_some_and(|last| self.sight(last).is_current(contributions))
    }

    /// What each contributor saw on making their last change.
    pub fn last_sights(&self, contributions: &[Contribution]) -> impl Iterator<Item = Sight<'_>> {
        self.tips(contributions).into_iter().map(|tip| tip.sight)
    }

    /// The last changes that nobody built on, and the last that owe nothing to excluded work.
    pub fn sides(&self, contributions: &[Contribution]) -> Vec<Op> {
        let tips = self.tips(contributions);
        let untainted = tips.iter().filter(|tip| !tip.sight.sees_excluded(contributions));
        let mut sides = [heads(tips.iter()), heads(untainted)].concat();
        sides.sort_by_cached_key(|&side| self.dossier.graph.id(side));
        sides.dedup();
        sides
    }

    /// The last change on each path of each log, after its slot and seq, with the latest arrivals first;
    /// unless it is crowded, or one log has too many to compare. How many branches those paths are cut
    /// into depends on the order of arrival, but these changes do not.
    pub fn ends_of_paths(&self, contributions: &[Contribution]) -> Option<Vec<(usize, u32, Op)>> {
        let (graph, slots) = (&self.dossier.graph, contributions.iter().enumerate());
        let lasts = slots.filter_map(|(slot, it)| it.last_counted.map(|(seq, op)| (slot, seq, op)));
        let mut lasts = Vec::from_iter(lasts);
        lasts.sort_unstable_by_key(|it| Reverse(it.2));
        let (mut ends, mut by_log) = (Vec::new(), BTreeMap::<BranchId, Vec<Op>>::new());
        for (slot, seq, op) in lasts {
            let branch = self.branches[slot];
            let own = by_log.entry(graph.branch(branch).first_of_log).or_default();
            if own.iter().any(|&end| seq < graph.end_reached(end, branch)) {
                continue;
            }
            if self.is_crowded || own.len() == limits::SIDES {
                return None;
            }
            own.push(op);
            ends.push((slot, seq, op));
        }
        Some(ends)
    }

    /// The latest arrivals first. There are none if there are too many to compare.
    fn tips(&self, contributions: &[Contribution]) -> Vec<Tip<'_>> {
        let ends = self.ends_of_paths(contributions).filter(|it| it.len() <= limits::SIDES);
        let tip = |(slot, seq, op)| Tip { slot, seq, sight: self.sight(op) };
        ends.into_iter().flatten().map(tip).collect()
    }
}

/// The tips that no other of the result had seen. A tip arrives after all that it had seen, so the
/// result is the same for every order of arrival.
fn heads<'a>(latest_first: impl Iterator<Item = &'a Tip<'a>>) -> Vec<Op> {
    let mut heads = Vec::<&Tip>::new();
    for tip in latest_first {
        if !heads.iter().any(|head| head.sight.sees(tip.slot, tip.seq)) {
            heads.push(tip);
        }
    }
    heads.iter().map(|head| head.sight.edit).collect()
}
