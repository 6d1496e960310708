//! One peer's socket and key.

use std::{net::SocketAddr, sync::Arc};

use iroh::{
    EndpointAddr, PublicKey, RelayMode, RelayUrl, SecretKey, TransportAddr,
    dns::DnsResolver,
    endpoint::{
        Builder, ConnectError, ConnectOptions, ConnectingError, ConnectionError, NetReportConfig,
        presets,
    },
};
use tokio::{
    sync::{Mutex, mpsc},
    task::JoinSet,
    time::timeout,
};

use crate::{
    BindError, Connection, DialError, Discovery, Key,
    addressee::{self, Addressee},
    limits, lobby,
    pinned::{self, PinnedSocket},
};

/// Names the protocol, and the version of its framing, in the handshake.
const PROTOCOL: &[u8] = b"tideline/3";

/// How to start an [`Endpoint`].
#[derive(Clone)]
pub struct Config {
    /// The seed of this peer's Ed25519 key.
    pub secret: [u8; 32],
    /// The one socket to bind. Port 0 picks a free port.
    pub listen: SocketAddr,
    /// Where others reach this peer, if not at `listen`: a forwarded port, for instance. Without
    /// a relay, no other address is ever revealed and no other route is ever tried.
    pub advertise: Option<SocketAddr>,
    /// The URL of a self-hosted relay, through which peers that share it reach each other by key.
    pub relay: Option<String>,
    /// Whether to announce and find peers on the local network. It has no effect on a peer that
    /// listens on loopback or advertises an address.
    pub discovery: bool,
}

impl Config {
    /// A peer that talks only to those whom it dials and those who dial it.
    pub fn new(secret: [u8; 32], listen: SocketAddr) -> Self {
        Self { secret, listen, advertise: None, relay: None, discovery: false }
    }

    fn discovers(&self) -> bool {
        self.discovery && self.advertise.is_none() && !self.listen.ip().is_loopback()
    }
}

/// A handle to a running endpoint. Call [`Endpoint::close`] before dropping the last clone, or
/// peers must wait to notice the silence.
#[derive(Clone, Debug)]
pub struct Endpoint {
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    quic: iroh::Endpoint,
    listen: SocketAddr,
    advertise: Option<SocketAddr>,
    relay: Option<RelayUrl>,
    is_pinned: bool,
    discovers: bool,
    arrivals: Mutex<mpsc::Receiver<Connection>>,
    /// Held so that the lobby stops when the endpoint is dropped.
    _lobby: JoinSet<()>,
}

impl Endpoint {
    /// Binds the socket and starts answering handshakes. Needs a Tokio runtime.
    pub async fn bind(config: Config) -> Result<Self, BindError> {
        let relay = config.relay.as_deref().map(parse_relay).transpose()?;
        let is_pinned = config.advertise.is_some() && relay.is_none();
        let builder = builder(&config, relay.clone());
        let (quic, listen) = if is_pinned {
            bind_pinned(builder, config.listen).await?
        } else {
            bind_roaming(builder, config.listen).await?
        };
        let (arrived, arrivals) = mpsc::channel(1);
        let mut lobby = JoinSet::new();
        let narrow = quic
            .create_server_config_builder(vec![PROTOCOL.to_vec()])
            .set_transport_config(limits::transport_config(limits::NARROW_WINDOW_BYTES));
        let own = Addressee { quic: quic.clone(), listen, advertise: config.advertise };
        lobby.spawn(lobby::run(own, Arc::new(narrow.build()), arrived));
        let shared = Shared {
            discovers: config.discovers(),
            quic,
            listen,
            advertise: config.advertise,
            relay,
            is_pinned,
            arrivals: Mutex::new(arrivals),
            _lobby: lobby,
        };
        Ok(Self { shared: Arc::new(shared) })
    }

    /// This peer's public key.
    pub fn key(&self) -> Key {
        *self.shared.quic.id().as_bytes()
    }

    /// The socket that was bound, with its real port.
    pub fn listen_address(&self) -> SocketAddr {
        self.shared.listen
    }

    /// Where others should dial: the advertised address, or else the socket's address on each
    /// interface. It changes as a laptop moves.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        match self.shared.advertise {
            Some(advertised) => vec![advertised],
            None => self.shared.quic.addr().ip_addrs().copied().collect(),
        }
    }

    /// Connects to the holder of `key`, in one round trip. It tries all of `addresses` at once,
    /// and the relay too if there is one.
    pub async fn dial(&self, key: Key, addresses: &[SocketAddr]) -> Result<Connection, DialError> {
        self.dial_naming(key, addresses, &[]).await
    }

    /// As [`Endpoint::dial`], but only an endpoint that knows itself to be at one of `addresses`
    /// answers. One that is reached through a forwarded port knows that only if it advertises it.
    pub async fn dial_exactly(
        &self,
        key: Key,
        addresses: &[SocketAddr],
    ) -> Result<Connection, DialError> {
        self.dial_naming(key, addresses, addresses).await
    }

    async fn dial_naming(
        &self,
        key: Key,
        addresses: &[SocketAddr],
        named: &[SocketAddr],
    ) -> Result<Connection, DialError> {
        let key = PublicKey::from_bytes(&key).map_err(|_| DialError::InvalidKey)?;
        let direct = addresses.iter().map(|&address| self.route_to(address));
        let relayed = self.shared.relay.clone().map(TransportAddr::Relay);
        let remote = EndpointAddr::from_parts(key, direct.chain(relayed));
        let handshake = timeout(limits::DIAL_TIMEOUT, self.shake_hands(remote, named));
        let quic = handshake.await.map_err(|_| DialError::NoAnswer)??;
        let connection = Connection::new(quic, Arc::default());
        connection.admit();
        Ok(connection)
    }

    /// Waits for a peer that dialled us and proved its key, or returns `None` once closed.
    /// It is a stranger until [`Connection::admit`]. Cancel-safe.
    pub async fn accept(&self) -> Option<Connection> {
        self.shared.arrivals.lock().await.recv().await
    }

    /// Starts a search of the local network, unless discovery is off.
    pub fn discover(&self) -> Option<Discovery> {
        let quic = &self.shared.quic;
        self.shared.discovers.then(|| Discovery::start(quic.clone(), quic.secret_key().to_bytes()))
    }

    /// Closes every connection, and waits a moment for the peers to hear of it.
    pub async fn close(&self) {
        if timeout(limits::CLOSE_TIMEOUT, self.shared.quic.close()).await.is_err() {
            tracing::debug!("some peers did not confirm the close");
        }
    }

    /// Starts afresh after silence. A crowded peer hands out a connection id with only 24 random
    /// bits, and if that is already in use, it never hears that attempt again.
    async fn shake_hands(
        &self,
        remote: EndpointAddr,
        named: &[SocketAddr],
    ) -> Result<iroh::endpoint::Connection, DialError> {
        loop {
            let options = ConnectOptions::new().with_additional_alpns(addressee::encode(named));
            let attempt = async {
                let begun = self.shared.quic.connect_with_opts(remote.clone(), PROTOCOL, options);
                Ok::<_, ConnectError>(begun.await?.await?)
            };
            match attempt.await {
                Err(error) if is_silence(&error) => {}
                outcome => return outcome.map_err(|error| DialError::Failed(error.into())),
            }
        }
    }

    fn route_to(&self, address: SocketAddr) -> TransportAddr {
        if self.shared.is_pinned {
            TransportAddr::Custom(pinned::encode(address))
        } else {
            TransportAddr::Ip(address)
        }
    }
}

fn parse_relay(text: &str) -> Result<RelayUrl, BindError> {
    let url = text.parse::<RelayUrl>().ok();
    url.filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| BindError::RelayUrl(text.to_owned()))
}

/// An endpoint with no socket yet, which knows of no server but the given relay.
fn builder(config: &Config, relay: Option<RelayUrl>) -> Builder {
    // A relay is not used until it has answered a probe, and a network may block all but HTTPS.
    let mut probes = NetReportConfig::minimal();
    probes.https_probes = relay.is_some();
    let builder = iroh::Endpoint::builder(presets::Minimal)
        .secret_key(SecretKey::from_bytes(&config.secret))
        .alpns(vec![PROTOCOL.to_vec()])
        .transport_config(limits::transport_config(limits::WIDE_WINDOW_BYTES))
        // Resuming a session with a narrower first window than it began with is a protocol error,
        // so a member who redialled a besieged peer would be turned away.
        .max_tls_tickets(0)
        .net_report_config(probes)
        // By default, a name that the system cannot resolve is sent on to public resolvers.
        .dns_resolver(DnsResolver::builder().with_system_defaults().disable_fallback().build())
        .relay_mode(relay.map_or(RelayMode::Disabled, |url| RelayMode::custom([url])))
        .clear_ip_transports();
    // A pinned endpoint needs this too: with no address to offer, iroh would try to punch a hole
    // ten times a second on every connection.
    config.advertise.into_iter().fold(builder, Builder::external_addr)
}

/// Binds a socket of our own, on which routes never change.
async fn bind_pinned(
    builder: Builder,
    listen: SocketAddr,
) -> Result<(iroh::Endpoint, SocketAddr), BindError> {
    let socket_error = |error| BindError::from_socket(listen, error);
    let socket = PinnedSocket::open(listen).await.map_err(socket_error)?;
    let bound = socket.local_address().map_err(socket_error)?;
    let quic = builder.add_custom_transport(Arc::new(socket)).bind().await;
    Ok((quic.map_err(|error| BindError::Transport(error.into()))?, bound))
}

/// Lets iroh bind the socket, follow the laptop between networks and punch holes.
async fn bind_roaming(
    builder: Builder,
    listen: SocketAddr,
) -> Result<(iroh::Endpoint, SocketAddr), BindError> {
    let builder = builder.bind_addr(listen).map_err(|error| BindError::Transport(error.into()))?;
    let quic = builder.bind().await.map_err(|error| match error {
        iroh::endpoint::BindError::Sockets { source, .. } => BindError::from_socket(listen, source),
        other => BindError::Transport(other.into()),
    })?;
    let bound = quic.bound_sockets().first().copied().unwrap_or(listen);
    Ok((quic, bound))
}

fn is_silence(error: &ConnectError) -> bool {
    let ConnectError::Connecting { source, .. } = error else { return false };
    matches!(source, ConnectingError::ConnectionError { source: ConnectionError::TimedOut, .. })
}
