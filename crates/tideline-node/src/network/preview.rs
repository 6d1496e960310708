//! Asking for a dossier's [`Preview`] in a dial, and answering that. It saves a returning laptop half
//! a round trip, and its colleague can load the dossier while the handshake is under way.

use std::time::SystemTime;

use tideline_core::{
    Digest, Key, Malformed, OpId,
    codec::{Put, Reader},
};
use tideline_net::{Endpoint, Question};
use tideline_sync::Preview;
use tokio::task::spawn_blocking;

use super::{connections::Link, replays::Replays};
use crate::{Peer, dossier::worker::Worker};

/// What a caller asks.
pub(super) struct PreviewRequest {
    pub dossier: OpId,
    /// The digest in the caller's summary. A closed dossier that agrees with it stays closed.
    digest: Digest,
}

impl PreviewRequest {
    /// There is none unless we have a sound copy, and take `key` for a member.
    pub fn new(peer: &Peer, dossier: OpId, key: Key) -> Option<Self> {
        let summary = peer.state().summary(dossier).filter(|summary| summary.is_member(key))?;
        Some(Self { dossier, digest: summary.hello.digest? })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put(&self.dossier.0);
        out.put(&self.digest.0);
        out
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(bytes);
        let request =
            Self { dossier: OpId::decode(&mut from)?, digest: Digest::decode(&mut from)? };
        from.finish().map(|()| request)
    }
}

/// Answers members' requests until the endpoint closes.
pub(super) async fn answer_requests(peer: Peer, endpoint: Endpoint) {
    let mut replays = Replays::recall(peer.home().records(), SystemTime::now());
    while let Some(question) = endpoint.next_question().await {
        let Some(request) = members_request(&peer, &question) else { continue };
        let (caller, asked_at) = (Key(question.caller), question.asked_at);
        let now = SystemTime::now();
        let may_block = replays.may_block(asked_at, now);
        let check = move || (replays.is_new(caller, asked_at, now), replays);
        let checked = if may_block { spawn_blocking(check).await } else { Ok(check()) };
        let Ok((is_new, checked)) = checked else { return };
        replays = checked;
        if is_new && may_have_news(&peer, &request) {
            tokio::spawn(answer(peer.clone(), request.dossier, question));
        }
    }
}

/// What is asked, if the question is a member's.
fn members_request(peer: &Peer, question: &Question) -> Option<PreviewRequest> {
    let request = PreviewRequest::decode(&question.bytes).ok()?;
    let (state, caller) = (peer.state(), Key(question.caller));
    let is_member = state.summary(request.dossier)?.is_member(caller);
    (is_member && !state.turned_away.contains(&caller)).then_some(request)
}

fn may_have_news(peer: &Peer, request: &PreviewRequest) -> bool {
    peer.state().dossiers.get(&request.dossier).is_some_and(|slot| {
        slot.dormant().is_none_or(|summary| summary.hello.digest != Some(request.digest))
    })
}

async fn answer(peer: Peer, dossier: OpId, question: Question) {
    peer.note_contact();
    let Ok(worker) = peer.background_worker(dossier).await else { return };
    let Some(clearance) = peer.clear(dossier).await else { return };
    worker.post(move |open| {
        if let Some(preview) = clearance.preview(open, Key(question.caller)) {
            question.answer(&preview.encode());
        }
    });
}

/// Waits for the preview that a link was dialled for, and hands it to the session.
pub(super) async fn receive(link: &Link, dossier: OpId, worker: &Worker) -> Option<()> {
    link.previewed.filter(|&previewed| previewed == dossier)?;
    let preview = Preview::decode(&link.connection.answer().await?).ok()?;
    let remote = Key(link.connection.remote_key());
    worker.post(move |open| open.replica.handle_preview(remote, &preview, open.peer.now()));
    Some(())
}
