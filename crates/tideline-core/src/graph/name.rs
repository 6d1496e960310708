//! How one replica points another to an operation, with no index of two million ids on either side.

use std::ops::Range;

use super::{BranchId, Graph};
use crate::{
    Key, Log, Malformed, Op, OpId,
    codec::{Put, Reader},
};

/// The first 160 bits of an id.
///
/// Short ids only find operations; links and signatures cover whole ids. An author who spent the
/// 2⁸⁰ hashes to make two of their own collide could stall those two branches, but forge nothing.
pub(super) type ShortId = [u8; 20];

/// How many operations at the start of a fork are indexed by id.
pub(super) const INDEXED_FORK_OPS: u32 = 64;

pub(super) fn shorten(id: OpId) -> ShortId {
    std::array::from_fn(|index| id.0[index])
}

/// Names an operation by where to look for it and what to find there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// The start of its author's key. Authors who share it merely lengthen the search.
    pub author: [u8; 4],
    /// Which of the author's logs.
    pub log: Log,
    /// How many operations it reaches by `prev`.
    pub seq: u32,
    id: ShortId,
}

impl Name {
    /// The name of an operation with these particulars.
    pub fn new(author: Key, log: Log, seq: u32, id: OpId) -> Self {
        Self { author: Self::hint(author), log, seq, id: shorten(id) }
    }

    /// Every name that an operation at `seqs` of this log could have. `seqs` is not empty.
    pub fn all_at(author: Key, log: Log, seqs: Range<u32>) -> Range<Self> {
        let first_at = |seq| Self::new(author, log, seq, OpId([0; 32]));
        first_at(seqs.start)..first_at(seqs.end)
    }

    fn hint(author: Key) -> [u8; 4] {
        std::array::from_fn(|index| author.0[index])
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.author);
        out.put_byte(self.log as u8);
        out.put_number(self.seq);
        out.put(&self.id);
    }

    /// Reads what [`Name::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            author: from.array()?,
            log: Log::decode(from)?,
            seq: from.number()?,
            id: from.array()?,
        })
    }
}

impl Log {
    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(if from.flag()? { Self::Permissions } else { Self::Edits })
    }
}

impl Graph {
    /// The name of an operation.
    pub fn name(&self, op: Op) -> Name {
        let (branch, seq) = self.position(op);
        let branch = self.branch(branch);
        Name::new(branch.author, branch.log, seq, self.id(op))
    }

    /// The operation with this name, if it is here.
    ///
    /// An unforked log has one place to look. The starts of forks are indexed, so a flood of short
    /// forks does not lengthen the search, and a long one does not fill the index.
    pub fn locate(&self, name: &Name) -> Option<Op> {
        if let Some(&op) = self.fork_starts.get(&name.id) {
            return (self.name(op) == *name).then_some(op);
        }
        let first_branches = self.logs_like(name).filter_map(|branches| branches.first());
        first_branches
            .chain(&self.long_forks)
            .map(|&id| self.branch(id))
            .filter(|branch| (Name::hint(branch.author), branch.log) == (name.author, name.log))
            .filter(|branch| branch.seqs.contains(&name.seq))
            .map(|branch| branch.op_at(name.seq))
            .find(|&op| self.id(op).0.starts_with(&name.id))
    }

    /// The length of the longest path in the log that `name` belongs to.
    pub fn longest_log_like(&self, name: &Name) -> u32 {
        self.logs_like(name).flatten().map(|&id| self.branch(id).seqs.end).max().unwrap_or(0)
    }

    fn logs_like(&self, name: &Name) -> impl Iterator<Item = &Vec<BranchId>> {
        let mut lowest = Key([0; 32]);
        lowest.0[..4].copy_from_slice(&name.author);
        self.logs
            .range((lowest, Log::Edits)..)
            .take_while(|((author, _), _)| Name::hint(*author) == name.author)
            .filter(|((_, log), _)| *log == name.log)
            .map(|(_, branches)| branches)
    }
}
