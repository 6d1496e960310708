//! Packs written by hand from `docs/FORMAT.md`, as an attacker would write them: more tightly than
//! the engine does, or with whatever header and signatures suit.

use anyhow::Result;
use tideline_core::{
    Dossier, Key, Op, Pack, Signer,
    codec::Put,
    graph::{Graph, Name},
    limits,
};

const TYPING: u8 = 0;
const ERASING: u8 = 1;

/// A link: a lane, and how many steps back along it.
pub type Link = (u32, u32);

/// A pack being written.
#[derive(Clone, Default)]
pub struct Handwritten {
    operations: u32,
    lanes: Vec<Vec<u8>>,
    typed: String,
    records: Vec<u8>,
}

impl Handwritten {
    /// Adds a lane that begins at an operation.
    pub fn lane_at(&mut self, name: Name) -> u32 {
        let mut lane = vec![1];
        name.encode(&mut lane);
        self.lane(lane)
    }

    /// Adds a lane that begins before an author's first edit.
    pub fn empty_lane(&mut self, author: Key) -> u32 {
        self.lane([&[0], author.0.as_slice()].concat())
    }

    fn lane(&mut self, encoding: Vec<u8>) -> u32 {
        self.lanes.push(encoding);
        self.lanes.len() as u32 - 1
    }

    /// Types `text` along a lane, after the one character that `anchor` made.
    pub fn type_text(&mut self, lane: u32, anchor: Link, text: &str) {
        let count = text.chars().count() as u32;
        self.record(TYPING, &[lane, anchor.0, anchor.1, 1, count], count);
        self.typed += text;
    }

    /// Erases, along a lane, `count` keystrokes of another from `first` on.
    pub fn erase(&mut self, lane: u32, first: Link, count: u32) {
        let forward = (count > 1).then_some(0);
        let numbers = Vec::from_iter([lane, first.0, first.1, count].into_iter().chain(forward));
        self.record(ERASING, &numbers, count);
    }

    fn record(&mut self, tag: u8, numbers: &[u32], operations: u32) {
        self.records.put_byte(tag);
        numbers.iter().for_each(|&number| self.records.put_number(number));
        self.operations += operations;
    }

    /// The pack with these encoded witnesses, claiming to take so much work.
    pub fn encode(&self, work: u64, witnesses: &[Vec<u8>]) -> Vec<u8> {
        let mut out = vec![tideline_core::pack::VERSION];
        out.put_number(work as u32);
        out.put_number(self.operations);
        out.put_list(witnesses, |witness, out| out.put(witness));
        out.put_list(&self.lanes, |lane, out| out.put(lane));
        out.put_bytes(self.typed.as_bytes());
        out.put(&self.records);
        out
    }

    /// The pack with a signature for each tip that it adds to `dossier`, which is left as it was.
    pub fn sign(&self, dossier: &mut Dossier, signer: &Signer) -> Result<Vec<u8>> {
        let mut draft = dossier.draft();
        draft.add_unproven(&Pack::decode(&self.encode(limits::PACK_WORK, &[]))?)?;
        let (graph, added) = (draft.graph(), draft.added());
        let tips = graph.branches().map(|(_, branch)| branch.tip());
        let new_tips = tips.filter(|tip| added.contains(tip));
        let witnesses = Vec::from_iter(new_tips.map(|tip| witness(graph, tip, signer)));
        Ok(self.encode(limits::PACK_WORK, &witnesses))
    }
}

/// An encoded witness: `signer`'s signature of one of their operations.
pub fn witness(graph: &Graph, op: Op, signer: &Signer) -> Vec<u8> {
    let (branch, seq) = graph.position(op);
    let mut out = signer.key().0.to_vec();
    out.put_byte(graph.branch(branch).log as u8);
    out.put_number(seq);
    out.put(&graph.id(op).0);
    signer.prove(graph.id(op), 0).encode(&mut out);
    out
}
