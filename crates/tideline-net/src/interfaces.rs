//! This machine's own addresses, and which of them are worth telling first.

use std::net::{IpAddr, SocketAddr};

use netwatch::interfaces::State;

/// How the names begin that hypervisors and containers give their interfaces.
const VIRTUAL: &[&str] = &[
    "br-",
    "bridge",
    "cni",
    "docker",
    "lxc",
    "lxd",
    "podman",
    "vEthernet",
    "vboxnet",
    "veth",
    "virbr",
    "vmnet",
];

/// How likely an address is to lead a colleague here, the likeliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    /// It is on the interface of the default route, or on any real one if that is unknown. Or it is a
    /// router's address for this machine.
    WayOut,
    Other,
    /// It leads only to this machine's own guests.
    Virtual,
}

/// The addresses of every interface that is up, but for loopback.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Addresses(Vec<(IpAddr, Promise)>);

impl Addresses {
    pub fn of(state: &State) -> Self {
        let mut addresses = Vec::new();
        let way_out =
            state.default_route_interface.as_ref().filter(|it| state.interfaces.contains_key(*it));
        for (name, interface) in state.interfaces.iter().filter(|(_, it)| it.is_up()) {
            let promise = match () {
                () if way_out == Some(name) => Promise::WayOut,
                () if VIRTUAL.iter().any(|it| name.starts_with(it)) => Promise::Virtual,
                () if way_out.is_none() => Promise::WayOut,
                () => Promise::Other,
            };
            addresses.extend(interface.addrs().map(|it| (it.addr(), promise)));
        }
        addresses.retain(|(ip, _)| !ip.is_loopback());
        addresses.sort();
        Self(addresses)
    }

    pub fn contains(&self, ip: IpAddr) -> bool {
        self.0.iter().any(|(own, _)| *own == ip)
    }

    /// Where `quic` can be dialled, the likeliest first, since a ticket or a record holds only a few.
    pub fn offered_by(&self, quic: &iroh::Endpoint) -> Vec<SocketAddr> {
        let mut offered = Vec::from_iter(quic.addr().ip_addrs().copied());
        offered.sort_by_key(|it| self.promise_of(it.ip()));
        offered
    }

    fn promise_of(&self, ip: IpAddr) -> Promise {
        self.0.iter().find(|(own, _)| *own == ip).map_or(Promise::WayOut, |(_, it)| *it)
    }

    /// Those that `other` lacks. Every interface gives itself a scoped one, which is no news.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = IpAddr> + 'a {
        self.0.iter().map(|(ip, _)| *ip).filter(|&ip| !is_scoped(ip) && !other.contains(ip))
    }

    /// Whether the way out has kept none of its addresses of some family by `later`. One of several
    /// comes and goes on the same network, as IPv6's temporary ones do.
    pub fn loses_way_out_by(&self, later: &Self) -> bool {
        let way_out = self.0.iter().filter(|(ip, it)| *it == Promise::WayOut && !is_scoped(*ip));
        let (v4, v6): (Vec<_>, Vec<_>) = way_out.map(|(ip, _)| *ip).partition(IpAddr::is_ipv4);
        [v4, v6].iter().any(|ips| !ips.is_empty() && !ips.iter().any(|&ip| later.contains(ip)))
    }
}

/// Whether an address means something only together with an interface: one in `fe80::/10`.
pub(crate) fn is_scoped(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local())
}
