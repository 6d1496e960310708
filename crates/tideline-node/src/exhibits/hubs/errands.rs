//! When a locker is called. What is still to be done there is on the disk, so it is done after any restart, and a
//! laptop with nothing to do calls nobody.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use minicbor::{Decode, Encode};
use tideline_core::{Key, OpId, codec::Put};
use tideline_mailbox::locker::LockerId;
use tideline_net::{Change, Hub, HubState};
use tideline_store::record;
use tokio::{
    sync::{Notify, broadcast, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    session::{LockerError, Roster, Session},
    sightings::Sightings,
    standing::Place,
    tending::Depth,
};
use crate::{
    Error, OpenDossier, Peer, Summary,
    exhibits::{blob::on_disk, state::lock},
    limits,
};

/// What the tasks that call lockers share.
#[derive(Default)]
pub(crate) struct Lockers {
    /// Changes with any dossier's roster, hubs or errands.
    pub(super) changes: watch::Sender<()>,
    /// The dossiers whose errands may have changed, each with whether a call is then needed at all events.
    unreviewed: Mutex<BTreeMap<OpId, bool>>,
    /// The errands that have been read.
    errands: Mutex<BTreeMap<OpId, Option<Errands>>>,
    /// Held from reading one of those, or what is at a hub, until it has been written.
    pub(super) saving: Mutex<()>,
    pub(super) places: Mutex<BTreeMap<(OpId, Key), Arc<Place>>>,
    /// Held while files are sent to one of a dossier's hubs, so that the first copy is whole as soon as it can be.
    pub(super) lines: Mutex<BTreeMap<OpId, Arc<tokio::sync::Mutex<()>>>>,
    pub(super) sightings: Mutex<BTreeMap<OpId, Sightings>>,
}

/// What is to be done for one dossier. Each count grows when there is more.
#[derive(Clone, Default, Encode, Decode)]
pub(super) struct Errands {
    /// Of files that may have to be left.
    #[n(0)]
    files: u32,
    /// Of reasons to call even if none has to be.
    #[n(1)]
    calls: u32,
    /// For each hub, how things stood when all was last done there.
    #[n(2)]
    done: BTreeMap<[u8; 32], Due>,
}

/// All that a call at a locker depends on.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub(super) struct Due {
    #[n(0)]
    files: u32,
    #[n(1)]
    pub calls: u32,
    /// A hash of the roster, and of whether the hub is listed.
    #[n(2)]
    roster: [u8; 32],
}

impl Lockers {
    /// Notes a dossier's new summary.
    pub fn note_summary(&self, old: Option<&Summary>, new: &Summary) {
        let is_same =
            old.is_some_and(|old| old.hubs == new.hubs && Roster::of(old) == Roster::of(new));
        if !is_same {
            self.review(new.id, false);
        }
    }

    pub(super) fn review(&self, dossier: OpId, must_call: bool) {
        *lock(&self.unreviewed).entry(dossier).or_default() |= must_call;
        self.changes.send_replace(());
    }
}

impl OpenDossier {
    /// The user has changed permissions, or has left word of a removal at a hub. So it falls to her to tell the lockers.
    pub(crate) fn tell_lockers_soon(&self) {
        if self.dossier().now().exhibits_stamp() != 0
            && self.dossier().now().hubs().next().is_some()
        {
            self.peer.0.transfers.lockers.review(self.dossier().id(), true);
        }
    }
}

impl Peer {
    /// Has the user's own exhibits left at a dossier's hubs, and those that have been deleted withdrawn. A running peer
    /// begins at once, and any other when it next runs.
    pub async fn leave_exhibits_soon(&self, dossier: OpId) -> Result<(), Error> {
        let peer = self.clone();
        on_disk(move || peer.add_file_errand(dossier)).await
    }

    /// The same, unless that is in hand. It is for files whose errand was lost, or that are older than lockers.
    pub fn see_to_due_exhibits(&self, dossier: OpId) {
        let hubs = self.state().mailbox_hubs(dossier);
        if !hubs.into_iter().any(|(hub, _)| is_due(self, dossier, hub)) {
            _ = self.add_file_errand(dossier);
        }
    }

    /// The user has left word of a removal at a hub.
    pub(crate) fn note_word_for_lockers(&self, dossier: OpId) {
        self.open_worker(dossier).inspect(|it| it.post(|open| open.tell_lockers_soon()));
    }

    /// A hub has lost a dossier's mailbox, and so probably its locker.
    pub(crate) fn note_wipe_for_lockers(&self, dossier: OpId, hub: Key) {
        self.place(dossier, hub).doubt();
        lock(&self.0.transfers.lockers.sightings).remove(&dossier);
        if self.errands(dossier).is_some() {
            self.0.transfers.lockers.review(dossier, true);
        }
    }

    /// Tells the lockers of any removal that they may not have heard of, if that can be done in a moment.
    pub(crate) async fn tell_lockers_before_leaving(&self) {
        let (mut calls, mut dossiers) = (JoinSet::new(), BTreeSet::from_iter(self.save_errands()));
        dossiers.extend(lock(&self.0.transfers.lockers.errands).keys());
        for dossier in dossiers {
            for hub in self.visited_hubs(dossier) {
                let dues = hub.key().and_then(|it| self.due(dossier, Key(it)));
                let is_there =
                    self.last_visit(dossier, &hub).is_some_and(|it| it.failure.is_none());
                if is_there && dues.is_some_and(|[now, done]| now.calls != done.calls) {
                    let peer = self.clone();
                    calls.spawn(async move { Session::open(&peer, dossier, &hub).await.is_ok() });
                }
            }
        }
        _ = timeout(limits::MAIL_FAREWELL, calls.join_all()).await;
    }

    /// Saves the calls that have been found necessary, and gives the dossiers whose errands may have changed.
    pub(crate) fn save_errands(&self) -> Vec<OpId> {
        let unreviewed = std::mem::take(&mut *lock(&self.0.transfers.lockers.unreviewed));
        for (&dossier, _) in unreviewed.iter().filter(|it| *it.1) {
            _ = self.revise_errands(dossier, |it| it.get_or_insert_default().calls += 1);
        }
        unreviewed.into_keys().collect()
    }

    pub(in crate::exhibits) fn add_file_errand(
        &self,
        dossier: OpId,
    ) -> Result<(), tideline_store::Error> {
        self.add_errand(dossier, |it| it.files += 1)
    }

    pub(super) fn add_call_errand(&self, dossier: OpId) -> Result<(), tideline_store::Error> {
        self.add_errand(dossier, |it| it.calls += 1)
    }

    fn add_errand(
        &self,
        dossier: OpId,
        add: fn(&mut Errands),
    ) -> Result<(), tideline_store::Error> {
        let saved = self.revise_errands(dossier, |it| add(it.get_or_insert_default()));
        self.0.transfers.lockers.review(dossier, false);
        saved
    }

    /// Records that all is done at a hub that was `due`. Someone who has no files to leave then has no errands
    /// once that is so at every hub, and later changes of members are not hers to tell.
    pub(super) fn settle(
        &self,
        dossier: OpId,
        hub: Key,
        due: Due,
        has_files: bool,
    ) -> Result<(), tideline_store::Error> {
        let hubs = Vec::from_iter(self.visited_hubs(dossier).iter().filter_map(Hub::key));
        self.revise_errands(dossier, |errands| {
            let Some(it) = errands else { return };
            it.done.insert(hub.0, due);
            it.done.retain(|hub, _| hubs.contains(hub));
            let is_done = |hub| {
                it.done
                    .get(hub)
                    .is_some_and(|done| (done.files, done.calls) == (it.files, it.calls))
            };
            if !has_files && it.files == 0 && hubs.iter().all(is_done) {
                *errands = None;
            }
        })
    }

    /// What is due at a hub now, and what was when all was last done there.
    pub(super) fn due(&self, dossier: OpId, hub: Key) -> Option<[Due; 2]> {
        let (Errands { files, calls, done }, roster) =
            (self.errands(dossier)?, self.locker_roster(dossier)?);
        let mut bytes = vec![roster.is_sure.into(), self.lists_hub(dossier, hub).into()];
        [roster.members, roster.outsiders]
            .iter()
            .for_each(|keys| bytes.put_list(keys, |key, out| out.put(&key.0)));
        let now = Due { files, calls, roster: blake3::hash(&bytes).into() };
        Some([now, done.get(&hub.0).copied().unwrap_or_default()])
    }

    pub(super) fn lists_hub(&self, dossier: OpId, hub: Key) -> bool {
        self.state().mailbox_hubs(dossier).iter().any(|it| it.0 == hub)
    }

    fn errands(&self, dossier: OpId) -> Option<Errands> {
        lock(&self.0.transfers.lockers.errands)
            .entry(dossier)
            .or_insert_with(|| self.read_errands(dossier))
            .clone()
    }

    /// A damaged record says that everything is due.
    fn read_errands(&self, dossier: OpId) -> Option<Errands> {
        let records = self.records(dossier);
        let everything = || Errands { files: 1, calls: 1, done: BTreeMap::new() };
        let read = || records.read(record::HUB_ERRANDS).ok().flatten().unwrap_or_else(everything);
        records.contains(record::HUB_ERRANDS).unwrap_or(true).then(read)
    }

    /// The change holds for this run even if it cannot be saved.
    fn revise_errands(
        &self,
        dossier: OpId,
        revise: impl FnOnce(&mut Option<Errands>),
    ) -> Result<(), tideline_store::Error> {
        let _turn = lock(&self.0.transfers.lockers.saving);
        let mut errands = self.errands(dossier);
        let was_absent = errands.is_none();
        revise(&mut errands);
        lock(&self.0.transfers.lockers.errands).insert(dossier, errands.clone());
        match errands {
            Some(errands) => self.records(dossier).write(record::HUB_ERRANDS, &errands),
            None if was_absent => Ok(()),
            None => self.records(dossier).remove(record::HUB_ERRANDS),
        }
    }

    fn is_linked_to(&self, hub: Key) -> bool {
        self.hubs()
            .iter()
            .any(|(it, state)| it.key() == Some(hub.0) && *state == HubState::Connected)
    }
}

/// Keeps a task for each locker at which something is due, until the peer shuts down.
pub(crate) async fn run_errands(peer: Peer, mut news: broadcast::Receiver<Change>) {
    let Some(endpoint) = peer.0.endpoint.get() else { return };
    let lockers = &peer.0.transfers.lockers;
    let (mut changes, mut tasks) = (lockers.changes.subscribe(), JoinSet::new());
    let mut running = BTreeMap::<(OpId, Key), Arc<Notify>>::new();
    let (mut unreviewed, mut linked) = (peer.dossiers(), BTreeSet::new());
    while !peer.state().is_shutting_down {
        if !unreviewed.is_empty() || !lock(&lockers.unreviewed).is_empty() {
            let (own, mut dossiers) = (peer.clone(), std::mem::take(&mut unreviewed));
            let review = move || {
                dossiers.extend(own.save_errands());
                dossiers.retain(|&it| own.errands(it).is_some());
                Ok(dossiers)
            };
            for dossier in on_disk(review).await.unwrap_or_default() {
                for hub in peer.visited_hubs(dossier).into_iter().filter(|_| peer.is_roaming()) {
                    let Some(key) = hub.key().map(Key).filter(|&it| is_due(&peer, dossier, it))
                    else {
                        continue;
                    };
                    let start = || {
                        let summons = Arc::<Notify>::default();
                        tasks.spawn(keep_calling(
                            peer.clone(),
                            (dossier, key),
                            hub,
                            summons.clone(),
                        ));
                        summons
                    };
                    running
                        .entry((dossier, key))
                        .and_modify(|it| it.notify_one())
                        .or_insert_with(start);
                }
            }
        }
        tokio::select! {
            () = endpoint.closed() => return,
            _ = changes.changed() => {}
            Some(Ok(place)) = tasks.join_next() => {
                running.remove(&place);
                unreviewed.push(place.0);
            }
            change = news.recv() => match change {
                Ok(Change::Alarm(_, bytes)) => {
                    let known = Vec::from_iter(peer.state().dossiers.keys().copied());
                    let sought = known.into_iter().find(|&it| LockerId::of(it).reminder() == bytes);
                    sought.inspect(|&it| lockers.review(it, true));
                }
                Ok(Change::Hubs) | Err(broadcast::error::RecvError::Lagged(_)) => {
                    let keys = peer.hubs().into_iter().filter_map(|it| it.0.key().map(Key));
                    let was_linked = std::mem::replace(&mut linked, keys.filter(|&it| peer.is_linked_to(it)).collect());
                    // A hub may lose its disk while its link is down.
                    for (_, place) in lock(&lockers.places).iter().filter(|it| was_linked.contains(&it.0.1) && !linked.contains(&it.0.1)) {
                        place.doubt();
                    }
                    if !was_linked.is_subset(&linked) {
                        lock(&lockers.sightings).clear();
                    }
                    for (_, summons) in running.iter().filter(|it| linked.contains(&it.0.1) && !was_linked.contains(&it.0.1)) {
                        summons.notify_one();
                    }
                }
                Ok(_) => {}
                Err(broadcast::error::RecvError::Closed) => return,
            },
        }
    }
}

pub(super) fn is_due(peer: &Peer, dossier: OpId, hub: Key) -> bool {
    peer.due(dossier, hub).is_some_and(|[now, done]| now != done)
}

/// Calls one locker until nothing is due there. A `summons` ends the pause after a failure.
async fn keep_calling(
    peer: Peer,
    (dossier, key): (OpId, Key),
    hub: Hub,
    summons: Arc<Notify>,
) -> (OpId, Key) {
    let mut pause = limits::LOCKER_PAUSE;
    while is_due(&peer, dossier, key)
        && peer.is_roaming()
        && peer.visited_hubs(dossier).contains(&hub)
    {
        let rest = sleep(limits::LOCKER_REST);
        // No dossier is loaded for a hub that is known to be away.
        let is_away = !peer.is_linked_to(key)
            && peer.last_visit(dossier, &hub).is_none_or(|it| it.failure.is_some());
        if is_away && peer.last_visit(dossier, &hub).is_some() {
            lock(&peer.place(dossier, key).latest).trouble = Some(LockerError::NoAnswer);
        }
        let outcome = match is_away {
            true => Err(LockerError::NoAnswer),
            false => peer.tend_locker(dossier, &hub, Depth::Errands).await,
        };
        match outcome {
            Ok(()) => pause = limits::LOCKER_PAUSE,
            Err(why) => {
                tracing::debug!(%why, hub = hub.place(), "a locker could not be used");
                _ = timeout(pause, summons.notified()).await;
                pause = limits::LOCKER_LONGEST_PAUSE.min(2 * pause);
                if is_away {
                    continue;
                }
            }
        }
        rest.await;
    }
    (dossier, key)
}
