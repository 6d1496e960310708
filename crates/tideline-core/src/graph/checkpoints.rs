//! The few ids that a graph keeps, from which the [others](super::ids) are hashed again.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use super::Body;
use crate::{
    Op, OpId,
    bits::Groups,
    limits::{ERASING_STRIDE, TYPING_STRIDE},
    shelved::{PAGE, Shelved},
};

/// The ids that are kept, in order of arrival.
#[derive(Clone, Debug, Default)]
pub(super) struct Checkpoints {
    pub ids: Shelved<OpId>,
    /// Each checkpoint starts a group, which holds the operations that are recomputed from it.
    pub groups: Groups,
    /// How many ids all clones have read from the snapshot one by one, and not kept. A catch-up wants one or two
    /// of each page that it touches. Once they are as many as the pages, whole pages are read and kept.
    lone_reads: Arc<AtomicUsize>,
}

impl Checkpoints {
    /// The distance between checkpoints in a run. An index needs every id on its branches.
    pub fn stride(body: Body, is_indexed: bool) -> u32 {
        match body {
            Body::Typing { .. } if !is_indexed => TYPING_STRIDE as u32,
            Body::Erasing { .. } if !is_indexed => ERASING_STRIDE as u32,
            _ => 1,
        }
    }

    pub fn push(&mut self, op: Op, id: OpId) {
        self.groups.start(op.0);
        self.ids.push(id);
    }

    /// Forgets the operations from `end` on, none of which came from a snapshot.
    pub fn truncate(&mut self, end: Op) {
        self.ids.truncate(self.groups.truncate(end.0));
    }

    /// The id of `op`, if that is a checkpoint.
    pub fn get(&self, op: Op) -> Option<OpId> {
        self.groups.is_start(op.0).then(|| self.at_or_before(op))
    }

    /// The id of the last checkpoint that is not after `op`.
    pub fn at_or_before(&self, op: Op) -> OpId {
        let index = self.groups.of(op.0);
        let is_worth_a_page =
            || self.lone_reads.fetch_add(1, Ordering::Relaxed) > self.ids.len() / PAGE;
        match self.ids.unread(index) {
            Some(read_alone) if !is_worth_a_page() => read_alone(),
            _ => self.ids[index],
        }
    }
}
