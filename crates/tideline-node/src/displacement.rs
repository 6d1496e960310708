//! Noticing that a home has gone away from its path, as when its volume is closed.
//!
//! The store changes nothing from then on. But another process may have the same files by another mount,
//! and remove someone, so a peer must also stop sending what it has. It looks at each beat, and before
//! each write and each stream.

use tideline_net::beat;
use tideline_store::{Error, Home};

use crate::Peer;

/// Resolves, with what to say, once `home` is no longer [in place](Home::require_in_place).
pub async fn await_displacement(home: &Home) -> Error {
    loop {
        beat(1).await;
        if let Err(error) = home.require_in_place() {
            return error;
        }
    }
}

/// Shuts `peer` down if that happens.
pub(crate) async fn keep_watch(peer: Peer) {
    while !peer.state().is_shutting_down {
        match peer.home().require_in_place() {
            Ok(()) => _ = beat(1).await,
            Err(error) => {
                tracing::warn!(%error, "the peer stops");
                peer.shut_down().await;
                peer.home().release_if_displaced();
            }
        }
    }
}
