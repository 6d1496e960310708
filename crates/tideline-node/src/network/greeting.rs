//! Reading the first frame of a stream that a peer opened, and turning strangers away without
//! troubling, or loading, any dossier.

use tideline_core::{Key, Malformed, OpId};
use tideline_net::FrameReceiver;
use tideline_sync::{
    Hello, is_genuine_chain,
    limits::{HELLO_BYTES, LONG_HELLO_BYTES},
};
use tokio::sync::Mutex;

use crate::{Peer, limits};

/// The first frame. A long one is read to its end only if it begins with a real chain of grants.
pub(super) async fn first_frame(peer: &Peer, receiver: &mut FrameReceiver) -> Option<Vec<u8>> {
    if let Some(beginning) = receiver.peek_if_longer(HELLO_BYTES).await.ok()? {
        let dossier = Hello::decode_beginning(beginning).ok()?.dossier;
        let is_here = peer.state().dossiers.contains_key(&dossier);
        if !is_here || !has_genuine_chain(beginning, Hello::decode_beginning, None).await {
            return Some(Vec::new());
        }
    }
    receiver.receive(LONG_HELLO_BYTES).await.ok()?
}

/// The dossier that a hello is about, if the peer is to be heard there.
pub(super) async fn heard_about(peer: &Peer, remote: Key, hello: &[u8]) -> Option<OpId> {
    let dossier = Hello::decode(hello).ok()?.dossier;
    let summary = peer.state().dossiers.get(&dossier)?.summary.clone();
    let is_heard = summary.as_ref().is_some_and(|summary| summary.names(remote))
        || has_genuine_chain(hello, Hello::decode, Some(remote)).await
        || summary.is_none()
            && peer.with(dossier, move |open| open.summary().names(remote)).await.ok()?;
    is_heard.then_some(dossier)
}

/// Runs the check of a long chain of grants, one at a time for the whole process. Anyone who was ever an
/// admin can send such chains far faster than they are checked, and a check cannot be called off. So
/// they wait as mere frames, which are charged to their connections and go when those do.
pub(crate) async fn check_long_chain<T: Send + 'static>(
    frame: &[u8],
    check: impl FnOnce(&[u8]) -> T + Send + 'static,
) -> Option<T> {
    static TURN: Mutex<()> = Mutex::const_new(());
    let (turn, frame) = (TURN.lock().await, frame.to_vec());
    let checked = tokio::task::spawn_blocking(move || (check(&frame), turn));
    Some(checked.await.ok()?.0)
}

async fn has_genuine_chain(
    frame: &[u8],
    decode: fn(&[u8]) -> Result<Hello, Malformed>,
    who: Option<Key>,
) -> bool {
    let check = move |frame: &[u8]| {
        decode(frame).is_ok_and(|hello| is_genuine_chain(hello.dossier, &hello.credentials, who))
    };
    match decode(frame).map(|hello| hello.credentials.len()) {
        Ok(0..=limits::LIGHT_CHAIN) => check(frame),
        Ok(_) => check_long_chain(frame, check).await == Some(true),
        Err(_) => false,
    }
}
