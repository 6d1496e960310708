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

/// The operations that are in `want` and not in `have`. The `last` of them is a permission operation.
pub(super) struct RecentPast {
    have: Cut,
    want: Cut,
    last: Op,
}

impl RecentPast {
    /// `ops`, and what arrived shortly before the last of them, is in their past and is not `held`.
    pub fn of(graph: &Graph, ops: &[Op], held: &Cut) -> Option<Self> {
        let last = *ops.iter().max()?;
        let mut have = graph.before(Op(last.0.saturating_sub(limits::RECENT_PAST_OPERATIONS)));
        have.merge(held);
        let mut want = have.clone();
        graph.add_history(&mut want, ops.iter().copied());
        Some(Self { have, want, last })
    }

    /// A signed pack of about as much of the end as fits in `room_bytes`. A copy that may have forgotten
    /// a removal makes none.
    pub fn pack(&self, local: Local, hearer: Hearer, room_bytes: usize) -> Option<Bare> {
        local.sendable.is_none().then_some(())?;
        let pieces = Vec::from_iter(local.graph.pieces_between(&self.have, &self.want));
        let start_within = |most_size| {
            let mut size = 0;
            let latest = pieces.iter().rev().take_while(|piece| {
                size += piece.size();
                size <= most_size
            });
            Some(latest.last()?.first())
        };
        let sizes = (0..limits::RECENT_PAST_TRIES).map(|tried| limits::RECENT_PAST_SIZE >> tried);
        let starts = BTreeSet::from_iter(sizes.filter_map(start_within));
        let mut packs = starts.into_iter().filter_map(|it| self.pack_from(local, hearer, it));
        packs.find(|it| it.size_bytes() <= room_bytes).map(|it| it.signed_by(local))
    }

    fn pack_from(&self, local: Local, hearer: Hearer, start: Op) -> Option<Bare> {
        let (graph, id) = (local.graph, local.graph.id(self.last));
        let mut have = graph.before(start);
        have.merge(&self.have);
        // One admin's work is in that admin's own bare pack already.
        let is_anothers = |branch| graph.branch(branch).author != graph.author(self.last);
        self.want.branches_beyond(&have).any(is_anothers).then_some(())?;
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
