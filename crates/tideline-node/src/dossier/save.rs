//! Saving what is kept beside the log: notices, quotas and the snapshot.

use std::{
    thread::{self, JoinHandle},
    time::Instant,
};

use tideline_store::record;
use tideline_sync::Millis;

use super::open::OpenDossier;
use crate::limits;

impl OpenDossier {
    /// Makes sure that the access roster is the same after a crash.
    pub(crate) fn keep_notices(&mut self) {
        let now = self.peer.now();
        if self.notices_due().is_none_or(|due| now < due) {
            return;
        }
        self.notice_records.save(&mut self.replica, &mut self.damage_records, now);
        self.damage_records.follow(&mut self.replica, true, now);
    }

    /// When [`OpenDossier::keep_notices`] should next be called. A first copy that has not begun must
    /// leave nothing behind.
    pub(super) fn notices_due(&self) -> Option<Millis> {
        self.notice_records.due().filter(|_| !self.dossier().permissions().ledger.is_empty())
    }

    /// Saves the quotas. If that fails, a restart refills them sooner than it should.
    pub(super) fn save_quotas(&self) {
        let quotas = self.replica.quotas_to_keep();
        if let Err(error) = self.records().put(record::QUOTAS, &quotas) {
            tracing::debug!(%error, "the quotas could not be saved");
        }
    }

    /// Saves what makes the next load and the next sync quicker. A failure costs only that.
    pub(crate) fn save_caches(&mut self) {
        self.set_aside.complete(&mut self.replica, &mut self.damage_records, self.peer.now());
        self.notice_records.check(self.peer.now());
        self.keep_notices();
        self.damage_records.save_inventory(&mut self.replica);
        self.anchor_if_due();
        self.save_quotas();
        self.await_snapshot();
        if self.snapshot_due(Instant::now()).is_some() {
            self.start_snapshot();
            self.await_snapshot();
        }
    }

    /// When a new snapshot is due, if the next load would have many operations to replay.
    pub(crate) fn snapshot_due(&self, last_used: Instant) -> Option<Instant> {
        let lag = self.dossier().graph().end().0 - self.snapshot_covers;
        let is_needed = lag >= limits::SNAPSHOT_LAG
            && self.is_complete()
            && !self.replica.is_ahead_of_log()
            && !self.set_aside.is_busy()
            && self.snapshot_writer.as_ref().is_none_or(JoinHandle::is_finished);
        let is_urgent = lag >= limits::LONGEST_SNAPSHOT_LAG;
        is_needed.then_some(
            if is_urgent { self.last_snapshot } else { last_used } + limits::SNAPSHOT_PAUSE,
        )
    }

    /// Has another thread make a snapshot and save it.
    pub(crate) fn start_snapshot(&mut self) {
        self.snapshot_covers = self.dossier().graph().end().0;
        self.last_snapshot = Instant::now();
        let (records, copy) = (self.records(), self.dossier().clone());
        self.snapshot_writer = Some(thread::spawn(move || {
            if let Err(error) = records.put(record::SNAPSHOT, &copy.snapshot()) {
                tracing::debug!(%error, "the next load will be slower");
            }
        }));
    }

    fn await_snapshot(&mut self) {
        // A writer that panicked has said so, and only a convenience is lost.
        _ = self.snapshot_writer.take().map(JoinHandle::join);
    }
}
