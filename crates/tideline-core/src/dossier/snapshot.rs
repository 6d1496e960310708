//! A cache that spares a host from replaying two million operations each time it opens a dossier.
//!
//! A snapshot holds only what no verdict affects: the runs of the graph, and the order of the
//! characters. Who is a member and what counts are decided afresh on every load. Nor does it hold
//! the ids, which are most of the bytes: those come from the blocks, and must be the very ids that
//! it was made with. So a snapshot that is stale, or from another log, is simply not used.

use std::collections::BTreeSet;

use super::Dossier;
use crate::{
    Malformed, OpId, Refusal,
    codec::{Put, Reader},
    error::require,
    graph::Regrowth,
};

/// To be raised whenever the bytes change. Old snapshots are then ignored.
const VERSION: u8 = 5;

/// Folds ids, in order, into a check against accidents. An attacker has no say in local order.
fn fold(check: u64, id: &[u8; 32]) -> u64 {
    (check.rotate_left(5) ^ u64::from_le_bytes(std::array::from_fn(|index| id[index])))
        .wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Dossier {
    /// What [`Restore`] needs, beside the ids in the blocks, to rebuild this replica.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut out = vec![VERSION];
        out.put(&self.id().0);
        out.put_number(self.graph.end().0);
        out.put(&self.graph.ids().fold(0, |check, id| fold(check, &id.0)).to_le_bytes());
        self.graph.write_snapshot(&mut out);
        self.text.write_snapshot(&mut out);
        out
    }
}

/// A dossier being rebuilt from a [snapshot](Dossier::snapshot). The snapshot is believed, so it
/// must be one that this host made and has kept under a checksum.
pub struct Restore {
    snapshot: Vec<u8>,
    unread_bytes: usize,
    graph: Regrowth,
    ids_wanted: usize,
    check: u64,
    expected_check: u64,
}

impl Restore {
    /// Begins, unless the snapshot is of another dossier or from another version of this crate.
    pub fn begin(dossier: OpId, snapshot: Vec<u8>) -> Result<Self, Malformed> {
        let from = &mut Reader::new(&snapshot);
        require(
            from.byte()? == VERSION && OpId::decode(from)? == dossier,
            "this is some other snapshot",
        )?;
        let ids_wanted = from.number()? as usize;
        let expected_check = u64::from_le_bytes(from.array()?);
        let graph = Regrowth::begin(dossier, from)?;
        Ok(Self {
            unread_bytes: from.rest().len(),
            snapshot,
            graph,
            ids_wanted,
            check: 0,
            expected_check,
        })
    }

    /// How many more ids it needs.
    pub fn ids_wanted(&self) -> usize {
        self.ids_wanted
    }

    /// Takes as many as it needs of the ids of the next block.
    pub fn feed(&mut self, ids: &[u8]) -> Result<(), Refusal> {
        let ids = ids.as_chunks().0;
        let ids = &ids[..ids.len().min(self.ids_wanted)];
        let from = &mut Reader::new(&self.snapshot[self.snapshot.len() - self.unread_bytes..]);
        self.graph.feed(ids, from)?;
        self.unread_bytes = from.rest().len();
        self.ids_wanted -= ids.len();
        self.check = ids.iter().fold(self.check, fold);
        Ok(())
    }

    /// Decides the operations, unless the ids were not those of the snapshot.
    pub fn finish(self) -> Result<Dossier, Malformed> {
        require(
            self.ids_wanted == 0 && self.check == self.expected_check,
            "this snapshot is of another log",
        )?;
        let mut from = Reader::new(&self.snapshot[self.snapshot.len() - self.unread_bytes..]);
        let graph = self.graph.finish(&mut from)?;
        let mut dossier = Dossier::new(graph.ledger().dossier());
        let start = std::mem::replace(&mut dossier.graph, graph).mark();
        let (update, revised) = dossier.judge(start);
        dossier.text.read_snapshot(&dossier.graph, &mut from)?;
        dossier.reindex(update.added, revised, BTreeSet::new());
        from.finish()?;
        Ok(dossier)
    }
}
