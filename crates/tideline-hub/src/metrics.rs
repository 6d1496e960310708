//! Figures for Prometheus. They name no key and no address.

use std::sync::Arc;

use axum::{Router, extract::State, http::header, response::IntoResponse, routing::get};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use tokio::net::TcpListener;

use crate::relay::clients::Clients;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the hub counts as it runs.
pub(crate) struct Metrics {
    pub clients: Arc<Clients>,
    pub received: Traffic,
    pub sent: Traffic,
    pub slowed: Counter,
    pub turned_away: Counter,
    pub addresses_told: Counter,
    pub mailbox_requests: Counter,
    pub mailbox_bytes: Gauge,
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
            addresses_told: Counter::default(),
            mailbox_requests: Counter::default(),
            mailbox_bytes: Gauge::default(),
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
        for (name, help, value) in [
            ("connections", "Connections that were admitted", self.clients.admitted.get()),
            ("turned_away", "Callers that showed no password in time", self.turned_away.get()),
            ("received_bytes", "Bytes that peers sent for others", self.received.bytes.get()),
            ("sent_bytes", "Bytes that were passed on", self.sent.bytes.get()),
            ("received_packets", "Packets that peers sent", self.received.packets.get()),
            ("sent_packets", "Packets that were passed on", self.sent.packets.get()),
            ("dropped_packets", "Packets that found a full queue", self.clients.dropped.get()),
            ("slowed", "Connections that sent too fast", self.slowed.get()),
            ("addresses_told", "Peers told their public address", self.addresses_told.get()),
            ("mailbox_requests", "Requests to the mailboxes", self.mailbox_requests.get()),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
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
