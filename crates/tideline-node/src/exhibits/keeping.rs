//! Fetching every exhibit of the dossiers that the user wants whole for use offline.

use std::collections::BTreeMap;

use tideline_core::{Exhibit, OpId};
use tideline_store::Durability;
use tokio::time::timeout;

use super::{blob::on_disk, fetching::Effort};
use crate::{Error, Peer, limits};

const RECORD: &str = "keeps-exhibits";

/// A dossier's exhibits, as they were when it had so many operations. Listing them again would load
/// a dossier that is closed.
struct Listing {
    operations: u32,
    exhibits: Vec<Exhibit>,
}

impl Peer {
    /// Whether every exhibit of a dossier is fetched as soon as a holder is at hand.
    pub fn keeps_exhibits(&self, dossier: OpId) -> bool {
        self.records(dossier).contains(RECORD).unwrap_or(false)
    }

    /// Changes that.
    pub async fn set_keeps_exhibits(&self, dossier: OpId, keeps: bool) -> Result<(), Error> {
        let records = self.records(dossier);
        on_disk(move || match keeps {
            true => records.put(RECORD, &[], Durability::Durable),
            false => records.remove(RECORD),
        })
        .await?;
        self.0.transfers.keeping_changed.notify_one();
        Ok(())
    }
}

/// Runs until the peer shuts down. It fetches one exhibit at a time, which leaves room for the user's.
pub(crate) async fn keep_exhibits(peer: Peer) {
    let mut listings = BTreeMap::new();
    while !peer.state().is_shutting_down {
        for dossier in peer.dossiers().into_iter().filter(|&id| peer.keeps_exhibits(id)) {
            if let Err(error) = fetch_missing(&peer, dossier, &mut listings).await {
                tracing::debug!(%dossier, %error, "its exhibits could not be kept");
            }
        }
        _ = timeout(limits::EXHIBIT_ROUND, peer.0.transfers.keeping_changed.notified()).await;
    }
}

async fn fetch_missing(
    peer: &Peer,
    dossier: OpId,
    listings: &mut BTreeMap<OpId, Listing>,
) -> Result<(), Error> {
    let operations = peer.state().summary(dossier).map_or(0, |summary| summary.operations);
    if listings.get(&dossier).is_none_or(|listing| listing.operations != operations) {
        let copy = peer.with(dossier, |open| open.dossier().clone()).await?;
        let mut exhibits = on_disk(move || Ok(copy.now().exhibits())).await?;
        exhibits.retain(|exhibit| !exhibit.is_deleted);
        exhibits.sort_by_key(|exhibit| exhibit.attachment.size_bytes);
        listings.insert(dossier, Listing { operations, exhibits });
    }
    let exhibits = &listings[&dossier].exhibits;
    let attachments = Vec::from_iter(exhibits.iter().map(|exhibit| exhibit.attachment));
    if peer.availability(dossier, attachments.clone()).await?.iter().all(|it| it.is_here()) {
        return Ok(());
    }
    peer.survey_holders(dossier, &attachments).await;
    let connected = peer.connected();
    for (exhibit, found) in exhibits.iter().zip(peer.availability(dossier, attachments).await?) {
        let is_at_hand = found.holders.iter().any(|holder| connected.contains(holder));
        if !found.is_here() && is_at_hand && peer.keeps_exhibits(dossier) {
            match peer.fetch_with(Effort::Nearby, dossier, exhibit).await {
                Ok(()) | Err(Error::NoHolder) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}
