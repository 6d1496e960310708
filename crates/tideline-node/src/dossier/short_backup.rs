//! A copy that is restored from a backup which awaited work goes on waiting for it. So does one that has lost its
//! record of what it awaited.
//!
//! Work that has no name may be anyone's. So the wait ends as one for a gap at a hub does: when all who can
//! have written it have synced directly, or when colleagues have answered for it at a hub.

use std::collections::BTreeSet;

use tideline_core::{Key, Role, graph::Name};
use tideline_store::{Records, record};
use tideline_sync::Access;

use crate::{Error, OpenDossier};

/// How far the wait has got.
#[derive(Default)]
pub(super) struct ShortBackup {
    /// The colleagues with whom the copy has been in sync, and the hubs at which colleagues have answered.
    answered: BTreeSet<Key>,
}

impl ShortBackup {
    pub fn read(records: &Records) -> Result<Option<Self>, Error> {
        Ok(records.contains(record::SHORT_BACKUP)?.then(|| {
            let bytes =
                records.get(record::SHORT_BACKUP_ANSWERS).ok().flatten().unwrap_or_default();
            Self { answered: bytes.as_chunks().0.iter().copied().map(Key).collect() }
        }))
    }
}

impl OpenDossier {
    /// Takes over the waiting of a bundle's maker, who had been `shown` this work, if the bundle is
    /// what this copy is made or restored from.
    pub fn await_as_backup_did(&mut self, shown: Vec<(Key, Name)>) -> Result<(), Error> {
        let is_first = !self.is_complete() || self.is_half_copy();
        let has_unnamed = shown.contains(&super::awaited::unnamed())
            || shown.is_empty() && !super::lack::shows_in(self.dossier());
        if is_first || self.replica.must_listen() {
            self.adopt_awaited(shown);
        }
        if is_first && has_unnamed { self.await_unnamed() } else { Ok(()) }
    }

    /// Begins to wait for work that may be anyone's. If that cannot be saved, it holds until the dossier is closed.
    pub(super) fn await_unnamed(&mut self) -> Result<(), Error> {
        self.short_backup = Some(ShortBackup::default());
        self.records().remove(record::SHORT_BACKUP_ANSWERS)?;
        Ok(self.records().put(record::SHORT_BACKUP, &self.encoded_tips())?)
    }

    /// Whether this copy lacks work that its backup awaited, and could not name.
    pub fn is_short_backup(&self) -> bool {
        self.short_backup.is_some()
    }

    /// Whether it is such a copy, and colleagues' work has come since, by any route.
    pub fn has_outgrown_backup(&self) -> bool {
        self.is_short_backup()
            && self.records().get(record::SHORT_BACKUP).ok().flatten() != Some(self.encoded_tips())
    }

    fn encoded_tips(&self) -> Vec<u8> {
        let (mut tips, mut bytes) = (self.tips_of_colleagues(), Vec::new());
        tips.sort_unstable();
        tips.iter().for_each(|tip| tip.encode(&mut bytes));
        bytes
    }

    /// Ends the wait if every colleague who can write has been in sync. If there is none, it takes all the others.
    pub(super) fn review_short_backup(&mut self) {
        if !self.is_short_backup() {
            return;
        }
        let peers = self.replica.peers().filter(|&it| self.replica.has_shown_the_same(it));
        let answered = self.note_answers(Vec::from_iter(peers));
        let is_colleague =
            |key| key != self.peer.key() && self.replica.access(key) == Access::Member;
        let members = self.dossier().permissions().roster.members();
        let (readers, writers): (Vec<_>, Vec<_>) =
            members.filter(|it| is_colleague(it.0)).partition(|it| it.1 == Role::Reader);
        let awaited = if writers.is_empty() { readers } else { writers };
        if !answered.is_empty() && awaited.iter().all(|it| answered.contains(&it.0)) {
            self.note_rest_of_backup();
        }
    }

    /// Ends the wait if colleagues have answered at one listed hub, and nothing is missed at any in use, even a dropped one.
    pub(super) fn review_short_backup_after_visit(&mut self, hub: Key) {
        if !self.is_short_backup() {
            return;
        }
        let (listed, records) =
            (self.peer.state().mailbox_hubs(self.dossier().id()), self.records());
        let is_answered =
            self.mailboxes.get(hub, &records, &self.replica).is_answered_for(&self.replica);
        let answered = self.note_answers(is_answered.then_some(hub));
        let visited = self.peer.visited_hubs(self.dossier().id());
        let mut hubs = visited.iter().filter_map(tideline_net::Hub::key).map(Key);
        if listed.iter().any(|it| answered.contains(&it.0))
            && hubs.all(|it| {
                self.mailboxes.get(it, &records, &self.replica).is_read_whole(&self.replica)
            })
        {
            self.note_rest_of_backup();
        }
    }

    /// Adds to those who have answered, and gives them all. If they cannot be saved, a restart asks them again.
    fn note_answers(&mut self, keys: impl IntoIterator<Item = Key>) -> BTreeSet<Key> {
        let records = self.records();
        let Some(ShortBackup { answered }) = &mut self.short_backup else { return BTreeSet::new() };
        let before = answered.len();
        answered.extend(keys);
        if answered.len() > before {
            let bytes = Vec::from_iter(answered.iter().flat_map(|it| it.0));
            _ = records.put(record::SHORT_BACKUP_ANSWERS, &bytes);
        }
        answered.clone()
    }

    /// Notes that colleagues or a later backup have made up for what the backup awaited.
    pub fn note_rest_of_backup(&mut self) {
        if self.is_short_backup() && self.records().remove(record::SHORT_BACKUP).is_ok() {
            self.short_backup = None;
            _ = self.records().remove(record::SHORT_BACKUP_ANSWERS);
        }
    }
}
