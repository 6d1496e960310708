//! Asking members which exhibits they hold.

use std::sync::Arc;

use rand::seq::SliceRandom;
use tideline_core::{Attachment, Key, OpId};
use tideline_net::{FrameReceiver, FrameSender, Motion};
use tideline_store::blobs::BlobId;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::{
    blob::blob_id,
    wire::{self, Holding, Request},
};
use crate::{Peer, limits, network::connections::Link};

/// A stream on which a request has been sent.
pub(super) struct Asked {
    pub sender: FrameSender,
    pub receiver: FrameReceiver,
    /// Whether a long answer is arriving.
    pub motion: Motion,
    pub link: Link,
    _counted: Arc<()>,
}

/// A search for the members who hold one blob. Dropping it ends its dials.
pub(super) struct Search {
    peer: Peer,
    dossier: OpId,
    blob: BlobId,
    questions: JoinSet<Option<Key>>,
    unasked: Vec<Key>,
    found: Vec<Key>,
    next_batch: Instant,
}

impl Search {
    /// Begins by asking the members who are connected, and those who are `likely` to hold it.
    pub fn among_likely(peer: &Peer, dossier: OpId, blob: BlobId, likely: &[Key]) -> Self {
        let mut search = Self {
            peer: peer.clone(),
            dossier,
            blob,
            questions: JoinSet::new(),
            unasked: Vec::new(),
            found: Vec::new(),
            next_batch: Instant::now() + limits::HOLDER_BATCH_PAUSE,
        };
        let first;
        (first, search.unasked) = peer.colleagues_at_hand(dossier, likely);
        search.unasked.shuffle(&mut rand::rng());
        first.into_iter().for_each(|key| search.ask(key));
        search
    }

    /// Leaves the other members unasked, where otherwise they are dialled in batches.
    pub fn and_no_others(mut self) -> Self {
        self.unasked.clear();
        self
    }

    /// The next member who says that they hold some of it, unless all have been asked. Cancel-safe.
    pub async fn next(&mut self) -> Option<Key> {
        loop {
            tokio::select! {
                biased;
                Some(answer) = self.questions.join_next() => {
                    if let Ok(Some(holder)) = answer {
                        self.found.push(holder);
                        return Some(holder);
                    }
                }
                () = sleep_until(self.next_batch), if !self.unasked.is_empty() => {
                    self.next_batch = Instant::now() + limits::HOLDER_BATCH_PAUSE;
                    let rest = self.unasked.len().saturating_sub(limits::HOLDER_BATCH);
                    self.unasked.split_off(rest).into_iter().for_each(|key| self.ask(key));
                }
                else => return None,
            }
        }
    }

    /// As [`Search::next`], but once all have answered it asks the connected members again. One may have
    /// come online since, or have fetched it.
    pub async fn next_or_newcomer(&mut self) -> Option<Key> {
        if let Some(holder) = self.next().await {
            return Some(holder);
        }
        let (mut connected, _) = self.peer.colleagues_at_hand(self.dossier, &[]);
        connected.retain(|key| !self.found.contains(key));
        connected.into_iter().for_each(|key| self.ask(key));
        self.next().await
    }

    fn ask(&mut self, key: Key) {
        let (peer, dossier, blob) = (self.peer.clone(), self.dossier, self.blob);
        self.questions.spawn(async move {
            (peer.ask_holdings(dossier, key, &[blob]).await? != [Holding::Nothing]).then_some(key)
        });
    }
}

impl Peer {
    /// Asks the members who are connected which of some attachments they hold, and remembers the
    /// answers for [`Peer::availability`]. Returns those who said just now that they hold them all.
    pub async fn survey_holders(&self, dossier: OpId, attachments: &[Attachment]) -> Vec<Key> {
        self.survey_holders_with(dossier, attachments, &[]).await
    }

    /// The same, with some `others` who are dialled for it.
    pub(super) async fn survey_holders_with(
        &self,
        dossier: OpId,
        attachments: &[Attachment],
        others: &[Key],
    ) -> Vec<Key> {
        let blobs: Arc<[BlobId]> = attachments.iter().map(blob_id).collect();
        let mut questions = JoinSet::new();
        for key in self.colleagues_at_hand(dossier, others).0 {
            let (peer, blobs) = (self.clone(), blobs.clone());
            questions.spawn(timeout(limits::HOLDER_SURVEY, async move {
                let mut holds_all = true;
                for some in blobs.chunks(limits::BLOBS_PER_QUESTION) {
                    let held = peer.ask_holdings(dossier, key, some).await?;
                    holds_all &= held.iter().all(|&it| it == Holding::Whole);
                }
                holds_all.then_some(key)
            }));
        }
        questions.join_all().await.into_iter().flatten().flatten().collect()
    }

    /// The other members: those who are connected or among `likely`, and then the rest.
    pub(super) fn colleagues_at_hand(&self, dossier: OpId, likely: &[Key]) -> (Vec<Key>, Vec<Key>) {
        let (connected, summary) = (self.connected(), self.state().summary(dossier));
        let members = summary.iter().flat_map(|summary| &summary.members);
        let others = members.copied().filter(|&key| key != self.key());
        others.partition(|key| connected.contains(key) || likely.contains(key))
    }

    /// How much of each of `blobs` a member says they hold, if they answer.
    async fn ask_holdings(
        &self,
        dossier: OpId,
        key: Key,
        blobs: &[BlobId],
    ) -> Option<Vec<Holding>> {
        let mut asked = self.ask_about_exhibits(dossier, key, Request::Holds(blobs.into())).await?;
        let answer = timeout(limits::HOLDER_PATIENCE, asked.receiver.receive(blobs.len())).await;
        let answer = answer.ok()?.ok()?.filter(|answer| answer.len() == blobs.len())?;
        let holdings = Vec::from_iter(answer.into_iter().map(Holding::decode));
        let held = blobs.iter().zip(&holdings).map(|(&blob, &it)| (blob, it == Holding::Whole));
        self.note_holdings(dossier, key, held.collect()).await;
        Some(holdings)
    }

    /// Sends a request to a member, who is dialled if need be. It names an exhibit, which may be news to
    /// someone whose removal waits at a hub, or has been forgotten here.
    pub(super) async fn ask_about_exhibits(
        &self,
        dossier: OpId,
        key: Key,
        request: Request,
    ) -> Option<Asked> {
        let _counted = self.count_stream(key);
        let (link, clearance) = tokio::join!(self.connect(key, None), self.clear(dossier));
        let (link, clearance) = (link.ok()?, clearance?);
        let asking = async {
            let (mut sender, mut receiver) = link.connection.open_stream().await.ok()?;
            let motion = Motion::default();
            receiver.report_to(&motion);
            clearance.lets_exhibits_reach(self, key).then_some(())?;
            sender.send(wire::header(dossier)).await.ok()?;
            sender.send(request.encode()).await.ok()?;
            Some(Asked { sender, receiver, motion, link: link.clone(), _counted })
        };
        timeout(limits::HOLDER_PATIENCE, asking).await.ok()?
    }
}
