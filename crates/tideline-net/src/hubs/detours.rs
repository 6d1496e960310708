//! Going through a hub to a peer whose direct path is half broken.
//!
//! A dial goes by every route at once, and is answered by the one on which it came first. That may be a
//! path which carries nothing back, or no data. So the peers with such a path are remembered for a while,
//! and are asked to answer through a hub.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Instant,
};

use iroh::endpoint::ConnectionError;
use tokio::sync::watch;

use super::transport::Links;
use crate::{
    Key, limits,
    quic::{Quic, WeakQuic},
};

/// What the peer is told, so that it too knows to avoid the path.
const STUCK: &str = "data does not pass on this path";

/// The peers whose direct paths have failed. Clones are the same.
#[derive(Clone, Debug)]
pub(crate) struct Detours {
    state: Arc<Mutex<State>>,
    links: watch::Receiver<Links>,
}

#[derive(Debug, Default)]
struct State {
    since: BTreeMap<Key, Instant>,
    /// Every open connection, by its peer and a serial number.
    connections: BTreeMap<(Key, u64), WeakQuic>,
    serial: u64,
}

impl Detours {
    pub(super) fn new(links: watch::Receiver<Links>) -> Self {
        Self { state: Arc::default(), links }
    }

    /// Whether a hub could carry a connection instead. Otherwise a path that works one way is better than none.
    /// A stranger is never known to be present, but a mailbox's callers can all use its relay.
    pub fn can_replace(&self, connection: &Quic) -> bool {
        let (peer, is_stranger) = (connection.remote_key(), connection.as_tracked().is_none());
        self.links.borrow().values().any(|link| is_stranger || link.is_present(&peer))
    }

    pub fn applies_to(&self, peer: &Key) -> bool {
        self.state().since.get(peer).is_some_and(|at| at.elapsed() < limits::DETOUR_KEPT)
    }

    pub fn begin(&self, peer: Key) {
        let since = &mut self.state().since;
        since.retain(|_, at| at.elapsed() < limits::DETOUR_KEPT);
        since.entry(peer).or_insert_with(Instant::now);
    }

    pub fn end(&self, peer: &Key) {
        self.state().since.remove(peer);
    }

    /// The network has changed.
    pub fn end_all(&self) {
        self.state().since.clear();
    }

    /// Closes a connection whose data is [stuck](crate::progress), and the peer's others on that path.
    /// While any of them lasts, iroh sends each dial to that peer by that path alone.
    pub fn give_up(&self, stuck: &Quic) {
        let (peer, route) = (stuck.remote_key(), stuck.routes().into_iter().next());
        if stuck.as_tracked().is_some() {
            self.begin(peer);
        }
        let handles = Vec::from_iter(
            self.state().connections.range((peer, 0)..=(peer, u64::MAX)).map(|(_, it)| it.clone()),
        );
        let open = handles.iter().filter_map(WeakQuic::upgrade);
        open.filter(|it| it.routes().first() == route.as_ref()).for_each(|it| it.close(STUCK));
    }

    /// Waits until a connection has ended, and notes whether its path was to blame.
    pub async fn follow(&self, peer: Key, connection: &WeakQuic) {
        let place = {
            let state = &mut *self.state();
            state.serial += 1;
            state.connections.insert((peer, state.serial), connection.clone());
            (peer, state.serial)
        };
        match connection {
            WeakQuic::Stranger(..) => connection.closed().await,
            WeakQuic::Known(handle) => {
                let has_failed = handle.closed().await.is_some_and(|closed| match closed.reason {
                    // The path carried the handshake, and nothing after it.
                    ConnectionError::TimedOut => closed.stats.frame_rx.path_acks == 0,
                    reason => is_stuck(&reason),
                });
                if has_failed {
                    self.begin(peer);
                }
            }
        }
        self.state().connections.remove(&place);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether the peer closed a connection because its data was stuck.
pub(crate) fn is_stuck(ending: &ConnectionError) -> bool {
    matches!(ending, ConnectionError::ApplicationClosed(close) if close.reason == STUCK)
}
