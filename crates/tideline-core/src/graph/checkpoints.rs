//! The few ids that a graph keeps, from which the [others](super::ids) are hashed again.

use std::sync::Arc;

use super::Body;
use crate::{
    Op, OpId,
    bits::Groups,
    limits::{ERASING_STRIDE, TYPING_STRIDE},
    paged::Paged,
    reads,
};

/// The ids that are kept, in order of arrival.
#[derive(Clone, Debug, Default)]
pub(super) struct Checkpoints {
    /// Those that a snapshot held, end to end. They are most of its bytes, so they stay in its buffer.
    restored: Arc<Vec<u8>>,
    recent: Paged<OpId>,
    /// Each checkpoint starts a group, which holds the operations that are recomputed from it.
    groups: Groups,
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

    /// The checkpoints at the starts of these groups, if `ids` has one for each.
    pub fn restore(groups: Groups, ids: Vec<u8>) -> Option<Self> {
        let fits = groups.len() * size_of::<OpId>() == ids.len();
        fits.then(|| Self { restored: ids.into(), recent: Paged::default(), groups })
    }

    pub fn push(&mut self, op: Op, id: OpId) {
        self.groups.start(op.0);
        self.recent.push(id);
    }

    /// Forgets the operations from `end` on, none of which came from a snapshot.
    pub fn truncate(&mut self, end: Op) {
        self.recent.truncate(self.groups.truncate(end.0) - self.restored().len());
    }

    /// The id of `op`, if that is a checkpoint.
    pub fn get(&self, op: Op) -> Option<OpId> {
        self.groups.is_start(op.0).then(|| self.at_or_before(op))
    }

    /// The id of the last checkpoint that is not after `op`.
    pub fn at_or_before(&self, op: Op) -> OpId {
        let (restored, number) = (self.restored(), self.groups.of(op.0));
        match restored.get(number) {
            Some(&id) => {
                reads::record();
                OpId(id)
            }
            None => self.recent[number - restored.len()],
        }
    }

    /// Every id that is kept.
    pub fn ids(&self) -> impl Iterator<Item = OpId> {
        let restored = self.restored().iter().inspect(|_| reads::record());
        restored.copied().map(OpId).chain(self.recent.iter().copied())
    }

    /// The checkpoint with this id.
    pub fn find(&self, id: OpId) -> Option<Op> {
        self.groups.starts().nth(self.ids().position(|other| other == id)?).map(Op)
    }

    fn restored(&self) -> &[[u8; 32]] {
        self.restored.as_chunks().0
    }
}
