//! Asking the router to forward a port, by PCP, NAT-PMP or UPnP, so that this peer can be dialled.
//!
//! iroh can do this itself, but only with a Cargo feature that turns it on for every endpoint which
//! does not opt out, and it asks again after a change of network only if it has a relay.

use std::{net::SocketAddr, num::NonZeroU16};

use tokio::{sync::broadcast, time::timeout};

use crate::{Change, limits};

/// Keeps `quic`'s IPv4 port forwarded on each network that this machine joins, and the forwarded
/// address among those that it offers. It ends when `quic` has closed.
pub(crate) async fn keep_forwarded(quic: iroh::Endpoint, mut changes: broadcast::Receiver<Change>) {
    let socket = quic.bound_sockets().into_iter().find(SocketAddr::is_ipv4);
    let Some(port) = socket.and_then(|socket| NonZeroU16::new(socket.port())) else { return };
    let mut offered = None;
    loop {
        // A client remembers what it has found out about its router, so each network gets a new one.
        let client = portmapper::Client::default();
        tokio::select! {
            () = ask_router(&client, &quic, port, &mut offered) => {}
            () = end_of_use(&client, &mut changes) => {}
            () = quic.closed() => return give_back(client).await,
        }
        replace(&quic, &mut offered, None).await;
        give_back(client).await;
    }
}

/// Waits for a new network. A further address is no reason to give up a port that is forwarded.
async fn end_of_use(client: &portmapper::Client, changes: &mut broadcast::Receiver<Change>) {
    while Change::next_network(changes).await == Change::NewAddress && is_forwarded(client) {}
}

fn is_forwarded(client: &portmapper::Client) -> bool {
    client.watch_external_address().borrow().is_some()
}

/// Ends the lease, which would otherwise leave the laptop open for two hours. The client does not
/// report that, but it takes requests in order, so the answer to a probe comes after it.
async fn give_back(client: portmapper::Client) {
    if is_forwarded(&client) {
        client.deactivate();
        _ = timeout(limits::PORT_MAPPING_RELEASE, client.probe()).await;
    }
}

async fn ask_router(
    client: &portmapper::Client,
    quic: &iroh::Endpoint,
    port: NonZeroU16,
    offered: &mut Option<SocketAddr>,
) {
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
