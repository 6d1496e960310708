//! Having only so many long replies on their way to links at once.
//!
//! In a rush more is asked for than the hub's line carries. Replies that waited for it in memory would use up
//! the budget, and have their clients disconnected, who would ask again. So they wait in the file. A lease
//! lapses, or those who never read would stop everyone.

use std::sync::Arc;

use bytes::Bytes;
use tideline_net::desk::Lane;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::timeout,
};

use crate::limits;

/// What may be leased. Word has a part of its own, so that it never queues behind backlogs. Clones share both.
#[derive(Clone)]
pub(super) struct Pools {
    word: Arc<Semaphore>,
    rest: Arc<Semaphore>,
}

impl Pools {
    pub fn new(bytes: usize) -> Self {
        let word_bytes = bytes / limits::LEASED_PARTS_BY_WORD;
        let [word, rest] = [word_bytes, bytes - word_bytes].map(|it| Arc::new(Semaphore::new(it)));
        Self { word, rest }
    }

    pub fn of(&self, lane: Lane) -> &Arc<Semaphore> {
        if lane == Lane::Word { &self.word } else { &self.rest }
    }
}

/// Some of the bytes that a host may have on their way, and as many of all hosts'.
pub(super) struct Lease([OwnedSemaphorePermit; 2]);

impl Lease {
    pub async fn take([host, all]: [&Arc<Semaphore>; 2], bytes: usize) -> Option<Self> {
        let of_host = host.clone().acquire_many_owned(bytes as u32).await.ok()?;
        Some(Self([of_host, all.clone().acquire_many_owned(bytes as u32).await.ok()?]))
    }

    pub fn try_take(pools: [&Arc<Semaphore>; 2], bytes: usize) -> Option<Self> {
        let [host, all] = pools.map(|it| it.clone().try_acquire_many_owned(bytes as u32).ok());
        Some(Self([host?, all?]))
    }

    /// A reply that ends the lease when the last of it has gone.
    pub fn cover(self, reply: Bytes) -> Bytes {
        let (_gone, going) = oneshot::channel();
        tokio::spawn(async move {
            _ = timeout(limits::LEASE, going).await;
            drop(self.0);
        });
        Bytes::from_owner(Covered { reply, _gone })
    }
}

struct Covered {
    reply: Bytes,
    _gone: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Covered {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_host_that_has_its_share_leaves_room_for_others_and_gets_more_once_a_reply_has_gone()
    {
        let [full, other, all] = [10, 10, 20].map(|bytes| Arc::new(Semaphore::new(bytes)));
        let reply = Lease::try_take([&full, &all], 10).unwrap().cover("reply".into());
        assert!(Lease::try_take([&full, &all], 1).is_none());
        assert!(Lease::try_take([&other, &all], 10).is_some());
        drop(reply);
        assert!(timeout(limits::LEASE / 2, Lease::take([&full, &all], 10)).await.is_ok());
    }
}
