//! The store's log, as the protocol's disk.

use std::ops::{Range, RangeInclusive};

use tideline_core::Block;
use tideline_store::{Error, Log};
use tideline_sync::{Disk, Position};

pub(crate) struct LogDisk {
    log: Log,
    /// A write met damage, so the file may have lost blocks that are still in memory.
    pub met_damage: bool,
    /// The last write found no room.
    pub is_full: bool,
}

impl LogDisk {
    pub fn new(log: Log) -> Self {
        Self { log, met_damage: false, is_full: false }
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
        let outcome = write(&mut self.log);
        self.met_damage |= matches!(outcome, Err(Error::Damaged(_)));
        self.is_full = matches!(outcome, Err(Error::DiskFull(_)));
        outcome
    }
}

impl Disk for LogDisk {
    type Error = Error;

    fn append(&mut self, blocks: &[Block]) -> Result<Range<Position>, Error> {
        self.write(|log| log.append(&Vec::from_iter(blocks.iter().map(Block::as_bytes))))
    }

    fn replace(&mut self, blocks: RangeInclusive<Position>, by: &Block) -> Result<Position, Error> {
        self.write(|log| log.replace(blocks, &by.pack))
    }

    fn replace_all(&mut self, by: &[Block]) -> Result<Range<Position>, Error> {
        self.write(|log| log.replace_all(&Vec::from_iter(by.iter().map(Block::as_bytes))))
    }

    fn remove(&mut self, block: Position) -> Result<(), Error> {
        self.write(|log| log.remove(block..=block))
    }

    fn free_bytes(&self) -> Option<u64> {
        self.log.free_bytes()
    }
}
