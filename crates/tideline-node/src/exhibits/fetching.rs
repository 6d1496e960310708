//! Fetching an exhibit. A holder who lies, stalls or leaves costs only time: the next one goes on from
//! the last segment that was verified.

use std::{collections::VecDeque, future::pending, sync::atomic::Ordering};

use tideline_core::{Exhibit, Key, OpId};
use tideline_store::blobs::{Download, PROVEN_SEGMENT_BYTES};
use tokio::time::{sleep, timeout};

use super::{
    blob::{blob_id, on_disk},
    search::{Asked, Search},
    wire::{Request, STORED},
};
use crate::{Error, OpenDossier, Peer, limits};

/// How widely a holder is sought.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effort {
    /// Among the members who are connected, and those known to hold it.
    Nearby,
    Everyone,
}

/// The holders of one exhibit, and the one from whom it is coming.
struct Sources<'a> {
    peer: &'a Peer,
    dossier: OpId,
    exhibit: &'a Exhibit,
    search: Search,
    /// Those who have sent something and then been slow or cut off. They are tried after the rest.
    fallbacks: VecDeque<Key>,
    current: Option<Source>,
}

struct Source {
    holder: Key,
    stream: Asked,
    /// Whether a segment has come on this stream.
    has_sent: bool,
}

impl Peer {
    /// Fetches an exhibit, unless it is here. When this returns, all of it is verified and durable. If
    /// it fails or is dropped, what has come is kept for the next call.
    pub async fn fetch_exhibit(&self, dossier: OpId, exhibit: &Exhibit) -> Result<(), Error> {
        self.fetch_with(Effort::Everyone, dossier, exhibit).await
    }

    pub(super) async fn fetch_with(
        &self,
        effort: Effort,
        dossier: OpId,
        exhibit: &Exhibit,
    ) -> Result<(), Error> {
        let (blobs, id) = (self.blobs(dossier), blob_id(&exhibit.attachment));
        let fetch = self.0.transfers.join_fetch(dossier, id);
        let _turn = fetch.turn.lock().await;
        if blobs.contains(id) {
            return Ok(());
        }
        let _place = self.0.transfers.downloads.acquire().await;
        let mut sources = Sources::seek(self, effort, dossier, exhibit).await?;
        let mut download = on_disk(move || blobs.download(id)).await?;
        while let Some(segment) = download.next_segment() {
            fetch.received_bytes.store(download.received_bytes(), Ordering::Relaxed);
            let proven = sources.receive(segment).await.ok_or(Error::NoHolder)?;
            let is_true;
            (download, is_true) = write(download, proven).await?;
            if !is_true {
                sources.current = None;
            }
        }
        on_disk(move || download.finish()).await?;
        if let Some(Source { stream: Asked { mut sender, .. }, .. }) = sources.current {
            let telling = async { sender.send(STORED).await.and(sender.finish().await) };
            _ = timeout(limits::HOLDER_SURVEY, telling).await;
        }
        Ok(())
    }
}

/// Writes a segment, and says whether it was the true one.
async fn write(mut download: Download, proven: Vec<u8>) -> Result<(Download, bool), Error> {
    on_disk(move || match download.receive(&proven) {
        Err(tideline_store::Error::FalseSegment) => Ok((download, false)),
        written => written.map(|()| (download, true)),
    })
    .await
}

impl<'a> Sources<'a> {
    async fn seek(
        peer: &'a Peer,
        effort: Effort,
        dossier: OpId,
        exhibit: &'a Exhibit,
    ) -> Result<Self, Error> {
        let known = peer.availability(dossier, vec![exhibit.attachment]).await?;
        let mut likely = Vec::from_iter(known.into_iter().flat_map(|it| it.holders));
        if effort == Effort::Everyone {
            let id = exhibit.id;
            let attacher = move |open: &mut OpenDossier| {
                let dossier = open.dossier();
                dossier.now().exhibit(id).map(|it| dossier.graph().author(it.attached))
            };
            likely.extend(peer.with(dossier, attacher).await?);
        }
        let search = Search::among_likely(peer, dossier, blob_id(&exhibit.attachment), &likely);
        let search = if effort == Effort::Nearby { search.and_no_others() } else { search };
        Ok(Self { peer, dossier, exhibit, search, fallbacks: VecDeque::new(), current: None })
    }

    /// What some holder says is this segment, unless there is nobody left to ask.
    async fn receive(&mut self, segment: u32) -> Option<Vec<u8>> {
        loop {
            let Some(source) = &mut self.current else {
                let holder = self.next_holder().await?;
                self.turn_to(holder, segment).await;
                continue;
            };
            let frame = source.stream.receiver.receive(PROVEN_SEGMENT_BYTES);
            let another = async {
                sleep(limits::SLOW_SEGMENT).await;
                let Some(another) = self.search.next().await else { return pending().await };
                another
            };
            tokio::select! {
                frame = timeout(limits::EXHIBIT_STALL, frame) => match frame {
                    Ok(Ok(Some(frame))) if !frame.is_empty() => {
                        source.has_sent = true;
                        return Some(frame);
                    }
                    _ => {
                        self.fallbacks.extend(source.has_sent.then_some(source.holder));
                        self.current = None;
                    }
                },
                another = another => {
                    self.fallbacks.push_back(source.holder);
                    self.turn_to(another, segment).await;
                }
            }
        }
    }

    async fn next_holder(&mut self) -> Option<Key> {
        if self.fallbacks.is_empty() {
            return self.search.next().await;
        }
        let found = timeout(limits::HOLDER_BATCH_PAUSE, self.search.next()).await;
        found.ok().flatten().or_else(|| self.fallbacks.pop_front())
    }

    async fn turn_to(&mut self, holder: Key, first_segment: u32) {
        self.current = None;
        let request = Request::Send { exhibit: self.exhibit.id, first_segment };
        let stream = self.peer.ask_about_exhibits(self.dossier, holder, request).await;
        self.current = stream.map(|stream| Source { holder, stream, has_sent: false });
    }
}
