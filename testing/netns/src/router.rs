//! A router, its firewall, and the local network behind it.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener, UdpSocket},
    ops::Deref,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, Result, ensure};

use crate::{
    Namespace,
    backbone::{UPLINK, Uplink},
    namespace::nft,
    nat_pmp, proxy,
};

const PROXY_PORT: u16 = 3128;

/// The third byte of the next local network, so that neighbouring routers use different ones.
static NEXT_SUBNET: AtomicU8 = AtomicU8::new(0);

/// What a router lets through. None lets in a packet that does not answer one from inside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouterKind {
    /// Translates IPv4 addresses and keeps a socket's port where it can, as most at home do.
    KeepsPorts,
    /// Translates IPv4 addresses, with a random port for each destination: a symmetric NAT.
    RandomPorts,
    /// Translates IPv4 addresses, and passes only TCP to port 443.
    OnlyHttps,
    /// Routes IPv6 without translation, and has no IPv4 at all.
    OnlyIpv6,
    /// Passes nothing. Only [`Router::start_proxy`] leads out.
    OnlyProxy,
}

impl RouterKind {
    fn firewall(self) -> String {
        let outbound = match self {
            Self::KeepsPorts | Self::RandomPorts | Self::OnlyIpv6 => "accept",
            Self::OnlyHttps => "tcp dport 443 accept",
            Self::OnlyProxy => "drop",
        };
        let ports = if self == Self::RandomPorts { "fully-random" } else { "" };
        // Without the input chain, the kernel would track a hole punch that comes too early as a
        // flow to the router itself, and give the port that it names to nobody else.
        format!(
            "table inet router {{
                chain input {{
                    type filter hook input priority filter
                    iifname {UPLINK} ct state != {{ established, related }} drop
                }}
                chain forward {{
                    type filter hook forward priority filter; policy drop
                    ct state established,related accept
                    ct status dnat accept
                    iifname lan {outbound}
                }}
                chain prerouting {{
                    type nat hook prerouting priority dstnat
                }}
                chain postrouting {{
                    type nat hook postrouting priority srcnat
                    meta nfproto ipv4 oifname {UPLINK} masquerade {ports}
                }}
            }}"
        )
    }
}

/// A local network, which hosts and further routers can join.
pub struct Router {
    namespace: Namespace,
    subnet: Subnet,
    next_host: AtomicU8,
    /// A router that is behind another, or that leads nowhere, has none.
    uplink: Option<Uplink>,
}

/// The addresses of a local network, given by the first of them.
#[derive(Clone, Copy)]
enum Subnet {
    V4(Ipv4Addr),
    V6(Ipv6Addr),
}

impl Subnet {
    fn private() -> Self {
        Self::V4(Ipv4Addr::new(192, 168, NEXT_SUBNET.fetch_add(1, Relaxed), 0))
    }

    /// The address of the `nth` machine. The router is the first.
    fn address(self, nth: u8) -> IpAddr {
        match self {
            Self::V4(first) => Ipv4Addr::from(first.to_bits() + u32::from(nth)).into(),
            Self::V6(first) => Ipv6Addr::from(first.to_bits() + u128::from(nth)).into(),
        }
    }

    fn prefix_bits(self) -> u8 {
        match self {
            Self::V4(_) => 24,
            Self::V6(_) => 64,
        }
    }
}

impl Router {
    /// A local network that leads nowhere.
    pub fn isolated() -> Result<Self> {
        Self::new(Namespace::new()?, RouterKind::KeepsPorts, Subnet::private(), None)
    }

    /// A second router on this one's local network, so that addresses are translated twice.
    pub fn stack(&self, kind: RouterKind) -> Result<Self> {
        let is_ipv4 = matches!(self.subnet, Subnet::V4(_)) && kind != RouterKind::OnlyIpv6;
        ensure!(is_ipv4, "only IPv4 routers can be stacked");
        let inner = Self::new(Namespace::new()?, kind, Subnet::private(), None)?;
        inner.ip(&self.connect(&inner, UPLINK)?)?;
        Ok(inner)
    }

    /// Runs an HTTP proxy on the router, and returns its URL.
    pub fn start_proxy(&self) -> Result<String> {
        self.enter(|| {
            let listener = TcpListener::bind((self.subnet.address(1), PROXY_PORT))?;
            let url = format!("http://{}", listener.local_addr()?);
            thread::spawn(move || proxy::serve(&listener));
            Ok(url)
        })
    }

    /// Has the router forward a UDP port to any host that asks by NAT-PMP.
    pub fn offer_port_mapping(&self) -> Result<()> {
        let public = self.uplink.as_ref().context("the router has no public address")?.ipv4();
        self.enter(|| {
            let socket = UdpSocket::bind((self.subnet.address(1), nat_pmp::PORT))?;
            thread::spawn(move || nat_pmp::serve(&socket, public));
            Ok(())
        })
    }

    /// Cuts or restores its line to the internet. Its hosts are told nothing, and keep their
    /// addresses. This does nothing to a router that has no line of its own.
    pub fn set_online(&self, is_online: bool) {
        if let Some(uplink) = &self.uplink {
            uplink.set_online(is_online);
        }
    }

    /// The bytes of all the packets that have come down its line, and gone up it, as the kernel counts them.
    pub fn line_bytes(&self) -> Result<[u64; 2]> {
        let devices = self.enter(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let line = devices.lines().find_map(|it| it.trim().strip_prefix(UPLINK)?.strip_prefix(':'));
        // Eight counts of what was received are followed by eight of what was sent. Bytes come first.
        let mut bytes = line.context("the router has no line")?.split_whitespace().step_by(8);
        let mut next = || anyhow::Ok(bytes.next().context("a count is missing")?.parse()?);
        Ok([next()?, next()?])
    }

    pub(crate) fn with_uplink(
        namespace: Namespace,
        kind: RouterKind,
        uplink: Uplink,
    ) -> Result<Self> {
        let (subnet, address, anywhere) = match kind {
            RouterKind::OnlyIpv6 => {
                (Subnet::V6(uplink.ipv6(1, 0)), uplink.ipv6(0, 1).to_string(), "::/0")
            }
            _ => (Subnet::private(), uplink.ipv4().to_string(), "0.0.0.0/0"),
        };
        namespace.ip(&format!(
            "link set {UPLINK} up
             address add {address} dev {UPLINK}
             route add {anywhere} dev {UPLINK}"
        ))?;
        Self::new(namespace, kind, subnet, Some(uplink))
    }

    /// Lays a cable from the local network to a new `device` in another namespace. Returns the
    /// commands of `ip` that give the device an address and a route, as DHCP would.
    pub(crate) fn connect(&self, other: &Namespace, device: &str) -> Result<String> {
        let nth = self.next_host.fetch_add(1, Relaxed);
        ensure!((2..u8::MAX).contains(&nth), "the local network has run out of addresses");
        self.ip(&format!(
            "link add port{nth} type veth peer name {device} netns {}
             link set port{nth} master lan up",
            other.path()
        ))?;
        // The kernel may put off acting on a new carrier for a second, unless it is asked about it.
        other.ip(&format!("link set {device} up\nlink show {device}"))?;
        self.ip(&format!("link show port{nth}\nlink show lan"))?;
        // Otherwise an IPv6 address is unusable until a worker of the kernel's has come round to it.
        let at_once = if matches!(self.subnet, Subnet::V6(_)) { "nodad" } else { "" };
        Ok(format!(
            "address add {}/{} dev {device} {at_once}\nroute add default via {}",
            self.subnet.address(nth),
            self.subnet.prefix_bits(),
            self.subnet.address(1),
        ))
    }

    fn new(
        namespace: Namespace,
        kind: RouterKind,
        subnet: Subnet,
        uplink: Option<Uplink>,
    ) -> Result<Self> {
        namespace.sysctl("ipv4/ip_forward", "1")?;
        namespace.sysctl("ipv6/conf/all/forwarding", "1")?;
        // A bridge without an address of its own borrows a port's, and changes it as hosts come and go.
        namespace.ip(&format!(
            "link add lan address 02:00:00:00:00:01 type bridge mcast_snooping 0
             address add {}/{} dev lan
             link set lan up",
            subnet.address(1),
            subnet.prefix_bits(),
        ))?;
        namespace.enter(|| nft(&kind.firewall()))?;
        Ok(Self { namespace, subnet, next_host: AtomicU8::new(2), uplink })
    }
}

impl Deref for Router {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        &self.namespace
    }
}
