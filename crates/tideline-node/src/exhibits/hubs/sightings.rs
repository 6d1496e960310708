//! Asking hubs what they hold, for someone who is looking at the list of exhibits.

use std::{collections::HashMap, time::Instant};

use tideline_core::{Digest, OpId};
use tideline_mailbox::{limits::LOCKER_FILES, locker::Tag};
use tokio::{task::JoinSet, time::timeout};

use super::{session::Session, standing::is_fresh, tending::Depth};
use crate::{
    Peer,
    exhibits::{blob::on_disk, state::lock},
    limits,
};

/// For each file, when the hubs last answered about it, and whether one said that it is waiting for the user.
#[derive(Default)]
pub(super) struct Sightings(HashMap<Tag, (Instant, bool)>);

impl Sightings {
    /// A file's name comes before the file is left, so a no is asked about again sooner than a yes.
    fn is_recent(&self, tag: Tag) -> bool {
        let patience =
            |is_there| if is_there { limits::LOCKER_REVIEW } else { limits::LOCKER_REVIEW / 4 };
        self.0.get(&tag).is_some_and(|&(at, is_there)| at.elapsed() < patience(is_there))
    }

    fn has_seen(&self, tag: Tag) -> bool {
        self.0
            .get(&tag)
            .is_some_and(|&(at, is_there)| is_there && at.elapsed() < 2 * limits::LOCKER_REVIEW)
    }

    /// Notes one hub's answer to a question that was put at this time. Another's yes to the same question stands.
    fn note(&mut self, tag: Tag, asked_at: Instant, is_there: bool) {
        if self.0.get(&tag) != Some(&(asked_at, true)) {
            self.0.insert(tag, (asked_at, is_there));
        }
    }
}

impl Peer {
    /// Asks the hubs whether some exhibits are waiting there, and whether this laptop's own still are, unless that has
    /// been asked lately. It is for someone who is looking at the list.
    pub async fn survey_hubs(&self, dossier: OpId, lacking: Vec<Digest>) {
        if self.0.endpoint.get().is_none() {
            return;
        }
        let mut tags =
            Vec::from_iter(lacking.into_iter().take(LOCKER_FILES).map(|it| Tag::of(dossier, it)));
        if let Some(known) = lock(&self.0.transfers.lockers.sightings).get(&dossier) {
            tags.retain(|&tag| !known.is_recent(tag));
        }
        let asked_at = Instant::now();
        let mut surveys = JoinSet::new();
        let hubs = self.state().mailbox_hubs(dossier);
        for (key, hub) in hubs {
            let (peer, tags) = (self.clone(), tags.clone());
            // It goes on if the caller stops waiting, or on a slow line it would never end.
            let survey = tokio::spawn(async move {
                let (place, own) = (peer.place(dossier, key), peer.clone());
                let _surveying = place.surveying.try_lock().ok()?;
                let has_left = on_disk(move || {
                    Ok(own.saved_at(dossier, key).left.values().any(|&it| is_fresh(it)))
                });
                let is_stale = lock(&place.latest)
                    .confirmed_at
                    .is_none_or(|it| it.elapsed() > limits::LOCKER_REVIEW);
                if is_stale && has_left.await.ok()? && place.turn.try_lock().is_ok() {
                    peer.tend_locker(dossier, &hub, Depth::Look).await.ok()?;
                }
                tags.first()?;
                let found =
                    Session::open(&peer, dossier, &hub).await.ok()?.find(&tags).await.ok()?;
                let mut all = lock(&peer.0.transfers.lockers.sightings);
                let known = all.entry(dossier).or_default();
                tags.iter()
                    .for_each(|tag| known.note(*tag, asked_at, found.uploads.contains_key(tag)));
                Some(())
            });
            surveys.spawn(survey);
        }
        _ = timeout(limits::HOLDER_SURVEY, surveys.join_all()).await;
    }

    /// Whether a hub has lately said that a file is waiting there for the user.
    pub fn is_seen_at_hub(&self, dossier: OpId, tag: Tag) -> bool {
        let all = lock(&self.0.transfers.lockers.sightings);
        all.get(&dossier).is_some_and(|it| it.has_seen(tag))
    }
}
