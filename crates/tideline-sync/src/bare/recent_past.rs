//! The latest work that some permission operations follow, whoever wrote it.
//!
//! A removal links all that its author had seen, and the last few seconds of that may be on very few
//! disks. So one more pack goes with its word, which has the removal and as much of the end of its past
//! as is cheap to send. Older work has had time to spread.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Op,
    graph::{Cut, Graph},
};

use super::{Bare, Hearer};
use crate::{Message, limits, session::Local};

/// Adds to the `word` for a `member` the recent past of what goes bare in it, beyond what they have `held`.
pub(crate) fn with_recent_past(local: Local, word: Message, member: Key, held: &Cut) -> Message {
    let Message::NoticesWithBare(notices, mut bare) = word else { return word };
    let (graph, ledger) = (local.graph, local.graph.ledger());
    let ops = Vec::from_iter(bare.iter().filter_map(|it| Some(graph.op_of(ledger.find(it.id)?))));
    let past = match local.listening {
        _ if bare.len() == limits::BARE_A_FRAME => None,
        Some(_) => Bare::envelope_for_member(local, &notices, member, held),
        None => RecentPast::of(graph, &ops, held)
            .and_then(|it| it.pack(local, Hearer::Member, limits::RECENT_PAST_BYTES)),
    };
    bare.extend(past);
    Message::NoticesWithBare(notices, bare)
}

/// A pack of the user's `ops` and far more of their past, beyond what is `held`, for her own disk to keep.
/// There is none if its edits are so few that an ordinary spare has room for them.
pub(crate) fn long_past(local: Local, ops: &[Op], held: &Cut) -> Option<Bare> {
    let past = RecentPast::among(limits::LONG_PAST_OPERATIONS, local.graph, ops, held)?;
    let (pieces, mut size) = (local.graph.pieces_between(&past.have, &past.want), 0);
    let is_long = pieces.filter(|it| local.graph.entry_of(it.first()).is_none()).any(|piece| {
        size += piece.size();
        size > limits::RECENT_PAST_SIZE >> (limits::RECENT_PAST_TRIES - 1)
    });
    is_long.then_some(())?;
    let mut packs = past
        .starts(local.graph, limits::LONG_PAST_SIZE)
        .filter_map(|start| past.pack_from(local, Hearer::Member, start));
    packs.find(|it| it.size_bytes() <= limits::LONG_PAST_BYTES).map(|it| it.signed_by(local))
}

/// The operations that are in `want` and not in `have`. The `last` of them is a permission operation.
pub(super) struct RecentPast {
    have: Cut,
    want: Cut,
    last: Op,
}

impl RecentPast {
    /// `ops`, and what arrived shortly before the last of them, is in their past and is not `held`.
    pub fn of(graph: &Graph, ops: &[Op], held: &Cut) -> Option<Self> {
        Self::among(limits::RECENT_PAST_OPERATIONS, graph, ops, held)
    }

    /// The same, of so many `arrivals`.
    fn among(arrivals: u32, graph: &Graph, ops: &[Op], held: &Cut) -> Option<Self> {
        let last = *ops.iter().max()?;
        let mut have = graph.before(Op(last.0.saturating_sub(arrivals)));
        have.merge(held);
        let mut want = have.clone();
        graph.add_history(&mut want, ops.iter().copied());
        Some(Self { have, want, last })
    }

    /// A signed pack of about as much of the end as fits in `room_bytes`. A copy that may have forgotten
    /// a removal makes none.
    pub fn pack(&self, local: Local, hearer: Hearer, room_bytes: usize) -> Option<Bare> {
        local.sendable.is_none().then_some(())?;
        let mut packs = self
            .starts(local.graph, limits::RECENT_PAST_SIZE)
            .filter(|&start| self.has_work_of_others(local.graph, start))
            .filter_map(|start| self.pack_from(local, hearer, start));
        packs.find(|it| it.size_bytes() <= room_bytes).map(|it| it.signed_by(local))
    }

    /// Where a pack might start, earliest first: with `most_size` to go, with half of that, and so on.
    fn starts(&self, graph: &Graph, most_size: u64) -> impl Iterator<Item = Op> {
        let pieces = Vec::from_iter(graph.pieces_between(&self.have, &self.want));
        let start_within = |most_size| {
            let mut size = 0;
            let latest = pieces.iter().rev().take_while(|piece| {
                size += piece.size();
                size <= most_size
            });
            Some(latest.last()?.first())
        };
        let sizes = (0..limits::RECENT_PAST_TRIES).map(|tried| most_size >> tried);
        BTreeSet::from_iter(sizes.filter_map(start_within)).into_iter()
    }

    /// One admin's work is in that admin's own bare pack already.
    fn has_work_of_others(&self, graph: &Graph, start: Op) -> bool {
        let is_anothers = |branch| graph.branch(branch).author != graph.author(self.last);
        self.want.branches_beyond(&self.before(graph, start)).any(is_anothers)
    }

    /// What a pack that has this `start` leaves out.
    fn before(&self, graph: &Graph, start: Op) -> Cut {
        let mut have = graph.before(start);
        have.merge(&self.have);
        have
    }

    fn pack_from(&self, local: Local, hearer: Hearer, start: Op) -> Option<Bare> {
        let (graph, id) = (local.graph, local.graph.id(self.last));
        let mut have = self.before(graph, start);
        let links = graph.pieces_between(&have, &self.want).flat_map(|piece| piece.links());
        let needs =
            links.filter(|&it| have.contains(graph, it)).filter_map(|it| graph.entry_of(it));
        let needs = graph.ledger().heads(BTreeSet::from_iter(needs));
        let needs = Vec::from_iter(needs.into_iter().map(|it| graph.ledger().id(it)));
        let heeded = hearer.heeded(local, id);
        let pack = graph.next_pack(&mut have, &self.want).ok()??;
        let is_whole =
            have.covers(&self.want) && needs.len().max(heeded.len()) <= limits::BARE_LINKS;
        is_whole.then_some(Bare::unsigned(local.me, id, needs, heeded, pack))
    }
}
