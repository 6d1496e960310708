//! Which permission operations go to the members ahead of everything else, in an urgent post.
//!
//! They are the removals, and the grants that make admins: a laptop heeds only the alarms of members
//! whom it knows, so it must hear of a new admin before that admin removes anyone.

use tideline_core::{Action, Notice, Op, OpId, Permissions, Role, graph::Cut, rule::Entry};
use tideline_sync::{Disk, Replica};

use crate::limits;

/// The permission operations that cannot wait.
pub(crate) struct Announcements<'a> {
    permissions: Permissions<'a>,
    /// The revocations, votes and charters, without which no pack may be taken.
    removals: Vec<Entry>,
    /// Those, and the grants that make admins.
    all: Vec<Entry>,
}

/// A part of a history whose permission operations are too many to go as notices.
pub(crate) struct Stage {
    /// The part is the history of this operation.
    pub last: Op,
    /// The latest removals that its text may have been written on. The others come after all of it.
    pub removals: Vec<OpId>,
    /// The notices that make those known.
    pub notices: Vec<Notice>,
}

impl<'a> Announcements<'a> {
    pub fn of<D: Disk>(replica: &'a Replica<D>) -> Self {
        let permissions = replica.dossier().permissions();
        let removals = permissions.urgent();
        let Permissions { ledger, roster, .. } = permissions;
        let makes_admin = |&entry: &Entry| {
            matches!(ledger.get(entry).action, Action::Grant { role: Role::Admin, .. })
                && roster.passed(entry)
        };
        let mut all = removals.clone();
        all.extend(ledger.entries().filter(makes_admin));
        if ledger.heads(all.iter().copied()).len() > limits::REMOVALS {
            all.truncate(removals.len());
        }
        Self { permissions, removals, all }
    }

    /// The latest of them. Whoever knows of these knows of all.
    pub fn latest(&self) -> Vec<OpId> {
        self.heads(&self.all)
    }

    /// The last that `is_users`, unless it is among those `announced` or in their past.
    pub fn unannounced(
        &self,
        is_users: impl Fn(Entry) -> bool,
        announced: &[OpId],
    ) -> Option<Entry> {
        let ledger = self.permissions.ledger;
        let last = self.all.iter().copied().filter(|&entry| is_users(entry)).max()?;
        let mut announced = announced.iter().filter_map(|&id| ledger.find(id));
        (!announced.any(|it| it == last || ledger.in_past(last, it))).then_some(last)
    }

    /// Their notices for someone who holds `held`, ancestors first, unless those are too many to hold.
    pub fn notices(&self, held: &Cut) -> Option<Vec<Notice>> {
        let notices = self.with_past(&self.all, held);
        first_beyond_limit(&notices).is_none().then(|| without_entries(notices))
    }

    /// Their notices for someone who holds nothing, unless those are too many to hold.
    pub fn with_whole_past(&self) -> Option<Vec<Notice>> {
        self.notices(&Cut::default()).filter(|it| !it.is_empty())
    }

    /// What must be posted before they can go as notices to someone who holds `held`, if anything.
    pub fn stage(&self, held: &Cut) -> Option<Stage> {
        let (permissions, ledger) = (self.permissions, self.permissions.ledger);
        let lacking = self.with_past(&self.all, held);
        let within = &lacking[..=first_beyond_limit(&lacking)?];
        let applied = |&(entry, _): &(Entry, _)| Some((entry, permissions.op_of(entry)?));
        let (entry, last) = within.iter().rev().find_map(applied)?;
        let is_later = |&removal: &Entry| removal == entry || ledger.in_past(entry, removal);
        let earlier = Vec::from_iter(self.removals.iter().copied().filter(|it| !is_later(it)));
        let notices = without_entries(self.with_past(&earlier, held));
        Some(Stage { last, removals: self.heads(&earlier), notices })
    }

    fn heads(&self, entries: &[Entry]) -> Vec<OpId> {
        let ledger = self.permissions.ledger;
        ledger.heads(entries.iter().copied()).into_iter().map(|entry| ledger.id(entry)).collect()
    }

    /// Those of `entries` and their past that are not `held`, ancestors first, each with its notice.
    fn with_past(&self, entries: &[Entry], held: &Cut) -> Vec<(Entry, Notice)> {
        let permissions = self.permissions;
        let is_held =
            |entry| permissions.op_of(entry).is_some_and(|op| held.contains(permissions.graph, op));
        let lacking = permissions.with_past(entries.to_vec(), is_held).into_iter();
        lacking.filter_map(|entry| Some((entry, permissions.notice(entry)?))).collect()
    }
}

/// Parts some notices, ancestors first, into the bodies of parcels. The last few go alone, and so do the few dozen before
/// them, since most recipients lack no more and fetch only the parcels that they lack.
pub(crate) fn frames(mut notices: Vec<Notice>) -> Vec<Vec<Notice>> {
    let mut frames = Vec::new();
    let mut most_bytes = limits::NOTICE_TIERS_BYTES.into_iter();
    while !notices.is_empty() {
        let (most, mut bytes) = (most_bytes.next().unwrap_or(limits::NOTICES_BYTES), 0);
        let has_room = |it: &&Notice| {
            bytes += it.size_bytes();
            bytes - it.size_bytes() < most
        };
        let count = notices.iter().rev().take_while(has_room).count();
        frames.insert(0, notices.split_off(notices.len() - count));
    }
    frames
}

fn without_entries(notices: Vec<(Entry, Notice)>) -> Vec<Notice> {
    notices.into_iter().map(|(_, notice)| notice).collect()
}

/// The place of the first notice that a recipient could not hold with those before it.
fn first_beyond_limit(notices: &[(Entry, Notice)]) -> Option<usize> {
    let mut bytes = 0;
    notices.iter().position(|(_, notice)| {
        bytes += notice.size_bytes();
        bytes > limits::ANNOUNCED_BYTES
    })
}
