//! A dossier's history: a durable sequence of blocks that mends itself.

mod database;
mod evidence;
mod piece;
mod repair;
mod replacement;
mod salvage;
mod stream;
mod tail;
mod wal;

use std::{
    ops::{Range, RangeInclusive},
    path::PathBuf,
    sync::Arc,
};

pub use self::replacement::Replacement;
use self::{database::Database, piece::Header, salvage::Salvage};
use crate::{
    cipher::Cipher,
    error::{At, Damage, Error},
    files::Durability,
    home::Lock,
};

/// The most that a block may hold.
pub const MAX_BLOCK_BYTES: usize = 256 << 20;

/// Names a block and orders it among the others. Positions rise, with gaps, and are never used again.
pub type Position = u64;

/// The unit that is stored, checked and, at worst, lost. An empty block is never loaded.
pub type Block<'a> = &'a [u8];

/// The open log of one dossier. Load it before writing to it: that is when damage is found.
///
/// Every write is one transaction, and is durable when it returns.
pub struct Log {
    path: PathBuf,
    cipher: Cipher,
    /// `None` while the file is absent or damaged.
    database: Option<Database>,
    /// The blocks known to begin a damaged file that could not be rebuilt yet.
    checked: Vec<Header>,
    /// What is wrong with that file.
    damage: Option<Damage>,
    _home_lock: Arc<Lock>,
}

impl Log {
    /// The space that is left on the log's disk, if the system will say.
    pub fn free_bytes(&self) -> Option<u64> {
        fs4::available_space(self.path.parent()?).ok()
    }

    pub(crate) fn open(path: PathBuf, cipher: Cipher, lock: Arc<Lock>) -> Result<Self, Error> {
        let checked = Vec::new();
        let mut log =
            Self { path, cipher, database: None, checked, damage: None, _home_lock: lock };
        log.connect()?;
        Ok(log)
    }

    /// Gives `consume` every intact block in order, and returns the damage that is on record.
    ///
    /// A damaged file is replaced by a fresh one that holds the blocks just given, now or, if the
    /// disk is full, at the next write. Blocks may then be missing from anywhere. There may also
    /// be some whose write had failed, or whose replacement was lost, so `consume` must put up
    /// with meeting an operation twice.
    ///
    /// Before that, the damage goes on record and the old file is kept. Every later load reports it,
    /// until [`Log::discard_damage`] or [`Log::accept_damage`].
    pub fn load(
        &mut self,
        mut consume: impl FnMut(Position, Block),
    ) -> Result<Option<Damage>, Error> {
        self.connect()?;
        let mut given_through = None;
        if let Some(database) = &mut self.database {
            let mut checked = Vec::new();
            match stream::stream(database, &mut checked, &mut consume) {
                Err(Error::Damaged(damage)) => {
                    given_through = checked.last().map(|header| header.span.position);
                    self.abandon(damage, checked);
                }
                outcome => return outcome.and_then(|()| evidence::read(&self.path)),
            }
        }
        if self.damage.is_none() {
            return evidence::read(&self.path);
        }
        let salvage = self.salvage()?;
        salvage
            .blocks()
            .filter(|(position, _)| Some(*position) > given_through)
            .for_each(|(position, block)| consume(position, block));
        match self.rebuild(&salvage) {
            Ok(database) => self.database = Some(database),
            Err(Error::DiskFull(_)) => {}
            Err(error) => return Err(error),
        }
        let recorded = evidence::read(&self.path)?;
        Ok(self.damage.clone().map(|damage| damage.after(recorded.clone())).or(recorded))
    }

    /// Takes damage off the record, because all that was lost has been stored again.
    pub fn discard_damage(&mut self) -> Result<(), Error> {
        self.write(|_| Ok(()))?;
        evidence::discard(&self.path)
    }

    /// Takes damage off the record, though something is lost. The damaged files are kept for good.
    pub fn accept_damage(&mut self) -> Result<(), Error> {
        self.write(|_| Ok(()))?;
        evidence::accept(&self.path)
    }

    /// The position that the next block will have.
    pub fn next_position(&mut self) -> Result<Position, Error> {
        self.write(Database::next_position)
    }

    /// Adds `blocks` at the end, all or none, and returns their positions.
    pub fn append(&mut self, blocks: &[Block]) -> Result<Range<Position>, Error> {
        self.write(|database| database.append(blocks))
    }

    /// Makes the file of a new log with `block` already in it, so that no crash leaves it empty.
    /// A log that has a file has begun already, and is left alone.
    pub fn begin(self, block: Block) -> Result<(), Error> {
        if self.path.try_exists().at(&self.path)? {
            return Ok(());
        }
        let mut first = Replacement::new(&self.path, self.cipher, 0)?;
        first.append(&[block])?;
        first.finish(0)?.publish(&self.path, Durability::Durable).at(&self.path)
    }

    /// Begins a file that can take this log's place.
    pub fn replacement(&mut self) -> Result<Replacement, Error> {
        let start = self.next_position()?;
        Replacement::new(&self.path, self.cipher, start)
    }

    /// Puts the blocks of `replacement` in the place of all the log's. After a crash or a failure,
    /// the log is either wholly the old one or wholly the new.
    pub fn install(&mut self, replacement: Replacement) -> Result<(), Error> {
        let draft = replacement.finish(self.next_position()?)?;
        // SQLite would apply what is left in the WAL to the new file.
        self.write(Database::checkpoint)?;
        self.database = None;
        wal::remove(&self.path)?;
        draft.publish(&self.path, Durability::Durable).at(&self.path)
    }

    /// Puts `blocks` in the place of all the log's, in a fresh file, and returns their positions.
    pub fn replace_all(&mut self, blocks: &[Block]) -> Result<Range<Position>, Error> {
        let mut replacement = self.replacement()?;
        let positions = replacement.append(blocks)?;
        self.install(replacement).map(|()| positions)
    }

    /// Puts `block` in the place of all the blocks in `range`, and returns its position.
    pub fn replace(
        &mut self,
        range: RangeInclusive<Position>,
        block: Block,
    ) -> Result<Position, Error> {
        self.write(|database| database.replace(range, block))
    }

    /// Removes all the blocks in `range`.
    pub fn remove(&mut self, range: RangeInclusive<Position>) -> Result<(), Error> {
        // The empty block accounts for the gap, which would otherwise look like damage.
        self.replace(range, &[]).map(drop)
    }

    fn write<T>(&mut self, change: impl FnOnce(&Database) -> Result<T, Error>) -> Result<T, Error> {
        self.connect()?;
        let database = match self.database.take() {
            Some(database) => database,
            None => self.salvage().and_then(|salvage| self.rebuild(&salvage))?,
        };
        let outcome = change(self.database.insert(database));
        if let Err(Error::Damaged(damage)) = &outcome {
            // Loading may not touch what this write tripped over, so it is mended here.
            self.abandon(damage.clone(), Vec::new());
            self.database = self.salvage().and_then(|salvage| self.rebuild(&salvage)).ok();
        }
        outcome
    }

    /// Opens the file, if there is one and it is neither open nor known to be damaged.
    fn connect(&mut self) -> Result<(), Error> {
        let is_settled = self.database.is_some() || self.damage.is_some();
        if !is_settled && self.path.try_exists().at(&self.path)? {
            match Database::open(&self.path, self.cipher) {
                Err(Error::Damaged(damage)) => self.abandon(damage, Vec::new()),
                outcome => self.database = Some(outcome?),
            }
        }
        Ok(())
    }

    fn abandon(&mut self, damage: Damage, checked: Vec<Header>) {
        self.database = None;
        self.damage = Some(damage);
        self.checked = checked;
    }

    /// Searches the files for blocks, which also shows how far the damage goes.
    fn salvage(&mut self) -> Result<Salvage, Error> {
        let salvage = Salvage::search(&self.path, &self.cipher, &self.checked)?;
        if let Some(damage) = &mut self.damage {
            damage.intact_from = salvage.intact_from;
        }
        Ok(salvage)
    }

    /// Makes a fresh file. A new log is made in the same way, from a salvage of nothing.
    fn rebuild(&mut self, salvage: &Salvage) -> Result<Database, Error> {
        let replacement = Replacement::new(&self.path, self.cipher, 0)?;
        replacement.place(salvage.blocks())?;
        let draft = replacement.finish(salvage.end)?;
        if let Some(damage) = &self.damage {
            evidence::record(&self.path, damage, salvage.blocks().next().is_some())?;
        }
        // Once the new file may be in place, the old one's headers no longer describe it.
        self.checked.clear();
        // In this order, a crash leaves the new file with a WAL that does not fit it, which is
        // damage like any other. In the other order it would lose the WAL's blocks.
        draft.publish(&self.path, Durability::Durable).at(&self.path)?;
        wal::remove(&self.path)?;
        self.damage = None;
        Database::open(&self.path, self.cipher)
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if let Some(database) = &self.database {
            // If the disk is too full for this, the blocks are just as safe in the WAL.
            _ = database.checkpoint();
        }
    }
}
