//! When the records are anchored, so that a backup of them is known for one if it is restored.

use tideline_sync::Millis;

use super::open::OpenDossier;
use crate::limits;

impl OpenDossier {
    /// Makes sure that any backup taken until now is known for one if it is restored.
    pub(super) fn renew_anchor(&mut self) {
        self.damage_records.take_new_removals();
        // The old anchor may be all that says that this copy is itself restored.
        self.damage_records.save_inventory(&mut self.replica);
        let (id, serial) = (self.dossier().id(), self.damage_records.serial());
        self.is_anchor_due = !self.is_complete()
            && self.peer.home().set_partial(&id.0, true).is_err()
            || !self.damage_records.is_listed(&self.replica)
            || self.peer.home().anchor(&id.0, serial).is_err();
        let retry = self.peer.now() + limits::ROOM_REVIEW.as_millis() as Millis;
        self.urgent_anchor = self.is_anchor_due.then_some(retry);
    }

    /// Has the anchor renewed, because of a removal that is in another dossier's records.
    pub(super) fn anchor_soon(&mut self) {
        (self.is_anchor_due, self.urgent_anchor) = (true, Some(0));
    }

    /// When [`OpenDossier::anchor_if_urgent`] should next be called. A log that has not begun has no anchor.
    pub(super) fn urgent_anchor_due(&self) -> Option<Millis> {
        self.urgent_anchor.filter(|_| self.dossier().graph().end().0 > 0)
    }

    /// Anchors the records if they never were, are a copy, or have outlived a change of permissions.
    pub(super) fn anchor_if_due(&mut self) {
        if self.is_anchor_due && self.is_complete() {
            self.renew_anchor();
        }
    }

    /// Anchors the records at once if the log has just begun, if a removal has just been heard of, even
    /// as a notice, or if it is time to try again.
    pub(super) fn anchor_if_urgent(&mut self) {
        if self.urgent_anchor_due().is_some_and(|due| due <= self.peer.now()) {
            self.renew_anchor();
        } else if self.damage_records.take_new_removals() {
            self.is_anchor_due = true;
            self.anchor_if_due();
        }
    }
}
