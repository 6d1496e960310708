//! What was missed at a hub belongs to the dossier, so dropping that hub forgets none of it.
//!
//! Each mailbox keeps its own account. This keeps the list of those whose account is open, brings them
//! colleagues' answers from elsewhere, and tells the other mailboxes that this copy cannot vouch for anyone.

use std::collections::BTreeSet;

use tideline_core::{Key, graph::Name};
use tideline_mailbox::Uncollected;
use tideline_net::Hub;
use tideline_store::{Records, record};

use crate::OpenDossier;

/// The hubs at which work was missed, or word of a removal waits for its past, whether or not they are in use.
pub(super) struct UnsettledHubs {
    keys: BTreeSet<Key>,
    is_saved: bool,
}

impl UnsettledHubs {
    pub fn read(records: &Records) -> Self {
        let bytes = records.get(record::UNSETTLED_HUBS).ok().flatten().unwrap_or_default();
        Self { keys: bytes.as_chunks().0.iter().copied().map(Key).collect(), is_saved: true }
    }

    pub fn keys(&self) -> BTreeSet<Key> {
        self.keys.clone()
    }

    /// Adds a hub or takes it off. If that cannot be saved, the next call tries again.
    pub fn set(&mut self, records: &Records, hub: Key, is_unsettled: bool) {
        let is_news = if is_unsettled { self.keys.insert(hub) } else { self.keys.remove(&hub) };
        if is_news || !self.is_saved {
            let bytes = Vec::from_iter(self.keys.iter().flat_map(|it| it.0));
            self.is_saved = records.put(record::UNSETTLED_HUBS, &bytes).is_ok();
        }
    }
}

impl OpenDossier {
    /// The gravest reason why work that was left at a hub is not here, if any is not.
    pub fn uncollected(&mut self) -> Option<Uncollected> {
        self.uncollected_by_hub().into_iter().map(|(_, why, _)| why).max()
    }

    /// Each such reason, with the key of its hub and its [mark](tideline_mailbox::Mailbox::signs_of_lack).
    pub(super) fn uncollected_by_hub(&mut self) -> Vec<(Key, Uncollected, Vec<u8>)> {
        let (records, listed, mut all) = (self.records(), self.listed_hubs(), Vec::new());
        let in_use = self.hubs_in_use();
        for key in self.hubs_on_account() {
            let mailbox = self.mailboxes.get(key, &records, &self.replica);
            for (why, mark) in mailbox.signs_of_lack(&self.replica) {
                match why {
                    Uncollected::Missed if !listed.contains(&key) => {
                        all.push((key, Uncollected::MissedAtFormerHub, mark))
                    }
                    Uncollected::Unread if !in_use.contains(&key) => {}
                    _ => all.push((key, why, mark)),
                }
            }
        }
        all
    }

    /// What slips name of the work that was missed at hubs, each operation with its teller, and whether there may be more.
    pub(super) fn missed_at_hubs(&mut self) -> (Vec<(Key, Name)>, bool) {
        let (records, mut named, mut has_more) = (self.records(), Vec::new(), false);
        for key in self.hubs_on_account() {
            let missed =
                self.mailboxes.get(key, &records, &self.replica).missed_work(&self.replica);
            named.extend(missed.0);
            has_more |= missed.1;
        }
        (named, has_more)
    }

    /// The work that members have reported at hubs and that has not come, each operation with such a member.
    pub(super) fn reported_at_hubs(&mut self) -> Vec<(Key, Name)> {
        let (records, mut all) = (self.records(), Vec::new());
        for key in self.hubs_on_account() {
            all.extend(
                self.mailboxes.get(key, &records, &self.replica).reported_work(&self.replica),
            );
        }
        all
    }

    /// Has the colleagues who are in sync answer for parcels that were missed at a hub.
    pub(super) fn review_gaps(&mut self) {
        if !self.replica.is_complete() || self.replica.holdings().next().is_none() {
            return;
        }
        for key in self.hubs_on_account() {
            if self
                .mailboxes
                .get(key, &self.records(), &self.replica)
                .note_direct_answers(&self.replica)
            {
                self.save_mailbox(key);
            }
        }
    }

    /// Takes what colleagues have said at a `hub` that has just been read for their answers at the others.
    pub(super) fn pass_on_answers(&mut self, hub: Key) {
        let records = self.records();
        for key in self.unsettled_hubs.keys().into_iter().filter(|&key| key != hub) {
            let mut unsettled = std::mem::take(self.mailboxes.get(key, &records, &self.replica));
            let read = self.mailboxes.get(hub, &records, &self.replica);
            let is_news = unsettled.note_answers_at(hub, read, &self.replica);
            *self.mailboxes.get(key, &records, &self.replica) = unsettled;
            if is_news {
                self.save_mailbox(key);
            }
        }
    }

    /// Whether this copy may lack work of which nobody will ask at `hub`. At a listed one, colleagues do.
    pub(super) fn lacks_work_apart_from(&mut self, hub: Key) -> bool {
        let (records, unsettled) = (self.records(), self.unsettled_hubs.keys());
        let listed = if unsettled.is_empty() { BTreeSet::new() } else { self.listed_hubs() };
        let mut former = unsettled.into_iter().filter(|key| *key != hub && !listed.contains(key));
        self.is_short_backup()
            || former.any(|key| {
                self.mailboxes.get(key, &records, &self.replica).has_missed_work(&self.replica)
            })
    }

    /// Enforces word of removals that a hub gave before its past was here.
    pub(super) fn heed_waiting_notices(&mut self) {
        let (records, now) = (self.records(), self.peer.now());
        self.unsettled_hubs
            .keys
            .iter()
            .for_each(|&key| _ = self.mailboxes.get(key, &records, &self.replica));
        self.mailboxes.loaded().for_each(|it| it.heed_waiting_notices(&mut self.replica, now));
    }

    fn listed_hubs(&self) -> BTreeSet<Key> {
        self.peer.state().mailbox_hubs(self.dossier().id()).into_iter().map(|it| it.0).collect()
    }

    fn hubs_in_use(&self) -> BTreeSet<Key> {
        self.peer.visited_hubs(self.dossier().id()).iter().filter_map(Hub::key).map(Key).collect()
    }

    fn hubs_on_account(&self) -> BTreeSet<Key> {
        &self.hubs_in_use() | &self.unsettled_hubs.keys
    }
}
