//! The hubs as iroh sees them: a "custom transport" whose addresses are a hub and a peer's key.

use std::{
    collections::BTreeMap,
    io::{self, IoSliceMut},
    num::{NonZeroU16, NonZeroUsize},
    sync::{Arc, Mutex, PoisonError},
    task::{Context, Poll},
};

use bytes::Bytes;
use iroh::{
    PublicKey,
    endpoint::transports::{CustomEndpoint, CustomSender, CustomTransport, RecvInfo, Transmit},
};
use iroh_base::CustomAddr;
use iroh_relay::protos::relay::Datagrams;
use n0_watcher::Watchable;
use noq_udp::RecvMeta;
use tokio::sync::{mpsc, watch};

use super::{
    Hub,
    holding::{Holding, Packet},
    leaving::Leaving,
    link::Link,
};
use crate::{
    Key,
    aliases::{Remote, is_hub},
    limits, received,
};

/// A digest of a hub's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct HubId(pub(super) [u8; 32]);

impl HubId {
    pub fn of(hub: &Hub) -> Self {
        Self(blake3::hash(hub.to_string().as_bytes()).into())
    }
}

pub(super) type Links = BTreeMap<HubId, Arc<Link>>;

/// Packets that a hub says came from a peer. Only QUIC can tell whether they did.
#[derive(Debug)]
pub(super) struct Arrival {
    pub hub: HubId,
    pub from: Key,
    pub datagrams: Datagrams,
}

#[derive(Debug)]
pub(super) struct Transport {
    pub links: watch::Receiver<Links>,
    pub leaving: Leaving,
    pub holding: Holding,
    /// Taken when iroh binds the transport, which it does once.
    pub arrivals: Mutex<Option<mpsc::Receiver<Arrival>>>,
}

impl CustomTransport for Transport {
    fn bind(&self) -> io::Result<Box<dyn CustomEndpoint>> {
        let arrivals = self.arrivals.lock().unwrap_or_else(PoisonError::into_inner).take();
        Ok(Box::new(Reader {
            sender: Sender { links: self.links.clone(), leaving: self.leaving.clone() },
            arrivals: arrivals.ok_or(io::ErrorKind::AddrInUse)?,
            unread: None,
            holding: self.holding.clone(),
            addresses: Watchable::default(),
        }))
    }
}

#[derive(Clone, Debug)]
struct Sender {
    links: watch::Receiver<Links>,
    leaving: Leaving,
}

impl CustomSender for Sender {
    fn is_valid_send_addr(&self, address: &CustomAddr) -> bool {
        is_hub(address)
    }

    fn poll_send(
        &self,
        _context: &mut Context,
        destination: &CustomAddr,
        _source: Option<&CustomAddr>,
        transmit: &Transmit<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(Remote::AtHub(hub, peer)) = Remote::destination(destination)
            && self.leaving.lets_pass(peer, transmit.contents)
            && let Some(link) = self.links.borrow().get(&hub)
            && let Ok(peer) = PublicKey::from_bytes(&peer)
        {
            let segment_size = transmit.segment_size.and_then(|it| NonZeroU16::new(it as u16));
            let contents = Bytes::copy_from_slice(transmit.contents);
            link.send(peer, Datagrams { ecn: None, segment_size, contents });
        }
        Poll::Ready(Ok(()))
    }
}

/// Hands what the hubs deliver to iroh, one datagram to a buffer.
#[derive(Debug)]
struct Reader {
    sender: Sender,
    arrivals: mpsc::Receiver<Arrival>,
    /// The rest of a batch that did not fit the last buffers.
    unread: Option<Arrival>,
    holding: Holding,
    /// Stays empty: where a peer can be found is told by its dossiers, not by iroh.
    addresses: Watchable<Vec<CustomAddr>>,
}

impl Reader {
    fn poll_packet(&mut self, context: &mut Context) -> Option<Packet> {
        loop {
            if let Some(Arrival { hub, from, datagrams }) = &mut self.unread
                && !datagrams.contents.is_empty()
            {
                return Some(Packet {
                    hub: *hub,
                    from: *from,
                    bytes: datagrams.take_segments(1).contents,
                });
            }
            let Poll::Ready(arrival) = self.arrivals.poll_recv(context) else { return None };
            self.unread = Some(arrival?);
        }
    }
}

impl CustomEndpoint for Reader {
    fn watch_local_addrs(&self) -> n0_watcher::Direct<Vec<CustomAddr>> {
        self.addresses.watch()
    }

    fn create_sender(&self) -> Arc<dyn CustomSender> {
        Arc::new(self.sender.clone())
    }

    fn poll_recv(
        &mut self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
        infos: &mut [RecvInfo],
    ) -> Poll<io::Result<usize>> {
        let (holding, waker) = (self.holding.clone(), context.waker());
        let packets = std::iter::from_fn(|| holding.next(waker, || self.poll_packet(context)));
        let datagrams = packets.map(|it| (Remote::AtHub(it.hub, it.from).alias(), it.bytes));
        let count = received::fill(buffers, metas, infos, datagrams);
        if count == 0 { Poll::Pending } else { Poll::Ready(Ok(count)) }
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        limits::HUB_BATCH_PACKETS
    }
}
