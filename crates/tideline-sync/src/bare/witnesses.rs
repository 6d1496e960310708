//! Which of other people's permission operations may be on no disks but their author's and this one.
//!
//! Word of such an operation is stranded if both are lost, so it is passed on bare. Once a third member
//! is known to hold it, a notice is enough. That keeps the cost to the author's own partners, however
//! many members there are.

use std::{collections::BTreeSet, ops::Range};

use tideline_core::{Key, Log, Op};

use crate::{Access, Disk, Replica, session::Local};

impl<D: Disk> Replica<D> {
    /// Notes that `sender` has brought the `added` operations, and so holds them.
    pub(crate) fn note_witness(&mut self, sender: Key, added: Range<Op>) {
        if self.access(sender) == Access::Member {
            let graph = self.dossier.graph();
            let brought = graph.pieces(added).filter_map(|piece| graph.entry_of(piece.first()));
            let relayed = brought.filter(|&entry| graph.ledger().get(entry).author != sender);
            self.witnessed.extend(relayed.map(|entry| graph.ledger().id(entry)));
        }
    }
}

/// Keeps those of the `ops` by `author` that no other member has sent here, or is seen to have built on.
pub(super) fn retain_unwitnessed(local: Local, author: Key, ops: &mut BTreeSet<Op>) {
    let Local { graph, permissions, me, witnessed, .. } = local;
    ops.retain(|&op| !witnessed.contains(&graph.id(op)));
    let Some(first) = ops.first().and_then(|&op| graph.entry_of(op)) else { return };
    let tip = |who, log| Some(graph.branch(*graph.branches_of(who, log).last()?).tip());
    let heads_seen_by = |who| {
        let by_edit = tip(who, Log::Edits).map_or(&[][..], |edit| graph.last_after(edit));
        by_edit.iter().copied().chain(tip(who, Log::Permissions))
    };
    let members = permissions.roster.members().map(|(who, _)| who);
    let heads = members.filter(|&who| who != author && who != me).flat_map(heads_seen_by);
    let heads = BTreeSet::from_iter(heads.filter_map(|op| graph.entry_of(op)));
    let seen = permissions.with_past(Vec::from_iter(heads), |entry| entry < first);
    ops.retain(|&op| graph.entry_of(op).is_some_and(|entry| !seen.contains(&entry)));
}
