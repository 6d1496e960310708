//! What always goes to a member by the lane: revocations, votes, grants to the revoked, and notices.
//! The lane is a stream of its own, so nothing here waits for a pack, a pause or a new epoch.
//!
//! Word that comes without its operation is stranded if the only copy of that is then lost. So the
//! user's own removals go whole if they can, and as notices only afterwards.

use tideline_core::{Permissions, graph::Cut};

use super::preface::{Outgoing, Preface};
use crate::{Message, notice::NoticeOutbox};

#[derive(Debug, Default)]
pub(super) enum Lane {
    /// The peer has not yet said what it holds.
    #[default]
    Closed,
    Open {
        /// What it was seen to hold in earlier epochs.
        held: Cut,
        /// The notices to tell, and the pack of the user's own removals while it waits for others'.
        preface: Box<Preface>,
    },
}

impl Lane {
    /// Notes what the peer is now known to hold.
    pub fn open(&mut self, confirmed: &Cut) {
        match self {
            Self::Open { held, .. } => held.merge(confirmed),
            Self::Closed => *self = Self::Open { held: confirmed.clone(), preface: Box::default() },
        }
    }

    pub fn outbox(&mut self) -> Option<&mut NoticeOutbox> {
        match self {
            Self::Closed => None,
            Self::Open { preface, .. } => Some(&mut preface.outbox),
        }
    }

    /// Whether it is open, and has nothing to send.
    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Open { preface, .. } if !preface.outbox.is_due() && preface.pack.is_none())
    }

    /// The next message, with what it takes of the peer's budget. `own_removals` may make a pack of those.
    pub fn poll(
        &mut self,
        permissions: Permissions,
        confirmed: &Cut,
        own_removals: impl FnOnce() -> Option<Outgoing>,
    ) -> Option<(Message, usize)> {
        let is_idle = self.is_idle();
        let Self::Open { held, preface } = self else { return None };
        if is_idle {
            return None;
        }
        held.merge(confirmed);
        preface.pack = preface.pack.take().or_else(own_removals);
        preface.poll(permissions, held).or_else(|| {
            let notices = preface.outbox.next(permissions, || permissions.urgent(), held)?;
            Some((Message::Notices(notices), 0))
        })
    }
}
