//! When mailboxes are visited: on coming online, soon after the user signs something, a while after
//! a colleague's work arrives, when a hub pushes an alarm or its link comes back, once a minute, and on the way out.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::Rng;
use tideline_core::OpId;
use tideline_mailbox::{Outcome, VisitError, wire::Alarms};
use tideline_net::{Change, Endpoint, HubState};
use tokio::{
    sync::broadcast::error::RecvError,
    task::JoinSet,
    time::{sleep, timeout, timeout_at},
};

use super::route::{Progress, Route};
use crate::{MailError, Peer, limits};

/// Keeps a task for each listed mailbox, until the peer shuts down.
pub(crate) async fn keep_routes(peer: Peer, endpoint: Endpoint) {
    let mut tasks = BTreeMap::<_, JoinSet<()>>::new();
    // This is told only once the network's age has been reset, so new visits count as made on it.
    let mut network_changed = pin!(peer.0.network_changed.notified());
    while !peer.state().is_shutting_down {
        let mut running = std::mem::take(&mut tasks);
        for route in peer.automatic_routes() {
            let key = (route.dossier, route.hub.clone());
            let start = || {
                let mut tasks = JoinSet::new();
                tasks.spawn(watch_link(peer.clone(), endpoint.clone(), route.clone()));
                tasks.spawn(heed_alarms(endpoint.clone(), route.clone()));
                tasks.spawn(keep_visiting(peer.clone(), route));
                tasks
            };
            let task = running.remove(&key).unwrap_or_else(start);
            tasks.insert(key, task);
        }
        drop(running);
        tokio::select! {
            () = peer.0.routes_changed.notified() => {}
            // Visits that began on the last network would only wait for its silence to be noticed.
            () = &mut network_changed => {
                network_changed.set(peer.0.network_changed.notified());
                tasks.clear();
                peer.state().mail.hang_up();
            }
        }
    }
}

async fn keep_visiting(peer: Peer, route: Arc<Route>) {
    let (mut pause, mut volunteer_at) = (limits::MAIL_PAUSE, None::<Instant>);
    let mut copying = None;
    // A visit to a former hub may be the last.
    while peer.routes(route.dossier).iter().any(|it| it.hub == route.hub) {
        let is_volunteer = volunteer_at.is_some_and(|at| at <= Instant::now());
        let outcome = match peer.is_copying_from_a_peer(route.dossier, &mut copying) {
            true => Ok(Outcome::Unfinished),
            false => peer.visit(&route, is_volunteer).await,
        };
        match outcome {
            Ok(Outcome::Settled) => volunteer_at = None,
            Ok(Outcome::Unfinished) => route.hasten(Duration::ZERO),
            Ok(Outcome::Paused(seconds)) => route.hasten(Duration::from_secs(seconds.into())),
            Ok(Outcome::Deferred) => {
                let at =
                    volunteer_at.get_or_insert(Instant::now() + peer.random_wait(route.dossier));
                route.hasten(at.saturating_duration_since(Instant::now()));
            }
            Err(why) => {
                tracing::debug!(%why, hub = route.hub.place(), "a mailbox could not be visited");
                if timeout(pause, route.summons.notified()).await.is_ok() {
                    pause = limits::MAIL_PAUSE;
                    continue;
                }
                // Room may be made at any moment, and the hub is not what needs a rest.
                let is_ours = why == MailError::Visit(VisitError::Disk);
                pause = if is_ours { limits::MAIL_ROOM_PAUSE } else { limits::MAIL_POLL }
                    .min(2 * pause);
                continue;
            }
        }
        pause = limits::MAIL_PAUSE;
        _ = timeout(pause, route.summons.notified()).await;
        next_visit(&route).await;
    }
}

/// Resolves when news on this side calls for a visit, or it is time to look for others' news.
async fn next_visit(route: &Route) {
    // Laptops that started together must not poll together.
    let poll = Instant::now() + limits::MAIL_POLL.mul_f64(rand::rng().random_range(0.5..1.5));
    let mut due = route.due.subscribe();
    loop {
        let next = due.borrow_and_update().map_or(poll, |due| due.min(poll));
        if timeout_at(next.into(), due.changed()).await.is_err() {
            return;
        }
    }
}

fn has_failed(route: &Route) -> bool {
    route.progress.borrow().last.is_some_and(|it| it.failure.is_some())
}

/// Calls for a visit whenever a route's hub pushes a new alarm for its mailbox. That shuts no gate, and does not
/// shorten the pause between visits, or a hub could stop everyone.
async fn heed_alarms(endpoint: Endpoint, route: Arc<Route>) {
    let mut changes = endpoint.changes();
    loop {
        let is_news = match changes.recv().await {
            Ok(Change::Alarm(hub, alarm)) if hub == route.hub_key.0 => {
                let known = route.progress.borrow().alarm.unwrap_or_default();
                Alarms::decode(&alarm).is_some_and(|it| it.has_news(route.dossier, known))
            }
            Ok(_) => false,
            Err(RecvError::Lagged(_)) => {
                route.hasten(limits::MAIL_MISSED_PUSH_DELAY);
                false
            }
            Err(RecvError::Closed) => return,
        };
        if is_news && has_failed(&route) {
            route.summon();
            sleep(limits::MAIL_PAUSE).await;
        } else if is_news {
            route.hasten(Duration::ZERO);
        }
    }
}

/// Calls for a visit whenever the link to a route's hub comes back, and until then has the last one doubted.
async fn watch_link(peer: Peer, endpoint: Endpoint, route: Arc<Route>) {
    let mut changes = endpoint.changes();
    let is_up = || endpoint.hubs().contains(&(route.hub.clone(), HubState::Connected));
    let mut was_up = is_up();
    loop {
        while is_up() == was_up {
            _ = changes.recv().await;
        }
        was_up = !was_up;
        // The link's first coming is no news, unless a visit has failed for want of it.
        let relinked = route.progress.borrow().relinked;
        if !was_up || relinked.is_some() || has_failed(&route) {
            route.record(&peer, |progress| progress.relinked = Some(Instant::now()));
            if was_up {
                route.summon();
            }
        }
    }
}

impl Peer {
    /// The user has added to a dossier, so its mailboxes are visited almost at once.
    pub(crate) fn post_soon(&self, id: OpId) {
        for route in self.routes(id) {
            route.progress.send_modify(|progress| progress.outdated = Some(Instant::now()));
            route.hasten(limits::MAIL_OWN_DELAY);
        }
    }

    /// The user has changed permissions. That overtakes long requests, and ends the pauses after failed visits.
    pub(crate) fn post_urgently(&self, id: OpId) {
        for route in self.routes(id) {
            route.progress.send_modify(|progress| progress.pressed = Some(Instant::now()));
            if has_failed(&route) {
                route.summon();
            }
        }
    }

    /// Someone else's work has come. Its author has probably left it at the hubs already.
    pub(crate) fn post_later(&self, id: OpId) {
        for route in self.routes(id).iter().filter(|route| route.due.borrow().is_none()) {
            route.hasten(limits::MAIL_OTHERS_DELAY + self.random_wait(id));
        }
    }

    /// How long to wait before doing what any one member could. It grows with their number.
    fn random_wait(&self, id: OpId) -> Duration {
        let members = self.state().summary(id).map_or(0, |summary| summary.members.len());
        limits::MAIL_SPREAD.mul_f64(members as f64 * rand::rng().random::<f64>())
    }

    /// Leaves whatever is still to be left, if that can be done in a moment.
    pub(crate) async fn post_before_leaving(&self) {
        let mut visits = JoinSet::new();
        for route in self.automatic_routes() {
            let peer = self.clone();
            visits.spawn(async move {
                // After a failed visit, a hub is waited for only if it is connected, or has been since.
                let is_up = peer.hubs().contains(&(route.hub.clone(), HubState::Connected));
                let Progress { last, relinked, .. } = *route.progress.borrow();
                if is_up || last.is_none_or(|it| it.failure.is_none() || Some(it.began) < relinked)
                {
                    // A visit that is under way may be enough.
                    drop(route.sealer.lock().await);
                    if route.due.borrow().is_some() || has_failed(&route) {
                        _ = peer.visit(&route, true).await;
                    }
                }
            });
        }
        _ = timeout(limits::MAIL_FAREWELL, visits.join_all()).await;
    }

    /// The routes of every dossier, unless this peer is offline or dials only when told to.
    fn automatic_routes(&self) -> Vec<Arc<Route>> {
        let is_automatic = self.0.endpoint.get().is_some() && !self.state().is_manual;
        let ids = Vec::from_iter(self.state().dossiers.keys().copied().filter(|_| is_automatic));
        ids.into_iter().flat_map(|id| self.routes(id)).collect()
    }

    /// Whether a first copy is coming from peers, so that a hub's would only share the line with it. They may
    /// have no more to give, so `last` holds the bytes that had come from them when those last grew, and the time.
    fn is_copying_from_a_peer(&self, id: OpId, last: &mut Option<(u64, Instant)>) -> bool {
        let peers = {
            let state = self.state();
            let is_partial = state.summary(id).is_some_and(|summary| !summary.complete);
            let slot = state.dossiers.get(&id).filter(|_| is_partial);
            Vec::from_iter(slot.into_iter().flat_map(|it| it.streams.keys().copied()))
        };
        if peers.is_empty() {
            return false;
        }
        let traffic = self.traffic();
        let bytes = peers.iter().filter_map(|it| Some(traffic.get(it)?.received_bytes)).sum();
        last.take_if(|(before, _)| before.abs_diff(bytes) >= limits::MAIL_REPLY_STEP_BYTES as u64);
        last.get_or_insert((bytes, Instant::now())).1.elapsed() < limits::MAIL_REPLY_STEP
    }
}
