//! Taking turns at the store, so that nobody's requests keep another's waiting for long.
//!
//! Threads take jobs from a rota of three levels: pressing jobs alternate with the rest, within each
//! kind the networks take turns, and within a network the keys. Anyone can call a request pressing, so
//! those get half the turns and not all.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak},
};

use tideline_core::Key;

use super::Caller;

/// The jobs that wait for some threads. One whose owner has dropped it takes no memory, and no turn.
pub(super) struct Turns<T> {
    /// It is gone once closed.
    rota: Mutex<Option<Rota<Weak<T>>>>,
    has_job: Condvar,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Group {
    Kind { is_pressing: bool },
    Network(Vec<u8>),
    Key(Key),
}

/// Either some items in order, or groups that take turns.
struct Rota<T> {
    items: VecDeque<T>,
    groups: HashMap<Group, Self>,
    order: VecDeque<Group>,
}

impl<T> Default for Rota<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), groups: HashMap::new(), order: VecDeque::new() }
    }
}

impl<T> Rota<T> {
    fn push(&mut self, path: &[Group], item: T) {
        let Some((group, rest)) = path.split_first() else { return self.items.push_back(item) };
        if !self.groups.contains_key(group) {
            self.order.push_back(group.clone());
        }
        self.groups.entry(group.clone()).or_default().push(rest, item);
    }

    fn pop(&mut self) -> Option<T> {
        let Some(group) = self.order.pop_front() else { return self.items.pop_front() };
        let inner = self.groups.get_mut(&group)?;
        let item = inner.pop();
        match inner.items.is_empty() && inner.order.is_empty() {
            true => drop(self.groups.remove(&group)),
            false => self.order.push_back(group),
        }
        item
    }
}

impl<T> Rota<Weak<T>> {
    fn pop_wanted(&mut self) -> Option<Arc<T>> {
        std::iter::from_fn(|| self.pop()).find_map(|job| job.upgrade())
    }
}

impl<T> Turns<T> {
    pub fn new() -> Self {
        Self { rota: Mutex::new(Some(Rota::default())), has_job: Condvar::new() }
    }

    /// Queues a job, and says whether any thread is left to do it.
    pub fn push(&self, caller: Caller, is_pressing: bool, job: &Arc<T>) -> bool {
        let path =
            [Group::Kind { is_pressing }, Group::Network(caller.network()), Group::Key(caller.key)];
        let is_open = self.rota().as_mut().map(|it| it.push(&path, Arc::downgrade(job))).is_some();
        self.has_job.notify_one();
        is_open
    }

    /// The job whose turn it is, if any is waiting.
    pub fn pop(&self) -> Option<Arc<T>> {
        self.rota().as_mut()?.pop_wanted()
    }

    /// Blocks until there is a job, or gives `None` once closed.
    pub fn wait(&self) -> Option<Arc<T>> {
        let mut rota = self.rota();
        loop {
            if let Some(job) = rota.as_mut()?.pop_wanted() {
                return Some(job);
            }
            rota = self.has_job.wait(rota).unwrap_or_else(PoisonError::into_inner);
        }
    }

    /// Sends the threads home. The jobs that are waiting are never done.
    pub fn close(&self) {
        self.rota().take();
        self.has_job.notify_all();
    }

    fn rota(&self) -> MutexGuard<'_, Option<Rota<Weak<T>>>> {
        self.rota.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many jobs of a flood are done before one of `member`'s, which comes last.
    fn turns_before(flood: impl Fn(u8) -> (Caller, bool), member: (Caller, bool)) -> usize {
        let (turns, jobs) = (Turns::new(), Vec::from_iter((0..=u8::MAX).map(Arc::new)));
        for job in &jobs {
            let (caller, is_pressing) = if **job == u8::MAX { member } else { flood(**job) };
            turns.push(caller, is_pressing, job);
        }
        std::iter::from_fn(|| turns.pop()).take_while(|job| **job != u8::MAX).count()
    }

    fn caller(host: u8, key: u8) -> Caller {
        Caller { key: Key([key; 32]), address: Some(([192, 0, 2, host], 1).into()) }
    }

    #[test]
    fn a_flood_is_ahead_by_one_job_whether_it_has_one_key_many_keys_or_many_networks() {
        assert_eq!(turns_before(|_| (caller(1, 1), true), (caller(1, 2), true)), 1);
        assert_eq!(turns_before(|key| (caller(1, key), true), (caller(2, 0), true)), 1);
        assert_eq!(turns_before(|host| (caller(host, 1), false), (caller(1, 2), true)), 1);
        assert_eq!(turns_before(|host| (caller(host, 1), true), (caller(1, 2), false)), 1);
    }

    #[test]
    fn an_abandoned_job_is_not_done() {
        let (turns, kept) = (Turns::new(), Arc::new("kept"));
        turns.push(caller(1, 1), false, &Arc::new("abandoned"));
        turns.push(caller(1, 1), false, &kept);
        assert_eq!([turns.pop(), turns.pop()], [Some(kept.clone()), None]);
    }
}
