//! How many bytes lie between two places in an author's log, without reading the edits there.

use std::{ops::Range, sync::Arc};

use crate::graph::{BranchId, Piece};

/// A checkpoint is set once so many bytes have followed the last.
const SPACING_BYTES: u64 = 16 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct LogSizes {
    /// The checkpoints of each branch. The last is at its end, and moves on as the branch grows.
    by_branch: Vec<Arc<Vec<Checkpoint>>>,
}

#[derive(Clone, Copy, Debug)]
struct Checkpoint {
    seq: u32,
    /// The [size](Piece::size) of the branch's operations before that seq.
    bytes: u64,
}

impl LogSizes {
    pub fn take_in(&mut self, piece: &Piece) {
        let Range { start, end } = piece.seqs();
        if piece.branch().index() == self.by_branch.len() {
            self.by_branch.push(vec![Checkpoint { seq: start, bytes: 0 }; 2].into());
        }
        let checkpoints = Arc::make_mut(&mut self.by_branch[piece.branch().index()]);
        let [.., fixed, last] = checkpoints.as_mut_slice() else { return };
        let next = Checkpoint { seq: end, bytes: last.bytes + piece.size() };
        if next.bytes - fixed.bytes > SPACING_BYTES { checkpoints.push(next) } else { *last = next }
    }

    /// An end for the seqs of a branch from `start` on, such that they take at most so many bytes. It
    /// may stop short by two checkpoints, or at `start` if that is inside a large piece.
    pub fn end_within(&self, branch: BranchId, start: u32, bytes: u64) -> u32 {
        let checkpoints = &self.by_branch[branch.index()];
        let before = checkpoints[checkpoints.partition_point(|it| it.seq <= start).max(1) - 1];
        let within = checkpoints.partition_point(|it| it.bytes <= before.bytes + bytes);
        checkpoints[within - 1].seq.max(start)
    }
}
