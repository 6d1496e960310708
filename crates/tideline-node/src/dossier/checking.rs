//! Checking that the disk still holds what an open dossier has in memory, while that can still mend it.

use tideline_store::{Error as StoreError, Log};

use crate::{Error, OpenDossier, Peer};

impl OpenDossier {
    /// The work of reading the dossier's logs and records from the disk, for which no save need wait. It says
    /// whether they are surely sound.
    pub fn disk_inspection(&self) -> impl FnOnce() -> bool + Send + use<> {
        let log = self.replica.disk().log().inspection();
        let set_aside = self.set_aside.inspection(&self.replica);
        let notices = self.notice_records.inspection();
        let inventory = self.damage_records.inspection();
        let proofs = self.damage_records.proofs.inspection();
        move || log() && set_aside() && notices() && proofs() && inventory()
    }

    /// Reads the dossier's files from the disk, and writes again from memory whatever they lack. It
    /// spares those in which an [inspection](OpenDossier::disk_inspection) found
    /// nothing wrong. Returns what was wrong with the log, if anything was.
    pub fn check_disk(&mut self, passed_inspection: bool) -> Result<Option<String>, Error> {
        self.peer.check_key()?;
        let checked =
            if passed_inspection { Ok(()) } else { self.replica.disk_mut().write(Log::check) };
        let symptom = match checked {
            Err(StoreError::Damaged(damage)) => Some(damage.symptom),
            outcome => outcome.map(|()| None)?,
        };
        if self.replica.disk().met_damage {
            self.replica.store_afresh()?;
            self.replica.disk_mut().met_damage = false;
            self.damage_records.note_stored_afresh();
        }
        if !passed_inspection {
            self.set_aside.check(&mut self.replica, &mut self.damage_records, self.peer.now())?;
            self.notice_records.check(self.peer.now());
            self.keep_notices();
            self.damage_records.proofs.check(&self.replica);
            self.damage_records.check_inventory(&mut self.replica)?;
        }
        self.publish();
        Ok(symptom)
    }

    /// Mends files that something else has changed, because what is in memory is about to go.
    pub(super) fn check_before_closing(&mut self) {
        // Any use of the log notices such a change, and publishing then stores everything afresh.
        _ = self.replica.disk_mut().next_position();
        self.publish();
    }
}

impl Peer {
    /// Mends the files of the key, from memory if both are lost. Nothing can be read without them.
    pub(crate) fn check_key(&self) -> Result<(), StoreError> {
        self.home().mend_key(&self.0.seed)
    }
}
