//! The public network, and the servers on it.

use std::{
    io::{self, Write},
    net::{Ipv4Addr, Ipv6Addr},
    ops::Deref,
    sync::Arc,
};

use anyhow::Result;

use crate::{
    Link, Namespace, Router, RouterKind,
    backbone::{Backbone, UPLINK, Uplink},
};

/// What joins routers and servers. Between two of them the longer round trip and the higher loss
/// apply, so a packet that goes by way of a server takes twice as long as one that goes directly.
pub struct Internet {
    backbone: Arc<Backbone>,
}

impl Internet {
    /// Fails if this machine cannot make such a network. The seed decides which packets are lost.
    pub fn start(seed: u64) -> Result<Self> {
        let internet = Self { backbone: Backbone::new(seed) };
        internet.router(RouterKind::KeepsPorts, Link::UNLIMITED)?;
        Ok(internet)
    }

    /// For tests: where the machine cannot make such a network, this says that the test was
    /// skipped and returns `None`. If `CI` is set, it fails instead.
    pub fn start_or_skip(seed: u64) -> Result<Option<Self>> {
        match Self::start(seed) {
            Err(error) if std::env::var_os("CI").is_none() => {
                // The test harness would hide what `eprintln!` prints.
                writeln!(io::stderr(), "skipped: it needs Linux, root, ip and nft: {error:#}")?;
                Ok(None)
            }
            started => started.map(Some),
        }
    }

    /// A router with a public address, and a local network behind it.
    pub fn router(&self, kind: RouterKind, link: Link) -> Result<Router> {
        let namespace = Namespace::new()?;
        let uplink = self.backbone.attach(&namespace, link)?;
        Router::with_uplink(namespace, kind, uplink)
    }

    /// A machine with public IPv4 and IPv6 addresses, and no firewall.
    pub fn server(&self, link: Link) -> Result<Server> {
        let namespace = Namespace::new()?;
        let server = Server { uplink: self.backbone.attach(&namespace, link)?, namespace };
        server.ip(&format!(
            "link set {UPLINK} up
             address add {}/32 dev {UPLINK}
             address add {}/128 dev {UPLINK}
             route add 0.0.0.0/0 dev {UPLINK}
             route add ::/0 dev {UPLINK}",
            server.ipv4(),
            server.ipv6(),
        ))?;
        Ok(server)
    }
}

/// A machine that anyone can dial.
pub struct Server {
    namespace: Namespace,
    uplink: Uplink,
}

impl Server {
    /// Its public IPv4 address.
    pub fn ipv4(&self) -> Ipv4Addr {
        self.uplink.ipv4()
    }

    /// Its public IPv6 address.
    pub fn ipv6(&self) -> Ipv6Addr {
        self.uplink.ipv6(0, 1)
    }

    /// While it is offline its packets vanish, as when a machine loses power: nobody is told.
    pub fn set_online(&self, is_online: bool) {
        self.uplink.set_online(is_online);
    }
}

impl Deref for Server {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        &self.namespace
    }
}
