//! Where callers wait from their first packet until they have shown the password.
//!
//! A full lobby does not turn newcomers away, or whoever filled it would lock everyone else out. It
//! pushes out a caller who has not knocked, if there is one, and among those the oldest from the host
//! that holds the most places. So a stranger behind the same router as a member pushes out only himself.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use tokio::sync::oneshot;

use crate::{limits, sockets::Host};

#[derive(Default)]
pub(super) struct Lobby {
    /// Oldest first.
    places: Vec<Place>,
}

struct Place {
    host: Host,
    has_knocked: Knocked,
    held: oneshot::Sender<()>,
}

/// Whether a caller's first message had the right [knock](tideline_net::Password::knock).
#[derive(Clone, Default)]
pub(super) struct Knocked(Arc<AtomicBool>);

impl Knocked {
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn get(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Lobby {
    /// Gives a caller a place. The receiver resolves when that is taken away, and gives it up when
    /// it is dropped.
    pub fn enter(&mut self, host: Host) -> (Knocked, oneshot::Receiver<()>) {
        if self.places.len() >= limits::LOBBY_PLACES {
            self.places.retain(|place| !place.held.is_closed());
        }
        if self.places.len() >= limits::LOBBY_PLACES {
            self.evict_the_greediest();
        }
        let (has_knocked, (held, eviction)) = (Knocked::default(), oneshot::channel());
        self.places.push(Place { host, has_knocked: has_knocked.clone(), held });
        (has_knocked, eviction)
    }

    fn evict_the_greediest(&mut self) {
        let classes = Vec::from_iter(self.places.iter().map(|it| (it.has_knocked.get(), it.host)));
        let mut held_by = HashMap::<_, usize>::new();
        classes.iter().for_each(|class| *held_by.entry(class).or_default() += 1);
        let oldest_last = classes.iter().enumerate().rev();
        let greed = |class: &(bool, Host)| (!class.0, held_by[class]);
        if let Some((index, _)) = oldest_last.max_by_key(|(_, class)| greed(class)) {
            self.places.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_flood_pushes_out_neither_other_hosts_nor_a_neighbour_who_knocked() {
        let (cafe, home) = (Host([192, 0, 2, 1].into()), Host([192, 0, 2, 2].into()));
        let mut lobby = Lobby::default();
        let (_, mut at_home) = lobby.enter(home);
        let (knocked, mut in_cafe) = lobby.enter(cafe);
        knocked.set();
        let mut flood = Vec::from_iter((0..2 * limits::LOBBY_PLACES).map(|_| lobby.enter(cafe).1));
        assert_eq!(lobby.places.len(), limits::LOBBY_PLACES);
        assert_eq!(flood[0].try_recv(), Err(TryRecvError::Closed));
        assert_eq!(
            [at_home.try_recv(), in_cafe.try_recv()],
            [const { Err(TryRecvError::Empty) }; 2]
        );
    }
}
