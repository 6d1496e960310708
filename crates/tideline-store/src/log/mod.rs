//! A dossier's history: a durable sequence of blocks that mends itself.

mod database;
mod piece;
mod salvage;
mod stream;
mod wal;

use std::{
    ops::{Range, RangeInclusive},
    path::PathBuf,
    sync::Arc,
};

use self::{database::Database, piece::Header, salvage::Salvage};
use crate::{
    DossierId,
    error::{At, Damage, Error},
    files::{Draft, Durability},
    home::Lock,
};

/// The most that a block's `pack` and `ids` may hold together.
pub const MAX_BLOCK_BYTES: usize = 256 << 20;

/// Names a block and orders it among the others. Positions rise, with gaps.
pub type Position = u64;

/// The unit that is stored, checked and, at worst, lost. An empty block is never loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Block<'a> {
    /// Encoded operations.
    pub pack: &'a [u8],
    /// Their ids, so that loading need not hash them again.
    pub ids: &'a [u8],
}

/// The open log of one dossier. Load it before writing to it: that is when damage is found.
///
/// Every write is one transaction, and is durable when it returns.
pub struct Log {
    path: PathBuf,
    dossier: DossierId,
    /// `None` while the file is absent or damaged.
    database: Option<Database>,
    /// The blocks known to begin a damaged file that could not be rebuilt yet.
    checked: Vec<Header>,
    /// What the next load will report.
    damage: Option<Damage>,
    _home_lock: Arc<Lock>,
}

impl Log {
    pub(crate) fn open(path: PathBuf, dossier: DossierId, lock: Arc<Lock>) -> Result<Self, Error> {
        let checked = Vec::new();
        let mut log =
            Self { path, dossier, database: None, checked, damage: None, _home_lock: lock };
        log.connect()?;
        Ok(log)
    }

    /// Gives `consume` every intact block in order, and says whether the file was damaged.
    ///
    /// A damaged file is replaced by a fresh one that holds the blocks just given, now or, if the
    /// disk is full, at the next write. Blocks may then be missing from anywhere. There may also
    /// be some whose write had failed, or whose replacement was lost, so `consume` must put up
    /// with meeting an operation twice.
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
                outcome => return outcome.map(|()| self.damage.take()),
            }
        }
        if self.damage.is_none() {
            return Ok(None);
        }
        let salvage = self.salvage()?;
        salvage
            .blocks()
            .filter(|(position, _)| Some(*position) > given_through)
            .for_each(|(position, block)| consume(position, block));
        match self.rebuild(&salvage) {
            Ok(database) => self.database = Some(database),
            Err(Error::DiskFull(_)) => return Ok(self.damage.clone()),
            Err(error) => return Err(error),
        }
        Ok(self.damage.take())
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
        let draft = Draft::beside(&self.path)?;
        let database = Database::create(draft.path(), self.dossier)?;
        database.append(&[block])?;
        database.finish_draft()?;
        draft.publish(&self.path, Durability::Durable).at(&self.path)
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
        self.replace(range, Block::default()).map(drop)
    }

    fn write<T>(&mut self, change: impl FnOnce(&Database) -> Result<T, Error>) -> Result<T, Error> {
        self.connect()?;
        let database = match self.database.take() {
            Some(database) => database,
            None => self.rebuild(&self.salvage()?)?,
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
            match Database::open(&self.path, self.dossier) {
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

    fn salvage(&self) -> Result<Salvage, Error> {
        Salvage::search(&self.path, &self.dossier, &self.checked)
    }

    /// Makes a fresh file. A new log is made in the same way, from a salvage of nothing.
    fn rebuild(&mut self, salvage: &Salvage) -> Result<Database, Error> {
        // Once the new file may be in place, the old one's headers no longer describe it.
        let checked = std::mem::take(&mut self.checked);
        let draft =
            salvage.draft(&self.path, self.dossier).inspect_err(|_| self.checked = checked)?;
        salvage.install(draft, &self.path)?;
        Database::open(&self.path, self.dossier)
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
