//! Opening a WebSocket to a hub, on which this peer proves its key and the hub proves its own.

use std::{io, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use futures_util::{Sink, Stream};
use iroh::{RelayUrl, SecretKey, dns::DnsResolver};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::{
    Hub, StandIn,
    address::Kind,
    proxy::{Proxy, ProxyFault},
    relay_protocol,
    tunnel::{self, FirstHop, Lessons, Tunnel},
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

/// A connection on which the other side has proved who it is, and this one has yet to.
pub(super) struct Doorway {
    pub address: SocketAddr,
    patience: Duration,
    session: Session,
}

enum Session {
    Hub(Box<TlsStream<Tunnel>>),
    PlainRelay(Tunnel),
}

impl Hub {
    /// Connects as the holder of `secret`, with nothing but the relay's protocol on top. Peers leave
    /// this to their [`Endpoint`](crate::Endpoint); it is public for those who test or load a hub.
    pub async fn connect(&self, secret: &SecretKey) -> Result<RelayClient, Cause> {
        let doorway = self.approach(self.reach(&Lessons::default()).await?).await?;
        Ok(self.enter(doorway, secret, Vec::new()).await?.0)
    }

    /// The proxy through which it is to be reached, if there is one.
    pub(super) fn proxy(&self) -> Result<Option<Proxy>, ProxyFault> {
        Proxy::towards(&*self.url().or(Err(ProxyFault::Setting))?)
    }

    /// Whether the user has asked that it be reached through a proxy, usable or not.
    pub(crate) fn is_proxied(&self) -> bool {
        self.proxy() != Ok(None)
    }

    /// The first step of connecting.
    pub(super) async fn reach(&self, lessons: &Lessons) -> Result<FirstHop, Cause> {
        let sockets = match &self.0 {
            Kind::Tideline { sockets, .. } => &sockets[..],
            Kind::Relay(_) => &[],
        };
        let url = self.url()?;
        let opening = FirstHop::open(&url, sockets, self.proxy()?, lessons);
        timeout(limits::HUB_CONNECT_TIMEOUT, opening).await.map_err(io::Error::from)?
    }

    /// The second, at which a crowded hub keeps its callers waiting.
    pub(super) async fn approach(&self, hop: FirstHop) -> Result<Doorway, Cause> {
        let (address, patience) = (hop.address, limits::hub_handshake_patience(hop.round_trip));
        let session = timeout(patience, Box::pin(self.secure(hop))).await;
        Ok(Doorway { address, patience, session: session.map_err(io::Error::from)?? })
    }

    async fn secure(&self, hop: FirstHop) -> Result<Session, Cause> {
        let (mut tls, url) = (self.tls()?, self.url()?);
        let tunnel = hop.lead_to(&url).await?;
        let Kind::Tideline { password, sockets, .. } = &self.0 else {
            let ordinary = TlsConnector::from(Arc::new(tls));
            return Ok(Session::PlainRelay(tunnel::secure(tunnel, &url, &ordinary).await?));
        };
        tls.enable_sni = false;
        tls.alpn_protocols = vec![b"http/1.1".into(), password.knock()];
        let session = TlsConnector::from(Arc::new(tls)).connect(sockets[0].ip().into(), tunnel);
        Ok(Session::Hub(Box::new(session.await?)))
    }

    /// The last, which has its own time, so that a hub's work on the second is not wasted. A hub is sent the `opening`
    /// at once. Says whether it has a desk.
    pub(super) async fn enter(
        &self,
        Doorway { patience, session, .. }: Doorway,
        secret: &SecretKey,
        opening: Vec<ClientToRelayMsg>,
    ) -> Result<(RelayClient, bool), Cause> {
        let url = self.url()?;
        let entering = async {
            match (session, &self.0) {
                (Session::Hub(session), Kind::Tideline { key, password, .. }) => {
                    let (throwaway, stand_in) = StandIn::draw(secret, *key);
                    let token = password.token() + &stand_in.encode();
                    relay_protocol::enter_hub(*session, &url, &throwaway, &token, opening).await
                }
                (Session::PlainRelay(tunnel), _) => {
                    Ok((relay_protocol::enter_plain_relay(tunnel, &url, secret).await?, false))
                }
                (Session::Hub(_), Kind::Relay(_)) => Err("it is another hub's connection".into()),
            }
        };
        timeout(patience, Box::pin(entering)).await.map_err(io::Error::from)?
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
