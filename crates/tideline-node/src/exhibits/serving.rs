//! Answering a member's requests about exhibits. Nobody else is told or sent anything.

use std::sync::Arc;

use tideline_core::{Digest, Key, OpId};
use tideline_net::{FrameReceiver, FrameSender};
use tideline_store::blobs::{Blob, BlobId};
use tokio::time::{sleep, timeout};

use super::{
    blob::{blob_id, on_disk},
    wire::{self, REQUEST_BYTES, Request, STORED},
};
use crate::{OpenDossier, Peer, limits};

/// Below that of every other stream, so that no edit waits behind a file.
const PRIORITY: i32 = -1;

/// A stream on which a member asks about exhibits.
pub(crate) struct Upload {
    peer: Peer,
    dossier: OpId,
    remote: Key,
    _counted: Arc<()>,
}

impl Upload {
    /// Accepts a stream that begins with `frame`, if that is a member's header.
    pub async fn accept(peer: &Peer, remote: Key, frame: &[u8]) -> Option<Self> {
        let dossier = wire::decode_header(frame)?;
        // A dossier that was not closed properly has no summary until it has been loaded.
        if peer.state().dossiers.get(&dossier)?.summary.is_none() {
            peer.with(dossier, |_| {}).await.ok()?;
        }
        let _counted = is_served(peer, dossier, remote).then(|| peer.count_stream(remote))?;
        let has_room = Arc::strong_count(&_counted) <= limits::EXHIBIT_STREAMS_PER_PEER;
        has_room.then(|| Self { peer: peer.clone(), dossier, remote, _counted })
    }

    /// Answers its one request. If that cannot be done, the stream just ends.
    pub async fn run(self, mut sender: FrameSender, mut receiver: FrameReceiver) -> Option<()> {
        let frame = timeout(limits::HELLO_PATIENCE, receiver.receive(REQUEST_BYTES)).await;
        match Request::decode(&frame.ok()?.ok()??).ok()? {
            Request::Holds(asked) => {
                let (peer, dossier, blobs) =
                    (self.peer.clone(), self.dossier, self.peer.blobs(self.dossier));
                // In the other order, a blob could be freed between the two looks.
                let holds =
                    move |id| peer.0.transfers.fetch(dossier, id).is_none() && blobs.contains(id);
                let look = move || Ok(asked.into_iter().map(|id| holds(id).into()).collect());
                sender.send(on_disk::<Vec<u8>>(look).await.ok()?).await.ok()
            }
            Request::Send { exhibit, first_segment } => {
                sender.set_priority(PRIORITY);
                let (id, blob) = self.open(exhibit).await?;
                let sending = async {
                    for segment in first_segment..id.segments() {
                        self.send(&blob, segment, &mut sender).await?;
                    }
                    let last = timeout(limits::EXHIBIT_LAST_WORD, receiver.receive(STORED.len()));
                    (last.await.ok()?.ok()?? == STORED).then_some(())
                };
                let stored = tokio::select! {
                    stored = sending => stored,
                    () = self.removal() => None,
                };
                if stored.is_none() && !self.is_for_member() {
                    // Megabytes may be queued, and they must not follow the removal.
                    sender.abort();
                    return None;
                }
                stored?;
                self.peer.note_holdings(self.dossier, self.remote, vec![(id, true)]).await;
                Some(())
            }
        }
    }

    /// The blob of an exhibit, if an edit that counts names it and it is here.
    async fn open(&self, exhibit: Digest) -> Option<(BlobId, Arc<Blob>)> {
        self.peer.await_mail(self.dossier).await;
        let look_up = move |open: &mut OpenDossier| open.dossier().now().exhibit(exhibit);
        let id = blob_id(&self.peer.with(self.dossier, look_up).await.ok()??.attachment);
        let blobs = self.peer.blobs(self.dossier);
        Some((id, Arc::new(on_disk(move || blobs.open(id)).await.ok()??)))
    }

    async fn send(&self, blob: &Arc<Blob>, segment: u32, sender: &mut FrameSender) -> Option<()> {
        let blob = blob.clone();
        let proven = on_disk(move || blob.prove(segment)).await;
        let proven = proven.inspect_err(|error| tracing::warn!(%error, "an exhibit was not sent"));
        self.is_for_member().then_some(())?;
        timeout(limits::EXHIBIT_STALL, sender.send(proven.ok()?)).await.ok()?.ok()
    }

    /// Resolves soon after the asker has ceased to be a member.
    async fn removal(&self) {
        while self.is_for_member() {
            sleep(limits::EXHIBIT_ACCESS_REVIEW).await;
        }
    }

    fn is_for_member(&self) -> bool {
        is_served(&self.peer, self.dossier, self.remote)
    }
}

/// Half a first copy lists people whose removal is in the other half, so it serves nobody.
fn is_served(peer: &Peer, dossier: OpId, remote: Key) -> bool {
    let summary = peer.state().summary(dossier);
    summary.is_some_and(|summary| summary.complete && summary.is_member(remote))
}
