//! A running peer's dealings with one dossier's mailbox at one hub.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use tideline_core::{Key, OpId};
use tideline_mailbox::{
    Bookmark, Reply, Request, Sealer, VisitError,
    limits::VISIT_BELIEVED_S,
    wire::{Alarm, Refusal},
};
use tideline_net::{Endpoint, Hub};
use tokio::sync::{Mutex, Notify, watch};

use super::{
    client::{Client, MailError},
    gate::Gate,
};
use crate::{
    Peer,
    dossier::mailboxes::{saved_mailbox, set_visit_doubted},
    limits,
    peer::State,
};

/// How the latest visit to a mailbox ended.
#[derive(Clone, Copy, Debug)]
pub struct LastVisit {
    /// When it began.
    pub began: Instant,
    /// What went wrong, if anything did.
    pub failure: Option<MailError>,
}

/// Whether a visit that ended so had read all that its hub lists. A post is refused only after that.
pub(super) fn has_listed(failure: Option<MailError>) -> bool {
    match failure {
        Some(MailError::Visit(VisitError::Refused(refusal))) => refusal != Refusal::Unreadable,
        _ => failure.is_none(),
    }
}

/// Whether a request is a fetch or a post of work, which can take minutes on a thin line.
pub(super) fn may_be_long(request: &Request) -> bool {
    match request {
        Request::Exchange { is_urgent, .. } => request.is_adding() && !is_urgent,
        Request::Fetch { .. } => true,
        Request::Slot { .. } => false,
    }
}

/// Whether a request could keep a router's queue full.
pub(super) fn may_fill_the_line(request: &Request) -> bool {
    let is_small = matches!(request, Request::Exchange { parcels, .. }
        if parcels.iter().map(|it| it.body.len()).sum::<usize>() <= limits::MAIL_UNCLAIMED_POST_BYTES);
    may_be_long(request) && !is_small
}

/// Every route that has been used, and the clients that they share.
#[derive(Default)]
pub(crate) struct Mail {
    pub(super) routes: BTreeMap<(OpId, Hub), Arc<Route>>,
    clients: BTreeMap<Hub, Arc<Client>>,
}

impl Mail {
    /// Has a dossier's hubs heard afresh before anything more is sealed, as it has a new member.
    pub fn note_new_member(&self, id: OpId) {
        for route in self.routes.values().filter(|route| route.dossier == id) {
            route.progress.send_modify(|it| (it.alarm, it.outdated) = (None, Some(Instant::now())));
        }
    }

    /// When a hub was first dialled after the last thing that it sent, if it has been.
    pub(super) fn silent_since(&self, hub: &Hub) -> Option<Instant> {
        self.clients.get(hub)?.silent_since()
    }

    /// Closes every idle connection to a mailbox.
    pub fn hang_up(&self) {
        self.clients.values().for_each(|client| client.hang_up());
    }
}

pub(super) struct Route {
    pub dossier: OpId,
    pub hub: Hub,
    pub hub_key: Key,
    pub client: Arc<Client>,
    /// Held for the whole of a visit, so that there is one at a time.
    pub sealer: Arc<Mutex<Sealer>>,
    /// When to visit for the sake of news on this side, if there is any.
    pub due: watch::Sender<Option<Instant>>,
    /// Told when a visit cannot wait for the pause after the last.
    pub summons: Notify,
    pub progress: watch::Sender<Progress>,
    /// Absent until a peer is to be served.
    pub gate: std::sync::Mutex<Option<Gate>>,
}

/// How far visits have got. The time of a visit is that at which it began.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The latest visit that has enforced all the removals that were waiting.
    pub heard: Option<Instant>,
    /// The alarm that was last saved with the mailbox, once that has been read, unless the hub has yet
    /// to be told of some member whose posts must change it.
    pub alarm: Option<Alarm>,
    pub last: Option<LastVisit>,
    /// When the link to the hub last dropped or came back. It may have lost its disk in between.
    pub relinked: Option<Instant>,
    /// When all that the dossier's hubs had said became too old to seal anything on. That is when the
    /// user adds to it, or a new member comes to be known, whose parcels may have been passed over.
    pub outdated: Option<Instant>,
    /// A visit to another hub is waiting for one to this hub that began no earlier than this.
    pub awaited: Option<Instant>,
    /// When the user last signed a change of permissions.
    pub pressed: Option<Instant>,
    /// When the latest urgent post began that the hub has answered.
    pub announced: Option<Instant>,
}

impl Progress {
    /// Whether such a change may still have to be posted.
    fn is_pressing(&self) -> bool {
        self.pressed > self.last.filter(|it| it.failure.is_none()).map(|it| it.began)
    }

    /// Whether the last visit can still be believed, unless nothing has happened since this peer started.
    fn is_current(&self) -> Option<bool> {
        let Some(LastVisit { began, failure }) = self.last else {
            return self.relinked.map(|_| false);
        };
        let is_recent = began.elapsed().as_secs() <= VISIT_BELIEVED_S.into();
        Some(has_listed(failure) && is_recent && Some(began) > self.relinked)
    }
}

impl Route {
    /// Notes the end of a visit or a break in the link, and has any doubt that follows outlive this peer.
    pub fn record(&self, peer: &Peer, change: impl FnOnce(&mut Progress)) {
        // A peer that stops breaks its own links.
        let is_news = !peer.state().is_shutting_down && peer.home().has_dossier(&self.dossier.0);
        self.progress.send_modify(|progress| {
            change(progress);
            if let Some(is_current) = progress.is_current().filter(|&it| it || is_news) {
                let records = peer.home().dossier_records(&self.dossier.0);
                set_visit_doubted(&records, self.hub_key, !is_current);
            }
        });
    }

    /// Whether the link has dropped or come back since the last visit began.
    pub fn is_relinked_since_visit(&self) -> bool {
        let Progress { last, relinked, .. } = *self.progress.borrow();
        last.is_some_and(|it| Some(it.began) <= relinked)
    }

    /// Whether every removal that was left before `since` is enforced, or the alarms rule one out.
    pub fn is_heard_since(&self, since: Instant) -> bool {
        let Progress { heard, alarm, .. } = *self.progress.borrow();
        heard >= Some(since) || self.client.has_news(self.dossier, alarm, since) == Some(false)
    }

    /// Reads what the last visit saved, and notes which alarm rules out a removal.
    pub fn read_bookmark(&self, peer: &Peer) -> Option<Bookmark> {
        let records = peer.home().dossier_records(&self.dossier.0);
        let bookmark = Bookmark::decode(&saved_mailbox(&records, self.hub_key));
        let summary = peer.state().summary(self.dossier);
        let alarm = match bookmark.as_ref().zip(summary) {
            // Someone who may still contest their removal is no member, and so raises no alarm.
            Some((bookmark, summary)) => bookmark.heeds(&summary.dialled).then_some(bookmark.alarm),
            None => Some(Alarm::default()),
        };
        self.progress.send_modify(|progress| progress.alarm = alarm);
        bookmark
    }

    /// Makes a request. One that leaves a removal, or reads a mailbox whose word is awaited, goes ahead of
    /// other dossiers' requests. Each of those takes a round trip, and a laptop that returns has dozens.
    pub async fn ask(&self, endpoint: &Endpoint, request: &Request) -> Result<Reply, MailError> {
        let is_removal = matches!(request, Request::Exchange { is_urgent: true, .. });
        let is_pressing = |it: &Progress| !may_be_long(request) && it.is_pressing();
        let (mut progress, began) = (self.progress.subscribe(), Instant::now());
        let _turn = tokio::select! {
            biased;
            _ = progress.wait_for(|it| is_removal || is_pressing(it) || it.awaited > it.heard) => None,
            turn = self.client.unhurried.lock() => Some(turn),
        };
        let pressure = async { _ = progress.wait_for(is_pressing).await };
        let claiming = async {
            let is_unannounced = |it: &Progress| is_pressing(it) && it.pressed > it.announced;
            let pressed = self.progress.subscribe().wait_for(is_unannounced).await.ok()?.pressed?;
            self.client.claim.press(pressed.into()).await;
            None
        };
        let reply = tokio::select! {
            reply = self.client.ask_or_overtake(endpoint, &self.hub, request, pressure) => reply,
            Some(never) = claiming => never,
        };
        if is_removal && reply.is_ok() {
            self.progress.send_modify(|it| it.announced = Some(began));
        }
        reply
    }

    /// Asks for a visit at once.
    pub fn summon(&self) {
        self.hasten(Duration::ZERO);
        self.summons.notify_one();
    }

    /// Asks for a visit within `delay`.
    pub fn hasten(&self, delay: Duration) {
        let due = Instant::now() + delay;
        self.due.send_if_modified(|old| {
            old.is_none_or(|old| due < old).then(|| *old = Some(due)).is_some()
        });
    }
}

impl State {
    /// A dossier's listed hubs that have mailboxes, each with its key. A plain relay has neither.
    pub(crate) fn mailbox_hubs(&self, id: OpId) -> Vec<(Key, Hub)> {
        let summary = self.summary(id);
        let hubs = summary.iter().flat_map(|summary| &summary.hubs);
        hubs.filter_map(|hub| Some((Key(hub.key()?), hub.clone()))).collect()
    }
}

impl Peer {
    /// How the latest visit to a dossier's mailbox at `hub` ended, if one has since this peer started.
    pub fn last_visit(&self, id: OpId, hub: &Hub) -> Option<LastVisit> {
        self.state().mail.routes.get(&(id, hub.clone()))?.progress.borrow().last
    }

    /// Whether what the last visit found at `hub` can still be believed, if this run of the peer can tell.
    pub(crate) fn is_visit_current(&self, id: OpId, hub: &Hub) -> Option<bool> {
        let route = self.state().mail.routes.get(&(id, hub.clone()))?.clone();
        route.progress.borrow().is_current()
    }

    /// Makes one request of a hub's mailboxes, apart from any visit.
    pub(crate) async fn ask_mailboxes(
        &self,
        hub: &Hub,
        request: &Request,
    ) -> Result<Reply, MailError> {
        let endpoint = self.0.endpoint.get().ok_or(MailError::NoAnswer)?;
        let client = self.client(&mut self.state().mail.clients, hub);
        client.ask(endpoint, hub, request).await
    }

    fn client(&self, clients: &mut BTreeMap<Hub, Arc<Client>>, hub: &Hub) -> Arc<Client> {
        let new = || Arc::new(Client::new(self.0.mail_heard.clone()));
        clients.entry(hub.clone()).or_insert_with(new).clone()
    }

    /// The routes to the hubs that are visited for a dossier.
    pub(super) fn routes(&self, id: OpId) -> Vec<Arc<Route>> {
        self.visited_hubs(id).into_iter().filter_map(|hub| self.route(id, hub)).collect()
    }

    /// The hubs with mailboxes that a dossier lists, or has lately dropped.
    pub fn visited_hubs(&self, id: OpId) -> Vec<Hub> {
        let mut hubs = self.state().mailbox_hubs(id);
        let summary = self.state().summary(id);
        for hub in summary.iter().flat_map(|it| it.former_hubs()) {
            // A hub has one mailbox, which is reached by its key through whichever of its relays answers.
            let is_other = |it: &Hub| (it.key(), it.password()) != (hub.key(), hub.password());
            let key = hub.key().map(Key).filter(|_| hubs.iter().all(|(_, it)| is_other(it)));
            hubs.extend(key.map(|key| (key, hub)));
        }
        hubs.into_iter().map(|(_, hub)| hub).collect()
    }

    pub(super) fn route(&self, dossier: OpId, hub: Hub) -> Option<Arc<Route>> {
        let (hub_key, Mail { routes, clients }) = (Key(hub.key()?), &mut self.state().mail);
        let mut new = || Route {
            dossier,
            hub: hub.clone(),
            hub_key,
            client: self.client(clients, &hub),
            sealer: Arc::new(Mutex::new(Sealer::new(self.0.seed, dossier))),
            due: watch::Sender::new(Some(Instant::now())),
            summons: Notify::new(),
            progress: watch::Sender::default(),
            gate: std::sync::Mutex::default(),
        };
        Some(routes.entry((dossier, hub.clone())).or_insert_with(|| Arc::new(new())).clone())
    }
}
