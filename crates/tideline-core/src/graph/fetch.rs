//! Bringing old operations into the processor's cache before they are needed.
//!
//! Following one link into a long history waits on memory four times, each wait for the address of
//! the next. Taking each step for many links at once lets those waits overlap. Nothing here affects
//! any result.

use std::hint::black_box;

use arrayvec::ArrayVec;

use super::{Body, BranchId, Graph};
use crate::Char;

/// The most links for one fetch.
pub(crate) const FETCH_LINKS: usize = 32;

type Few<T> = ArrayVec<T, FETCH_LINKS>;

impl Graph {
    /// Fetches all that it takes to link the characters which were typed at these places: each a
    /// branch, and a seq on the way to its tip.
    pub(crate) fn fetch_places(&self, places: &Few<(BranchId, u32)>) {
        let ops = Few::from_iter(places.iter().map(|&(branch, seq)| self.op_on_path(branch, seq)));
        let runs = Few::from_iter(ops.iter().map(|op| &self.runs[self.run_of_op.of(op.0)]));
        for &op in &ops {
            black_box(self.checkpoints.at_or_before(op));
        }
        self.fetch_origins(runs.iter().filter_map(|run| match run.body {
            Body::Typing { first, .. } => Some(first),
            Body::Erasing { .. } | Body::Single(_) => None,
        }));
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
