//! What always goes to a member by the lane: revocations, votes, grants to the revoked, and notices.
//! The lane is a stream of its own, so nothing here waits for a pack, a pause or a new epoch.

use tideline_core::{Action, Notice, Permissions, graph::Cut, rule::Entry};

use crate::{Message, notice::NoticeOutbox, session::holdings::Holdings};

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

/// The notices that go on the main stream, ahead of a pack. The lane may open a round trip later, or
/// lose a packet, and meanwhile the peer would pass that pack on to someone whom we know to be removed.
///
/// An edit that was written on notice of a removal does not link it. So a pack waits here until every
/// removal that the peer lacks, and that the pack does not bring itself, has gone ahead.
#[derive(Debug, Default)]
pub(super) struct Preface {
    pub outbox: NoticeOutbox,
    /// The pack that waits, with what it takes of the peer's budget.
    pub pack: Option<(Message, usize)>,
}

impl Preface {
    /// The next frame of notices for the waiting pack, or else that pack. `holdings` include it.
    pub fn poll(
        &mut self,
        permissions: Permissions,
        holdings: &Holdings,
    ) -> Option<(Message, usize)> {
        self.pack.as_ref()?;
        let notices = self.outbox.is_due().then(|| {
            let held = holdings.presumed(permissions.graph).held;
            self.outbox.next(permissions, || urgent_entries(permissions), &held)
        });
        notices.flatten().map(|it| (Message::Notices(it), 0)).or_else(|| self.pack.take())
    }
}

/// Whether someone who holds `held` knows of every removal that is known here.
pub(super) fn has_all_removals(permissions: Permissions, held: &Cut) -> bool {
    // A notice that changes nobody's standing, as when it was lost and repeated, removes nobody.
    let are_notices_moot = permissions.unsettled().next().is_none();
    let is_held = |entry| {
        permissions.op_of(entry).map_or(are_notices_moot, |op| held.contains(permissions.graph, op))
    };
    urgent_entries(permissions).into_iter().all(is_held)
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
