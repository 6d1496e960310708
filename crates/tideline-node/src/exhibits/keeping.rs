//! Fetching every exhibit of the dossiers that the user wants whole for use offline.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::seq::SliceRandom;
use tideline_core::{Digest, Exhibit, Key, OpId};
use tideline_store::record;
use tokio::time::Instant;

use super::{
    blob::{blob_id, on_disk},
    hubs::HubSearch,
};
use crate::{Error, Peer, limits};

/// A dossier's exhibits, as they were when it had so many operations. Listing them again would load
/// a dossier that is closed.
struct Listing {
    operations: u32,
    /// Each with whoever attached it.
    exhibits: Vec<(Exhibit, Key)>,
}

/// A tour of the members who are not connected, in search of exhibits that the connected lack.
#[derive(Default)]
struct Canvass {
    sought: BTreeSet<Digest>,
    /// The last are asked first.
    unasked: Vec<Key>,
    last_asked: Option<Instant>,
    /// What was missing when the hubs were last asked, when that was, and how long they are then left alone.
    at_hubs: Option<(BTreeSet<Digest>, Instant, Duration)>,
}

impl Canvass {
    /// Whether to ask the hubs in this round. A name comes before its file is left, so they are asked again, but ever less often.
    fn asks_hubs(&mut self, missing: &[&(Exhibit, Key)]) -> bool {
        let sought = BTreeSet::from_iter(missing.iter().map(|(exhibit, _)| exhibit.id));
        let pause = match self.at_hubs.as_ref().filter(|it| sought == it.0) {
            Some((_, at, pause)) if at.elapsed() < *pause => return false,
            Some((.., pause)) => limits::LOCKER_LONGEST_PAUSE.min(2 * *pause),
            None => limits::HOLDER_PATIENCE,
        };
        self.at_hubs = Some((sought, Instant::now(), pause));
        true
    }

    /// Whom to dial in this round. Those who attached what is `missing` come first, and by themselves.
    fn next_batch(&mut self, missing: &[&(Exhibit, Key)], unconnected: Vec<Key>) -> Vec<Key> {
        let sought = BTreeSet::from_iter(missing.iter().map(|(exhibit, _)| exhibit.id));
        let attachers = BTreeSet::from_iter(missing.iter().map(|(_, attacher)| attacher));
        let has_rested =
            self.last_asked.is_none_or(|it| it.elapsed() > limits::EXHIBIT_CANVASS_PAUSE);
        if has_rested || !sought.is_subset(&self.sought) {
            (self.sought, self.unasked) = (sought, unconnected);
            self.unasked.shuffle(&mut rand::rng());
            self.unasked.sort_by_key(|key| attachers.contains(key));
        }
        if !self.unasked.is_empty() {
            self.last_asked = Some(Instant::now());
        }
        let first_attacher = self.unasked.iter().position(|key| attachers.contains(key));
        let rest = self.unasked.len().saturating_sub(limits::HOLDER_BATCH);
        self.unasked.split_off(rest.max(first_attacher.unwrap_or(0)))
    }
}

impl Peer {
    /// Whether every exhibit of a dossier is fetched as soon as a holder is at hand.
    pub fn keeps_exhibits(&self, dossier: OpId) -> bool {
        self.records(dossier).contains(record::KEEPS_EXHIBITS).unwrap_or(false)
    }

    /// Changes that.
    pub async fn set_keeps_exhibits(&self, dossier: OpId, keeps: bool) -> Result<(), Error> {
        let records = self.records(dossier);
        on_disk(move || match keeps {
            true => records.put(record::KEEPS_EXHIBITS, &[]),
            false => records.remove(record::KEEPS_EXHIBITS),
        })
        .await?;
        self.0.transfers.keeping_changed.notify_one();
        Ok(())
    }
}

/// Runs until the peer shuts down. It fetches few exhibits at a time, which leaves room for the user's.
pub(crate) async fn keep_exhibits(peer: Peer) {
    let (mut listings, mut canvasses) = (BTreeMap::new(), BTreeMap::new());
    while !peer.state().is_shutting_down {
        for dossier in peer.dossiers().into_iter().filter(|&id| peer.keeps_exhibits(id)) {
            let canvass = canvasses.entry(dossier).or_default();
            if let Err(error) = fetch_missing(&peer, dossier, &mut listings, canvass).await {
                tracing::debug!(%dossier, %error, "its exhibits could not be kept");
            }
        }
        tokio::select! {
            _ = tideline_net::beat(limits::EXHIBIT_ROUND_BEATS) => {}
            () = peer.0.transfers.keeping_changed.notified() => {}
        }
    }
}

async fn fetch_missing(
    peer: &Peer,
    dossier: OpId,
    listings: &mut BTreeMap<OpId, Listing>,
    canvass: &mut Canvass,
) -> Result<(), Error> {
    let operations = peer.state().summary(dossier).map_or(0, |summary| summary.operations);
    if listings.get(&dossier).is_none_or(|listing| listing.operations != operations) {
        let copy = peer.with(dossier, |open| open.dossier().clone()).await?;
        let list = move || {
            let listed = copy.now().exhibits().into_iter().filter(|it| !it.is_deleted);
            let with_attacher = |exhibit: Exhibit| {
                let attacher = copy.graph().author(exhibit.attached);
                (exhibit, attacher)
            };
            Ok(Vec::from_iter(listed.map(with_attacher)))
        };
        let mut exhibits = on_disk(list).await?;
        exhibits.sort_by_key(|(exhibit, _)| exhibit.attachment.size_bytes);
        listings.insert(dossier, Listing { operations, exhibits });
    }
    let mut missing = lacking(peer, dossier, listings[&dossier].exhibits.iter().collect()).await?;
    if !missing.is_empty() {
        fetch_at_hand(peer, dossier, &missing, &[]).await?;
        missing = lacking(peer, dossier, missing).await?;
    }
    if missing.is_empty() || !peer.is_roaming() {
        return Ok(());
    }
    if canvass.asks_hubs(&missing) {
        let (mut hubs, exhibits) =
            (HubSearch::new(peer, dossier), missing.iter().map(|it| it.0.clone()));
        let unkept = async {
            while peer.keeps_exhibits(dossier) {
                tideline_net::beat(1).await;
            }
        };
        let rest = tokio::select! {
            rest = hubs.fetch(exhibits.collect(), limits::HOLDER_PATIENCE) => rest?,
            () = unkept => return Ok(()),
        };
        // By the third time, they are not just on their way.
        if canvass.at_hubs.as_ref().is_some_and(|it| it.2 == 4 * limits::HOLDER_PATIENCE) {
            hubs.give_up(&rest).await;
        }
        missing = lacking(peer, dossier, missing).await?;
    }
    match &canvass.next_batch(&missing, peer.colleagues_at_hand(dossier, &[]).1)[..] {
        [] => Ok(()),
        batch => fetch_at_hand(peer, dossier, &missing, batch).await,
    }
}

/// Those of some exhibits that are not here.
async fn lacking<'a>(
    peer: &Peer,
    dossier: OpId,
    exhibits: Vec<&'a (Exhibit, Key)>,
) -> Result<Vec<&'a (Exhibit, Key)>, Error> {
    let (mut exhibits, own) = (exhibits, peer.clone());
    if exhibits.len() > limits::FEW_BLOBS {
        let stock = on_disk(move || Ok(own.stock(dossier))).await?;
        exhibits.retain(|it| !stock.whole.contains(&blob_id(&it.0.attachment)));
    }
    let found =
        peer.availability(dossier, exhibits.iter().map(|it| it.0.attachment).collect()).await?;
    Ok(exhibits.into_iter().zip(found).filter(|it| !it.1.is_here()).map(|it| it.0).collect())
}

/// Fetches whatever is held by a member who is connected, or by one of some `others`, who are dialled.
async fn fetch_at_hand(
    peer: &Peer,
    dossier: OpId,
    missing: &[&(Exhibit, Key)],
    others: &[Key],
) -> Result<(), Error> {
    let exhibits = missing.iter().map(|(exhibit, _)| exhibit.clone()).collect();
    peer.fetch_at_hand(dossier, exhibits, others, || peer.keeps_exhibits(dossier)).await.map(drop)
}
