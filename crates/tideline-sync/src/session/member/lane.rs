//! What goes to a member by the lane: revocations, votes, and grants to the revoked. The lane is
//! a stream of its own, so nothing here waits for a pack, a pause or a new epoch.

use tideline_core::{Action, graph::Cut};

use crate::{
    Notice,
    notice::{Briefing, Permissions},
};

#[derive(Debug, Default)]
pub(super) enum Lane {
    /// The peer has not yet said what it holds.
    #[default]
    Closed,
    Open {
        /// What it was seen to hold in earlier epochs.
        held: Cut,
        briefing: Briefing,
    },
}

impl Lane {
    /// Notes what the peer is now known to hold.
    pub fn open(&mut self, confirmed: &Cut) {
        match self {
            Self::Open { held, .. } => held.merge(confirmed),
            // A peer that holds nothing serves nobody, and is about to be sent everything.
            Self::Closed if confirmed.branches().next().is_none() => {}
            Self::Closed => {
                *self = Self::Open { held: confirmed.clone(), briefing: Briefing::default() }
            }
        }
    }

    pub fn briefing(&mut self) -> Option<&mut Briefing> {
        match self {
            Self::Closed => None,
            Self::Open { briefing, .. } => Some(briefing),
        }
    }

    pub fn poll(&mut self, permissions: Permissions, confirmed: &Cut) -> Option<Vec<Notice>> {
        let Self::Open { held, briefing } = self else { return None };
        if !briefing.is_due() {
            return None;
        }
        held.merge(confirmed);
        let Permissions { ledger, roster, .. } = permissions;
        // A demotion is a revocation and then a grant. Without the grant it would cut its subject off.
        let is_urgent = |&entry: &_| match ledger.get(entry).action {
            Action::Create(_) => false,
            Action::Grant { who, .. } => {
                !ledger.revocations_of(who).is_empty() && roster.passed(entry)
            }
            _ => roster.passed(entry),
        };
        briefing.next(permissions, || ledger.entries().filter(is_urgent).collect(), held)
    }
}
