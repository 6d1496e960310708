//! The stream of bytes that leads to a hub or a plain relay: TCP, perhaps through a proxy.

use std::{io, net::SocketAddr, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpSocket, TcpStream, lookup_host},
    time::{Instant, sleep_until},
};
use tokio_rustls::TlsConnector;
use url::Url;

use super::{
    proxy::{Proxy, ProxyFault},
    trust,
};
use crate::{Cause, limits};

pub(super) trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub(super) type Tunnel = Box<dyn Duplex>;

/// How large the packets of a TCP connection are, in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Segments {
    Full,
    /// For a path that may drop large packets without a word, on which TCP would send them for ever.
    Small,
}

/// What earlier attempts on this network have taught.
#[derive(Clone, Debug, Default)]
pub(super) struct Lessons {
    /// The addresses whose last connection stalled, and whose next has small segments.
    stalled: Vec<SocketAddr>,
    /// The addresses that accepted a connection and then failed its handshakes, the latest last.
    suspects: Vec<SocketAddr>,
}

impl Lessons {
    /// Notes how the handshakes at an address went. Something other than the relay may be listening there.
    pub fn note_handshakes(&mut self, address: SocketAddr, have_failed: bool) {
        set_listed(&mut self.suspects, address, have_failed);
    }

    /// Notes how a connection to an address ended.
    pub fn note_ending(&mut self, address: SocketAddr, has_stalled: bool) {
        set_listed(&mut self.stalled, address, has_stalled);
    }

    /// Notes that no address accepts connections, which explains any stall.
    pub fn note_outage(&mut self) {
        self.stalled.clear();
    }

    fn segments(&self, address: SocketAddr) -> Segments {
        if self.stalled.contains(&address) { Segments::Small } else { Segments::Full }
    }

    /// `None` for an address that is not suspected, which sorts first.
    fn suspicion(&self, address: SocketAddr) -> Option<usize> {
        self.suspects.iter().position(|&it| it == address)
    }
}

/// Puts an address at the end of a short list, or takes it out.
fn set_listed(list: &mut Vec<SocketAddr>, address: SocketAddr, is_listed: bool) {
    list.retain(|&it| it != address);
    list.extend(is_listed.then_some(address));
    list.drain(..list.len().saturating_sub(limits::HUB_SOCKETS));
}

/// A TCP connection to a relay, or to the proxy that leads there.
pub(super) struct FirstHop {
    stream: TcpStream,
    proxy: Option<Proxy>,
    pub address: SocketAddr,
    /// How long it took to be accepted.
    pub round_trip: Duration,
}

impl FirstHop {
    /// Connects to the proxy if there is one, or else to one of `sockets`, or with none to the host of `to`.
    pub async fn open(
        to: &Url,
        sockets: &[SocketAddr],
        proxy: Option<Proxy>,
        lessons: &Lessons,
    ) -> Result<Self, Cause> {
        let (address, (stream, round_trip)) = match &proxy {
            Some(proxy) => {
                proxy.check_login()?;
                dial_proxy(proxy, lessons).await.map_err(|error| match lacks_network(&error) {
                    true => error,
                    false => ProxyFault::Absent.into(),
                })?
            }
            None if !sockets.is_empty() => dial(sockets.to_vec(), lessons).await?,
            None => dial(lookup_host(host_and_port(to)?).await?.collect(), lessons).await?,
        };
        stream.set_nodelay(true)?;
        Ok(Self { stream, proxy, address, round_trip })
    }

    /// Whether it leads to the relay itself.
    pub fn is_last(&self) -> bool {
        self.proxy.is_none()
    }

    /// Goes through the proxy, if there is one.
    pub async fn lead_to(self, to: &Url) -> Result<Tunnel, Cause> {
        let mut tunnel: Tunnel = Box::new(self.stream);
        if let Some(proxy) = self.proxy {
            tunnel = secure(tunnel, &proxy.url, &trust::by_authorities()?).await?;
            proxy.ask_for_passage(&mut tunnel, to).await?;
        }
        Ok(tunnel)
    }
}

async fn dial_proxy(proxy: &Proxy, lessons: &Lessons) -> Result<Dialled, Cause> {
    let hosts = lookup_host((proxy.host(), 0)).await?;
    let sockets = hosts.flat_map(|it| proxy.ports.iter().map(move |&port| (it.ip(), port).into()));
    dial(sockets.collect(), lessons).await
}

fn lacks_network(error: &Cause) -> bool {
    error
        .downcast_ref()
        .is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::NetworkUnreachable)
}

/// The address that accepted a connection, the connection, and how long that took.
type Dialled = (SocketAddr, (TcpStream, Duration));

/// Tries the addresses in turn, a moment apart, so that one which is silent does not hold up the rest.
/// Those that are suspected come last, and later. It fails once every one of them has refused.
async fn dial(mut addresses: Vec<SocketAddr>, lessons: &Lessons) -> Result<Dialled, Cause> {
    addresses.first().ok_or("its name has no address")?;
    addresses.sort_by_key(|&it| lessons.suspicion(it));
    let is_suspect = |&address: &SocketAddr| lessons.suspicion(address).is_some();
    let (mut hopeful, mut tries) = (addresses.clone(), FuturesUnordered::new());
    let (mut begun, mut next_at) = (0, Instant::now());
    loop {
        if next_at <= Instant::now() {
            let address = addresses[begun % addresses.len()];
            tries.push(async move { (address, connect(address, lessons.segments(address)).await) });
            begun += 1;
            next_at = Instant::now()
                + match begun < 2 * addresses.len() {
                    _ if addresses.get(begun).is_some_and(is_suspect) => {
                        limits::RELAY_SUSPECT_STAGGER
                    }
                    true => limits::RELAY_ADDRESS_STAGGER,
                    false => limits::RELAY_RETRY_STAGGER,
                };
        }
        // On a busy machine both are ready, and another try would only be one more caller for the hub.
        tokio::select! {
            biased;
            Some((address, outcome)) = tries.next() => {
                hopeful.retain(|&it| it != address);
                if outcome.is_ok() || hopeful.is_empty() {
                    return Ok((address, outcome?));
                }
                if begun < addresses.len() {
                    next_at = Instant::now();
                }
            }
            () = sleep_until(next_at) => {}
        }
    }
}

async fn connect(address: SocketAddr, segments: Segments) -> io::Result<(TcpStream, Duration)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Windows finds such paths by itself, and a system that refuses the size may too.
    if segments == Segments::Small {
        #[cfg(unix)]
        socket2::SockRef::from(&socket).set_tcp_mss(limits::SMALL_SEGMENT_BYTES).ok();
    }
    let began = Instant::now();
    Ok((socket.connect(address).await?, began.elapsed()))
}

/// Begins TLS, if `url` calls for it.
pub(super) async fn secure(tunnel: Tunnel, url: &Url, tls: &TlsConnector) -> Result<Tunnel, Cause> {
    if url.scheme() != "https" {
        return Ok(tunnel);
    }
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    Ok(Box::new(tls.connect(ServerName::try_from(host.to_owned())?, tunnel).await?))
}

pub(super) fn host_and_port(url: &Url) -> Result<String, Cause> {
    let (host, port) = url.host_str().zip(url.port_or_known_default()).ok_or("it names no host")?;
    Ok(format!("{host}:{port}"))
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn each_address_has_its_turn_while_handshakes_fail() -> Result<(), Cause> {
        let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let sockets = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let (to, mut lessons) = ("https://relay.invalid/".parse()?, Lessons::default());
        for expected in sockets.repeat(2) {
            let hop = FirstHop::open(&to, &sockets, None, &lessons).await?;
            assert_eq!(hop.address, expected);
            lessons.note_handshakes(hop.address, true);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_proxy_is_shown_its_password_and_asked_for_the_relay() -> Result<(), Cause> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy = Proxy::parse(&format!("http://ana:secret@{}", listener.local_addr()?));
        let to = "http://relay.invalid/".parse()?;
        let serve = async {
            let (mut stream, mut request) =
                (tokio::io::BufReader::new(listener.accept().await?.0), String::new());
            while stream.read_line(&mut request).await? > 2 {}
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n!").await?;
            Ok::<_, Cause>(request)
        };
        let open = async {
            let hop = FirstHop::open(&to, &[], proxy, &Lessons::default()).await?;
            hop.lead_to(&to).await
        };
        let (request, mut tunnel) = tokio::try_join!(serve, open)?;
        assert!(request.starts_with("CONNECT relay.invalid:80 "), "{request}");
        assert!(request.contains("Proxy-Authorization: Basic YW5hOnNlY3JldA==\r\n"), "{request}");
        assert_eq!(tunnel.read_u8().await?, b'!');
        Ok(())
    }
}
