//! The hub's TCP port, where it passes packets between its clients by iroh's relay protocol.
//!
//! A caller proves twice that it was given the hub's address. Its first TLS message must hold the
//! knock, or it is dropped before the hub has signed or sent anything. Its HTTP request, inside TLS,
//! must hold the token.
//!
//! A removed member still has that address, and keys cost nothing, so whatever can run short is
//! shared out by [`Host`] first, and only then by client:
//!
//! | What | Shared out by |
//! |---|---|
//! | Places for handshakes | [`lobby`] |
//! | Places for clients, and memory for their queues | [`clients`] |
//! | The processor | [`throttle`] |
//! | The line to each client | [`fair_queue`] |
//!
//! A client also makes requests of the hub itself, at its [`desk`].
//!
//! The handshake and the frames are iroh's. Its server is not used, since that gives each client a
//! single queue, which any other client can keep full.

pub(crate) mod clients;
mod desk;
mod fair_queue;
mod lease;
pub(crate) mod lobby;
mod roll;
mod session;
mod throttle;
mod websocket;

use std::{io, net::SocketAddr, sync::Arc};

use axum::http::header::AUTHORIZATION;
use iroh_relay::{
    KeyCache,
    http::CLIENT_AUTH_HEADER,
    protos::handshake::{self, Mechanism},
    server::{Access, streams::RelayedStream},
};
use rustls::{ServerConfig, server::Acceptor};
use tideline_net::{Cause, Key, StandIn};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use self::{
    clients::Registration,
    desk::{Desk, Office},
    lobby::{Lobby, Place},
    throttle::{Throttled, Throttles},
    websocket::WebSocket,
};
use crate::{identity::Identity, limits, mailbox::Clerks, metrics::Metrics, sockets::Host};

pub(crate) struct Relay {
    tls: Arc<ServerConfig>,
    knock: Vec<u8>,
    key: Key,
    /// What the `Authorization` header must begin with. The rest of it is a [`StandIn`].
    authorization: Vec<u8>,
    parsed_keys: KeyCache,
    /// The turns of handshakes.
    openings: Semaphore,
    office: Arc<Office>,
    metrics: Arc<Metrics>,
}

impl Relay {
    pub fn new(
        tls: ServerConfig,
        identity: &Identity,
        clerks: Arc<Clerks>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            tls: Arc::new(tls),
            knock: identity.password.knock(),
            key: identity.key(),
            authorization: format!("Bearer {}", identity.password.token()).into(),
            parsed_keys: KeyCache::new(limits::PARSED_KEYS),
            openings: Semaphore::new(limits::HANDSHAKES_A_ROUND),
            office: Arc::new(Office::new(clerks, metrics.clone())),
            metrics,
        }
    }

    /// Serves callers side by side, for ever. Dropping this future disconnects them all.
    pub async fn serve(self, listener: TcpListener, lobby: Lobby) {
        let (relay, mut callers) = (Arc::new(self), JoinSet::new());
        let mut throttles = Throttles::default();
        loop {
            while callers.try_join_next().is_some() {}
            lobby.make_room(relay.metrics.clients.spare_files());
            let Ok((mut stream, source)) = listener.accept().await else {
                sleep(limits::ACCEPT_PAUSE).await;
                continue;
            };
            let (relay, host) = (relay.clone(), Host::of(source));
            let (place, eviction) = lobby.enter(host);
            if lobby.is_crowded() {
                let Ok(looked_at) = relay.look_for_knock(stream, &place) else { continue };
                stream = looked_at;
            }
            send_promptly(&stream);
            let stream = throttles.apply(stream, host, relay.metrics.slowed.clone());
            callers.spawn(async move {
                // The handshake's state is large, and a client must not hold it for as long as it stays.
                let admission = Box::pin(relay.admit(stream, source, place));
                let admitted = tokio::select! {
                    admission = admission => Some(admission),
                    _ = eviction => None,
                };
                match admitted {
                    Some(Ok((registration, socket))) => {
                        let frames = RelayedStream::new(socket, relay.parsed_keys.clone());
                        let desk = Desk::new(relay.office.clone(), registration.client.clone());
                        session::run(registration, desk, frames, &relay.metrics).await;
                    }
                    _ => _ = relay.metrics.turned_away.inc(),
                }
            });
        }
    }

    /// Notes a knock that has come already, which in a crowd may not be read until its caller has been pushed out.
    fn look_for_knock(&self, stream: TcpStream, place: &Place) -> io::Result<TcpStream> {
        let (stream, mut first) = (stream.into_std()?, [0; limits::PEEKED_BYTES]);
        let first = stream.peek(&mut first).map_or(&[][..], |bytes| &first[..bytes]);
        if first.windows(self.knock.len()).any(|it| it == self.knock) {
            place.note_knock();
        }
        TcpStream::from_std(stream)
    }

    /// Makes a caller a client, if it shows the password, proves a key and finds a place.
    async fn admit(
        &self,
        stream: Throttled,
        source: SocketAddr,
        place: Place,
    ) -> Result<(Registration, Box<WebSocket>), Cause> {
        let (came_at, _wait) = (Instant::now(), self.metrics.handshakes.begin());
        let turn = async {
            let mut opening = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
            if !opening.client_hello().alpn().into_iter().flatten().any(|name| name == self.knock) {
                return Err("it did not knock".into());
            }
            place.note_knock();
            opening.io.await_opening(&self.openings).await;
            Ok::<_, Cause>(opening)
        };
        let opening = timeout(limits::HANDSHAKE_TIMEOUT, turn).await??;
        if came_at.elapsed() > limits::HANDSHAKE_WAIT || opening.io.is_closed() {
            return Err("it has gone, or soon will".into());
        }
        // Its state is larger still, and is not made for those who are only waiting.
        timeout(limits::HANDSHAKE_END, Box::pin(self.shake_hands(opening, source))).await?
    }

    async fn shake_hands(
        &self,
        opening: StartHandshake<Throttled>,
        source: SocketAddr,
    ) -> Result<(Registration, Box<WebSocket>), Cause> {
        let stream = opening.into_stream(self.tls.clone()).await?;
        let (headers, mut socket) = WebSocket::accept(stream, &self.authorization).await?;
        let proof = headers.get(CLIENT_AUTH_HEADER).cloned();
        let proven = handshake::serverside(&mut socket, proof).await?;
        // The protocol's other proof answers a bare challenge, which a hostile hub could pass on to its
        // own client, and so take that client's place here.
        if proven.mechanism != Mechanism::SignedKeyMaterial {
            return Err("its signature is not of this TLS session".into());
        }
        let token = headers.get(AUTHORIZATION).map_or(&[][..], |it| it.as_bytes());
        let key = match token.get(self.authorization.len()..).unwrap_or_default() {
            // An older peer is let in, so that its colleagues can tell it that it is older.
            [] => proven.client_key,
            word => StandIn::decode(word)
                .and_then(|it| it.verify(self.key, proven.client_key))
                .ok_or("its key stands for nobody")?,
        };
        let registration = self.metrics.clients.register(key, source);
        let access = match registration {
            Some(_) => Access::Allow,
            None => Access::Deny { reason: Some("the hub is full".into()) },
        };
        proven.authorize_if(access, &mut socket).await?;
        let registration = registration.ok_or("the hub is full")?;
        if self.metrics.clients.is_charged(&registration.client) {
            socket.charge_to(&registration.client.account);
        }
        Ok((registration, Box::new(socket)))
    }
}

/// Keeps what waits for a slow client in its fair queue, and out of the kernel's, which is first come,
/// first served. A system that refuses is less fair, but works.
fn send_promptly(stream: &TcpStream) {
    _ = stream.set_nodelay(true);
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(limits::UNSENT_BYTES as u32).ok();
}
