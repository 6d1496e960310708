//! A dossier's blocks on disk. Nothing is decided or shown before it is stored.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use tideline_core::{
    Batch, Block, Digest, Dossier, Filling, Op, Pack, Refusal, Signed, VerifiedPack,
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

/// The blocks of some successive batches, on their way to the disk.
#[derive(Default)]
pub(crate) struct Unstored {
    ranges: Vec<Range<Op>>,
    blocks: Vec<Block>,
    ends: BranchEnds,
}

impl Unstored {
    pub fn add(&mut self, batch: &Batch) {
        for (ops, block) in batch.blocks() {
            self.ranges.push(ops);
            self.blocks.push(block);
        }
        let (graph, mut last_ops) = (batch.graph(), BTreeMap::new());
        last_ops.extend(graph.pieces(batch.added()).map(|it| (it.branch(), it.last())));
        self.ends.extend(last_ops.into_iter().map(|(id, op)| (id, graph.name(op))));
    }
}

/// Which operations are in which blocks.
#[derive(Debug, Default)]
pub(crate) struct BlockIndex {
    /// The latest blocks, with nothing else between them, that may yet be joined.
    pub tail: Vec<(Position, Range<Op>)>,
    /// The blocks that are not applied, in order.
    pub stranded: Vec<Stranded>,
    /// The search for the end of the tail's first segment.
    filling: Option<Filling>,
    /// Whether a part has just been joined, and the rest are to follow however few they are.
    is_joining: bool,
}

impl BlockIndex {
    /// Makes a batch durable.
    pub fn store<D: Disk>(&mut self, disk: &mut D, batch: &Batch) -> Result<(), D::Error> {
        let mut unstored = Unstored::default();
        unstored.add(batch);
        self.store_all(disk, unstored)
    }

    /// Makes several durable, all or none.
    pub fn store_all<D: Disk>(&mut self, disk: &mut D, all: Unstored) -> Result<(), D::Error> {
        let Unstored { ranges, blocks, ends } = all;
        if !blocks.is_empty() {
            // A write that fails may still have left a block, which must not be joined over.
            let positions = disk.append(&blocks, ends).inspect_err(|_| self.tail.clear())?;
            self.tail.extend(positions.zip(ranges));
        }
        Ok(())
    }

    pub fn is_untidy(&self) -> bool {
        self.is_joining || self.tail.len() > limits::LOOSE_BLOCKS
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
        self.filling = None;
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

    /// Takes one step in joining small blocks, since each has signatures that the next makes needless.
    ///
    /// Nothing is joined across the end of a [segment](Graph::segment_end), and one with
    /// [many permission operations](limits::JOINED_PERMISSIONS) is joined in parts. A part that can grow no more is
    /// joined whole. In the last, a block is joined only to later ones that together are at least half its size, so an
    /// operation is rewritten a logarithmic number of times.
    pub fn tidy<D: Disk>(&mut self, disk: &mut D, dossier: &mut Dossier) -> Result<(), D::Error> {
        let was_joining = std::mem::take(&mut self.is_joining);
        // Finding where a segment ends reads all of it, and after a load the tail has the whole history.
        let is_large =
            |(_, ops): &&(_, Range<Op>)| ops.end.0 - ops.start.0 >= limits::LARGE_BLOCK_OPERATIONS;
        let large = self.tail.iter().take_while(is_large).count();
        if large > 1 {
            self.tail.drain(..large - 1);
            return Ok(());
        }
        let (Some((_, head)), Some((_, last))) = (self.tail.first(), self.tail.last()) else {
            return Ok(());
        };
        let (end, filling) = (last.end, self.filling.insert(Filling::at(head.start, self.filling)));
        let Some(segment_end) = dossier.graph().seek_segment_end(filling, limits::SOUGHT_PIECES)
        else {
            self.is_joining = was_joining;
            return Ok(());
        };
        let count = self.tail.partition_point(|(_, ops)| ops.end <= segment_end).max(1);
        let mut part = self.first_part(count, dossier.graph());
        let is_last = part.end == self.tail.len();
        if is_last {
            let is_outweighed =
                |(_, ops): &(_, Range<Op>)| (ops.end.0 - ops.start.0) / 2 <= end.0 - ops.end.0;
            part.start += self.tail[part.clone()].iter().position(is_outweighed).unwrap_or(0);
        }
        if let [(from, head), .., (to, last)] = &self.tail[part.clone()] {
            let (positions, ops) = (*from..=*to, head.start..last.end);
            if let Some(block) = dossier.compact(ops.clone()) {
                let position =
                    disk.replace(positions, &block).inspect_err(|_| self.tail.clear())?;
                self.tail.splice(part, [(position, ops)]);
                self.is_joining = !is_last;
                return Ok(());
            }
        }
        if count < self.tail.len() || self.is_untidy() {
            self.tail.drain(..count);
        }
        Ok(())
    }

    /// Among so many of the tail's first blocks, the first two or more that one join may take, if any.
    fn first_part(&self, count: usize, graph: &Graph) -> Range<usize> {
        let has_few_permissions = |ops: &Range<Op>| {
            graph.permissions_before(ops.end) - graph.permissions_before(ops.start)
                <= limits::JOINED_PERMISSIONS
        };
        let span = |first: usize, last: usize| self.tail[first].1.start..self.tail[last].1.end;
        if has_few_permissions(&span(0, count - 1)) {
            return if count > 1 { 0..count } else { 0..0 };
        }
        let part_from = |first: usize| {
            let fits =
                |ops| has_few_permissions(&ops) && graph.pieces(ops).len() <= limits::JOINED_PIECES;
            first..first + (first..count).take_while(|&last| fits(span(first, last))).count()
        };
        (0..count).map(part_from).find(|part| part.len() > 1).unwrap_or_default()
    }
}
