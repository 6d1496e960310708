//! The signatures that a graph keeps. Those that a snapshot held are [shelved](crate::shelved): a load
//! reads only which operations have one.
//!
//! Each has its operation's id beside it. Packs end at signatures, so those are the operations that peers name to each other.

use std::{ops::Range, sync::Arc};

use imbl::{OrdMap, OrdSet};

use super::{Graph, IdCache};
use crate::{
    Op, OpId, Proof, Refusal,
    codec::{Put, Reader},
    shelved::{PAGE, Shelf, Shelvable, Shelves, Writer},
    storable::Storable,
};

/// A snapshot is written from the signatures of so many operations at a time.
const STRIDE: usize = 128 << 10;

type Kept = (OpId, Proof);

#[derive(Clone, Debug, Default)]
pub(crate) struct Proofs {
    shelf: Shelf<Kept>,
    /// The operation of each that is on the shelf, in order.
    shelved: Arc<[Op]>,
    /// Those of them whose signatures have been let go since.
    forgotten: OrdSet<Op>,
    /// The others. An operation that is shelved is here only if it is forgotten too.
    recent: OrdMap<Op, Kept>,
}

impl Proofs {
    pub fn get(&self, op: Op) -> Option<&Kept> {
        self.recent.get(&op).or_else(|| self.shelf.get(self.place_on_shelf(op)?))
    }

    pub fn forget(&mut self, op: Op) {
        if self.recent.remove(&op).is_none() && self.place_on_shelf(op).is_some() {
            self.forgotten.insert(op);
        }
    }

    /// The operations from `first` on that have one, in order. This reads no page.
    pub fn ops_from(&self, first: Op) -> impl Iterator<Item = Op> {
        let shelved = self.shelved[self.shelved_before(first)..].iter();
        let mut shelved = shelved.filter(|&op| !self.forgotten.contains(op)).peekable();
        let mut recent = self.recent.range(first..).map(|(op, _)| op).peekable();
        std::iter::from_fn(move || {
            let next = shelved.next_if(|old| recent.peek().is_none_or(|new| old < new));
            next.or_else(|| recent.next()).copied()
        })
    }

    /// Those of some operations, in order. The pages that this reads are not kept.
    pub fn in_passing(&self, ops: Range<Op>) -> Vec<(Op, Kept)> {
        let Range { start, end } = self.shelved_before(ops.start)..self.shelved_before(ops.end);
        let mut proofs = Vec::new();
        if start < end {
            let stored = self.shelf.decode(start / PAGE..end.div_ceil(PAGE)).flatten();
            let shelved = self.shelved[start..end].iter().copied().zip(stored.skip(start % PAGE));
            proofs.extend(shelved.filter(|(op, _)| !self.forgotten.contains(op)));
        }
        proofs.extend(self.recent.range(ops).map(|(&op, &proof)| (op, proof)));
        proofs.sort_by_key(|&(op, _)| op);
        proofs
    }

    pub fn drop_pages(&mut self) {
        self.shelf.drop_pages();
    }

    fn shelved_before(&self, op: Op) -> usize {
        self.shelved.partition_point(|&it| it < op)
    }

    fn place_on_shelf(&self, op: Op) -> Option<usize> {
        self.shelved.binary_search(&op).ok().filter(|_| !self.forgotten.contains(&op))
    }

    /// Writes the whole pages of a graph that ends at `end`, and adds all else to `rest`.
    pub fn write(&self, end: Op, writer: &mut Writer, rest: &mut Vec<u8>) {
        let (mut waiting, mut page, mut last) = (Vec::new(), Vec::new(), 0);
        for start in (0..end.0).step_by(STRIDE) {
            waiting.extend(self.in_passing(Op(start)..Op(start.saturating_add(STRIDE as u32))));
            for whole in waiting.chunks_exact(PAGE) {
                let (ops, proofs): (Vec<Op>, Vec<Kept>) = whole.iter().copied().unzip();
                ops.iter()
                    .for_each(|op| rest.put_number(op.0 - std::mem::replace(&mut last, op.0)));
                page.clear();
                Kept::store_all(&proofs, &mut page);
                writer.write_page(&page);
            }
            waiting.drain(..waiting.len() / PAGE * PAGE);
        }
        writer.end_list();
        waiting.store(rest);
    }

    pub fn read(shelves: &mut Shelves, rest: &mut Reader) -> Result<Self, Refusal> {
        let shelf: Shelf<Kept> = shelves.next()?;
        let (mut shelved, mut last) = (Vec::with_capacity(shelf.len()), 0);
        for _ in 0..shelf.len() {
            last += rest.number()?;
            shelved.push(Op(last));
        }
        let recent = Storable::load(rest)?;
        Ok(Self { shelf, shelved: shelved.into(), forgotten: OrdSet::new(), recent })
    }
}

impl Graph {
    /// Keeps a signature unless one is kept already, and says whether it did.
    pub(crate) fn keep_proof(&mut self, op: Op, proof: Proof, ids: &mut IdCache) -> bool {
        let is_new = self.proof(op).is_none();
        if is_new {
            self.proofs.recent.insert(op, (self.cached_id(op, ids), proof));
        }
        is_new
    }

    /// The id of an operation that may well be signed. It then takes no hashing, and no page of the runs.
    pub(crate) fn id_of_named(&self, op: Op, ids: &mut IdCache) -> OpId {
        self.proofs.get(op).map_or_else(|| self.cached_id(op, ids), |&(id, _)| id)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::SnapshotSource;

    const END: Op = Op(3 * STRIDE as u32);

    fn reloaded(proofs: &Proofs) -> Proofs {
        let (mut bytes, mut rest) = (Vec::new(), Vec::new());
        let mut sink = |part: &[u8]| bytes.extend_from_slice(part);
        let mut writer = Writer::new(&mut sink);
        proofs.write(END, &mut writer, &mut rest);
        let directory = writer.directory;
        let source: Arc<dyn SnapshotSource> = Arc::new(bytes);
        Proofs::read(&mut Shelves::new(&source, &directory), &mut Reader::new(&rest)).unwrap()
    }

    #[test]
    fn they_are_as_a_map_is_across_snapshots_and_a_load_reads_no_page() {
        const PLACES: u32 = 300;
        let op_at = |place: u32| Op(place % PLACES * (END.0 / PLACES));
        let (mut proofs, mut model) = (Proofs::default(), BTreeMap::new());
        for step in 0..3000_u32 {
            let [low, high, kind, ..] = *blake3::hash(&step.to_le_bytes()).as_bytes();
            let op = op_at(u16::from_le_bytes([low, high]).into());
            if kind < 90 {
                proofs.forget(op);
                model.remove(&op);
            } else if proofs.get(op).is_none() {
                let kept = (OpId([high; 32]), Proof { signature: [low; 64], claimed_at_s: step });
                proofs.recent.insert(op, kept);
                assert_eq!(model.insert(op, kept), None);
            }
            if step % 400 == 0 {
                proofs = reloaded(&proofs);
            }
            let ops = op..Op(op.0 + END.0 / 4);
            assert!(proofs.ops_from(op).eq(model.range(op..).map(|it| *it.0)));
            let expected = Vec::from_iter(model.range(ops.clone()).map(|it| (*it.0, *it.1)));
            assert_eq!(proofs.in_passing(ops), expected);
            if step % 400 == 0 {
                assert!(proofs.recent.len() < PAGE && proofs.shelf.loaded_page(0).is_none());
            }
            assert_eq!(proofs.get(op_at(step)), model.get(&op_at(step)));
        }
    }
}
