//! Bringing old operations into the processor's cache before they are needed.
//!
//! Following one link into a long history waits on memory four times, each wait for the address of
//! the next. Taking each step for many links at once lets those waits overlap, and their ids
//! can be hashed [abreast](super::abreast). Nothing here affects any result.

use std::{cmp::Reverse, hint::black_box};

use arrayvec::ArrayVec;

use super::{
    Body, BranchId, Graph, IdCache,
    abreast::{ABREAST, Abreast},
};
use crate::{Char, Op, limits::TYPING_STRIDE};

/// The most links for one fetch.
pub(crate) const FETCH_LINKS: usize = 32;

const STRIDE: u32 = TYPING_STRIDE as u32;
/// Fewer recalls than this are as quickly hashed one by one, when each is needed.
const FEWEST_ABREAST: usize = ABREAST / 4;

type Few<T> = ArrayVec<T, FETCH_LINKS>;

/// Consecutive operations that a pack seems to link.
#[derive(Clone, Copy)]
pub(crate) struct Linked {
    /// They are on the way to its tip.
    pub branch: BranchId,
    /// The seq of the last.
    pub seq: u32,
    pub count: u32,
    /// Whether it is their characters that are linked.
    pub is_text: bool,
}

/// Keystrokes of typing whose ids are to be hashed again, from one checkpoint.
struct Recall {
    checkpoint: Op,
    /// What that typed.
    char: Char,
    branch: BranchId,
    /// How far from it the first and the last are.
    distances: (u32, u32),
}

impl Graph {
    /// Fetches all that it takes to make these links, and leaves the ids of keystrokes in `cache`.
    pub(crate) fn fetch_links(&self, links: &[Linked], cache: &mut IdCache) {
        let mut recalls = Vec::with_capacity(2 * links.len());
        for few in links.chunks(FETCH_LINKS) {
            let ops = Few::from_iter(few.iter().map(|it| self.op_on_path(it.branch, it.seq)));
            let is_known = Few::from_iter(ops.iter().map(|op| cache.asked.get(op.0).is_some()));
            let sought =
                Few::from_iter((0..few.len()).filter(|&it| few[it].is_text || !is_known[it]));
            let runs =
                Few::from_iter(sought.iter().map(|&it| &self.runs[self.run_of_op.of(ops[it].0)]));
            let mut chars = Few::new();
            for (&it, run) in sought.iter().zip(runs) {
                let Body::Typing { first, .. } = run.body else { continue };
                let place = ops[it].0 - run.first.0;
                chars.extend(few[it].is_text.then_some(first + place));
                if is_known[it] && few[it].count == 1 {
                    continue;
                }
                let start = place.saturating_sub(few[it].count - 1);
                for kept in (start - start % STRIDE..=place).step_by(TYPING_STRIDE) {
                    recalls.push(Recall {
                        checkpoint: Op(run.first.0 + kept),
                        char: first + kept,
                        branch: run.branch,
                        distances: (start.saturating_sub(kept), (place - kept).min(STRIDE - 1)),
                    });
                }
            }
            self.fetch_origins(chars.into_iter());
        }
        recalls.sort_unstable_by_key(|it| Reverse((it.distances.1, it.checkpoint, it.distances.0)));
        recalls.dedup_by_key(|it| (it.checkpoint, it.distances));
        recalls.chunks(ABREAST).for_each(|few| self.recall(few, cache));
    }

    /// Hashes some recalls abreast. The longest come first.
    fn recall(&self, recalls: &[Recall], cache: &mut IdCache) {
        if recalls.len() < FEWEST_ABREAST {
            return;
        }
        let start = |it: &Recall| {
            black_box(self.char(it.char));
            (self.branch(it.branch).author, self.checkpoints.at_or_before(it.checkpoint))
        };
        let starts = ArrayVec::<_, ABREAST>::from_iter(recalls.iter().map(start));
        let mut abreast = Abreast::new(self.ledger.dossier(), starts.into_iter());
        let (mut going, mut chars) = (recalls, ['\0'; ABREAST]);
        for distance in 0.. {
            for (run, it) in going.iter().enumerate().filter(|(_, it)| it.distances.0 <= distance) {
                cache.asked.put(it.checkpoint.0 + distance, abreast.id(run));
            }
            going = &going[..going.partition_point(|it| it.distances.1 > distance)];
            if going.is_empty() {
                return;
            }
            for (char, it) in chars.iter_mut().zip(going) {
                crate::reads::record_hash();
                *char = self.char(it.char + distance + 1);
            }
            abreast.type_on(&chars);
        }
    }

    /// Fetches what [`Graph::origin`] reads, for the first few of these characters.
    pub(crate) fn fetch_origins(&self, chars: impl Iterator<Item = Char>) {
        let groups = Few::from_iter(chars.take(FETCH_LINKS).map(|it| self.char_run_of_char.of(it)));
        let runs = Few::from_iter(groups.iter().map(|&group| self.char_runs[group]));
        for run in runs {
            black_box(self.runs[run as usize].first);
        }
    }
}
