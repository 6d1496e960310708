//! What waits for one client, in the order of self-clocked fair queueing.
//!
//! The queue keeps a clock that counts bytes. Each item is stamped with the time at which it would be
//! sent if every sender had a line of its own, and the earliest leaves first. So whoever sends little
//! passes whoever floods. When the queue is full the latest is dropped, and that is the flooder's.
//! The senders at one host share one such line, so more keys gain a flooder nothing.

use std::collections::{BTreeMap, HashMap};

use tideline_net::Key;

use crate::sockets::Host;

/// Where an item came from.
pub(super) type Sender = (Host, Key);

pub(super) struct FairQueue<T> {
    /// By the time at which each ends, and then in order of arrival.
    items: BTreeMap<(u64, u64), Entry<T>>,
    arrivals: u64,
    /// When the item that left last ended.
    clock: u64,
    bytes: usize,
    /// When the last item of each sender ends, for those who have any here.
    ends: HashMap<Host, HashMap<Key, u64>>,
}

struct Entry<T> {
    item: T,
    sender: Sender,
    bytes: usize,
    start: u64,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), arrivals: 0, clock: 0, bytes: 0, ends: HashMap::new() }
    }

    /// Adds an item of this size. Returns how many had to be dropped to keep within `limit_bytes`.
    pub fn push(&mut self, sender: Sender, item: T, bytes: usize, limit_bytes: usize) -> u64 {
        let (host, key) = sender;
        let neighbours = self.ends.entry(host).or_default();
        let start = neighbours.remove(&key).unwrap_or(self.clock);
        let end = start + (bytes * (1 + neighbours.len())) as u64;
        neighbours.insert(key, end);
        self.arrivals += 1;
        self.bytes += bytes;
        self.items.insert((end, self.arrivals), Entry { item, sender, bytes, start });
        let mut dropped = 0;
        while self.bytes > limit_bytes
            && let Some((_, latest)) = self.items.pop_last()
        {
            self.bytes -= latest.bytes;
            self.set_end(latest.sender, latest.start);
            dropped += 1;
        }
        dropped
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((end, _), Entry { item, sender: (host, key), bytes, .. }) = self.items.pop_first()?;
        self.clock = end;
        self.bytes -= bytes;
        if let Some(&last_end) = self.ends.get(&host).and_then(|it| it.get(&key)) {
            self.set_end((host, key), last_end);
        }
        Some(item)
    }

    /// Notes when a sender's last item ends, or forgets the sender if that time has come.
    fn set_end(&mut self, (host, key): Sender, end: u64) {
        let neighbours = self.ends.entry(host).or_default();
        if end > self.clock {
            neighbours.insert(key, end);
        } else {
            neighbours.remove(&key);
        }
        if neighbours.is_empty() {
            self.ends.remove(&host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: usize = 100_000;

    fn sender(host: u8, key: u8) -> Sender {
        (Host([192, 0, 2, host].into()), [key; 32])
    }

    /// Floods a queue from these senders, adds twenty items from `member`, and says how many items
    /// leave until all of those have.
    fn items_until_served(flooders: &[Sender], member: Sender) -> usize {
        let mut queue = FairQueue::new();
        let flood = |queue: &mut FairQueue<_>| {
            for &flooder in flooders.iter().cycle().take(1000) {
                queue.push(flooder, None, 1000, LIMIT_BYTES);
            }
        };
        flood(&mut queue);
        (0..20).for_each(|nth| _ = queue.push(member, Some(nth), 1000, LIMIT_BYTES));
        flood(&mut queue);
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(order.len(), LIMIT_BYTES / 1000);
        assert!(order.iter().flatten().copied().eq(0..20));
        assert!(queue.ends.is_empty() && queue.bytes == 0);
        1 + order.iter().rposition(Option::is_some).unwrap()
    }

    #[test]
    fn a_flooder_behind_the_same_router_leaves_a_member_a_third_of_the_line() {
        assert_eq!(items_until_served(&[sender(1, 1)], sender(1, 2)), 60);
    }

    #[test]
    fn many_keys_at_one_host_get_no_more_than_one() {
        let flooders = Vec::from_iter((0..250).map(|key| sender(1, key)));
        assert!(items_until_served(&flooders, sender(2, 0)) <= 40);
    }
}
