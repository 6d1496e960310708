//! What the tasks that move exhibits share.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak, atomic::AtomicU64},
    time::SystemTime,
};

use tideline_core::{Key, OpId};
use tideline_store::blobs::{BlobId, Stock};
use tokio::sync::{Notify, Semaphore, broadcast};

use super::{holders::Holders, hubs::Lockers};
use crate::{Peer, limits};

/// The transfers of exhibits that are under way.
pub(crate) struct Transfers {
    fetches: Mutex<BTreeMap<(OpId, BlobId), Weak<Fetch>>>,
    pub(super) downloads: Semaphore,
    pub(super) freeings: Semaphore,
    /// The records of holders that have been read. It is held while one is written.
    pub(super) holders: Mutex<BTreeMap<OpId, Holders>>,
    /// The long folders of blobs, each as of its time of change.
    pub(super) stocks: Mutex<BTreeMap<OpId, (SystemTime, Arc<Stock>)>>,
    pub(crate) lockers: Lockers,
    pub(super) arrivals: broadcast::Sender<(OpId, BlobId)>,
    /// Held while a blob that has no record is given one, and while a blob and its record are deleted.
    revising_custody: Mutex<()>,
    /// Says that the user has asked for a dossier's exhibits to be kept.
    pub(crate) keeping_changed: Notify,
}

/// One blob that is being fetched or freed, however many callers want it. Nobody may rely on it.
#[derive(Default)]
pub(super) struct Fetch {
    /// Held by the one caller that writes to the blob.
    pub turn: Arc<tokio::sync::Mutex<()>>,
    pub received_bytes: AtomicU64,
}

impl Transfers {
    pub fn new() -> Self {
        Self {
            fetches: Mutex::default(),
            downloads: Semaphore::new(limits::EXHIBIT_DOWNLOADS),
            freeings: Semaphore::new(limits::EXHIBIT_FREEINGS),
            holders: Mutex::default(),
            stocks: Mutex::default(),
            lockers: Lockers::default(),
            arrivals: broadcast::Sender::new(limits::UNREAD_ARRIVALS),
            revising_custody: Mutex::default(),
            keeping_changed: Notify::new(),
        }
    }

    /// The fetch of a blob, which lasts for as long as anyone holds it.
    pub(super) fn join_fetch(&self, dossier: OpId, blob: BlobId) -> Arc<Fetch> {
        let mut fetches = lock(&self.fetches);
        fetches.retain(|_, fetch| fetch.strong_count() > 0);
        let fetch = fetches.get(&(dossier, blob)).and_then(Weak::upgrade).unwrap_or_default();
        fetches.insert((dossier, blob), Arc::downgrade(&fetch));
        fetch
    }

    pub(super) fn fetch(&self, dossier: OpId, blob: BlobId) -> Option<Arc<Fetch>> {
        lock(&self.fetches).get(&(dossier, blob))?.upgrade()
    }

    /// Whether a blob is being fetched or freed for any dossier. Those that share it are freed together.
    pub(super) fn is_in_use(&self, blob: BlobId) -> bool {
        lock(&self.fetches).iter().any(|(&(_, it), fetch)| it == blob && fetch.strong_count() > 0)
    }

    pub(super) fn lock_custody(&self) -> MutexGuard<'_, ()> {
        lock(&self.revising_custody)
    }
}

impl Peer {
    /// Keeps the connections to a member open for as long as the result is held.
    pub(super) fn count_stream(&self, member: Key) -> Arc<()> {
        self.state().contacts.entry(member).or_default().exhibit_streams.clone()
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
