//! Figures for Prometheus. They name no key and no address.

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Instant,
};

use axum::{Router, extract::State, http::header, response::IntoResponse, routing::get};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};
use tokio::net::TcpListener;

use crate::{lateness::Lateness, relay::clients::Clients};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the hub counts as it runs.
pub(crate) struct Metrics {
    pub clients: Arc<Clients>,
    pub received: Traffic,
    pub sent: Traffic,
    pub slowed: Counter,
    pub turned_away: Counter,
    pub fell_silent: Counter,
    pub evicted: Counter,
    pub lateness: Lateness,
    pub addresses_told: Counter,
    pub mailbox_dials: Counter,
    pub mailbox_requests: Counter,
    pub mailbox_bytes: Gauge,
    pub locker_bytes: Gauge,
    pub locker_calls: Counter,
    pub alarms: Waits,
    pub reads: Waits,
    pub posts: Waits,
    /// Of long replies, for room on the line.
    pub line: Waits,
    pub handshakes: Waits,
    pub writing_seconds: Counter<f64, AtomicU64>,
}

/// How many callers are waiting for one kind of answer, and how long each has had to.
pub(crate) struct Waits {
    waiting: Gauge,
    seconds: Histogram,
}

/// One of those waits, until this is dropped.
pub(crate) struct Wait<'a>(&'a Waits, Instant);

impl Default for Waits {
    fn default() -> Self {
        let seconds = Histogram::new([0.001, 0.005, 0.01, 0.05, 0.1, 0.5, 1.0, 4.0]);
        Self { waiting: Gauge::default(), seconds }
    }
}

impl Waits {
    pub fn begin(&self) -> Wait<'_> {
        self.waiting.inc();
        Wait(self, Instant::now())
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.waiting.dec();
        self.0.seconds.observe(self.1.elapsed().as_secs_f64());
    }
}

/// What passes through the relay in one direction.
#[derive(Default)]
pub(crate) struct Traffic {
    packets: Counter,
    bytes: Counter,
}

impl Traffic {
    /// Counts a packet of this size.
    pub fn count(&self, bytes: usize) {
        self.packets.inc();
        self.bytes.inc_by(bytes as u64);
    }
}

impl Metrics {
    pub fn new(clients: Clients) -> Self {
        Self {
            clients: Arc::new(clients),
            received: Traffic::default(),
            sent: Traffic::default(),
            slowed: Counter::default(),
            turned_away: Counter::default(),
            fell_silent: Counter::default(),
            evicted: Counter::default(),
            lateness: Lateness::default(),
            addresses_told: Counter::default(),
            mailbox_dials: Counter::default(),
            mailbox_requests: Counter::default(),
            mailbox_bytes: Gauge::default(),
            locker_bytes: Gauge::default(),
            locker_calls: Counter::default(),
            alarms: Waits::default(),
            reads: Waits::default(),
            posts: Waits::default(),
            line: Waits::default(),
            handshakes: Waits::default(),
            writing_seconds: Counter::default(),
        }
    }

    /// The figures in Prometheus's text format.
    pub fn render(&self) -> String {
        let mut registry = Registry::with_prefix("tideline_hub");
        for (name, help, value) in [
            ("clients", "Peers that are connected", self.clients.count()),
            ("client_limit", "The most peers that can be", self.clients.capacity),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        registry.register("mailbox_bytes", "The size of the mailboxes", self.mailbox_bytes.clone());
        registry.register(
            "exhibit_bytes",
            "The room that exhibits take",
            self.locker_bytes.clone(),
        );
        for (name, help, value) in [
            ("connections", "Connections that were admitted", self.clients.admitted.get()),
            ("turned_away", "Callers that showed no password in time", self.turned_away.get()),
            ("fell_silent", "Peers that were dropped for not answering", self.fell_silent.get()),
            ("evicted", "Peers that were dropped for want of room", self.evicted.get()),
            ("received_bytes", "Bytes that peers sent for others", self.received.bytes.get()),
            ("sent_bytes", "Bytes that were passed on", self.sent.bytes.get()),
            ("received_packets", "Packets that peers sent", self.received.packets.get()),
            ("sent_packets", "Packets that were passed on", self.sent.packets.get()),
            ("dropped_packets", "Packets that found a full queue", self.clients.dropped.get()),
            ("slowed", "Connections that sent too fast", self.slowed.get()),
            ("addresses_told", "Peers told their public address", self.addresses_told.get()),
            (
                "mailbox_dials",
                "Connections to the mailboxes beside the links",
                self.mailbox_dials.get(),
            ),
            ("mailbox_requests", "Requests to the mailboxes", self.mailbox_requests.get()),
            ("exhibit_calls", "Connections about exhibits", self.locker_calls.get()),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, waits) in [
            ("alarms", &self.alarms),
            ("reads", &self.reads),
            ("posts", &self.posts),
            ("long_replies", &self.line),
            ("handshakes", &self.handshakes),
        ] {
            let (waiting, seconds) = (waits.waiting.clone(), waits.seconds.clone());
            registry.register(format!("{name}_waiting"), format!("Unanswered {name}"), waiting);
            registry.register(format!("{name}_seconds"), format!("The waits for {name}"), seconds);
        }
        let (help, lateness) = ("How long work has lately waited for a core", self.lateness.get());
        registry.register("lateness_seconds", help, ConstGauge::new(lateness.as_secs_f64()));
        let help = "How long the one thread that writes has been busy";
        registry.register("writing_seconds", help, self.writing_seconds.clone());
        let mut text = String::new();
        // Writing to a string cannot fail.
        _ = encode(&mut text, &registry);
        text
    }
}

/// Answers `GET /metrics`, for ever.
pub(crate) async fn serve(listener: TcpListener, metrics: Arc<Metrics>) {
    let page = async |State(metrics): State<Arc<Metrics>>| {
        ([(header::CONTENT_TYPE, CONTENT_TYPE)], metrics.render()).into_response()
    };
    let router = Router::new().route("/metrics", get(page)).with_state(metrics);
    if let Err(error) = axum::serve(listener, router).await {
        tracing::warn!(%error, "the metrics are no longer served");
    }
}
