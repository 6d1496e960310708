//! A dossier's blocks on disk. Nothing is decided or shown before it is stored.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use tideline_core::{
    Batch, Block, Digest, Dossier, Op, Pack, Refusal, Signed, VerifiedPack,
    graph::{BranchId, Graph, Name},
};

use crate::{SaveError, limits};

/// Names a stored block. Later blocks have higher positions.
pub type Position = u64;

/// The last operation that some blocks add to each branch. Whoever holds these holds all of the blocks.
pub type BranchEnds = BTreeMap<BranchId, Name>;

/// Where a host keeps one dossier's blocks. Each call is all or nothing, and durable on return.
pub trait Disk {
    /// Why it did not work.
    type Error: std::error::Error;

    /// Adds blocks at the end, and returns their positions. A host that keeps their `ends` apart from
    /// them can [bring an inventory up to date](crate::Inventory::extend) after a crash.
    fn append(
        &mut self,
        blocks: &[Block],
        ends: BranchEnds,
    ) -> Result<Range<Position>, Self::Error>;

    /// Replaces the blocks at these positions by one, and returns its position.
    fn replace(
        &mut self,
        blocks: RangeInclusive<Position>,
        by: &Block,
    ) -> Result<Position, Self::Error>;

    /// Replaces every block by these, and returns their positions.
    fn replace_all(&mut self, by: &[Block]) -> Result<Range<Position>, Self::Error>;

    /// Removes a block.
    fn remove(&mut self, block: Position) -> Result<(), Self::Error>;

    /// The space that is left for more blocks, if the disk has an end and the host can tell.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
}

/// A block that is on the disk and could not be applied, most often because it follows a lost one.
#[derive(Debug)]
pub(crate) struct Stranded {
    pub position: Position,
    pub block: Block,
    /// Its pack, unless that cannot even be decoded and verified.
    pub pack: Option<VerifiedPack>,
    /// What it is known by, wherever it is moved.
    pub digest: Digest,
    /// How many operations it holds. Even a block that cannot be decoded stands for something.
    pub operations: usize,
    /// The operations that it says are signed, if it can be decoded.
    pub signed: Vec<Name>,
}

impl Stranded {
    pub fn new(position: Position, block: Block) -> Self {
        let pack = Pack::decode(&block.pack).ok();
        Self {
            position,
            digest: block.digest(),
            operations: pack.as_ref().map_or(0, Pack::operations).max(1),
            signed: pack.iter().flat_map(Pack::signed).filter_map(Signed::name).collect(),
            pack: pack.and_then(|pack| pack.verify().ok()),
            block,
        }
    }

    /// Whether all its operations are known to have reached `graph` by another way.
    pub fn is_replaced_in(&self, graph: &Graph) -> bool {
        !self.signed.is_empty() && self.signed.iter().all(|name| graph.locate(name).is_some())
    }
}

/// Which operations are in which blocks.
#[derive(Debug, Default)]
pub(crate) struct BlockIndex {
    /// The latest blocks, with nothing else between them, that may yet be joined.
    pub tail: Vec<(Position, Range<Op>)>,
    /// The blocks that are not applied, in order.
    pub stranded: Vec<Stranded>,
}

impl BlockIndex {
    /// Makes a batch durable.
    pub fn store<D: Disk>(&mut self, disk: &mut D, batch: &Batch) -> Result<(), D::Error> {
        let (ranges, blocks): (Vec<_>, Vec<_>) = batch.blocks().unzip();
        if !blocks.is_empty() {
            let (graph, mut last_ops) = (batch.graph(), BTreeMap::new());
            last_ops.extend(graph.pieces(batch.added()).map(|it| (it.branch(), it.last())));
            let ends = last_ops.into_iter().map(|(id, op)| (id, graph.name(op))).collect();
            // A write that fails may still have left a block, which must not be joined over.
            let positions = disk.append(&blocks, ends).inspect_err(|_| self.tail.clear())?;
            self.tail.extend(positions.zip(ranges));
        }
        Ok(())
    }

    pub fn is_untidy(&self) -> bool {
        self.tail.len() > limits::LOOSE_BLOCKS
    }

    pub fn is_cluttered(&self) -> bool {
        self.tail.len() > 4 * limits::LOOSE_BLOCKS
    }

    /// Gives `replace` the blocks of all that `graph` holds from `start` on, and the stranded ones,
    /// for a fresh log. If any of them cannot be made, nothing is replaced.
    pub fn store_from<E>(
        &mut self,
        graph: &Graph,
        mut start: Op,
        replace: impl FnOnce(&[Block]) -> Result<Range<Position>, E>,
    ) -> Result<(), SaveError<E>> {
        self.tail.clear();
        let ends = &graph.seams()[graph.seams().partition_point(|&seam| seam <= start)..];
        let blocks = ends.iter().map(|&end| graph.block(std::mem::replace(&mut start, end)..end));
        let mut blocks = blocks.collect::<Result<Vec<_>, _>>().map_err(Refusal::from)?;
        blocks.extend(self.stranded.iter().map(|stranded| stranded.block.clone()));
        let positions = replace(&blocks).map_err(SaveError::Disk)?;
        for (stranded, position) in self.stranded.iter_mut().rev().zip(positions.rev()) {
            stranded.position = position;
        }
        Ok(())
    }

    /// Joins one stretch of small blocks, since each has signatures that the next makes needless.
    ///
    /// A block is joined only to later ones that together are at least half its size, so an
    /// operation is rewritten a logarithmic number of times. A full
    /// [segment](Graph::segment_end) is joined whole, and nothing is joined across its end.
    pub fn tidy<D: Disk>(&mut self, disk: &mut D, dossier: &mut Dossier) -> Result<(), D::Error> {
        let (Some((_, head)), Some((_, last))) = (self.tail.first(), self.tail.last()) else {
            return Ok(());
        };
        let (end, segment_end) = (last.end, dossier.graph().segment_end(head.start));
        let is_outweighed =
            |(_, ops): &(_, Range<Op>)| (ops.end.0 - ops.start.0) / 2 <= end.0 - ops.end.0;
        let count = self.tail.partition_point(|(_, ops)| ops.end <= segment_end).max(1);
        let is_full = count < self.tail.len();
        let first = if is_full { 0 } else { self.tail.iter().position(is_outweighed).unwrap_or(0) };
        if let [(from, head), .., (to, last)] = &self.tail[first..count] {
            let (positions, ops) = (*from..=*to, head.start..last.end);
            if let Some(block) = dossier.compact(ops.clone()) {
                let position =
                    disk.replace(positions, &block).inspect_err(|_| self.tail.clear())?;
                self.tail.splice(first..count, [(position, ops)]);
                self.tail.drain(..usize::from(is_full));
                return Ok(());
            }
        }
        self.tail.drain(..count);
        Ok(())
    }
}
