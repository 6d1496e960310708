//! The work of a pack: the one measure by which packs and blocks are limited.
//!
//! A unit is about four nanoseconds of staging and committing, and at least one byte of the longest
//! encoding that [`write`](super::write) can produce. So a limit on work bounds both.
//!
//! Passing operations on never adds work. A receiver makes at most one piece of a typing record and
//! touches at most as many branches as the sender did, and all else is charged by the operation. So
//! any part of a block fits in a pack, whatever the next peer holds.

use std::ops::Range;

use crate::{
    Claim, Edit, Op,
    graph::{Effect, Graph, Piece},
};

/// Finding a record's anchor and placing its text, wherever in memory those are.
const RECORD: u64 = 512;
/// Hashing one keystroke of a run. No operation takes less.
pub(super) const KEYSTROKE: u64 = 40;
/// Erasing one character, which may lie anywhere, and need a record of its own when passed on.
const ERASURE: u64 = 320;
/// Each byte of the [size](Piece::size) of any other operation.
const SIZE_BYTE: u64 = 3;
/// One range of a deletion or a claim, with the lane that it may need.
const RANGE: u64 = 256;
/// One link of an edit, with the lane that it may need.
const LINK: u64 = 128;
/// The least work that comes with any link, and with its short witness if it has one.
pub(super) const LEAST_LINK: u64 = 32;
/// Entering a permission operation in the ledger, and deciding it.
const PERMISSION: u64 = 1536;
/// Starting or extending a branch, with its lane and the signature at its tip.
pub(super) const BRANCH: u64 = 1024;
/// The least work that comes with each signature in a pack.
pub(super) const SIGNATURE: u64 = 256;
/// Checking the signature of a short witness. It is no part of the work that a pack states, since the
/// number of those has a limit of its own.
pub(super) const SHORT_WITNESS: u64 = 4096;

/// The work of typing `count` keystrokes in a row, the first of which has so many links.
pub(super) fn of_typing(count: u32, links: usize) -> u64 {
    RECORD + u64::from(count) * KEYSTROKE + links as u64 * LINK
}

/// The work of erasing `count` characters, the first erasure having so many links.
pub(super) fn of_erasing(count: u32, links: usize) -> u64 {
    u64::from(count) * ERASURE + links as u64 * LINK
}

impl Piece<'_> {
    /// The work that it adds to a pack which already touches its branch.
    pub(super) fn work(&self) -> u64 {
        let links = self.after().len() + self.claims().len();
        match self.effect() {
            Effect::Typed { .. } => of_typing(self.count(), links),
            Effect::Erased { .. } => of_erasing(self.count(), links),
            Effect::Edit(Edit::Delete { ranges } | Edit::Claim(Claim { ranges, .. })) => {
                RECORD + ranges.len() as u64 * RANGE + self.size() * SIZE_BYTE
            }
            // Its links are counted in its size, and the largest must still fit in a pack.
            Effect::Permission { .. } => PERMISSION + self.size(),
            _ if self.pins_its_past() => PERMISSION + self.size(),
            _ => RECORD + self.size() * SIZE_BYTE,
        }
    }

    /// Its longest beginning that takes no more than this much work.
    fn part_within(&self, work: u64) -> Option<Self> {
        let spare = work.checked_sub(self.up_to(self.first()).work())?;
        let each = if matches!(self.effect(), Effect::Typed { .. }) { KEYSTROKE } else { ERASURE };
        let more = (spare / each).min(u64::from(self.count() - 1)) as u32;
        Some(self.up_to(Op(self.first().0 + more)))
    }
}

/// How far the search for the end of a block has got.
#[derive(Clone, Copy, Debug)]
pub struct Filling {
    start: Op,
    /// The first piece that is still to be counted, or that may yet grow.
    next: Op,
    room: u64,
}

impl Filling {
    /// That of a block which begins at `start`. It goes on from an `earlier` one, if that is of the same block.
    pub fn at(start: Op, earlier: Option<Self>) -> Self {
        let afresh = Self { start, next: start, room: crate::limits::PACK_WORK };
        earlier.filter(|it| it.start == start).unwrap_or(afresh)
    }
}

impl Graph {
    /// The end of the *segment* that begins at a seam: the last seam that one block could reach.
    ///
    /// Taking segments one after another from the first operation cuts the history at places that
    /// do not depend on what comes later, nor on which blocks within a segment have been joined.
    pub fn segment_end(&self, start: Op) -> Op {
        self.last_seam(start..self.block_end(start..self.end()))
    }

    /// The same, unless that takes reading more than so many further pieces. The next call then goes on from there.
    pub fn seek_segment_end(&self, filling: &mut Filling, pieces: usize) -> Option<Op> {
        Some(self.last_seam(filling.start..self.fill(filling, self.end(), pieces)?))
    }

    /// The last seam that these operations reach, or else the first after their start.
    fn last_seam(&self, ops: Range<Op>) -> Op {
        let seams = self.seams();
        let after = |op: Op| seams.partition_point(|&seam| seam <= op);
        let index = after(ops.start).max(after(ops.end).saturating_sub(1));
        seams.get(index).copied().unwrap_or(self.end())
    }

    /// The end of the longest block that can start with these operations and hold no others.
    pub fn block_end(&self, ops: Range<Op>) -> Op {
        let end = self.fill(&mut Filling::at(ops.start, None), ops.end, usize::MAX);
        end.expect("no graph has so many pieces")
    }

    fn fill(&self, filling: &mut Filling, end: Op, most_pieces: usize) -> Option<Op> {
        let mut room = filling.room;
        for (count, piece) in self.pieces(filling.next..end).enumerate() {
            (filling.next, filling.room) = (piece.first(), room);
            if count == most_pieces {
                return None;
            }
            let (branch, seq) = (self.branch(piece.branch()), piece.seqs().start);
            if seq == branch.seqs.start || branch.op_at(seq - 1) < filling.start {
                room = room.saturating_sub(BRANCH);
            }
            let Some(rest) = room.checked_sub(piece.work()) else {
                return Some(
                    piece.part_within(room).map_or(piece.first(), |it| Op(it.last().0 + 1)),
                );
            };
            room = rest;
        }
        Some(end)
    }
}
