//! What always goes to a member by the lane: revocations, votes, grants to the revoked, and notices.
//! The lane is a stream of its own, so nothing here waits for a pack, a pause or a new epoch.

use tideline_core::{Notice, Permissions, graph::Cut};

use crate::notice::NoticeOutbox;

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
        outbox.next(permissions, || permissions.urgent(), held)
    }
}
