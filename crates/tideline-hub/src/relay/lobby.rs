//! Where callers wait from their first packet until they have shown the password.
//!
//! A full lobby does not turn newcomers away, or whoever filled it would lock everyone else out. Those who
//! have knocked have places of their own, and a caller pushes out only one of its own kind: the oldest from the host
//! that holds the most places. So a stranger behind the same router as a member pushes out only himself.
//!
//! An honest crowd waits here for its turns, since pushing out handshakes that are under way would end none.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tokio::sync::oneshot;

use crate::{limits, sockets::Host};

/// Clones are the same lobby.
#[derive(Clone, Default)]
pub(crate) struct Lobby(Arc<Mutex<Rooms>>);

#[derive(Default)]
struct Rooms {
    silent: Room,
    knocked: Room,
    arrivals: u64,
}

#[derive(Default)]
struct Room {
    /// Each host's callers, by their numbers.
    hosts: HashMap<Host, BTreeMap<u64, Caller>>,
    /// For each host, how many those are, and the first. The last is the one to go.
    greed: BTreeSet<(usize, Reverse<u64>)>,
    host_of: HashMap<u64, Host>,
}

/// Dropping it tells the caller to go.
type Caller = oneshot::Sender<()>;

/// A caller's place, which is given up when this is dropped.
pub(super) struct Place {
    lobby: Lobby,
    number: u64,
}

impl Room {
    fn change<T>(&mut self, host: Host, change: impl FnOnce(&mut BTreeMap<u64, Caller>) -> T) -> T {
        let greed = |it: &BTreeMap<u64, _>| Some((it.len(), Reverse(*it.first_key_value()?.0)));
        let callers = self.hosts.entry(host).or_default();
        greed(callers).map(|it| self.greed.remove(&it));
        let outcome = change(callers);
        match greed(callers) {
            Some(greed) => _ = self.greed.insert(greed),
            None => _ = self.hosts.remove(&host),
        }
        outcome
    }

    fn add(&mut self, number: u64, (host, caller): (Host, Caller)) {
        self.host_of.insert(number, host);
        self.change(host, |it| it.insert(number, caller));
    }

    fn remove(&mut self, number: u64) -> Option<(Host, Caller)> {
        let host = self.host_of.remove(&number)?;
        Some((host, self.change(host, |it| it.remove(&number))?))
    }

    /// Who must go, if there are more than so many.
    fn excess(&self, places: usize) -> Option<u64> {
        self.greed.last().filter(|_| self.host_of.len() > places).map(|(_, Reverse(it))| *it)
    }
}

impl Lobby {
    /// Gives a caller a place. The receiver resolves when that is taken away.
    pub(super) fn enter(&self, host: Host) -> (Place, oneshot::Receiver<()>) {
        let (mut rooms, (held, eviction)) = (self.rooms(), oneshot::channel());
        rooms.arrivals += 1;
        let number = rooms.arrivals;
        rooms.silent.add(number, (host, held));
        (Place { lobby: self.clone(), number }, eviction)
    }

    /// Whether so many have yet to knock that some may only be waiting for the hub to read.
    pub fn is_crowded(&self) -> bool {
        self.rooms().silent.host_of.len() >= limits::LOBBY_PLACES / 8
    }

    /// Pushes out those for whom there is no room, given so many files beyond the lobby's own.
    pub fn make_room(&self, spare_files: usize) {
        let Rooms { silent, knocked, .. } = &mut *self.rooms();
        let unused_files = spare_files.saturating_sub(knocked.host_of.len());
        let places = (unused_files / 2).clamp(limits::LOBBY_PLACES, limits::SPARE_LOBBY_PLACES);
        let is_hogged =
            |room: &Room| room.greed.last().is_some_and(|it| it.0 >= limits::LOBBY_PLACES);
        while let Some(number) = silent.excess(if is_hogged(silent) { 0 } else { places - 1 }) {
            silent.remove(number);
        }
        let places =
            (spare_files + limits::LOBBY_PLACES - silent.host_of.len()).min(limits::KNOCKED_PLACES);
        while let Some(number) = knocked.excess(places) {
            knocked.remove(number);
        }
    }

    /// Whether a crowd is waiting for its turns, and someone at this host is among it.
    pub fn keeps_waiting(&self, host: Host) -> bool {
        let Room { hosts, host_of, .. } = &self.rooms().knocked;
        host_of.len() > limits::CROWD && hosts.contains_key(&host)
    }

    fn rooms(&self) -> MutexGuard<'_, Rooms> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Place {
    /// Notes that the caller's first message has the right [knock](tideline_net::Password::knock).
    pub fn note_knock(&self) {
        let Rooms { silent, knocked, .. } = &mut *self.lobby.rooms();
        silent.remove(self.number).into_iter().for_each(|it| knocked.add(self.number, it));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Rooms { silent, knocked, .. } = &mut *self.lobby.rooms();
        silent.remove(self.number).or_else(|| knocked.remove(self.number));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_flood_pushes_out_neither_other_hosts_nor_a_neighbour_who_knocked() {
        let (cafe, home) = (Host([192, 0, 2, 1].into()), Host([192, 0, 2, 2].into()));
        let lobby = Lobby::default();
        let enter = |host| {
            lobby.make_room(usize::MAX / 2);
            lobby.enter(host)
        };
        let (_place, mut at_home) = enter(home);
        let (knocked, mut in_cafe) = enter(cafe);
        knocked.note_knock();
        let mut flood = Vec::from_iter((0..2 * limits::LOBBY_PLACES).map(|_| enter(cafe)));
        assert_eq!(lobby.rooms().silent.hosts[&cafe].len(), limits::LOBBY_PLACES);
        assert_eq!(flood[0].1.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(
            [at_home.try_recv(), in_cafe.try_recv()],
            [const { Err(TryRecvError::Empty) }; 2]
        );
    }

    #[test]
    fn a_crowd_that_has_knocked_is_pushed_out_only_for_want_of_files_and_the_greediest_first() {
        let (lobby, host) =
            (Lobby::default(), |nth: usize| Host([192, 0, 2, nth.min(1) as u8].into()));
        let mut crowd = Vec::from_iter((0..5000).map(|nth| {
            lobby.make_room(usize::MAX / 2);
            let (place, eviction) = lobby.enter(host(nth));
            place.note_knock();
            (place, eviction)
        }));
        assert!(lobby.keeps_waiting(host(0)) && !lobby.keeps_waiting(Host([192, 0, 2, 9].into())));
        lobby.make_room(4999 - limits::LOBBY_PLACES);
        let is_evicted = |nth: &usize| crowd[*nth].1.try_recv() == Err(TryRecvError::Closed);
        assert_eq!(Vec::from_iter((0..5000).filter(is_evicted)), [1]);
    }
}
