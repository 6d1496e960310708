//! Who last changed some text, and which of them nobody else built on.

use std::cmp::Reverse;

use super::stretch::{Contribution, Sight, Stretch};
use crate::{Key, Op, limits};

/// The last change on one path of one author's log.
struct Tip<'a> {
    author: Key,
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

    /// The latest arrivals first. There are none if there are too many to compare.
    fn tips(&self, contributions: &[Contribution]) -> Vec<Tip<'_>> {
        let slots = contributions.iter().enumerate();
        let mut lasts =
            Vec::from_iter(slots.filter_map(|(slot, it)| Some((slot, it.last_counted?))));
        lasts.sort_unstable_by_key(|&(_, (_, op))| Reverse(op));
        let mut tips = Vec::<Tip>::new();
        for (slot, (seq, op)) in lasts {
            let (graph, branch) = (&self.dossier.graph, self.branches[slot]);
            let author = graph.branch(branch).author;
            let mut own = tips.iter().filter(|it| it.author == author);
            if own.any(|it| seq < graph.end_reached(it.sight.edit, branch)) {
                continue;
            }
            if self.is_crowded || tips.len() == limits::SIDES {
                return Vec::new();
            }
            tips.push(Tip { author, slot, seq, sight: self.sight(op) });
        }
        tips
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
