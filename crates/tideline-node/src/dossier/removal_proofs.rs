//! Keeping the signed word of each removal apart from the log, for a user who could not repeat it.
//!
//! A bar binds only the laptop that lost the removal, and colleagues cannot take an editor's word for
//! it. So once such a user has accepted the loss, the removal is announced again with its author's
//! signature. Until then it is awaited whole, since a notice that is never applied needs an admin.

use std::collections::BTreeSet;

use tideline_core::{
    Notice, Role,
    codec::{Put, Reader},
};
use tideline_store::Durability;

use crate::{OpenDossier, limits};

const RECORD: &str = "removals";

impl OpenDossier {
    /// Saves word of the latest removals and votes, with their past, unless the record may be all that is
    /// left of one.
    pub(super) fn keep_removal_proofs(&self) {
        let (permissions, mut bytes) = (self.dossier().permissions(), Vec::new());
        let entries = permissions.with_past(permissions.urgent(), |_| false);
        if entries.is_empty() || self.replica.is_damaged() || self.has_lost_removals() {
            return;
        }
        let fits = |notice: &Notice| {
            notice.encode(&mut bytes);
            bytes.len() <= limits::REMOVAL_PROOFS_BYTES
        };
        let latest = entries.into_iter().rev().filter_map(|it| permissions.notice(it));
        let mut notices = Vec::from_iter(latest.take_while(fits));
        notices.reverse();
        bytes.clear();
        bytes.put_list(&notices, Notice::encode);
        if let Err(error) = self.records().put(RECORD, &bytes, Durability::Cache) {
            tracing::debug!(%error, "the proofs of removals could not be saved");
        }
    }

    /// Saves them if an earlier version kept none, or the disk has lost them.
    pub(super) fn check_removal_proofs(&self) {
        if !self.records().contains(RECORD).unwrap_or(true) {
            self.keep_removal_proofs();
        }
    }

    /// Holds again what the log has lost of them, as far as its past is here, if the user is no admin and
    /// has given up waiting for a removal. Says whether that brought anything back.
    pub(super) fn announce_lost_removals(&mut self) -> bool {
        let permissions = self.dossier().permissions();
        let may_be_admin =
            permissions.applied_roster.role(self.peer.key()).is_none_or(|it| it == Role::Admin);
        if may_be_admin || self.replica.is_damaged() || !self.has_lost_removals() {
            return false;
        }
        let bytes = self.records().get(RECORD).ok().flatten().unwrap_or_default();
        let kept = Reader::new(&bytes).list(usize::MAX, "notices", Notice::decode);
        let (ledger, mut notices, mut ready) =
            (permissions.ledger, kept.unwrap_or_default(), BTreeSet::new());
        notices.retain(|Notice { permission, .. }| {
            let id = permission.id(ledger.dossier());
            ledger.find(id).is_none()
                && permission.links().all(|it| ready.contains(it) || ledger.find(*it).is_some())
                && ready.insert(id)
        });
        // A notice that decides nothing is dropped at once, and must not be news again and again.
        let mut copy = self.dossier().clone();
        copy.hold_notices(notices.clone());
        copy.permissions().ledger.len() > ledger.len()
            && self.replica.import_notices(notices, self.peer.now())
    }
}
