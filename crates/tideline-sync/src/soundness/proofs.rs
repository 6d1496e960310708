//! The signed word of every removal, which a host keeps apart from the blocks even once it is applied.
//!
//! A lost block then leaves an ordinary notice, which binds every colleague, and which an admin can
//! settle. The [bars](super::bars) are for when these proofs are lost too.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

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
    kept: VecDeque<Arc<[u8]>>,
    size_bytes: usize,
    /// How many applied permission operations there were at the last update.
    examined: usize,
}

impl Proofs {
    /// Adds what is new among `permissions`, and says whether anything was.
    pub fn update(&mut self, permissions: Permissions) -> bool {
        let ledger = permissions.ledger;
        let applied = permissions.graph.ledger().len();
        let examined = std::mem::replace(&mut self.examined, applied);
        // In a long ledger, an old operation that has gained an effect waits for the next load.
        let heads = match (limits::PROOFS_REVIEWED..=applied).contains(&examined) {
            false => permissions.urgent(),
            true => {
                let is_first_seat = |it| {
                    ledger.is_grant(it)
                        && ledger
                            .get(it)
                            .who()
                            .is_some_and(|who| ledger.revocations_of(who).is_empty())
                };
                let latest = ledger.entries().rev().take(ledger.len() - examined);
                latest
                    .filter(|&it| !is_first_seat(it) && permissions.roster.is_essential(ledger, it))
                    .collect()
            }
        };
        let is_added = |entry| self.added.contains(&ledger.id(entry));
        let new = permissions.with_past(heads, is_added);
        self.added.extend(new.iter().map(|&entry| ledger.id(entry)));
        for notice in new.iter().filter_map(|&entry| permissions.notice(entry)) {
            let mut bytes = Vec::new();
            notice.encode(&mut bytes);
            self.size_bytes += bytes.len();
            self.kept.push_back(bytes.into());
            while self.size_bytes > limits::PROOFS_BYTES {
                self.size_bytes -= self.kept.pop_front().map_or(0, |it| it.len());
            }
        }
        !new.is_empty()
    }

    /// About how long their encoding is. It is nothing if there is no proof.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The work of making the bytes for [`Replica::recall_proofs`], which any thread can do.
    pub fn encoder(&self) -> impl FnOnce() -> Vec<u8> + Send + use<> {
        let kept = Vec::from_iter(self.kept.iter().cloned());
        move || {
            let mut bytes = Vec::new();
            bytes.put_list(&kept, |notice, out| out.put(notice));
            bytes
        }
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
