//! Telling discovery whom to seek on the local network, and noting those who answer.

use tideline_core::{Key, OpId};
use tideline_net::{Circle, Endpoint, Found, Neighbour};
use tokio::time::interval;

use super::introductions::{Newcomers, introduction};
use crate::{
    Peer, limits,
    peer::{Slot, State},
};

/// Runs until the peer shuts down.
pub(super) async fn search(peer: Peer, endpoint: Endpoint) {
    let Some(mut discovery) = endpoint.discover() else { return };
    let mut review = interval(limits::NEIGHBOUR_REVIEW);
    let mut newcomers = Newcomers::default();
    while !peer.state().is_shutting_down {
        let found = tokio::select! {
            _ = review.tick() => None,
            Some(found) = discovery.next() => Some(found),
        };
        match found {
            None => discovery.seek(circles(&peer.state(), &newcomers, peer.key())),
            Some(Found::Neighbour(Neighbour { key, addresses })) => {
                let mut state = peer.state();
                state.book.neighbour(Key(key), addresses);
                // A colleague who has just answered is worth dialling, however often that failed.
                state.contacts.entry(Key(key)).and_modify(|contact| contact.failures = None);
                peer.reconsider_partners();
            }
            Some(Found::Introduction(dossier, bytes)) => {
                let summary = peer.state().summary(OpId(dossier));
                summary.inspect(|summary| newcomers.hear(summary, &bytes));
            }
        }
    }
}

fn circles(state: &State, newcomers: &Newcomers, me: Key) -> Vec<Circle> {
    let circle = |(id, slot): (&OpId, &Slot)| {
        let summary = slot.summary.as_ref().filter(|summary| summary.complete);
        let keys: Vec<Key> = match summary {
            Some(summary) => summary.dialled.iter().copied().chain(newcomers.of(summary)).collect(),
            // Half a first copy lists people whose removal is in the other half, so it seeks only
            // those whom this peer has been told of, as by a ticket.
            None => state.contacts.keys().copied().collect(),
        };
        let colleagues = keys.into_iter().filter(|&key| key != me).map(|key| key.0).collect();
        let introduction = summary.map(|it| introduction(&it.own_grants)).unwrap_or_default();
        Circle { dossier: id.0, colleagues, introduction }
    };
    // A ticket may have been made before its peers had any address.
    let unfetched = state.tickets.iter().filter(|it| !state.dossiers.contains_key(&it.dossier));
    let invited = unfetched.map(|ticket| Circle {
        dossier: ticket.dossier.0,
        colleagues: ticket.peers.iter().filter(|it| it.key != me).map(|it| it.key.0).collect(),
        introduction: Vec::new(),
    });
    state.dossiers.iter().map(circle).chain(invited).collect()
}
