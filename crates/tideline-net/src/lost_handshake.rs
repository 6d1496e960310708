//! Giving up a dial whose last handshake packet was lost, since dialling again is quicker.
//!
//! Until that packet comes, the listener must discard all that follows it. QUIC sends it again only
//! after three round trips or more, and takes two more to find that the whole first flight is lost.
//! On a satellite link that is four seconds, against two for noticing and starting afresh.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use tokio::time::sleep;

use crate::{Connection, limits};

/// Watches an endpoint's dials. Clones share the limit on how often one is given up.
#[derive(Clone, Debug, Default)]
pub(crate) struct HandshakeWatch {
    gave_up_at: Arc<Mutex<Option<Instant>>>,
}

impl HandshakeWatch {
    /// Closes a new connection to a distant peer, if that shows no sign of having completed it.
    pub fn watch(&self, connection: &Connection) {
        // The way through a hub is over TCP, and loses nothing.
        let round_trip = connection.remote_address().and(connection.round_trip());
        let Some(patience) = round_trip.and_then(limits::confirmation_patience) else { return };
        let (watch, handle) = (self.clone(), connection.quic.weak_handle());
        tokio::spawn(async move {
            sleep(patience).await;
            let Some(quic) = handle.upgrade() else { return };
            let heard = quic.stats().frame_rx;
            if heard.handshake_done == 0 && heard.path_acks == 0 && watch.take_turn() {
                quic.close("the handshake was not confirmed");
            }
        });
    }

    fn take_turn(&self) -> bool {
        let Ok(mut last) = self.gave_up_at.lock() else { return false };
        let has_rested = last.is_none_or(|at| at.elapsed() >= limits::GIVE_UP_REST);
        if has_rested {
            *last = Some(Instant::now());
        }
        has_rested
    }
}
