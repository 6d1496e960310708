//! The signed word of every removal, which a host keeps apart from the blocks even once it is applied.
//!
//! A lost block then leaves an ordinary notice, which binds every colleague, and which an admin can
//! settle. The [bars](super::bars) are for when these proofs are lost too.

use std::collections::{BTreeSet, VecDeque};

use tideline_core::{
    Notice, OpId, Permissions,
    codec::{Put, Reader},
};

use crate::{Disk, Event, Millis, Replica, limits};

/// The removals and votes that have had any effect, with their past, ancestors first. Of a longer past
/// than there is room for, these are the latest, which colleagues are least likely to hold.
#[derive(Debug, Default)]
pub struct Proofs {
    /// Every operation that has been added, whether or not there is still room for it.
    added: BTreeSet<OpId>,
    /// The encoding of each that there is room for.
    kept: VecDeque<Vec<u8>>,
    size_bytes: usize,
}

impl Proofs {
    /// Adds what is new among `permissions`, and says whether anything was.
    pub fn update(&mut self, permissions: Permissions) -> bool {
        let ledger = permissions.ledger;
        let is_added = |entry| self.added.contains(&ledger.id(entry));
        let new = permissions.with_past(permissions.urgent(), is_added);
        self.added.extend(new.iter().map(|&entry| ledger.id(entry)));
        for notice in new.iter().filter_map(|&entry| permissions.notice(entry)) {
            let mut bytes = Vec::new();
            notice.encode(&mut bytes);
            self.size_bytes += bytes.len();
            self.kept.push_back(bytes);
            while self.size_bytes > limits::PROOFS_BYTES {
                self.size_bytes -= self.kept.pop_front().map_or(0, |it| it.len());
            }
        }
        !new.is_empty()
    }

    /// The bytes for [`Replica::recall_proofs`], if there is any proof.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.size_bytes + size_of::<u64>());
        bytes.put_list(&Vec::from_iter(&self.kept), |notice, out| out.put(notice));
        (!self.kept.is_empty()).then_some(bytes)
    }
}

impl<D: Disk> Replica<D> {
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
