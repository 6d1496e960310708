//! The long [bare](crate::bare) copies that a catch-up makes needless.
//!
//! A removal pins the signature of every tip that its author had seen, so among many writers its bare
//! copy is as long as days of their work. If it was here before the two compared tips, the member is
//! about to get it whole, from us or from whoever else is bringing them up to date. Its notice then
//! goes alone, and the copy follows only if they are slow to confirm the operation.
//!
//! The user's own never waits, since it may be on no other disk.

use std::collections::BTreeSet;

use tideline_core::{Notice, Op, graph::Cut};

use crate::{Millis, limits, session::local::Local};

#[derive(Debug, Default)]
pub(super) struct Deferred {
    /// The operations whose notices have gone alone.
    ops: BTreeSet<Op>,
    /// When they go bare. Neither a later notice nor a new epoch sets this back.
    due: Option<Millis>,
}

impl Deferred {
    /// Those of `notices` whose copies are to wait, in order, given the end of the graph at our tips.
    pub fn defer(&mut self, local: Local, notices: &[Notice], tips_end: Option<Op>) -> Vec<Op> {
        let Local { graph, me, now, .. } = local;
        // A copy that is not sound may be unable to send the operation whole.
        let Some(end) = tips_end.filter(|_| local.sendable.is_none()) else { return Vec::new() };
        let ledger = graph.ledger();
        let others = notices.iter().map(|it| &it.permission).filter(|it| it.author != me);
        let ops = others.filter_map(|it| Some(graph.op_of(ledger.find(it.id(ledger.dossier()))?)));
        let is_long =
            |&op: &Op| op < end && graph.piece(op).after().len() > limits::PROMPT_BARE_LINKS;
        let mut deferred = Vec::from_iter(ops.filter(is_long));
        deferred.sort_unstable();
        if !deferred.is_empty() {
            self.ops.extend(&deferred);
            self.due.get_or_insert(now + limits::BARE_PATIENCE);
        }
        deferred
    }

    /// They have declined a pack, so the operations may be long in coming.
    pub fn hurry(&mut self) {
        self.due = self.due.min(Some(0));
    }

    /// The notices to tell again with their copies, once it is time. Those that they have `confirmed` need not be.
    pub fn take_due(&mut self, local: Local, confirmed: &Cut) -> Option<Vec<Notice>> {
        let Local { graph, permissions, now, .. } = local;
        self.ops.retain(|&op| !confirmed.contains(graph, op));
        self.due.take_if(|due| *due <= now || self.ops.is_empty())?;
        let (ledger, ops) = (graph.ledger(), std::mem::take(&mut self.ops));
        let ids = ops.into_iter().filter_map(|op| Some(ledger.id(graph.entry_of(op)?)));
        let notices = ids.filter_map(|id| permissions.notice(permissions.ledger.find(id)?));
        let mut bytes = 0;
        let fits = |notice: &Notice| {
            let has_room = bytes < limits::NOTICES_BYTES;
            bytes += notice.size_bytes();
            has_room
        };
        // Only the latest go bare in any frame.
        let mut latest = Vec::from_iter(notices.rev().take(limits::NOTICES).take_while(fits));
        latest.reverse();
        (!latest.is_empty()).then_some(latest)
    }

    pub fn next_tick(&self, now: Millis) -> Option<Millis> {
        self.due.filter(|&due| due > now)
    }

    pub fn is_idle(&self) -> bool {
        self.due.is_none()
    }
}
