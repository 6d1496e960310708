//! The content that someone who is no member may read.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Key, OpId, graph::Cut, rule::Entry};

use crate::notice::Permissions;

/// For each of someone's seats, the past that all the revocations behind its closing share. Because
/// it is what they *share*, a revocation of one's own on newer heads widens nothing.
#[derive(Debug, Default)]
pub(crate) struct ReadablePast {
    /// For each seat, those revocations and whether each is applied. The past changes only if they do.
    causes: BTreeSet<Vec<(OpId, bool)>>,
    past: Cut,
    provable: Cut,
}

impl ReadablePast {
    pub fn past(&self) -> &Cut {
        &self.past
    }

    /// As much of it as the revocations' own signatures prove. Which others are still kept here
    /// depends on what has been written since.
    pub fn provable(&self) -> &Cut {
        &self.provable
    }

    pub fn update(&mut self, permissions: Permissions, who: Key) {
        let Permissions { ledger, roster, .. } = permissions;
        let seats = ledger.seats_of(who).iter();
        let closures = BTreeSet::from_iter(seats.map(|seat| roster.behind_closure(ledger, seat)));
        let cause = |&entry: &Entry| (ledger.id(entry), permissions.op_of(entry).is_some());
        let causes = closures.iter().map(|closure| closure.iter().map(cause).collect()).collect();
        if causes == self.causes {
            return;
        }
        *self = Self { causes, ..Self::default() };
        let mut pasts = BTreeMap::new();
        for revocations in closures {
            let mut shared = None::<Cut>;
            for &revocation in &revocations {
                let past =
                    pasts.entry(revocation).or_insert_with(|| past_of(permissions, revocation));
                shared.get_or_insert_with(|| past.clone()).intersect(past);
            }
            let shared = shared.unwrap_or_default();
            if is_proven_by(permissions, &shared, revocations) {
                self.provable.merge(&shared);
            }
            self.past.merge(&shared);
        }
    }
}

/// The past of a revocation. Of one that is only a notice, that of the permission operations that
/// are applied is all that can be told.
fn past_of(permissions: Permissions, revocation: Entry) -> Cut {
    if let Some(op) = permissions.op_of(revocation) {
        return permissions.graph.past(op);
    }
    let entries = permissions.with_past(vec![revocation], |_| false);
    permissions.graph.history(entries.filter_map(|entry| permissions.op_of(entry)))
}

/// Whether each tip of `past` is a permission operation, or has its signature carried by one of
/// `revocations` or by an earlier revocation in their past.
fn is_proven_by(permissions: Permissions, past: &Cut, revocations: Vec<Entry>) -> bool {
    let Permissions { graph, ledger, .. } = permissions;
    let carriers =
        permissions.with_past(revocations, |_| false).filter(|&it| ledger.is_revocation(it));
    let applied = carriers.filter_map(|entry| permissions.op_of(entry));
    let signed = BTreeSet::from_iter(applied.flat_map(|op| graph.piece(op).after()));
    past.tips(graph).iter().all(|tip| signed.contains(tip) || graph.entry_of(*tip).is_some())
}
