//! A cache that spares a host from replaying two million operations each time it opens a dossier.
//!
//! A snapshot holds the tables that grow with the typing, so that loading it visits no keystroke. That
//! includes which characters were shown, but no verdict in it is believed: who is a member and what
//! counts are decided afresh on every load, and any edit whose verdict differs is flipped. The
//! signatures in the blocks must prove exactly the operations that it holds, so a snapshot that is
//! ahead of the log, or from another log, is simply not used.
//!
//! ```text
//! checkpoints | tables | bytes of checkpoints 8 | dossier 32 | version 1
//! ```
//!
//! The checkpoints come first so that they can stay in the buffer that they were read into.

use std::ops::Range;

use super::Dossier;
use crate::{
    Malformed, Op, OpId, Pack, Refusal,
    codec::{Put, Reader},
    error::require,
    graph::{Cut, Unnamed},
    storable::Storable,
    text::Text,
};

/// To be raised whenever the bytes of anything [`Storable`] change, or what goes into them. Old
/// snapshots are then ignored.
const VERSION: u8 = 25;

const TRAILER_BYTES: usize = size_of::<u64>() + size_of::<OpId>() + 1;
const ANOTHER_LOG: &str = "this snapshot is of another log";

impl Dossier {
    /// What [`Restore`] needs in order to rebuild this replica.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.graph.write_checkpoints(&mut out);
        let checkpoint_bytes = out.len() as u64;
        self.graph.write_tables(&mut out);
        self.verdicts.store(&mut out);
        self.collision_index.store(&mut out);
        self.notable.store(&mut out);
        self.text.write_snapshot(&mut out);
        checkpoint_bytes.store(&mut out);
        out.put(&self.id().0);
        out.put_byte(VERSION);
        out
    }

    fn from_snapshot(id: OpId, mut snapshot: Vec<u8>) -> Result<Self, Refusal> {
        let (body, trailer) =
            snapshot.split_last_chunk::<TRAILER_BYTES>().ok_or(Malformed::Truncated)?;
        let trailer = &mut Reader::new(trailer);
        let checkpoint_bytes = u64::load(trailer)? as usize;
        require(OpId::decode(trailer)? == id && trailer.byte()? == VERSION, ANOTHER_LOG)?;

        let mut from = Reader::new(body.get(checkpoint_bytes..).ok_or(Malformed::Truncated)?);
        let graph = Unnamed::read(id, &mut from)?;
        let verdicts = Storable::load(&mut from)?;
        let collision_index = Storable::load(&mut from)?;
        let notable = Storable::load(&mut from)?;
        let (mut text, siblings) = Text::read_snapshot(&mut from)?;
        from.finish()?;

        snapshot.truncate(checkpoint_bytes);
        snapshot.shrink_to_fit();
        let graph = graph.name(snapshot)?;
        text.index_siblings(&graph, siblings);
        let mut dossier = Self { graph, verdicts, collision_index, notable, text, ..Self::new(id) };
        dossier.decide_afresh();
        Ok(dossier)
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
    pub fn begin(id: OpId, snapshot: Vec<u8>) -> Result<Self, Refusal> {
        let dossier = Dossier::from_snapshot(id, snapshot)?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Anchor, Founding, Signer};

    #[test]
    fn a_snapshot_that_was_made_under_other_verdicts_shows_what_counts_now() {
        let ann = Signer::from_seed([1; 32]);
        let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = dossier.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        author.insert(Anchor::after(root), "High tide").unwrap();
        author.seal().unwrap().commit();
        let digest = dossier.now().digest();

        dossier.exclude_everything();
        assert_eq!(dossier.length(root), 0);
        let restored = Dossier::from_snapshot(dossier.id(), dossier.snapshot()).unwrap();
        assert_eq!(restored.now().text(root), "High tide");
        assert_eq!(restored.now().digest(), digest);
    }
}
