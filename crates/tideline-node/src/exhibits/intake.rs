//! Writing the segments of one exhibit, whether a colleague sends them or a bundle holds them.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use tideline_core::{Attachment, OpId};
use tideline_store::blobs::Download;
use tokio::sync::OwnedMutexGuard;

use super::{
    blob::{blob_id, on_disk},
    state::Fetch,
};
use crate::{Error, Peer};

/// The sole right to write to a blob that is not whole. Dropping it keeps what has come.
pub struct Intake {
    download: Download,
    /// Records that the blob has become whole.
    note_custody: Box<dyn FnOnce() + Send>,
    fetch: Arc<Fetch>,
    _turn: OwnedMutexGuard<()>,
}

impl Peer {
    /// Begins to take in what is missing or damaged of an attachment, unless it is here whole.
    pub async fn begin_intake(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<Option<Intake>, Error> {
        let (peer, id) = (self.clone(), blob_id(attachment));
        let fetch = self.0.transfers.join_fetch(dossier, id);
        let _turn = fetch.turn.clone().lock_owned().await;
        on_disk(move || {
            let blobs = peer.look_for(dossier, id);
            if blobs.contains(id) {
                return Ok(None);
            }
            let download = blobs.download(id)?;
            download.require_space()?;
            fetch.received_bytes.store(download.received_bytes(), Ordering::Relaxed);
            let note_custody = Box::new(move || peer.note_custody(dossier, id));
            Ok(Some(Intake { download, note_custody, fetch, _turn }))
        })
        .await
    }
}

impl Intake {
    /// The runs of segments that are still wanted, in order.
    pub(super) fn wanted(&self) -> Vec<Range<u32>> {
        let mut runs = Vec::<Range<u32>>::new();
        for &segment in self.download.missing() {
            match runs.last_mut().filter(|run| run.end == segment) {
                Some(run) => run.end += 1,
                None => runs.push(segment..segment + 1),
            }
        }
        runs
    }

    /// Writes a segment if it is wanted. Says `false`, and writes nothing, if it is not the true one.
    pub async fn write(self, segment: u32, proven: Vec<u8>) -> Result<(Self, bool), Error> {
        self.write_from(segment, || proven).await
    }

    /// The same for a segment that takes some work to get at.
    pub(super) async fn write_from(
        mut self,
        segment: u32,
        proven: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Result<(Self, bool), Error> {
        on_disk(move || {
            let written = self.download.receive(segment, &proven());
            self.fetch.received_bytes.store(self.download.received_bytes(), Ordering::Relaxed);
            match written {
                Err(tideline_store::Error::FalseSegment) => Ok((self, false)),
                written => written.map(|()| (self, true)),
            }
        })
        .await
    }

    /// Strikes off the segments that those which were written have shown to be sound.
    pub async fn review(mut self) -> Result<Self, Error> {
        on_disk(move || self.download.review().map(|()| self)).await
    }

    /// Makes what has come durable, and says whether the blob is whole.
    pub async fn finish(self) -> Result<bool, Error> {
        on_disk(move || {
            let Self { download, note_custody, fetch: _fetch, _turn } = self;
            let is_whole = download.finish()?;
            if is_whole {
                note_custody();
            }
            Ok(is_whole)
        })
        .await
    }
}
