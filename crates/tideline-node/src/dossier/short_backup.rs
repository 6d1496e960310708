//! A copy that is restored from a backup which awaited work goes on waiting for it.

use tideline_core::{Key, graph::Name};
use tideline_store::Durability;

use crate::{Error, OpenDossier};

/// A record that exists while a copy lacks work that its backup awaited, and could not name.
/// It holds the tips of colleagues' work that the copy then had.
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
            self.records().put(SHORT_BACKUP, &self.encoded_tips(), Durability::Durable)?;
            self.is_short_backup = true;
        }
        Ok(())
    }

    /// Whether this copy lacks work that its backup awaited, and could not name.
    pub fn is_short_backup(&self) -> bool {
        self.is_short_backup
    }

    /// Whether it is such a copy, and colleagues' work has come since, by any route.
    pub fn has_outgrown_backup(&self) -> bool {
        self.is_short_backup
            && self.records().get(SHORT_BACKUP).ok().flatten() != Some(self.encoded_tips())
    }

    fn encoded_tips(&self) -> Vec<u8> {
        let (mut tips, mut bytes) = (self.tips_of_colleagues(), Vec::new());
        tips.sort_unstable();
        tips.iter().for_each(|tip| tip.encode(&mut bytes));
        bytes
    }

    /// Notes that a colleague or a later backup has made up for that.
    pub fn note_rest_of_backup(&mut self) {
        self.is_short_backup = self.is_short_backup && self.records().remove(SHORT_BACKUP).is_err();
    }
}
