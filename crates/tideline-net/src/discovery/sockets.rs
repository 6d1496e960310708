//! The multicast sockets of discovery, on every link that the laptop has at one moment.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6},
    sync::Arc,
};

use socket2::{Domain, Socket, Type};
use tokio::{net::UdpSocket, sync::mpsc, task::JoinSet};

use crate::{interfaces::is_scoped, limits};

const PORT: u16 = 7346;
/// Both groups are of local scope, and packets to them live for one hop.
const GROUP_V4: Ipv4Addr = Ipv4Addr::new(239, 255, 73, 46);
const GROUP_V6: Ipv6Addr = Ipv6Addr::new(0xff12, 0, 0, 0, 0, 0, 0, 0x7346);

/// A packet that has arrived.
pub(super) struct Packet {
    pub bytes: Vec<u8>,
    pub from: SocketAddr,
    pub by: Arc<Outlet>,
}

/// The means to send on one link.
pub(super) struct Outlet {
    pub socket: UdpSocket,
    /// The number of its interface.
    index: u32,
    /// Where the endpoint can be dialled from that link.
    pub addresses: Vec<SocketAddr>,
    group: SocketAddr,
}

/// One family of addresses on one interface.
#[derive(Clone, Copy)]
enum Link {
    V4 { address: Ipv4Addr },
    V6 { index: u32 },
}

/// Dropping this closes the sockets.
pub(super) struct Sockets {
    /// One for each link, with a port of its own.
    outlets: Vec<Arc<Outlet>>,
    pub arrivals: mpsc::Receiver<Packet>,
    _readers: JoinSet<()>,
}

impl Sockets {
    /// Joins the group on each interface on which an endpoint that is `bound` so listens.
    pub fn open(bound: &[SocketAddr]) -> Self {
        let (arrived, arrivals) = mpsc::channel(limits::WAITING_CALLS);
        let (mut outlets, mut readers) = (Vec::new(), JoinSet::new());
        for interface in netdev::get_interfaces() {
            let (addresses, links) = links(&interface, bound);
            for link in links {
                match link.open() {
                    Ok([listener, socket]) => {
                        let (index, addresses) = (interface.index, addresses.clone());
                        let by = Arc::new(Outlet { socket, index, addresses, group: link.group() });
                        readers.spawn(read(Some(listener), by.clone(), arrived.clone()));
                        readers.spawn(read(None, by.clone(), arrived.clone()));
                        outlets.push(by);
                    }
                    Err(error) => tracing::debug!(%error, "a link cannot be used for discovery"),
                }
            }
        }
        Self { outlets, arrivals, _readers: readers }
    }

    /// Sends packets to everyone on every link. They may be lost, like any others.
    pub async fn multicast(&self, packets: &[Vec<u8>]) {
        for outlet in &self.outlets {
            for packet in packets {
                _ = outlet.socket.send_to(packet, outlet.group).await;
            }
        }
    }
}

/// The endpoint's addresses on an interface, and the links that it has there. Those that the machine gave
/// itself count, since a bare cable has no others. iroh cannot answer at a scoped one.
fn links(interface: &netdev::Interface, bound: &[SocketAddr]) -> (Vec<SocketAddr>, Vec<Link>) {
    if !interface.is_up() || !interface.is_multicast() || interface.is_loopback() {
        return Default::default();
    }
    let socket_at = |ip: IpAddr| {
        let mut family = bound.iter().filter(|it| it.is_ipv4() == ip.is_ipv4());
        let socket = family.find(|it| it.ip().is_unspecified() || it.ip() == ip)?;
        Some(SocketAddr::new(ip, socket.port()))
    };
    let ips = interface.ip_addrs().into_iter().filter(|&ip| !is_scoped(ip));
    let addresses = Vec::from_iter(ips.filter_map(socket_at));
    let v4 = addresses.iter().find_map(|it| match it.ip() {
        IpAddr::V4(address) => Some(Link::V4 { address }),
        IpAddr::V6(_) => None,
    });
    let v6 =
        addresses.iter().any(SocketAddr::is_ipv6).then_some(Link::V6 { index: interface.index });
    (addresses, v4.into_iter().chain(v6).collect())
}

impl Link {
    fn group(self) -> SocketAddr {
        match self {
            Self::V4 { .. } => (GROUP_V4, PORT).into(),
            Self::V6 { index } => SocketAddrV6::new(GROUP_V6, PORT, 0, index).into(),
        }
    }

    /// A listener on the group's port, which every peer on this machine shares, and a sender.
    fn open(self) -> io::Result<[UdpSocket; 2]> {
        let socket = || Socket::new(Domain::for_address(self.group()), Type::DGRAM, None);
        let (listener, sender) = (socket()?, socket()?);
        listener.set_reuse_address(true)?;
        // Linux shares the port without this, and with it can give one link's call to another's listener.
        #[cfg(all(unix, not(target_os = "linux")))]
        listener.set_reuse_port(true)?;
        match self {
            Self::V4 { address } => {
                listener.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, PORT)).into())?;
                // Linux would otherwise hand it the calls of every other link too.
                #[cfg(target_os = "linux")]
                listener.set_multicast_all_v4(false)?;
                listener.join_multicast_v4(&GROUP_V4, &address)?;
                sender.bind(&SocketAddr::from((address, 0)).into())?;
                sender.set_multicast_if_v4(&address)?;
            }
            Self::V6 { index } => {
                listener.set_only_v6(true)?;
                listener.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, PORT)).into())?;
                listener.join_multicast_v6(&GROUP_V6, index)?;
                sender.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into())?;
                sender.set_multicast_if_v6(index)?;
            }
        }
        Ok([register(listener)?, register(sender)?])
    }
}

fn register(socket: Socket) -> io::Result<UdpSocket> {
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket.into())
}

/// Reads what comes to a link's listener, or with none to its outlet.
async fn read(listener: Option<UdpSocket>, by: Arc<Outlet>, arrived: mpsc::Sender<Packet>) {
    let mut buffer = [0; limits::DISCOVERY_PACKET_BYTES];
    loop {
        match listener.as_ref().unwrap_or(&by.socket).recv_from(&mut buffer).await {
            // IPv6's listeners hear every link.
            Ok((_, SocketAddr::V6(from))) if ![0, by.index].contains(&from.scope_id()) => {}
            Ok((length, from)) => {
                let bytes = buffer[..length].to_vec();
                _ = arrived.send(Packet { bytes, from, by: by.clone() }).await;
            }
            // Windows also fails for a packet that is too long or was refused, and anyone can send one.
            Err(error) if cfg!(windows) && matches!(error.raw_os_error(), Some(10040 | 10054)) => {}
            Err(_) => tokio::time::sleep(limits::NETWORK_REVIEW).await,
        }
    }
}
