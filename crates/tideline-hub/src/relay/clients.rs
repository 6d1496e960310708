//! Who is connected to the relay, and from where.
//!
//! A full hub does not turn a newcomer away while some other host has more clients than theirs. It
//! disconnects the newest client of the host that has the most. Each client is also charged to the hub's
//! [`Budget`] for what waits for it, and is disconnected if it holds the most when that runs out.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use iroh_base::PublicKey;
use iroh_relay::protos::relay::RelayToClientMsg;
use prometheus_client::metrics::counter::Counter;
use tideline_net::{
    Account, Budget, Charge, Key, Origin,
    desk::{self, Hint},
};
use tokio::sync::Notify;

use super::{fair_queue::FairQueue, lease::Pools, roll::Roll};
use crate::{limits, sockets::Host};

pub(crate) struct Clients {
    /// The most that are served at once.
    pub capacity: usize,
    /// How many files this process may have open.
    files: usize,
    /// How many connections have been admitted.
    pub admitted: Counter,
    /// How many messages found no room in a queue.
    pub dropped: Counter,
    /// What they share with the callers of the mailboxes.
    pub budget: Budget,
    /// The key of the hub's own mailboxes, which connect like a client but are not counted as one.
    own_key: Key,
    table: RwLock<Table>,
    /// The alarms that each of these people is pushed whenever she comes.
    reminders: Mutex<HashMap<Key, Vec<[u8; 16]>>>,
}

#[derive(Default)]
struct Table {
    /// The connections under the beginning of each key. Only a key's last, which is its newest, is sent anything.
    by_key: HashMap<Hint, Vec<Arc<Client>>>,
    /// The counted connections of each host, by their numbers.
    by_host: HashMap<Host, BTreeMap<u64, Arc<Client>>>,
    count: usize,
}

/// One connection.
pub(super) struct Client {
    pub key: PublicKey,
    pub source: SocketAddr,
    host: Host,
    number: u64,
    roll: Mutex<Roll>,
    /// Those to whom it has sent anything, or would have. They are told when it leaves.
    receivers: Mutex<HashSet<PublicKey>>,
    /// What its host may [lease](super::lease).
    pub leases: Pools,
    pub account: Account,
    queue: Mutex<(FairQueue<RelayToClientMsg>, Charge)>,
    /// Says that the queue has grown.
    pub has_queued: Notify,
    /// Says that the client's place has gone to another.
    pub is_evicted: Arc<Notify>,
}

/// A client's place, which is given up when this is dropped.
pub(super) struct Registration {
    pub client: Arc<Client>,
    clients: Arc<Clients>,
}

impl Clients {
    /// Raises this process's limit on open files as far as it may, since each client takes one.
    pub fn new(own_key: Key, budget: Budget) -> Self {
        _ = rlimit::increase_nofile_limit(u64::MAX);
        let files = tideline_platform::process::most_open_files()
            .map_or(usize::MAX, |files| files as usize);
        let capacity = files.saturating_sub(limits::RESERVED_FILES).max(files / 2);
        Self {
            capacity,
            files,
            admitted: Counter::default(),
            dropped: Counter::default(),
            budget,
            own_key,
            table: RwLock::default(),
            reminders: Mutex::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.table().count
    }

    /// How many more connections there are files for.
    pub fn spare_files(&self) -> usize {
        self.files.saturating_sub(self.count() + limits::RESERVED_FILES)
    }

    pub fn count_at(&self, host: Host) -> usize {
        self.table().count_at(host)
    }

    /// Gives a place to a caller who has proved its key, unless none can be had.
    pub(super) fn register(
        self: &Arc<Self>,
        key: PublicKey,
        source: SocketAddr,
    ) -> Option<Registration> {
        let host = Host::of(source);
        let (mut table, is_counted) = (self.table_mut(), *key.as_bytes() != self.own_key);
        if is_counted && table.count >= self.capacity {
            table.evict_in_favour_of(host)?;
        }
        // The mailboxes' own connection carries all their relayed callers, so it is never evicted.
        let budget = if is_counted { &self.budget } else { &Budget::new(usize::MAX) };
        let is_evicted = Arc::new(Notify::new());
        let eviction = is_evicted.clone();
        let account =
            budget.open(Origin::Host(host.0), *key.as_bytes(), move || eviction.notify_one());
        let neighbour = table.by_host.get(&host).and_then(|it| it.values().next());
        let leases = neighbour.map(|it| it.leases.clone());
        let client = Arc::new(Client {
            leases: leases.unwrap_or_else(|| Pools::new(limits::HOST_LEASED_BYTES)),
            key,
            source,
            host,
            roll: Mutex::default(),
            receivers: Mutex::default(),
            number: if is_counted { self.admitted.inc() } else { u64::MAX },
            queue: Mutex::new((FairQueue::new(), account.charge(0))),
            account,
            has_queued: Notify::new(),
            is_evicted,
        });
        table.by_key.entry(desk::hint(key.as_bytes())).or_default().push(client.clone());
        if is_counted {
            table.by_host.entry(host).or_default().insert(client.number, client.clone());
            table.count += 1;
        }
        drop(table);
        let reminders = self.reminders().get(key.as_bytes()).cloned();
        reminders.iter().flatten().for_each(|it| self.push(key.as_bytes(), it));
        Some(Registration { client, clients: self.clone() })
    }

    /// Queues an alarm from the hub itself for the holder of `key`, if they are connected.
    pub fn push(&self, key: &Key, alarm: &[u8]) {
        let receiver = self.table().under(key).next_back().cloned();
        if let Some(receiver) = receiver
            && let Ok(remote_endpoint_id) = PublicKey::from_bytes(&self.own_key)
        {
            let datagrams = [tideline_net::ALARM_PREFIX, alarm].concat().into();
            self.tell(&receiver, RelayToClientMsg::Datagrams { remote_endpoint_id, datagrams });
        }
    }

    /// Pushes an alarm now, and whenever the holder of `key` comes.
    pub fn remind(&self, key: Key, alarm: [u8; 16]) {
        let mut all = self.reminders();
        if all.len() < limits::REMINDED || all.contains_key(&key) {
            let hers = all.entry(key).or_default();
            if hers.len() < limits::REMINDERS_FOR_ONE && !hers.contains(&alarm) {
                hers.push(alarm);
            }
        }
        drop(all);
        self.push(&key, &alarm);
    }

    pub fn stop_reminding(&self, key: Key, alarm: [u8; 16]) {
        let mut all = self.reminders();
        let rest = Vec::from_iter(all.remove(&key).into_iter().flatten().filter(|&it| it != alarm));
        all.extend((!rest.is_empty()).then_some((key, rest)));
    }

    fn reminders(&self) -> MutexGuard<'_, HashMap<Key, Vec<[u8; 16]>>> {
        self.reminders.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Queues a message from the hub itself. That has a share of the queue, so it does not wait behind relayed packets.
    pub(super) fn tell(&self, receiver: &Client, message: RelayToClientMsg) {
        self.enqueue((Host(Ipv4Addr::UNSPECIFIED.into()), self.own_key), receiver, message);
    }

    /// Queues a message from one client to another.
    pub(super) fn pass_on(&self, sender: &Client, receiver: &Client, message: RelayToClientMsg) {
        self.enqueue((sender.host, *sender.key.as_bytes()), receiver, message);
    }

    /// The newest connection under each of these that has any, and its place among them.
    pub(super) fn find_all(&self, hints: &[Hint]) -> Vec<(usize, Arc<Client>)> {
        let table = self.table();
        let find = |(index, hint)| Some((index, table.by_key.get(hint)?.last()?.clone()));
        hints.iter().enumerate().filter_map(find).collect()
    }

    /// Whether it is the hub's own mailboxes.
    pub(super) fn is_own(&self, client: &Client) -> bool {
        *client.key.as_bytes() == self.own_key
    }

    /// Whether it is charged for what it keeps all the time, as it is at a host with many.
    pub(super) fn is_charged(&self, client: &Client) -> bool {
        self.count_at(client.host) > limits::UNCHARGED_CLIENTS
    }

    fn enqueue(&self, sender: (Host, Key), receiver: &Client, message: RelayToClientMsg) {
        let bytes = limits::MESSAGE_OVERHEAD_BYTES
            + match &message {
                RelayToClientMsg::Datagrams { datagrams, .. } => datagrams.contents.len(),
                _ => 0,
            };
        let limit_bytes = limits::queue_bytes(self.count_at(receiver.host));
        let dropped = receiver.with_queue(|queue| queue.push(sender, message, bytes, limit_bytes));
        self.dropped.inc_by(dropped);
        receiver.has_queued.notify_one();
    }

    fn table(&self) -> RwLockReadGuard<'_, Table> {
        self.table.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn table_mut(&self) -> RwLockWriteGuard<'_, Table> {
        self.table.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Table {
    fn under(&self, key: &Key) -> impl DoubleEndedIterator<Item = &Arc<Client>> {
        let namesakes = self.by_key.get(&desk::hint(key)).into_iter().flatten();
        namesakes.filter(move |it| it.key.as_bytes() == key)
    }

    fn count_at(&self, host: Host) -> usize {
        self.by_host.get(&host).map_or(0, BTreeMap::len)
    }

    fn evict_in_favour_of(&mut self, host: Host) -> Option<()> {
        let most = self.by_host.values().max_by_key(|clients| clients.len())?;
        let newest = most.values().next_back().filter(|_| most.len() > self.count_at(host) + 1)?;
        let evicted = newest.clone();
        self.remove(&evicted);
        evicted.is_evicted.notify_one();
        Some(())
    }

    /// Does nothing to a client that has been removed already.
    fn remove(&mut self, client: &Arc<Client>) {
        let hint = desk::hint(client.key.as_bytes());
        if let Some(namesakes) = self.by_key.get_mut(&hint) {
            namesakes.retain(|other| !Arc::ptr_eq(other, client));
            if namesakes.is_empty() {
                self.by_key.remove(&hint);
            }
        }
        if let Some(neighbours) = self.by_host.get_mut(&client.host) {
            self.count -= usize::from(neighbours.remove(&client.number).is_some());
            if neighbours.is_empty() {
                self.by_host.remove(&client.host);
            }
        }
    }
}

impl Client {
    pub fn roll(&self) -> MutexGuard<'_, Roll> {
        self.roll.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn add_receiver(&self, key: PublicKey) {
        let mut receivers = self.receivers.lock().unwrap_or_else(PoisonError::into_inner);
        if receivers.len() < limits::REMEMBERED_RECEIVERS {
            receivers.insert(key);
        }
    }

    pub fn take_receivers(&self) -> HashSet<PublicKey> {
        std::mem::take(&mut self.receivers.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// The next message to send this client.
    pub fn dequeue(&self) -> Option<RelayToClientMsg> {
        self.with_queue(FairQueue::pop)
    }

    fn with_queue<T>(&self, change: impl FnOnce(&mut FairQueue<RelayToClientMsg>) -> T) -> T {
        let (queue, charge) = &mut *self.queue.lock().unwrap_or_else(PoisonError::into_inner);
        let outcome = change(queue);
        charge.set(queue.size_bytes());
        outcome
    }
}

impl Registration {
    /// Queues a message from this client for the holder of `key`. Says whether they are connected.
    pub fn send(&self, key: &PublicKey, message: RelayToClientMsg) -> bool {
        let receiver = self.clients.table().under(key.as_bytes()).next_back().cloned();
        receiver.map(|receiver| self.enqueue(&receiver, message)).is_some()
    }

    /// Queues a message for this client itself.
    pub fn reply(&self, message: RelayToClientMsg) {
        self.enqueue(&self.client, message);
    }

    /// Whether this is the only connection under its key.
    pub fn is_the_last(&self) -> bool {
        let table = self.clients.table();
        let mut namesakes = table.under(self.client.key.as_bytes());
        namesakes.all(|other| Arc::ptr_eq(other, &self.client))
    }

    fn enqueue(&self, receiver: &Client, message: RelayToClientMsg) {
        self.clients.pass_on(&self.client, receiver, message);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.clients.table_mut().remove(&self.client);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use iroh_base::SecretKey;

    use super::*;

    #[test]
    fn a_host_that_has_filled_the_hub_gives_way_until_it_has_only_its_share() {
        let clients = Arc::new(Clients { capacity: 10, ..Clients::new([0; 32], Budget::new(0)) });
        let fill = |host: u8| {
            let key = || SecretKey::from_bytes(&rand::random()).public();
            let register = || clients.register(key(), ([192, 0, 2, host], 1).into());
            Vec::from_iter(std::iter::from_fn(register).take(20))
        };
        let (first, second) = (fill(1), fill(2));
        let is_evicted =
            |it: &Registration| it.client.is_evicted.notified().now_or_never().is_some();
        assert!(first.iter().map(is_evicted).eq((0..10).map(|nth| nth >= 5)));
        assert_eq!((second.len(), clients.count()), (5, 10));
        drop((first, second));
        assert!(clients.count() == 0 && clients.table().by_key.is_empty());
    }
}
