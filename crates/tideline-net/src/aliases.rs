//! The names under which iroh is told of the sources of our own transports' packets.
//!
//! iroh remembers every address that it is shown for as long as it runs, and it is shown one before
//! anything has checked the packet. So it is shown only the numbers of a fixed pool, which the whole
//! process shares. Once all are given out, a new source takes the number of one that we are not
//! sending to. Junk is not answered, so a flood of it displaces only itself.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{LazyLock, Mutex, MutexGuard, PoisonError},
    time::Instant,
};

use iroh_base::CustomAddr;

use crate::{Key, hubs::HubId, limits};

/// These tell each transport's addresses from those of others. They never leave the process.
const SOCKET_TRANSPORT: u64 = u64::from_be_bytes(*b"tideline");
const HUB_TRANSPORT: u64 = u64::from_be_bytes(*b"tide-hub");
const LOCAL_ADDRESS: u64 = u64::from_be_bytes(*b"tide-own");

static POOL: LazyLock<Mutex<Pool>> = LazyLock::new(Mutex::default);

/// Where a packet of one of our transports comes from, or goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Remote {
    /// A socket, as a [pinned](crate::pinned) endpoint sees it.
    Socket(SocketAddr),
    /// The holder of a key, at a hub.
    AtHub(HubId, Key),
}

impl Remote {
    /// What iroh knows it as.
    pub fn alias(self) -> CustomAddr {
        let (transport, remote) = match self {
            Self::Socket(it) => {
                (SOCKET_TRANSPORT, Self::Socket((it.ip().to_canonical(), it.port()).into()))
            }
            Self::AtHub(..) => (HUB_TRANSPORT, self),
        };
        CustomAddr::from_parts(transport, &pool().number_of(remote).to_le_bytes())
    }

    /// What an alias stands for.
    pub fn of(alias: &CustomAddr) -> Option<Self> {
        Some(pool().place(alias)?.remote)
    }

    /// The same, for a packet that is being sent there, which keeps the alias from being reused.
    pub fn destination(alias: &CustomAddr) -> Option<Self> {
        let mut pool = pool();
        let place = pool.place(alias)?;
        place.sent_at = Some(Instant::now());
        Some(place.remote)
    }
}

/// Whether packets to this address leave by a pinned socket.
pub(crate) fn is_socket(alias: &CustomAddr) -> bool {
    alias.id() == SOCKET_TRANSPORT
}

/// Whether packets to this address go through a hub.
pub(crate) fn is_hub(alias: &CustomAddr) -> bool {
    alias.id() == HUB_TRANSPORT
}

/// What iroh knows one of this machine's addresses as. Those are few, so they need no pool.
pub(crate) fn of_local(address: IpAddr) -> CustomAddr {
    match address {
        IpAddr::V4(it) => CustomAddr::from_parts(LOCAL_ADDRESS, &it.octets()),
        IpAddr::V6(it) => CustomAddr::from_parts(LOCAL_ADDRESS, &it.octets()),
    }
}

/// The reverse of [`of_local`].
pub(crate) fn local(alias: &CustomAddr) -> Option<IpAddr> {
    let octets = Some(alias.data()).filter(|_| alias.id() == LOCAL_ADDRESS)?;
    let short = <[u8; 4]>::try_from(octets).map(IpAddr::from);
    short.or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()
}

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
struct Pool {
    places: Vec<Place>,
    numbers: HashMap<Remote, usize>,
    /// Where the search for a place to reuse goes on. It goes round, so the oldest are tried first.
    hand: usize,
}

struct Place {
    remote: Remote,
    sent_at: Option<Instant>,
}

impl Pool {
    fn number_of(&mut self, remote: Remote) -> usize {
        if let Some(&number) = self.numbers.get(&remote) {
            return number;
        }
        let place = Place { remote, sent_at: None };
        let number = if self.places.len() < limits::ALIASES {
            self.places.push(place);
            self.places.len() - 1
        } else {
            let number = self.least_needed();
            self.numbers.remove(&std::mem::replace(&mut self.places[number], place).remote);
            number
        };
        self.numbers.insert(remote, number);
        number
    }

    /// The next place that is out of use, or else the least recently used of the next few.
    fn least_needed(&mut self) -> usize {
        let next = (self.hand..self.hand + limits::ALIASES_SEARCHED).map(|it| it % limits::ALIASES);
        let sent_at = |number: &usize| self.places[*number].sent_at;
        let is_unused = |it: &usize| sent_at(it).is_none_or(|at| at.elapsed() > limits::ALIAS_KEPT);
        let number = next.clone().find(is_unused).or_else(|| next.min_by_key(sent_at));
        self.hand = number.unwrap_or(self.hand) + 1;
        (self.hand - 1) % limits::ALIASES
    }

    fn place(&mut self, alias: &CustomAddr) -> Option<&mut Place> {
        let place = self.places.get_mut(usize::from_le_bytes(alias.data().try_into().ok()?))?;
        let is_its_kind = match place.remote {
            Remote::Socket(_) => is_socket(alias),
            Remote::AtHub(..) => is_hub(alias),
        };
        is_its_kind.then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_flood_of_sources_neither_grows_the_pool_nor_displaces_a_peer_that_is_being_sent_to() {
        let source = |nth: usize| Remote::Socket((Ipv4Addr::from_bits(nth as u32), 9).into());
        let mut pool = Pool::default();
        let peer = pool.number_of(source(0));
        pool.places[peer].sent_at = Some(Instant::now());
        assert!((1..3 * limits::ALIASES).all(|nth| pool.number_of(source(nth)) < limits::ALIASES));
        assert_eq!((pool.places[peer].remote, pool.numbers.len()), (source(0), limits::ALIASES));
    }
}
