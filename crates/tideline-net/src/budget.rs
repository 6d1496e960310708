//! One budget for all the memory that remote parties make a process hold.
//!
//! Each connection has an [`Account`], to which its buffers are charged for as long as they exist. A
//! full budget turns nobody away, or whoever filled it would lock everyone else out. It ends the
//! connection of whoever holds most. Keys cost nothing, so origins are compared first, then the keys
//! within an origin, and then that key's connections.

use std::{
    collections::HashMap,
    fmt,
    hash::Hash,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;

use crate::Key;

/// So many bytes, shared by every connection that has an account. Clones are the same budget.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<Books>>);

/// Where a connection comes from, without the part that costs an attacker nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    /// Anywhere, if nobody has admitted it yet.
    Lobby,
    /// Through a hub.
    Relayed,
    /// An IPv4 address, or the first 48 bits of an IPv6 one.
    Host(IpAddr),
}

impl Origin {
    /// That of a connection which comes from this socket, or else through a hub.
    pub fn of(socket: Option<SocketAddr>) -> Self {
        match socket.map(|socket| socket.ip().to_canonical()) {
            Some(IpAddr::V6(ip)) => Self::Host(IpAddr::V6((ip.to_bits() >> 80 << 80).into())),
            Some(ipv4) => Self::Host(ipv4),
            None => Self::Relayed,
        }
    }
}

struct Books {
    limit_bytes: usize,
    held_bytes: usize,
    /// By number, which is in order of opening. An account that has been evicted is not here.
    holders: HashMap<u64, Holder>,
    opened: u64,
}

struct Holder {
    origin: Origin,
    key: Key,
    bytes: usize,
    evict: Box<dyn FnOnce() + Send>,
}

/// One connection's part of a [`Budget`]. It closes when every clone and every charge has been dropped.
#[derive(Clone, Debug)]
pub struct Account(Arc<Registration>);

#[derive(Debug)]
struct Registration {
    budget: Budget,
    number: u64,
}

/// What one buffer takes of an [`Account`], until this is dropped.
#[derive(Debug)]
pub struct Charge {
    account: Account,
    bytes: usize,
}

impl Budget {
    /// A budget of which nothing is held.
    pub fn new(limit_bytes: usize) -> Self {
        let books = Books { limit_bytes, held_bytes: 0, holders: HashMap::new(), opened: 0 };
        Self(Arc::new(Mutex::new(books)))
    }

    /// Opens an account. `evict` must end its connection, and so free all that is charged to it.
    pub fn open(&self, origin: Origin, key: Key, evict: impl FnOnce() + Send + 'static) -> Account {
        let mut books = self.books();
        books.opened += 1;
        let number = books.opened;
        books.holders.insert(number, Holder { origin, key, bytes: 0, evict: Box::new(evict) });
        Account(Arc::new(Registration { budget: self.clone(), number }))
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Budget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Budget").finish_non_exhaustive()
    }
}

impl Account {
    /// Charges for a buffer. That may evict any connection, this one included.
    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// A frame to send, which is charged for until the peer has confirmed all of it.
    pub fn charged(&self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(Charged { _charge: self.charge(bytes.len()), bytes })
    }

    pub(crate) fn move_to(&self, origin: Origin) {
        self.0.budget.books().holders.entry(self.0.number).and_modify(|it| it.origin = origin);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        // The books are unlocked before the holder is dropped, with whatever its `evict` owns.
        let holder = self.budget.books().remove(self.number);
        drop(holder);
    }
}

impl Charge {
    /// Follows a buffer that has grown or shrunk.
    pub fn set(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if before != bytes {
            let Registration { budget, number } = &*self.account.0;
            let evicted = budget.books().replace(*number, before, bytes);
            evicted.into_iter().for_each(|holder| (holder.evict)());
        }
    }
}

/// A buffer that is charged for until the last slice of it has been dropped.
struct Charged {
    bytes: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Books {
    /// Changes one charge, and takes out the holders for whom there is then no room.
    fn replace(&mut self, number: u64, old_bytes: usize, new_bytes: usize) -> Vec<Holder> {
        if let Some(holder) = self.holders.get_mut(&number) {
            holder.bytes = holder.bytes - old_bytes + new_bytes;
            self.held_bytes = self.held_bytes - old_bytes + new_bytes;
        }
        let mut evicted = Vec::new();
        while self.held_bytes > self.limit_bytes
            && let Some(greediest) = self.greediest()
        {
            evicted.extend(self.remove(greediest));
        }
        evicted
    }

    /// Among equals the newest loses, so that an honest crowd's transfers end instead of displacing
    /// one another for ever.
    fn greediest(&self) -> Option<u64> {
        let holders = || self.holders.iter().filter(|(_, holder)| holder.bytes > 0);
        let by_origin = totals(holders().map(|(_, it)| (it.origin, it.bytes)));
        let by_key = totals(holders().map(|(_, it)| ((it.origin, it.key), it.bytes)));
        let greed = |it: &Holder| (by_origin[&it.origin], by_key[&(it.origin, it.key)], it.bytes);
        holders().map(|(&number, holder)| (greed(holder), number)).max().map(|(_, number)| number)
    }

    fn remove(&mut self, number: u64) -> Option<Holder> {
        self.holders.remove(&number).inspect(|holder| self.held_bytes -= holder.bytes)
    }
}

fn totals<K: Eq + Hash>(amounts: impl Iterator<Item = (K, usize)>) -> HashMap<K, usize> {
    let mut totals = HashMap::new();
    amounts.for_each(|(owner, bytes)| *totals.entry(owner).or_default() += bytes);
    totals
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const HOME: Origin = Origin::Host(IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1)));

    /// Charges a budget of 100 bytes for each of these in turn, and says which were evicted.
    fn evicted(charges: &[(Origin, u8, usize)]) -> Vec<usize> {
        let (budget, (tell, told)) = (Budget::new(100), mpsc::channel());
        let held =
            Vec::from_iter(charges.iter().enumerate().map(|(nth, &(origin, key, bytes))| {
                let tell = tell.clone();
                budget.open(origin, [key; 32], move || tell.send(nth).unwrap()).charge(bytes)
            }));
        drop(held);
        assert!(budget.books().held_bytes == 0 && budget.books().holders.is_empty());
        told.try_iter().collect()
    }

    #[test]
    fn many_small_strangers_lose_before_one_large_member() {
        let strangers = (0..10).map(|key| (Origin::Lobby, key, 10));
        assert_eq!(evicted(&Vec::from_iter(strangers.chain([(HOME, 99, 30)]))), [9, 8, 7]);
    }

    #[test]
    fn a_key_with_many_connections_loses_before_its_neighbour() {
        assert_eq!(evicted(&[(HOME, 1, 30), (HOME, 1, 35), (HOME, 2, 40)]), [1]);
    }
}
