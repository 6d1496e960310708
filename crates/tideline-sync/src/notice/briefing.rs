//! Telling one peer of permission operations, each once.

use std::collections::BTreeSet;

use tideline_core::{OpId, graph::Cut, rule::Entry};

use super::{permissions::Permissions, signed::Notice};
use crate::limits;

#[derive(Debug, Default)]
pub(crate) struct Briefing {
    /// The notices that the peer has, of operations that it is not known to have applied.
    told: BTreeSet<OpId>,
    /// Whether all that there is to tell has been told.
    is_current: bool,
}

impl Briefing {
    /// Permissions have changed, so there may be more to tell.
    pub fn reconsider(&mut self) {
        self.is_current = false;
    }

    pub fn is_due(&self) -> bool {
        !self.is_current
    }

    /// Notes that the peer has these notices.
    pub fn note_known(&mut self, permissions: Permissions, notices: &[Notice]) {
        let ledger = permissions.ledger;
        self.told.retain(|&id| ledger.find(id).is_some());
        self.told.extend(notices.iter().map(|notice| notice.permission.id(ledger.dossier())));
    }

    /// The next frame of notices for a peer that holds `held`, and should know of some `entries`. A
    /// notice is of no use without the permission operations in its past, so those go before it.
    pub fn next(
        &mut self,
        permissions: Permissions,
        entries: impl FnOnce() -> Vec<Entry>,
        held: &Cut,
    ) -> Option<Vec<Notice>> {
        if std::mem::replace(&mut self.is_current, true) {
            return None;
        }
        let Permissions { graph, ledger, .. } = permissions;
        let is_known = |entry| {
            permissions.op_of(entry).is_some_and(|op| held.contains(graph, op))
                || self.told.contains(&ledger.id(entry))
        };
        let untold = Vec::from_iter(permissions.with_past(entries(), is_known));
        let (mut notices, mut bytes) = (Vec::new(), 0);
        for (entry, notice) in
            untold.into_iter().filter_map(|it| Some((it, permissions.notice(it)?)))
        {
            if bytes >= limits::NOTICES_BYTES || notices.len() == limits::NOTICES {
                self.is_current = false;
                break;
            }
            bytes += notice.size_bytes();
            self.told.insert(ledger.id(entry));
            notices.push(notice);
        }
        (!notices.is_empty()).then_some(notices)
    }
}
