//! A bound on the memory of dossiers that are open only because a partner has news of them.
//!
//! A laptop that has been away is behind on all its dossiers at once. Each one that a stream opens
//! takes a [`Lease`] on a fixed amount of room, and while other streams wait for room, it closes as
//! soon as it is in sync. The bound gives way to time: no stream waits long, a lease that is not given
//! back in time lapses, and a dossier that is needed again soon after closing takes no lease.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Instant,
};

use tideline_core::OpId;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::timeout,
};

use crate::limits;

/// The room that all leases share.
pub(crate) struct Leases {
    /// One permit for each operation.
    room: Arc<Semaphore>,
    /// Each stream that is waiting for room holds a receiver.
    waiting: watch::Sender<()>,
    /// When each dossier was last given a lease.
    granted: Mutex<BTreeMap<OpId, Instant>>,
}

/// The room that one open dossier takes, until this is dropped.
pub(crate) struct Lease {
    since: Instant,
    waiting: watch::Sender<()>,
    _room: OwnedSemaphorePermit,
}

impl Leases {
    pub fn new() -> Self {
        let room = Arc::new(Semaphore::new(limits::LEASED_OPERATIONS as usize));
        Self { room, waiting: watch::Sender::new(()), granted: Mutex::default() }
    }

    /// Waits for room for a dossier of so many operations. `ask_for_room` is called if there is none,
    /// and must have every holder of a lease look whether it [is wanted](Lease::is_wanted).
    pub async fn take(
        &self,
        id: OpId,
        operations: u32,
        ask_for_room: impl FnOnce(),
    ) -> Option<Lease> {
        let operations = self.charge(id, operations)?;
        let room = match self.room.clone().try_acquire_many_owned(operations) {
            Ok(room) => room,
            Err(_) => {
                let _until_granted = self.waiting.subscribe();
                ask_for_room();
                let room = self.room.clone().acquire_many_owned(operations);
                timeout(limits::LEASE_PATIENCE, room).await.ok()?.ok()?
            }
        };
        Some(self.grant(id, room))
    }

    /// The same for a dossier that cannot wait. It opens with no lease if there is no room.
    pub fn take_if_free(&self, id: OpId, operations: u32) -> Option<Lease> {
        let room = self.room.clone().try_acquire_many_owned(self.charge(id, operations)?);
        Some(self.grant(id, room.ok()?))
    }

    /// Whether some dossier is waiting for room.
    pub fn are_wanted(&self) -> bool {
        self.waiting.receiver_count() > 0
    }

    /// How much room a dossier takes, unless it is needed again soon after closing.
    fn charge(&self, id: OpId, operations: u32) -> Option<u32> {
        let is_back = self.granted().get(&id).is_some_and(|since| since.elapsed() < limits::IDLE);
        (!is_back).then_some(operations.min(limits::LEASED_OPERATIONS / 2))
    }

    fn grant(&self, id: OpId, room: OwnedSemaphorePermit) -> Lease {
        let since = Instant::now();
        self.granted().insert(id, since);
        Lease { since, waiting: self.waiting.clone(), _room: room }
    }

    fn granted(&self) -> MutexGuard<'_, BTreeMap<OpId, Instant>> {
        self.granted.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Lease {
    /// Whether another dossier is waiting for room.
    pub fn is_wanted(&self) -> bool {
        self.waiting.receiver_count() > 0
    }

    /// Whether its dossier has had time enough to catch up, so that nobody should wait for that.
    pub fn has_lapsed(&self) -> bool {
        self.since.elapsed() >= limits::LEASE_PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: u32 = limits::LEASED_OPERATIONS / 2;

    #[tokio::test(start_paused = true)]
    async fn a_dossier_waits_for_room_but_only_once_and_not_for_long() {
        let leases = Leases::new();
        let id = |number| OpId([number; 32]);
        let first = leases.take(id(1), LARGE, || panic!("there is room")).await.unwrap();
        let second = leases.take(id(2), u32::MAX, || panic!("there is room")).await.unwrap();
        assert!(!first.is_wanted());

        let give_back = move || assert!(first.is_wanted());
        let third = leases.take(id(3), LARGE, give_back).await;
        assert!(third.is_some() && !second.is_wanted());

        let start = tokio::time::Instant::now();
        assert!(leases.take(id(1), LARGE, || panic!("it was closed a moment ago")).await.is_none());
        assert!(leases.take(id(4), LARGE, || {}).await.is_none());
        assert_eq!(start.elapsed(), limits::LEASE_PATIENCE);
    }
}
