//! Leaving the hub once routers allow a direct path. iroh punches the holes. For that it must learn
//! this peer's public address, which it asks of the hubs by QUIC address discovery, and it must be
//! told that any direct path is better than a relayed one.

use std::{collections::BTreeSet, sync::Arc};

use iroh::{
    RelayConfig, RelayUrl,
    endpoint::transports::{
        Addr, FourTuple, PathSelection, PathSelectionContext, PathSelectionData, PathSelector,
    },
};
use iroh_relay::RelayQuicConfig;
use tokio::sync::watch;

use super::{Hub, address::Kind};
use crate::aliases::is_hub;
use crate::limits;

/// Keeps iroh's list of whom to ask equal to the connected hubs. iroh waits seconds for every one
/// that it has listed, so a dead hub must not be among them.
pub(super) async fn ask_for_address(
    quic: iroh::Endpoint,
    mut connected: watch::Receiver<BTreeSet<Hub>>,
) {
    let mut listed = BTreeSet::<RelayConfig>::new();
    while connected.changed().await.is_ok() {
        let wanted = BTreeSet::from_iter(connected.borrow().iter().flat_map(observers));
        for observer in listed.difference(&wanted) {
            quic.remove_relay(&observer.url).await;
        }
        for observer in wanted.difference(&listed) {
            quic.insert_relay(observer.url.clone(), Arc::new(observer.clone())).await;
        }
        listed = wanted;
    }
}

/// Where a hub tells callers their addresses. Asking would go round a proxy.
fn observers(hub: &Hub) -> Vec<RelayConfig> {
    match &hub.0 {
        _ if hub.is_proxied() => Vec::new(),
        Kind::Relay(url) if url.scheme() == "https" => vec![url.clone().into()],
        Kind::Relay(_) => Vec::new(),
        Kind::Tideline { sockets, .. } => Vec::from_iter(sockets.iter().filter_map(|socket| {
            let url = format!("https://{socket}").parse::<RelayUrl>().ok()?;
            Some(RelayConfig::new(url, Some(RelayQuicConfig::new(socket.port()))))
        })),
    }
}

/// Chooses a direct path over a relayed one, and otherwise the quickest.
#[derive(Debug)]
pub(super) struct PreferDirect;

impl PathSelector for PreferDirect {
    fn select(&self, context: &PathSelectionContext<'_>) -> PathSelection {
        let cost = |path: &PathSelectionData| {
            let is_current = Some(path.network_path()) == context.current();
            let switching = if is_current { Default::default() } else { limits::PATH_SWITCH_GAIN };
            Some((is_relayed(path.network_path()), path.stats()?.rtt + switching))
        };
        let open = context.paths().filter_map(|path| Some((cost(&path)?, path)));
        let mut selection = PathSelection::none();
        if let Some((_, best)) = open.min_by_key(|(cost, _)| *cost) {
            selection.set(&best);
        }
        selection
    }
}

fn is_relayed(path: &FourTuple) -> bool {
    matches!(path.remote(), Addr::Custom(address) if is_hub(&address))
}
