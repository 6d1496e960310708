//! The notices that go on the main stream ahead of a pack. The lane may open a round trip later, or
//! lose a packet, and meanwhile the peer would pass that pack on to someone whom we know to be removed.
//!
//! An edit that was written on notice of a removal does not link it. So a pack waits here until every
//! removal has gone ahead, unless the peer has **confirmed** that it holds it, or this very pack brings
//! it. Nothing is presumed: a longer log may be a fork, and an earlier pack may have been turned away.

use tideline_core::{
    Log, Op, Permissions,
    graph::{Cut, Graph},
};

use crate::{Message, notice::NoticeOutbox};

/// A pack that is ready for a member.
#[derive(Debug)]
pub(super) struct Outgoing {
    pub message: Message,
    /// What it takes of their budget.
    pub cost: usize,
    /// Its last operation on each branch.
    pub ends: Vec<Op>,
}

#[derive(Debug, Default)]
pub(super) struct Preface {
    pub outbox: NoticeOutbox,
    /// The pack that waits.
    pub pack: Option<Outgoing>,
}

impl Preface {
    /// The next frame of notices for the waiting pack, or else that pack.
    pub fn poll(&mut self, permissions: Permissions, confirmed: &Cut) -> Option<(Message, usize)> {
        let (graph, ends) = (permissions.graph, &self.pack.as_ref()?.ends);
        if self.outbox.is_due() {
            let mut held = graph.cut_of(ends.iter().copied());
            held.merge(confirmed);
            if let Some(notices) = self.outbox.next(permissions, || permissions.urgent(), &held) {
                return Some((Message::Notices(notices), 0));
            }
        }
        let Outgoing { message, cost, ends } = self.pack.take()?;
        if has_permissions(graph, &ends) {
            self.outbox.reconsider();
        }
        Some((message, cost))
    }

    /// The next frame of notices for a peer that is about to be told that it has everything. It has
    /// not, while it lacks word of a removal that no pack can bring.
    pub fn poll_before_flushed(&mut self, permissions: Permissions, sent: &Cut) -> Option<Message> {
        self.outbox.reconsider();
        let notices = self.outbox.next(permissions, || permissions.urgent(), sent);
        self.outbox.reconsider();
        notices.map(Message::Notices)
    }
}

fn has_permissions(graph: &Graph, ops: &[Op]) -> bool {
    ops.iter().any(|&op| graph.branch(graph.position(op).0).log == Log::Permissions)
}

/// Whether someone who holds these operations knows of every removal that is known here.
pub(super) fn imply_all_removals(permissions: Permissions, ops: Vec<Op>) -> bool {
    let entries = ops.into_iter().filter_map(|op| permissions.graph.entry_of(op));
    let known = permissions.with_past(entries.collect(), |_| false);
    // A notice that changes nobody's standing, as when it was lost and repeated, removes nobody.
    let are_notices_moot = permissions.unsettled().next().is_none();
    let is_known = |entry| match permissions.op_of(entry) {
        Some(_) => known.contains(&entry),
        None => are_notices_moot,
    };
    permissions.urgent().into_iter().all(is_known)
}
