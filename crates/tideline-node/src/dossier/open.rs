//! An open dossier, as its callers see it.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Instant,
};

use tideline_core::{
    Author, Dossier, Inheritance, Key, Notice, OpId, Pack, Refusal, Update,
    codec::Reader,
    graph::{Cut, Name},
};
use tideline_store::{Durability, Provenance, Records};
use tideline_sync::{
    Damage, EarlierCopies, Flaw, Inventory, Loader, Millis, Progress, QuotaUse, Replica,
};
use tokio::sync::broadcast;

use super::{
    awaited::Awaited,
    damage::DamageRecords,
    disk::LogDisk,
    footing::Heeded,
    ledger_facts::LedgerFacts,
    mailboxes::Mailboxes,
    notices::NoticeRecords,
    sending::Sender,
    set_aside::{SNAPSHOT, SetAsideWork},
    short_backup::ShortBackup,
};
use crate::{Error, Peer, Summary, UnsettledMove, limits, network::send_queues::SendQueues};

/// A record that exists from before a dossier's first block is stored until its last is. If a
/// complete copy has lost its first block and must begin again, it holds the inventory of that copy.
const INCOMPLETE: &str = "incomplete";

/// A record that exists from when half a first copy is accepted until the rest is known to have come.
/// It holds the names of that half's [tips](OpenDossier::tips_of_half_copy).
const HALF_COPY: &str = "half-copy";

const QUOTAS: &str = "quotas";

/// Something that happened to a dossier.
#[derive(Clone, Debug)]
pub enum Event {
    /// Operations are durable and decided.
    Updated(Arc<Update>),
    /// The [`Report`] may have changed.
    Sync,
    /// A connected member says where their cursor is.
    Presence {
        /// Who.
        from: Key,
        /// What their editor sent.
        bytes: Vec<u8>,
    },
}

/// What is saved, who else holds it, and why anything is stuck.
#[derive(Clone, Debug)]
pub struct Report {
    /// Whether the first copy is complete.
    pub complete: bool,
    /// How many operations are held, and not applied, for want of an ancestor.
    pub held: usize,
    /// How many excluded operations are set aside on the disk, and are not in the graph.
    pub set_aside: usize,
    /// What the disk has lost, until it is back or the loss is accepted.
    pub damage: Option<Damage>,
    /// Who looks like a member, and is sent nothing new because the disk lost a removal.
    pub barred: Vec<Key>,
    /// What the user has agreed to show to removed trustees.
    pub showings: tideline_sync::Showings,
    /// Whether the copy is restored, and sends nothing until it has heard two members or a hub.
    pub must_listen: bool,
    /// Once it has heard one: the others who could speak.
    pub unheard_witnesses: Vec<Key>,
    /// The trustees for whom the user's votes wait, because the copy is restored.
    pub unheard_trustees: Vec<Key>,
    /// Whether the last write found the disk full.
    pub disk_full: bool,
    /// The accounts that have used more than half of their daily quota here.
    pub heavy_quota_uses: Vec<QuotaUse>,
    /// Whether the user has written more than colleagues take at once, and some is still only here.
    pub is_own_work_waiting: bool,
    /// Each connected peer.
    pub peers: Vec<Progress>,
}

/// A dossier in memory. It lives on a thread of its own, and is reached by [`Peer::with`].
pub struct OpenDossier {
    pub(crate) peer: Peer,
    pub(crate) replica: Replica<LogDisk>,
    pub(crate) send_queues: BTreeMap<Key, SendQueues>,
    pub(crate) sender: Sender,
    pub(crate) events: broadcast::Sender<Event>,
    /// How many operations the saved snapshot holds.
    snapshot_covers: u32,
    /// When it was begun, or loaded.
    last_snapshot: Instant,
    /// The thread that is writing that snapshot, or that last did.
    snapshot_writer: Option<JoinHandle<()>>,
    pub(crate) damage_records: DamageRecords,
    pub(crate) set_aside: SetAsideWork,
    pub(super) mailboxes: Mailboxes,
    pub(super) awaited: Awaited,
    pub(super) inheritance: Option<Inheritance>,
    /// Whom the dossier itself barred at the last review.
    pub(super) own_bars: tideline_core::OwnBars,
    pub(super) heeded: Heeded,
    pub(super) ledger_facts: RefCell<Option<LedgerFacts>>,
    /// Whether it was damaged when its summary was last made.
    was_damaged: bool,
    /// Whether permissions have changed since it was last asked if a second endorsement is due.
    may_owe_endorsement: bool,
    is_half_copy: bool,
    pub(super) short_backup: Option<ShortBackup>,
    pub(super) notice_records: NoticeRecords,
    /// When the user last signed anything in it, by this computer's clock.
    signed_at_s: u32,
    /// Whether something has happened since the records were anchored that a backup must not undo
    /// unnoticed.
    is_anchor_due: bool,
    /// When they are to be anchored whatever else happens, since they never were or the last try failed.
    urgent_anchor: Option<Millis>,
    /// While the disk is full: when it is next to be tried.
    pub(super) room_review: Option<Millis>,
}

impl OpenDossier {
    /// Reads a dossier's log. If it has none, this is the start of a first copy.
    pub(crate) fn load(peer: Peer, id: OpId) -> Result<Self, Error> {
        let start = Instant::now();
        let mut log = peer.home().log(&id.0)?;
        let records = peer.home().dossier_records(&id.0);
        let mut read = |mut loader: Loader| {
            let damage = log.load(|position, block| loader.block(position, block));
            damage.map(|damage| (loader, damage))
        };
        let snapshot = records.get(SNAPSHOT).ok().flatten().unwrap_or_default();
        let loader = Loader::from_snapshot(id, snapshot);
        let (mut loader, mut damage) = read(loader)?;
        if loader.is_misled() {
            drop(loader);
            (loader, damage) = read(Loader::new(id))?;
        }
        let snapshot_covers = loader.restored();
        let damage_records = DamageRecords::read(records.clone(), &log, damage, &mut loader)?;
        let (mut set_aside, manifest) = SetAsideWork::open(peer.home().clone(), id);
        loader.set_manifest(manifest);
        // A record that has vanished must not make half a copy whole, so the inventory and a mark beside the log say it too.
        let is_half_copy = records.contains(HALF_COPY)?;
        let is_whole_by_records =
            !records.contains(INCOMPLETE)? && !damage_records.inventory().is_incomplete();
        let is_complete = is_whole_by_records && (is_half_copy || !peer.home().is_partial(&id.0));
        let mut replica =
            Replica::new(peer.signer().clone(), loader, LogDisk::new(log), is_complete, peer.now());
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
            notice_records.recall(&mut replica, peer.now());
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
        replica.recall_quotas(&records.get(QUOTAS).ok().flatten().unwrap_or_default());
        replica.set_wall_clock(crate::peer::unix_seconds());
        if is_complete && !replica.is_complete() {
            records.put(INCOMPLETE, &damage_records.inventory().encode(), Durability::Durable)?;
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
            replica,
            send_queues: BTreeMap::new(),
            sender: Sender::default(),
            events: broadcast::Sender::new(limits::EVENTS),
            snapshot_covers,
            last_snapshot: Instant::now(),
            snapshot_writer: None,
            notice_records,
            signed_at_s: 0,
            room_review: None,
            // The anchor of an earlier version names no inventory.
            is_anchor_due: provenance != Provenance::Original || records.anchored_serial() == 0,
            urgent_anchor: (!was_anchored).then_some(0),
            damage_records,
            set_aside,
            mailboxes: Mailboxes::default(),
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
        open.save_awaited();
        open.peer.take_stock_of_blobs(id);
        tracing::debug!(%id, snapshot_covers, took = ?start.elapsed(), "a dossier was loaded");
        Ok(open)
    }

    /// What is stored and decided.
    pub fn dossier(&self) -> &Dossier {
        self.replica.dossier()
    }

    /// Signs operations as the user. When this returns they are durable, decided and on their way.
    pub fn sign<T>(
        &mut self,
        write: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<T, Error> {
        self.keep_notices();
        if self.notice_records.is_at_risk() {
            return Err(Error::UnsavedRemoval);
        }
        // One that could not be recorded earlier must still go ahead of the user's next words.
        self.record_bars();
        let permissions_before = self.dossier().graph().ledger().len();
        let now_s = crate::peer::unix_seconds();
        let pause_s = now_s.abs_diff(std::mem::replace(&mut self.signed_at_s, now_s));
        let signed = self.replica.sign(now_s, self.peer.now(), |author| {
            if pause_s >= limits::SALTING_PAUSE_S {
                author.salt_next_edit();
            }
            write(author)
        });
        self.publish();
        let has_permissions = self.dossier().graph().ledger().len() > permissions_before;
        if has_permissions {
            self.renew_anchor();
        }
        self.peer.note_signed(self.dossier().id());
        self.peer.post_soon(self.dossier().id());
        let ledger = self.dossier().graph().ledger();
        // A grant cannot be posted ahead of the work that it follows.
        if has_permissions
            && ledger.entries().skip(permissions_before).any(|it| !ledger.is_grant(it))
        {
            self.peer.post_urgently(self.dossier().id());
        }
        Ok(signed?)
    }

    /// Takes a pack from a bundle. Says whether it was applied, rather than held for want of an
    /// ancestor.
    pub fn import(&mut self, pack: &[u8]) -> Result<bool, Error> {
        let applied = self.replica.import(pack, self.peer.now());
        self.publish();
        self.peer.post_soon(self.dossier().id());
        if applied? {
            return Ok(true);
        }
        // Unlike a partner, a bundle cannot be asked for the ancestors that are set aside here.
        self.bring_back()?;
        Ok(self.replica.held() == 0)
    }

    /// Takes a bundle's notices, which come before its packs. Says whether their signatures were good.
    pub fn import_notices(&mut self, notices: Vec<Notice>) -> bool {
        let are_genuine = self.replica.import_notices(notices, self.peer.now());
        self.publish();
        self.keep_notices();
        are_genuine
    }

    /// Declares the first copy complete, because a whole bundle has been imported.
    ///
    /// It fails unless the disk says so too.
    pub fn complete_by_bundle(&mut self) -> Result<(), Error> {
        let is_news = !self.is_complete()
            || self.records().contains(INCOMPLETE)?
            || self.damage_records.inventory().is_incomplete();
        self.replica.complete_from_source(self.peer.now());
        self.publish();
        if is_news && self.is_complete() {
            self.damage_records.save_inventory_now(&mut self.replica)?;
            self.forget_incompleteness()?;
        }
        Ok(())
    }

    /// Whether the user works with half a first copy, whose rest is not known to have come.
    pub fn is_half_copy(&self) -> bool {
        self.is_half_copy
    }

    /// The last of colleagues' operations that half a copy held when it was accepted. If that is not
    /// on record, the last that it holds now.
    pub fn tips_of_half_copy(&self) -> Vec<Name> {
        let bytes = self.records().get(HALF_COPY).ok().flatten().unwrap_or_default();
        let mut from = Reader::new(&bytes);
        let recorded = Vec::from_iter(std::iter::from_fn(|| Name::decode(&mut from).ok()));
        if recorded.is_empty() { self.tips_of_colleagues() } else { recorded }
    }

    pub(super) fn tips_of_colleagues(&self) -> Vec<Name> {
        let (graph, me) = (self.dossier().graph(), self.peer.key());
        let tips = graph.whole().tips(graph).into_iter().filter(|&tip| graph.author(tip) != me);
        tips.map(|tip| graph.name(tip)).collect()
    }

    /// Notes that this copy holds all that some complete one does.
    pub fn note_rest_of_copy(&mut self) {
        let unmarked = self.peer.home().set_partial(&self.dossier().id().0, false);
        self.is_half_copy &= unmarked.and_then(|()| self.records().remove(HALF_COPY)).is_err();
    }

    /// Declares the first copy complete, on the host's word that it lacks nothing that its owner signed.
    pub fn complete(&mut self) {
        self.replica.complete();
        self.publish();
    }

    /// Stops waiting for the rest of a first copy, so that the user can sign with what is here.
    pub fn accept_half_copy(&mut self) -> Result<(), Error> {
        self.records().mark(HALF_COPY, HALF_COPY)?;
        self.is_half_copy = true;
        let mut tips = Vec::new();
        self.tips_of_colleagues().iter().for_each(|it| it.encode(&mut tips));
        // Without them, more is asked of a bundle.
        _ = self.records().put(HALF_COPY, &tips, Durability::Durable);
        // The disk must say that this copy listens first before it stops saying that it is a part.
        self.replica.note_restored(self.peer.now());
        self.damage_records.save_inventory_now(&mut self.replica)?;
        self.replica.accept_half_copy(self.peer.now());
        self.publish();
        self.peer.post_soon(self.dossier().id());
        self.damage_records.save_inventory_now(&mut self.replica)?;
        Ok(self.forget_incompleteness()?)
    }

    /// Notes that the user vouches for `peer`, so that a restored copy need hear nobody else.
    pub fn rely_on(&mut self, peer: Key) {
        self.replica.rely_on(peer);
    }

    /// The same for a `peer` who was asked for the first copy, and so may have been heard already.
    pub fn rely_on_source(&mut self, peer: Key) {
        self.replica.rely_on_source(peer, self.peer.now());
        self.publish();
    }

    /// Whether the first copy is complete.
    pub fn is_complete(&self) -> bool {
        self.replica.is_complete()
    }

    /// What keeps this copy from being whole and sound, if anything does.
    pub fn flaw(&self) -> Option<Flaw> {
        self.replica.flaw()
    }

    /// What the disk has lost, until it is back or the loss is accepted.
    pub fn damage(&self) -> Option<Damage> {
        self.replica.damage()
    }

    /// Whether the disk has lost anyone's removal, even if that loss has been accepted.
    pub fn has_lost_removals(&self) -> bool {
        !self.replica.lost_removals().is_empty()
    }

    /// How many operations are still on the disk but were given up with an accepted loss.
    pub fn given_up(&self) -> usize {
        self.replica.given_up()
    }

    /// The packs of the intact blocks that follow a lost one, and so cannot be applied.
    pub fn stranded_packs(&self) -> Vec<Pack> {
        self.replica.stranded_packs().cloned().collect()
    }

    /// All that colleagues may be given, while a removal is missing that they could not be told of.
    pub fn shareable(&mut self) -> Result<Option<Cut>, UnsettledMove> {
        match self.inheritance().is_some_and(|it| it.sends_nothing()) {
            true => Err(UnsettledMove),
            false => Ok(self.replica.shareable()),
        }
    }

    /// Stops waiting for what the disk has lost. Whoever is barred stays so, unless told to `readmit`.
    pub fn accept_loss(&mut self, readmit: bool) -> Result<(), Error> {
        let accepted = self.damage_records.accept_loss(&mut self.replica, readmit, self.peer.now());
        self.notice_records.outdate(self.peer.now());
        self.keep_notices();
        self.peer.post_soon(self.dossier().id());
        self.set_aside.handle_update(true, self.peer.now());
        self.peer.set_summary(self.summary());
        self.tell_successors();
        _ = self.events.send(Event::Sync);
        Ok(accepted?)
    }

    /// The work of making a copy of the dossier that includes the excluded work which is set aside.
    /// Any thread can do it. It gives no copy if some of that work is lost, which
    /// [`OpenDossier::bring_back`] then puts on record.
    pub fn whole_copy(&self) -> impl FnOnce() -> Result<Option<Dossier>, Error> + Send + use<> {
        self.set_aside.whole_copy(&self.replica)
    }

    /// What is known of the excluded work that is set aside, without reading it.
    pub fn manifest(&self) -> &crate::Manifest {
        self.replica.manifest()
    }

    /// Loads the excluded work that is set aside, so that new operations can refer to it.
    pub fn bring_back(&mut self) -> Result<(), Error> {
        if self.replica.operations_set_aside() > 0 {
            self.set_aside.bring_back(&mut self.replica, self.peer.now())?;
            self.publish();
        }
        Ok(())
    }

    /// Whether the user has written more than colleagues take at once, and some is still only here.
    pub fn is_own_work_waiting(&self) -> bool {
        self.replica.is_own_work_waiting()
    }

    /// How things stand.
    pub fn report(&self) -> Report {
        let replica = &self.replica;
        Report {
            complete: replica.is_complete(),
            held: replica.held(),
            set_aside: replica.operations_set_aside(),
            damage: replica.damage(),
            barred: replica.barred(),
            showings: self.showings(),
            must_listen: replica.must_listen(),
            unheard_witnesses: replica.unheard_witnesses(),
            unheard_trustees: replica.unheard_trustees(),
            disk_full: replica.disk().is_full,
            heavy_quota_uses: replica.heavy_quota_uses().collect(),
            is_own_work_waiting: replica.is_own_work_waiting(),
            peers: replica.peers().filter_map(|peer| replica.progress(peer)).collect(),
        }
    }

    /// What each connected peer is known to hold.
    pub fn holdings(&self) -> impl Iterator<Item = (Key, &Cut)> {
        self.replica.holdings()
    }

    /// The small records that are kept beside the dossier's log.
    pub fn records(&self) -> Records {
        self.peer.home().dossier_records(&self.dossier().id().0)
    }

    /// Everything that happens from now on, with the changes to text. The dossier stays open for as
    /// long as anyone watches.
    pub fn watch(&mut self) -> broadcast::Receiver<Event> {
        self.replica.list_changes(true);
        self.events.subscribe()
    }

    /// Tells the connected members where the user's cursor is.
    pub fn share_presence(&mut self, bytes: &[u8]) {
        self.replica.share_presence(bytes);
    }

    pub(crate) fn summary(&self) -> Summary {
        let introduction = self.ledger_facts().introduction.clone();
        let mut summary = Summary::of(&self.replica, self.peer.key(), self.footing(), introduction);
        summary.moved_from = self.moved_from().or(summary.moved_from);
        summary.hubs_in_use = self.review_hubs_in_use(|_| false);
        if self.replica.is_damaged() {
            summary.hubs.extend(summary.hubs_in_use.recall(&self.dossier().now()));
            summary.hubs.truncate(crate::limits::HUBS);
        }
        // No file may follow the pointer of an admin who is barred.
        let pointer = self.dossier().now().sound_pointer();
        if pointer.is_some_and(|it| self.bars(self.dossier().graph().author(it.op))) {
            summary.moved_to = None;
        }
        // The user must still be able to name a dossier that has lost its name with its log.
        if summary.title.is_none() && (summary.damaged || self.given_up() > 0) {
            summary.title = Summary::last_title(self.peer.home(), summary.id);
        }
        summary
    }

    /// Passes on what the replica has to tell.
    pub(crate) fn publish(&mut self) {
        let (mut is_outdated, mut has_permissions) = (false, false);
        let (mut has_news, mut is_inventory_due) = (false, false);
        while let Some(event) = self.next_event() {
            has_news |= matches!(
                event,
                tideline_sync::Event::Updated(_) | tideline_sync::Event::NoticesChanged
            );
            let event = match event {
                tideline_sync::Event::Updated(update) => {
                    is_outdated |= update.permissions || update.catalogue;
                    has_permissions |= update.permissions;
                    self.set_aside.handle_update(update.permissions, self.peer.now());
                    Event::Updated(Arc::new(update))
                }
                tideline_sync::Event::Presence(from, bytes) => Event::Presence { from, bytes },
                tideline_sync::Event::NoticesChanged => {
                    self.notice_records.outdate(self.peer.now());
                    is_outdated = true;
                    Event::Sync
                }
                tideline_sync::Event::InventoryChanged => {
                    self.damage_records.outdate_inventory();
                    (is_outdated, has_news, is_inventory_due) = (true, true, true);
                    Event::Sync
                }
                tideline_sync::Event::SetAsideWanted(peer) => {
                    self.offer_set_aside(peer);
                    continue;
                }
                tideline_sync::Event::WorkLeftBehind(who) => {
                    super::left_behind::note(&self.records(), who);
                    Event::Sync
                }
                tideline_sync::Event::QuotasSpent => {
                    self.save_quotas();
                    continue;
                }
                tideline_sync::Event::CutOff(peer) => {
                    self.send_queues.get(&peer).inspect(|queues| queues.withdraw());
                    Event::Sync
                }
                tideline_sync::Event::Dismissed(peer) => {
                    self.send_queues.remove(&peer).inspect(SendQueues::close);
                    Event::Sync
                }
                tideline_sync::Event::Completed => {
                    self.damage_records.outdate_inventory();
                    (is_outdated, is_inventory_due) = (true, true);
                    if let Err(error) = self.forget_incompleteness() {
                        tracing::warn!(%error, "the next sync will have to confirm the first copy");
                    }
                    Event::Sync
                }
            };
            // It is no failure that nobody is watching.
            _ = self.events.send(event);
        }
        self.replica.list_changes(self.events.receiver_count() > 0);
        if self.is_half_copy && self.report().peers.iter().any(|it| it.is_in_sync) {
            self.note_rest_of_copy();
        }
        self.review_short_backup();
        if has_permissions || is_inventory_due {
            // The inventory must not list a notice that a crash could still lose.
            self.keep_notices();
        }
        if is_inventory_due {
            self.damage_records.save_inventory(&mut self.replica);
        }
        self.is_anchor_due |= has_permissions;
        self.damage_records.follow(&mut self.replica, has_permissions, self.peer.now());
        let is_damaged = self.replica.is_damaged();
        if std::mem::replace(&mut self.was_damaged, is_damaged) != is_damaged {
            is_outdated = true;
            // A loss among what is set aside changes the inventory, though the graph is the same.
            self.damage_records.outdate_inventory();
            self.damage_records.save_inventory(&mut self.replica);
            if is_damaged {
                self.mailboxes.note_damage();
                has_news = true;
            }
        }
        if is_outdated {
            self.review_bars();
            self.peer.set_summary(self.summary());
            self.note_hubs_in_use();
            self.tell_successors();
        }
        if has_news {
            self.peer.post_later(self.dossier().id());
        }
        if has_permissions && self.replica.needs_set_aside_work() {
            self.set_aside.bring_back_or_miss(&mut self.replica, self.peer.now());
            self.publish();
        }
    }

    /// The replica's next event. Once it has told all, the user's second endorsement of a charter is
    /// signed if it is due, so that it leaves with the answer to whatever brought the adoption.
    fn next_event(&mut self) -> Option<tideline_sync::Event> {
        let event = self.replica.poll_event().or_else(|| {
            self.endorse_adoption();
            self.replica.poll_event()
        })?;
        self.may_owe_endorsement |= match &event {
            tideline_sync::Event::Updated(update) => update.permissions,
            other => *other == tideline_sync::Event::Completed,
        };
        Some(event)
    }

    fn endorse_adoption(&mut self) {
        let is_held_up = self.replica.disk().is_full || self.replica.is_damaged();
        if !is_held_up && std::mem::take(&mut self.may_owe_endorsement) {
            let now = self.peer.now();
            if let Err(error) = self.replica.endorse_adoption(crate::peer::unix_seconds(), now) {
                tracing::warn!(%error, "the endorsement of a new charter could not be saved");
                self.may_owe_endorsement = self.replica.disk().is_full;
            }
        }
    }

    /// Makes sure that the access roster is the same after a crash.
    pub(crate) fn keep_notices(&mut self) {
        let now = self.peer.now();
        if self.notices_due().is_none_or(|due| now < due) {
            return;
        }
        self.notice_records.save(&mut self.replica, &mut self.damage_records, now);
        self.damage_records.follow(&mut self.replica, true, now);
    }

    /// When [`OpenDossier::keep_notices`] should next be called. A first copy that has not begun must
    /// leave nothing behind.
    pub(super) fn notices_due(&self) -> Option<Millis> {
        self.notice_records.due().filter(|_| !self.dossier().permissions().ledger.is_empty())
    }

    /// Makes sure that any backup taken until now is known for one if it is restored.
    fn renew_anchor(&mut self) {
        self.damage_records.take_new_removals();
        // The old anchor may be all that says that this copy is itself restored.
        self.damage_records.save_inventory(&mut self.replica);
        let (id, serial) = (self.dossier().id(), self.damage_records.serial());
        self.is_anchor_due = !self.is_complete()
            && self.peer.home().set_partial(&id.0, true).is_err()
            || !self.damage_records.is_listed(&self.replica)
            || self.peer.home().anchor(&id.0, serial).is_err();
        let retry = self.peer.now() + limits::ROOM_REVIEW.as_millis() as Millis;
        self.urgent_anchor = self.is_anchor_due.then_some(retry);
    }

    /// Has the anchor renewed, because of a removal that is in another dossier's records.
    pub(super) fn anchor_soon(&mut self) {
        (self.is_anchor_due, self.urgent_anchor) = (true, Some(0));
    }

    /// When [`OpenDossier::anchor_if_urgent`] should next be called. A log that has not begun has no anchor.
    pub(super) fn urgent_anchor_due(&self) -> Option<Millis> {
        self.urgent_anchor.filter(|_| self.dossier().graph().end().0 > 0)
    }

    /// Anchors the records if they never were, are a copy, or have outlived a change of permissions.
    pub(super) fn anchor_if_due(&mut self) {
        if self.is_anchor_due && self.is_complete() {
            self.renew_anchor();
        }
    }

    /// Anchors the records at once if the log has just begun, if a removal has just been heard of, even
    /// as a notice, or if it is time to try again.
    pub(super) fn anchor_if_urgent(&mut self) {
        if self.urgent_anchor_due().is_some_and(|due| due <= self.peer.now()) {
            self.renew_anchor();
        } else if self.damage_records.take_new_removals() {
            self.is_anchor_due = true;
            self.anchor_if_due();
        }
    }

    /// Loads the work that is set aside, and begins the sync afresh with a member who has lost it.
    fn offer_set_aside(&mut self, peer: Key) {
        let now = self.peer.now();
        match self.set_aside.bring_back_to_serve(&mut self.replica, now) {
            Ok(()) => self.replica.resync(peer, now),
            Err(error) => {
                tracing::warn!(%error, "work that a colleague has lost could not be read")
            }
        }
    }

    /// Saves the quotas. If that fails, a restart refills them sooner than it should.
    fn save_quotas(&self) {
        let quotas = self.replica.quotas_to_keep();
        if let Err(error) = self.records().put(QUOTAS, &quotas, Durability::Cache) {
            tracing::debug!(%error, "the quotas could not be saved");
        }
    }

    /// Saves what makes the next load and the next sync quicker. A failure costs only that.
    pub(crate) fn save_caches(&mut self) {
        self.set_aside.complete(&mut self.replica, &mut self.damage_records, self.peer.now());
        self.notice_records.check(self.peer.now());
        self.keep_notices();
        self.damage_records.save_inventory(&mut self.replica);
        self.anchor_if_due();
        self.save_quotas();
        self.await_snapshot();
        if self.snapshot_due(Instant::now()).is_some() {
            self.start_snapshot();
            self.await_snapshot();
        }
    }

    /// When a new snapshot is due, if the next load would have many operations to replay.
    pub(crate) fn snapshot_due(&self, last_used: Instant) -> Option<Instant> {
        let lag = self.dossier().graph().end().0 - self.snapshot_covers;
        let is_needed = lag >= limits::SNAPSHOT_LAG
            && self.is_complete()
            && !self.replica.is_ahead_of_log()
            && !self.set_aside.is_busy()
            && self.snapshot_writer.as_ref().is_none_or(JoinHandle::is_finished);
        let is_urgent = lag >= limits::LONGEST_SNAPSHOT_LAG;
        is_needed.then_some(
            if is_urgent { self.last_snapshot } else { last_used } + limits::SNAPSHOT_PAUSE,
        )
    }

    /// Has another thread make a snapshot and save it.
    pub(crate) fn start_snapshot(&mut self) {
        self.snapshot_covers = self.dossier().graph().end().0;
        self.last_snapshot = Instant::now();
        let (records, copy) = (self.records(), self.dossier().clone());
        self.snapshot_writer = Some(thread::spawn(move || {
            if let Err(error) = records.put(SNAPSHOT, &copy.snapshot(), Durability::Cache) {
                tracing::debug!(%error, "the next load will be slower");
            }
        }));
    }

    fn await_snapshot(&mut self) {
        // A writer that panicked has said so, and only a convenience is lost.
        _ = self.snapshot_writer.take().map(JoinHandle::join);
    }

    pub(crate) fn forget_incompleteness(&self) -> Result<(), tideline_store::Error> {
        self.peer.home().set_partial(&self.dossier().id().0, self.is_half_copy)?;
        self.records().remove(INCOMPLETE)
    }
}

/// Whether a copy that had to begin again holds all that it did, as when its log has been put back.
fn is_complete_again(records: &Records, dossier: &Dossier) -> bool {
    earlier_inventory(records).is_some_and(|it| it.is_held_by(dossier.graph()))
}

/// The inventory that a copy had when it had to begin again.
fn earlier_inventory(records: &Records) -> Option<Inventory> {
    Inventory::decode(&mut Reader::new(&records.get(INCOMPLETE).ok()??)).ok()
}
