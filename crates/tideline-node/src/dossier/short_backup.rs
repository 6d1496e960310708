//! A copy that is restored from a backup which awaited work goes on waiting for it.

use tideline_core::{Key, graph::Name};
use tideline_store::Durability;

use crate::{Error, OpenDossier};

/// A record that exists while a copy lacks work that its backup awaited, and could not name.
pub(super) const SHORT_BACKUP: &str = "short-backup";

impl OpenDossier {
    /// Takes over the waiting of a bundle's maker, who had been `shown` this work, if the bundle is
    /// what this copy is made or restored from.
    pub fn await_as_backup_did(&mut self, shown: Vec<(Key, Name)>) -> Result<(), Error> {
        let (is_first, is_named) = (!self.is_complete() || self.is_half_copy(), !shown.is_empty());
        if is_first || self.replica.must_listen() {
            self.adopt_awaited(shown);
        }
        if is_first && !is_named && !super::lack::shows_in(self.dossier()) {
            self.records().put(SHORT_BACKUP, &[], Durability::Durable)?;
            self.is_short_backup = true;
        }
        Ok(())
    }

    /// Whether this copy lacks work that its backup awaited, and could not name.
    pub fn is_short_backup(&self) -> bool {
        self.is_short_backup
    }

    /// Notes that a colleague or a later backup has made up for that.
    pub fn note_rest_of_backup(&mut self) {
        self.is_short_backup = self.is_short_backup && self.records().remove(SHORT_BACKUP).is_err();
    }
}
