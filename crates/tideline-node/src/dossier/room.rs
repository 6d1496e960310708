//! Noticing that a full disk has room again, so that all which waited for that goes on by itself.

use tideline_store::record;
use tideline_sync::Millis;

use crate::{Event, OpenDossier, limits};

impl OpenDossier {
    /// Tries the disk, if it was full and that is due.
    pub(super) fn review_room(&mut self) {
        let now = self.peer.now();
        let next = now + limits::ROOM_REVIEW.as_millis() as Millis;
        if !self.replica.disk().is_full {
            self.room_review = None;
        } else if *self.room_review.get_or_insert(next) <= now {
            self.room_review = Some(next);
            let records = self.records();
            let probe = records.put(record::PROBE, &vec![0; limits::ROOM_PROBE_BYTES]);
            if probe.and_then(|()| records.remove(record::PROBE)).is_ok() {
                self.replica.disk_mut().is_full = false;
                self.peer.post_soon(self.dossier().id());
                _ = self.events.send(Event::Sync);
            }
        }
    }
}
