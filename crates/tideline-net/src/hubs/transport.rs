//! The hubs as iroh sees them: a "custom transport" whose addresses are a hub and a peer's key.

use std::{
    collections::BTreeMap,
    io,
    net::IpAddr,
    num::{NonZeroU16, NonZeroUsize},
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use iroh::{
    PublicKey,
    endpoint::transports::{CustomTransport, Transmit},
};
use iroh_base::CustomAddr;
use iroh_relay::protos::relay::Datagrams;
use tokio::sync::{mpsc, watch};

use super::{
    Hub,
    echoes::Echoes,
    head_start::HeadStarts,
    holding::{Holding, Packet},
    is_handshake,
    leaving::Leaving,
    link::Link,
};
use crate::{
    Key,
    aliases::{Remote, is_hub},
    custom_transport::{self, Buffers, Inlet, Outlet},
    limits,
};

/// A digest of a hub's address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct HubId(pub [u8; 32]);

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

/// The transport that sends through `links`, and receives `arrivals`. It has no address of its own, since
/// where a peer can be found is told by its dossiers, not by iroh.
pub(super) fn new(
    links: watch::Receiver<Links>,
    leaving: Leaving,
    echoes: Echoes,
    head_starts: HeadStarts,
    arrivals: mpsc::Receiver<Arrival>,
    holding: Holding,
) -> Arc<dyn CustomTransport> {
    custom_transport::new(
        Sender { links, leaving, echoes, head_starts },
        Reader { arrivals, unread: None, holding },
        None,
    )
}

#[derive(Debug)]
struct Sender {
    links: watch::Receiver<Links>,
    leaving: Leaving,
    echoes: Echoes,
    head_starts: HeadStarts,
}

impl Outlet for Sender {
    fn leads_to(&self, alias: &CustomAddr) -> bool {
        is_hub(alias)
    }

    fn batch_packets(&self) -> NonZeroUsize {
        limits::HUB_BATCH_PACKETS
    }

    fn send(&self, to: Remote, _from: Option<IpAddr>, transmit: &Transmit<'_>) {
        if let Remote::AtHub(hub, peer) = to
            && self.leaving.lets_pass(peer, transmit.contents)
            && let Some(link) = self.links.borrow().get(&hub)
            // iroh sends a handshake by every route that has ever led to its peer.
            && !(is_handshake(transmit.contents) && (link.is_absent(&peer) || self.head_starts.apply_to(peer)))
            && let Ok(peer) = PublicKey::from_bytes(&peer)
        {
            let segment_size = transmit.segment_size.and_then(|it| NonZeroU16::new(it as u16));
            let contents = Bytes::copy_from_slice(transmit.contents);
            let datagrams = Datagrams { ecn: None, segment_size, contents };
            if is_handshake(transmit.contents) && self.echoes.apply_to(*peer.as_bytes()) {
                let (link, echo) = (link.clone(), datagrams.clone());
                tokio::spawn(async move {
                    tokio::time::sleep(limits::ECHO_DELAY).await;
                    link.send(peer, echo);
                });
            }
            link.send(peer, datagrams);
        }
    }
}

/// Hands what the hubs deliver to iroh, one datagram to a buffer.
#[derive(Debug)]
struct Reader {
    arrivals: mpsc::Receiver<Arrival>,
    /// The rest of a batch that did not fit the last buffers.
    unread: Option<Arrival>,
    holding: Holding,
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

impl Inlet for Reader {
    fn poll_fill(&mut self, context: &mut Context, buffers: Buffers) -> Poll<io::Result<usize>> {
        let (holding, waker) = (self.holding.clone(), context.waker());
        let packets = std::iter::from_fn(|| holding.next(waker, || self.poll_packet(context)));
        let datagrams = packets.map(|it| (Remote::AtHub(it.hub, it.from).alias(), it.bytes));
        let count = buffers.fill(None, datagrams);
        if count == 0 { Poll::Pending } else { Poll::Ready(Ok(count)) }
    }
}
