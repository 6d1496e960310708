//! Choosing what goes bare with a frame of notices.

use std::collections::BTreeSet;

use tideline_core::{
    Log, Notice, Op, OpId, PackOptions,
    graph::{Cut, Graph},
    rule::Entry,
};

use super::{Bare, UNSIGNED};
use crate::{Message, limits, session::Local};

/// Whom a frame of notices is for.
#[derive(Clone, Copy)]
pub(crate) enum Hearer<'a> {
    Member,
    /// A member who is told in [haste](super::haste), and will next be sent what they can pass on.
    InHaste,
    /// Someone who may be sent only these operations and these notices.
    Outsider {
        operations: &'a Cut,
        notices: &'a [OpId],
    },
}

/// The frame that tells `notices` to someone who holds `held`. The user's own among them go bare, and a
/// member is also passed those that have come bare and still wait here.
pub(crate) fn word(local: Local, notices: Vec<Notice>, hearer: Hearer, held: &Cut) -> Message {
    let ledger = local.permissions.ledger;
    let ids = BTreeSet::from_iter(notices.iter().map(|it| it.permission.id(ledger.dossier())));
    let waiting = local.bare.iter().filter_map(|it| it.to_pass_on(ledger));
    let passed_on = waiting.filter(|it| matches!(hearer, Hearer::Member) && ids.contains(&it.id));
    let passed_on = passed_on.filter(|it| may_send_edits(local) || !it.has_edits());
    let mut bytes = 0;
    let fits = |bare: &Bare| {
        bytes += bare.size_bytes();
        bytes <= limits::BARE_FRAME_BYTES
    };
    let mut own = own(local, &ids, hearer, held);
    if let (Some(own), Hearer::InHaste) = (&mut own, hearer) {
        own.blank_ids(ledger.dossier(), &notices);
    }
    let all = own.into_iter().chain(passed_on.cloned());
    let bare = Vec::from_iter(all.take_while(fits).take(limits::BARE_A_FRAME));
    if bare.is_empty() {
        Message::Notices(notices)
    } else {
        Message::NoticesWithBare(notices, bare)
    }
}

/// A copy that may have forgotten a removal sends no new text. Its permission operations hold none.
fn may_send_edits(local: Local) -> bool {
    local.sendable.is_none()
}

/// The user's own operations among `ids`, each with the backlog that it links. If those are too much
/// for one pack, the earlier ones are probably elsewhere too, and only the latest go.
fn own(local: Local, ids: &BTreeSet<OpId>, hearer: Hearer, held: &Cut) -> Option<Bare> {
    let Local { graph, permissions, me, .. } = local;
    let ledger = permissions.ledger;
    let told = ids.iter().filter_map(|&id| permissions.op_of(ledger.find(id)?));
    let own = BTreeSet::from_iter(
        told.filter(|&op| graph.author(op) == me && hearer.may_read(graph, op)),
    );
    let mut size = 0;
    let latest = BTreeSet::from_iter(own.iter().copied().rev().take_while(|&op| {
        let has_room = size < limits::OWN_REMOVALS_SIZE;
        size += graph.piece(op).size();
        has_room
    }));
    signed(local, &own, limits::BARE_BACKLOGS, hearer, held)
        .or_else(|| signed(local, &latest, 1, hearer, held))
}

/// The user's `ops` with at most so many of the `backlogs` that they link, if that fits one pack.
fn signed(
    local: Local,
    ops: &BTreeSet<Op>,
    backlogs: usize,
    hearer: Hearer,
    held: &Cut,
) -> Option<Bare> {
    let Local { graph, me, signer, .. } = local;
    let id = graph.id(*ops.last()?);
    let links = BTreeSet::from_iter(ops.iter().flat_map(|&op| graph.piece(op).links()));
    let needs = links.difference(ops).filter(|&&link| graph.entry_of(link).is_some());
    let needs = Vec::from_iter(needs.map(|&link| graph.id(link)));

    let mut have =
        graph.cut_of(ops.iter().filter_map(|&op| graph.prev(op)).filter(|it| !ops.contains(it)));
    let (mut want, mut heeded) = (graph.cut_of(ops.iter().copied()), Vec::new());
    if may_send_edits(local)
        && let Some(backlog) = linked_backlog(local, ops, backlogs, hearer, held)
    {
        backlog.before.into_iter().for_each(|before| have.insert(graph, before));
        want.insert(graph, backlog.last);
        heeded = hearer.removals(local);
        heeded.extend((!heeded.contains(&id)).then_some(id));
    }
    let (is_hasty, own_tips) = (matches!(hearer, Hearer::InHaste), own_part(local, held));
    // If the user's disk is lost, their last edits stay the last, and so keep their signatures.
    let signed = is_hasty.then_some(&own_tips);
    let options = PackOptions { signed, short_witnesses_from: 0, ..PackOptions::default() };
    let pack = graph.next_pack_with(&mut have, &want, options).ok()??;
    let is_whole = have.covers(&want)
        && pack.len() <= limits::BARE_BYTES
        && needs.len().max(heeded.len()) <= limits::BARE_LINKS;
    let mut bare = Bare { author: me, id, needs, heeded, pack, signature: UNSIGNED };
    if !is_hasty {
        bare.signature = signer.sign(&bare.message(graph.ledger().dossier()));
    }
    is_whole.then_some(bare)
}

/// The user's own operations in `held`.
fn own_part(Local { graph, me, .. }: Local, held: &Cut) -> Cut {
    let own = held.branches().filter(|&branch| graph.branch(branch).author == me);
    graph.cut_of(own.filter_map(|branch| held.last(graph, branch)))
}

/// The edits along one log that follow `before`, up to `last`.
struct Backlog {
    before: Option<Op>,
    last: Op,
}

/// The user's latest edits that `ops` link and that are not `held`. Each operation links little that no
/// colleague is known to have, so those before are probably elsewhere too.
fn linked_backlog(
    local: Local,
    ops: &BTreeSet<Op>,
    most_backlogs: usize,
    hearer: Hearer,
    held: &Cut,
) -> Option<Backlog> {
    let graph = local.graph;
    // Only a revocation pins signatures. Which others are still kept shows what has been written since.
    let is_pinning =
        |&op: &Op| graph.entry_of(op).is_some_and(|it| graph.ledger().is_revocation(it));
    let linking =
        ops.iter().filter(|op| !matches!(hearer, Hearer::Outsider { .. }) || is_pinning(op));
    let is_own_edit = |&op: &Op| {
        let branch = graph.branch(graph.position(op).0);
        (branch.author, branch.log) == (local.me, Log::Edits)
    };
    let linked = linking.flat_map(|&op| graph.piece(op).after()).copied().filter(is_own_edit);
    let ends = BTreeSet::from_iter(linked.filter(|&op| hearer.may_read(graph, op)));
    let last = *ends.iter().rfind(|&&op| graph.proof(op).is_some())?;
    let backlogs = ends.len().min(most_backlogs) as u32;
    let (branch, seq) = graph.position(last);
    let start = held.seqs(graph, branch).end.max(seq.saturating_sub(backlogs * limits::BARE_EDITS));
    let (pieces, mut size) = (Vec::from_iter(graph.pieces_on(branch, start..seq + 1)), 0);
    let latest = pieces.into_iter().rev().take_while(|piece| {
        size += piece.size();
        size <= u64::from(backlogs) * limits::BARE_EDITS_SIZE
    });
    Some(Backlog { before: graph.prev(latest.last()?.first()), last })
}

impl Hearer<'_> {
    fn may_read(self, graph: &Graph, op: Op) -> bool {
        match self {
            Self::Member | Self::InHaste => true,
            Self::Outsider { operations, .. } => operations.contains(graph, op),
        }
    }

    /// The latest of the removals that go ahead of any text for them.
    fn removals(self, local: Local) -> Vec<OpId> {
        let (ledger, mut urgent) = (local.permissions.ledger, local.permissions.urgent());
        if let Self::Outsider { notices, .. } = self {
            let told = BTreeSet::from_iter(notices);
            urgent.retain(|&entry: &Entry| told.contains(&ledger.id(entry)));
        }
        let mut ids =
            Vec::from_iter(ledger.heads(urgent).into_iter().map(|entry| ledger.id(entry)));
        ids.sort_unstable();
        ids
    }
}
