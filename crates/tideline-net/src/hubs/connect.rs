//! Opening a WebSocket to a hub, on which this peer proves its key and the hub proves its own.

use std::{
    future::ready,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    pin::Pin,
};

use iroh::{
    RelayUrl, SecretKey,
    dns::{BoxIter, DnsError, DnsResolver, Resolver, TxtRecordData},
};
use iroh_relay::client::{Client, ClientBuilder};
use tokio::time::timeout;

use super::{Hub, StandIn, address::Kind, proxy};
use crate::{Cause, limits};

impl Hub {
    /// Connects as the holder of `secret`, with nothing but the relay's protocol on top. Peers leave
    /// this to their [`Endpoint`](crate::Endpoint); it is public for those who test or load a hub.
    pub async fn connect(&self, secret: &SecretKey) -> Result<Client, Cause> {
        let mut tls = self.tls()?;
        let url = self.url()?;
        let proxy = proxy::from_environment(&url)?;
        let builder = match &self.0 {
            Kind::Relay(_) => ClientBuilder::new(url, secret.clone(), system_resolver()),
            Kind::Tideline { key, password, sockets } => {
                tls.enable_sni = false;
                tls.alpn_protocols = vec![b"http/1.1".into(), password.knock()];
                let (throwaway, stand_in) = StandIn::draw(secret, *key);
                let builder = if proxy.is_some() {
                    ClientBuilder::new(url, throwaway, system_resolver())
                } else {
                    // iroh cannot put an IPv6 address in a URL. Given a name that stands for all the
                    // hub's addresses, it also races them.
                    let url: RelayUrl =
                        format!("https://hub.invalid:{}", sockets[0].port()).parse()?;
                    let ips = Vec::from_iter(sockets.iter().map(SocketAddr::ip));
                    let resolver = FixedResolver(ips.repeat(limits::HUB_TRIES_PER_ADDRESS));
                    ClientBuilder::new(url, throwaway, DnsResolver::custom(resolver))
                };
                builder.auth_token(password.token() + &stand_in.encode())
            }
        };
        let builder =
            proxy.into_iter().fold(builder.tls_client_config(tls), ClientBuilder::proxy_url);
        let connected = timeout(limits::HUB_CONNECT_TIMEOUT, builder.connect()).await;
        Ok(connected.map_err(io::Error::from)??)
    }

    /// What a proxy is asked for. Of a hub's sockets, only one with an IPv4 address will do.
    fn url(&self) -> Result<RelayUrl, Cause> {
        match &self.0 {
            Kind::Relay(url) => Ok(url.clone()),
            Kind::Tideline { sockets, .. } => {
                let socket = sockets.iter().find(|socket| socket.is_ipv4()).unwrap_or(&sockets[0]);
                Ok(format!("https://{socket}").parse()?)
            }
        }
    }
}

/// By default, iroh sends a name that the system cannot resolve on to public resolvers.
pub(crate) fn system_resolver() -> DnsResolver {
    DnsResolver::builder().with_system_defaults().disable_fallback().build()
}

/// Gives the same addresses for every name, and asks nobody.
#[derive(Clone, Debug)]
struct FixedResolver(Vec<IpAddr>);

type Lookup<T> = Pin<Box<dyn Future<Output = Result<BoxIter<T>, DnsError>> + Send>>;

impl FixedResolver {
    fn answer<T: 'static>(&self, pick: fn(IpAddr) -> Option<T>) -> Lookup<T> {
        let found: BoxIter<T> = Box::new(self.0.clone().into_iter().filter_map(pick));
        Box::pin(ready(Ok(found)))
    }
}

impl Resolver for FixedResolver {
    fn lookup_ipv4(&self, _name: String) -> Lookup<Ipv4Addr> {
        self.answer(|ip| if let IpAddr::V4(ip) = ip { Some(ip) } else { None })
    }

    fn lookup_ipv6(&self, _name: String) -> Lookup<Ipv6Addr> {
        self.answer(|ip| if let IpAddr::V6(ip) = ip { Some(ip) } else { None })
    }

    fn lookup_txt(&self, _name: String) -> Lookup<TxtRecordData> {
        self.answer(|_| None)
    }

    fn clear_cache(&self) {}

    fn reset(&self) -> Box<dyn Resolver> {
        Box::new(self.clone())
    }
}
