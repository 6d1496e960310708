//! A real replica on a real log, with the time spent in the log kept apart.

use std::{
    ops::{Range, RangeInclusive},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tideline_core::{Block, Dossier, OpId, Signer};
use tideline_lab::bench::timed;
use tideline_store::{Error, Home, Log, record};
use tideline_sync::{BranchEnds, Disk, Loader, Position, Replica};

use crate::worked;

/// One side of a catch-up.
pub type Laptop = Replica<Shelf>;

/// The store's log, with a stopwatch.
pub struct Shelf {
    log: Log,
    /// The time spent writing, SQLite's fsync included.
    pub writing: Duration,
    /// The processor's part in that.
    pub work: Duration,
}

impl Shelf {
    fn write<T>(&mut self, write: impl FnOnce(&mut Log) -> T) -> T {
        timed(&mut self.writing, || worked(&mut self.work, || write(&mut self.log)))
    }
}

impl Disk for Shelf {
    type Error = Error;

    fn append(&mut self, blocks: &[Block], _: BranchEnds) -> Result<Range<Position>, Error> {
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
}

/// Makes a home that holds these blocks, and returns the size of its log.
pub fn write_log(home: &Path, dossier: OpId, blocks: &[Block]) -> Result<u64> {
    let home = Home::open(home)?.lock(Duration::ZERO)?;
    home.log(&dossier.0)?.append(&Vec::from_iter(blocks.iter().map(Block::as_bytes)))?;
    Ok(std::fs::metadata(home.log_path(&dossier.0))?.len())
}

/// Leaves the snapshot that a peer does when it closes a dossier.
pub fn write_snapshot(home: &Path) -> Result<()> {
    let laptop = load(home)?;
    let (id, snapshot) = (laptop.dossier().id(), laptop.dossier().snapshot());
    Home::open(home)?.dossier_records(&id.0).put_large(record::SNAPSHOT, |sink| sink(&snapshot))?;
    Ok(())
}

/// That snapshot, or nothing if there is none.
pub fn read_snapshot(home: &Home, dossier: OpId) -> Result<Vec<u8>> {
    let value = home.dossier_records(&dossier.0).get_large(record::SNAPSHOT)?;
    Ok(value.and_then(|it| it.read(0..it.size_bytes())).unwrap_or_default())
}

/// Opens the one dossier in a home, as a peer does.
pub fn load(home: &Path) -> Result<Laptop> {
    let home = Home::open(home)?.lock(Duration::ZERO)?;
    let id = *home.dossiers()?.first().context("the home has no dossier")?;
    let mut loader = Loader::from_snapshot(OpId(id), read_snapshot(&home, OpId(id))?);
    let mut log = home.log(&id)?;
    let damage = log.load(|position, block| loader.block(position, block))?;
    ensure!(damage.is_none() && !loader.is_misled(), "what was just written is damaged");
    Ok(Replica::new(
        Signer::from_seed(home.seed()?),
        loader,
        Shelf { log, writing: Duration::ZERO, work: Duration::ZERO },
        true,
        0,
    ))
}

/// The text of a world's one document.
pub fn text_of(dossier: &Dossier) -> Result<String> {
    let shown = dossier.now();
    Ok(shown.text(shown.documents().first().context("the document is missing")?.root))
}
