//! Carrying out one visit. The dossier's thread chooses and takes, other threads seal and open, and
//! this task waits for the hub.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tideline_core::{Key, OpId};
use tideline_mailbox::{Bookmark, Opened, Outcome, Reply, Request, Sealer, Step, Visit};
use tideline_net::{Endpoint, Hub, Motion};
use tokio::{
    sync::{OwnedMutexGuard, oneshot},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use super::{
    LastVisit, MailError,
    gate::PatienceLeft,
    route::{Route, has_listed, may_be_long, may_fill_the_line},
};
use crate::{
    Error, OpenDossier, Peer, Ticket,
    dossier::worker::Worker,
    limits,
    peer::{Slot, unix_seconds},
};

/// The visits of one round, each to one hub.
type Visits = JoinSet<(Hub, Result<(), Error>)>;

impl Peer {
    /// Collects what is waiting for a dossier at each of its hubs, and leaves there what its other
    /// members lack. It is enough that one hub does both, and the others then have only a while,
    /// unless parcels are on their way.
    pub async fn visit_hubs(&self, id: OpId) -> Result<(), Error> {
        // A dossier that was not closed properly must be loaded to say which hubs it has.
        self.with(id, |_| ()).await?;
        let (routes, began) = (self.routes(id), Instant::now());
        let (mut visits, mut outcome) = (self.visit_each(routes.clone()), None);
        let mut stragglers = Vec::from_iter(routes.iter().map(|it| it.hub.clone()));
        while outcome.as_ref().is_none_or(Result::is_err)
            && let Some(Ok((hub, visited))) = visits.join_next().await
        {
            stragglers.retain(|it| *it != hub);
            outcome = outcome.into_iter().chain([visited]).reduce(Result::or);
        }
        // If a hub has yet to be heard, the time so far may have gone on waiting for that very hub.
        let are_heard = routes.iter().all(|it| it.progress.borrow().heard >= Some(began));
        let as_long_again = if are_heard { began.elapsed() } else { Duration::ZERO };
        let patience = as_long_again.max(limits::MAIL_STRAGGLER_PATIENCE);
        let motions = Vec::from_iter(routes.iter().map(|route| &route.client.motion));
        let rest = async {
            while let Some(ended) =
                self.unless_given_up(&stragglers, began, visits.join_next()).await?
            {
                stragglers.retain(|it| !ended.as_ref().is_ok_and(|(hub, _)| hub == it));
            }
            Some(())
        };
        if Motion::unless_all_stalled(&motions, patience, rest).await.flatten().is_none() {
            self.leave_stragglers(visits, &routes, began).await;
        }
        outcome.unwrap_or(Err(Error::NoMailbox))
    }

    /// Ends the visits of a round that are still under way, once they have been heard for removals.
    async fn leave_stragglers(&self, mut visits: Visits, routes: &[Arc<Route>], began: Instant) {
        if let Some(endpoint) = self.0.endpoint.get() {
            let patience = limits::MAIL_REMOVAL_PATIENCE.saturating_sub(began.elapsed());
            let left = &mut PatienceLeft::default();
            _ = timeout(patience, self.await_round(endpoint, routes, start_of_round(began), left))
                .await;
        }
        visits.shutdown().await;
        for route in
            routes.iter().filter(|it| it.progress.borrow().last.is_none_or(|it| it.began < began))
        {
            let last = LastVisit { began, failure: Some(MailError::Slow) };
            route.record(self, |progress| progress.last = Some(last));
            route.hasten(Duration::ZERO);
            let hub = route.hub_key;
            _ = self.with(route.dossier, move |open| open.end_visit(hub, false)).await;
        }
    }

    /// Fetches a first copy from the mailboxes on a ticket, or else leaves a request for one there.
    pub(crate) async fn join_by_mail(&self, ticket: &Ticket) -> Result<(), Error> {
        let (id, peers) = (ticket.dossier, Vec::from_iter(ticket.peers.iter().map(|it| it.key)));
        let routes =
            Vec::from_iter(ticket.hubs.iter().filter_map(|hub| self.route(id, hub.clone())));
        let hubs = Vec::from_iter(routes.iter().map(|route| route.hub_key));
        if hubs.is_empty() {
            return Err(Error::NoMailbox);
        }
        self.expect(id);
        let prepare = move |open: &mut OpenDossier| {
            hubs.into_iter().for_each(|hub| open.trust_for_first_copy(hub, peers.clone()));
            open.is_complete()
        };
        let was_complete = self.with(id, prepare).await?;
        let (mut visits, mut outcome) = (self.visit_each(routes), Err(Error::NoMailbox));
        while let Some(Ok((_, visited))) = visits.join_next().await {
            // Someone who has a copy, and joins again to find their colleagues, needs a visit to succeed.
            if (visited.is_ok() || !was_complete)
                && self.with(id, |open| open.is_complete()).await?
            {
                return Ok(());
            }
            outcome = outcome.or(visited);
        }
        outcome.and(Err(Error::NoCopyYet))
    }

    fn visit_each(&self, routes: Vec<Arc<Route>>) -> Visits {
        let mut visits = JoinSet::new();
        for route in routes {
            let peer = self.clone();
            visits.spawn(async move {
                let mut patience = PatienceLeft::default();
                let mut outcome = peer.visit_in_round(&route, true, &mut patience).await;
                for _ in 1..limits::MAIL_SYNC_VISITS {
                    // The visits of a peer that roams would come in between, and each wait anew.
                    let is_left_to_peer = peer.is_roaming() && patience.has_run_out();
                    if outcome == Ok(Outcome::Unfinished) && is_left_to_peer {
                        route.hasten(Duration::ZERO);
                    } else if outcome == Ok(Outcome::Unfinished) {
                        outcome = peer.visit_in_round(&route, true, &mut patience).await;
                    }
                }
                // A link that came back meanwhile has the visit doubted, though it may have been the reason for it.
                if outcome.is_ok() && route.is_relinked_since_visit() {
                    outcome = peer.visit_in_round(&route, true, &mut patience).await;
                }
                let failure = |why| Error::Mailbox { hub: route.hub.place(), why };
                (route.hub.clone(), outcome.map(drop).map_err(failure))
            });
        }
        visits
    }

    /// Collects from a mailbox and posts no work, unless it turns out to have been heard `since`. It calls
    /// `on_loaded` once the dossier is in memory. An earlier visit that is under way then waits for no other hub.
    pub(super) async fn listen(
        &self,
        route: &Route,
        since: Instant,
        on_loaded: impl FnOnce(),
    ) -> Option<()> {
        let is_needed = || (!route.is_heard_since(since)).then_some(());
        let endpoint = is_needed().and(self.0.endpoint.get())?;
        on_thread(&self.stream_worker(route.dossier).await.ok()?, |_| ()).await.ok()?;
        on_loaded();
        route.progress.send_modify(|it| it.awaited = it.awaited.max(Some(since)));
        let sealer = route.sealer.clone().lock_owned().await;
        is_needed()?;
        let trip = Trip { peer: self, endpoint, route, began: Instant::now() };
        let patience = &mut PatienceLeft::default();
        let failure = trip.converse(Visit::collecting(), sealer, patience).await.err();
        // Only a visit that may post can say that all is well.
        let last = failure.map(|_| LastVisit { began: trip.began, failure });
        route.progress.send_modify(|progress| progress.last = last.or(progress.last));
        route.hasten(Duration::ZERO);
        Some(())
    }

    /// Makes one [visit](Visit::new) to a mailbox.
    pub(super) async fn visit(
        &self,
        route: &Route,
        is_volunteer: bool,
    ) -> Result<Outcome, MailError> {
        self.visit_in_round(route, is_volunteer, &mut PatienceLeft::default()).await
    }

    /// The same, as part of a round whose visits share their `patience` with the other hubs.
    async fn visit_in_round(
        &self,
        route: &Route,
        is_volunteer: bool,
        patience: &mut PatienceLeft,
    ) -> Result<Outcome, MailError> {
        let endpoint = self.0.endpoint.get().ok_or(MailError::NoAnswer)?;
        let sealer = route.sealer.clone().lock_owned().await;
        let began = Instant::now();
        route.due.send_replace(None);
        let trip = Trip { peer: self, endpoint, route, began };
        let bookmark = route.read_bookmark(self);
        let outcome = match trip.peek(bookmark).await {
            Ok(false) => trip.converse(Visit::new(is_volunteer), sealer, patience).await,
            peeked => peeked.map(|_| trip.note_heard()).map(|()| Outcome::Settled),
        };
        let last = LastVisit { began, failure: outcome.err() };
        route.record(self, |progress| progress.last = Some(last));
        outcome
    }
}

/// One visit, as its task sees it.
struct Trip<'a> {
    peer: &'a Peer,
    endpoint: &'a Endpoint,
    route: &'a Route,
    began: Instant,
}

impl Trip<'_> {
    /// Opens the gate, as far as this hub goes.
    fn note_heard(&self) {
        self.route.progress.send_modify(|progress| progress.heard = Some(self.began));
        self.peer.0.mail_heard.notify_waiters();
    }

    /// The other hubs' word must be of this round, and not [outdated](super::route::Progress::outdated).
    fn word_needed_since(&self) -> Instant {
        let round = start_of_round(self.began);
        self.route.progress.borrow().outdated.map_or(round, |at| at.max(round))
    }

    /// [Awaits](Peer::await_round) the other hubs. It gives `None` as soon as another visit needs a
    /// newer word from this hub, since two visits must not wait for each other.
    async fn await_other_hubs(&self, since: Instant, patience: &mut PatienceLeft) -> Option<bool> {
        let mut others = self.peer.routes_to_hear(self.route.dossier);
        others.retain(|other| other.hub != self.route.hub || other.dossier != self.route.dossier);
        let mut progress = self.route.progress.subscribe();
        tokio::select! {
            biased;
            are_heard = self.peer.await_round(self.endpoint, &others, since, patience) => {
                Some(are_heard)
            }
            _ = progress.wait_for(|it| it.awaited > Some(self.began)) => None,
        }
    }

    /// Says whether a closed dossier can stay closed, because neither side has news.
    async fn peek(&self, bookmark: Option<Bookmark>) -> Result<bool, MailError> {
        let dossier = &self.route.dossier;
        let summary = self.peer.state().dossiers.get(dossier).and_then(Slot::dormant);
        let request = summary.and_then(|summary| {
            bookmark.as_ref()?.peek(*dossier, summary.hello.digest?, unix_seconds())
        });
        let Some((request, bookmark)) = request.zip(bookmark) else { return Ok(false) };
        Ok(bookmark.is_quiet(&self.route.ask(self.endpoint, &request).await?))
    }

    async fn converse(
        &self,
        visit: Visit,
        sealer: OwnedMutexGuard<Sealer>,
        patience: &mut PatienceLeft,
    ) -> Result<Outcome, MailError> {
        let worker = self.peer.background_worker(self.route.dossier).await;
        let (worker, hub) = (worker.map_err(|_| MailError::Interrupted)?, self.route.hub_key);
        let _visiting = worker.visits.clone();
        let outcome = self.take_turns(&worker, visit, sealer, patience).await;
        on_thread(&worker, move |open| open.end_visit(hub, has_listed(outcome.err()))).await?;
        self.route.read_bookmark(self.peer);
        outcome
    }

    /// Makes a request that was chosen at this time. A fetch or a post of work can take minutes, so it
    /// is dropped, and gives `None`, if the user changes permissions meanwhile, or such a change in another
    /// dossier [claims the line](super::claim).
    async fn ask_unless_overtaken(
        &self,
        request: &Request,
        chosen_at: Instant,
    ) -> Result<Option<Reply>, MailError> {
        let (progress, is_long) = (&self.route.progress, may_be_long(request));
        let overtaken = async {
            _ = progress.subscribe().wait_for(|it| is_long && it.pressed > Some(chosen_at)).await;
            sleep(limits::MAIL_OVERTAKING_DELAY).await;
        };
        let asking = async {
            let reply = self.route.ask(self.endpoint, request);
            match may_fill_the_line(request) {
                true => self.route.client.claim.give_way(reply).await,
                false => Some(reply.await),
            }
        };
        tokio::select! {
            reply = asking => reply.transpose(),
            () = overtaken => Ok(None),
        }
    }

    async fn take_turns(
        &self,
        worker: &Worker,
        mut visit: Visit,
        mut sealer: OwnedMutexGuard<Sealer>,
        patience: &mut PatienceLeft,
    ) -> Result<Outcome, MailError> {
        let (mut reply, mut wrapping, mut awaited) = (None, None, None);
        loop {
            let chosen_at = Instant::now();
            let step;
            (visit, step) = advance(worker, self.route.hub_key, visit, reply.take()).await?;
            if visit.has_heard_removals() {
                self.note_heard();
            }
            let draft = match step {
                Step::Again | Step::SaveNotices => continue,
                Step::WrapAhead(key) => {
                    let second = Sealer::new(self.peer.0.seed, self.route.dossier);
                    wrapping =
                        Some(spawn_blocking(move || second.wrap_ahead(&key, &rand::random())));
                    continue;
                }
                Step::AwaitOtherHubs => {
                    let since = self.word_needed_since();
                    if awaited.replace(since) != Some(since) {
                        match self.await_other_hubs(since, patience).await {
                            Some(are_heard) => visit.note_other_hubs(are_heard),
                            None => return Ok(Outcome::Unfinished),
                        }
                    }
                    continue;
                }
                Step::Send(draft) => draft,
                Step::Over(outcome) => return Ok(outcome),
            };
            if let Some(wrapping) = wrapping.take() {
                sealer.keep(wrapping.await.map_err(|_| MailError::Interrupted)?);
            }
            let (request, opened);
            (sealer, request) = aside(sealer, |it| it.seal(draft, &rand::random())).await?;
            let Some(answer) = self.ask_unless_overtaken(&request, chosen_at).await? else {
                (visit, awaited) = (visit.begun_again(), None);
                continue;
            };
            (sealer, opened) = aside(sealer, |it| it.open(answer)).await?;
            reply = Some(opened);
        }
    }
}

/// The earliest that a visit can have begun, and be of the same round as one that `began` then.
fn start_of_round(began: Instant) -> Instant {
    began.checked_sub(limits::MAIL_ROUND).unwrap_or(began)
}

/// Polls a visit on the dossier's thread, until it needs the hub or the thread is needed elsewhere.
async fn advance(
    worker: &Worker,
    hub: Key,
    mut visit: Visit,
    reply: Option<Opened>,
) -> Result<(Visit, Step), MailError> {
    let own = worker.clone();
    let work = move |open: &mut OpenDossier| {
        let start = Instant::now();
        let may_go_on = || !own.is_user_waiting() && start.elapsed() < limits::MAIL_TIME_SLICE;
        open.advance_visit(hub, &mut visit, reply, may_go_on).map(|step| (visit, step))
    };
    Ok(on_thread(worker, work).await??)
}

/// Runs `work` on the network's behalf, which unlike [`Peer::with`] does not keep the dossier open.
async fn on_thread<T: Send + 'static>(
    worker: &Worker,
    work: impl FnOnce(&mut OpenDossier) -> T + Send + 'static,
) -> Result<T, MailError> {
    let (answer, answered) = oneshot::channel();
    worker.post(move |open| _ = answer.send(work(open)));
    answered.await.map_err(|_| MailError::Interrupted)
}

/// Lends the sealer to a thread that may block.
async fn aside<T: Send + 'static>(
    mut sealer: OwnedMutexGuard<Sealer>,
    work: impl FnOnce(&mut Sealer) -> T + Send + 'static,
) -> Result<(OwnedMutexGuard<Sealer>, T), MailError> {
    let blocking = move || {
        let outcome = work(&mut sealer);
        (sealer, outcome)
    };
    spawn_blocking(blocking).await.map_err(|_| MailError::Interrupted)
}
