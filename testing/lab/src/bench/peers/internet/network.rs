//! The kinds of place in which a laptop gets online.

use std::{
    net::{Ipv4Addr, SocketAddr},
    ops::Deref,
    sync::Arc,
};

use anyhow::Result;
use serde::Serialize;
use tideline_core::Key;
use tideline_harness::remote::Remote;
use tideline_netns::{Host, Internet, Link, Namespace, Router, RouterKind, Server};

use super::member::{Member, USUAL_PORT};

/// What lies between a laptop and the internet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Network {
    /// A router that keeps ports
    Home,
    /// A router that draws a port at random for each destination
    RandomPorts,
    /// Two routers that keep ports, one behind the other
    Stacked,
    /// A router that passes only TCP to port 443
    Hotel,
    /// IPv6 alone, behind a firewall
    Ipv6,
    /// An office that passes nothing but through its HTTP proxy
    Proxy,
    /// One local network for everybody, with no way out
    Local,
}

/// The routers of one place.
#[derive(Clone)]
pub struct Premises {
    /// The router that has the line to the internet, if there is a line.
    pub outer: Arc<Router>,
    /// The router that laptops join, which is usually the same one.
    pub inner: Arc<Router>,
    /// The URL of its HTTP proxy.
    pub proxy: Option<String>,
}

impl Network {
    /// A new place of this kind.
    pub fn build(self, internet: &Internet, link: Link) -> Result<Premises> {
        let outer = Arc::new(match self {
            Self::Home | Self::Stacked => internet.router(RouterKind::KeepsPorts, link)?,
            Self::RandomPorts => internet.router(RouterKind::RandomPorts, link)?,
            Self::Hotel => internet.router(RouterKind::OnlyHttps, link)?,
            Self::Ipv6 => internet.router(RouterKind::OnlyIpv6, link)?,
            Self::Proxy => internet.router(RouterKind::OnlyProxy, link)?,
            Self::Local => Router::isolated()?,
        });
        let inner = match self {
            Self::Stacked => Arc::new(outer.stack(RouterKind::KeepsPorts)?),
            _ => outer.clone(),
        };
        let proxy = (self == Self::Proxy).then(|| outer.start_proxy()).transpose()?;
        Ok(Premises { outer, inner, proxy })
    }
}

/// Where a colleague's machine is.
pub enum Place {
    Public(Server),
    Private { host: Host, _premises: Premises },
}

impl Deref for Place {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        match self {
            Self::Public(server) => server,
            Self::Private { host, .. } => host,
        }
    }
}

impl Place {
    /// A new machine on these premises.
    pub fn on(premises: Premises) -> Result<Self> {
        let mut host = Host::new()?;
        host.join(&premises.inner)?;
        Ok(Self::Private { host, _premises: premises })
    }
}

/// What everybody is told: where the dialable are, and an address that leads nowhere for each
/// author who is offline, as an address book is full of those.
pub fn address_book(online: &[Member<Place>], authors: &[Key]) -> Vec<Remote> {
    let card = |key, ip| Remote::new("", key, SocketAddr::from((ip, USUAL_PORT)));
    let dialable = online.iter().filter_map(|colleague| match &colleague.place {
        Place::Public(server) => Some(card(colleague.key(), server.ipv4())),
        Place::Private { .. } => None,
    });
    let is_offline = |key: &&Key| online.iter().all(|it| it.key() != **key);
    let stale = authors.iter().filter(is_offline).zip(0_u16..).map(|(&key, nth)| {
        let [high, low] = nth.to_be_bytes();
        card(key, Ipv4Addr::new(198, 19, high, low))
    });
    dialable.chain(stale).collect()
}
