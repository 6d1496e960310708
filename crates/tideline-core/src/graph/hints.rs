//! Finding an operation by its id alone, as a person gives it.
//!
//! The first two bytes of every id are kept, in order of arrival. A search reads those, and hashes only the
//! one operation in 65,536 that begins as it should. They are never needed otherwise, so a load neither
//! reads nor checks the snapshot's, and any that are lost are hashed again.

use std::{ops::Range, sync::Arc};

use super::{Graph, IdCache};
use crate::{Op, OpId, SnapshotSource, paged::Paged, shelved::Writer};

type Hint = [u8; 2];

/// How many are read at once.
const STRIDE: usize = 64 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Hints {
    /// A snapshot, and where in it the first is.
    stored: Option<(Arc<dyn SnapshotSource>, u64)>,
    stored_count: u32,
    recent: Paged<Hint>,
}

fn hint_of(id: &OpId) -> Hint {
    [id.0[0], id.0[1]]
}

impl Hints {
    pub fn extend(&mut self, ids: &[OpId]) {
        self.recent.extend(ids.iter().map(hint_of));
    }

    /// Forgets the operations from `end` on, none of which came from a snapshot.
    pub fn truncate(&mut self, end: Op) {
        self.recent.truncate((end.0 - self.stored_count) as usize);
    }
}

impl Graph {
    /// Finds an operation by id alone. That reads two bytes for each operation, which [`Graph::locate`] does not.
    pub fn find(&self, id: OpId) -> Option<Op> {
        self.ids_beginning(|start| start == hint_of(&id)).find(|it| it.1 == id).map(|it| it.0)
    }

    /// The operations whose ids begin with two bytes that are wanted, in order, with those ids.
    pub fn ids_beginning(
        &self,
        is_wanted: impl Fn([u8; 2]) -> bool,
    ) -> impl Iterator<Item = (Op, OpId)> {
        let wanted = self.strides().flat_map(move |ops| {
            let hints = self.hints_of(ops.clone());
            let hints = ops.zip(hints.as_chunks().0);
            Vec::from_iter(hints.filter(|it| is_wanted(*it.1)).map(|it| Op(it.0)))
        });
        let mut cache = IdCache::default();
        wanted.map(move |op| (op, self.cached_id(op, &mut cache)))
    }

    pub(crate) fn write_hints(&self, writer: &mut Writer) {
        self.strides().for_each(|ops| writer.write(&self.hints_of(ops)));
    }

    /// Notes where a snapshot of this very graph has what [`Graph::write_hints`] wrote.
    pub(crate) fn shelve_hints(&mut self, source: Arc<dyn SnapshotSource>, offset: u64) {
        let stored = Some((source, offset));
        self.hints = Hints { stored, stored_count: self.end.0, recent: Paged::default() };
    }

    /// All operations, in stretches that are either stored or recent.
    fn strides(&self) -> impl Iterator<Item = Range<u32>> + use<> {
        let parts = [0..self.hints.stored_count, self.hints.stored_count..self.end.0];
        parts.into_iter().flat_map(|Range { start, end }| {
            (start..end)
                .step_by(STRIDE)
                .map(move |it| it..end.min(it.saturating_add(STRIDE as u32)))
        })
    }

    fn hints_of(&self, Range { start, end }: Range<u32>) -> Vec<u8> {
        let Hints { stored, stored_count, recent } = &self.hints;
        let Some((source, offset)) = stored.as_ref().filter(|_| start < *stored_count) else {
            let indexes = (start - stored_count) as usize..(end - stored_count) as usize;
            return Vec::from_iter(recent.range(indexes).copied()).into_flattened();
        };
        let [from, to] = [start, end].map(|op| offset + u64::from(op) * size_of::<Hint>() as u64);
        let hashed = || self.ids_of(Op(start)..Op(end)).flat_map(|id| hint_of(&id)).collect();
        source.read(from..to).unwrap_or_else(hashed)
    }
}
