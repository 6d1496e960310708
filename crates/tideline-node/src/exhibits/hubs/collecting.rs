//! Fetching exhibits from hubs. Each segment is verified against the edit that lists it, so a hub or a poster who lies
//! costs only time.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use tideline_core::{Exhibit, Key, OpId};
use tideline_mailbox::{
    limits::{LOCKER_FILES, UPLOADS_SHOWN},
    locker::{Drawer, DrawerKey, DrawerNumber, Reply, Request, Run, Tag, Upload},
};
use tideline_net::Hub;
use tideline_store::blobs::Condition;
use tokio::{task::JoinSet, time::timeout};

use super::{
    session::{LockerError, Session},
    tending::knows_removals,
};
use crate::{
    Error, Peer,
    exhibits::blob::{blob_id, on_disk},
    limits,
};

/// A search of a dossier's hubs, in which each that answers is asked once.
pub(in crate::exhibits) struct HubSearch<'a> {
    peer: &'a Peer,
    dossier: OpId,
    unheard: Vec<Hub>,
    heard: Vec<Hub>,
    /// On whose word a hub refuses the user some file.
    refuser: Option<Key>,
}

/// Why a conversation ends early.
enum Stop {
    Hub(LockerError),
    Here(Error),
}

impl From<LockerError> for Stop {
    fn from(error: LockerError) -> Self {
        Self::Hub(error)
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Here(error)
    }
}

impl<'a> HubSearch<'a> {
    pub fn new(peer: &'a Peer, dossier: OpId) -> Self {
        Self {
            peer,
            dossier,
            unheard: peer.visited_hubs(dossier),
            heard: Vec::new(),
            refuser: None,
        }
    }

    /// Fetches what it can from the hubs that answer within the `patience`, and gives the rest.
    pub async fn fetch(
        &mut self,
        mut exhibits: Vec<Exhibit>,
        patience: Duration,
    ) -> Result<Vec<Exhibit>, Error> {
        let (mut openings, dossier) = (JoinSet::new(), self.dossier);
        let open = |openings: &mut JoinSet<_>, peer: Peer, hub: Hub, patience, breaks: u32| {
            openings.spawn(async move {
                (timeout(patience, Session::open(&peer, dossier, &hub)).await, hub, breaks)
            });
        };
        for hub in self.unheard.iter().filter(|_| !exhibits.is_empty()) {
            open(&mut openings, self.peer.clone(), hub.clone(), patience, 0);
        }
        while !exhibits.is_empty()
            && let Some(Ok((session, hub, breaks))) = openings.join_next().await
        {
            let Ok(session) = session else { continue };
            self.unheard.retain(|it| *it != hub);
            let Ok(session) = session else { continue };
            self.heard.push(hub.clone());
            let (keys, finishing) = Default::default();
            let mut taking = Taking {
                search: self,
                session,
                keys,
                finishing,
                has_gained: false,
                has_visited: false,
            };
            let outcome = taking.take_all(&exhibits).await;
            let Taking { finishing, has_gained, .. } = taking;
            finishing.join_all().await.into_iter().try_for_each(|it| it.map(drop))?;
            let breaks = if has_gained { 0 } else { breaks + 1 };
            match outcome {
                Err(Stop::Here(error)) => return Err(error),
                Err(Stop::Hub(LockerError::Interrupted)) if breaks <= limits::LOCKER_BREAKS => {
                    open(&mut openings, self.peer.clone(), hub, limits::EXHIBIT_STALL, breaks);
                }
                _ => {}
            }
            exhibits = self.peer.lacking_exhibits(dossier, exhibits).await?;
        }
        Ok(exhibits)
    }

    /// Has a hub tell those who may hold some exhibits that they are wanted. Gives the reason why they are not here.
    pub async fn give_up(self, exhibits: &[Exhibit]) -> Error {
        let Some(hub) = self
            .heard
            .iter()
            .find(|hub| hub.key().is_some_and(|it| self.peer.lists_hub(self.dossier, Key(it))))
        else {
            return Error::NoHolder;
        };
        let is_wanted = !exhibits.is_empty()
            && self.leave_wants(hub, exhibits).await.is_ok_and(|is_wanted| is_wanted);
        match self.refuser {
            Some(by) => Error::RefusedAtHub(by),
            None if is_wanted => Error::WantedAtHub,
            None => Error::NoHolder,
        }
    }

    async fn leave_wants(&self, hub: &Hub, exhibits: &[Exhibit]) -> Result<bool, LockerError> {
        let (peer, dossier, ids) =
            (self.peer, self.dossier, Vec::from_iter(exhibits.iter().map(|it| it.id)));
        let copy = peer.in_background(dossier, |open| open.dossier().clone()).await?;
        let known =
            peer.availability(dossier, exhibits.iter().map(|it| it.attachment).collect()).await?;
        let mut session = Session::open(peer, dossier, hub).await?;
        let colleagues = HashSet::<Key>::from_iter(
            session.roster.members.iter().copied().filter(|&it| it != peer.key()),
        );
        let list = move || {
            let mut wants = Vec::new();
            for (id, found) in ids.into_iter().zip(known) {
                let attacher = copy.now().exhibit(id).map(|it| copy.graph().author(it.attached));
                let holders =
                    found.holders.into_iter().rev().take(limits::HOLDERS_TOLD).chain(attacher);
                wants.extend(
                    holders
                        .filter(|it| colleagues.contains(it))
                        .map(|it| (it, Tag::of(dossier, id))),
                );
            }
            Ok(wants)
        };
        let wants = on_disk(list).await?;
        for some in wants.chunks(LOCKER_FILES) {
            session.ask(&Request::Want(some.into())).await?;
        }
        Ok(!wants.is_empty())
    }
}

/// What a hub has of some files.
#[derive(Default)]
pub(super) struct Found {
    drawers: BTreeMap<DrawerNumber, Drawer>,
    pub uploads: HashMap<Tag, Vec<DrawerNumber>>,
    refuser: Option<Key>,
}

impl Session {
    pub(super) async fn find(&mut self, mut tags: &[Tag]) -> Result<Found, LockerError> {
        let (mut found, sought) =
            (Found::default(), HashSet::<Tag>::from_iter(tags.iter().copied()));
        while !tags.is_empty() {
            let request = Request::Find(tags[..tags.len().min(LOCKER_FILES)].into());
            let Reply::Found { through: through @ 1.., drawers, uploads, refuser } =
                self.ask(&request).await?
            else {
                return Err(LockerError::Unsound);
            };
            tags = tags.get(through as usize..).unwrap_or_default();
            let room = LOCKER_FILES.saturating_sub(found.drawers.len());
            found.drawers.extend(drawers.into_iter().take(room).map(|it| (it.number, it)));
            for Upload { drawer, tag } in uploads.into_iter().filter(|it| sought.contains(&it.tag))
            {
                let drawers = found.uploads.entry(tag).or_default();
                drawers.extend((drawers.len() < UPLOADS_SHOWN).then_some(drawer));
            }
            found.refuser = found.refuser.or(refuser);
        }
        Ok(found)
    }
}

/// The fetching of files in one conversation.
struct Taking<'a, 'b> {
    search: &'a mut HubSearch<'b>,
    session: Session,
    /// The key of each drawer that has been tried, if it may be used.
    keys: BTreeMap<DrawerNumber, Option<Arc<DrawerKey>>>,
    /// The files that are waiting for the disk.
    finishing: JoinSet<Result<bool, Error>>,
    has_gained: bool,
    /// Whether the mailboxes have been searched for a removal that a drawer names.
    has_visited: bool,
}

impl Taking<'_, '_> {
    async fn take_all(&mut self, exhibits: &[Exhibit]) -> Result<(), Stop> {
        let (peer, dossier) = (self.search.peer, self.search.dossier);
        for some in exhibits.chunks(LOCKER_FILES) {
            let mut found = self
                .session
                .find(&Vec::from_iter(some.iter().map(|it| Tag::of(dossier, it.id))))
                .await?;
            self.search.refuser = self.search.refuser.or(found.refuser);
            let mut lacking = some.to_vec();
            // Each round tries one more upload of each file.
            while !found.uploads.is_empty() {
                let mut sources = Vec::new();
                for exhibit in &lacking {
                    let tag = Tag::of(dossier, exhibit.id);
                    let Some(drawer) = found.uploads.get_mut(&tag).and_then(Vec::pop) else {
                        continue;
                    };
                    if let Some(key) = self.key_of(found.drawers.get(&drawer)).await? {
                        sources.push((exhibit, Upload { drawer, tag }, key));
                    }
                }
                let tried = self.take(&sources).await?;
                for (_, Upload { drawer, tag }, _) in &sources[tried.unwrap_or(sources.len())..] {
                    found.uploads.entry(*tag).or_default().push(*drawer);
                }
                while let Some(Ok(finished)) = self.finishing.join_next().await {
                    finished?;
                }
                lacking = peer.lacking_exhibits(dossier, lacking).await?;
                let tags =
                    HashSet::<Tag>::from_iter(lacking.iter().map(|it| Tag::of(dossier, it.id)));
                found.uploads.retain(|tag, drawers| tags.contains(tag) && !drawers.is_empty());
                if let Some(hub) = self.search.heard.last().filter(|_| tried.is_some()) {
                    self.session = Session::open(peer, dossier, hub).await?;
                }
            }
        }
        Ok(())
    }

    async fn key_of(&mut self, drawer: Option<&Drawer>) -> Result<Option<Arc<DrawerKey>>, Error> {
        let Some(drawer) = drawer.cloned() else { return Ok(None) };
        let (peer, dossier, locker, number) =
            (self.search.peer, self.search.dossier, self.session.locker, drawer.number);
        if let Some(key) = self.keys.get(&number) {
            return Ok(key.clone());
        }
        let seed = peer.0.seed;
        let mut key =
            on_disk(move || Ok(DrawerKey::unwrap(&drawer, locker, &seed).map(Arc::new))).await?;
        while let Some(own) = key.clone()
            && !peer.with(dossier, move |open| knows_removals(open.dossier(), &own)).await?
        {
            match std::mem::replace(&mut self.has_visited, true) {
                true => key = None,
                false => _ = peer.visit_hubs(dossier).await,
            }
        }
        Ok(self.keys.entry(number).or_insert(key).clone())
    }

    /// Asks for all that is missing of some files at once. If a long upload is spoilt, it stops reading the answer, and says
    /// how many it has tried.
    async fn take(
        &mut self,
        sources: &[(&Exhibit, Upload, Arc<DrawerKey>)],
    ) -> Result<Option<usize>, Stop> {
        let (peer, dossier) = (self.search.peer, self.search.dossier);
        let found =
            peer.availability(dossier, sources.iter().map(|it| it.0.attachment).collect()).await?;
        let mut plan = Vec::new();
        for ((exhibit, upload, key), found) in sources.iter().cloned().zip(found) {
            let runs = match found.condition {
                Condition::Absent => {
                    Vec::from_iter(std::iter::once(0..blob_id(&exhibit.attachment).segments()))
                }
                _ => match peer.begin_intake(dossier, &exhibit.attachment).await? {
                    Some(intake) if intake.wanted().is_empty() => {
                        intake.finish().await.map(|_| Vec::new())?
                    }
                    intake => intake.map(|it| it.wanted()).unwrap_or_default(),
                },
            };
            plan.push((exhibit, Vec::from_iter(runs.into_iter().map(|run| (upload, run))), key));
        }
        let runs = Vec::<Run>::from_iter(plan.iter().flat_map(|it| it.1.clone()));
        for some in runs.chunks(LOCKER_FILES) {
            self.session.send(&Request::Get(some.into())).await?;
        }
        let mut is_in_step = true;
        for (tried, (exhibit, runs, key)) in (1..).zip(plan) {
            if runs.is_empty() {
                continue;
            }
            // Files are opened one at a time, so that two fetches can never wait for each other.
            let mut intake = peer.begin_intake(dossier, &exhibit.attachment).await?;
            let (mut is_true, is_long) =
                (true, blob_id(&exhibit.attachment).segments() > limits::SHORT_EXHIBIT_SEGMENTS);
            for segment in runs.into_iter().flat_map(|it| it.1) {
                let Reply::Segment(sealed) = self.session.receive().await? else {
                    return Err(LockerError::Unsound.into());
                };
                if let Some(open) = intake.take_if(|_| is_true) {
                    let key = key.clone();
                    let written;
                    (written, is_true) = open
                        .write_from(segment, move || key.open(&sealed).unwrap_or_default())
                        .await?;
                    intake = Some(written);
                    self.has_gained |= is_true;
                }
                if is_long && (!is_true || intake.is_none()) {
                    is_in_step = false;
                    break;
                }
            }
            if self.finishing.len() >= limits::FINISHED_AT_ONCE
                && let Some(Ok(finished)) = self.finishing.join_next().await
            {
                finished?;
            }
            if let Some(intake) = intake {
                self.finishing.spawn(async move { intake.review().await?.finish().await });
            }
            if !is_in_step {
                return Ok(Some(tried));
            }
        }
        Ok(None)
    }
}
