//! A dossier with its blocks on disk. Nothing is decided or shown before it is stored.

use std::ops::{Range, RangeInclusive};

use tideline_core::{Batch, Block, Dossier, Op, Refusal, VerifiedPack};

use crate::{SaveError, limits};

/// Names a stored block. Later blocks have higher positions.
pub type Position = u64;

/// Where a host keeps one dossier's blocks. Each call is all or nothing, and durable on return.
pub trait Disk {
    /// Why it did not work.
    type Error: std::error::Error;

    /// Adds blocks at the end, and returns their positions.
    fn append(&mut self, blocks: &[Block]) -> Result<Range<Position>, Self::Error>;

    /// Replaces the blocks at these positions by one, and returns its position.
    fn replace(
        &mut self,
        blocks: RangeInclusive<Position>,
        by: &Block,
    ) -> Result<Position, Self::Error>;

    /// Removes a block.
    fn remove(&mut self, block: Position) -> Result<(), Self::Error>;
}

/// Which operations are in which blocks.
#[derive(Debug, Default)]
pub(crate) struct Index {
    /// The latest blocks, with nothing else between them, that may yet be joined.
    pub tail: Vec<(Position, Range<Op>)>,
    /// Blocks that follow a damaged one, and wait for peers to supply what it held.
    pub stranded: Vec<(Position, VerifiedPack)>,
}

impl Index {
    /// Makes a batch durable.
    pub fn store<D: Disk>(&mut self, disk: &mut D, batch: &Batch) -> Result<(), D::Error> {
        let (ranges, blocks): (Vec<_>, Vec<_>) = batch.blocks().unzip();
        if !blocks.is_empty() {
            // A write that fails may still have left a block, which must not be joined over.
            let positions = disk.append(&blocks).inspect_err(|_| self.tail.clear())?;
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

    pub fn store_afresh<D: Disk>(
        &mut self,
        disk: &mut D,
        dossier: &Dossier,
    ) -> Result<(), SaveError<D::Error>> {
        self.tail.clear();
        let graph = dossier.graph();
        let mut start = Op(0);
        for &end in graph.seams() {
            disk.append(&[graph.block(start..end).map_err(Refusal::from)?])
                .map_err(SaveError::Disk)?;
            start = end;
        }
        Ok(())
    }

    /// Joins one stretch of small blocks, since each has signatures that the next makes needless.
    ///
    /// A block is joined only to later ones that together are at least half its size, so an
    /// operation is rewritten a logarithmic number of times.
    pub fn tidy<D: Disk>(&mut self, disk: &mut D, dossier: &mut Dossier) -> Result<(), D::Error> {
        let Some(end) = self.tail.last().map(|(_, ops)| ops.end) else { return Ok(()) };
        let is_outweighed =
            |(_, ops): &(_, Range<Op>)| (ops.end.0 - ops.start.0) / 2 <= end.0 - ops.end.0;
        let first = self.tail.iter().position(is_outweighed).unwrap_or(self.tail.len() - 1);
        let block_end = dossier.graph().block_end(self.tail[first].1.start..end);
        let count = self.tail[first..].partition_point(|(_, ops)| ops.end <= block_end);
        let joined = match &self.tail[first..first + count] {
            [(from, head), .., (to, last)] => dossier
                .compact(head.start..last.end)
                .map(|block| (*from..=*to, head.start..last.end, block)),
            _ => None,
        };
        match joined {
            Some((positions, ops, block)) => {
                let position =
                    disk.replace(positions, &block).inspect_err(|_| self.tail.clear())?;
                self.tail.splice(first..first + count, [(position, ops)]);
            }
            // That block is as full as it will get, and so are those before it.
            None => _ = self.tail.drain(..=first),
        }
        Ok(())
    }
}
