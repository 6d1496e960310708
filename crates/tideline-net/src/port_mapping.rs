//! Asking the router to forward a port, by PCP, NAT-PMP or UPnP, so that this peer can be dialled.
//!
//! iroh can do this itself, but only with a Cargo feature that turns it on for every endpoint which
//! does not opt out, and it asks again after a change of network only if it has a relay.

use std::{net::SocketAddr, num::NonZeroU16};

use tokio::{sync::broadcast, time::timeout};

use crate::{Change, limits};

/// Keeps `quic`'s IPv4 port forwarded on each network that this machine joins, and the forwarded
/// address among those that it offers.
pub(crate) async fn keep_forwarded(quic: iroh::Endpoint, mut changes: broadcast::Receiver<Change>) {
    let socket = quic.bound_sockets().into_iter().find(SocketAddr::is_ipv4);
    let Some(port) = socket.and_then(|socket| NonZeroU16::new(socket.port())) else { return };
    let mut offered = None;
    loop {
        tokio::select! {
            () = ask_router(&quic, port, &mut offered) => {}
            () = Change::next_network(&mut changes) => {}
        }
        replace(&quic, &mut offered, None).await;
    }
}

/// A client remembers what it has found out about its router, so each network gets a new one.
async fn ask_router(quic: &iroh::Endpoint, port: NonZeroU16, offered: &mut Option<SocketAddr>) {
    let client = portmapper::Client::default();
    let mut mapped = client.watch_external_address();
    let mut pause = limits::PORT_MAPPING_RETRY_SHORTEST;
    loop {
        if offered.is_none() {
            // The client uses whichever protocol the probe finds the router to speak.
            let protocols = client.probe().await;
            tracing::debug!(?protocols, "asked the router whether it forwards ports");
            client.update_local_port(port);
        }
        if let Ok(Err(_client_has_ended)) = timeout(pause, mapped.changed()).await {
            return std::future::pending().await;
        }
        pause = (2 * pause).min(limits::PORT_MAPPING_RETRY_LONGEST);
        let address = mapped.borrow_and_update().map(SocketAddr::V4);
        replace(quic, offered, address).await;
    }
}

async fn replace(quic: &iroh::Endpoint, offered: &mut Option<SocketAddr>, new: Option<SocketAddr>) {
    if *offered == new {
        return;
    }
    if let Some(old) = std::mem::replace(offered, new) {
        quic.remove_external_addr(&old).await;
    }
    if let Some(new) = new {
        quic.add_external_addr(new).await;
    }
}
