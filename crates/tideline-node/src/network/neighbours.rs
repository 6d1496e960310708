//! Telling discovery whom to seek on the local network, and noting those who answer.

use tideline_core::{Key, OpId};
use tideline_net::{Circle, Endpoint, Neighbour};
use tokio::time::interval;

use crate::{
    Peer, limits,
    peer::{Slot, State},
};

/// Runs until the peer shuts down.
pub(super) async fn search(peer: Peer, endpoint: Endpoint) {
    let Some(mut discovery) = endpoint.discover() else { return };
    let mut review = interval(limits::NEIGHBOUR_REVIEW);
    while !peer.state().is_shutting_down {
        tokio::select! {
            _ = review.tick() => discovery.seek(circles(&peer.state(), peer.key())),
            Some(Neighbour { key, addresses }) = discovery.next() => {
                let mut state = peer.state();
                state.book.neighbour(Key(key), addresses);
                // A colleague who has just answered is worth dialling, however often that failed.
                state.contacts.entry(Key(key)).and_modify(|contact| contact.failures = None);
                peer.reconsider_partners();
            }
        }
    }
}

fn circles(state: &State, me: Key) -> Vec<Circle> {
    let circle = |(id, slot): (&OpId, &Slot)| {
        let keys = match slot.summary.as_ref().filter(|summary| summary.complete) {
            Some(summary) => summary.dialled.clone(),
            // Half a first copy lists people whose removal is in the other half, so it seeks only
            // those whom this peer has been told of, as by a ticket.
            None => state.contacts.keys().copied().collect(),
        };
        let colleagues = keys.into_iter().filter(|&key| key != me).map(|key| key.0).collect();
        Circle { dossier: id.0, colleagues }
    };
    // A ticket may have been made before its peers had any address.
    let unfetched = state.tickets.iter().filter(|it| !state.dossiers.contains_key(&it.dossier));
    let invited = unfetched.map(|ticket| Circle {
        dossier: ticket.dossier.0,
        colleagues: ticket.peers.iter().filter(|it| it.key != me).map(|it| it.key.0).collect(),
    });
    state.dossiers.iter().map(circle).chain(invited).collect()
}
