//! Opening a WebSocket to a hub, on which this peer proves its key and the hub proves its own.

use std::{
    future::ready,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    pin::Pin,
};

use futures_util::{Sink, SinkExt, Stream, TryStreamExt};
use iroh::{
    RelayUrl, SecretKey,
    dns::{BoxIter, DnsError, DnsResolver, Resolver, TxtRecordData},
};
use iroh_relay::{
    client::ClientBuilder,
    protos::relay::{ClientToRelayMsg, RelayToClientMsg},
};
use tokio::time::timeout;

use super::{Hub, StandIn, address::Kind, plain, proxy, tunnel};
use crate::{Cause, limits};

/// A connection to a hub or a plain relay, in the frames of the relay's protocol.
pub type RelayClient = Pin<Box<dyn RelayFrames>>;

/// What a [`RelayClient`] can do.
pub trait RelayFrames:
    Stream<Item = io::Result<RelayToClientMsg>> + Sink<ClientToRelayMsg, Error = io::Error> + Send
{
}

impl<T> RelayFrames for T where
    T: Stream<Item = io::Result<RelayToClientMsg>>
        + Sink<ClientToRelayMsg, Error = io::Error>
        + Send
{
}

impl Hub {
    /// Connects as the holder of `secret`, with nothing but the relay's protocol on top. Peers leave
    /// this to their [`Endpoint`](crate::Endpoint); it is public for those who test or load a hub.
    pub async fn connect(&self, secret: &SecretKey) -> Result<RelayClient, Cause> {
        timeout(limits::HUB_CONNECT_TIMEOUT, self.shake_hands(secret))
            .await
            .map_err(io::Error::from)?
    }

    async fn shake_hands(&self, secret: &SecretKey) -> Result<RelayClient, Cause> {
        let (mut tls, url) = (self.tls()?, self.url()?);
        let proxy = proxy::from_environment(&url)?;
        let Kind::Tideline { key, password, sockets } = &self.0 else {
            return plain::connect(tunnel::open(&url, proxy, tls).await?, &url, secret).await;
        };
        tls.enable_sni = false;
        tls.alpn_protocols = vec![b"http/1.1".into(), password.knock()];
        let (throwaway, stand_in) = StandIn::draw(secret, *key);
        let builder = match proxy {
            Some(proxy) => ClientBuilder::new(url, throwaway, system_resolver()).proxy_url(proxy),
            // iroh cannot put an IPv6 address in a URL. Given a name that stands for all the hub's
            // addresses, it also races them.
            None => {
                let url: RelayUrl = format!("https://hub.invalid:{}", sockets[0].port()).parse()?;
                let ips = Vec::from_iter(sockets.iter().map(SocketAddr::ip));
                let resolver = FixedResolver(ips.repeat(limits::HUB_TRIES_PER_ADDRESS));
                ClientBuilder::new(url, throwaway, DnsResolver::custom(resolver))
            }
        };
        let builder = builder.auth_token(password.token() + &stand_in.encode());
        let client = builder.tls_client_config(tls).connect().await?;
        Ok(Box::pin(client.map_err(io::Error::other).sink_map_err(io::Error::other)))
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
