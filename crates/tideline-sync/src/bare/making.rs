//! Choosing what goes bare with a frame of notices.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tideline_core::{
    Key, Log, Notice, Op, OpId, PackOptions,
    graph::{Cut, Graph},
    rule::Entry,
};

use super::{Bare, witnesses::retain_unwitnessed};
use crate::{Message, limits, session::Local};

/// Whom a frame of notices is for.
#[derive(Clone, Copy)]
pub(crate) enum Hearer<'a> {
    Member,
    /// A member who is told in [haste](super::haste), and will next be sent what they can pass on.
    InHaste,
    /// Whichever member opens an [envelope](super::envelope).
    ByEnvelope,
    /// Someone who may be sent only these operations and these notices.
    Outsider {
        operations: &'a Cut,
        notices: &'a [OpId],
    },
}

/// The frame that tells `notices` to someone who holds `held`. The user's own among them go bare, and
/// so do those that may be on only one other disk. A member is also passed those that have come bare and
/// still wait here.
pub(crate) fn word(local: Local, notices: Vec<Notice>, hearer: Hearer, held: &Cut) -> Message {
    word_without(local, notices, hearer, held, &[])
}

/// The same, but these operations, in ascending order, do not go bare.
pub(crate) fn word_without(
    local: Local,
    notices: Vec<Notice>,
    hearer: Hearer,
    held: &Cut,
    left_out: &[Op],
) -> Message {
    let ledger = local.permissions.ledger;
    let ids = BTreeSet::from_iter(notices.iter().map(|it| it.permission.id(ledger.dossier())));
    let is_due = |it: &&Bare| {
        hearer.is_passed(it)
            && it.goes_with().iter().any(|id| ids.contains(id))
            && (may_send_edits(local) || !it.has_edits() || it.is_envelope())
    };
    let passed_on = local.bare.iter().filter_map(|it| it.to_pass_on(ledger)).filter(is_due);
    // The signed form may never come. The operations bear their author's signatures, so a member's will do.
    let hasty = local.bare.iter().filter_map(|it| it.to_vouch_for(ledger)).filter(is_due);
    let vouched_for = hasty.map(|it| Bare { author: local.me, ..it.clone() }.signed_by(local));
    let passed_on = passed_on.cloned().chain(vouched_for);
    let mut bytes = 0;
    let fits = |bare: &Bare| {
        bytes += bare.size_bytes();
        bytes <= limits::BARE_FRAME_BYTES
    };
    let mut applied = applied_by_author(local, &ids, hearer);
    applied.values_mut().for_each(|ops| ops.retain(|op| left_out.binary_search(op).is_err()));
    let mut own = applied.remove(&local.me).and_then(|ops| pack(local, &ops, hearer, held));
    if let (Some(own), Hearer::InHaste) = (&mut own, hearer) {
        own.blank_ids(ledger.dossier(), &notices);
    }
    let all = own.into_iter().chain(passed_on).chain(relayed(local, applied, hearer, held));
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

/// The operations among `ids` that are in the graph, and that the hearer may be sent.
fn applied_by_author(
    Local { graph, permissions, .. }: Local,
    ids: &BTreeSet<OpId>,
    hearer: Hearer,
) -> BTreeMap<Key, BTreeSet<Op>> {
    let mut applied = BTreeMap::<Key, BTreeSet<Op>>::new();
    let told = ids.iter().filter_map(|&id| permissions.op_of(permissions.ledger.find(id)?));
    for op in told.filter(|&op| hearer.may_read(graph, op)) {
        applied.entry(graph.author(op)).or_default().insert(op);
    }
    applied
}

/// A pack for each of the few colleagues whose operations came last. An outsider must not learn who else
/// holds those or has written since, so he is sent them regardless.
fn relayed(
    local: Local,
    applied: BTreeMap<Key, BTreeSet<Op>>,
    hearer: Hearer,
    held: &Cut,
) -> impl Iterator<Item = Bare> {
    let mut applied = Vec::from_iter(applied);
    applied.sort_by_key(|(_, ops)| Reverse(ops.last().copied()));
    applied.into_iter().take(limits::BARE_COLLEAGUES).filter_map(move |(author, mut ops)| {
        if !hearer.is_seen_by_outsider() {
            retain_unwitnessed(local, author, &mut ops);
        }
        pack(local, &ops, hearer, held)
    })
}

/// One admin's `ops`, each with the backlog that it links. If those are too much for one pack, the
/// earlier ones are probably elsewhere too, and only the latest go.
fn pack(local: Local, ops: &BTreeSet<Op>, hearer: Hearer, held: &Cut) -> Option<Bare> {
    let (graph, mut size) = (local.graph, 0);
    let latest = BTreeSet::from_iter(ops.iter().copied().rev().take_while(|&op| {
        let has_room = size < limits::OWN_REMOVALS_SIZE;
        size += graph.piece(op).size();
        has_room
    }));
    signed(local, ops, limits::BARE_BACKLOGS, hearer, held)
        .or_else(|| signed(local, &latest, 1, hearer, held))
}

/// One admin's `ops` with at most so many of the `backlogs` that they link, if that fits one pack.
fn signed(
    local: Local,
    ops: &BTreeSet<Op>,
    backlogs: usize,
    hearer: Hearer,
    held: &Cut,
) -> Option<Bare> {
    let Local { graph, me, .. } = local;
    let (id, admin) = ops.last().map(|&op| (graph.id(op), graph.author(op)))?;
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
        heeded = hearer.heeded(local, id);
    }
    let (is_hasty, own_tips) = (matches!(hearer, Hearer::InHaste), part_by(graph, admin, held));
    // If the admin's disk is lost, their last edits stay the last, and so keep their signatures.
    let signed = is_hasty.then_some(&own_tips);
    let options = PackOptions { signed, short_witnesses_from: 0, ..PackOptions::default() };
    let pack = graph.next_pack_with(&mut have, &want, options).ok()??;
    let is_whole = have.covers(&want)
        && pack.len() <= limits::BARE_BYTES
        && needs.len().max(heeded.len()) <= limits::BARE_LINKS;
    let bare = Bare::unsigned(me, id, needs, heeded, pack);
    is_whole.then(|| if is_hasty { bare } else { bare.signed_by(local) })
}

/// The operations in `held` that `author` signed.
fn part_by(graph: &Graph, author: Key, held: &Cut) -> Cut {
    let own = held.branches().filter(|&branch| graph.branch(branch).author == author);
    graph.cut_of(own.filter_map(|branch| held.last(graph, branch)))
}

/// The edits along one log that follow `before`, up to `last`.
struct Backlog {
    before: Option<Op>,
    last: Op,
}

/// Their author's latest edits that `ops` link and that are not `held`. Each operation links little that no
/// colleague is known to have, so those before are probably elsewhere too.
fn linked_backlog(
    local: Local,
    ops: &BTreeSet<Op>,
    most_backlogs: usize,
    hearer: Hearer,
    held: &Cut,
) -> Option<Backlog> {
    let graph = local.graph;
    let admin = graph.author(*ops.last()?);
    // Only a revocation pins signatures. Which others are still kept shows what has been written since.
    let is_pinning =
        |&op: &Op| graph.entry_of(op).is_some_and(|it| graph.ledger().is_revocation(it));
    let linking = ops.iter().filter(|op| !hearer.is_seen_by_outsider() || is_pinning(op));
    let is_own_edit = |&op: &Op| {
        let branch = graph.branch(graph.position(op).0);
        (branch.author, branch.log) == (admin, Log::Edits)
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
    /// Whether the frame must not depend on what has happened since its operations.
    fn is_seen_by_outsider(self) -> bool {
        matches!(self, Self::Outsider { .. } | Self::ByEnvelope)
    }

    /// Whether they are passed a pack that waits here.
    fn is_passed(self, waiting: &Bare) -> bool {
        match self {
            Self::Member => true,
            Self::ByEnvelope => !waiting.is_envelope(),
            Self::Outsider { .. } => waiting.is_envelope() && !waiting.has_edits(),
            Self::InHaste => false,
        }
    }

    fn may_read(self, graph: &Graph, op: Op) -> bool {
        match self {
            Self::Member | Self::InHaste | Self::ByEnvelope => true,
            Self::Outsider { operations, .. } => operations.contains(graph, op),
        }
    }

    /// The operation `id`, and the latest of the removals that go ahead of any text that it links.
    pub(super) fn heeded(self, local: Local, id: OpId) -> Vec<OpId> {
        let (ledger, mut urgent) = (local.permissions.ledger, local.permissions.urgent());
        if let Self::Outsider { notices, .. } = self {
            let told = BTreeSet::from_iter(notices);
            urgent.retain(|&entry: &Entry| told.contains(&ledger.id(entry)));
        } else if let (Self::ByEnvelope, Some(linking)) = (self, ledger.find(id)) {
            // The text is older than these, and its carrier may never be told of them.
            urgent.retain(|&entry| !ledger.in_past(linking, entry));
        }
        let mut ids =
            Vec::from_iter(ledger.heads(urgent).into_iter().map(|entry| ledger.id(entry)));
        ids.sort_unstable();
        ids.extend((!ids.contains(&id)).then_some(id));
        ids
    }
}
