//! The parcel keys that one laptop has wrapped or unwrapped for one dossier. A poster uses the same key at every
//! hub, so each is worked out once.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tideline_core::Key;

use crate::{
    key::ParcelKey,
    limits,
    wire::{Audience, KeyId, WrappedKey},
};

/// Keys with their audiences, by poster and id.
type Unwrapped = BTreeMap<(Key, KeyId), (ParcelKey, Audience)>;

/// Clones share their keys. Each is worked out under a lock, since the visits to two hubs need it at the same moment.
#[derive(Clone, Default)]
pub(crate) struct Keyring {
    unwrapped: Arc<Mutex<Unwrapped>>,
    /// The user's latest key for more than two people.
    wrapped: Arc<Mutex<Option<WrappedKey>>>,
}

impl Keyring {
    /// A poster's key and its audience, from `unwrap` unless they are known.
    pub fn unwrapped(
        &self,
        (poster, id): (Key, KeyId),
        unwrap: impl FnOnce() -> Option<(ParcelKey, Audience)>,
    ) -> Option<(ParcelKey, Audience)> {
        let mut keys = lock(&self.unwrapped);
        if let Some(known) = keys.get(&(poster, id)) {
            return Some(known.clone());
        }
        let key = unwrap()?;
        if keys.len() >= limits::CACHED_KEYS {
            keys.clear();
        }
        Some(keys.entry((poster, id)).or_insert(key).clone())
    }

    /// The wraps of one of the user's keys, from `wrap` unless they are known.
    pub fn wrapped(&self, id: KeyId, wrap: impl FnOnce() -> WrappedKey) -> WrappedKey {
        let mut latest = lock(&self.wrapped);
        let key = latest.as_ref().filter(|it| it.id == id).cloned().unwrap_or_else(wrap);
        if key.wraps.len() > 2 {
            *latest = Some(key.clone());
        }
        key
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
