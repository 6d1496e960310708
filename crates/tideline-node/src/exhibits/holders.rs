//! Who is known to hold each exhibit. It is only what they last said, and decides nothing.

use std::{collections::BTreeMap, sync::atomic::Ordering};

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

/// For each blob, those who said most lately that they held it. The latest is last.
#[derive(Clone, Default, PartialEq, Eq)]
struct Holders(BTreeMap<BlobId, Vec<Key>>);

impl Peer {
    /// Where each of some attachments is, as far as is known without asking anyone.
    pub async fn availability(
        &self,
        dossier: OpId,
        attachments: Vec<Attachment>,
    ) -> Result<Vec<Availability>, Error> {
        let (peer, summary) = (self.clone(), self.state().summary(dossier));
        on_disk(move || {
            let holders = Holders::read(&peer.records(dossier));
            let is_member = |&key: &Key| summary.as_ref().is_some_and(|it| it.is_member(key));
            let describe = |id| Availability {
                condition: peer.look_for(dossier, id).condition(id),
                fetched_bytes: (peer.0.transfers.fetch(dossier, id))
                    .map(|fetch| fetch.received_bytes.load(Ordering::Relaxed)),
                holders: holders
                    .0
                    .get(&id)
                    .into_iter()
                    .flatten()
                    .copied()
                    .filter(is_member)
                    .collect(),
            };
            Ok(attachments.iter().map(blob_id).map(describe).collect())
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
            holders.0.entry(blob).or_default().retain(|key| believed.contains(key));
            holders.revise(blob, who, false);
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
            let (_turn, records) = (peer.0.transfers.lock_holders(), peer.records(dossier));
            let before = Holders::read(&records);
            let mut holders = before.clone();
            revise(&mut holders);
            if holders == before {
                return Ok(());
            }
            records.put(record::HOLDERS, &holders.encode())
        })
        .await;
    }

    pub(super) fn records(&self, dossier: OpId) -> Records {
        self.home().dossier_records(&dossier.0)
    }
}

impl Holders {
    fn revise(&mut self, blob: BlobId, who: Key, is_held: bool) {
        let mut keys = self.0.remove(&blob).unwrap_or_default();
        if !is_held {
            keys.retain(|&key| key != who);
        } else if !keys.contains(&who) {
            keys.push(who);
            keys.drain(..keys.len().saturating_sub(limits::REMEMBERED_HOLDERS));
        }
        if !keys.is_empty() {
            self.0.insert(blob, keys);
        }
    }

    fn read(records: &Records) -> Self {
        let bytes = records.get(record::HOLDERS).ok().flatten().unwrap_or_default();
        let entry = |from: &mut Reader| {
            Ok::<_, Malformed>((decode_blob(from)?, from.list(usize::MAX, "holders", Key::decode)?))
        };
        let entries = Reader::new(&bytes).list(usize::MAX, "holders", entry);
        Self(entries.unwrap_or_default().into_iter().collect())
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&Vec::from_iter(&self.0), |(blob, keys), out| {
            encode_blob(blob, out);
            out.put_list(keys, |key, out| out.put(&key.0));
        });
        out
    }
}
