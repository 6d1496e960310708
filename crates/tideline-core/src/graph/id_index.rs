//! Operations by the start of their ids.
//!
//! Ids are random, so putting each into a tree would wait on memory at every step, and take three
//! times as long as hashing it. They are kept instead in a few sorted lists, each more than twice as
//! long as the next, and a new list is merged with those that are not.

use std::sync::Arc;

use crate::{Op, OpId};

#[derive(Clone, Debug, Default)]
pub(super) struct IdIndex {
    /// In order of arrival.
    lists: Vec<List>,
}

#[derive(Clone, Debug)]
struct List {
    /// No operation in this list or an earlier one is at or beyond this.
    end: Op,
    entries: Arc<Vec<(u64, Op)>>,
}

/// The first eight bytes of an id. Any that are not given are `missing`.
fn start_of(id: &[u8], missing: u8) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| id.get(index).copied().unwrap_or(missing)))
}

impl IdIndex {
    /// Adds the latest operations, which end at `end`.
    pub fn extend(&mut self, ops: impl Iterator<Item = (OpId, Op)>, end: Op) {
        let mut entries = Vec::from_iter(ops.map(|(id, op)| (start_of(&id.0, 0), op)));
        entries.sort_unstable();
        while let Some(list) = self.lists.pop_if(|list| list.entries.len() <= 2 * entries.len()) {
            entries.extend(list.entries.iter());
            // The stable sort finds the two sorted halves, and merges them.
            entries.sort();
        }
        self.lists.push(List { end, entries: entries.into() });
    }

    /// Forgets the operations from `end` on.
    pub fn truncate(&mut self, end: Op) {
        let mut kept = None;
        while let Some(list) = self.lists.pop_if(|list| list.end > end) {
            let mut entries = Arc::unwrap_or_clone(list.entries);
            entries.retain(|&(_, op)| op < end);
            kept = Some(entries).filter(|entries| !entries.is_empty());
        }
        self.lists.extend(kept.map(|entries| List { end, entries: entries.into() }));
    }

    /// The operations whose ids begin as `id` does, for up to eight bytes.
    pub fn like(&self, id: &[u8]) -> impl Iterator<Item = Op> {
        let (start, last) = (start_of(id, 0), start_of(id, u8::MAX));
        self.lists.iter().flat_map(move |list| {
            let from = list.entries.partition_point(|&(other, _)| other < start);
            let alike = list.entries[from..].iter().take_while(move |&&(other, _)| other <= last);
            alike.map(|&(_, op)| op)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_can_be_cut_back_through_lists_that_were_merged() {
        let id = |op: u32| *blake3::hash(&op.to_le_bytes()).as_bytes();
        let (mut index, mut end) = (IdIndex::default(), 0);
        for (added, dropped) in [(100, 0), (1, 0), (1, 0), (70, 71), (3, 0), (500, 550), (9, 2)] {
            let ids = Vec::from_iter((end..end + added).map(id));
            index.extend(ids.into_iter().map(OpId).zip((end..).map(Op)), Op(end + added));
            end = end + added - dropped;
            index.truncate(Op(end));
            for op in 0..700 {
                let expected = Vec::from_iter((op < end).then_some(Op(op)));
                assert_eq!(Vec::from_iter(index.like(&id(op))), expected);
            }
        }
    }
}
