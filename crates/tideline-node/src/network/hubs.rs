//! Which hubs this peer connects to, and whom it seeks at each.
//!
//! A hub sees the address of whoever connects, and the keys that they seek. So a hub is used only if
//! the user or an admin chose it, and it is asked only about the people whom that choice covers.
//!
//! | Hub | Who is sought there |
//! |---|---|
//! | Listed in a dossier now or [lately](crate::dossier::former_hubs), or the own hub of one of its admins | That dossier's members |
//! | The user's own | The members of all their dossiers |
//! | Listed on a ticket that is being used | The peers on that ticket |
//! | The own hub of a peer on a ticket that was used | That peer |

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use tideline_core::{Key, OpId};
use tideline_net::{Change, Endpoint, Hub, HubState, ProxyTrouble};
use tokio::sync::broadcast::error::RecvError;

use super::neighbours::circles;
use crate::{Peer, Summary, limits, peer::State};

impl Peer {
    /// The hubs that this peer is using, and how things stand with each.
    pub fn hubs(&self) -> Vec<(Hub, HubState)> {
        self.0.endpoint.get().map(Endpoint::hubs).unwrap_or_default()
    }

    /// Those of them at which some member of a dossier is sought, but for those that it has dropped.
    pub fn hubs_for(&self, id: OpId) -> Vec<(Hub, HubState)> {
        let (mut hubs, state) = (self.hubs(), self.state());
        let (wanted, summary) = (wanted_hubs(&state, self.key()), state.summary(id));
        let is_member = |key: &_| summary.as_ref().is_some_and(|it| it.is_member(Key(*key)));
        hubs.retain(|(hub, _)| wanted.get(hub).is_some_and(|keys| keys.iter().any(is_member)));
        hubs.retain(|(hub, _)| summary.iter().flat_map(|it| it.former_hubs()).all(|it| it != *hub));
        hubs
    }

    /// How the proxy that should lead to a hub has failed, if it has.
    pub fn proxy_trouble(&self, hub: &Hub) -> Option<ProxyTrouble> {
        self.0.endpoint.get()?.proxy_trouble(hub)
    }

    /// Why some hub has been dialled without its proxy since this peer started, if one has.
    pub fn proxy_passed_over(&self) -> Option<ProxyTrouble> {
        self.0.endpoint.get()?.proxy_passed_over()
    }

    /// Whether some hub says that the holder of `key` is connected to it.
    pub fn is_at_a_hub(&self, key: Key) -> bool {
        self.0.endpoint.get().is_some_and(|endpoint| endpoint.is_present(&key.0))
    }

    /// Chooses a hub of the user's own, or none, for this run and later ones. It serves all their
    /// dossiers, and their tickets and address records name it.
    pub fn set_relay(&self, relay: Option<Hub>) {
        self.state().book.set_relay(self.key(), relay);
        self.save_addresses();
        self.update_hubs();
    }

    /// Tells the transport which hubs to use, as something that decides it may have changed.
    pub(crate) fn update_hubs(&self) {
        if let Some(endpoint) = self.0.endpoint.get() {
            // The lock is held to the end, so that an older choice cannot overtake a newer.
            let state = self.state();
            endpoint.set_circles_at_hubs(circles(&state, self.key()));
            endpoint.set_hubs(wanted_hubs(&state, self.key()));
        }
    }

    /// The same, after a change to one dossier. That work grows with the number of dossiers, and so can
    /// the number of changes. So among many it is left to the next review of partners.
    pub(crate) fn update_hubs_soon(&self) {
        if self.state().dossiers.len() < limits::MANY_DOSSIERS {
            self.update_hubs();
        } else {
            self.state().are_hubs_outdated = true;
            self.reconsider_partners();
        }
    }

    /// Forgets the failures, and closes the connections, that each change has made obsolete.
    pub(crate) async fn follow_changes(self, endpoint: Endpoint) {
        let mut changes = endpoint.changes();
        loop {
            let change = tokio::select! {
                change = changes.recv() => change,
                () = endpoint.closed() => return,
            };
            let State { contacts, network_since, .. } = &mut *self.state();
            match change {
                Ok(Change::Arrived(key)) => {
                    contacts.entry(Key(key)).and_modify(|contact| contact.failures = None);
                }
                Ok(Change::Alarm(..)) => continue,
                Ok(Change::Hubs | Change::LostAddress) | Err(RecvError::Lagged(_)) => {
                    for contact in contacts.values_mut() {
                        contact
                            .close("its path is gone", |it| endpoint.is_stranded(&it.connection));
                    }
                }
                // A connection that did not survive would hold up dials for seconds, until its
                // silence was noticed. Replacing one that did takes a round trip.
                Ok(change @ (Change::Network | Change::NewAddress)) => {
                    for contact in contacts.values_mut() {
                        contact.close("the network changed", |_| change == Change::Network);
                        contact.failures = None;
                    }
                    *network_since = Some(Instant::now());
                    self.0.network_changed.notify_waiters();
                }
                Err(RecvError::Closed) => return,
            }
            self.reconsider_partners();
        }
    }
}

fn wanted_hubs(state: &State, me: Key) -> BTreeMap<Hub, BTreeSet<tideline_net::Key>> {
    let mut wanted = BTreeMap::<Hub, BTreeSet<_>>::new();
    let mut seek = |hub: &Hub, keys: &[Key]| {
        let others = keys.iter().filter(|&&key| key != me);
        wanted.entry(hub.clone()).or_default().extend(others.map(|key| key.0));
    };
    let own = state.book.accepted_relay(me);
    own.into_iter().for_each(|hub| seek(hub, &[]));
    let of_dossiers = state.dossiers.values().filter_map(|slot| slot.summary.as_deref());
    let of_dossiers =
        of_dossiers.map(|summary| (hubs_of(state, summary), sought_in(state, summary)));
    let of_tickets = state.tickets.iter().map(|ticket| {
        (ticket.hubs.clone(), Vec::from_iter(ticket.peers.iter().map(|peer| peer.key)))
    });
    for (hubs, keys) in of_dossiers.chain(of_tickets).filter(|(_, keys)| !keys.is_empty()) {
        hubs.iter().chain(own).for_each(|hub| seek(hub, &keys));
        for &key in &keys {
            state.book.accepted_relay(key).into_iter().for_each(|hub| seek(hub, &[key]));
        }
    }
    for peer in state.tickets.iter().flat_map(|ticket| &ticket.peers).filter(|it| it.key != me) {
        peer.relay.iter().for_each(|hub| seek(hub, &[peer.key]));
    }
    // A hub's mailboxes are reached through it like any peer, where UDP does not pass.
    wanted.iter_mut().for_each(|(hub, keys)| keys.extend(hub.key()));
    wanted
}

fn hubs_of(state: &State, summary: &Summary) -> Vec<Hub> {
    let admins = summary.admins.iter().filter(|&&key| summary.complete && summary.is_member(key));
    let of_admins = BTreeSet::from_iter(admins.filter_map(|&key| state.book.recorded_relay(key)));
    summary
        .hubs
        .iter()
        .chain(of_admins)
        .take(limits::HUBS)
        .cloned()
        .chain(summary.former_hubs())
        .collect()
}

fn sought_in(state: &State, summary: &Summary) -> Vec<Key> {
    let keys = summary.dialled.iter().copied().chain(state.newcomers.of(summary));
    keys.filter(|&key| summary.may_seek(key, &state.book)).collect()
}
