//! Dialling directly first, on a network where that works.
//!
//! A handshake by both routes at once is quickest when only one of them leads anywhere. But where colleagues answer
//! directly, the hub's copy is most of what a hub carries, and the peer must read it too. So once a dial has been
//! answered directly, the next is kept from the hubs for a moment. QUIC sends it again by itself if that was wrong.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::Duration,
};

use tokio::time::Instant;

use crate::{Key, limits};

/// The dials that are being kept from the hubs. Clones are the same.
#[derive(Clone, Debug, Default)]
pub(crate) struct HeadStarts(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// The round trip of the latest dial that was answered, if that was directly. It includes both ends' waits for a core.
    last_direct: Option<Duration>,
    is_pinned: bool,
    dials: Vec<Weak<(Key, Instant)>>,
}

impl HeadStarts {
    /// How long a direct route is now given. It is zero unless the latest dial was answered by one.
    pub fn length(&self) -> Duration {
        let State { last_direct, is_pinned, .. } = *self.state();
        let expected = last_direct.or(is_pinned.then_some(Duration::ZERO));
        expected.map_or(Duration::ZERO, limits::direct_head_start)
    }

    /// Gives every dial one. A [pinned](crate::pinned) peer's connection stays for good on the route that won.
    pub fn pin(&self) {
        self.state().is_pinned = true;
    }

    /// Takes the round trip of a dial if it was answered directly, or `None` if a hub was needed or the network is new.
    pub fn learn(&self, direct: Option<Duration>) {
        let state = &mut *self.state();
        state.last_direct =
            direct.or(state.last_direct.filter(|_| state.is_pinned).map(|it| it / 2));
    }

    /// Keeps handshakes to `peer` from the hubs until `end`, or until the result is dropped.
    pub fn begin(&self, peer: Key, end: Instant) -> impl Send + use<> {
        let (dial, dials) = (Arc::new((peer, end)), &mut self.state().dials);
        dials.retain(|it| it.strong_count() > 0);
        dials.push(Arc::downgrade(&dial));
        dial
    }

    pub(super) fn apply_to(&self, peer: Key) -> bool {
        let (now, state) = (Instant::now(), self.state());
        state.dials.iter().filter_map(Weak::upgrade).any(|it| it.0 == peer && now < it.1)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
