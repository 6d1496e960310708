//! Reading the first frame of a stream that a peer opened, and turning strangers away without
//! troubling, or loading, any dossier.

use tideline_core::Key;
use tideline_net::FrameReceiver;
use tideline_sync::{
    Hello, is_genuine_chain,
    limits::{HELLO_BYTES, LONG_HELLO_BYTES},
};

use crate::{Peer, limits};

/// The first frame. A long one is read to its end only if it begins with a real chain of grants.
pub(super) async fn first_frame(peer: &Peer, receiver: &mut FrameReceiver) -> Option<Vec<u8>> {
    if let Some(beginning) = receiver.peek_if_longer(HELLO_BYTES).await.ok()? {
        let hello = Hello::decode_beginning(beginning).ok()?;
        let is_here = peer.state().dossiers.contains_key(&hello.dossier);
        if !is_here || !has_genuine_chain(&hello, None).await {
            return Some(Vec::new());
        }
    }
    receiver.receive(LONG_HELLO_BYTES).await.ok()?
}

pub(super) async fn is_heard(peer: &Peer, remote: Key, hello: &Hello) -> bool {
    let Some(summary) = peer.state().dossiers.get(&hello.dossier).map(|slot| slot.summary.clone())
    else {
        return false;
    };
    if summary.as_ref().is_some_and(|summary| summary.names(remote))
        || has_genuine_chain(hello, Some(remote)).await
    {
        return true;
    }
    summary.is_none()
        && peer.with(hello.dossier, move |open| open.summary().names(remote)).await.unwrap_or(false)
}

async fn has_genuine_chain(hello: &Hello, who: Option<Key>) -> bool {
    if hello.credentials.len() <= limits::LIGHT_CHAIN {
        return is_genuine_chain(hello.dossier, &hello.credentials, who);
    }
    let Hello { dossier, credentials, .. } = hello.clone();
    let check = move || is_genuine_chain(dossier, &credentials, who);
    tokio::task::spawn_blocking(check).await.unwrap_or(false)
}
