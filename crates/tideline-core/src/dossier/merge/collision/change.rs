//! An insertion or deletion of adjacent characters, by one operation or by a row of keystrokes.

use std::ops::Range;

use super::deletions::Manner;
use crate::Op;

/// Indexes into the characters of a [stretch](super::stretch).
pub(super) type Cells = Range<usize>;

#[derive(Clone, Debug)]
pub(super) struct Change {
    /// Its first operation. Any others follow that, in handles and in seqs.
    pub op: Op,
    /// The index of its branch among those of the stretch.
    pub slot: usize,
    /// The seq of its first operation.
    pub seq: u32,
    pub manner: Manner,
    /// Whether its operations count. They all do, or none does.
    pub counts: bool,
    pub deletes: bool,
    /// There is at least one.
    pub cells: Cells,
}

impl Change {
    pub fn seqs(&self) -> Range<u32> {
        let count = if self.manner == Manner::AtOnce { 1 } else { self.cells.len() as u32 };
        self.seq..self.seq + count
    }

    /// The seq of its last operation, and that operation.
    pub fn last(&self) -> (u32, Op) {
        let later = self.seqs().len() as u32 - 1;
        (self.seq + later, Op(self.op.0 + later))
    }

    /// The part of it that the operations at some seqs made.
    pub fn during(&self, seqs: Range<u32>) -> Option<Self> {
        let (start, end) = (seqs.start.max(self.seq), seqs.end.min(self.seqs().end));
        if start >= end {
            return None;
        }
        let [from, to] = [start, end].map(|seq| (seq - self.seq) as usize);
        let cells = match self.manner {
            Manner::AtOnce => self.cells.clone(),
            Manner::Forward => self.cells.start + from..self.cells.start + to,
            Manner::Backward => self.cells.end - to..self.cells.end - from,
        };
        Some(Self { op: Op(self.op.0 + from as u32), seq: start, cells, ..*self })
    }

    /// The part of it that its operations at some cells made.
    pub fn at(&self, cells: &Cells) -> Option<Self> {
        let (start, end) = (cells.start.max(self.cells.start), cells.end.min(self.cells.end));
        let earlier = match self.manner {
            _ if start >= end => return None,
            Manner::AtOnce => 0,
            Manner::Forward => start - self.cells.start,
            Manner::Backward => self.cells.end - end,
        };
        let first = self.seq + earlier as u32;
        self.during(first..first + (end - start) as u32)
    }
}

pub(super) fn overlap(one: &Cells, other: &Cells) -> bool {
    one.start < other.end && other.start < one.end
}

pub(super) fn hull(one: &Cells, other: &Cells) -> Cells {
    one.start.min(other.start)..one.end.max(other.end)
}
