//! The notices that go on the main stream ahead of a pack. The lane may open a round trip later, or
//! lose a packet, and meanwhile the peer would pass that pack on to someone whom we know to be removed.
//!
//! An edit that was written on notice of a removal does not link it. So a pack waits here until every
//! removal has gone ahead, unless the peer has **confirmed** that it holds it, or this very pack is short
//! and brings it. Nothing is presumed: a longer log may be a fork, and an earlier pack may have been turned away.

use tideline_core::{
    Log, Op, Permissions,
    graph::{Cut, Graph},
};

use crate::{Message, limits, notice::NoticeOutbox, session::local::Local};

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
    /// Whether there may be word to send.
    pub fn is_due(&self) -> bool {
        self.outbox.is_due()
    }

    /// The next frame of notices for a peer that holds `held`.
    pub fn next_word(&mut self, local: Local, held: &Cut) -> Option<Message> {
        let permissions = local.permissions;
        self.outbox.next(permissions, || permissions.urgent(), held).map(Message::Notices)
    }

    /// The next word for the waiting pack, or else that pack. A long past waits,
    /// and the pack with it, while the lane `is_telling` the same.
    pub fn poll(
        &mut self,
        local: Local,
        confirmed: &Cut,
        is_telling: bool,
    ) -> Option<(Message, usize)> {
        let (graph, pack) = (local.graph, self.pack.as_ref()?);
        // What a pack excuses must be looked at again for the next, which would make a long
        // transfer quadratic. So only a short pack excuses anything.
        let is_short = matches!(&pack.message,
            Message::Pack { bytes, .. } if bytes.len() as u64 <= limits::OWN_REMOVALS_SIZE);
        let ends = if is_short { pack.ends.as_slice() } else { &[] };
        let brings_permissions = has_permissions(graph, ends);
        if self.is_due() {
            let mut held = graph.cut_of(ends.iter().copied());
            held.merge(confirmed);
            self.outbox.fill(local.permissions, || local.permissions.urgent(), &held);
            if is_telling && self.outbox.is_long() {
                return None;
            } else if let Some(word) = self.next_word(local, &held) {
                return Some((word, 0));
            }
        }
        if brings_permissions {
            self.outbox.reconsider();
        }
        self.pack.take().map(|pack| (pack.message, pack.cost))
    }

    /// Whether it is a long past that [`Preface::poll_before_flushed`] would send.
    pub fn is_long_before_flushed(&mut self, permissions: Permissions, sent: &Cut) -> bool {
        self.outbox.fill(permissions, || permissions.urgent(), sent);
        self.outbox.is_long()
    }

    /// The next frame of notices for a peer that is about to be told that it has everything. It has
    /// not, while it lacks word of a removal that no pack can bring.
    pub fn poll_before_flushed(&mut self, permissions: Permissions, sent: &Cut) -> Option<Message> {
        let notices = self.outbox.next(permissions, || permissions.urgent(), sent);
        if notices.is_none() {
            // What has merely been sent is no excuse for the next pack.
            self.outbox.reconsider();
        }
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
