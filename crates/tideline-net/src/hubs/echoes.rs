//! Sending a handshake through a hub twice, while it asks to be answered that way alone.
//!
//! The peer ignores the copy that came directly. But QUIC files all that has come for one call together,
//! so the hub's copy is ignored with it if it came close behind. An echo comes after that is over.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::Key;

/// The peers whose handshakes are echoed. Clones are the same.
#[derive(Clone, Debug, Default)]
pub(super) struct Echoes(Arc<Mutex<Vec<Weak<Key>>>>);

impl Echoes {
    /// Has the handshakes to `peer` echoed until the result is dropped.
    pub fn begin(&self, peer: Key) -> Arc<Key> {
        let (guard, mut peers) = (Arc::new(peer), self.peers());
        peers.retain(|it| it.strong_count() > 0);
        peers.push(Arc::downgrade(&guard));
        guard
    }

    pub fn apply_to(&self, peer: Key) -> bool {
        self.peers().iter().filter_map(Weak::upgrade).any(|it| *it == peer)
    }

    fn peers(&self) -> MutexGuard<'_, Vec<Weak<Key>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
