//! Finding peers on the local network, by multicast DNS.

use std::{net::SocketAddr, time::Duration};

use futures_lite::{StreamExt, stream};
use iroh_mdns_address_lookup::{DiscoveryEvent, MdnsAddressLookup};

use crate::Key;

const SERVICE_NAME: &str = "tideline";
/// About how often the network as a whole is asked who is there.
const CADENCE: Duration = Duration::from_secs(2);

/// Starts announcing and listening. A laptop with no network must still start, so failure is
/// only logged.
pub(crate) fn start(endpoint: &iroh::Endpoint) -> Option<MdnsAddressLookup> {
    let lookup = MdnsAddressLookup::builder()
        .service_name(SERVICE_NAME)
        .discovery_cadence(CADENCE)
        .build(endpoint.id())
        .inspect_err(|error| tracing::warn!(%error, "discovery on the local network is off"))
        .ok()?;
    endpoint.address_lookup().ok()?.add(lookup.clone());
    Some(lookup)
}

/// An announcement on the local network. Anyone can make one: only dialling proves the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Neighbour {
    /// Who it claims to be.
    pub key: Key,
    /// Where it claims to listen.
    pub addresses: Vec<SocketAddr>,
}

/// Peers as they appear on the local network.
pub struct Neighbours {
    events: stream::Boxed<DiscoveryEvent>,
}

impl Neighbours {
    pub(crate) async fn subscribe(lookup: Option<&MdnsAddressLookup>) -> Self {
        let events = match lookup {
            Some(lookup) => lookup.subscribe().await.boxed(),
            None => stream::empty().boxed(),
        };
        Self { events }
    }

    /// Waits for a peer to appear or move. Returns `None` if discovery is off. Cancel-safe.
    pub async fn next(&mut self) -> Option<Neighbour> {
        self.events
            .find_map(|event| match event {
                DiscoveryEvent::Discovered { endpoint_info, .. } => Some(Neighbour {
                    key: *endpoint_info.endpoint_id.as_bytes(),
                    addresses: endpoint_info.ip_addrs().copied().collect(),
                }),
                _ => None,
            })
            .await
    }
}
