//! The content that someone who is no member may read.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Permissions,
    graph::{Cut, Graph},
    rule::{Entry, Ledger, Seat},
};

use super::{
    fallen::fallen_revocations, repeated::only_repeat_a_removal,
    showings::motions_that_would_restore,
};
use crate::session::Local;

/// For each of someone's seats, the past that all the revocations behind its closing share. Because
/// it is what they *share*, a later revocation widens nothing, whoever signs it. The past of a notice
/// is not here to be seen, so a seat that one closes gives nothing to read.
///
/// They may refer to all of that, which lets them hand over their own work. They are *sent* it only
/// for a seat whose grant stands, and only as far as every fallen revocation would also have allowed.
/// Nor are they sent it for a seat that only the repetition of a removal closes.
#[derive(Debug, Default)]
pub(crate) struct ReadablePast {
    /// By those revocations. What they share changes only if they do.
    parts: BTreeMap<Vec<Entry>, SharedPast>,
    /// The parts that are sent.
    sent: BTreeSet<Vec<Entry>>,
    past: Cut,
    provable: Cut,
}

/// The past that some revocations share.
#[derive(Debug)]
struct SharedPast {
    past: Cut,
    is_proven: bool,
    /// Whether it is the whole past of the first of them.
    is_past_of_first: bool,
}

impl ReadablePast {
    /// All that they may refer to.
    pub fn past(&self) -> &Cut {
        &self.past
    }

    /// What they are sent, where the revocations' own signatures prove it. Which others are still kept
    /// here depends on what has been written since.
    pub fn provable(&self) -> &Cut {
        &self.provable
    }

    /// Whether any of that could have been written on notice of `entry`, which it would then not link.
    /// None could if `entry` follows one of the revocations that share it.
    pub fn may_have_heeded(&self, ledger: &Ledger, entry: Entry) -> bool {
        let is_beside =
            |&revocation: &Entry| revocation != entry && !ledger.in_past(revocation, entry);
        self.sent.iter().any(|shared| !shared.is_empty() && shared.iter().all(is_beside))
    }

    /// Works out what `reader` may read on this laptop. They hold the seats of `who`, or are
    /// the guest of `who`, in which case no grant to them stands and they are sent nothing. With no
    /// reader nothing is sent either.
    pub fn update(&mut self, local: Local, who: Key, reader: Option<Key>) {
        let Local { permissions, me, showings, .. } = local;
        let Permissions { graph, roster, applied_roster, .. } = permissions;
        let ledger = graph.ledger();
        let mut known = std::mem::take(self).parts;
        let fallen = fallen_revocations(permissions, who);
        // A revocation whose whole past has been added, and one whose whole past is sent. No seat that
        // it closes can add to that, and the latest seats come first because what closes them usually
        // closes all the others.
        let (mut added, mut sent) = (None, None);
        for seat in ledger.seats_of(who).iter().rev() {
            let is_owed = reader == Some(who)
                && roster.stands(seat.grant)
                && applied_roster.stands(seat.grant);
            let covering = if is_owed { sent } else { added };
            if covering.is_some_and(|revocation| ledger.closes(revocation, seat)) {
                continue;
            }
            let Some(closers) = applied_behind_closure(permissions, seat) else { continue };
            let first = closers.first().copied().filter(|&it| ledger.get(it).who() == Some(who));
            let part = self.add(local, closers.clone(), &mut known);
            let whole = first.filter(|_| part.is_proven && part.is_past_of_first);
            added = whole.or(added);
            if is_owed && !closers.is_empty() {
                let lapsed = fallen.iter().filter(|&&it| permissions.ledger.closes(it, seat));
                let bounds = BTreeSet::from_iter(closers.iter().chain(lapsed).copied());
                if only_repeat_a_removal(permissions, seat, &bounds, &fallen) {
                    continue;
                }
                sent = whole.filter(|_| bounds.len() == closers.len()).or(sent);
                if bounds.iter().all(|&it| permissions.op_of(it).is_some()) {
                    self.send(local, Vec::from_iter(bounds), &mut known);
                }
            }
        }
        let Some(reader) = reader else { return };
        for motion in motions_that_would_restore(permissions, me, reader) {
            if showings.is_none_or(|it| it.allows(ledger.id(motion), reader)) {
                self.send(local, vec![motion], &mut known);
            } else {
                // She may hold it from someone else, and her vote then refers to it.
                self.add(local, vec![motion], &mut known);
            }
        }
    }

    /// Adds the past that some revocations share, which may be among those `known` from before.
    fn add(
        &mut self,
        local: Local,
        revocations: Vec<Entry>,
        known: &mut BTreeMap<Vec<Entry>, SharedPast>,
    ) -> &SharedPast {
        let part = self.parts.entry(revocations).or_insert_with_key(|revocations| {
            known.remove(revocations).unwrap_or_else(|| SharedPast::of(local, revocations))
        });
        self.past.merge(&part.past);
        part
    }

    /// As [`ReadablePast::add`], and they are sent it.
    fn send(
        &mut self,
        local: Local,
        revocations: Vec<Entry>,
        known: &mut BTreeMap<Vec<Entry>, SharedPast>,
    ) {
        let mut provable = std::mem::take(&mut self.provable);
        let part = self.add(local, revocations.clone(), known);
        if part.is_proven {
            provable.merge(&part.past);
        }
        self.provable = provable;
        self.sent.insert(revocations);
    }
}

/// The revocations behind the closing of a seat in either roster, in order of arrival, unless one of
/// them is a notice.
fn applied_behind_closure(permissions: Permissions, seat: &Seat) -> Option<Vec<Entry>> {
    let Permissions { graph, applied_roster, ledger, roster, notices } = permissions;
    let mut revocations = BTreeSet::from_iter(applied_roster.behind_closure(graph.ledger(), seat));
    if !notices.is_empty() {
        revocations.extend(roster.behind_closure(ledger, seat));
    }
    revocations.into_iter().map(|entry| permissions.op_of(entry).map(|_| entry)).collect()
}

impl SharedPast {
    /// The revocations must be in order of arrival. One that follows another has all of that one's
    /// past, so only the earliest are walked.
    fn of(Local { graph, permissions, pasts, .. }: Local, revocations: &[Entry]) -> Self {
        let mut earliest = Vec::new();
        for &revocation in revocations {
            if !earliest.iter().any(|&it| graph.ledger().in_past(it, revocation)) {
                earliest.push(revocation);
            }
        }
        let mut pasts = earliest.iter().map(|&revocation| pasts.of(graph, revocation));
        let mut past = pasts.next().unwrap_or_default();
        pasts.for_each(|other| past.intersect(&other));
        let carriers = permissions.with_past(revocations.to_vec(), |_| false);
        Self {
            is_proven: is_proven_by(graph, &past, carriers),
            is_past_of_first: earliest.len() == 1,
            past,
        }
    }
}

/// Whether each tip of `past` is a permission operation, or has its signature carried by one of the
/// revocations among `carriers`.
fn is_proven_by(graph: &Graph, past: &Cut, carriers: BTreeSet<Entry>) -> bool {
    let revocations = carriers.into_iter().filter(|&entry| graph.ledger().is_revocation(entry));
    let signed = revocations.flat_map(|entry| graph.piece(graph.op_of(entry)).after());
    let signed = BTreeSet::from_iter(signed);
    past.tips(graph).iter().all(|tip| signed.contains(tip) || graph.entry_of(*tip).is_some())
}
