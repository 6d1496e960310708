//! The notices that one stream has brought, and that the dossier does not hold yet.
//!
//! A live key's notice is passed on with its whole past, whoever signed that. Everything else waits
//! here and goes when the stream does, so that nobody's flood displaces another stream's revocation.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Action, Key, Notice, OpId, Permissions};

use super::NoticePacer;
use crate::{Millis, limits};

#[derive(Debug, Default)]
pub(crate) struct NoticeInbox {
    waiting: BTreeMap<OpId, Waiting>,
    /// The size of those when they were last trimmed.
    trimmed_bytes: usize,
    /// The notices that count as a live key's, because a member's work may not be taken without them.
    required: BTreeSet<OpId>,
    /// Who signed notices that were dropped because no live key needed them.
    dropped_authors: BTreeSet<Key>,
}

#[derive(Debug)]
struct Waiting {
    notice: Notice,
    size_bytes: usize,
}

impl NoticeInbox {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        if self.is_empty() { 0 } else { self.trimmed_bytes }
    }

    /// Drops all that waits, as if it were over the limits.
    pub fn clear(&mut self) {
        self.waiting.clear();
    }

    /// Takes a notice whose signature is good.
    pub fn insert(&mut self, id: OpId, notice: Notice) {
        self.waiting.insert(id, Waiting { size_bytes: notice.size_bytes(), notice });
    }

    /// Has these notices held like a live key's, whoever signed them.
    pub fn require(&mut self, ids: &[OpId]) {
        self.required.extend(ids);
    }

    /// Takes out the notices of live keys whose past is complete and whose pace allows, with that past,
    /// ancestors first. What `is_known` is held already, as far as this stream's peer may tell.
    pub fn take_ready(
        &mut self,
        permissions: Permissions,
        is_known: impl Fn(OpId) -> bool,
        pacer: &mut NoticePacer,
        now: Millis,
    ) -> Vec<Notice> {
        self.waiting.retain(|&id, _| !is_known(id));
        let live = self.signed_by_live_keys(permissions);
        if live.is_empty() {
            return Vec::new();
        }
        let complete = self.complete_in_order(is_known);
        let mut charges = pacer.charges(permissions, complete.iter().map(|id| self.notice(id)));
        let mut ready = BTreeSet::new();
        for &head in complete.iter().filter(|id| live.contains(id)) {
            let author = self.notice(&head).permission.author;
            if !charges.is_refused(author) {
                let past = self.with_past(vec![head], &ready);
                // An outsider can replay what is held, and must not spend its author's pace.
                let new = past.iter().filter(|&&id| permissions.ledger.find(id).is_none());
                let waiting = new.map(|id| &self.waiting[id]);
                let sizes = waiting.map(|it| (it.notice.permission.author, it.size_bytes));
                if charges.try_charge(author, sizes, now) {
                    ready.extend(past);
                }
            }
        }
        let in_order = complete.iter().filter(|id| ready.contains(id));
        in_order.filter_map(|id| Some(self.waiting.remove(id)?.notice)).collect()
    }

    /// Drops what exceeds the limits. The peer tells it all again in the next epoch.
    pub fn trim(&mut self, permissions: Permissions) {
        let live = Vec::from_iter(self.signed_by_live_keys(permissions));
        let named = self.with_past(live, &BTreeSet::new());
        let (mut named_bytes, mut other_bytes) = (0, 0);
        self.waiting.retain(|id, waiting| {
            let (used, most) = match named.contains(id) {
                true => (&mut named_bytes, limits::WAITING_LIVE_NOTICES_BYTES),
                false => (&mut other_bytes, limits::WAITING_OTHER_NOTICES_BYTES),
            };
            *used += waiting.size_bytes;
            let is_needless = *used > most && !named.contains(id);
            if is_needless && self.dropped_authors.len() < limits::DROPPED_AUTHORS {
                self.dropped_authors.insert(waiting.notice.permission.author);
            }
            *used <= most
        });
        self.trimmed_bytes = self.waiting.values().map(|waiting| waiting.size_bytes).sum();
    }

    /// Says, once, that someone whose notices were dropped has turned out to be live.
    pub fn has_dropped_too_much(&mut self, permissions: Permissions) -> bool {
        self.dropped_authors.extract_if(.., |&author| permissions.is_live(author)).count() > 0
    }

    /// The create counts among them, since it is the root of every key's authority.
    fn signed_by_live_keys(&self, permissions: Permissions) -> BTreeSet<OpId> {
        let mut is_live = BTreeMap::<Key, bool>::new();
        let live = self.waiting.iter().filter(|(id, Waiting { notice, .. })| {
            let author = notice.permission.author;
            *is_live.entry(author).or_insert_with(|| permissions.is_live(author))
                || self.required.contains(id)
                || matches!(notice.permission.action, Action::Create(_))
                    && notice.permission.dossier_id() == permissions.ledger.dossier()
        });
        live.map(|(&id, _)| id).collect()
    }

    /// The notices whose whole past is here or known, ancestors first.
    fn complete_in_order(&self, is_known: impl Fn(OpId) -> bool) -> Vec<OpId> {
        let mut unmet = BTreeMap::<OpId, usize>::new();
        let mut children = BTreeMap::<OpId, Vec<OpId>>::new();
        for (&id, Waiting { notice, .. }) in &self.waiting {
            for &link in notice.permission.links().filter(|&&link| !is_known(link)) {
                *unmet.entry(id).or_default() += 1;
                children.entry(link).or_default().push(id);
            }
        }
        let roots = self.waiting.keys().filter(|id| !unmet.contains_key(id));
        let (mut next, mut order) = (Vec::from_iter(roots.copied()), Vec::new());
        while let Some(id) = next.pop() {
            order.push(id);
            for child in children.remove(&id).unwrap_or_default() {
                if *unmet.entry(child).and_modify(|count| *count -= 1).or_default() == 0 {
                    next.push(child);
                }
            }
        }
        order
    }

    /// `heads`, and all that they reach among the waiting notices, but for those that are `taken`.
    fn with_past(&self, mut heads: Vec<OpId>, taken: &BTreeSet<OpId>) -> BTreeSet<OpId> {
        let mut reached = BTreeSet::new();
        while let Some(id) = heads.pop() {
            if self.waiting.contains_key(&id) && !taken.contains(&id) && reached.insert(id) {
                heads.extend(self.notice(&id).permission.links());
            }
        }
        reached
    }

    fn notice(&self, id: &OpId) -> &Notice {
        &self.waiting[id].notice
    }
}
