//! One dossier's blocks, in memory.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    rc::Rc,
};

use tideline_core::{Block, OpId};
use tideline_sync::{BranchEnds, Disk, Loader, Position};

/// How a disk answers writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// They are durable.
    #[default]
    Sound,
    /// They fail, and leave nothing.
    Full,
    /// The next fails, yet is found after a restart, as when a sync is cut short. The rest just fail.
    Doubtful,
}

/// A write failed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the disk is full or failing")]
pub struct WriteFailed;

/// A handle to a disk. Clones share it; for a backup, see [`MemoryDisk::copy`].
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Rc<RefCell<Contents>>);

#[derive(Clone, Debug, Default)]
struct Contents {
    blocks: BTreeMap<Position, Block>,
    next: Position,
    health: Health,
    capacity_bytes: Option<u64>,
}

impl Contents {
    fn append(&mut self, blocks: &[Block]) -> Range<Position> {
        let positions = self.next..self.next + blocks.len() as Position;
        self.blocks.extend(positions.clone().zip(blocks.iter().cloned()));
        self.next = positions.end;
        positions
    }
}

impl MemoryDisk {
    /// A sound disk with the same blocks.
    pub fn copy(&self) -> Self {
        Self(Rc::new(RefCell::new(Contents { health: Health::Sound, ..self.0.borrow().clone() })))
    }

    /// Decides the fate of later writes.
    pub fn set_health(&self, health: Health) {
        self.0.borrow_mut().health = health;
    }

    /// Gives the disk a size, from which it works out the space that is left.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.borrow_mut().capacity_bytes = Some(bytes);
    }

    /// How many blocks there are.
    pub fn blocks(&self) -> usize {
        self.0.borrow().blocks.len()
    }

    /// The position that the next block will have.
    pub fn next_position(&self) -> Position {
        self.0.borrow().next
    }

    /// Their size, uncompressed.
    pub fn size_bytes(&self) -> usize {
        self.0.borrow().blocks.values().map(|block| block.pack.len()).sum()
    }

    /// Loses the `nth` block, as the store does with one whose checksum is wrong.
    pub fn damage(&self, nth: usize) {
        let blocks = &mut self.0.borrow_mut().blocks;
        if let Some(position) = blocks.keys().nth(nth).copied() {
            blocks.remove(&position);
        }
    }

    /// Reads every block.
    pub fn load(&self, dossier: OpId) -> Loader {
        self.feed(Loader::new(dossier))
    }

    /// Reads every block as a real peer does: with the help of a snapshot, unless that does not fit.
    pub fn load_with_snapshot(&self, dossier: OpId, snapshot: &[u8]) -> Loader {
        let loader = self.feed(Loader::from_snapshot(dossier, snapshot.into()));
        if loader.is_misled() { self.load(dossier) } else { loader }
    }

    fn feed(&self, mut loader: Loader) -> Loader {
        for (&position, block) in &self.0.borrow().blocks {
            loader.block(position, &block.pack);
        }
        loader
    }

    fn write<T>(&self, change: impl FnOnce(&mut Contents) -> T) -> Result<T, WriteFailed> {
        let contents = &mut *self.0.borrow_mut();
        let written = (contents.health != Health::Full).then(|| change(contents));
        if contents.health == Health::Doubtful {
            contents.health = Health::Full;
        }
        written.filter(|_| contents.health == Health::Sound).ok_or(WriteFailed)
    }
}

impl Disk for MemoryDisk {
    type Error = WriteFailed;

    fn append(&mut self, blocks: &[Block], _: BranchEnds) -> Result<Range<Position>, WriteFailed> {
        self.write(|contents| contents.append(blocks))
    }

    fn replace(
        &mut self,
        blocks: RangeInclusive<Position>,
        by: &Block,
    ) -> Result<Position, WriteFailed> {
        self.write(|contents| {
            contents.blocks.retain(|position, _| !blocks.contains(position));
            contents.blocks.insert(*blocks.start(), by.clone());
            *blocks.start()
        })
    }

    fn replace_all(&mut self, by: &[Block]) -> Result<Range<Position>, WriteFailed> {
        self.write(|contents| {
            contents.blocks.clear();
            contents.append(by)
        })
    }

    fn remove(&mut self, block: Position) -> Result<(), WriteFailed> {
        self.write(|contents| _ = contents.blocks.remove(&block))
    }

    fn free_bytes(&self) -> Option<u64> {
        Some(self.0.borrow().capacity_bytes?.saturating_sub(self.size_bytes() as u64))
    }
}
