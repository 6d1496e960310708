//! Answering a member's requests about exhibits. Nobody else is told or sent anything.

use std::{collections::BTreeSet, sync::Arc};

use tideline_core::{Digest, Key, OpId};
use tideline_net::{FrameReceiver, FrameSender, Motion};
use tideline_store::blobs::{BlobId, Condition};
use tokio::time::{sleep, timeout};

use super::{
    blob::{Segments, blob_id, on_disk},
    wire::{self, Holding, LACKING, REQUEST_BYTES, Request, STORED},
};
use crate::{OpenDossier, Peer, limits, mail::Clearance};

/// Below that of every other stream, so that no edit waits behind a file.
const PRIORITY: i32 = -1;

/// A stream on which a member asks about exhibits.
pub(crate) struct Upload {
    peer: Peer,
    dossier: OpId,
    remote: Key,
    motion: Motion,
    _counted: Arc<()>,
}

impl Upload {
    /// Accepts a stream that begins with `frame`, if that is a member's header.
    pub async fn accept(peer: &Peer, remote: Key, frame: &[u8]) -> Option<Self> {
        let dossier = wire::decode_header(frame)?;
        let _counted = admits(peer, dossier, remote).await.then(|| peer.count_stream(remote))?;
        let has_room = Arc::strong_count(&_counted) <= limits::EXHIBIT_STREAMS_PER_PEER;
        has_room.then(|| Self {
            peer: peer.clone(),
            dossier,
            remote,
            motion: Motion::default(),
            _counted,
        })
    }

    /// Answers its one request. If that cannot be done, the stream just ends.
    pub async fn run(self, mut sender: FrameSender, mut receiver: FrameReceiver) -> Option<()> {
        let frame = timeout(limits::HELLO_PATIENCE, receiver.receive(REQUEST_BYTES)).await;
        match Request::decode(&frame.ok()?.ok()??).ok()? {
            Request::Holds(asked) => {
                let clearance = self.clear(self.dossier).await?;
                let (peer, dossier) = (self.peer.clone(), self.dossier);
                if !peer.predecessors(dossier).is_empty() {
                    self.inherit_listed(&asked).await?;
                }
                let look = move || {
                    asked.iter().for_each(|&id| peer.look_for_own(dossier, id));
                    Ok(asked.iter().map(|&id| holding(&peer, dossier, id) as u8).collect())
                };
                self.send(clearance, on_disk(look).await.ok()?, &mut sender).await
            }
            Request::Freed { blob, holders } => {
                self.peer.note_freeing(self.dossier, self.remote, blob, holders).await;
                sender.send(Vec::new()).await.ok()
            }
            Request::Prove { blob, challenge } => {
                // A proof is asked for only in order to free a copy, and word of that may never come.
                self.peer.note_holdings(self.dossier, self.remote, vec![(blob, false)]).await;
                let clearance = self.clear(self.dossier).await?;
                self.take_back(blob).await;
                let (peer, dossier) = (self.peer.clone(), self.dossier);
                let open = move || match holding(&peer, dossier, blob) {
                    Holding::Whole => peer.blobs(dossier).open(blob),
                    Holding::Nothing | Holding::Part => Ok(None),
                };
                let segments = Segments::of(on_disk(open).await.ok()??);
                for segment in 0..blob.segments() {
                    self.send(
                        clearance,
                        segments.respond(segment, challenge).await.ok()??,
                        &mut sender,
                    )
                    .await?;
                }
                Some(())
            }
            Request::Send { exhibit, segments: wanted } => {
                sender.set_priority(PRIORITY);
                sender.report_to(&self.motion);
                let clearance = self.clear(self.dossier).await?;
                let (id, segments) = self.open(exhibit).await?;
                wanted.iter().all(|run| run.end <= id.segments()).then_some(())?;
                let sending = async {
                    for segment in wanted.into_iter().flatten() {
                        let proven = segments.get(segment).await;
                        let proven = proven
                            .inspect_err(|error| tracing::warn!(%error, "an exhibit was not sent"));
                        self.send(clearance, proven.ok()?.unwrap_or(LACKING.into()), &mut sender)
                            .await?;
                    }
                    let last = receiver.receive(STORED.len());
                    let last = self.motion.unless_stalled(limits::EXHIBIT_LAST_WORD, last);
                    (last.await?.ok()?? == STORED).then_some(())
                };
                let stored = tokio::select! {
                    stored = sending => stored,
                    () = self.removal(clearance) => None,
                };
                if stored.is_none() && !self.is_served(clearance) {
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

    /// What is here of an exhibit, if any edit names it. One that is excluded may show in a past version.
    async fn open(&self, exhibit: Digest) -> Option<(BlobId, Segments)> {
        let copy = |open: &mut OpenDossier| open.dossier().clone();
        let copy = self.peer.with(self.dossier, copy).await.ok()?;
        let look_up = move || {
            let listed = copy.now().exhibit(exhibit).map(|it| it.attachment);
            Ok(listed.or_else(|| copy.attachments().find(|it| it.id() == exhibit)))
        };
        let id = blob_id(&on_disk(look_up).await.ok()??);
        Some((id, Segments::open(&self.peer, self.dossier, id).await.ok()??))
    }

    /// Has a dossier that was made by a move share the old one's files of those blobs that it lists.
    async fn inherit_listed(&self, asked: &[BlobId]) -> Option<()> {
        let (peer, dossier) = (self.peer.clone(), self.dossier);
        let copy = peer.with(dossier, |open| open.dossier().clone()).await.ok()?;
        let asked = BTreeSet::from_iter(asked.iter().copied());
        let inherit = move || {
            let listed = copy.now().exhibits().into_iter().map(|it| blob_id(&it.attachment));
            listed.filter(|id| asked.contains(id)).for_each(|id| _ = peer.look_for(dossier, id));
            Ok(())
        };
        on_disk(inherit).await.ok()
    }

    /// Has this dossier share a blob that is here only for a later one, to which the asker also belongs.
    /// The asker could have fetched it there and offered it here, and an honest one asks for a proof only
    /// of a file that she does offer here. Any other request could be drawn out by listing the blob's hash.
    async fn take_back(&self, blob: BlobId) {
        let (peer, old) = (&self.peer, self.dossier);
        for new in peer.successors(old) {
            if admits(peer, new, self.remote).await && self.clear(new).await.is_some() {
                let peer = peer.clone();
                let share = move || match holding(&peer, new, blob) {
                    Holding::Whole => peer.share(new, old, blob),
                    Holding::Nothing | Holding::Part => Ok(()),
                };
                _ = on_disk(share).await;
            }
        }
    }

    /// A clearance, if the asker is still to be served once a dossier's hubs have been heard.
    async fn clear(&self, dossier: OpId) -> Option<Clearance> {
        self.peer.clear(dossier).await.filter(|&it| self.is_served(it))
    }

    async fn send(
        &self,
        clearance: Clearance,
        frame: Vec<u8>,
        sender: &mut FrameSender,
    ) -> Option<()> {
        self.is_served(clearance).then_some(())?;
        self.motion.unless_stalled(limits::EXHIBIT_STALL, sender.send(frame)).await?.ok()
    }

    /// Resolves soon after the asker has ceased to be a member.
    async fn removal(&self, clearance: Clearance) {
        while self.is_served(clearance) {
            sleep(limits::EXHIBIT_ACCESS_REVIEW).await;
        }
    }

    fn is_served(&self, clearance: Clearance) -> bool {
        clearance.lets_exhibits_reach(&self.peer, self.remote)
    }
}

fn holding(peer: &Peer, dossier: OpId, id: BlobId) -> Holding {
    // In the other order, a blob could be freed between the two looks.
    let is_in_use = peer.0.transfers.is_in_use(id);
    match peer.blobs(dossier).condition(id) {
        Condition::Absent => Holding::Nothing,
        Condition::Whole if !is_in_use => Holding::Whole,
        _ => Holding::Part,
    }
}

/// Whether a dossier hears `remote`. One that was not closed properly has no summary until it has been
/// loaded. Nor does one that was moved know until then whom the old dossier has removed.
async fn admits(peer: &Peer, dossier: OpId, remote: Key) -> bool {
    let summary = peer.state().summary(dossier);
    let must_load = summary.is_none_or(|summary| summary.moved_from.is_some());
    (!must_load || peer.with(dossier, |_| {}).await.is_ok()) && is_member(peer, dossier, remote)
}

/// Half a first copy lists people whose removal is in the other half, so it believes in nobody.
fn is_member(peer: &Peer, dossier: OpId, remote: Key) -> bool {
    let summary = peer.state().summary(dossier);
    summary.is_some_and(|summary| summary.complete && summary.is_member(remote))
}
