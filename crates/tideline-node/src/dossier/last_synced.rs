//! When a copy last synced with anyone, so that one which has heard nobody for days does not pass for up to date.

use tideline_core::OpId;
use tideline_store::{Records, record};

use crate::{OpenDossier, Peer, peer::unix_seconds};

/// The record is no more exact than this.
const GRAIN_S: u32 = 3600;

pub(super) fn read(records: &Records) -> Option<u32> {
    Some(u32::from_le_bytes(records.get(record::LAST_SYNCED).ok()??.try_into().ok()?))
}

impl Peer {
    /// A closed dossier has been found to hold just what a colleague or a hub does.
    pub(crate) fn note_synced_while_closed(&self, dossier: OpId) {
        let (records, now_s) = (self.home().dossier_records(&dossier.0), unix_seconds());
        if read(&records).is_some_and(|at_s| at_s.abs_diff(now_s) >= GRAIN_S) {
            _ = records.put(record::LAST_SYNCED, &now_s.to_le_bytes());
        }
    }
}

impl OpenDossier {
    /// For how many seconds, give or take an hour, it has synced with no colleague or hub.
    pub fn unsynced_s(&self) -> u32 {
        self.synced_at_s.map_or(0, |at_s| unix_seconds().saturating_sub(at_s))
    }

    /// Notes the time if the copy `has_synced` just now, or if none has been noted.
    pub(super) fn note_synced(&mut self, has_synced: impl FnOnce(&Self) -> bool) {
        let now_s = unix_seconds();
        let is_news = |at_s: u32| at_s.abs_diff(now_s) >= GRAIN_S && has_synced(self);
        if self.dossier().graph().end().0 > 0 && self.synced_at_s.is_none_or(is_news) {
            self.synced_at_s = Some(now_s);
            // An older time only makes the copy seem more stale than it is.
            _ = self.records().put(record::LAST_SYNCED, &now_s.to_le_bytes());
        }
    }
}
