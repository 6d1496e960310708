//! Sending files to a hub, the shortest first, from wherever an earlier attempt stopped.

use std::{sync::Arc, time::Instant};

use tideline_core::Role;
use tideline_mailbox::{
    limits::LOCKER_FILES,
    locker::{DrawerKey, DrawerNumber, Held, Offer, Reply, Request, Upload, reserved_bytes},
};

use super::{
    session::{LockerError, Roster},
    tending::{Call, Ending, File},
};
use crate::{
    Deposit, MailError, OpenDossier, Shortfall,
    exhibits::{blob::on_disk, state::lock},
    limits,
};

impl Call<'_> {
    /// Leaves as many of these files as the hub has room for. If that is not all, it then fails with the reason.
    pub(super) async fn leave(&mut self, mut files: Vec<File>) -> Result<Ending, LockerError> {
        let Some((drawer, key)) = self.make_drawer().await? else { return Ok(Ending::Again) };
        let (began, mut refusal, mut is_cut_short) = (Instant::now(), None, false);
        files.sort_by_key(|it| (it.blob.size_bytes, it.tag));
        let (mut files, mut unproved) = (files.into_iter().peekable(), Vec::new());
        lock(&self.place.latest).bytes_under_way = 0;
        while files.peek().is_some() && refusal.is_none() && !is_cut_short {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some(file) =
                files.next_if(|_| batch.len() < LOCKER_FILES && bytes < limits::UPLOAD_BATCH_BYTES)
            {
                bytes += file.blob.size_bytes;
                batch.push(file);
            }
            // The answer also says that the last batch is durable.
            let held = self.offer(drawer, &batch).await?;
            refusal = held.iter().find_map(|it| it.err());
            lock(&self.place.latest).trouble.take_if(|_| refusal.is_none());
            let batch = Vec::from_iter(
                batch.into_iter().zip(held).filter_map(|(file, held)| Some((file, held.ok()?))),
            );
            // That is proved on a second connection, or the line would be idle meanwhile.
            let (last, twin) = (std::mem::take(&mut unproved), self.twin());
            let proving = async {
                if last.is_empty() { Ok(()) } else { twin.await?.confirm(drawer, last).await }
            };
            let sending = async {
                let may_go_on =
                    |call: &Self| began.elapsed() < limits::UPLOAD_STINT || !call.is_outdated();
                for (file, held) in batch {
                    lock(&self.place.latest).bytes_under_way += file.blob.bytes_in(held);
                    if self
                        .send(Upload { drawer, tag: file.tag }, file, held, &key, may_go_on)
                        .await?
                    {
                        unproved.push(file);
                    } else if !may_go_on(self) {
                        is_cut_short = true;
                        break;
                    }
                }
                Ok(())
            };
            tokio::try_join!(proving, sending)?;
        }
        self.confirm(drawer, unproved).await?;
        match refusal {
            Some(refusal) => Err(refusal.into()),
            None => Ok(if is_cut_short { Ending::Again } else { Ending::Done }),
        }
    }

    /// Has some files proved that have been sent, and so records them as left.
    async fn confirm(&mut self, drawer: DrawerNumber, files: Vec<File>) -> Result<(), LockerError> {
        let (held, bytes) =
            (self.offer(drawer, &files).await?, files.iter().map(|it| it.blob.size_bytes).sum());
        let whole = Vec::from_iter(
            files.into_iter().zip(&held).filter(|it| it.1.is_ok()).map(|it| (drawer, it.0)),
        );
        let are_sound = self.prove(whole).await?;
        let mut latest = lock(&self.place.latest);
        latest.bytes_under_way = latest.bytes_under_way.saturating_sub(bytes);
        held.into_iter().try_for_each(|it| it.map(drop))?;
        are_sound.then_some(()).ok_or(LockerError::Unsound)
    }

    /// The drawer for the members as they are now, unless those are not what the hub was told. Files wait for whatever
    /// text waits for, so the mailboxes are visited first. That also leaves the edits which list them.
    async fn make_drawer(&mut self) -> Result<Option<(DrawerNumber, DrawerKey)>, LockerError> {
        let (peer, dossier, hub, locker) =
            (self.peer, self.dossier, self.hub.clone(), self.session.locker);
        let began = Instant::now();
        let visited = peer.visit_hubs(dossier).await;
        let failures = Vec::from_iter(
            peer.visited_hubs(dossier)
                .iter()
                .filter_map(|it| peer.last_visit(dossier, it)?.failure),
        );
        // A mailbox that takes no post has been read all the same.
        if visited.is_err()
            && !peer.last_visit(dossier, &hub).is_some_and(|it| crate::mail::has_listed(it.failure))
        {
            return Err(LockerError::NoAnswer);
        }
        let has_silent_hub = failures.iter().any(|it| !matches!(it, MailError::Visit(_)));
        let read = move |open: &mut OpenDossier| {
            let deposits = open.deposits_of_round(began);
            let roster = open.dossier().permissions().roster;
            // A removal that this hub has lost may be only at the silent one.
            let is_in_doubt = |it: &Deposit| {
                it.unheard_since_wipe.iter().any(|&key| roster.role(key) == Some(Role::Admin))
                    && it.unreached.iter().any(|it| it.1 == Shortfall::Unposted)
            };
            let is_held_up =
                has_silent_hub && deposits.iter().any(|it| it.hub == hub && is_in_doubt(it));
            (Roster::of(&open.summary()), open.replica.latest_removals(), is_held_up)
        };
        let (roster, removals, is_held_up) = peer.in_background(dossier, read).await?;
        let roster = roster.ok_or(LockerError::NoMember)?;
        if is_held_up || !roster.is_sure {
            return Err(LockerError::Withheld);
        } else if roster != self.session.roster {
            tokio::time::sleep(limits::LOCKER_REST).await;
            return Ok(None);
        }
        let key =
            DrawerKey::derive((peer.key(), &peer.0.seed), locker, removals, &roster.outsiders);
        let made = self
            .session
            .drawers
            .iter()
            .find(|it| it.drawer.poster == peer.key() && key.fits(&it.drawer));
        if let Some((place, by)) = made.and_then(|it| it.shut_out) {
            return Err(LockerError::ShutOut {
                whom: self.session.member(place).ok_or(LockerError::Unsound)?,
                by,
            });
        }
        let drawer = match made.map(|it| it.drawer.number).filter(|it| self.keys.contains_key(it)) {
            Some(drawer) => drawer,
            None => {
                let own = key.clone();
                let request =
                    on_disk(move || Ok(own.make(&roster.members, &rand::random()))).await?;
                let Reply::Made(drawer) = self.session.ask(&request).await? else {
                    return Err(LockerError::Unsound);
                };
                drawer
            }
        };
        self.keys.insert(drawer, key.clone());
        Ok(Some((drawer, key)))
    }

    async fn offer(
        &mut self,
        drawer: DrawerNumber,
        files: &[File],
    ) -> Result<Vec<Held>, LockerError> {
        let offer = |&File { tag, blob, .. }: &File| Offer {
            tag,
            segments: blob.segments(),
            bytes: reserved_bytes(blob.size_bytes, blob.segments()),
        };
        match self.session.ask(&Request::Offer(drawer, files.iter().map(offer).collect())).await? {
            Reply::Held(held) if held.len() == files.len() => Ok(held),
            _ => Err(LockerError::Unsound),
        }
    }

    /// Sends a file's segments after those that are `held`, and says whether it got to the end. One that has been
    /// damaged or deleted here is passed over.
    async fn send(
        &mut self,
        upload: Upload,
        file: File,
        held: u32,
        key: &DrawerKey,
        may_go_on: impl Fn(&Self) -> bool,
    ) -> Result<bool, LockerError> {
        let blobs = self.peer.blobs(self.dossier);
        let Some(blob) = on_disk(move || blobs.open(file.blob)).await?.map(Arc::new) else {
            return Ok(false);
        };
        for segment in held..file.blob.segments() {
            let (blob, key) = (blob.clone(), key.clone());
            let sealed = on_disk(move || file.seal(&blob, &key, segment)).await?;
            let Some(sealed) = sealed.filter(|_| may_go_on(self)) else { return Ok(false) };
            self.session.send(&Request::Store(upload, segment, sealed)).await?;
            lock(&self.place.latest).bytes_under_way +=
                file.blob.bytes_in(segment + 1) - file.blob.bytes_in(segment);
        }
        Ok(true)
    }

    /// Whether more has become due since the call began.
    fn is_outdated(&self) -> bool {
        self.peer.due(self.dossier, self.hub_key).map(|it| it[0]) != self.due
    }
}
