//! The hub's TCP port: iroh's relay, behind a door that strangers cannot pass.
//!
//! A caller proves twice that it was given the hub's address. Its first TLS message must hold the
//! knock, or it is dropped before the hub has signed or sent anything. Its HTTP request, inside TLS,
//! must hold the token. Only then does the relay see it.

use std::{future::ready, io, sync::Arc};

use hyper::{
    Request,
    body::Incoming,
    header::AUTHORIZATION,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::rt::TokioIo;
use iroh_relay::{
    KeyCache,
    server::{
        ClientRateLimit, RelayService, http_server::RelayServiceWithNotify, streams::MaybeTlsStream,
    },
};
use rustls::{ServerConfig, server::Acceptor};
use tideline_net::{Cause, Password};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::LazyConfigAcceptor;

use crate::{
    clients::Clients,
    limits,
    lobby::{Knocked, Lobby},
    metrics::Metrics,
    sockets::Host,
};

pub(crate) struct Relay {
    pub service: RelayService,
    tls: Arc<ServerConfig>,
    knock: Vec<u8>,
    /// A digest of the right `Authorization` header. Digests are compared in constant time.
    authorization: blake3::Hash,
    metrics: Arc<Metrics>,
}

impl Relay {
    pub fn new(tls: ServerConfig, password: Password, metrics: Arc<Metrics>) -> Self {
        let mut rate = ClientRateLimit::new(limits::CLIENT_BYTES_PER_SECOND);
        rate.max_burst_bytes = Some(limits::CLIENT_BURST_BYTES);
        let service = RelayService::new(
            Default::default(),
            Default::default(),
            Some(rate),
            KeyCache::new(limits::PARSED_KEYS),
            metrics.clients.clone(),
            metrics.relay.clone(),
        );
        let authorization = blake3::hash(format!("Bearer {}", password.token()).as_bytes());
        Self { service, tls: Arc::new(tls), knock: password.knock(), authorization, metrics }
    }

    /// Answers callers, side by side, for ever.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let (mut lobby, mut handshakes) = (Lobby::default(), JoinSet::new());
        loop {
            while handshakes.try_join_next().is_some() {}
            let Ok((stream, source)) = listener.accept().await else {
                sleep(limits::ACCEPT_PAUSE).await;
                continue;
            };
            let (relay, host) = (self.clone(), Host::of(source));
            let (knocked, eviction) = lobby.enter(host);
            handshakes.spawn(async move {
                let admission =
                    timeout(limits::HANDSHAKE_TIMEOUT, relay.admit(stream, host, knocked));
                let is_admitted = tokio::select! {
                    admission = admission => matches!(admission, Ok(Ok(()))),
                    _ = eviction => false,
                };
                if !is_admitted {
                    relay.metrics.turned_away.inc();
                }
            });
        }
    }

    /// Hands a caller to the relay, if it shows the password.
    async fn admit(&self, stream: TcpStream, host: Host, knocked: Knocked) -> Result<(), Cause> {
        stream.set_nodelay(true)?;
        let opening = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        if !opening.client_hello().alpn().into_iter().flatten().any(|name| name == self.knock) {
            return Err("it did not knock".into());
        }
        knocked.set();
        let stream = MaybeTlsStream::Tls(opening.into_stream(self.tls.clone()).await?);
        let relay = RelayServiceWithNotify::new(self.service.clone(), Arc::default());
        let authorization = self.authorization;
        let door = service_fn(move |mut request: Request<Incoming>| {
            let shown = request.headers().get(AUTHORIZATION).map(|it| blake3::hash(it.as_bytes()));
            if shown != Some(authorization) {
                return ready(Err(io::ErrorKind::PermissionDenied.into()));
            }
            Clients::label(request.headers_mut(), host);
            ready(relay.call(request).into_inner().map_err(io::Error::other))
        });
        let mut http = http1::Builder::new();
        http.max_buf_size(limits::REQUEST_BYTES);
        Ok(http.serve_connection(TokioIo::new(stream), door).with_upgrades().await?)
    }
}
