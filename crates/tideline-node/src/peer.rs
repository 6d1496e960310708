//! A peer and its dossiers, which open on demand and close when idle.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
    time::{Instant, SystemTime, UNIX_EPOCH},
};

use tideline_core::{Key, OpId, Signer};
use tideline_net::Endpoint;
use tideline_store::{LockedHome, record};
use tideline_sync::{Millis, NoticeBudget};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};

use crate::{
    Error, OpenDossier, Summary, Ticket, Unreadable, Whereabouts,
    dossier::{
        damage,
        lease::{Lease, Leases},
        worker::{Job, Urgency, Visiting, Worker},
    },
    exhibits::Transfers,
    limits,
    mail::Mail,
    network::{
        addresses::AddressBook, connections::Contact, contention::Contention, stream::Stream,
    },
    strain::Strain,
};

/// One person's Tideline on one device. Clones are the same peer.
#[derive(Clone)]
pub struct Peer(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    home: LockedHome,
    pub seed: [u8; 32],
    signer: Signer,
    started: Instant,
    state: Mutex<State>,
    pub endpoint: OnceLock<Endpoint>,
    /// The turns to load a dossier for the network's sake.
    pub loads: Arc<Semaphore>,
    /// Those for a dossier in which a removal may be waiting.
    pub pressing_loads: Arc<Semaphore>,
    /// Each [`InHand`](crate::InHand) holds a receiver, and says when it has ended.
    pub screen_work: watch::Sender<Option<tokio::time::Instant>>,
    pub leases: Leases,
    pub lending: crate::lending::Lending,
    pub transfers: Transfers,
    pub enquiries: crate::network::enquiry::Enquiries,
    pub notice_budget: NoticeBudget,
    pub partners_changed: Notify,
    /// Says that the mailboxes which are to be visited may have changed.
    pub routes_changed: Notify,
    /// Says that a hub may have ruled out a removal, that one has been enforced, or that a first copy is complete.
    pub mail_heard: Arc<Notify>,
    /// Wakes the dials that began on an earlier network.
    pub network_changed: Notify,
    /// Held while the address book is written, so that whoever saves it next waits for that.
    saving_addresses: Mutex<()>,
    /// Held from reading the record of invitations until writing it.
    pub revising_invitations: Mutex<()>,
    /// Changes whenever a dossier begins to open, which streams of closed dossiers wait for.
    pub openings: watch::Sender<()>,
}

/// All that tasks share. It is never held across I/O.
#[derive(Default)]
pub(crate) struct State {
    pub dossiers: BTreeMap<OpId, Slot>,
    pub contacts: BTreeMap<Key, Contact>,
    pub book: AddressBook,
    pub mail: Mail,
    pub newcomers: crate::network::introductions::Newcomers,
    /// The dossier on screen, or the one that last was.
    pub focus: Option<OpId>,
    /// Whether the user has looked at it since this peer started.
    pub is_focus_current: bool,
    pub is_manual: bool,
    /// See [`Peer::turn_away`].
    pub turned_away: Vec<Key>,
    /// See [`Peer::welcome`].
    pub welcome: BTreeSet<Key>,
    /// The tickets with which first copies are being fetched.
    pub tickets: Vec<Arc<Ticket>>,
    /// When this peer went online, or last changed its network.
    pub network_since: Option<Instant>,
    /// When a dossier last took many operations at once.
    pub last_catch_up: Option<Instant>,
    /// Whether the moves of earlier versions are being looked for, so that not every pointer is known.
    pub is_upgrading: bool,
    pub is_shutting_down: bool,
    pub strain: Strain,
    pub contention: Contention,
    /// Whether [`Peer::update_hubs_soon`] has left its work undone.
    pub are_hubs_outdated: bool,
}

#[derive(Default)]
pub(crate) struct Slot {
    /// Absent until the dossier has been loaded, if it was not closed properly.
    pub summary: Option<Arc<Summary>>,
    worker: Option<Worker>,
    pub streams: BTreeMap<Key, Stream>,
    /// When it last took a [spare](crate::network::spare) stream, though it was behind.
    pub spare_taken_at: Option<std::time::Instant>,
    /// When the user last signed something.
    pub signed_at: Option<Instant>,
    /// The admins with whom there has been no stream since then.
    pub unmet_admins: BTreeSet<Key>,
    /// The dossiers from which it has come, once it has been loaded.
    pub ancestors: Vec<OpId>,
    /// The one of those for whose answer it waited then.
    pub consulted: Option<OpId>,
    /// Whether that one could not be read, and so must tell this one as soon as it can be.
    pub is_unanswered: bool,
    /// What each of them has said that is still waiting for this one's thread.
    pub unheeded: BTreeMap<OpId, crate::dossier::origin::Unheeded>,
}

impl Slot {
    /// Whether it has come from the dossier `old`, as far as is known without loading it.
    pub fn comes_from(&self, old: OpId) -> bool {
        let moved_from = self.summary.as_ref().and_then(|summary| summary.moved_from);
        self.ancestors.contains(&old) || moved_from == Some(old)
    }

    /// The dossiers that it [comes from](Self::comes_from).
    pub fn origins(&self) -> Vec<OpId> {
        let moved_from = self.summary.as_ref().and_then(|it| it.moved_from);
        self.ancestors.iter().copied().chain(moved_from).collect()
    }

    pub fn open_worker(&self) -> Option<&Worker> {
        self.worker.as_ref().filter(|worker| !worker.is_stopping())
    }

    pub fn closing_worker(&self) -> Option<Worker> {
        self.worker.clone().filter(Worker::is_stopping)
    }

    /// Its summary, if it is closed and so nothing can be changing that.
    pub fn dormant(&self) -> Option<Arc<Summary>> {
        self.summary.clone().filter(|summary| self.worker.is_none() && summary.complete)
    }
}

impl State {
    pub fn summary(&self, id: OpId) -> Option<Arc<Summary>> {
        self.dossiers.get(&id)?.summary.clone()
    }

    /// Where to try a peer: at what the tickets in use say, and then where it is known to have been.
    pub fn addresses_of(&self, key: Key) -> Vec<SocketAddr> {
        let offered = self.on_tickets(key).flat_map(|it| it.addresses.iter().copied());
        let (mut addresses, mut seen) = (Vec::from_iter(offered), BTreeSet::new());
        addresses.extend(self.book.of(key));
        addresses.retain(|&address| seen.insert(address));
        addresses
    }

    /// Whether a dossier here, the address book or a ticket in use has `key`.
    pub fn has_heard_of(&self, key: Key) -> bool {
        self.names(key) || self.book.knows(key) || self.on_tickets(key).next().is_some()
    }

    fn on_tickets(&self, key: Key) -> impl Iterator<Item = &Whereabouts> {
        self.tickets.iter().flat_map(|ticket| &ticket.peers).filter(move |it| it.key == key)
    }

    /// Whether a chain of grants in any dossier here leads to `key`.
    pub fn names(&self, key: Key) -> bool {
        self.dossiers.values().filter_map(|slot| slot.summary.as_ref()).any(|it| it.names(key))
    }
}

impl Peer {
    /// Takes over a home. The peer is offline, and no dossier is loaded yet.
    pub fn open(home: LockedHome) -> Result<Self, Error> {
        let seed = home.seed()?;
        damage::expect_inventoried_logs(&home)?;
        // A full disk must not stop a start, and the next one tries again.
        _ = home.heed_earlier_anchors();
        record::FACTS_OF_A_HOME.into_iter().for_each(|fact| _ = home.records().mend(fact));
        let slot =
            |id| (id, Slot { summary: Summary::load(&home, id).map(Arc::new), ..Slot::default() });
        let dossiers = home.dossiers()?.into_iter().map(OpId).map(slot).collect();
        let book = home
            .records()
            .get(record::ADDRESSES)
            .ok()
            .flatten()
            .and_then(|it| AddressBook::decode(&it).ok());
        Ok(Self(Arc::new(Shared {
            state: Mutex::new(State {
                dossiers,
                book: book.unwrap_or_default(),
                ..State::default()
            }),
            signer: Signer::from_seed(seed).with_entropy(draw_salt),
            seed,
            home,
            started: Instant::now(),
            endpoint: OnceLock::new(),
            loads: Arc::new(Semaphore::new(limits::BACKGROUND_LOADS)),
            pressing_loads: Arc::new(Semaphore::new(limits::PRESSING_LOADS)),
            screen_work: watch::Sender::new(None),
            leases: Leases::new(),
            lending: Default::default(),
            transfers: Transfers::new(),
            enquiries: Default::default(),
            notice_budget: NoticeBudget::default(),
            partners_changed: Notify::new(),
            routes_changed: Notify::new(),
            mail_heard: Arc::default(),
            network_changed: Notify::new(),
            saving_addresses: Mutex::default(),
            revising_invitations: Mutex::default(),
            openings: watch::Sender::new(()),
        })))
    }

    /// Its public key.
    pub fn key(&self) -> Key {
        self.0.signer.key()
    }

    /// Its secret key.
    pub fn signer(&self) -> &Signer {
        &self.0.signer
    }

    /// Its home.
    pub fn home(&self) -> &LockedHome {
        &self.0.home
    }

    /// The ids of its dossiers.
    pub fn dossiers(&self) -> Vec<OpId> {
        let ids = Vec::from_iter(self.state().dossiers.keys().copied());
        ids.into_iter().filter(|id| self.home().has_dossier(&id.0)).collect()
    }

    /// Whether a dossier's first copy is known to be complete. This loads nothing.
    pub fn has_complete_copy(&self, id: OpId) -> bool {
        self.state().summary(id).is_some_and(|summary| summary.complete)
    }

    /// The dossiers here from which `id` was moved, by one move or several. This loads nothing.
    pub(crate) fn predecessors(&self, id: OpId) -> Vec<OpId> {
        let state = self.state();
        let summaries = || state.dossiers.values().filter_map(|slot| slot.summary.as_ref());
        let (mut found, mut unexplored) = (Vec::new(), vec![id]);
        while let Some(new) = unexplored.pop() {
            for old in summaries().filter(|old| old.moved_to == Some(new) && old.id != id) {
                found.push(old.id);
                unexplored.push(old.id);
            }
        }
        found
    }

    /// The dossiers here to which `id` was moved, likewise.
    pub(crate) fn successors(&self, id: OpId) -> Vec<OpId> {
        let next = |old: &OpId| self.state().summary(*old)?.moved_to;
        let mut seen = BTreeSet::from([id]);
        let line = std::iter::successors(next(&id), next).take_while(|&it| seen.insert(it));
        line.filter(|it| self.home().has_dossier(&it.0)).collect()
    }

    /// The ids of those that are in memory.
    pub fn open_dossiers(&self) -> Vec<OpId> {
        self.state()
            .dossiers
            .iter()
            .filter(|(_, slot)| slot.open_worker().is_some())
            .map(|(&id, _)| id)
            .collect()
    }

    /// The ids of those that were found damaged when they were last open. This loads nothing.
    pub fn damaged_dossiers(&self) -> Vec<OpId> {
        let state = self.state();
        let summaries = state.dossiers.values().filter_map(|slot| slot.summary.as_ref());
        summaries.filter(|summary| summary.damaged).map(|summary| summary.id).collect()
    }

    /// Every dossier at a glance. This loads only those that were not closed properly, and fails if
    /// it cannot load one.
    pub async fn summaries(&self) -> Result<Vec<Summary>, Error> {
        let (summaries, unreadable) = self.listing().await;
        unreadable.into_iter().next().map_or(Ok(summaries), |it| Err(it.error))
    }

    /// As [`Peer::summaries`], but it goes on past those that cannot be loaded, and gives them apart.
    pub async fn listing(&self) -> (Vec<Summary>, Vec<Unreadable>) {
        self.list(|_| None).await
    }

    /// As [`Peer::listing`], but with what each open dossier has last published. So it neither waits
    /// for one that is loading or busy, nor interrupts it.
    pub async fn glance(&self) -> (Vec<Summary>, Vec<Unreadable>) {
        self.list(|slot| slot.open_worker().and(slot.summary.clone()).filter(|it| it.complete))
            .await
    }

    async fn list(
        &self,
        known: fn(&Slot) -> Option<Arc<Summary>>,
    ) -> (Vec<Summary>, Vec<Unreadable>) {
        let (mut summaries, mut unreadable) = (Vec::new(), Vec::new());
        for id in self.dossiers() {
            let known = self.state().dossiers.get(&id).and_then(known);
            if let Some(summary) = known {
                summaries.push(Summary::clone(&summary));
                continue;
            }
            match self.summary(id).await {
                Ok(summary) => summaries.push(summary),
                Err(error) => {
                    let title = Summary::last_title(self.home(), id);
                    unreadable.push(Unreadable { id, title, error });
                }
            }
        }
        (summaries, unreadable)
    }

    /// Listing a dossier is no use of it, so this neither keeps one open nor reopens one that is closing.
    async fn summary(&self, id: OpId) -> Result<Summary, Error> {
        let worker = self.state().dossiers.get(&id).and_then(|slot| slot.worker.clone());
        if let Some(worker) = worker {
            let (answer, answered) = oneshot::channel();
            worker.post_as(Urgency::User, move |open| _ = answer.send(open.summary()));
            match answered.await {
                Ok(summary) => return Ok(summary),
                Err(_) => worker.stopped().await,
            }
        }
        let dormant = self.state().dossiers.get(&id).and_then(Slot::dormant);
        match dormant {
            Some(summary) => Ok(Summary::clone(&summary)),
            None => self.with(id, |open| open.summary()).await,
        }
    }

    /// Makes room for a dossier that is about to be imported. If nothing is, nothing is kept.
    pub fn expect(&self, id: OpId) {
        self.state().dossiers.entry(id).or_default();
    }

    /// Runs `work` with a dossier to itself, on that dossier's thread, loading it if need be.
    pub async fn with<T: Send + 'static>(
        &self,
        id: OpId,
        work: impl FnOnce(&mut OpenDossier) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let mut work = Some(work);
        self.until(id, move |open| work.take().map(|work| work(open))).await
    }

    /// As [`Peer::with`], but ahead of the user's other work that is waiting. This is for removals.
    pub async fn with_first<T: Send + 'static>(
        &self,
        id: OpId,
        work: impl FnOnce(&mut OpenDossier) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let mut work = Some(work);
        self.until_as(Urgency::Act, id, move |open| work.take().map(|work| work(open))).await
    }

    /// Runs `check` now and after everything that happens to a dossier, until it gives an answer or
    /// this future is dropped.
    ///
    /// ```
    /// # #[tokio::main]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # use tideline_core::Founding;
    /// # use tideline_node::{Home, Peer};
    /// # let home = tempfile::tempdir()?;
    /// # let peer = Peer::open(Home::open(home.path())?.lock(Default::default())?)?;
    /// # let id = peer.create(Founding::sole(peer.key(), rand::random()), Vec::new()).await?;
    /// let (notes, made) = tokio::join!(
    ///     peer.until(id, |open| open.dossier().now().document("notes")),
    ///     peer.with(id, |open| open.sign(|author| author.new_document("notes"))),
    /// );
    /// assert_eq!(notes?.root, made??);
    /// # peer.shut_down().await;
    /// # Ok(())
    /// # }
    /// ```
    pub async fn until<T: Send + 'static>(
        &self,
        id: OpId,
        check: impl FnMut(&mut OpenDossier) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.until_as(Urgency::User, id, check).await
    }

    async fn until_as<T: Send + 'static>(
        &self,
        urgency: Urgency,
        id: OpId,
        mut check: impl FnMut(&mut OpenDossier) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (answer, answered) = oneshot::channel();
        let mut answer = Some(answer);
        let mut job: Job = Box::new(move |open| {
            let outcome = open.map(&mut check).transpose();
            match (outcome, answer.take()) {
                (Some(outcome), Some(answer)) => _ = answer.send(outcome),
                (None, Some(waiting)) if !waiting.is_closed() => answer = Some(waiting),
                _ => {}
            }
            answer.is_none()
        });
        while let Err(returned) = self.worker(id, ())?.submit(urgency, job) {
            job = returned;
        }
        answered.await.unwrap_or_else(|_| match self.state().is_shutting_down {
            true => Err(Error::ShuttingDown),
            false => Err(Error::Reloading),
        })
    }

    /// Has a dossier's thread do some work in its turn, unless the dossier cannot be loaded.
    pub(crate) fn post_job(&self, id: OpId, work: impl FnOnce(&mut OpenDossier) + Send + 'static) {
        let mut work = Some(work);
        let mut job: Job = Box::new(move |open| {
            if let (Ok(open), Some(work)) = (open, work.take()) {
                work(open);
            }
            true
        });
        while let Ok(Err(returned)) = self.worker(id, ()).map(|it| it.submit(Urgency::User, job)) {
            job = returned;
        }
    }

    /// Closes every connection and dossier. Nothing is lost by not calling this, only time.
    pub async fn shut_down(&self) {
        if self.home().require_in_place().is_ok() {
            self.post_before_leaving().await;
            self.tell_lockers_before_leaving().await;
        }
        let workers = {
            let mut state = self.state();
            state.is_shutting_down = true;
            Vec::from_iter(state.dossiers.values().filter_map(|slot| slot.worker.clone()))
        };
        self.reconsider_partners();
        self.0.routes_changed.notify_one();
        self.0.transfers.keeping_changed.notify_one();
        workers.iter().for_each(Worker::stop);
        if let Some(endpoint) = self.0.endpoint.get() {
            endpoint.close().await;
        }
        self.save_addresses();
        self.save_holders();
        if let Err(error) = self.check_key() {
            tracing::error!(%error, "the key's files could not be mended");
        }
        for worker in workers {
            worker.stopped().await;
        }
        self.save_errands();
    }

    /// The thread of a dossier, started if need be, which then runs until the dossier is idle. `permit`
    /// is held while it loads.
    pub(crate) fn worker(&self, id: OpId, permit: impl Send + 'static) -> Result<Worker, Error> {
        // This comes first, so that the thread which is found is not about to close for its lease.
        self.open_worker(id).inspect(Worker::end_lease);
        self.leased_worker(id, permit, None).inspect(Worker::end_lease)
    }

    /// The thread of a dossier. If it has to be started, it holds `lease`.
    fn leased_worker(
        &self,
        id: OpId,
        permit: impl Send + 'static,
        lease: Option<Lease>,
    ) -> Result<Worker, Error> {
        let mut state = self.state();
        if state.is_shutting_down {
            return Err(Error::ShuttingDown);
        }
        let slot = state.dossiers.get_mut(&id).ok_or(Error::UnknownDossier(id))?;
        if let Some(worker) = slot.open_worker() {
            return Ok(worker.clone());
        }
        let worker = Worker::start(self.clone(), id, slot.worker.take(), permit, lease);
        slot.worker = Some(worker.clone());
        self.0.openings.send_replace(());
        Ok(worker)
    }

    /// As [`Peer::worker`], but waits its turn, so that many stale dossiers do not slow the user's.
    pub(crate) async fn background_worker(&self, id: OpId) -> Result<Worker, Error> {
        self.worker(id, self.turn_to_load(id).await)
    }

    /// As [`Peer::background_worker`], but a closed dossier also waits for a [`Lease`].
    pub(crate) async fn stream_worker(&self, id: OpId) -> Result<Worker, Error> {
        let dormant = self.state().dossiers.get(&id).and_then(Slot::dormant);
        let wake_all = || {
            let state = self.state();
            state.dossiers.values().filter_map(Slot::open_worker).for_each(|it| it.post(|_| {}));
        };
        let lease = match dormant {
            Some(summary) => tokio::select! {
                lease = self.0.leases.take(id, summary.operations, wake_all) => lease,
                () = self.opened(id) => None,
            },
            None => None,
        };
        self.leased_worker(id, self.turn_to_load(id).await, lease)
    }

    /// As [`Peer::stream_worker`], for a visit to a hub. The dossier stays open for as long as the result is held.
    pub(crate) async fn worker_for_visit(&self, id: OpId) -> Result<Visiting, Error> {
        loop {
            let visiting = self.stream_worker(id).await?.hold_open();
            if !visiting.worker.is_stopping() {
                return Ok(visiting);
            }
            visiting.worker.clone().stopped().await;
        }
    }

    /// As [`Peer::stream_worker`], for a dossier in which a removal may be waiting. It waits neither
    /// for room, nor for the other loads.
    pub(crate) async fn pressing_worker(&self, id: OpId) -> Result<Worker, Error> {
        let dormant = self.state().dossiers.get(&id).and_then(Slot::dormant);
        let turn = self.take_turns(id, &self.0.pressing_loads, 1).await;
        let lease = dormant.and_then(|summary| self.0.leases.take_if_free(id, summary.operations));
        self.leased_worker(id, turn, lease)
    }

    /// As [`Peer::background_worker`], but it is no use of the dossier: see [`Worker::give_back`].
    pub(crate) async fn borrowed_worker(&self, id: OpId) -> Result<Worker, Error> {
        let turn = self.turn_to_load(id).await;
        let was_closed = self.state().dossiers.get(&id).and_then(Slot::dormant).is_some();
        let worker = self.leased_worker(id, turn, None)?;
        if was_closed {
            worker.open_for_loan();
        }
        Ok(worker)
    }

    async fn turn_to_load(&self, id: OpId) -> Option<OwnedSemaphorePermit> {
        let turns = self.gives_way_for(id).map_or(1, |_| limits::BACKGROUND_LOADS);
        let turn = self.take_turns(id, &self.0.loads, turns).await?;
        tokio::select! {
            () = self.opened(id) => None,
            () = self.let_pressing_work_pass(id) => Some(turn),
        }
    }

    /// A dossier that is open, or that something else opens meanwhile, needs none.
    async fn take_turns(
        &self,
        id: OpId,
        turns: &Arc<Semaphore>,
        count: usize,
    ) -> Option<OwnedSemaphorePermit> {
        tokio::select! {
            biased;
            () = self.opened(id) => None,
            taken = turns.clone().acquire_many_owned(count as u32) => taken.ok(),
        }
    }

    /// Waits until something else has opened a dossier.
    async fn opened(&self, id: OpId) {
        let mut openings = self.0.openings.subscribe();
        while self.open_worker(id).is_none() && openings.changed().await.is_ok() {}
    }

    pub(crate) fn open_worker(&self, id: OpId) -> Option<Worker> {
        self.state().dossiers.get(&id).and_then(Slot::open_worker).cloned()
    }

    pub(crate) fn set_summary(&self, mut summary: Summary) {
        let is_same_company = {
            let State { dossiers, mail, .. } = &mut *self.state();
            let known = &mut dossiers.entry(summary.id).or_default().summary;
            if known
                .as_ref()
                .is_some_and(|old| summary.members.iter().any(|&it| !old.is_member(it)))
            {
                mail.note_new_member(summary.id);
            }
            if summary.complete && known.as_ref().is_none_or(|old| !old.complete) {
                self.0.mail_heard.notify_waiters();
            }
            if let Some(old) = known {
                summary.introduction.clearing.succeed(&old.introduction.clearing);
                mail.note_roster(old, &summary);
            }
            self.0.transfers.lockers.note_summary(known.as_deref(), &summary);
            let is_same = known.as_ref().is_some_and(|old| old.has_company_of(&summary));
            *known = Some(Arc::new(summary));
            is_same
        };
        if !is_same_company {
            self.0.enquiries.rosters.send_replace(());
            self.update_hubs_soon();
        }
        self.0.routes_changed.notify_one();
        self.reconsider_partners();
    }

    /// Keeps the count in an open dossier's summary current, since typing does not renew the rest.
    pub(crate) fn note_operations(&self, id: OpId, operations: u32) {
        let State { dossiers, last_catch_up, .. } = &mut *self.state();
        if let Some(summary) = dossiers.get_mut(&id).and_then(|it| it.summary.as_mut()) {
            if operations.saturating_sub(summary.operations) >= limits::CATCH_UP_OPERATIONS {
                *last_catch_up = Some(Instant::now());
            }
            Arc::make_mut(summary).operations = operations;
        }
    }

    /// The user has signed something, which is provisional until every admin is known to hold it.
    pub(crate) fn note_signed(&self, id: OpId) {
        if let Some(slot) = self.state().dossiers.get_mut(&id) {
            slot.signed_at = Some(Instant::now());
            slot.unmet_admins = slot.summary.iter().flat_map(|it| &it.admins).copied().collect();
        }
    }

    /// A dossier's thread has closed it.
    pub(crate) fn closed(&self, summary: Summary, has_log: bool) {
        let id = summary.id;
        let mut state = self.state();
        let Some(slot) = state.dossiers.get_mut(&id).filter(|slot| slot.open_worker().is_none())
        else {
            return;
        };
        slot.summary = Some(Arc::new(summary));
        slot.worker = None;
        if !has_log {
            state.dossiers.remove(&id);
        }
        drop(state);
        // Saving the summary may have completed its introduction.
        self.update_hubs_soon();
    }

    /// Returns once all that the address book held when this was called is durable, if it can be.
    pub(crate) fn save_addresses(&self) {
        let _turn = self.0.saving_addresses.lock().unwrap_or_else(PoisonError::into_inner);
        let unsaved = {
            let book = &mut self.state().book;
            std::mem::take(&mut book.is_unsaved).then(|| book.encode())
        };
        if let Some(Err(error)) =
            unsaved.map(|bytes| self.home().records().put(record::ADDRESSES, &bytes))
        {
            tracing::debug!(%error, "addresses could not be saved");
            self.state().book.is_unsaved = true;
        }
    }

    pub(crate) fn reconsider_partners(&self) {
        self.0.partners_changed.notify_one();
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn now(&self) -> Millis {
        self.0.started.elapsed().as_millis() as Millis
    }
}

/// Random bytes from the system. A generator in this process would repeat itself if its memory were put back.
fn draw_salt() -> tideline_core::Salt {
    use rand::{Rng, TryRngCore, rngs::OsRng};
    OsRng.unwrap_err().random()
}

/// The time by this computer's clock, as it is claimed beside a signature.
pub fn unix_seconds() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs() as u32)
}

/// The same in milliseconds.
pub fn unix_millis() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
