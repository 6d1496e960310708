//! Reaching peers that are behind routers, through hubs.
//!
//! A hub speaks iroh's relay protocol, but iroh's own client for it is not used. That client can be
//! reached at only one relay, waits up to 16 s to reconnect, and lets a dead relay hold up the others
//! (`journal/hubs.md`). Here every hub has a [`Link`] of its own, and iroh sees them all as one more
//! transport. A hub is trusted with nothing: what passes through it is QUIC between two proven keys.

mod address;
mod connect;
mod detours;
mod echoes;
mod errands;
mod fallback;
mod head_start;
mod holding;
mod introducing;
mod leaving;
mod link;
mod lone;
mod mask;
mod passage;
mod proxy;
mod punching;
mod relay_protocol;
mod roll;
mod screening;
mod stand_in;
mod transport;
mod trust;
mod tunnel;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, OnceLock, PoisonError},
    time::Duration,
};

pub use address::{BadHub, Hub, Password};
pub(crate) use connect::system_resolver;
pub use connect::{RelayClient, RelayFrames};
pub(crate) use detours::{Detours, is_stuck};
use echoes::Echoes;
pub use errands::{Errand, Unserved};
pub(crate) use fallback::close_on_fallback;
use head_start::HeadStarts;
use holding::{Hold, Holding};
use introducing::Introducing;
use iroh::{
    SecretKey, TransportAddr,
    endpoint::{Builder, Connection},
};
use leaving::Leaving;
pub use link::HubState;
use link::Link;
pub use lone::LoneLink;
pub use proxy::{ProxyFault, ProxyTrouble};
pub use relay_protocol::read_head;
pub use stand_in::StandIn;
use tokio::{
    runtime::Handle,
    sync::{broadcast, mpsc, watch},
    task::JoinSet,
};
pub(crate) use transport::HubId;
use transport::{Arrival, Links};

use crate::{Change, Circle, Introduction, Key, aliases::Remote, desk::Lane, limits};

/// The hubs that one endpoint uses.
#[derive(Debug)]
pub(crate) struct Hubs {
    secret: SecretKey,
    /// Hubs can be set from any thread.
    runtime: Handle,
    links: watch::Sender<Links>,
    /// Each link's task, which stops when it is dropped. This is `None` once closed.
    tasks: Mutex<Option<BTreeMap<HubId, JoinSet<()>>>>,
    connected: watch::Sender<BTreeSet<Hub>>,
    pub detours: Detours,
    /// Why a proxy was first passed over, if one has been.
    pub first_passed_over: OnceLock<ProxyTrouble>,
    pub head_starts: HeadStarts,
    echoes: Echoes,
    leaving: Leaving,
    holding: Holding,
    circles: watch::Sender<Vec<Circle>>,
    introducing: Introducing,
    introductions: tokio::sync::Mutex<mpsc::Receiver<Introduction>>,
    arrivals: mpsc::Sender<Arrival>,
    changes: broadcast::Sender<Change>,
}

impl Hubs {
    /// No hubs yet, and the builder of an endpoint that sends through whichever come.
    pub fn new(
        builder: Builder,
        secret: SecretKey,
        changes: broadcast::Sender<Change>,
    ) -> (Arc<Self>, Builder) {
        let (arrivals, unread) = mpsc::channel(limits::HUB_QUEUE);
        let (links, connected) = (watch::Sender::default(), watch::Sender::default());
        let (leaving, holding) = (Leaving::default(), Holding::default());
        let (echoes, detours) = (Echoes::default(), Detours::new(links.subscribe()));
        let head_starts = HeadStarts::default();
        let transport = transport::new(
            links.subscribe(),
            leaving.clone(),
            echoes.clone(),
            head_starts.clone(),
            unread,
            holding.clone(),
        );
        let builder = builder
            .add_custom_transport(transport)
            .path_selector(Arc::new(punching::PreferDirect))
            .ca_tls_config(trust::trusting(connected.subscribe()));
        let (runtime, tasks) = (Handle::current(), Mutex::new(Some(BTreeMap::new())));
        let (circles, shown_to) = watch::channel(Vec::new());
        let (heard, introductions) = mpsc::channel(limits::WAITING_CALLS);
        let hubs = Self {
            secret,
            runtime,
            links,
            tasks,
            connected,
            detours,
            first_passed_over: OnceLock::new(),
            head_starts,
            echoes,
            leaving,
            holding,
            circles,
            introducing: Introducing { circles: shown_to, heard },
            introductions: introductions.into(),
            arrivals,
            changes,
        };
        (Arc::new(hubs), builder)
    }

    /// Has `quic` learn its public address from whichever hubs are connected. This never ends.
    pub async fn help_to_punch_holes(self: Arc<Self>, quic: iroh::Endpoint) {
        let mut changes = self.changes.subscribe();
        let follow = async {
            loop {
                let states = self.states().into_iter();
                let now = states.filter(|(_, state)| *state == HubState::Connected);
                self.connected.send_replace(now.map(|(hub, _)| hub).collect());
                while let Ok(Change::Arrived(_)) = changes.recv().await {}
            }
        };
        tokio::select! {
            () = punching::ask_for_address(quic, self.connected.subscribe()) => {}
            never = follow => never,
        }
    }

    /// Has a connection that this peer dialled give up its paths through hubs, once it is direct.
    pub fn leave_once_direct(&self, connection: &Connection) {
        let peer = *connection.remote_id().as_bytes();
        self.runtime.spawn(self.leaving.clone().follow(peer, connection.weak_handle()));
    }

    /// Holds back what a caller sends by this route through a hub, but for handshakes.
    pub fn hold(&self, route: &TransportAddr) -> Option<Hold> {
        hub_and_peer(route).map(|caller| self.holding.hold(caller))
    }

    /// Connects to these hubs and no others, and seeks the given keys at each.
    pub fn set(&self, wanted: BTreeMap<Hub, BTreeSet<Key>>) {
        let mut tasks = self.tasks.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(tasks) = &mut *tasks else { return };
        let mut links = Links::new();
        for (hub, keys) in wanted {
            let id = HubId::of(&hub);
            let known = self.links.borrow().get(&id).cloned();
            let link = known.unwrap_or_else(|| {
                let (secret, arrivals) = (self.secret.clone(), self.arrivals.clone());
                let (link, work) = Link::new(
                    hub,
                    secret,
                    self.introducing.clone(),
                    arrivals,
                    self.changes.clone(),
                );
                tasks.entry(id).or_default().spawn_on(work, &self.runtime);
                link
            });
            link.seek(keys);
            links.insert(id, link);
        }
        let count = tasks.len();
        tasks.retain(|id, _| links.contains_key(id));
        self.links.send_replace(links);
        if tasks.len() < count {
            _ = self.changes.send(Change::Hubs);
        }
    }

    /// Leaves every hub for good.
    pub fn close(&self) {
        self.tasks.lock().unwrap_or_else(PoisonError::into_inner).take();
        if !self.links.send_replace(Links::new()).is_empty() {
            _ = self.changes.send(Change::Hubs);
        }
    }

    pub fn set_circles(&self, circles: Vec<Circle>) {
        self.circles.send_replace(circles);
    }

    pub async fn next_introduction(&self) -> Option<Introduction> {
        self.introductions.lock().await.recv().await
    }

    pub fn states(&self) -> Vec<(Hub, HubState)> {
        self.links.borrow().values().map(|link| (link.hub.clone(), link.state())).collect()
    }

    pub fn ask(&self, hub: &Hub, lane: Lane, request: bytes::Bytes) -> Option<Errand> {
        Some(self.link_to(hub)?.errands.begin(lane, request))
    }

    pub fn awaits_roll(&self, hub: &Hub) -> bool {
        self.link_to(hub).is_some_and(|link| link.awaits_roll())
    }

    pub fn is_accepting(&self, hub: &Hub) -> bool {
        self.link_to(hub).is_some_and(|link| link.is_accepting())
    }

    pub fn proxy_trouble(&self, hub: &Hub) -> Option<ProxyTrouble> {
        self.link_to(hub)?.proxy_trouble()
    }

    fn link_to(&self, hub: &Hub) -> Option<Arc<Link>> {
        self.links.borrow().values().find(|link| link.hub == *hub).cloned()
    }

    /// Waits until a hub may be sent packets directly, as it may at once unless it has a proxy.
    pub async fn direct_way_to(&self, hub: &Hub) {
        let mut changes = self.changes.subscribe();
        while hub.is_proxied() && !self.proxy_trouble(hub).is_some_and(|it| it.is_passed_over) {
            _ = changes.recv().await;
        }
        self.proxy_trouble(hub).inspect(|&it| _ = self.first_passed_over.set(it));
    }

    pub fn seeks(&self, key: &Key) -> bool {
        self.links.borrow().values().any(|link| link.seeks(key))
    }

    pub fn is_present(&self, key: &Key) -> bool {
        self.links.borrow().values().any(|link| link.is_present(key))
    }

    pub fn present(&self) -> Vec<Key> {
        self.links.borrow().values().flat_map(|link| link.present()).collect()
    }

    /// A route through each hub at which a peer is present.
    pub fn routes_to(&self, key: Key) -> Vec<TransportAddr> {
        let links = self.links.borrow();
        let present = links.iter().filter(|(_, link)| link.is_present(&key));
        present.map(|(&id, _)| TransportAddr::Custom(Remote::AtHub(id, key).alias())).collect()
    }

    /// The shortest round trip to a hub at which a peer is present, or zero if there is none.
    pub fn round_trip_towards(&self, key: &Key) -> Duration {
        let links = self.links.borrow();
        let present = links.values().filter(|link| link.is_present(key));
        present.map(|link| link.round_trip()).min().unwrap_or_default()
    }

    /// Has handshakes to a peer [echoed](echoes), until the result is dropped.
    pub fn echo_handshakes_to(&self, key: Key) -> Arc<Key> {
        self.echoes.begin(key)
    }

    /// Takes a peer for absent until it answers, at each hub where it is sought.
    pub fn call(&self, key: Key) {
        self.links.borrow().values().for_each(|link| link.call(key));
    }

    /// Whether a route goes through a hub that has failed, or is no longer used.
    pub fn is_lost(&self, route: &TransportAddr) -> bool {
        hub_and_peer(route).is_some_and(|(id, _)| {
            let state = self.links.borrow().get(&id).map(|link| link.state());
            matches!(state, None | Some(HubState::Unreachable(_)))
        })
    }

    /// Pings every hub, and connects afresh to those that do not answer promptly.
    pub fn check(&self) {
        self.links.borrow().values().for_each(|link| link.has_paused.notify_one());
    }

    /// Connects afresh to the hubs that could not be reached.
    pub fn retry(&self) {
        self.links.borrow().values().for_each(|link| link.retry());
    }

    /// Connects to every hub afresh, as the network has changed.
    pub fn reconnect(&self) {
        self.detours.end_all();
        self.head_starts.learn(None);
        self.links.borrow().values().for_each(|link| link.has_moved.notify_one());
    }
}

/// Whether a QUIC packet is part of a handshake, which its first bit says.
fn is_handshake(packet: &[u8]) -> bool {
    packet.first().is_some_and(|byte| byte & 0x80 != 0)
}

/// The hub through which a route goes, if it does, and the key to which it leads.
pub(crate) fn hub_and_peer(route: &TransportAddr) -> Option<(HubId, Key)> {
    let TransportAddr::Custom(alias) = route else { return None };
    let Remote::AtHub(hub, peer) = Remote::of(alias)? else { return None };
    Some((hub, peer))
}
