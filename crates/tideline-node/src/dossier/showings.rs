//! The record of what the user has agreed to show to removed trustees.

use tideline_store::{Records, record};
use tideline_sync::Showings;

use crate::{Error, OpenDossier};

/// What is recorded. If the record is lost then nothing is shown, and the user is asked again.
pub(super) fn read(records: &Records) -> Showings {
    Showings::decode(&records.get(record::SHOWINGS).ok().flatten().unwrap_or_default())
}

impl OpenDossier {
    /// What the user has agreed to show to removed trustees.
    pub fn showings(&self) -> Showings {
        self.replica.showings().cloned().unwrap_or_default()
    }

    /// Records durably what they now agree to show, and sends it.
    pub fn set_showings(&mut self, showings: Showings) -> Result<(), Error> {
        if showings != self.showings() {
            self.records().put(record::SHOWINGS, &showings.encode())?;
            self.replica.limit_showings(showings);
            _ = self.events.send(crate::Event::Sync);
            self.peer.post_soon(self.dossier().id());
        }
        Ok(())
    }
}
