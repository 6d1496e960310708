//! Connecting to a peer, so that one bad route does not hide a good one.
//!
//! iroh sends a handshake by every route that it has ever known for a key, and the first answer decides
//! it. That is quickest, so a dial begins that way. If someone else answers, or nobody does, further
//! handshakes [say whom they are for](crate::addressee), and that they are to be answered through a hub.

use std::{
    future::pending,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use iroh::{
    EndpointAddr, PublicKey, TransportAddr,
    endpoint::{
        ConnectError, ConnectOptions, ConnectingError, ConnectionError, TransportErrorCode,
    },
};
use rustls::AlertDescription;
use tokio::{
    sync::broadcast,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Budget, Change, Connection, DialError, Key,
    addressee::Terms,
    hubs::Hubs,
    limits,
    question::Asked,
    quic::Quic,
    versions::{self, Age, Mismatches},
};

/// One attempt to connect to the holder of a key.
pub(crate) struct Dial<'a> {
    pub quic: &'a iroh::Endpoint,
    pub hubs: &'a Hubs,
    pub budget: &'a Budget,
    pub changes: &'a broadcast::Sender<Change>,
    pub mismatches: &'a Mismatches,
    pub key: Key,
    pub direct: Vec<TransportAddr>,
    /// If there are any, only an endpoint at one of these is to answer.
    pub named: &'a [SocketAddr],
    pub question: Option<&'a [u8]>,
    pub callee: Callee,
}

/// Who is dialled, which decides when hubs are used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Callee {
    /// Direct routes may have a [head start](crate::hubs::Hubs::head_starts).
    Colleague,
    /// A hub's mailboxes, by any route.
    Mailboxes,
    /// The same, directly alone, because the link to that hub is late.
    LateHub,
}

impl Dial<'_> {
    pub async fn run(&self) -> Result<Connection, DialError> {
        let dialled = self.connect().await;
        match dialled {
            Ok(_) => self.mismatches.note(self.key, None),
            Err(DialError::OtherVersion(age)) => self.mismatches.note(self.key, Some(age)),
            Err(_) => {}
        }
        dialled
    }

    async fn connect(&self) -> Result<Connection, DialError> {
        let (&Self { hubs, key, .. }, began) = (self, Instant::now());
        if self.callee == Callee::LateHub {
            let _head_start = hubs.head_starts.begin(key, began + limits::DIAL_TIMEOUT);
            let dial = timeout(limits::DIAL_TIMEOUT, self.by_any_route(&self.direct));
            return dial.await.unwrap_or(Err(DialError::NoAnswer));
        }
        let dial = async {
            // The peer may come to be sought only during the dial, as when a dossier has loaded.
            if !hubs.is_present(&key) {
                // Whoever else is at an old address, the peer itself may yet come to a hub.
                let directly = async {
                    Some(self.by_any_route(&self.direct).await)
                        .filter(|it| !(hubs.seeks(&key) && matches!(it, Err(DialError::Failed(_)))))
                };
                let at_a_hub = async {
                    self.await_head_start(began).await;
                    if !hubs.is_present(&key) {
                        hubs.call(key);
                    }
                    self.arrival().await;
                    self.await_head_start(began).await;
                };
                tokio::select! {
                    Some(outcome) = directly => return outcome,
                    () = at_a_hub => {}
                }
            }
            self.directly_or_through_hubs().await
        };
        let Ok(outcome) = timeout(limits::DIAL_TIMEOUT, dial).await else {
            // A hub is slow to notice that a laptop's lid has been closed.
            if hubs.is_present(&key) {
                hubs.call(key);
            }
            return Err(DialError::NoAnswer);
        };
        let connection = outcome?;
        let is_direct = connection.remote_address().is_some();
        if self.callee == Callee::Colleague && !self.direct.is_empty() {
            hubs.head_starts.learn(connection.round_trip().filter(|_| is_direct));
        }
        Ok(connection)
    }

    fn head_start(&self) -> Duration {
        let has_one = self.callee == Callee::Colleague
            && !self.direct.is_empty()
            && !self.hubs.detours.applies_to(&self.key);
        if has_one { self.hubs.head_starts.length() } else { Duration::ZERO }
    }

    async fn await_head_start(&self, began: Instant) {
        let end = began + self.head_start();
        if end > Instant::now() {
            sleep_until(end).await;
        }
    }

    async fn arrival(&self) {
        let mut changes = self.changes.subscribe();
        while !self.hubs.is_present(&self.key) {
            _ = changes.recv().await;
        }
    }

    /// Races a handshake that any route may answer with one that only a hub may. The likelier has a head start.
    async fn directly_or_through_hubs(&self) -> Result<Connection, DialError> {
        let (key, detours) = (self.key, &self.hubs.detours);
        let routes = [self.direct.clone(), self.hubs.routes_to(key)].concat();
        let direct_start = self.head_start();
        let _direct_start = self.hubs.head_starts.begin(key, Instant::now() + direct_start);
        let head_start = limits::dial_head_start(self.hubs.round_trip_towards(&key)) + direct_start;
        let is_detoured = detours.applies_to(&key);
        let anyhow = async {
            if is_detoured {
                sleep(head_start).await;
            }
            self.by_any_route(&routes).await
        };
        let through_hubs = async {
            if !is_detoured {
                sleep(head_start).await;
            }
            let _echoes = self.hubs.echo_handshakes_to(key);
            let terms = Terms { at: self.named, holder: Some(key), is_through_hub: true };
            match self.shake_hands(&routes, terms).await {
                Ok(connection) => connection,
                Err(_) => pending().await,
            }
        };
        tokio::select! {
            outcome = anyhow => outcome.inspect(|_| detours.end(&key)),
            connection = through_hubs => {
                detours.begin(key);
                Ok(connection)
            }
        }
    }

    /// A refusal may have come from a neighbour who has the peer's private address. So it stands only
    /// if the peer does not soon answer a handshake that nobody else will.
    async fn by_any_route(&self, routes: &[TransportAddr]) -> Result<Connection, DialError> {
        let terms = Terms { at: self.named, holder: None, is_through_hub: false };
        match self.shake_hands(routes, terms).await {
            Err(refusal) if routes.len() > 1 => {
                let patience = 2 * limits::dial_head_start(self.hubs.round_trip_towards(&self.key));
                let again = self.shake_hands(routes, Terms { holder: Some(self.key), ..terms });
                timeout(patience, again).await.unwrap_or(Err(refusal))
            }
            outcome => outcome,
        }
    }

    /// Starts afresh after silence. A crowded peer hands out a connection id with only 24 random
    /// bits, and if that is already in use, it never hears that attempt again.
    async fn shake_hands(
        &self,
        routes: &[TransportAddr],
        terms: Terms<'_>,
    ) -> Result<Connection, DialError> {
        let id = PublicKey::from_bytes(&self.key).map_err(|_| DialError::InvalidKey)?;
        let remote = EndpointAddr::from_parts(id, routes.iter().cloned());
        let seed = self.quic.secret_key().to_bytes();
        loop {
            let asked =
                self.question.and_then(|it| Asked::new(&seed, &self.key, it, SystemTime::now()));
            let options = connect_options(terms, asked.as_ref());
            let attempt = Box::pin(async {
                let protocol = versions::own();
                let begun = self.quic.connect_with_opts(remote.clone(), &protocol, options);
                Ok::<_, ConnectError>(begun.await?.await?)
            });
            match attempt.await {
                Err(error) if is_silence(&error) => {}
                Err(error) if is_other_version(&error) => {
                    return Err(DialError::OtherVersion(Age::Older));
                }
                Err(error) => return Err(DialError::Failed(error.into())),
                Ok(quic) => {
                    if let Some(age) = Age::of_listener(quic.alpn()) {
                        // The listener learns the same only if the handshake ends there too.
                        tokio::spawn(timeout(
                            limits::DIAL_TIMEOUT,
                            async move { quic.closed().await },
                        ));
                        return Err(DialError::OtherVersion(age));
                    }
                    self.hubs.leave_once_direct(&quic);
                    let (quic, detours) = (Quic::tracked(quic), self.hubs.detours.clone());
                    let mut connection =
                        Connection::new(quic, Default::default(), self.budget, detours);
                    connection.asked = asked.map(Into::into);
                    connection.admit();
                    return Ok(connection);
                }
            }
        }
    }
}

fn connect_options(terms: Terms, asked: Option<&Asked>) -> ConnectOptions {
    let mut protocols = terms.encode();
    protocols.extend(versions::offered());
    protocols.extend(asked.map(|asked| asked.protocol.clone()));
    let transport = limits::transport_config_for_dialling(asked.is_some());
    ConnectOptions::new().with_transport_config(transport).with_additional_alpns(protocols)
}

fn connection_error(error: &ConnectError) -> Option<&ConnectionError> {
    match error {
        ConnectError::Connecting {
            source: ConnectingError::ConnectionError { source, .. },
            ..
        } => Some(source),
        _ => None,
    }
}

fn is_silence(error: &ConnectError) -> bool {
    matches!(connection_error(error), Some(ConnectionError::TimedOut))
}

fn is_other_version(error: &ConnectError) -> bool {
    let no_protocol = TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into());
    matches!(connection_error(error), Some(ConnectionError::ConnectionClosed(close)) if close.error_code == no_protocol)
}
