//! What always goes to a member by the lane: revocations, votes, grants to the revoked, and notices.
//! The lane is a stream of its own, so nothing here waits for a pack, a pause or a new epoch.

use tideline_core::{Action, Notice, Permissions, graph::Cut, rule::Entry};

use crate::{Tips, notice::NoticeOutbox};

#[derive(Debug, Default)]
pub(super) enum Lane {
    /// The peer has not yet said what it holds.
    #[default]
    Closed,
    Open {
        /// What it was seen to hold in earlier epochs.
        held: Cut,
        outbox: NoticeOutbox,
    },
}

impl Lane {
    /// Notes what the peer is now known to hold.
    pub fn open(&mut self, confirmed: &Cut) {
        match self {
            Self::Open { held, .. } => held.merge(confirmed),
            Self::Closed => {
                *self = Self::Open { held: confirmed.clone(), outbox: NoticeOutbox::default() }
            }
        }
    }

    pub fn outbox(&mut self) -> Option<&mut NoticeOutbox> {
        match self {
            Self::Closed => None,
            Self::Open { outbox, .. } => Some(outbox),
        }
    }

    pub fn poll(&mut self, permissions: Permissions, confirmed: &Cut) -> Option<Vec<Notice>> {
        let Self::Open { held, outbox } = self else { return None };
        if !outbox.is_due() {
            return None;
        }
        held.merge(confirmed);
        outbox.next(permissions, || urgent_entries(permissions), held)
    }
}

/// The notices that go on the main stream, ahead of a session's first pack. The lane may open a round
/// trip later, and meanwhile the peer would pass that pack on to someone whom we know to be removed.
///
/// An edit links the revocations that its author had applied, so it cannot arrive ahead of those. But
/// it does not link a notice. A first copy is long, and is told of every removal.
#[derive(Debug)]
pub(super) struct Preface {
    is_for_first_copy: bool,
    outbox: NoticeOutbox,
}

impl Preface {
    /// The preface for a peer that has sent these tips.
    pub fn after(tips: &Tips) -> Self {
        let names_none = tips.names.as_ref().is_some_and(|query| query.names.is_empty());
        let shares_none = tips.same.iter().all(|&bits| bits == 0);
        let is_for_first_copy = names_none && shares_none && tips.summary.is_empty();
        Self { is_for_first_copy, outbox: NoticeOutbox::default() }
    }

    pub fn poll(&mut self, permissions: Permissions, confirmed: &Cut) -> Option<Vec<Notice>> {
        let entries = || match self.is_for_first_copy {
            true => urgent_entries(permissions),
            false if permissions.notices.is_empty() => Vec::new(),
            false => Vec::from_iter(permissions.needed_notices()),
        };
        self.outbox.next(permissions, entries, confirmed)
    }
}

/// The permission operations that go to members ahead of their content.
pub(crate) fn urgent_entries(permissions: Permissions) -> Vec<Entry> {
    let Permissions { ledger, roster, .. } = permissions;
    // A demotion is a revocation and then a grant. Without the grant it would cut its subject off.
    let is_urgent = |&entry: &_| match ledger.get(entry).action {
        Action::Create(_) => false,
        Action::Grant { who, .. } => !ledger.revocations_of(who).is_empty() && roster.passed(entry),
        _ => roster.is_essential(ledger, entry),
    };
    ledger.entries().filter(is_urgent).chain(permissions.needed_notices()).collect()
}
