//! Opening a WebSocket to a hub, on which this peer proves its key and the hub proves its own.

use std::{io, pin::Pin, sync::Arc};

use futures_util::{Sink, Stream};
use iroh::{RelayUrl, SecretKey, dns::DnsResolver};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::{
    Hub, StandIn,
    address::Kind,
    proxy::{Proxy, ProxyFault},
    relay_protocol,
    tunnel::{self, FirstHop, Lessons},
};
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
        self.enter(self.reach(&Lessons::default()).await?, secret).await
    }

    /// The proxy through which it is to be reached, if there is one.
    pub(super) fn proxy(&self) -> Result<Option<Proxy>, ProxyFault> {
        Proxy::towards(&*self.url().or(Err(ProxyFault::Setting))?)
    }

    /// Whether the user has asked that it be reached through a proxy, usable or not.
    pub(crate) fn is_proxied(&self) -> bool {
        self.proxy() != Ok(None)
    }

    /// The first half of connecting.
    pub(super) async fn reach(&self, lessons: &Lessons) -> Result<FirstHop, Cause> {
        let sockets = match &self.0 {
            Kind::Tideline { sockets, .. } => &sockets[..],
            Kind::Relay(_) => &[],
        };
        let url = self.url()?;
        let opening = FirstHop::open(&url, sockets, self.proxy()?, lessons);
        timeout(limits::HUB_CONNECT_TIMEOUT, opening).await.map_err(io::Error::from)?
    }

    /// The second half.
    pub(super) async fn enter(
        &self,
        hop: FirstHop,
        secret: &SecretKey,
    ) -> Result<RelayClient, Cause> {
        let patience = limits::hub_handshake_patience(hop.round_trip);
        timeout(patience, Box::pin(self.shake_hands(hop, secret))).await.map_err(io::Error::from)?
    }

    async fn shake_hands(&self, hop: FirstHop, secret: &SecretKey) -> Result<RelayClient, Cause> {
        let (mut tls, url) = (self.tls()?, self.url()?);
        let ordinary = TlsConnector::from(Arc::new(tls.clone()));
        let tunnel = hop.lead_to(&url).await?;
        let Kind::Tideline { key, password, sockets } = &self.0 else {
            let tunnel = tunnel::secure(tunnel, &url, &ordinary).await?;
            return relay_protocol::enter_plain_relay(tunnel, &url, secret).await;
        };
        tls.enable_sni = false;
        tls.alpn_protocols = vec![b"http/1.1".into(), password.knock()];
        let session =
            TlsConnector::from(Arc::new(tls)).connect(sockets[0].ip().into(), tunnel).await?;
        let (throwaway, stand_in) = StandIn::draw(secret, *key);
        let token = password.token() + &stand_in.encode();
        relay_protocol::enter_hub(session, &url, &throwaway, &token).await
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
