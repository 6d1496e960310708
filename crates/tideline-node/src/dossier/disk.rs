//! The store's log, as the protocol's disk.

use std::ops::{Range, RangeInclusive};

use tideline_core::{Block, Key, graph::Name};
use tideline_store::{Error, Log};
use tideline_sync::{BranchEnds, Disk, Position};

use super::addendum::Addendum;

pub(crate) struct LogDisk {
    log: Log,
    addendum: Addendum,
    owner: Key,
    /// The inventory should be saved at once: there is none yet, or no addendum names some blocks.
    pub is_inventory_urgent: bool,
    /// A write met damage, so the file may have lost blocks that are still in memory.
    pub met_damage: bool,
    /// The last write found no room.
    pub is_full: bool,
    /// The last write failed, for that or any other reason.
    pub has_failed: bool,
}

impl LogDisk {
    pub fn new(log: Log, owner: Key) -> Self {
        let addendum = Addendum::new(log.known_end());
        let (is_inventory_urgent, met_damage, is_full, has_failed) = Default::default();
        Self { log, addendum, owner, is_inventory_urgent, met_damage, is_full, has_failed }
    }

    /// Says that the saved inventory covers every block so far.
    pub fn note_inventoried(&mut self) {
        (self.addendum, self.is_inventory_urgent) = (Addendum::new(self.log.known_end()), false);
    }

    /// The position that the next block will have.
    pub fn next_position(&mut self) -> Result<Position, Error> {
        let outcome = self.log.next_position();
        self.met_damage |= matches!(outcome, Err(Error::Damaged(_)));
        outcome
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// Does something with the log, and notes how that went.
    pub fn write<T>(
        &mut self,
        write: impl FnOnce(&mut Log) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let outcome = super::timesheet::apart("log", || write(&mut self.log));
        self.met_damage |= matches!(outcome, Err(Error::Damaged(_)));
        self.is_full = matches!(outcome, Err(Error::DiskFull(_)));
        self.has_failed = outcome.is_err();
        outcome
    }
}

impl Disk for LogDisk {
    type Error = Error;

    fn append(&mut self, blocks: &[Block], ends: BranchEnds) -> Result<Range<Position>, Error> {
        let is_colleagues_edit = |it: &Name| {
            it.log == tideline_core::Log::Edits && !self.owner.0.starts_with(&it.author)
        };
        let are_copies = ends.values().all(is_colleagues_edit);
        let addendum = self.addendum.with(ends);
        let (blocks, caption) =
            (Vec::from_iter(blocks.iter().map(Block::as_bytes)), addendum.encode());
        let positions = self.write(|log| match caption.as_deref() {
            Some(caption) if are_copies => log.append_copies(&blocks, caption),
            caption => log.append_with_caption(&blocks, caption),
        })?;
        self.addendum = addendum;
        self.is_inventory_urgent |= caption.is_none() || positions.start == 0;
        Ok(positions)
    }

    fn replace(&mut self, blocks: RangeInclusive<Position>, by: &Block) -> Result<Position, Error> {
        self.write(|log| log.replace(blocks, &by.pack))
    }

    fn replace_all(&mut self, by: &[Block]) -> Result<Range<Position>, Error> {
        let blocks = Vec::from_iter(by.iter().map(Block::as_bytes));
        self.write(|log| log.replace_all(&blocks)).inspect(|_| self.is_inventory_urgent = true)
    }

    fn remove(&mut self, block: Position) -> Result<(), Error> {
        self.write(|log| log.remove(block..=block))
    }

    fn free_bytes(&self) -> Option<u64> {
        self.log.free_bytes()
    }
}
