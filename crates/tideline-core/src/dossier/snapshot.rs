//! A cache that spares a host from replaying two million operations each time it opens a dossier.
//!
//! A snapshot holds the tables that grow with the typing, so that loading it visits no keystroke. That
//! includes which characters were shown, but no verdict in it is believed: who is a member and what
//! counts are decided afresh on every load, and any edit whose verdict differs is flipped. The
//! signatures in the blocks must prove exactly the operations that it holds, so a snapshot that is
//! ahead of the log, or from another log, is simply not used.
//!
//! ```text
//! pages | hints | tables | text | directory of pages | where those four begin 8 each | operations 4 | dossier 32 | version 1
//! ```
//!
//! The pages are three quarters of it. They are checked at a load, and then [left where they are](crate::shelved).

use std::{ops::Range, sync::Arc};

use super::{Dossier, merge::collision::Index};
use crate::{
    Malformed, Op, OpId, Pack, Refusal, SnapshotSource,
    bits::Bits,
    codec::{Put, Reader},
    error::require,
    graph::{Branchless, Edition, Name},
    parts::{Parts, PartsWriter},
    shelved::{Shelf, Shelves, Writer},
    storable::Storable,
    text::Text,
};

/// To be raised whenever the bytes of anything [`Storable`] change, or what goes into them. Old
/// snapshots are then ignored.
const VERSION: u8 = 41;

const TRAILER_BYTES: u64 = 4 * 8 + 4 + 32 + 1;
const ANOTHER_LOG: &str = "this snapshot is of another log";

/// A dossier's tables as a load would have them. After a first copy, a replay or a walk through the whole
/// history, that is a fraction of what is in memory.
pub struct Shelving {
    edition: Edition,
    dossier: Dossier,
}

/// Where the parts of a snapshot are, and how many operations it holds.
struct Trailer {
    pages: Range<u64>,
    tables: Range<u64>,
    text: Range<u64>,
    directory: Range<u64>,
    end: Op,
}

impl Trailer {
    fn read(id: OpId, source: &dyn SnapshotSource) -> Result<Self, Refusal> {
        let start = source.size_bytes().checked_sub(TRAILER_BYTES).ok_or(Malformed::Truncated)?;
        let bytes = read(source, &(start..source.size_bytes()))?;
        let from = &mut Reader::new(&bytes);
        let (hints, (tables, text, directory)) = Storable::load(from)?;
        let end = Op(u32::from_le_bytes(from.array()?));
        require(OpId::decode(from)? == id && from.byte()? == VERSION, ANOTHER_LOG)?;
        Ok(Self {
            pages: 0..hints,
            tables: tables..text,
            text: text..directory,
            directory: directory..start,
            end,
        })
    }
}

fn read(source: &dyn SnapshotSource, bytes: &Range<u64>) -> Result<Vec<u8>, Malformed> {
    source.read(bytes.clone()).ok_or(Malformed::Truncated)
}

impl Dossier {
    /// What [`Restore`] needs in order to rebuild this replica.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.write_snapshot(&mut |bytes| out.put(bytes));
        out
    }

    /// Gives `sink` the same bytes a part at a time, so that they need not all be in memory.
    pub fn write_snapshot(&self, sink: &mut dyn FnMut(&[u8])) {
        let (mut writer, mut out) = (Writer::new(sink), PartsWriter::default());
        // First, while it is least likely that a later clone has kept another.
        let mut survey = Vec::new();
        self.write_survey(&mut survey);
        let mut text = Vec::new();
        self.text.write_snapshot(&mut writer, &mut text);
        self.graph.write_snapshot(&mut writer, &mut out);
        self.collision_index.write(&self.graph, &mut writer, out.item());
        self.verdicts.store(out.item());
        self.notable.store(out.item());
        out.item().put(&survey);
        let hints = writer.offset;
        self.graph.write_hints(&mut writer);
        let tables = writer.offset;
        out.finish(&mut writer);
        let mut out = text;
        let (text, directory) = (writer.offset, writer.offset + out.len() as u64);
        out.put(&writer.directory);
        (hints, (tables, text, directory)).store(&mut out);
        out.put(&self.graph.end().0.to_le_bytes());
        out.put(&self.id().0);
        out.put_byte(VERSION);
        writer.write(&out);
    }

    /// Reads the snapshot that this very copy has just written, for [`Dossier::reshelve`].
    pub fn shelved_in(&self, snapshot: impl SnapshotSource + 'static) -> Option<Shelving> {
        let dossier = Self::from_snapshot(self.id(), Arc::new(snapshot)).ok()?;
        Some(Shelving { edition: self.graph.edition, dossier })
    }

    /// Leaves to a snapshot all that a load would, unless operations have been added since. Returns
    /// what is no longer needed, which takes a while to free.
    pub fn reshelve(&mut self, mut shelving: Shelving) -> Shelving {
        let Shelving { edition, dossier } = &mut shelving;
        if *edition == self.graph.edition {
            self.graph.exchange_operations(&mut dossier.graph);
            std::mem::swap(&mut self.text, &mut dossier.text);
            self.collision_index.exchange_tables(&mut dossier.collision_index);
        }
        shelving
    }

    /// Frees the pages that have been read from its snapshot. Any that is needed again is read again.
    pub fn drop_pages(&mut self) {
        self.graph.drop_pages();
        self.text.drop_pages();
        self.collision_index.drop_pages();
    }

    fn from_snapshot(id: OpId, source: Arc<dyn SnapshotSource>) -> Result<Self, Refusal> {
        let trailer = Trailer::read(id, &*source)?;
        let directory = read(&*source, &trailer.directory)?;
        let mut shelves = Shelves::new(&source, &directory);
        let leaves: Shelf<_> = shelves.next()?;
        let mut read_tables = || {
            let mut from = Parts::new(&*source, trailer.tables.clone());
            let graph = Branchless::read(id, &mut shelves, &mut from)?;
            let mut collision_index = from.item(|it| Index::read(&mut shelves, it))?;
            let (verdicts, notable) = (from.item(Storable::load)?, from.item(Storable::load)?);
            from.item(|it| collision_index.read_survey(it))?;
            from.finish()?;
            Ok::<_, Refusal>((graph, collision_index, verdicts, notable))
        };
        let read_text = || {
            Text::read_snapshot(leaves.clone(), &mut Reader::new(&read(&*source, &trailer.text)?))
        };
        let (mut tables, mut text, mut are_pages_sound) = (None, None, false);
        source.run_all(&mut [
            &mut || tables = Some(read_tables()),
            &mut || text = Some(read_text()),
            &mut || are_pages_sound = source.check(trailer.pages.clone()),
        ]);
        let (Some(tables), Some(text), true) = (tables, text, are_pages_sound) else {
            return Err(Malformed::Truncated.into());
        };
        let ((graph, collision_index, verdicts, notable), text) = (tables?, text?);
        let mut graph = graph.regrow();
        graph.shelve_hints(source, trailer.pages.end);
        let mut dossier = Self { graph, verdicts, collision_index, notable, text, ..Self::new(id) };
        dossier.decide_afresh();
        Ok(dossier)
    }
}

/// All that a snapshot is held against, of a block that it covers. Making one needs no snapshot, so the
/// log can be read while that is.
pub struct Outline {
    operations: u32,
    /// What it has signatures on.
    signed: Vec<Name>,
}

impl Outline {
    /// That of a block.
    pub fn of(block: &[u8]) -> Result<Self, Malformed> {
        let (operations, signed) = Pack::outline(block)?;
        Ok(Self { operations: operations as u32, signed })
    }

    /// How many operations the block says that it holds.
    pub fn operations(&self) -> u32 {
        self.operations
    }
}

/// A dossier that has been rebuilt from a [snapshot](Dossier::snapshot), and is being held against its
/// blocks. The snapshot is believed, so it must be one that this host made and has kept under a checksum.
pub struct Restore {
    dossier: Dossier,
    /// How many operations the blocks so far say that they hold.
    stored: Op,
    /// The operations that they have signatures on.
    signed: Bits,
}

impl Restore {
    /// Begins, unless the snapshot is damaged, of another dossier or from another version of this crate.
    pub fn begin(id: OpId, snapshot: impl SnapshotSource + 'static) -> Result<Self, Refusal> {
        let dossier = Dossier::from_snapshot(id, Arc::new(snapshot))?;
        Ok(Self { dossier, stored: Op(0), signed: Bits::default() })
    }

    /// What [`Restore::end`] would be at the beginning. This reads next to nothing.
    pub fn end_of(id: OpId, snapshot: &dyn SnapshotSource) -> Result<Op, Refusal> {
        Ok(Trailer::read(id, snapshot)?.end)
    }

    /// The end of the operations that the dossier holds.
    pub fn end(&self) -> Op {
        self.dossier.graph.end()
    }

    /// Takes the next block of the log, and says which operations it holds.
    pub fn feed(&mut self, block: &[u8]) -> Result<Range<Op>, Refusal> {
        let outline = Outline::of(block)?;
        if self.stored.0.saturating_add(outline.operations) > self.end().0 {
            // Blocks on both sides of the snapshot's end have since been joined.
            self.dossier.stage_stored(block)?.commit();
        }
        self.feed_outline(&outline)
    }

    /// The same for a block that does not go beyond the snapshot.
    pub fn feed_outline(&mut self, outline: &Outline) -> Result<Range<Op>, Refusal> {
        let ops = self.stored..Op(self.stored.0.saturating_add(outline.operations));
        // Most are the signatures that the graph keeps, in the same order. Those leave no page in memory.
        let graph = &self.dossier.graph;
        let mut kept = graph.proofs.in_passing(ops.clone()).into_iter().peekable();
        for name in &outline.signed {
            let next = kept.next_if(|(_, (id, _))| name.fits(*id)).map(|(op, _)| op);
            let op = next.or_else(|| graph.locate(name));
            while kept.next_if(|&(it, _)| Some(it) <= op).is_some() {}
            let op = op.filter(|&op| op < ops.end).ok_or(Malformed::Invalid(ANOTHER_LOG))?;
            self.signed.insert(op.0);
        }
        self.stored = ops.end;
        Ok(ops)
    }

    /// Gives the dossier, unless the blocks did not hold exactly its operations.
    pub fn finish(self) -> Result<Dossier, Malformed> {
        // A signature proves all that its operation reaches by `prev`, and nothing reaches a tip.
        let is_proven =
            self.dossier.graph.branches().all(|(_, it)| self.signed.contains(it.tip().0));
        require(self.stored == self.end() && is_proven, ANOTHER_LOG)?;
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
        let restored = Dossier::from_snapshot(dossier.id(), Arc::new(dossier.snapshot())).unwrap();
        assert_eq!(restored.now().text(root), "High tide");
        assert_eq!(restored.now().digest(), digest);
    }
}
