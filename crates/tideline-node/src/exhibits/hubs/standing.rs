//! What this laptop has left at each hub, and whether that can still be believed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Instant,
};

use minicbor::{Decode, Encode};
use tideline_core::{Attachment, Key, OpId};
use tideline_mailbox::{
    limits::{UPLOAD_LIFETIME_S, VISIT_BELIEVED_S},
    locker::Tag,
};
use tideline_net::Hub;
use tideline_store::record;

use super::session::LockerError;
use crate::{
    Error, Peer,
    exhibits::{blob::on_disk, state::lock},
    unix_seconds,
};

/// One dossier's locker at one hub.
#[derive(Default)]
pub(super) struct Place {
    /// Held for the whole of a call, so that there is one at a time.
    pub turn: tokio::sync::Mutex<()>,
    /// The same for a [survey](Peer::survey_hubs).
    pub surveying: tokio::sync::Mutex<()>,
    pub latest: Mutex<Latest>,
    /// Absent until it has been read.
    saved: Mutex<Option<Arc<Saved>>>,
}

/// What the calls of this run have found.
#[derive(Clone, Copy, Default)]
pub(super) struct Latest {
    /// When the hub last listed the files, with a permit for every member, unless it may have lost its disk since.
    pub confirmed_at: Option<Instant>,
    pub trouble: Option<LockerError>,
    /// What has been sent of the files that are not yet left.
    pub bytes_under_way: u64,
}

/// Files by their tags, each with a time in Unix seconds.
type Dated = BTreeMap<[u8; 16], u32>;

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(super) struct Saved {
    /// Those of which the hub has proved every byte. The user's own stay here when they expire, and are not left again unasked.
    #[n(0)]
    pub left: Dated,
    /// Those that a colleague has asked for.
    #[n(1)]
    pub wanted: Dated,
    /// Those that the user has destroyed, until they have been withdrawn.
    #[n(2)]
    pub destroyed: BTreeSet<[u8; 16]>,
}

/// Whether a file that was left at this time should still be there, and will be for as long as a visit is believed.
pub(super) fn is_fresh(left_at_s: u32) -> bool {
    unix_seconds().saturating_sub(left_at_s) < UPLOAD_LIFETIME_S - VISIT_BELIEVED_S
}

/// How this laptop's files stand at one of a dossier's hubs.
#[derive(Clone)]
pub struct AtHub {
    /// The hub.
    pub hub: Hub,
    /// Whether the hub has lately said that it holds them for every member, and nothing has put that in doubt.
    pub is_confirmed: bool,
    /// What went wrong at the last call, if anything did.
    pub trouble: Option<LockerError>,
    /// What has been sent of the files that are not yet left.
    pub bytes_under_way: u64,
    saved: Arc<Saved>,
}

impl AtHub {
    /// Whether a file was left there, and has not expired.
    pub fn has(&self, tag: Tag) -> bool {
        self.saved.left.get(&tag.0).is_some_and(|&it| is_fresh(it))
    }

    /// Whether it was left there, though it may have expired since.
    pub fn has_had(&self, tag: Tag) -> bool {
        self.saved.left.contains_key(&tag.0)
    }
}

impl Place {
    pub fn doubt(&self) {
        lock(&self.latest).confirmed_at = None;
    }
}

impl Peer {
    /// How this laptop's files stand at each listed hub. A dossier of one has none, since nobody could fetch them.
    /// This asks nobody, but waits for the disk.
    pub fn exhibits_at_hubs(&self, dossier: OpId) -> Vec<AtHub> {
        let has_colleagues = self.locker_roster(dossier).is_some_and(|it| it.members.len() > 1);
        let hubs = self.state().mailbox_hubs(dossier);
        let describe = |(key, hub)| {
            let Latest { confirmed_at, trouble, bytes_under_way } =
                *lock(&self.place(dossier, key).latest);
            let is_confirmed =
                confirmed_at.is_some_and(|it| it.elapsed().as_secs() < VISIT_BELIEVED_S.into());
            AtHub {
                hub,
                is_confirmed,
                trouble,
                bytes_under_way,
                saved: self.saved_at(dossier, key),
            }
        };
        hubs.into_iter().filter(|_| has_colleagues).map(describe).collect()
    }

    /// Has this laptop's uploads of a file withdrawn from the hubs, once its own copy has been destroyed.
    pub async fn withdraw_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<(), Error> {
        let (peer, exhibit) = (self.clone(), attachment.id());
        on_disk(move || {
            for sharer in peer.predecessors(dossier).into_iter().chain([dossier]) {
                let (tag, hubs) = (Tag::of(sharer, exhibit), peer.visited_hubs(sharer));
                for hub in hubs.iter().filter_map(Hub::key) {
                    peer.revise_saved(sharer, Key(hub), |it| {
                        it.left.remove(&tag.0);
                        it.destroyed.insert(tag.0);
                    })?;
                }
                if !hubs.is_empty() {
                    peer.add_call_errand(sharer)?;
                }
            }
            Ok(())
        })
        .await
    }

    pub(super) fn place(&self, dossier: OpId, hub: Key) -> Arc<Place> {
        lock(&self.0.transfers.lockers.places).entry((dossier, hub)).or_default().clone()
    }

    pub(super) fn saved_at(&self, dossier: OpId, hub: Key) -> Arc<Saved> {
        let read =
            || self.records(dossier).read(record::AT_HUB.of(&hub.to_string())).ok().flatten();
        lock(&self.place(dossier, hub).saved)
            .get_or_insert_with(|| Arc::new(read().unwrap_or_default()))
            .clone()
    }

    /// The change holds for this run even if it cannot be saved.
    pub(super) fn revise_saved<T>(
        &self,
        dossier: OpId,
        hub: Key,
        revise: impl FnOnce(&mut Saved) -> T,
    ) -> Result<T, tideline_store::Error> {
        let _turn = lock(&self.0.transfers.lockers.saving);
        let before = self.saved_at(dossier, hub);
        let mut saved = Saved::clone(&before);
        let outcome = revise(&mut saved);
        if saved != *before {
            let saved = lock(&self.place(dossier, hub).saved).insert(Arc::new(saved)).clone();
            self.records(dossier).write(record::AT_HUB.of(&hub.to_string()), &*saved)?;
        }
        Ok(outcome)
    }
}
