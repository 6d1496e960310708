//! Telling one peer of permission operations, each once.

use std::collections::BTreeSet;

use tideline_core::{Notice, OpId, Permissions, graph::Cut, rule::Entry};

use crate::limits;

#[derive(Debug, Default)]
pub(crate) struct NoticeOutbox {
    /// The notices that the peer has, or that are in `queue`.
    told: BTreeSet<OpId>,
    /// The notices that are still to be sent, ancestors first.
    queue: Vec<OpId>,
    /// Whether all that the peer should know is among those.
    is_current: bool,
    /// The size at which the next frame ends, if that is less than usual.
    short_frame_bytes: Option<usize>,
}

impl NoticeOutbox {
    /// An outbox whose frames start short and grow, for a peer that may hold most of their past.
    pub fn starting_short() -> Self {
        Self { short_frame_bytes: Some(limits::FIRST_STANDING_BYTES), ..Self::default() }
    }

    /// Permissions have changed, so there may be more to tell.
    pub fn reconsider(&mut self) {
        self.is_current = false;
    }

    pub fn is_due(&self) -> bool {
        !self.is_current || !self.queue.is_empty()
    }

    /// Notes that the peer has these notices. A peer can make up any number that are never held, and
    /// forgetting one costs no more than telling it back.
    pub fn note_known(&mut self, permissions: Permissions, ids: impl IntoIterator<Item = OpId>) {
        let ledger = permissions.ledger;
        if self.told.len() > ledger.len() + limits::REMEMBERED_UNHELD_NOTICES {
            self.told.retain(|&id| ledger.find(id).is_some());
        }
        self.told.extend(ids);
    }

    /// Notes that the peer holds these notices with their past, even those that are queued already.
    pub fn note_heard(&mut self, permissions: Permissions, ids: &[OpId]) {
        let ledger = permissions.ledger;
        let entries = ids.iter().filter_map(|&id| ledger.find(id)).collect();
        let heard = permissions.with_past(entries, |_| false);
        self.queue.retain(|&id| ledger.find(id).is_some_and(|entry| !heard.contains(&entry)));
        self.told.extend(heard.into_iter().map(|entry| ledger.id(entry)));
    }

    /// Whether the queue is too long to be sent by every partner and on both streams.
    pub fn is_long(&self) -> bool {
        self.queue.len() > limits::UNASKED_NOTICES
    }

    /// The newest notice in the queue, and a few others spread over the rest.
    pub fn sample(&self) -> Vec<OpId> {
        let step = self.queue.len().div_ceil(limits::ASKED_NOTICES).max(1);
        self.queue.iter().rev().step_by(step).copied().collect()
    }

    /// Queues what a peer that holds `held` lacks of some `entries` and their past.
    pub fn fill(
        &mut self,
        permissions: Permissions,
        entries: impl FnOnce() -> Vec<Entry>,
        held: &Cut,
    ) {
        let Permissions { graph, ledger, .. } = permissions;
        if !std::mem::replace(&mut self.is_current, true) {
            self.told.retain(|&id| ledger.find(id).is_some());
            let is_known = |entry| {
                permissions.op_of(entry).is_some_and(|op| held.contains(graph, op))
                    || self.told.contains(&ledger.id(entry))
            };
            for entry in permissions.with_past(entries(), is_known) {
                self.told.insert(ledger.id(entry));
                self.queue.push(ledger.id(entry));
            }
        }
    }

    /// The next frame for a peer that holds `held`, and should know of some `entries` with their past.
    /// Each frame lists ancestors first, but the newest frame goes first. So the peer sees who needs a
    /// long past before it has to keep any of it.
    pub fn next(
        &mut self,
        permissions: Permissions,
        entries: impl FnOnce() -> Vec<Entry>,
        held: &Cut,
    ) -> Option<Vec<Notice>> {
        self.fill(permissions, entries, held);
        let (ledger, mut notices, mut bytes) = (permissions.ledger, Vec::new(), 0);
        let most_bytes = self.short_frame_bytes.unwrap_or(limits::NOTICES_BYTES);
        self.short_frame_bytes = Some(8 * most_bytes).filter(|&it| it < limits::NOTICES_BYTES);
        while bytes < most_bytes
            && notices.len() < limits::NOTICES
            && let Some(id) = self.queue.pop()
        {
            if let Some(notice) = ledger.find(id).and_then(|entry| permissions.notice(entry)) {
                bytes += notice.size_bytes();
                notices.push(notice);
            }
        }
        notices.reverse();
        (!notices.is_empty()).then_some(notices)
    }
}
