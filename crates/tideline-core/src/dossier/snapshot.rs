//! A cache that spares a host from replaying two million operations each time it opens a dossier.
//!
//! A snapshot holds only what no verdict affects: the runs of the graph with the checkpoints among
//! their ids, and the order of the characters. Who is a member and what counts are decided afresh on
//! every load. The signatures in the blocks must prove exactly the operations that it holds, so a
//! snapshot that is ahead of the log, or from another log, is simply not used.

use std::{collections::BTreeSet, ops::Range};

use super::Dossier;
use crate::{
    Malformed, Op, OpId, Pack, Refusal,
    codec::{Put, Reader},
    error::require,
    graph::{Cut, Graph},
};

/// To be raised whenever the bytes change. Old snapshots are then ignored.
const VERSION: u8 = 6;

const ANOTHER_LOG: &str = "this snapshot is of another log";

impl Dossier {
    /// What [`Restore`] needs in order to rebuild this replica.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut out = vec![VERSION];
        out.put(&self.id().0);
        self.graph.write_snapshot(&mut out);
        self.text.write_snapshot(&mut out);
        out
    }
}

/// A dossier that has been rebuilt from a [snapshot](Dossier::snapshot), and is being held against its
/// blocks. The snapshot is believed, so it must be one that this host made and has kept under a checksum.
pub struct Restore {
    dossier: Dossier,
    /// How many operations the blocks so far say that they hold.
    stored: Op,
    /// The operations that their signatures prove.
    proven: Cut,
}

impl Restore {
    /// Begins, unless the snapshot is of another dossier or from another version of this crate.
    pub fn begin(id: OpId, snapshot: &[u8]) -> Result<Self, Refusal> {
        let mut from = Reader::new(snapshot);
        require(from.byte()? == VERSION && OpId::decode(&mut from)? == id, ANOTHER_LOG)?;
        let mut dossier = Dossier::new(id);
        let graph = Graph::read_snapshot(id, &mut from)?;
        let start = std::mem::replace(&mut dossier.graph, graph).mark();
        let (update, revised) = dossier.judge(start);
        dossier.text.read_snapshot(&dossier.graph, &mut from)?;
        dossier.reindex(update.added, revised, BTreeSet::new());
        from.finish()?;
        Ok(Self { dossier, stored: Op(0), proven: Cut::default() })
    }

    /// The end of the operations that the dossier holds.
    pub fn end(&self) -> Op {
        self.dossier.graph.end()
    }

    /// Takes the next block of the log, and says which operations it holds.
    pub fn feed(&mut self, block: &[u8]) -> Result<Range<Op>, Refusal> {
        let pack = Pack::decode(block)?;
        let ops = self.stored..Op(self.stored.0.saturating_add(pack.operations() as u32));
        if ops.end > self.end() {
            // Blocks on both sides of the snapshot's end have since been joined.
            self.dossier.stage_stored(block)?.commit();
        }
        let graph = &self.dossier.graph;
        for op in pack.signed_operations(graph, ops.clone()) {
            let op = op.filter(|&op| op < ops.end).ok_or(Malformed::Invalid(ANOTHER_LOG))?;
            self.proven.insert(graph, op);
        }
        self.stored = ops.end;
        Ok(ops)
    }

    /// Gives the dossier, unless the blocks did not hold exactly its operations.
    pub fn finish(self) -> Result<Dossier, Malformed> {
        let proven = self.proven.count(&self.dossier.graph);
        require(self.stored == self.end() && proven == self.end().0 as usize, ANOTHER_LOG)?;
        Ok(self.dossier)
    }
}
