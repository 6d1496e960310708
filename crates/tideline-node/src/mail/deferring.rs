//! Letting a colleague bring what a returning laptop has missed, unless that [is short](super::backlog) at the hub, and
//! be sent its user's work before that is posted.
//!
//! Both at once would send it all twice down one line, and a hub would send every laptop the night's parcels
//! in its busiest minute. Removals do not wait for this: [word](super::word) of them is asked for at once.

use std::time::Instant;

use tideline_core::Role;
use tideline_net::{Change, Endpoint};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::timeout,
};

use super::{route::Route, visiting::on_thread};
use crate::{Peer, Summary, limits};

/// Waits for a few seconds, unless no colleague is at a hub, one turns out to have nothing new, the user adds anything,
/// or the hub's `changes` bring an alarm. A return that is short of cores waits longer, and even with no bookmark,
/// unless it is an admin's.
pub(super) async fn to_colleagues(
    peer: &Peer,
    endpoint: &Endpoint,
    route: &Route,
    changes: Receiver<Change>,
) {
    tokio::select! {
        () = while_they_may_bring_it(peer, endpoint, route) => {}
        () = next_alarm(route, changes) => {}
    }
}

async fn next_alarm(route: &Route, mut changes: Receiver<Change>) {
    loop {
        match changes.recv().await {
            Ok(Change::Alarm(hub, _)) if hub == route.hub_key.0 => return,
            Err(RecvError::Closed) => return,
            _ => {}
        }
    }
}

async fn while_they_may_bring_it(peer: &Peer, endpoint: &Endpoint, route: &Route) {
    let (began, id) = (Instant::now(), route.dossier);
    let Some(before) = peer.state().summary(id).filter(|it| it.complete && !it.is_withholding)
    else {
        return;
    };
    let is_returning = peer.state().network_since.is_some_and(|at| at.elapsed() < limits::RETURN);
    // An admin may have a removal to leave.
    let may_linger = is_returning && before.role != Some(Role::Admin);
    let is_short = || may_linger && peer.is_short_of_cores();
    if !peer.is_roaming() || (route.read_bookmark(peer).is_none() && !is_short()) {
        return;
    }
    let has_grown = || peer.state().summary(id).is_some_and(|it| it.operations > before.operations);
    let patience = || match is_short() && has_grown() {
        true => limits::MAIL_CONTENDED_DEFERENCE,
        false => limits::MAIL_DEFERENCE,
    };
    while began.elapsed() < patience() && route.progress.borrow().outdated < Some(began) {
        let awaits_roll =
            endpoint.awaits_roll(&route.hub) && began.elapsed() < limits::MAIL_ROLL_PATIENCE;
        if !(awaits_roll || is_anyone_present(peer, endpoint, route))
            || is_nothing_new(peer, route, before.operations, is_short()).await
        {
            return;
        }
        let review = if awaits_roll { limits::MAIL_REVIEW } else { limits::MAIL_DEFERENCE / 10 };
        if timeout(review, route.summons.notified()).await.is_ok() {
            return;
        }
    }
}

/// Whether a hub says that some colleague in the dossier is there.
pub(super) fn is_anyone_present(peer: &Peer, endpoint: &Endpoint, route: &Route) -> bool {
    let summary = peer.state().summary(route.dossier);
    let mut members = summary.iter().flat_map(|it| &it.members);
    members.any(|it| *it != peer.key() && endpoint.is_present(&it.0))
}

/// Whether a sync with some colleague has ended, and left the dossier with so many operations. In a rush the
/// first to end is often with someone who has just returned too, so it may `need_all` to have ended.
async fn is_nothing_new(peer: &Peer, route: &Route, operations: u32, need_all: bool) -> bool {
    let Some((worker, partners)) = peer.state().dossiers.get(&route.dossier).and_then(|slot| {
        let partners = Vec::from_iter(slot.streams.keys().copied());
        Some((slot.open_worker()?.clone(), partners)).filter(|it| !it.1.is_empty())
    }) else {
        return false;
    };
    let look = on_thread(&worker, move |open| {
        let has_ended = |&&key: &&_| open.replica.progress(key).is_some_and(|it| it.is_caught_up);
        let needed = if need_all { partners.len() } else { 1 };
        Summary::count(&open.replica) == operations
            && partners.iter().filter(has_ended).count() >= needed
    });
    look.await.unwrap_or(false)
}
