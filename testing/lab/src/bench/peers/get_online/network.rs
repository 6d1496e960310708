//! The kinds of place in which a laptop gets online.

use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;
use tideline_netns::{Internet, Link, Router, RouterKind};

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
