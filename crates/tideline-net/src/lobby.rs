//! Where strangers wait, from their first packet until they are admitted.
//!
//! A full lobby does not turn newcomers away, or whoever filled it would lock everyone else out.
//! It pushes out the oldest stranger of the source that holds the most places.

use std::{collections::HashMap, net::SocketAddr, sync::Arc};

use iroh::endpoint::Incoming;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::{Connection, connection::socket_address, limits};

/// Shakes hands with everyone who dials, side by side, until the endpoint closes.
pub(crate) async fn run(endpoint: iroh::Endpoint, arrivals: mpsc::Sender<Connection>) {
    let mut lobby = Lobby::default();
    while let Some(incoming) = endpoint.accept().await {
        if lobby.occupancy() >= limits::LOBBY_CROWDED && !incoming.remote_addr_validated() {
            // Refused only for a packet that already answers a retry, which is then dropped.
            incoming.retry().ok();
            continue;
        }
        let eviction = lobby.enter(socket_address(&incoming.remote_addr().into()));
        tokio::spawn(attend(incoming, eviction, arrivals.clone()));
    }
}

/// Holds one stranger's place, which is given up by dropping `eviction`.
async fn attend(incoming: Incoming, mut eviction: Eviction, arrivals: mpsc::Sender<Connection>) {
    let quic = tokio::select! {
        _ = &mut eviction => return,
        handshake = incoming => match handshake {
            Ok(quic) => quic,
            Err(error) => return tracing::debug!(%error, "a handshake failed"),
        },
    };
    let handle = quic.weak_handle();
    let closed = handle.closed();
    let admitted = Arc::new(Notify::new());
    let admission = async {
        if arrivals.send(Connection::new(quic, admitted.clone())).await.is_ok() {
            admitted.notified().await;
        }
    };
    tokio::select! {
        biased;
        () = admission => {}
        _ = closed => {}
        _ = eviction => {
            if let Some(quic) = handle.upgrade() {
                quic.close(0_u32.into(), b"too many strangers");
            }
        }
    }
}

/// Resolves when the stranger's place has been taken away.
type Eviction = oneshot::Receiver<()>;

struct Place {
    /// `None` for the relay, whose clients count as one source.
    source: Option<SocketAddr>,
    held: oneshot::Sender<()>,
}

/// The places, oldest first.
#[derive(Default)]
struct Lobby {
    places: Vec<Place>,
}

impl Lobby {
    fn occupancy(&mut self) -> usize {
        self.places.retain(|place| !place.held.is_closed());
        self.places.len()
    }

    fn enter(&mut self, source: Option<SocketAddr>) -> Eviction {
        if self.occupancy() >= limits::LOBBY_PLACES {
            self.evict_the_greediest();
        }
        let (held, eviction) = oneshot::channel();
        self.places.push(Place { source, held });
        eviction
    }

    /// Ports cost an attacker nothing, so hosts are compared first, and then sockets within a host.
    fn evict_the_greediest(&mut self) {
        let host = |place: &Place| place.source.map(|source| source.ip());
        let mut by_host = HashMap::<_, usize>::new();
        let mut by_socket = HashMap::<_, usize>::new();
        for place in &self.places {
            *by_host.entry(host(place)).or_default() += 1;
            *by_socket.entry(place.source).or_default() += 1;
        }
        let greed = |place: &Place| (by_host[&host(place)], by_socket[&place.source]);
        let oldest_last = self.places.iter().enumerate().rev();
        if let Some((index, _)) = oldest_last.max_by_key(|(_, place)| greed(place)) {
            self.places.remove(index);
        }
    }
}
