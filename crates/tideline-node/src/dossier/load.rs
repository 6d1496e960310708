//! Reading a dossier from its log and records, and judging what was found.

use std::{cell::RefCell, collections::BTreeMap, time::Instant};

use tideline_core::{Dossier, OpId, codec::Reader};
use tideline_store::{Provenance, Records, record};
use tideline_sync::{EarlierCopies, Inventory, Loader, Replica};
use tokio::sync::broadcast;

use super::{
    awaited::Awaited, damage::DamageRecords, disk::LogDisk, footing::Heeded, mailboxes::Mailboxes,
    notices::NoticeRecords, open::OpenDossier, sending::Sender, set_aside::SetAsideWork,
    short_backup::ShortBackup,
};
use crate::{Error, Peer, limits};

impl OpenDossier {
    /// Reads a dossier's log. If it has none, this is the start of a first copy.
    pub(crate) fn load(peer: Peer, id: OpId) -> Result<Self, Error> {
        let start = Instant::now();
        peer.home().finish_discarding(&id.0)?;
        let mut log = peer.home().log(&id.0)?;
        let records = peer.home().dossier_records(&id.0);
        let lost_facts = super::facts::review(&records)?;
        let mut read = |mut loader: Loader| {
            let damage = log.load(|position, block| loader.block(position, block));
            damage.map(|damage| (loader, damage))
        };
        let (mut loader, mut damage) = read(super::snapshot_file::loader(&peer, id, &records))?;
        if loader.is_misled() {
            drop(loader);
            (loader, damage) = read(Loader::new(id))?;
        }
        let snapshot_covers = loader.restored();
        let mut damage_records = DamageRecords::read(records.clone(), &log, damage, &mut loader)?;
        let (mut set_aside, manifest) = SetAsideWork::open(peer.home().clone(), id);
        loader.set_manifest(manifest);
        // A record that has vanished must not make half a copy whole, so the inventory and a mark beside the log say it too.
        let is_half_copy = records.contains(record::HALF_COPY)?;
        let is_whole_by_records =
            !records.contains(record::INCOMPLETE)? && !damage_records.inventory().is_incomplete();
        let is_complete = is_whole_by_records && (is_half_copy || !peer.home().is_partial(&id.0));
        let disk = LogDisk::new(log, peer.key());
        let mut replica =
            Replica::new(peer.signer().clone(), loader, disk, is_complete, peer.now());
        let was_listening = replica.must_listen();
        replica.share_notice_budget(peer.0.notice_budget.clone());
        replica.mind(EarlierCopies {
            has_had_other_home: peer.home().is_recovered() || peer.home().is_copy(),
            in_this_home_ms: peer.home().taken_over_at_ms().map(|it| (it, crate::unix_millis())),
            is_inventoried: is_complete && !damage_records.inventory().is_empty()
                || earlier_inventory(&records).is_some_and(|it| !it.is_empty()),
        });
        replica.limit_showings(super::showings::read(&records));
        // Half a copy is told of every removal before it is complete, just as an empty disk is.
        if is_complete && damage_records.may_have_lost_removals() {
            replica.note_lost_removals(peer.now());
        }
        damage_records.proofs.recall(&mut replica, peer.now());
        let notice_records = NoticeRecords::read(
            records.clone(),
            &peer.0.seed,
            &mut replica,
            &damage_records,
            is_complete,
            peer.now(),
        )?;
        // What looks like damage may be blocks that build on work which is set aside.
        if !set_aside.is_manifest_current()
            || replica.is_damaged()
            || replica.needs_set_aside_work()
        {
            set_aside.bring_back(&mut replica, peer.now())?;
            damage_records.proofs.recall(&mut replica, peer.now());
            notice_records.recall(&mut replica, peer.now());
        }
        if lost_facts.stranded_work {
            replica.note_unlisted_loss();
        }
        let provenance = records.provenance();
        // A log that has lost its anchor or its latest inventory may have lost a notice with them.
        let was_anchored = peer.home().was_anchored(&id.0);
        let is_bare =
            was_anchored && (provenance == Provenance::Unknown || damage_records.was_set_back());
        let has_only_its_mark = is_whole_by_records && !is_complete;
        if provenance == Provenance::Copied
            || is_bare && (replica.is_complete() || has_only_its_mark)
        {
            super::mailboxes::doubt_all_visits(&records);
            replica.note_restored(peer.now());
        }
        replica.recall_quotas(&records.get(record::QUOTAS).ok().flatten().unwrap_or_default());
        replica.set_wall_clock(crate::peer::unix_seconds());
        if is_complete && !replica.is_complete() {
            records.put(record::INCOMPLETE, &damage_records.inventory().encode())?;
        } else if !is_complete && is_complete_again(&records, replica.dossier()) {
            replica.complete_from_source(peer.now());
        }
        if let Some(damage) = replica.damage() {
            let symptom = damage_records.symptom();
            tracing::warn!(%id, symptom, ?damage, "a dossier's file is damaged");
        }
        let mut open = Self {
            peer,
            was_damaged: replica.is_damaged(),
            survey_covers: replica.dossier().surveyed_operations(),
            replica,
            send_queues: BTreeMap::new(),
            sender: Sender::default(),
            events: broadcast::Sender::new(limits::EVENTS),
            snapshot_covers,
            has_spent_pages: false,
            last_snapshot: Instant::now(),
            snapshot_writer: None,
            notice_records,
            signed_at_s: 0,
            room_review: None,
            // The anchor of an earlier version names no inventory.
            is_anchor_due: provenance != Provenance::Original || records.anchored_serial() == 0,
            // Until a copy has its own, each crash would have it taken for a restored one again.
            urgent_anchor: (!was_anchored || provenance == Provenance::Copied).then_some(0),
            damage_records,
            set_aside,
            mailboxes: Mailboxes::default(),
            unsettled_hubs: super::gaps::UnsettledHubs::read(&records),
            matched: super::matched::read(&records),
            synced_at_s: super::last_synced::read(&records),
            awaited: Awaited::read(&records),
            inheritance: None,
            own_bars: Default::default(),
            heeded: Heeded::default(),
            ledger_facts: RefCell::default(),
            may_owe_endorsement: true,
            is_half_copy,
            short_backup: ShortBackup::read(&records)?,
        };
        open.damage_records.follow(&mut open.replica, true, open.peer.now());
        open.damage_records.catch_up(&mut open.replica);
        if open.replica.sendable().is_some() {
            // What may be sent is settled before anything more is signed.
            open.damage_records.save_inventory(&mut open.replica);
        }
        open.review_bars();
        if snapshot_covers > 0 {
            open.note_added(open.dossier().graph().end().0.saturating_sub(snapshot_covers));
        }
        if lost_facts.awaited_work && open.await_unnamed().is_ok() {
            // What is left only has the next load begin that wait again.
            _ = super::facts::clear_awaited(&open.records(), &mut open.unsettled_hubs);
        }
        open.save_awaited();
        open.note_synced(|_| false);
        open.begin_matched(was_listening);
        open.heed_waiting_notices();
        open.peer.take_stock_of_blobs(id);
        tracing::debug!(%id, snapshot_covers, took = ?start.elapsed(), "a dossier was loaded");
        Ok(open)
    }
}

/// Whether a copy that had to begin again holds all that it did, as when its log has been put back.
fn is_complete_again(records: &Records, dossier: &Dossier) -> bool {
    earlier_inventory(records).is_some_and(|it| it.is_held_by(dossier.graph()))
}

/// The inventory that a copy had when it had to begin again.
fn earlier_inventory(records: &Records) -> Option<Inventory> {
    Inventory::decode(&mut Reader::new(&records.get(record::INCOMPLETE).ok()??)).ok()
}
