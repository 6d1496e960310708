//! Who is known to hold each exhibit. It is only what they last said, and decides nothing.

use std::{collections::BTreeMap, sync::atomic::Ordering, time::Instant};

use tideline_core::{
    Attachment, Key, Malformed, OpId,
    codec::{Put, Reader},
};
use tideline_store::{
    Records,
    blobs::{BlobId, Condition},
    record,
};

use super::{
    blob::{blob_id, on_disk},
    state::lock,
    wire::{decode_blob, encode_blob},
};
use crate::{Error, Peer, limits};

/// Where an exhibit's bytes are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Availability {
    /// How much of it is on this peer.
    pub condition: Condition,
    /// How much has come, while it is being fetched.
    pub fetched_bytes: Option<u64>,
    /// Some other members who held it when they were last asked.
    pub holders: Vec<Key>,
}

impl Availability {
    /// Whether all of it is on this peer.
    pub fn is_here(&self) -> bool {
        self.condition == Condition::Whole
    }
}

/// One dossier's holders.
pub(super) struct Holders {
    /// For each blob, those who said most lately that they held it. The latest is last.
    by_blob: BTreeMap<BlobId, Vec<Key>>,
    saved_at: Instant,
    has_gained: bool,
    has_lost: bool,
}

impl Peer {
    /// Where each of some attachments is, as far as is known without asking anyone.
    pub async fn availability(
        &self,
        dossier: OpId,
        attachments: Vec<Attachment>,
    ) -> Result<Vec<Availability>, Error> {
        let (peer, summary) = (self.clone(), self.state().summary(dossier));
        on_disk(move || {
            let is_member = |&key: &Key| summary.as_ref().is_some_and(|it| it.is_member(key));
            let ids = Vec::from_iter(attachments.iter().map(blob_id));
            let holders = peer.with_holders(dossier, |holders| {
                let of = |id| holders.by_blob.get(id).into_iter().flatten().copied();
                Vec::from_iter(ids.iter().map(|id| of(id).filter(is_member).collect()))
            });
            let condition = peer.conditions(dossier, ids.len());
            let describe = |(id, holders)| Availability {
                condition: condition(id),
                fetched_bytes: (peer.0.transfers.fetch(dossier, id))
                    .map(|fetch| fetch.received_bytes.load(Ordering::Relaxed)),
                holders,
            };
            Ok(ids.into_iter().zip(holders).map(describe).collect())
        })
        .await
    }

    /// Remembers whether a member holds each of some blobs. A failure costs only that memory.
    pub(super) async fn note_holdings(&self, dossier: OpId, who: Key, held: Vec<(BlobId, bool)>) {
        let revise = move |holders: &mut Holders| {
            held.into_iter().for_each(|(blob, is_held)| holders.revise(blob, who, is_held));
        };
        self.revise_holders(dossier, revise).await;
    }

    /// Forgets that `who` holds a blob, and so does anyone who is neither connected nor among the holders
    /// that `who` knows of. One of those may have freed theirs on the strength of this very copy.
    pub(super) async fn note_freeing(
        &self,
        dossier: OpId,
        who: Key,
        blob: BlobId,
        known: Vec<Key>,
    ) {
        let believed = [known, self.connected()].concat();
        let revise = move |holders: &mut Holders| {
            let keys = holders.by_blob.get(&blob).cloned().unwrap_or_default();
            let doubted = keys.into_iter().filter(|key| !believed.contains(key));
            doubted.chain([who]).for_each(|key| holders.revise(blob, key, false));
        };
        self.revise_holders(dossier, revise).await;
    }

    async fn revise_holders(
        &self,
        dossier: OpId,
        revise: impl FnOnce(&mut Holders) + Send + 'static,
    ) {
        let peer = self.clone();
        _ = on_disk(move || {
            peer.with_holders(dossier, revise);
            Ok(())
        })
        .await;
    }

    /// Lends a dossier's holders, and saves them if that is due. Whoever has ceased to be one is forgotten at once.
    /// New ones may wait in a long record, or a folder's fetch would write all of it for each file.
    fn with_holders<T>(&self, dossier: OpId, work: impl FnOnce(&mut Holders) -> T) -> T {
        let (mut all, records) = (lock(&self.0.transfers.holders), self.records(dossier));
        let holders = all.entry(dossier).or_insert_with(|| Holders::read(&records));
        let outcome = work(holders);
        let may_wait = holders.by_blob.len() > limits::FEW_BLOBS
            && holders.saved_at.elapsed() < limits::HOLDERS_UNSAVED;
        if holders.has_lost || holders.has_gained && !may_wait {
            holders.save(&records);
        }
        outcome
    }

    /// Saves the holders that were waiting.
    pub(crate) fn save_holders(&self) {
        for (&dossier, holders) in lock(&self.0.transfers.holders).iter_mut() {
            if holders.has_gained {
                holders.save(&self.records(dossier));
            }
        }
    }

    pub(super) fn records(&self, dossier: OpId) -> Records {
        self.home().dossier_records(&dossier.0)
    }
}

impl Holders {
    fn revise(&mut self, blob: BlobId, who: Key, is_held: bool) {
        let mut keys = self.by_blob.remove(&blob).unwrap_or_default();
        if !is_held {
            self.has_lost |= keys.contains(&who);
            keys.retain(|&key| key != who);
        } else if !keys.contains(&who) {
            self.has_gained = true;
            keys.push(who);
            keys.drain(..keys.len().saturating_sub(limits::REMEMBERED_HOLDERS));
        }
        if !keys.is_empty() {
            self.by_blob.insert(blob, keys);
        }
    }

    fn read(records: &Records) -> Self {
        let bytes = records.get(record::HOLDERS).ok().flatten().unwrap_or_default();
        let entry = |from: &mut Reader| {
            Ok::<_, Malformed>((decode_blob(from)?, from.list(usize::MAX, "holders", Key::decode)?))
        };
        let entries = Reader::new(&bytes).list(usize::MAX, "holders", entry);
        let by_blob = entries.unwrap_or_default().into_iter().collect();
        Self { by_blob, saved_at: Instant::now(), has_gained: false, has_lost: false }
    }

    fn save(&mut self, records: &Records) {
        let mut out = Vec::new();
        out.put_list(&Vec::from_iter(&self.by_blob), |(blob, keys), out| {
            encode_blob(blob, out);
            out.put_list(keys, |key, out| out.put(&key.0));
        });
        _ = records.put(record::HOLDERS, &out);
        (self.saved_at, self.has_gained, self.has_lost) = (Instant::now(), false, false);
    }
}
