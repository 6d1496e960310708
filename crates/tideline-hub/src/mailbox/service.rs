//! The mailboxes on the network. They are an ordinary endpoint under the hub's key, which laptops
//! reach over UDP on the port after the hub's, or else through the hub's own relay.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{SystemTime, UNIX_EPOCH},
};

use tideline_core::Key;
use tideline_mailbox::{Request, limits::FRAME_BYTES};
use tideline_net::{
    BindError, Config, Connection, Endpoint, FirstFlight, FrameReceiver, FrameSender, Hub, Motion,
    Password, StreamError,
};
use tokio::{
    task::spawn_blocking,
    time::{interval, timeout},
};

use super::{Caller, Store, line::Line, turns::Turns};
use crate::{identity::Identity, limits, metrics::Metrics};

pub(crate) struct Service {
    pub endpoint: Endpoint,
    password: Password,
    store: Mutex<Store>,
    turns: Turns,
    line: Line,
    metrics: Arc<Metrics>,
}

impl Service {
    /// Binds the endpoint of the hub at `address`, whose relay is listening at `listen`.
    pub async fn bind(
        identity: &Identity,
        address: &Hub,
        listen: SocketAddr,
        store: Store,
        metrics: Arc<Metrics>,
    ) -> Result<Self, BindError> {
        let beside = SocketAddr::new(listen.ip(), listen.port().wrapping_add(1));
        let advertise = address.mailbox_sockets().first().copied();
        let line = Line::default();
        let watched = line.clone();
        let first_flight: FirstFlight = Arc::new(move || watched.first_flight_bytes());
        let config = |listen| Config {
            first_flight: first_flight.clone(),
            budget: metrics.clients.budget.clone(),
            ..Config::new(identity.secret, listen)
        };
        let endpoint = match Endpoint::bind(Config { advertise, ..config(beside) }).await {
            Ok(endpoint) => endpoint,
            Err(error) => {
                tracing::warn!(%error, "laptops will reach the mailboxes through the relay");
                Endpoint::bind(config((listen.ip(), 0).into())).await?
            }
        };
        let own_relay =
            Hub::new(identity.key(), identity.password, vec![from_this_machine(listen)]);
        endpoint.set_hubs(own_relay.into_iter().map(|hub| (hub, BTreeSet::new())).collect());
        let (password, store) = (identity.password, Mutex::new(store));
        Ok(Self { endpoint, password, store, turns: Turns::default(), line, metrics })
    }

    /// Answers callers until the endpoint is closed.
    pub async fn serve(self: Arc<Self>) {
        let requests = async {
            while let Some(connection) = self.endpoint.accept().await {
                let serving = self.clone().serve_caller(connection.clone());
                tokio::spawn(async move {
                    tokio::select! {
                        () = serving => {}
                        never = connection.charge_for_unread() => match never {},
                    }
                });
            }
        };
        tokio::join!(requests, self.tell_alarms());
    }

    /// Answers each dial whose question is the password with the caller's alarms.
    async fn tell_alarms(self: &Arc<Self>) {
        while let Some(question) = self.endpoint.next_question().await {
            let caller = Key(question.caller);
            if self.password.matches(&question.bytes)
                && let Some(Some(alarms)) =
                    self.clone().with_store(move |it| it.alarms(caller)).await
            {
                question.answer_even_if_late(alarms.encode());
            }
        }
    }

    /// Removes expired parcels and looks for damage, now and then, for ever.
    pub async fn expire(self: Arc<Self>) {
        let mut period = interval(limits::EXPIRY_PERIOD);
        loop {
            period.tick().await;
            _ = self.clone().with_store(|store| store.expire(unix_seconds())).await;
            _ = self.clone().with_store(Store::check).await;
        }
    }

    /// Answers one caller's requests in turn, so that each connection has at most one in a queue.
    async fn serve_caller(self: Arc<Self>, connection: Connection) {
        while let Ok(Ok(halves)) = timeout(limits::MAILBOX_IDLE, connection.accept_stream()).await {
            // A request whose connection has been cut off must not stay in a queue.
            let is_answered = tokio::select! {
                answered = self.answer(&connection, halves) => answered.is_some(),
                _ = connection.closed() => false,
            };
            if !is_answered {
                return connection.close("that was not a whole request with the password");
            }
        }
        connection.close("idle");
    }

    /// Returns only once the caller has all of the reply, since closing would discard the rest.
    async fn answer(
        self: &Arc<Self>,
        connection: &Connection,
        (mut sender, mut receiver): (FrameSender, FrameReceiver),
    ) -> Option<()> {
        let motion = Motion::default();
        sender.report_to(&motion);
        receiver.report_to(&motion);
        let reading = async {
            let shown = receiver.receive(size_of::<Password>()).await.ok()??;
            self.password.matches(&shown).then(|| connection.admit())?;
            receiver.receive(FRAME_BYTES).await.ok()?
        };
        let frame = motion.unless_stalled(limits::MAILBOX_STALL, reading).await??;
        let caller =
            Caller { key: Key(connection.remote_key()), address: connection.remote_address() };
        let (request, charge) =
            (Request::decode(&frame).ok()?, connection.account().charge(frame.len()));
        drop(frame);
        let turn = self.turns.take(caller, request.is_adding()).await;
        let clients = self.metrics.clients.clone();
        // The post is durable before anyone is told of it, and they are told even if its poster has gone.
        let reply = self.clone().with_store(move |store| {
            let reply = store.answer(caller, &request, unix_seconds());
            for (recipient, alarms) in store.pushes(&request, &reply) {
                clients.push(&recipient.0, alarms.encode());
            }
            reply
        });
        let reply = reply.await?.encode();
        drop((charge, turn));
        self.metrics.mailbox_requests.inc();
        let delivery = async {
            sender.send(self.line.carry(connection.account().charged(reply))).await.ok()?;
            // A caller who has read the reply may drop the stream before its end has come.
            matches!(sender.finish().await, Ok(()) | Err(StreamError::Abandoned)).then_some(())
        };
        motion.unless_stalled(limits::MAILBOX_STALL, delivery).await?
    }

    async fn with_store<T: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce(&mut Store) -> T + Send + 'static,
    ) -> Option<T> {
        let blocking = move || {
            let mut store: MutexGuard<Store> =
                self.store.lock().unwrap_or_else(PoisonError::into_inner);
            let outcome = work(&mut store);
            self.metrics.mailbox_bytes.set(store.size_bytes() as i64);
            outcome
        };
        spawn_blocking(blocking).await.ok()
    }
}

/// Where a socket that is bound to `listen` is dialled from its own machine.
fn from_this_machine(listen: SocketAddr) -> SocketAddr {
    match listen {
        _ if !listen.ip().is_unspecified() => listen,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, listen.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, listen.port()).into(),
    }
}

fn unix_seconds() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs() as u32)
}
