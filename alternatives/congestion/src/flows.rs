//! Traffic on the emulated network: QUIC under some controller, and a call that never slows down.

use std::{
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use noq::{
    ClientConfig, Connection, Endpoint, ServerConfig, TransportConfig, rustls::RootCertStore,
};
use tideline_netem::{Host, Link, Network};
use tokio::{net::UdpSocket, time::interval};

use crate::controllers::Contender;

const LOOPBACK: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const PACKET_BYTES: usize = 1200;

/// A host that dials.
pub struct Caller {
    pub host: Host,
    endpoint: Endpoint,
}

impl Caller {
    pub fn join(network: &Network, link: Link) -> Result<Self> {
        let (host, endpoint) = (network.add_host(link)?, Endpoint::client(LOOPBACK)?);
        network.attach(host, endpoint.local_addr()?);
        Ok(Self { host, endpoint })
    }

    /// Connects to a new host on `link`. Returns our end, and theirs once it is made.
    pub async fn call(
        &self,
        network: &Network,
        link: Link,
        contender: &Contender,
    ) -> Result<(Connection, impl Future<Output = Result<Connection>> + use<>)> {
        let mut transport = TransportConfig::default();
        transport
            .congestion_controller_factory(contender.factory.clone())
            .stream_receive_window((3_u32 << 20).into())
            .initial_rtt(Duration::from_millis(100))
            .mtu_discovery_config(None);
        let transport = Arc::new(transport);

        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let certificate = rcgen::CertificateParams::new(["peer".into()])?.self_signed(&key)?;
        let mut theirs =
            ServerConfig::with_single_cert(vec![certificate.der().clone()], key.into())?;
        theirs.transport_config(transport.clone());
        let (host, listener) = (network.add_host(link)?, Endpoint::server(theirs, LOOPBACK)?);
        network.attach(host, listener.local_addr()?);
        let accepted =
            tokio::spawn(async move { Ok(listener.accept().await.context("closed")?.await?) });

        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let mut ours = ClientConfig::with_root_certificates(Arc::new(roots))?;
        ours.transport_config(transport);
        let connection = self.endpoint.connect_with(ours, host.public_address(), "peer")?.await?;
        Ok((connection, async { accepted.await? }))
    }
}

/// Sends so many bytes on a stream of their own.
pub async fn send(connection: &Connection, bytes: usize) -> Result<()> {
    let mut stream = connection.open_uni().await?;
    for start in (0..bytes).step_by(1 << 16) {
        stream.write_all(&vec![7; (bytes - start).min(1 << 16)]).await?;
    }
    Ok(stream.finish()?)
}

/// Reads a stream to its end, and counts its bytes as they come.
pub async fn receive(connection: &Connection, mut count: impl FnMut(usize)) -> Result<()> {
    let mut stream = connection.accept_uni().await?;
    while let Some(chunk) = stream.read_chunk(usize::MAX).await? {
        count(chunk.len());
    }
    Ok(())
}

/// Sends packets from one host to another at a steady rate, whatever becomes of them.
pub async fn stream(network: &Network, from: Host, to: Host, kbit: u64) -> Result<Infallible> {
    let socket = UdpSocket::bind(LOOPBACK).await?;
    network.attach(from, socket.local_addr()?);
    let mut ticks = interval(Duration::from_micros(PACKET_BYTES as u64 * 8000 / kbit));
    loop {
        ticks.tick().await;
        socket.send_to(&[0; PACKET_BYTES], to.public_address()).await?;
    }
}
