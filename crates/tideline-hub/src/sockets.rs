//! The hub's one port, and the addresses at which others are likely to reach it.

use std::{
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
};

use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;

use crate::limits;

/// Binds one port for both TCP and UDP. `[::]` takes IPv4 too.
pub(crate) fn bind(listen: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let mut attempts = std::iter::repeat_with(|| bind_once(listen));
    let retries = if listen.port() == 0 { limits::PORT_ATTEMPTS } else { 0 };
    let is_best = |bound: &io::Result<(TcpListener, _)>| {
        bound.as_ref().is_ok_and(|(tcp, _)| tcp.local_addr().is_ok_and(is_next_port_free))
    };
    attempts.by_ref().take(retries).find(is_best).unwrap_or_else(|| bind_once(listen))
}

/// Whether the mailboxes could have the UDP port after this one.
fn is_next_port_free(socket: SocketAddr) -> bool {
    socket.port().checked_add(1).is_some_and(|next| UdpSocket::bind((socket.ip(), next)).is_ok())
}

fn bind_once(listen: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let tcp = open(listen, Type::STREAM)?;
    // A hub that restarts must not wait for its last run's connections to time out.
    // On Windows that would take a port which is in use.
    tcp.set_reuse_address(cfg!(unix))?;
    tcp.bind(&listen.into())?;
    tcp.listen(limits::BACKLOG)?;
    let udp = open(listen, Type::DGRAM)?;
    udp.bind(&tcp.local_addr()?)?;
    Ok((TcpListener::from_std(tcp.into())?, udp.into()))
}

fn open(listen: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(listen), kind, None)?;
    socket.set_nonblocking(true)?;
    if listen.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// Where a socket that is bound to `listen` can be dialled. For one on every interface, that is this
/// machine's likeliest address in each family that the socket takes, or else loopback.
pub(crate) async fn reachable_at(listen: SocketAddr) -> Vec<SocketAddr> {
    if !listen.ip().is_unspecified() {
        return vec![listen];
    }
    let machine = netwatch::interfaces::State::new().await;
    let outward = machine.default_route_interface.and_then(|name| machine.interfaces.get(&name));
    let outward = Vec::from_iter(outward.iter().flat_map(|it| it.addrs()).map(|it| it.addr()));
    let mut candidates = machine.local_addresses.regular;
    candidates.sort_by_key(|ip| (!outward.contains(ip), is_private(*ip)));
    let ipv4 = candidates.iter().find(|ip| ip.is_ipv4());
    let ipv6 = candidates.iter().find(|ip| ip.is_ipv6() && listen.is_ipv6());
    let found = Vec::from_iter(ipv4.into_iter().chain(ipv6).copied());
    let ips = if found.is_empty() { vec![[127, 0, 0, 1].into()] } else { found };
    ips.into_iter().map(|ip| (ip, listen.port()).into()).collect()
}

/// Whether an address means nothing outside its own network.
pub(crate) fn is_private(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local(),
    }
}

/// What counts as one machine or router: an IPv4 address, or the 48 bits that one IPv6 site shares.
/// A single subscriber is often given that much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Host(pub IpAddr);

impl Host {
    pub fn of(socket: SocketAddr) -> Self {
        Self(match socket.ip().to_canonical() {
            IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 80 << 80).into()),
            ipv4 => ipv4,
        })
    }
}
