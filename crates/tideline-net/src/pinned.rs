//! A UDP socket on which iroh cannot look for a better route.
//!
//! On sockets of its own, iroh tells every peer its local addresses and moves to the fastest pair,
//! and this cannot be switched off. A peer that advertises an address wants to be reached there
//! and nowhere else. So iroh gets no IP socket at all, but this "custom transport", whose addresses
//! it treats as opaque. The packets are ordinary QUIC, so pinned and unpinned peers work together.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    num::NonZeroUsize,
    sync::Arc,
    task::{Context, Poll, ready},
};

use iroh::endpoint::transports::{CustomTransport, Transmit};
use iroh_base::CustomAddr;
use noq_udp::{RecvMeta, UdpSocketState};
use tokio::{io::Interest, net::UdpSocket};

use crate::{
    aliases::{self, Remote},
    custom_transport::{self, Buffers, Inlet, Outlet},
    limits,
};

/// The most that the kernel hands over in one read, when it joins datagrams together.
const BATCH_BYTES: usize = 64 * 1024;

/// A bound socket. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct PinnedSocket {
    socket: Arc<UdpSocket>,
    offload: Arc<UdpSocketState>,
}

impl PinnedSocket {
    pub(crate) async fn open(listen: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(listen).await?;
        let offload = UdpSocketState::new((&socket).into())?;
        // A system that refuses larger buffers is slower under load, but works.
        offload.set_recv_buffer_size((&socket).into(), limits::SOCKET_BUFFER_BYTES).ok();
        offload.set_send_buffer_size((&socket).into(), limits::SOCKET_BUFFER_BYTES).ok();
        Ok(Self { socket: Arc::new(socket), offload: Arc::new(offload) })
    }

    pub(crate) fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The socket as iroh sees it, given its [own address](Self::local_address).
    pub(crate) fn into_transport(self, address: SocketAddr) -> Arc<dyn CustomTransport> {
        let (batch, meta) = (vec![0; BATCH_BYTES], RecvMeta::default());
        let is_on_every_address = address.ip().is_unspecified();
        let reader =
            Reader { pinned: self.clone(), batch, meta, consumed_bytes: 0, is_on_every_address };
        custom_transport::new(self, reader, Some(Remote::Socket(address)))
    }
}

impl Outlet for PinnedSocket {
    fn leads_to(&self, alias: &CustomAddr) -> bool {
        aliases::is_socket(alias)
    }

    fn batch_packets(&self) -> NonZeroUsize {
        self.offload.max_gso_segments()
    }

    fn send(&self, to: Remote, from: Option<IpAddr>, transmit: &Transmit<'_>) {
        let Remote::Socket(destination) = to else { return };
        let datagrams = noq_udp::Transmit {
            destination,
            ecn: None,
            contents: transmit.contents,
            segment_size: transmit.segment_size,
            src_ip: from,
        };
        if let Err(error) = self.offload.try_send((&*self.socket).into(), &datagrams) {
            tracing::debug!(%error, "a packet was not sent");
        }
    }
}

/// Reads batches from the kernel, and hands them to iroh one datagram to a buffer.
#[derive(Debug)]
struct Reader {
    pinned: PinnedSocket,
    batch: Vec<u8>,
    meta: RecvMeta,
    consumed_bytes: usize,
    is_on_every_address: bool,
}

impl Reader {
    fn poll_batch(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let PinnedSocket { socket, offload } = &self.pinned;
        while self.consumed_bytes >= self.meta.len {
            ready!(socket.poll_recv_ready(context))?;
            let buffers = &mut [IoSliceMut::new(&mut self.batch)];
            let metas = std::slice::from_mut(&mut self.meta);
            let read = || offload.recv((&**socket).into(), buffers, metas);
            match socket.try_io(Interest::READABLE, read).map_err(|error| (error.kind(), error)) {
                Ok(_) => self.consumed_bytes = 0,
                // Some systems report an earlier packet's bounce as a reset, which anyone can forge.
                Err((io::ErrorKind::WouldBlock | io::ErrorKind::ConnectionReset, _)) => {}
                Err((_, error)) => return Poll::Ready(Err(error)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Inlet for Reader {
    fn poll_fill(&mut self, context: &mut Context, buffers: Buffers) -> Poll<io::Result<usize>> {
        ready!(self.poll_batch(context))?;
        let RecvMeta { addr: source, len: length, stride, dst_ip, .. } = self.meta;
        let datagrams = self.batch[self.consumed_bytes..length].chunks(stride);
        let source = Remote::Socket(source).alias();
        // A router lets in only replies from the address that was dialled, and the machine may have several.
        let local = dst_ip.filter(|_| self.is_on_every_address);
        let count = buffers.fill(local, datagrams.map(|it| (source.clone(), it)));
        self.consumed_bytes += count * stride;
        Poll::Ready(Ok(count))
    }
}
