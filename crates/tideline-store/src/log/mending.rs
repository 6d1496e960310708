//! Putting a fresh file in the place of a damaged one, with all that can be saved of it.

use super::{
    Block, Log, Position, Replacement, database::Database, evidence, piece::Header,
    salvage::Salvage, stamp::Stamp, wal,
};
use crate::{
    error::{At, Damage, Error},
    files::Durability,
};

impl Log {
    /// Closes a file that is damaged after the blocks in `checked`.
    pub(super) fn abandon(&mut self, damage: Damage, checked: Vec<Header>) {
        self.database = None;
        self.damage = Some(damage);
        self.checked = checked;
    }

    /// Replaces an abandoned file.
    pub(super) fn mend(&mut self) -> Result<(), Error> {
        let salvage = self.salvage()?;
        self.database = Some(self.rebuild(&salvage)?);
        Ok(())
    }

    /// Gives `consume` the blocks of an abandoned file that follow `given_through`, and replaces
    /// the file unless the disk is full.
    pub(super) fn read_salvage(
        &mut self,
        given_through: Option<Position>,
        consume: &mut impl FnMut(Position, Block),
    ) -> Result<(), Error> {
        let salvage = self.salvage()?;
        let rest = salvage.blocks().filter(|(position, _)| Some(*position) > given_through);
        rest.for_each(|(position, block)| consume(position, block));
        match self.rebuild(&salvage) {
            Ok(database) => self.database = Some(database),
            Err(Error::DiskFull(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Takes back the blocks of sectors that could not be read before and now can, as when it was
    /// a cable that failed. They go at the end of the log, which has those at `held`, in order.
    pub(super) fn retry_bad_sectors(
        &mut self,
        held: &[Position],
        mut consume: impl FnMut(Position, Block),
    ) -> Result<(), Error> {
        for copy in evidence::unread_copies(&self.path)? {
            let Some(salvage) = Salvage::of_kept_file(&copy, &self.cipher) else { continue };
            for (_, block) in salvage.blocks().filter(|(it, _)| held.binary_search(it).is_err()) {
                consume(self.append(&[block])?.start, block);
            }
            evidence::note_read(&copy)?;
        }
        Ok(())
    }

    /// Searches the files for blocks, which also shows how far the damage goes.
    pub(super) fn salvage(&mut self) -> Result<Salvage, Error> {
        let salvage = Salvage::search(&self.path, &self.cipher, &self.checked, &self.acknowledged)?;
        if let Some(damage) = &mut self.damage {
            damage.intact_from = salvage.intact_from;
        }
        Ok(salvage)
    }

    /// Makes a fresh file. A new log is made in the same way, from a salvage of nothing.
    pub(super) fn rebuild(&mut self, salvage: &Salvage) -> Result<Database, Error> {
        let replacement = Replacement::new(&self.path, self.cipher.clone(), 0)?;
        replacement.place(salvage.blocks())?;
        let draft = replacement.finish(salvage.end)?;
        if let Some(damage) = &self.damage {
            evidence::record(&self.path, damage, salvage)?;
        }
        // Once the new file may be in place, the old one's headers no longer describe it.
        self.checked.clear();
        // In this order, a crash leaves the new file with a WAL that does not fit it, which is
        // damage like any other. In the other order it would lose the WAL's blocks.
        draft.publish(&self.path, Durability::Durable).at(&self.path)?;
        wal::remove(&self.path)?;
        self.damage = None;
        self.acknowledged.raise(salvage.end);
        let database = Database::open(&self.path, self.cipher.clone(), self.acknowledged.end())?;
        self.stamp = Stamp::of(&self.path);
        Ok(database)
    }
}
