//! What iroh asks of a "custom transport", for both of ours: the [hubs](crate::hubs) and a
//! [pinned](crate::pinned) socket. Each need only send datagrams and receive them.

use std::{
    fmt::Debug,
    io::{self, IoSliceMut},
    net::IpAddr,
    num::NonZeroUsize,
    sync::{Arc, Mutex, PoisonError},
    task::{Context, Poll},
};

use iroh::endpoint::transports::{
    CustomEndpoint, CustomSender, CustomTransport, RecvInfo, Transmit,
};
use iroh_base::CustomAddr;
use n0_watcher::Watchable;
use noq_udp::RecvMeta;

use crate::aliases::{self, Remote};

/// The sending half of a transport.
pub(crate) trait Outlet: Debug + Send + Sync + 'static {
    /// Whether packets to this address leave by it.
    fn leads_to(&self, alias: &CustomAddr) -> bool;

    /// The most packets that it sends at once.
    fn batch_packets(&self) -> NonZeroUsize;

    /// Packets that cannot leave at once are lost, as in any full queue, and QUIC repairs that.
    /// They leave `from` the address at which the remote reached this machine, if that is known.
    fn send(&self, to: Remote, from: Option<IpAddr>, packets: &Transmit<'_>);
}

/// The receiving half of a transport.
pub(crate) trait Inlet: Debug + Send + Sync + 'static {
    /// [Fills](Buffers::fill) some buffers, and says how many.
    fn poll_fill(&mut self, context: &mut Context, buffers: Buffers) -> Poll<io::Result<usize>>;
}

/// Where iroh wants the datagrams that have come.
pub(crate) struct Buffers<'a, 'b> {
    bytes: &'a mut [IoSliceMut<'b>],
    metas: &'a mut [RecvMeta],
    infos: &'a mut [RecvInfo],
}

impl Buffers<'_, '_> {
    /// Puts one datagram in each buffer, with its source, and returns how many there were. It takes no
    /// more than fit. An oversized datagram is cut short, and then fails to decrypt. They came to the
    /// `local` address, if that matters for the replies.
    pub fn fill(
        self,
        local: Option<IpAddr>,
        datagrams: impl Iterator<Item = (CustomAddr, impl AsRef<[u8]>)>,
    ) -> usize {
        let mut count = 0;
        for (buffer, (source, datagram)) in self.bytes.iter_mut().zip(datagrams) {
            let length = datagram.as_ref().len().min(buffer.len());
            buffer[..length].copy_from_slice(&datagram.as_ref()[..length]);
            self.metas[count] = RecvMeta::default();
            self.metas[count].len = length;
            self.metas[count].stride = length;
            self.infos[count] = RecvInfo::new(source, local.map(aliases::of_local));
            count += 1;
        }
        count
    }
}

/// A transport that is made of these halves, and tells iroh that it is at `own`, if anywhere.
pub(crate) fn new(
    outlet: impl Outlet,
    inlet: impl Inlet,
    own: Option<Remote>,
) -> Arc<dyn CustomTransport> {
    let addresses = Watchable::new(Vec::from_iter(own.map(Remote::alias)));
    let bound = Bound { sender: Arc::new(Sender(outlet)), inlet, addresses };
    Arc::new(Unbound(Mutex::new(Some(Box::new(bound)))))
}

/// Its contents are taken when iroh binds the transport, which it does once.
#[derive(Debug)]
struct Unbound(Mutex<Option<Box<dyn CustomEndpoint>>>);

impl CustomTransport for Unbound {
    fn bind(&self) -> io::Result<Box<dyn CustomEndpoint>> {
        let bound = self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        Ok(bound.ok_or(io::ErrorKind::AddrInUse)?)
    }
}

#[derive(Debug)]
struct Bound<O, I> {
    sender: Arc<Sender<O>>,
    inlet: I,
    addresses: Watchable<Vec<CustomAddr>>,
}

impl<O: Outlet, I: Inlet> CustomEndpoint for Bound<O, I> {
    fn watch_local_addrs(&self) -> n0_watcher::Direct<Vec<CustomAddr>> {
        self.addresses.watch()
    }

    fn create_sender(&self) -> Arc<dyn CustomSender> {
        self.sender.clone()
    }

    fn poll_recv(
        &mut self,
        context: &mut Context,
        bytes: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
        infos: &mut [RecvInfo],
    ) -> Poll<io::Result<usize>> {
        self.inlet.poll_fill(context, Buffers { bytes, metas, infos })
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.sender.0.batch_packets()
    }
}

#[derive(Debug)]
struct Sender<O>(O);

impl<O: Outlet> CustomSender for Sender<O> {
    fn is_valid_send_addr(&self, address: &CustomAddr) -> bool {
        self.0.leads_to(address)
    }

    fn poll_send(
        &self,
        _context: &mut Context,
        destination: &CustomAddr,
        source: Option<&CustomAddr>,
        transmit: &Transmit<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(remote) = Remote::destination(destination) {
            self.0.send(remote, source.and_then(aliases::local), transmit);
        }
        Poll::Ready(Ok(()))
    }
}
