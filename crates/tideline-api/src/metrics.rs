//! Figures for Prometheus. They name no dossier and no person.

use std::time::Instant;

use axum::{
    Extension,
    extract::{MatchedPath, Request, State},
    http::header,
    middleware::Next,
    response::{IntoResponse, Response},
};
use prometheus_client::{
    encoding::{EncodeLabelSet, text::encode},
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use tideline::{Problem, Service, dossiers, network};

use crate::Failure;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What must be counted as it happens. The rest is read when it is asked for.
#[derive(Clone)]
pub(crate) struct Metrics {
    requests: Family<Outcome, Histogram>,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq, EncodeLabelSet)]
struct Outcome {
    route: String,
    status: u16,
}

impl Default for Metrics {
    fn default() -> Self {
        let half_a_millisecond_to_half_a_minute =
            || Histogram::new(exponential_buckets(0.0005, 4.0, 9));
        Self { requests: Family::new_with_constructor(half_a_millisecond_to_half_a_minute) }
    }
}

pub(crate) async fn measure(
    State(metrics): State<Metrics>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    let started = Instant::now();
    let response = next.run(request).await;
    let outcome = Outcome { route, status: response.status().as_u16() };
    metrics.requests.get_or_create(&outcome).observe(started.elapsed().as_secs_f64());
    response
}

/// Figures for Prometheus.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = CONTENT_TYPE)))]
pub(crate) async fn metrics(
    State(service): State<Service>,
    Extension(metrics): Extension<Metrics>,
) -> Result<impl IntoResponse, Failure> {
    let (dossiers, contacts) = (dossiers::list(&service).await?, network::contacts(&service).await);
    let contacts = || contacts.peers.values();
    let operations = dossiers.iter().map(|dossier| dossier.operations as usize).sum();
    let mut registry = Registry::with_prefix("tideline");
    for (name, help, value) in [
        ("dossiers", "Dossiers in the home", dossiers.len()),
        ("open_dossiers", "Those that are in memory", service.dossiers_in_memory()),
        ("operations", "Operations saved in them", operations),
        ("peers", "Peers that are connected", contacts().filter(|it| it.connected).count()),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, help, value) in [
        ("sent_bytes", "Bytes sent to peers", contacts().map(|it| it.sent_bytes).sum::<u64>()),
        ("received_bytes", "Bytes from peers", contacts().map(|it| it.received_bytes).sum()),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let requests = metrics.requests.clone();
    registry.register("request_seconds", "Time taken to answer the local API", requests);
    let mut text = String::new();
    encode(&mut text, &registry).map_err(Problem::unexpected)?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}
