//! An open dossier's knowledge of its mailboxes, and the part of a visit that runs on its thread.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use tideline_core::{Key, Op, Role, graph::Cut};
use tideline_mailbox::{
    Backlog, Bookmark, Finding, Forerunners, Inquiry, Mailbox, Opened, Reach, Receipt, Shortfall,
    Step, Uncollected, Visit, VisitError,
};
use tideline_net::Hub;
use tideline_store::{Error, Found, Record, Records, record};
use tideline_sync::{Access, Replica};

use super::{
    arrivals::Arrivals,
    disk::LogDisk,
    former_hubs::HubsInUse,
    known_hubs::{KnownHubs, Listing, VisitedHub, hubs_on_ticket, is_guest},
};
use crate::{OpenDossier, Summary, limits, peer::unix_seconds};

/// What is waiting for a dossier's other members at one hub, as of the last visit.
#[derive(Clone, Debug)]
pub struct Deposit {
    /// The hub.
    pub hub: Hub,
    /// The operations that each of them holds or can collect there, if there is anyone else.
    pub left: Option<Cut>,
    /// Those who cannot collect all that counts there, and why.
    pub unreached: Vec<(Key, Shortfall)>,
    /// What is known of the others.
    pub receipt: Receipt,
    /// The colleagues who have not been heard from there since it lost its disk, if it has.
    pub unheard_since_wipe: Vec<Key>,
    /// Whether parcels there were lost or spoilt, and colleagues have yet to be asked for them again.
    pub needs_repair: bool,
    /// Why work that was left there is not here, if any is not or may not be.
    pub uncollected: Option<Uncollected>,
}

/// The mailboxes that have been read from their records, by the key of their hub.
#[derive(Default)]
pub(crate) struct Mailboxes {
    by_hub: BTreeMap<Key, Mailbox>,
    arrivals: Arrivals,
}

impl Mailboxes {
    pub(super) fn get(
        &mut self,
        hub: Key,
        records: &Records,
        replica: &Replica<LogDisk>,
    ) -> &mut Mailbox {
        self.by_hub.entry(hub).or_insert_with(|| {
            let mut mailbox = Mailbox::restore(&saved_mailbox(records, hub), replica);
            mailbox.recall_in_use(in_use_at_s(records, hub));
            mailbox
        })
    }

    pub(super) fn loaded(&mut self) -> impl Iterator<Item = &mut Mailbox> {
        self.by_hub.values_mut()
    }

    /// Has the next visit to each ask for what the disk has just been found to have lost.
    pub(super) fn note_damage(&mut self) {
        self.by_hub.values_mut().for_each(Mailbox::note_damage);
    }
}

/// The record of the mailbox at the hub with this key, or nothing.
pub(crate) fn saved_mailbox(records: &Records, hub: Key) -> Vec<u8> {
    let read = |family: Record| records.get(family.of(&suffix(hub))).ok().flatten();
    read(record::OPEN_ACCOUNT).or_else(|| read(record::MAILBOX)).unwrap_or_default()
}

/// Has the account of an unsettled hub kept twice, and says whether it can be read at all.
pub(super) fn secure_account(records: &Records, hub: Key) -> Result<bool, Error> {
    let suffix = suffix(hub);
    let account = record::OPEN_ACCOUNT.of(&suffix);
    // With no room, what is there serves until the next load.
    match (records.find(account)?, records.get(record::MAILBOX.of(&suffix))?) {
        (Found::Intact(_), _) => _ = records.mend(account),
        // An earlier version kept it as a cache.
        (Found::Absent, Some(bytes)) => _ = records.put(account, &bytes),
        _ => return Ok(false),
    }
    Ok(true)
}

/// Saves a mailbox as a fact if its account `is_open`, and otherwise as a cache.
fn write_mailbox(records: &Records, hub: Key, bytes: &[u8], is_open: bool) -> Result<(), Error> {
    let suffix = suffix(hub);
    let (account, cache) = (record::OPEN_ACCOUNT.of(&suffix), record::MAILBOX.of(&suffix));
    let (own, other) = if is_open { (account, cache) } else { (cache, account) };
    if records.get(own).ok().flatten().as_deref() != Some(bytes) {
        records.put(own, bytes)?;
    }
    if records.contains(other)? { records.remove(other) } else { Ok(()) }
}

fn in_use_at_s(records: &Records, hub: Key) -> Option<u32> {
    let saved = records.get(record::HUB_IN_USE.of(&suffix(hub))).ok()??;
    saved.try_into().ok().map(u32::from_le_bytes)
}

/// This write waits for the disk, so it is made only now and then.
fn note_in_use(records: &Records, hub: Key, at_s: u32) {
    if in_use_at_s(records, hub).is_none_or(|it| it.abs_diff(at_s) > limits::HUB_IN_USE_NOTED_S) {
        _ = records.put(record::HUB_IN_USE.of(&suffix(hub)), &at_s.to_le_bytes());
    }
}

fn suffix(hub: Key) -> String {
    format!("{hub:.16}")
}

/// Records whether a hub may have lost its disk since the visit that was last saved. This needs no open dossier.
pub(crate) fn set_visit_doubted(records: &Records, hub: Key, is_doubted: bool) {
    if is_visit_doubted(records, hub) != is_doubted {
        save_doubt(records, &suffix(hub), is_doubted);
    }
}

/// Records that of every hub, since a restored home has forgotten whatever it saw after its backup.
pub(super) fn doubt_all_visits(records: &Records) {
    let hubs = [record::MAILBOX, record::OPEN_ACCOUNT].map(|it| records.suffixes(it));
    hubs.iter().flatten().flatten().for_each(|it| save_doubt(records, it, true));
}

fn save_doubt(records: &Records, mailbox: &str, is_doubted: bool) {
    if let Err(error) = records.put(record::DOUBTED_MAILBOX.of(mailbox), &[is_doubted.into()]) {
        tracing::debug!(%error, "a doubt of a hub could not be saved");
    }
}

fn is_visit_doubted(records: &Records, hub: Key) -> bool {
    match records.find(record::DOUBTED_MAILBOX.of(&suffix(hub))) {
        Ok(Found::Absent) => false,
        Ok(Found::Intact(value)) => value == [1],
        Ok(Found::Damaged) | Err(_) => true,
    }
}

impl OpenDossier {
    /// Where the user's edits have got to through the hubs that are in use, or were until lately.
    pub fn spread(&mut self) -> crate::Spread {
        let (records, mut all) = (self.records(), crate::Spread::default());
        for hub in self.peer.visited_hubs(self.dossier().id()).iter().filter_map(Hub::key) {
            self.mailboxes.get(Key(hub), &records, &self.replica);
        }
        self.mailboxes.by_hub.values().for_each(|it| it.add_spread(&self.replica, &mut all));
        all
    }

    /// What is waiting at each of the dossier's hubs that has a mailbox.
    pub fn deposits(&mut self) -> Vec<Deposit> {
        self.deposits_given(None)
    }

    /// The same, to report on a [round of visits](crate::Peer::visit_hubs) that `began` then. A hub that was heard
    /// in it is believed, even if its link has dropped since.
    pub fn deposits_of_round(&mut self, began: Instant) -> Vec<Deposit> {
        self.deposits_given(Some(began))
    }

    fn deposits_given(&mut self, round: Option<Instant>) -> Vec<Deposit> {
        let (id, records) = (self.dossier().id(), self.records());
        let keyed = |hub: Hub| Some((Key(hub.key()?), hub));
        let hubs = Vec::from_iter(self.peer.visited_hubs(id).into_iter().filter_map(keyed));
        hubs.iter().for_each(|&(key, _)| _ = self.mailboxes.get(key, &records, &self.replica));
        let view = self.dossier().now();
        let visited = Vec::from_iter(hubs.iter().map(|&(key, ref hub)| {
            let mailbox = &self.mailboxes.by_hub[&key];
            let is_current = self.peer.is_visit_believed(id, hub, round);
            let is_current = is_current.unwrap_or_else(|| {
                mailbox.is_recent(unix_seconds()) && !is_visit_doubted(&records, key)
            });
            VisitedHub { key, hub, listing: Listing::of(&view, hub), mailbox, is_current }
        }));
        let known = KnownHubs::new(&self.replica, &visited);
        let deposit = |((_, hub), at): ((Key, Hub), &VisitedHub)| {
            let Reach { left, unreached, receipt } =
                at.mailbox.reach(&self.replica, at.is_current, |who| known.will_find(who, at));
            let unheard_since_wipe = at.mailbox.unheard_since_wipe(&self.replica);
            let needs_repair = at.mailbox.needs_repair(&self.replica);
            let uncollected = at.mailbox.uncollected(&self.replica);
            Deposit { hub, left, unreached, receipt, unheard_since_wipe, needs_repair, uncollected }
        };
        let listed = self.peer.state().mailbox_hubs(id);
        let all = hubs.iter().cloned().zip(&visited);
        all.filter(|(hub, _)| listed.contains(hub)).map(deposit).collect()
    }

    pub(crate) fn trust_for_first_copy(&mut self, hub: Key, peers: Vec<Key>) {
        self.mailboxes.get(hub, &self.records(), &self.replica).trust_for_first_copy(peers);
    }

    /// Notes that something has come which the hubs may lack.
    pub(super) fn note_news_for_hubs(&mut self, has_permissions: bool) {
        self.mailboxes.arrivals.note(self.replica.dossier().graph().end(), self.peer.now());
        self.peer.post_later(self.dossier().id(), has_permissions);
    }

    /// The first operation that its author may yet post, if the user is in company.
    fn fresh_from(&mut self) -> Option<Op> {
        let (now, end) = (self.peer.now(), self.dossier().graph().end());
        self.mailboxes.arrivals.note(end, now);
        let freshness = self.peer.company(self.dossier().id()).freshness()?.as_millis() as u64;
        Some(self.mailboxes.arrivals.first_after(now.saturating_sub(freshness)).unwrap_or(end))
    }

    /// Takes the next pack of a backlog that is still on the line.
    pub(crate) fn take_forerunner(&mut self, hub: Key, packs: &mut Forerunners) {
        self.keep_notices();
        let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
        packs.take_next(mailbox, &mut self.replica, self.peer.now(), unix_seconds());
        self.publish();
    }

    /// Gives a visit its first page, if it can use that.
    pub(crate) fn begin_visit_with(&mut self, hub: Key, visit: &mut Visit, backlog: Backlog) {
        let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
        tracing::debug!(id = %self.replica.dossier().id(), %backlog, "a visit has a backlog");
        visit.begin_with(mailbox, &self.replica, backlog);
    }

    /// Gives a visit the hub's reply, if there is one, and polls it for as long as `may_go_on`.
    pub(crate) fn advance_visit(
        &mut self,
        hub: Key,
        visit: &mut Visit,
        reply: Option<Opened>,
        may_go_on: impl Fn() -> bool,
    ) -> Result<Step, VisitError> {
        super::timesheet::turn_to("visit");
        visit.note_company(self.fresh_from());
        visit.note_partners(self.replica.holdings().next().is_some());
        let lacks_elsewhere = self.lacks_work_apart_from(hub);
        let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
        mailbox.set_lacks_elsewhere(lacks_elsewhere);
        reply.map_or(Ok(()), |reply| visit.handle(mailbox, reply))?;
        if visit.has_found_loss() {
            self.save_mailbox(hub);
        }
        self.note_hubs_in_use();
        // The peers that wait for the removals to be heard are let in before the packs are taken.
        let had_heard = visit.has_heard_removals();
        loop {
            let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
            let step = visit.poll(mailbox, &mut self.replica, self.peer.now(), unix_seconds());
            // A pack may make set-aside work count, and the next may build on that.
            self.publish();
            match step {
                Ok(Step::SaveNotices) => self.keep_notices(),
                Ok(Step::Again) if may_go_on() && visit.has_heard_removals() == had_heard => {}
                // Only now is all collected, and no earlier report can pass for the one that is due.
                Ok(Step::Over(_)) if self.report_listing(hub) => {}
                step => return step,
            }
        }
    }

    /// Enforces the removals that an inquiry has been told of, and says whether another can be waiting.
    pub(crate) fn take_word(
        &mut self,
        hub: Key,
        inquiry: &mut Inquiry,
        reply: Option<Opened>,
    ) -> Finding {
        let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
        let finding = inquiry.advance(mailbox, &mut self.replica, reply, self.peer.now());
        self.publish();
        self.keep_notices();
        finding
    }

    /// Whether the answer to a [question](Bookmark::ask_for_all_word) has word of the removals that are known here, and of no other.
    pub(crate) fn is_old_word(&mut self, hub: Key, asked: Bookmark, reply: Opened) -> bool {
        let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
        mailbox.is_old_word(&mut self.replica, asked, reply, self.peer.now())
    }

    /// Spares the first visit to a hub its doubt, if no drop can have been missed: the user has listed it,
    /// or every other admin is connected. Any other colleague may have been away for just as long.
    pub(super) fn note_hubs_in_use(&mut self) {
        let (dossier, records, me) = (self.replica.dossier(), self.records(), self.peer.key());
        let members = dossier.permissions().roster.members();
        let admins =
            Vec::from_iter(members.filter(|&(key, role)| role == Role::Admin && key != me));
        let is_connected = |&(key, _): &(Key, Role)| self.replica.holdings().any(|it| it.0 == key);
        let are_all_heard = !admins.is_empty() && admins.iter().all(is_connected);
        let hubs = self.peer.state().mailbox_hubs(dossier.id());
        for (key, hub) in hubs.into_iter().filter(|_| !self.replica.must_listen()) {
            let is_users = |it: Listing| it.is_by(dossier.graph(), me);
            if are_all_heard || Listing::of(&dossier.now(), &hub).is_some_and(is_users) {
                self.mailboxes.get(key, &records, &self.replica).presume_in_use();
            }
        }
    }

    /// Makes a report due at a hub, if colleagues need one to tell which hubs the user goes by. Says whether it did.
    fn report_listing(&mut self, key: Key) -> bool {
        let (dossier, records) = (self.replica.dossier(), self.records());
        let hubs = self.peer.state().mailbox_hubs(dossier.id());
        let listed = hubs.iter().filter(|(it, _)| *it == key);
        let listings = Vec::from_iter(listed.filter_map(|(_, it)| Listing::of(&dossier.now(), it)));
        // At a former hub, it ends their presumption that she goes by her ticket.
        let is_needed =
            listings.is_empty() || listings.iter().any(|it| !it.needs_no_report(&self.replica));
        let ids = listings.iter().flat_map(Listing::operations).map(|op| dossier.graph().id(op));
        let mailbox = self.mailboxes.get(key, &records, &self.replica);
        is_needed
            && self.replica.is_complete()
            && mailbox.report_listing(&self.replica, ids, unix_seconds())
    }

    /// Saves what a visit has learned, as it ends. One that `has_listed` has read all that the hub holds.
    pub(crate) fn end_visit(&mut self, hub: Key, has_listed: bool) {
        if !has_listed {
            self.mailboxes.get(hub, &self.records(), &self.replica).note_unheard();
        }
        self.save_mailbox(hub);
        let records = self.records();
        let mailbox = self.mailboxes.get(hub, &records, &self.replica);
        mailbox.in_use_at_s().into_iter().for_each(|it| note_in_use(&records, hub, it));
        let is_unsaved = |_: &_| saved_mailbox(&records, hub) != mailbox.encode(&self.replica);
        let turned_away = mailbox.turned_away(&self.replica).filter(is_unsaved);
        self.await_turned_away(turned_away);
        if has_listed {
            self.pass_on_answers(hub);
        }
        self.review_short_backup_after_visit(hub);
        self.note_synced(|_| has_listed);
        if self.is_unmatched()
            && self.mailboxes.get(hub, &records, &self.replica).has_matched(&self.replica)
        {
            self.note_matched();
        }
        if self.summary_with_former_hubs().is_some() {
            self.leave_if_overdue(hub, has_listed);
            let mailbox = self.mailboxes.get(hub, &self.records(), &self.replica);
            if let Some(reported) = mailbox.reach(&self.replica, false, |_| true).left {
                self.leave_former_hubs(|op| reported.contains(self.dossier().graph(), op));
            }
        }
    }

    /// Leaves a former hub whose time is up, now that it has been tried once more. A try that has failed
    /// counts only if a listed hub has lately been heard, since the laptop may be on no network.
    fn leave_if_overdue(&self, hub: Key, has_listed: bool) {
        let (listed, now_s) = (self.peer.state().mailbox_hubs(self.dossier().id()), unix_seconds());
        let is_heard = |(key, _): &(Key, Hub)| {
            self.mailboxes.by_hub.get(key).is_some_and(|mailbox| mailbox.is_recent(now_s))
        };
        let was_online = has_listed || listed.is_empty() || listed.iter().any(is_heard);
        if was_online && HubsInUse::leave_if_overdue(&self.records(), hub, now_s) {
            self.peer.set_summary(self.summary());
        }
    }

    /// Leaves each former hub whose drop all colleagues have confirmed holding, if they are all connected.
    pub(super) fn review_former_hubs(&self) {
        let Some(summary) = self.summary_with_former_hubs() else { return };
        let held = BTreeMap::from_iter(self.holdings());
        let colleagues = summary.members.iter().filter(|&&key| key != self.peer.key());
        if let Some(cuts) = colleagues.map(|key| held.get(key)).collect::<Option<Vec<_>>>() {
            self.leave_former_hubs(|op| {
                cuts.iter().all(|it| it.contains(self.dossier().graph(), op))
            });
        }
    }

    fn summary_with_former_hubs(&self) -> Option<Arc<Summary>> {
        let summary = self.peer.state().summary(self.dossier().id());
        summary.filter(|it| it.hubs_in_use.former().next().is_some())
    }

    fn leave_former_hubs(&self, is_shared: impl Fn(Op) -> bool) {
        // Someone whose removal can still be contested is not sent the drop, and may be the rightful remover.
        let may_contest =
            |key| self.replica.access(key) != Access::Member && self.replica.is_worth_dialling(key);
        if self.replica.named().any(may_contest)
            || self.peer.has_open_invitation(self.dossier().id())
        {
            return;
        }
        let before = HubsInUse::load(&self.records());
        if self.review_hubs_in_use(is_shared) != before {
            self.peer.set_summary(self.summary());
        }
    }

    /// Notes which hubs are in use, given whether an edit `is_shared` by every colleague.
    pub(super) fn review_hubs_in_use(&self, is_shared: impl Fn(Op) -> bool) -> HubsInUse {
        let records = self.records();
        // Half a copy, or a damaged one, may lack the listing of a hub that is in use.
        if !self.replica.is_complete() || self.replica.is_damaged() {
            return HubsInUse::load(&records);
        }
        let view = self.dossier().now();
        if is_guest(view.graph(), self.peer.key()) {
            HubsInUse::begin(&records, || {
                let mut hubs = hubs_on_ticket(&self.replica, self.peer.key());
                hubs.retain(|it| view.setting_of_hub(it).is_none());
                hubs
            });
        }
        HubsInUse::review(&records, &view, is_shared, unix_seconds())
    }

    /// Saves a mailbox. The cursor must not pass notices that a crash would lose.
    pub(super) fn save_mailbox(&mut self, hub: Key) {
        self.keep_notices();
        let records = self.records();
        let mailbox = self.mailboxes.get(hub, &records, &self.replica);
        let (bytes, is_unsettled) =
            (mailbox.encode(&self.replica), mailbox.is_unsettled(&self.replica));
        let is_open = is_unsettled
            || mailbox.signs_of_lack(&self.replica).iter().any(|it| it.0 != Uncollected::Unread);
        if self.dossier().graph().end().0 == 0 {
            return;
        }
        // A hub is listed only while its account is there to be read.
        if !is_unsettled {
            self.unsettled_hubs.set(&records, hub, false);
        }
        if !self.replica.disk().is_full
            && let Err(error) = write_mailbox(&records, hub, &bytes, is_open)
        {
            tracing::debug!(%error, "a mailbox could not be saved, and is tried again after the next visit");
        }
        self.unsettled_hubs.set(&records, hub, is_unsettled);
    }
}
