//! A fresh file that is filled at leisure, and then takes a log's place in one step.

use std::ops::Range;

use super::{Block, Position, database::Database, piece::Span};
use crate::{HomePath, cipher::Cipher, error::Error, files::Draft};

/// Blocks that [will replace](crate::Log::install) all of a log's. Any thread can fill it, while
/// the log stays in use. If it is dropped, or the process dies, nothing has changed.
pub struct Replacement {
    // The database must close before the draft is deleted.
    database: Database,
    draft: Draft,
}

impl Replacement {
    /// Makes an empty file beside `path`, whose blocks will have positions from `start` on.
    pub(super) fn new(path: &HomePath, cipher: Cipher, start: Position) -> Result<Self, Error> {
        let draft = Draft::beside(path)?;
        let replacement = Self { database: Database::create(draft.path(), cipher)?, draft };
        replacement.skip_to(start)?;
        Ok(replacement)
    }

    /// Adds `blocks` at the end, and returns their positions.
    pub fn append(&mut self, blocks: &[Block]) -> Result<Range<Position>, Error> {
        self.database.append(blocks)
    }

    /// Writes what it holds so far to the disk, so that installing it has little to wait for.
    pub fn flush(&self) -> Result<(), Error> {
        self.draft.sync()
    }

    pub(super) fn next_position(&self) -> Result<Position, Error> {
        self.database.next_position()
    }

    /// Adds blocks at positions of the caller's choice, which must rise.
    pub(super) fn place<'a>(
        &self,
        blocks: impl IntoIterator<Item = (Position, Block<'a>)>,
    ) -> Result<(), Error> {
        let transaction = self.database.begin()?;
        let mut first = self.database.next_position()?;
        for (position, block) in blocks {
            self.database.insert(Span { position, generation: 0, first }, block)?;
            first = position + 1;
        }
        self.database.commit_with_tail(transaction, first)
    }

    /// Closes the file, which will give no later block a position before `end`.
    pub(super) fn finish(self, end: Position) -> Result<Draft, Error> {
        self.skip_to(end)?;
        self.database.finish_draft()?;
        Ok(self.draft)
    }

    /// An empty block accounts for the gap, which would otherwise look like damage.
    fn skip_to(&self, position: Position) -> Result<(), Error> {
        let is_behind = self.database.next_position()? < position;
        self.place(is_behind.then(|| (position - 1, Block::default())))
    }
}
