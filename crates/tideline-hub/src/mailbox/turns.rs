//! Taking turns at the store, so that nobody's requests keep another's waiting for long.
//!
//! A request passes a row of locks, each of which is fair. So at the store there waits at most one
//! request for each network and one post in all, and within a network at most one for each key.

use std::{
    collections::BTreeMap,
    sync::{Arc, PoisonError, Weak},
};

use tideline_core::Key;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::Caller;

/// One of the queues that lead to the store. Posts are slow, so they queue apart from other requests.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Key(Key),
    Network { network: Vec<u8>, is_post: bool },
    Kind { is_post: bool },
}

/// The queues in which any request is.
#[derive(Default)]
pub(super) struct Turns(std::sync::Mutex<BTreeMap<Queue, Weak<Mutex<()>>>>);

/// A request's place at the front of all its queues, until this is dropped.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    queues: Vec<Queue>,
    fronts: Vec<OwnedMutexGuard<()>>,
}

impl Turns {
    /// Waits until it is the turn of this caller's request.
    pub async fn take(&self, caller: Caller, is_post: bool) -> Turn<'_> {
        let network = Queue::Network { network: caller.network(), is_post };
        let queues = vec![Queue::Key(caller.key), network, Queue::Kind { is_post }];
        let mut turn = Turn { turns: self, queues, fronts: Vec::new() };
        for queue in &turn.queues {
            turn.fronts.push(self.lock_of(queue).lock_owned().await);
        }
        turn
    }

    fn lock_of(&self, queue: &Queue) -> Arc<Mutex<()>> {
        let mut queues = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let known = queues.entry(queue.clone()).or_default();
        let lock = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&lock);
        lock
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.fronts.clear();
        let mut queues = self.turns.0.lock().unwrap_or_else(PoisonError::into_inner);
        for queue in &self.queues {
            if queues.get(queue).is_some_and(|lock| lock.strong_count() == 0) {
                queues.remove(queue);
            }
        }
    }
}
