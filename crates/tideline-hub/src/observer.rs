//! The hub's UDP port: QUIC address discovery, which tells a peer where its packets seem to come
//! from. With that, two peers can punch holes in their routers.
//!
//! The protocol has no place for a password. So only hosts that have a client on the relay are
//! answered, and each may hold only a few connections for each such client.

use std::{collections::HashMap, io, net::UdpSocket, sync::Arc};

use iroh_relay::quic::ALPN_QUIC_ADDR_DISC;
use noq::{Endpoint, TokioRuntime, TransportConfig, VarInt, crypto::rustls::QuicServerConfig};
use tokio::task::JoinSet;

use crate::{limits, metrics::Metrics, sockets::Host};

pub(crate) fn open(socket: UdpSocket, mut tls: rustls::ServerConfig) -> io::Result<Endpoint> {
    tls.alpn_protocols = vec![ALPN_QUIC_ADDR_DISC.into()];
    let mut transport = TransportConfig::default();
    transport
        .send_observed_address_reports(true)
        .max_concurrent_bidi_streams(0_u8.into())
        .max_concurrent_uni_streams(0_u8.into())
        .datagram_receive_buffer_size(None)
        .mtu_discovery_config(None)
        .max_idle_timeout(Some(VarInt::from_u32(limits::OBSERVED_SILENCE_MS).into()));
    let crypto = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = noq::ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(Arc::new(transport));
    Endpoint::new(Default::default(), Some(config), socket, Arc::new(TokioRuntime))
}

/// Answers until the endpoint is closed. The report is part of QUIC, so a connection need only last.
pub(crate) async fn serve(endpoint: Endpoint, metrics: Arc<Metrics>) {
    let (mut held_by, mut connections) = (HashMap::<Host, usize>::new(), JoinSet::new());
    while let Some(incoming) = endpoint.accept().await {
        while let Some(Ok(host)) = connections.try_join_next() {
            if let Some(count) = held_by.remove(&host).filter(|&count| count > 1) {
                held_by.insert(host, count - 1);
            }
        }
        let host = Host::of(incoming.remote_address());
        let held = held_by.get(&host).copied().unwrap_or(0);
        if held >= limits::OBSERVED_PER_CLIENT * metrics.clients.count_at(host) {
            incoming.ignore();
            continue;
        }
        held_by.insert(host, held + 1);
        let metrics = metrics.clone();
        connections.spawn(async move {
            if let Ok(connection) = incoming.await {
                metrics.addresses_told.inc();
                connection.closed().await;
            }
            host
        });
    }
}
