//! The content that someone who is no member may read.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Key, OpId, graph::Cut, rule::Entry};

use crate::notice::Permissions;

/// For each of someone's seats, the past that all the revocations behind its closing share. Because
/// it is what they *share*, a revocation of one's own on newer heads widens nothing.
#[derive(Debug, Default)]
pub(crate) struct ReadablePast {
    /// By those revocations, and whether each is applied. What they share changes only if they do.
    parts: BTreeMap<Vec<(OpId, bool)>, SharedPast>,
    past: Cut,
    provable: Cut,
}

/// The past that some revocations share.
#[derive(Debug)]
struct SharedPast {
    past: Cut,
    is_proven: bool,
    /// Whether it is the whole past of the first of them, which is applied.
    is_past_of_first: bool,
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
        let mut known = std::mem::take(self).parts;
        // A revocation whose whole past is provable. No seat that it closes can add to that, and the
        // latest seats come first because what closes them usually closes all the others.
        let mut covering = None;
        for seat in ledger.seats_of(who).iter().rev() {
            if covering.is_some_and(|revocation| ledger.closes(revocation, seat)) {
                continue;
            }
            let mut revocations = roster.behind_closure(ledger, seat);
            revocations.sort_unstable();
            let cause = |&entry: &Entry| (ledger.id(entry), permissions.op_of(entry).is_some());
            let part = self
                .parts
                .entry(revocations.iter().map(cause).collect())
                .or_insert_with_key(|causes| {
                    known
                        .remove(causes)
                        .unwrap_or_else(|| SharedPast::of(permissions, &revocations))
                });
            self.past.merge(&part.past);
            if part.is_proven {
                self.provable.merge(&part.past);
                if part.is_past_of_first && ledger.get(revocations[0]).who() == Some(who) {
                    covering = Some(revocations[0]);
                }
            }
        }
    }
}

impl SharedPast {
    /// The revocations must be in order of arrival. One that follows another has all of that one's
    /// past, so only the earliest are walked.
    fn of(permissions: Permissions, revocations: &[Entry]) -> Self {
        let mut earliest = Vec::new();
        for &revocation in revocations {
            if !earliest.iter().any(|&it| permissions.ledger.in_past(it, revocation)) {
                earliest.push(revocation);
            }
        }
        let mut pasts = earliest.iter().map(|&revocation| past_of(permissions, revocation));
        let mut past = pasts.next().unwrap_or_default();
        pasts.for_each(|other| past.intersect(&other));
        Self {
            is_proven: is_proven_by(permissions, &past, revocations.to_vec()),
            is_past_of_first: matches!(earliest[..], [only] if permissions.op_of(only).is_some()),
            past,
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
