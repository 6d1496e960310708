//! Who is connected to the relay, and from where.

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard, PoisonError},
};

use hyper::{HeaderMap, header::HeaderValue};
use iroh_base::EndpointId;
use iroh_relay::server::{Access, AccessControl, ClientRequest, ConnectionId};
use prometheus_client::metrics::counter::Counter;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tideline_net::Key;

use crate::{limits, sockets::Host};

/// The relay shows its access control a client's request but not its address, so that is put in.
const HOST_HEADER: &str = "tideline-host";

#[derive(Debug)]
pub(crate) struct Clients {
    /// The most that are served at once.
    pub capacity: usize,
    /// How many connections have been admitted.
    pub admitted: Counter,
    /// The key of the hub's own mailboxes, which connect like a client but are not counted as one.
    own_key: Key,
    table: Mutex<Table>,
}

#[derive(Debug, Default)]
struct Table {
    hosts: HashMap<ConnectionId, Host>,
    counts: HashMap<Host, usize>,
}

impl Clients {
    /// Raises this process's limit on open files as far as it may, since each client takes one.
    pub fn new(own_key: Key) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let capacity = files.saturating_sub(limits::RESERVED_FILES).max(files / 2);
        Self {
            capacity: capacity.min(limits::CLIENTS),
            admitted: Counter::default(),
            own_key,
            table: Mutex::default(),
        }
    }

    /// Notes in a request where it came from, in place of whatever its sender claimed.
    pub fn label(request: &mut HeaderMap, host: Host) {
        match HeaderValue::try_from(host.0.to_string()) {
            Ok(value) => request.insert(HOST_HEADER, value),
            Err(_) => request.remove(HOST_HEADER),
        };
    }

    pub fn count(&self) -> usize {
        self.table().hosts.len()
    }

    pub fn count_at(&self, host: Host) -> usize {
        self.table().counts.get(&host).copied().unwrap_or(0)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl AccessControl for Clients {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        if *request.endpoint_id().as_bytes() == self.own_key {
            return Access::Allow;
        }
        let label = request.headers().get(HOST_HEADER);
        let host = label.and_then(|label| label.to_str().ok()?.parse().ok()).map(Host);
        let mut table = self.table();
        let Some(host) = host.filter(|_| table.hosts.len() < self.capacity) else {
            return Access::Deny { reason: Some("the hub is full".into()) };
        };
        table.hosts.insert(request.connection_id(), host);
        *table.counts.entry(host).or_default() += 1;
        self.admitted.inc();
        Access::Allow
    }

    fn on_disconnect(&self, _key: EndpointId, connection: ConnectionId) {
        let mut table = self.table();
        let Some(host) = table.hosts.remove(&connection) else { return };
        if let Some(count) = table.counts.remove(&host).filter(|&count| count > 1) {
            table.counts.insert(host, count - 1);
        }
    }
}
