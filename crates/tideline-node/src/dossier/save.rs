//! Saving what is kept beside the log: notices, quotas and the snapshot.

use std::{
    thread::{self, JoinHandle},
    time::Instant,
};

use tideline_core::Dossier;
use tideline_store::{LargeValue, record};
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
        let least_lag = match self.snapshot_covers {
            covers if covers == 0 || self.peer.0.leases.are_wanted() => limits::SNAPSHOT_LAG,
            covers => (covers / limits::CLOSING_SNAPSHOT_SHARE)
                .clamp(limits::LEAST_SNAPSHOT_LAG, limits::SNAPSHOT_LAG),
        };
        if self.needs_snapshot(least_lag) {
            self.write_snapshot(|_, _| {});
            self.await_snapshot();
        }
    }

    /// When a new snapshot is due, if the next load would have many operations to replay, or to survey.
    pub(crate) fn snapshot_due(&self, last_used: Instant) -> Option<Instant> {
        let lag = self.dossier().graph().end().0 - self.snapshot_covers;
        // During a first copy each is half as large again as the last, so that all cost as much as three.
        let is_urgent = match self.is_complete() {
            true => lag >= limits::LONGEST_SNAPSHOT_LAG,
            false => lag >= limits::FIRST_COPY_SNAPSHOT_LAG.max(self.snapshot_covers / 2),
        };
        self.needs_snapshot(limits::SNAPSHOT_LAG).then_some(
            if is_urgent { self.last_snapshot } else { last_used } + limits::SNAPSHOT_PAUSE,
        )
    }

    /// Whether the snapshot lacks so many operations, or a long survey, and another can be made now.
    fn needs_snapshot(&self, least_lag: u32) -> bool {
        let lag = self.dossier().graph().end().0 - self.snapshot_covers;
        (lag >= least_lag || self.survey_lag() >= limits::SNAPSHOT_LAG)
            && !self.replica.is_ahead_of_log()
            && !self.set_aside.is_busy()
            && self.snapshot_writer.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// When the pages that a catch-up or a replay has read are to go.
    pub(crate) fn pages_due(&self, last_used: Instant) -> Option<Instant> {
        self.has_spent_pages.then(|| match self.peer.is_behind_screen(self.dossier().id()) {
            true => last_used,
            false => last_used + limits::SCREEN_PAGES_PAUSE,
        })
    }

    /// Notes that so many operations have been added at once. The dossier on screen keeps the pages that this has read,
    /// unless many are open.
    pub(crate) fn note_added(&mut self, operations: u32) {
        self.has_spent_pages |= operations >= limits::CATCH_UP_OPERATIONS
            && (self.peer.is_behind_screen(self.dossier().id())
                || self.peer.open_dossiers().len() > limits::FEW_OPEN_DOSSIERS);
    }

    /// Has another thread make a snapshot and save it.
    pub(crate) fn start_snapshot(&mut self) {
        let lag = self.dossier().graph().end().0 - self.snapshot_covers;
        // So much has been added or read that most of the history may be in memory.
        if self.is_complete() && lag.max(self.survey_lag()) >= limits::LONGEST_SNAPSHOT_LAG {
            self.write_snapshot(super::snapshot_file::reshelving(&self.peer, self.dossier().id()));
        } else {
            self.write_snapshot(|_, _| {});
        }
    }

    fn survey_lag(&self) -> u32 {
        self.dossier().surveyed_operations().saturating_sub(self.survey_covers)
    }

    fn write_snapshot(&mut self, afterwards: impl FnOnce(Dossier, LargeValue) + Send + 'static) {
        self.snapshot_covers = self.dossier().graph().end().0;
        self.survey_covers = self.dossier().surveyed_operations();
        self.last_snapshot = Instant::now();
        let (records, copy) = (self.records(), self.dossier().clone());
        self.snapshot_writer = Some(thread::spawn(move || {
            match records.put_large(record::SNAPSHOT, |sink| copy.write_snapshot(sink)) {
                Ok(value) => afterwards(copy, value),
                Err(error) => tracing::debug!(%error, "the next load will be slower"),
            }
        }));
    }

    fn await_snapshot(&mut self) {
        // A writer that panicked has said so, and only a convenience is lost.
        _ = self.snapshot_writer.take().map(JoinHandle::join);
    }
}
