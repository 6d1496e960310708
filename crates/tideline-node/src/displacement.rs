//! Noticing that a home has gone away from its path, as when its volume is closed.
//!
//! The store changes nothing from then on. But another process may have the same files by another mount,
//! and remove someone, so a peer must also stop sending what it has.

use tideline_store::{Error, Home};

use crate::{Peer, limits};

/// Resolves, with what to say, once `home` is no longer [in place](Home::require_in_place).
pub async fn await_displacement(home: &Home) -> Error {
    loop {
        tokio::time::sleep(limits::DISPLACEMENT_CHECK).await;
        if let Err(error) = home.require_in_place() {
            return error;
        }
    }
}

/// Shuts `peer` down if that happens.
pub(crate) async fn keep_watch(peer: Peer) {
    while !peer.state().is_shutting_down {
        match peer.home().require_in_place() {
            Ok(()) => tokio::time::sleep(limits::DISPLACEMENT_CHECK).await,
            Err(error) => {
                tracing::warn!(%error, "the peer stops");
                peer.shut_down().await;
                peer.home().release_if_displaced();
            }
        }
    }
}
