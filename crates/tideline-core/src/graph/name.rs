//! How one replica points another to an operation, with no index of two million ids on either side.

use std::ops::Range;

use super::{Graph, IdCache};
use crate::{
    Key, Log, Malformed, Op, OpId,
    codec::{Put, Reader},
};

/// The first 160 bits of an id.
///
/// Short ids only find operations; links and signatures cover whole ids. An author who spent the
/// 2⁸⁰ hashes to make two of their own collide could stall those two branches, but forge nothing.
pub(super) type ShortId = [u8; 20];

pub(super) fn shorten(id: OpId) -> ShortId {
    std::array::from_fn(|index| id.0[index])
}

/// Names an operation by where to look for it and what to find there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// The start of its author's key.
    pub author: [u8; 4],
    /// Which of the author's logs.
    pub log: Log,
    /// How many operations it reaches by `prev`.
    pub seq: u32,
    pub(super) id: ShortId,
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

    /// Whether it has this id, which commits to all the rest.
    pub(crate) fn fits(&self, id: OpId) -> bool {
        self.id == shorten(id)
    }

    pub(crate) fn hint(author: Key) -> [u8; 4] {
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

/// Points to an edit in a third of the bytes of a [`Name`]. Its author can make it point to another
/// fork of theirs, so whoever follows it must be ready to ask again by name.
#[derive(Clone, Copy, Debug)]
pub struct ShortName {
    pub(crate) author: [u8; 4],
    pub(crate) seq: u32,
    /// Enough of the id to tell apart forks that were not made to look alike.
    pub(crate) id: [u8; 2],
}

impl ShortName {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.author);
        out.put_number(self.seq);
        out.put(&self.id);
    }

    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { author: from.array()?, seq: from.number()?, id: from.array()? })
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
        self.name_with(op, &mut IdCache::default())
    }

    pub(crate) fn name_with(&self, op: Op, cache: &mut IdCache) -> Name {
        let (branch, seq) = self.position(op);
        let branch = self.branch(branch);
        let id = branch.id_if_tip(seq).unwrap_or_else(|| self.id_of_named(op, cache));
        Name::new(branch.author, branch.log, seq, id)
    }

    /// The short name of an edit, unless its log is known to be forked.
    pub(crate) fn short_name(&self, op: Op) -> Option<ShortName> {
        let Name { author, log, seq, id } = self.name(op);
        let is_unforked = self.branches_of(self.author(op), log).len() == 1;
        (log == Log::Edits && is_unforked).then_some(ShortName { author, seq, id: [id[0], id[1]] })
    }
}
