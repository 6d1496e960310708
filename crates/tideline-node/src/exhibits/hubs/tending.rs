//! One call at a locker, which brings it into line with what this laptop knows and holds.
//!
//! It tells the hub who is removed, lets newcomers in, learns what is wanted, withdraws what should not be there, has the
//! rest proved, and leaves what is missing. Nothing depends on an earlier call having got anywhere.

use std::{
    collections::{BTreeMap, HashMap},
    future::pending,
    sync::Arc,
    time::Instant,
};

use tideline_core::{Dossier, Key, OpId};
use tideline_mailbox::{
    limits::{LOCKER_FILES, LOCKER_PAGE},
    locker::{DrawerKey, DrawerNumber, Reply, Request, Tag, Tending, Upload},
};
use tideline_net::Hub;
use tideline_store::blobs::BlobId;
use tokio::{sync::oneshot, task::JoinSet};

use super::{
    errands::{Due, is_due},
    session::{LockerError, Session},
    standing::{Place, Saved, is_fresh},
};
use crate::{
    Error, OpenDossier, Peer,
    exhibits::{
        blob::{blob_id, on_disk},
        state::lock,
    },
    limits, unix_seconds,
};

/// How much a call is to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Depth {
    /// All but the leaving of files.
    Look,
    /// All that is due. If that is nothing after all, the hub is not dialled.
    Errands,
    Everything,
}

/// An exhibit that this laptop may have left, or may have to.
#[derive(Clone, Copy)]
pub(super) struct File {
    pub tag: Tag,
    pub blob: BlobId,
    is_own: bool,
    is_deleted: bool,
    is_here: bool,
}

impl File {
    fn is_to_be_left(&self, saved: &Saved) -> bool {
        let is_meant = self.is_own && !self.is_deleted || saved.wanted.contains_key(&self.tag.0);
        self.is_here && is_meant && !saved.left.contains_key(&self.tag.0)
    }

    /// Only the user's own act takes one away. The hub's copy of one that is merely not here may be the last.
    fn is_to_be_withdrawn(&self, saved: &Saved) -> bool {
        saved.destroyed.contains(&self.tag.0)
            || self.is_deleted && !saved.wanted.contains_key(&self.tag.0)
    }
}

/// A call that is under way.
pub(super) struct Call<'a> {
    pub peer: &'a Peer,
    pub dossier: OpId,
    pub hub: &'a Hub,
    pub hub_key: Key,
    pub place: &'a Place,
    pub session: Session,
    /// What was due when it began.
    pub due: Option<Due>,
    /// The keys of the user's own drawers from which no member is shut out.
    pub keys: BTreeMap<DrawerNumber, DrawerKey>,
    files: Arc<HashMap<Tag, File>>,
}

/// How a call ends that has not failed.
#[derive(PartialEq, Eq)]
pub(super) enum Ending {
    Done,
    /// Something has changed, and another call must begin from that.
    Again,
}

impl Peer {
    /// Tells a dossier's hubs who may fetch its exhibits, and asks what they hold of this laptop's. It leaves no file,
    /// but says whether anything is still due.
    pub async fn look_at_lockers(&self, dossier: OpId) -> bool {
        let peer = self.clone();
        // This call does for those that have been found necessary.
        let save = move || {
            peer.save_errands()
                .into_iter()
                .for_each(|it| peer.0.transfers.lockers.review(it, false));
            Ok(())
        };
        _ = on_disk(save).await;
        self.call_lockers(dossier, Depth::Look).await;
        let hubs = self.state().mailbox_hubs(dossier);
        hubs.into_iter().any(|(hub, _)| is_due(self, dossier, hub))
    }

    /// Leaves this laptop's files at a dossier's hubs, one hub after another. [`Peer::exhibits_at_hubs`] tells how that went.
    pub async fn leave_exhibits(&self, dossier: OpId) {
        self.call_lockers(dossier, Depth::Everything).await;
    }

    async fn call_lockers(&self, dossier: OpId, depth: Depth) {
        let mut calls = JoinSet::new();
        for hub in self.visited_hubs(dossier) {
            let (peer, Some(key)) = (self.clone(), hub.key().map(Key)) else { continue };
            calls.spawn(async move {
                let place = peer.place(dossier, key);
                let failure = peer.last_visit(dossier, &hub).and_then(|it| it.failure);
                if failure.is_some_and(|it| !matches!(it, crate::MailError::Visit(_))) {
                    let mut latest = lock(&place.latest);
                    (latest.confirmed_at, latest.trouble) = (None, Some(LockerError::NoAnswer));
                } else if depth == Depth::Look && place.turn.try_lock().is_err() {
                    _ = Session::open(&peer, dossier, &hub).await;
                } else {
                    _ = peer.tend_locker(dossier, &hub, depth).await;
                }
            });
        }
        calls.join_all().await;
    }

    /// Calls a locker, and begins again at once whenever the members change.
    pub(super) async fn tend_locker(
        &self,
        dossier: OpId,
        hub: &Hub,
        depth: Depth,
    ) -> Result<(), LockerError> {
        let hub_key = Key(hub.key().ok_or(LockerError::NoAnswer)?);
        let (place, mut line, mut breaks) = (self.place(dossier, hub_key), None, 0);
        let _turn = place.turn.lock().await;
        loop {
            let (began, roster) = (Instant::now(), self.locker_roster(dossier));
            let change = async {
                let mut changes = self.0.transfers.lockers.changes.subscribe();
                while self.locker_roster(dossier) == roster {
                    if changes.changed().await.is_err() {
                        pending().await
                    }
                }
            };
            let outcome = tokio::select! {
                biased;
                () = change => Ok(Ending::Again),
                outcome = Box::pin(self.call(dossier, (hub, hub_key), &place, depth, &mut line)) => outcome,
            };
            breaks = if began.elapsed() > limits::HOLDER_STINT { 1 } else { breaks + 1 };
            let mut latest = lock(&place.latest);
            match outcome {
                Ok(Ending::Again) => {}
                Err(LockerError::Interrupted) if breaks <= limits::LOCKER_BREAKS => {
                    latest.confirmed_at = None
                }
                Ok(Ending::Done) => return Ok(()),
                Err(trouble) => {
                    latest.trouble = Some(trouble);
                    latest.confirmed_at.take_if(|_| !matches!(trouble, LockerError::Refused(_)));
                    return Err(trouble);
                }
            }
        }
    }

    async fn call(
        &self,
        dossier: OpId,
        (hub, hub_key): (&Hub, Key),
        place: &Place,
        depth: Depth,
        line: &mut Option<tokio::sync::OwnedMutexGuard<()>>,
    ) -> Result<Ending, LockerError> {
        let dues = self.due(dossier, hub_key);
        if depth == Depth::Errands && dues.is_none_or(|[now, done]| now == done) {
            return Ok(Ending::Done);
        }
        let copy = self.in_background(dossier, |open| open.dossier().clone()).await?;
        let (peer, for_files) = (self.clone(), copy.clone());
        let (files, saved) =
            on_disk(move || Ok((peer.files_of(&for_files), peer.saved_at(dossier, hub_key))))
                .await?;
        let takes_files = self.lists_hub(dossier, hub_key)
            && self.locker_roster(dossier).is_some_and(|it| it.members.len() > 1);
        let is_needed = dues.is_some_and(|[now, done]| now.calls != done.calls)
            || depth != Depth::Errands && !files.is_empty()
            || saved.left.values().any(|&it| is_fresh(it))
            || takes_files && files.values().any(|it| it.is_to_be_left(&saved));
        let (due, has_own) = (dues.map(|it| it[0]), files.values().any(|it| it.is_own));
        if is_needed {
            let (session, files) = (Session::open(self, dossier, hub).await?, Arc::new(files));
            let mut call = Call {
                peer: self,
                dossier,
                hub,
                hub_key,
                place,
                session,
                due,
                keys: BTreeMap::new(),
                files,
            };
            call.permit_newcomers(copy).await?;
            call.take_wants().await?;
            let missing = call.take_stock().await?;
            if takes_files && !missing.is_empty() {
                if depth == Depth::Look {
                    let peer = self.clone();
                    let is_noted = dues.is_some_and(|[now, done]| now != done);
                    on_disk(move || if is_noted { Ok(()) } else { peer.add_file_errand(dossier) })
                        .await?;
                    return Ok(Ending::Done);
                }
                if line.is_none() {
                    let shared =
                        lock(&self.0.transfers.lockers.lines).entry(dossier).or_default().clone();
                    *line = shared.clone().try_lock_owned().ok();
                    if line.is_none() {
                        drop(call);
                        *line = Some(shared.lock_owned().await);
                        return Ok(Ending::Again);
                    }
                }
                if call.leave(missing).await? == Ending::Again {
                    return Ok(Ending::Again);
                }
            }
        }
        lock(&place.latest).trouble = None;
        let peer = self.clone();
        on_disk(move || {
            let has_files = has_own || !peer.saved_at(dossier, hub_key).left.is_empty();
            due.map_or(Ok(()), |due| peer.settle(dossier, hub_key, due, has_files))
        })
        .await?;
        Ok(Ending::Done)
    }

    fn files_of(&self, dossier: &Dossier) -> HashMap<Tag, File> {
        let (stock, me) = (self.stock(dossier.id()), self.key());
        let describe = |exhibit: tideline_core::Exhibit| {
            let (tag, blob) = (Tag::of(dossier.id(), exhibit.id), blob_id(&exhibit.attachment));
            let is_own = dossier.graph().author(exhibit.attached) == me;
            (
                tag,
                File {
                    tag,
                    blob,
                    is_own,
                    is_deleted: exhibit.is_deleted,
                    is_here: stock.whole.contains(&blob),
                },
            )
        };
        dossier.now().exhibits().into_iter().map(describe).collect()
    }

    /// As [`Peer::with`], but it neither overtakes other work nor keeps the dossier open.
    pub(super) async fn in_background<T: Send + 'static>(
        &self,
        dossier: OpId,
        work: impl FnOnce(&mut OpenDossier) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (answer, answered) = oneshot::channel();
        self.background_worker(dossier).await?.post(move |open| _ = answer.send(work(open)));
        answered.await.map_err(|_| Error::Reloading)
    }
}

/// Whether all the removals that a drawer's poster knew of are known.
pub(super) fn knows_removals(dossier: &Dossier, key: &DrawerKey) -> bool {
    key.removals.iter().all(|&id| dossier.permissions().ledger.find(id).is_some())
}

impl<'a> Call<'a> {
    /// The same call on another connection.
    pub(super) fn twin(&self) -> impl Future<Output = Result<Self, LockerError>> + use<'a> {
        let Self { peer, dossier, hub, hub_key, place, due, .. } = *self;
        let (keys, files) = (self.keys.clone(), self.files.clone());
        async move {
            let session = Session::open(peer, dossier, hub).await?;
            Ok(Self { peer, dossier, hub, hub_key, place, session, due, keys, files })
        }
    }

    /// Gives each member a permit at every drawer that the user can, and notes the keys of her own.
    async fn permit_newcomers(&mut self, copy: Dossier) -> Result<(), LockerError> {
        let (seed, locker, me) = (self.peer.0.seed, self.session.locker, self.peer.key());
        for Tending { drawer, unpermitted, shut_out } in self.session.drawers.clone() {
            let mut newcomers =
                Vec::from_iter(unpermitted.into_iter().filter_map(|it| self.session.member(it)));
            let (number, is_own, is_sure, copy) =
                (drawer.number, drawer.poster == me, self.session.roster.is_sure, copy.clone());
            let open = move || {
                let key = DrawerKey::unwrap(&drawer, locker, &seed)
                    .filter(|it| knows_removals(&copy, it));
                let Some(key) = key else { return Ok(None) };
                newcomers.retain(|&it| is_own || !key.keeps_out(it));
                Ok((is_sure || newcomers.is_empty())
                    .then(|| (key.permits(&newcomers, &rand::random()), key)))
            };
            let Some((permits, key)) = on_disk(open).await? else { continue };
            if !permits.is_empty() {
                match self.session.ask(&Request::Permit(number, permits)).await {
                    Err(LockerError::Refused(_)) => continue,
                    outcome => outcome?,
                };
            }
            if is_own && shut_out.is_none() {
                self.keys.insert(number, key);
            }
        }
        Ok(())
    }

    /// Whoever wants a file that was left has found it wanting, so it must be proved again.
    async fn take_wants(&mut self) -> Result<(), LockerError> {
        for _ in 0..limits::WANTED_FILES / LOCKER_PAGE {
            let Reply::Wanted(tags) = self.session.ask(&Request::TakeWants).await? else {
                return Err(LockerError::Unsound);
            };
            let (is_last, files) = (tags.len() < LOCKER_PAGE, self.files.clone());
            self.revise(move |saved| {
                saved.wanted.retain(|_, &mut at_s| is_fresh(at_s));
                for tag in
                    tags.into_iter().filter(|it| files.get(it).is_some_and(|file| file.is_here))
                {
                    saved.wanted.insert(tag.0, unix_seconds());
                    saved.left.remove(&tag.0);
                }
            })
            .await?;
            if is_last {
                break;
            }
        }
        Ok(())
    }

    /// Compares what the hub has with what it should have, and gives the files that are still to be left.
    async fn take_stock(&mut self) -> Result<Vec<File>, LockerError> {
        let (began, inventory, saved) =
            (Instant::now(), self.inventory().await?, self.revise(|it| it.clone()).await?);
        let (mut unwanted, mut whole) = (Vec::new(), HashMap::new());
        for (upload, is_whole) in inventory {
            // The edit of one that is not listed may be excluded only for now, or may be yet to come back to this disk.
            match self.files.get(&upload.tag) {
                Some(file) if file.is_to_be_withdrawn(&saved) => unwanted.push(upload),
                Some(&file) if is_whole && self.keys.contains_key(&upload.drawer) => {
                    _ = whole.insert(file.tag, (upload.drawer, file))
                }
                _ => {}
            }
        }
        self.withdraw(unwanted).await?;
        let held = whole.values().copied().filter(|it| it.1.is_here);
        let (proved, mut unproved): (Vec<_>, Vec<_>) =
            held.partition(|it| saved.left.contains_key(&it.1.tag.0));
        if !self.passes_spot_checks(&proved).await? {
            unproved.extend(proved);
        }
        unproved.iter().for_each(|it| _ = whole.remove(&it.1.tag));
        let files = self.files.clone();
        let withdrawn = saved.destroyed;
        self.revise(move |saved| {
            saved.destroyed.retain(|it| !withdrawn.contains(it) || !files.contains_key(&Tag(*it)));
            let has_run_its_course =
                |tag, at_s| !is_fresh(at_s) && files.get(&tag).is_some_and(|it| it.is_own);
            saved.left.retain(|&tag, &mut at_s| {
                whole.contains_key(&Tag(tag)) || has_run_its_course(Tag(tag), at_s)
            });
        })
        .await?;
        lock(&self.place.latest).confirmed_at = Some(began);
        self.prove(unproved).await?;
        let files = self.files.clone();
        self.revise(move |saved| {
            files.values().copied().filter(|it| it.is_to_be_left(saved)).collect()
        })
        .await
    }

    async fn inventory(&mut self) -> Result<Vec<(Upload, bool)>, LockerError> {
        let mut all = Vec::<(Upload, bool)>::new();
        // A hub that lists far more than there are exhibits would go on for ever.
        while all.len() < 4 * self.files.len() + LOCKER_PAGE {
            let request = Request::Inventory(all.last().map(|it| it.0));
            let Reply::Inventory(page) = self.session.ask(&request).await? else {
                return Err(LockerError::Unsound);
            };
            all.extend(&page);
            if page.len() < LOCKER_PAGE {
                break;
            }
        }
        Ok(all)
    }

    pub(super) async fn withdraw(&mut self, uploads: Vec<Upload>) -> Result<(), LockerError> {
        for some in uploads.chunks(LOCKER_FILES) {
            self.session.ask(&Request::Withdraw(some.into())).await?;
        }
        Ok(())
    }

    pub(super) async fn revise<T: Send + 'static>(
        &self,
        revise: impl FnOnce(&mut Saved) -> T + Send + 'static,
    ) -> Result<T, LockerError> {
        let (peer, dossier, hub) = (self.peer.clone(), self.dossier, self.hub_key);
        Ok(on_disk(move || peer.revise_saved(dossier, hub, revise)).await?)
    }
}
