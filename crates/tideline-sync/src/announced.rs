//! The work of someone whose removal is announced, and not yet applied, goes in the order that ends the doubt.
//!
//! Every member must take all that a removal keeps before they can apply it, and the notice does not say
//! what that is. Until then a flood that it excludes seems to count, so no allowance stops it, and it would
//! share every line and processor with what is kept. But whoever holds the removal holds all that it keeps.
//! So a bulk of its subject's is relayed only as far as those partners are known to hold it too. The rest
//! waits for [a few seconds](limits::ANNOUNCED_PATIENCE) at most, since the removal may never come.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Key, Log, Permissions, Role, graph::Cut};

use crate::{Access, Disk, Millis, Replica, limits};

/// The removals of editors that are held only as notices.
#[derive(Debug, Default)]
pub(crate) struct Announced {
    /// Until when each subject's work waits. A later notice about the same person earns no more time.
    subjects: BTreeMap<Key, Millis>,
    /// Who signed those removals.
    authors: BTreeSet<Key>,
}

impl Announced {
    /// Follows the permissions, which may have changed.
    pub fn review(&mut self, permissions: Permissions, now: Millis) {
        let Permissions { ledger, roster, applied_roster, notices, .. } = permissions;
        if notices.is_empty() {
            *self = Self::default();
        }
        let is_removed = |&who: &Key| {
            roster.role(who) < Some(Role::Editor) && applied_roster.role(who) >= Some(Role::Editor)
        };
        for who in permissions.unsettled().filter(is_removed) {
            self.subjects.entry(who).or_insert(now + limits::ANNOUNCED_PATIENCE);
            let revocations = ledger.revocations_of(who).iter();
            let awaited = revocations.filter(|&&it| permissions.op_of(it).is_none());
            self.authors.extend(awaited.map(|&it| ledger.get(it).author));
        }
    }

    /// When the wait of someone's work began, if it has only just ended.
    pub fn kept_back_since(&self, who: Key, now: Millis) -> Option<Millis> {
        let until = *self.subjects.get(&who)?;
        (until..until + limits::BACKSTOP).contains(&now).then(|| until - limits::ANNOUNCED_PATIENCE)
    }

    /// When the next wait ends.
    fn next_release(&self, now: Millis) -> Option<Millis> {
        self.subjects.values().copied().filter(|&until| now < until).min()
    }
}

impl<D: Disk> Replica<D> {
    /// When more may next be relayed. Only members are kept waiting, so an outsider's notices set no timer.
    pub(crate) fn next_relay(&self, now: Millis) -> Option<Millis> {
        let has_member = || self.sessions.values().any(|it| it.access() == Access::Member);
        self.announced.next_release(now).filter(|_| has_member())
    }

    /// All that may be relayed in bulk now, unless that is everything.
    pub(crate) fn relayable(&self, now: Millis) -> Option<Cut> {
        let Announced { subjects, authors } = &self.announced;
        self.announced.next_release(now)?;
        let holders = self.sessions.values().filter(|it| {
            it.access() == Access::Member
                && (authors.contains(&it.peer) || it.has_other_permissions())
        });
        let held_by_all = holders.map(|it| it.holdings().clone()).reduce(|mut shared, held| {
            shared.intersect(&held);
            shared
        });
        let (graph, held_by_all) = (self.dossier.graph(), held_by_all.unwrap_or_default());
        let mut relayable = graph.whole();
        // The user's own work is with nobody else, and they may yet contest.
        for (&who, _) in
            subjects.iter().filter(|&(&who, &until)| now < until && who != self.owner())
        {
            relayable.intersect_on(graph.branches_of(who, Log::Edits), &held_by_all);
        }
        Some(relayable)
    }
}
