//! The record that a copy was founded here, or has once held all that a colleague's whole copy did.
//!
//! Version 0.2.0 did not record that it had accepted half a first copy. All that shows of it is that such a copy
//! was left listening. So one that an earlier version left listening is no whole backup until it has synced,
//! unless it is the founder's.

use tideline_store::{Records, record};

use crate::OpenDossier;

/// What the record says, if there is one.
pub(super) fn read(records: &Records) -> Option<bool> {
    records.get(record::MATCHED).ok().flatten().map(|it| it == [1])
}

impl OpenDossier {
    /// Whether this copy is complete by its own account, and nothing shows that it was ever whole.
    pub fn is_unmatched(&self) -> bool {
        self.matched == Some(false)
    }

    /// Gives a complete copy the record if it has none, given whether its last user `left_it_listening`.
    pub(super) fn begin_matched(&mut self, left_it_listening: bool) {
        if self.matched.is_none() && self.is_complete() && !self.is_half_copy() {
            self.save_matched(!left_it_listening || self.was_founded_here());
        }
    }

    /// Whether the user founded it, and so fetched no first copy. A recovered key may have, if anyone could send one.
    fn was_founded_here(&self) -> bool {
        let (permissions, me) = (self.dossier().permissions(), self.peer.key());
        let is_alone = || permissions.roster.members().all(|(key, _)| key == me);
        self.dossier().now().founder() == Some(me)
            && (!self.peer.home().is_recovered() || is_alone())
    }

    /// Notes that this copy holds all that a whole one does.
    pub(super) fn note_matched(&mut self) {
        if self.matched != Some(true) {
            self.save_matched(true);
        }
    }

    /// If the disk is full, the next load judges again.
    fn save_matched(&mut self, is_matched: bool) {
        if self.dossier().graph().end().0 > 0 {
            self.matched = Some(is_matched);
            _ = self.records().put(record::MATCHED, &[is_matched.into()]);
        }
    }
}
