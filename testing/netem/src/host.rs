//! One machine on the emulated network.

use std::{
    collections::HashMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Instant,
};

use mio::net::UdpSocket;
use noq_udp::UdpSocketState;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{Link, link::Queue};

/// The kernel's queue must absorb a burst while the listener waits for a core.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Names a host of the [`Network`](crate::Network) that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    pub(crate) index: usize,
    public_port: u16,
}

impl Host {
    /// Where other hosts reach this one. It stays the same for as long as the network lives.
    pub fn public_address(self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.public_port).into()
    }
}

/// What became of the packets that one host sent to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// UDP payload handed to the receiver's real socket.
    pub delivered_bytes: u64,
    /// The packets that carried those bytes.
    pub delivered_packets: u64,
    /// Lost at random.
    pub lost_packets: u64,
    /// Dropped by a full queue.
    pub overflowed_packets: u64,
    /// Stopped by a barrier, or sent to a host with nothing attached.
    pub blocked_packets: u64,
}

/// The traffic from one host to another.
#[derive(Debug)]
pub(crate) struct Flow {
    pub(crate) counters: Counters,
    /// Each flow draws for itself, so its nth packet meets the same fate whatever others do.
    dice: SmallRng,
}

impl Flow {
    pub(crate) fn new(seed: u64, from: Host, to: Host) -> Self {
        let pair = (from.index as u64) << 32 | to.index as u64;
        let seed = SmallRng::seed_from_u64(seed).random::<u64>() ^ pair;
        Self { counters: Counters::default(), dice: SmallRng::seed_from_u64(seed) }
    }

    pub(crate) fn draws_loss(&mut self, loss: f64) -> bool {
        self.dice.random::<f64>() < loss
    }
}

/// A host's public socket.
#[derive(Debug)]
pub(crate) struct PublicSocket {
    pub(crate) host: Host,
    pub(crate) socket: UdpSocket,
    pub(crate) offload: UdpSocketState,
}

impl PublicSocket {
    pub(crate) fn bind(index: usize) -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let offload = UdpSocketState::new((&socket).into())?;
        // A system that refuses larger buffers loses packets sooner under load, but works.
        offload.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES).ok();
        offload.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES).ok();
        let host = Host { index, public_port: socket.local_addr()?.port() };
        Ok(Self { host, socket, offload })
    }
}

/// All that the network knows of a host.
#[derive(Debug)]
pub(crate) struct Station {
    pub(crate) public: PublicSocket,
    pub(crate) real_address: Option<SocketAddr>,
    link: Link,
    uplink: Mutex<Queue>,
    downlink: Mutex<Queue>,
    /// By sender.
    pub(crate) inbound: Mutex<HashMap<Host, Flow>>,
}

impl Station {
    pub(crate) fn new(public: PublicSocket, link: Link) -> Self {
        Self {
            public,
            real_address: None,
            link,
            uplink: Mutex::default(),
            downlink: Mutex::default(),
            inbound: Mutex::default(),
        }
    }

    pub(crate) fn link(&self) -> Link {
        self.link
    }

    /// The queues start empty, or a slow link's backlog would hold up the fast one that follows.
    pub(crate) fn set_link(&mut self, link: Link) {
        self.link = link;
        self.uplink = Mutex::default();
        self.downlink = Mutex::default();
    }

    pub(crate) fn pass_uplink(&self, now: Instant, bytes: usize) -> Option<Instant> {
        self.uplink.lock().pass(now, bytes, self.link.up_kbit, self.link.queue_limit())
    }

    pub(crate) fn pass_downlink(&self, now: Instant, bytes: usize) -> Option<Instant> {
        self.downlink.lock().pass(now, bytes, self.link.down_kbit, self.link.queue_limit())
    }
}
