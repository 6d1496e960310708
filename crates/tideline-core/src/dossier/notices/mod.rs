//! Permission operations that have come ahead of the edits that they link.
//!
//! A [`Notice`] means exactly what its operation means. The **access roster** is the rule applied to
//! every permission operation that is held, notices included, and it says who is served. The
//! **applied roster** is that of the graph alone, and it decides only the text.

mod notice;
mod permissions;

use std::{borrow::Cow, sync::Arc};

pub use notice::Notice;
pub use permissions::Permissions;

use super::{Batch, Dossier, View};
use crate::{
    graph::Graph,
    limits,
    rule::{Ledger, Roster},
};

/// The notices that a dossier holds, and what follows from them.
#[derive(Clone, Debug)]
pub(super) struct HeldNotices {
    /// In the order of the ledger, which ends with them.
    notices: Vec<Notice>,
    ledger: Ledger,
    roster: Roster,
}

impl HeldNotices {
    /// Holds nothing beyond the applied `ledger`, whose roster this is.
    fn new(ledger: &Ledger, roster: &Roster) -> Self {
        Self { notices: Vec::new(), ledger: ledger.clone(), roster: roster.clone() }
    }

    /// Adds those of `notices` that are new and well formed. Ancestors must come first.
    fn extend(&mut self, notices: impl IntoIterator<Item = Notice>) {
        for notice in notices {
            let length = self.ledger.len();
            if self.ledger.insert(notice.permission.clone()).is_ok() && self.ledger.len() > length {
                self.notices.push(notice);
            }
        }
        self.roster.catch_up(&self.ledger);
    }

    fn permissions<'a>(&'a self, graph: &'a Graph, applied_roster: &'a Roster) -> Permissions<'a> {
        let Self { notices, ledger, roster } = self;
        Permissions { graph, applied_roster, ledger, roster, notices }
    }
}

impl Dossier {
    /// Every permission operation that is held, and both rosters.
    pub fn permissions(&self) -> Permissions<'_> {
        let (graph, roster) = (&self.graph, self.roster());
        let applied = Permissions::applied(graph, roster);
        self.held.as_ref().map_or(applied, |held| held.permissions(graph, roster))
    }

    /// Holds notices, ancestors first, until their operations are applied. The caller answers for
    /// their signatures. One that is malformed, or lacks a permission operation, is ignored.
    pub fn hold_notices(&mut self, notices: Vec<Notice>) {
        if !notices.is_empty() {
            let empty = || Arc::new(HeldNotices::new(self.graph.ledger(), &self.roster));
            Arc::make_mut(self.held.get_or_insert_with(empty)).extend(notices);
            self.drop_idle_notices();
        }
    }

    /// Decides the notices afresh, after permission operations have been applied.
    pub(super) fn review_notices(&mut self) {
        if let Some(held) = self.held.take() {
            let applied = self.graph.ledger();
            let is_pending = |it: &&Notice| applied.find(it.permission.id(self.id())).is_none();
            self.hold_notices(held.notices.iter().filter(is_pending).cloned().collect());
        }
    }

    /// A removal ends the cost of its subject's notices. A few are kept, since it may be undone.
    fn drop_idle_notices(&mut self) {
        let permissions = self.permissions();
        let needed = permissions.needed_notices();
        let held = permissions.notice_entries().zip(permissions.notices);
        let (kept, idle): (Vec<_>, Vec<_>) = held.partition(|(entry, _)| needed.contains(entry));
        if idle.len() > limits::IDLE_NOTICES || permissions.notices.is_empty() {
            let mut held = HeldNotices::new(self.graph.ledger(), &self.roster);
            held.extend(kept.into_iter().map(|(_, notice)| notice.clone()));
            self.held = (!held.notices.is_empty()).then(|| Arc::new(held));
        }
    }
}

impl View<'_> {
    /// Every permission operation of this version, and both rosters. A past version has no notices.
    pub fn permissions(&self) -> Permissions<'_> {
        match self.is_present() {
            true => self.dossier.permissions(),
            false => Permissions::applied(self.graph(), self.roster()),
        }
    }
}

impl Batch<'_> {
    /// The access roster as it would be after the batch, with its ledger. That begins with the
    /// ledger of [`Batch::graph`], so an entry of the graph is the same entry there.
    pub fn access_roster(&self) -> (Cow<'_, Ledger>, Cow<'_, Roster>) {
        match &self.dossier().held {
            None => (Cow::Borrowed(self.graph().ledger()), self.roster()),
            Some(held) if !self.has_permissions() => {
                (Cow::Borrowed(&held.ledger), Cow::Borrowed(&held.roster))
            }
            Some(held) => {
                let mut after = HeldNotices::new(self.graph().ledger(), &self.roster());
                after.extend(held.notices.iter().cloned());
                (Cow::Owned(after.ledger), Cow::Owned(after.roster))
            }
        }
    }
}
