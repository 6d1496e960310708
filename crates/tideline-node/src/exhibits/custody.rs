//! Which files this peer should have: those that it has been given and has not freed, and those of
//! the dossier from which one was moved.

use std::{collections::HashSet, sync::Arc, time::SystemTime};

use tideline_core::{Attachment, OpId};
use tideline_store::{
    blobs::{BlobId, Blobs, Condition, Stock},
    record,
};
use tokio::sync::broadcast::Receiver;

use super::{
    blob::{blob_id, on_disk},
    state::lock,
};
use crate::{Error, Peer, limits};

impl Peer {
    /// Gives the dossier `new` those of these attachments that are here for `old`, without copying them.
    pub async fn share_attachments(
        &self,
        old: OpId,
        new: OpId,
        attachments: Vec<Attachment>,
    ) -> Result<(), Error> {
        let peer = self.clone();
        on_disk(move || {
            attachments.iter().try_for_each(|it| peer.share(old, new, blob_id(it)))?;
            if attachments.is_empty() { Ok(()) } else { peer.add_file_errand(new) }
        })
        .await
    }

    /// The folder of a dossier's blobs, once it shares whatever is here of `id` for a dossier from
    /// which it was moved, and shows as damaged a file that has vanished. Only a blob that the
    /// dossier lists may be asked for, since the members of the two may be other people.
    pub(super) fn look_for(&self, dossier: OpId, id: BlobId) -> Blobs {
        let blobs = self.blobs(dossier);
        let recover = || {
            self.predecessors(dossier)
                .into_iter()
                .try_for_each(|it| self.share(it, dossier, id))?;
            if !self.records(dossier).contains(record::HOLDS.of(&id.to_string()))? {
                return Ok(());
            }
            // This dossier has had the file, so it learns nothing by taking it back from a later one.
            self.successors(dossier).into_iter().try_for_each(|it| self.share(it, dossier, id))?;
            if blobs.condition(id) == Condition::Absent { blobs.mark_lost(id) } else { Ok(()) }
        };
        // Failing that, the damage is found when the file is read.
        _ = blobs.mark_if_cut(id);
        if !blobs.contains(id)
            && let Err(error) = recover()
        {
            tracing::warn!(%error, "an exhibit's file could not be looked for");
        }
        blobs
    }

    /// What tells the condition of each of so many blobs. For more than a few it lists the folders, and
    /// [looks for](Self::look_for) only those that may be elsewhere or have vanished.
    pub(super) fn conditions(&self, dossier: OpId, count: usize) -> impl Fn(BlobId) -> Condition {
        let listings =
            (count > limits::FEW_BLOBS && self.predecessors(dossier).is_empty()).then(|| {
                let recorded = self.records(dossier).suffixes(record::HOLDS).unwrap_or_default();
                (self.stock(dossier), HashSet::<_>::from_iter(recorded))
            });
        move |id| match &listings {
            Some((stock, _)) if stock.whole.contains(&id) => Condition::Whole,
            Some((stock, recorded))
                if !stock.unfinished.contains(&id) && !recorded.contains(&id.to_string()) =>
            {
                Condition::Absent
            }
            _ => self.look_for(dossier, id).condition(id),
        }
    }

    /// [Looks for](Self::look_for) a blob that this dossier should have, so anyone may name it.
    pub(super) fn look_for_own(&self, dossier: OpId, id: BlobId) {
        if self.records(dossier).contains(record::HOLDS.of(&id.to_string())).unwrap_or(false) {
            self.look_for(dossier, id);
        }
    }

    /// Remembers that a blob is here whole. A failure means only that it could vanish unreported.
    pub(super) fn note_custody(&self, dossier: OpId, id: BlobId) {
        _ = self.records(dossier).put(record::HOLDS.of(&id.to_string()), &[]);
        _ = self.0.transfers.arrivals.send((dossier, id));
    }

    /// Each blob that becomes whole here from now on: attached, fetched, mended, shared by a move or read from a
    /// bundle. An attached one comes before the edit that lists it.
    pub fn exhibit_arrivals(&self) -> Receiver<(OpId, BlobId)> {
        self.0.transfers.arrivals.subscribe()
    }

    /// What is here of a dossier's files. This waits for the disk, but lists a long folder only if it has changed.
    pub fn stock(&self, dossier: OpId) -> Arc<Stock> {
        let (blobs, stocks) = (self.blobs(dossier), &self.0.transfers.stocks);
        let changed_at = blobs.changed_at();
        if let Some((_, stock)) = lock(stocks).get(&dossier).filter(|it| Some(it.0) == changed_at) {
            return stock.clone();
        }
        // A change within the same tick of the file system's clock would go unnoticed.
        let is_old = |at: &SystemTime| at.elapsed().is_ok_and(|it| it > limits::FILE_TIME_TICK);
        let (settled_at, stock) = (changed_at.filter(is_old), Arc::new(blobs.stock()));
        if let Some(at) = settled_at.filter(|_| stock.whole.len() > limits::FEW_BLOBS) {
            lock(stocks).insert(dossier, (at, stock.clone()));
        }
        stock
    }

    /// Gives a record to each blob that is here without one, as those that an earlier version stored are.
    pub(crate) fn take_stock_of_blobs(&self, dossier: OpId) {
        let (_turn, records) = (self.0.transfers.lock_custody(), self.records(dossier));
        let mut unsure =
            HashSet::<_>::from_iter(self.stock(dossier).whole.iter().map(BlobId::to_string));
        if unsure.len() > limits::FEW_BLOBS {
            records
                .suffixes(record::HOLDS)
                .into_iter()
                .flatten()
                .for_each(|it| _ = unsure.remove(&it));
        }
        for id in unsure {
            let name = record::HOLDS.of(&id);
            if records.contains(name).is_ok_and(|is_recorded| !is_recorded) {
                _ = records.put(name, &[]);
            }
        }
    }

    /// Deletes a blob. Its record goes first, so that no crash makes this look like a loss.
    pub(super) fn give_up(&self, dossier: OpId, id: BlobId) -> Result<(), tideline_store::Error> {
        let _turn = self.0.transfers.lock_custody();
        self.records(dossier).remove(record::HOLDS.of(&id.to_string()))?;
        self.blobs(dossier).remove(id)
    }

    pub(super) fn share(
        &self,
        from: OpId,
        to: OpId,
        id: BlobId,
    ) -> Result<(), tideline_store::Error> {
        let blobs = self.blobs(to);
        blobs.share(id, &self.blobs(from))?;
        if blobs.contains(id) {
            self.note_custody(to, id);
        }
        Ok(())
    }
}
