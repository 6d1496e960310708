//! The signed word of every removal, which a host keeps apart from the blocks even once it is applied.
//!
//! A lost block then leaves an ordinary notice, which binds every colleague, and which an admin can
//! settle. The [bars](super::bars) are for when these proofs are lost too.

use std::collections::BTreeSet;

use tideline_core::{
    Notice, OpId,
    codec::{Put, Reader},
};

use crate::{Disk, Event, Millis, Replica, limits};

impl<D: Disk> Replica<D> {
    /// The removals and votes that have any effect, with their past, for [`Replica::recall_proofs`]. Of a
    /// longer past than there is room for, these are the latest, which colleagues are least likely to hold.
    pub fn proofs_to_keep(&self) -> Option<Vec<u8>> {
        let permissions = self.dossier.permissions();
        let entries = permissions.with_past(permissions.urgent(), |_| false);
        let mut size_bytes = 0;
        let fits = |notice: &Notice| {
            size_bytes += notice.size_bytes();
            size_bytes <= limits::PROOFS_BYTES
        };
        let latest = entries.into_iter().rev().filter_map(|entry| permissions.notice(entry));
        let mut proofs = Vec::from_iter(latest.take_while(fits));
        proofs.reverse();
        let mut kept = Vec::new();
        kept.put_list(&proofs, Notice::encode);
        (!proofs.is_empty()).then_some(kept)
    }

    /// Holds as notices those of the proofs that the disk has lost, if they still have any effect.
    pub fn recall_proofs(&mut self, kept: &[u8], now: Millis) {
        let dossier = self.dossier.id();
        let id_of = |notice: &Notice| notice.permission.id(dossier);
        let kept = Reader::new(kept).list(usize::MAX, "proofs", Notice::decode);
        let mut lost = kept.unwrap_or_default();
        lost.retain(|it| self.dossier.permissions().ledger.find(id_of(it)).is_none());
        if lost.is_empty() || !Notice::verify_all(dossier, &lost) {
            return;
        }
        // Some may have lost their effect since, and been set aside.
        let mut trial = self.dossier.clone();
        trial.hold_notices(lost.clone());
        let permissions = trial.permissions();
        let needed = permissions.needed_notices().into_iter().map(|it| permissions.ledger.id(it));
        let needed = BTreeSet::<OpId>::from_iter(needed);
        lost.retain(|it| needed.contains(&id_of(it)));
        if !lost.is_empty() {
            self.dossier.hold_notices(lost);
            self.events.push_back(Event::NoticesChanged);
            self.review_access(now);
        }
    }
}
