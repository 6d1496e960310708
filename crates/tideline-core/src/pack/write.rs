//! Writing packs.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Block, LaneStart, ShortWitness, VERSION, VERSION_WITH_SHORT_WITNESSES, Witness, tag, work,
};
use crate::{
    Char, Log, Op, Unprovable,
    codec::Put,
    graph::{BranchId, Effect, FETCH_LINKS, Graph, Piece},
    operation::LinkWriter,
};

/// For each branch, the end of the seqs that a pack's receiver holds before it.
pub(super) type HeldEnds<'a> = &'a dyn Fn(BranchId) -> u32;

/// How a pack names the operations at which its lanes begin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Naming {
    Full,
    /// By short names, but for logs that are known to be forked.
    Short,
}

impl Graph {
    /// The block of these operations. This cannot fail from one [seam](Graph::seams) to the next.
    pub fn block(&self, ops: Range<Op>) -> Result<Block, Unprovable> {
        if self.block_end(ops.clone()) < ops.end {
            return Err(Unprovable);
        }
        let needed = self.proofs_needed(&Vec::from_iter(self.pieces(ops.clone())));
        Ok(self.encode_block(ops, &self.witnesses(needed)?))
    }

    pub(crate) fn encode_block(&self, ops: Range<Op>, witnesses: &[Witness]) -> Block {
        let pieces = Vec::from_iter(self.pieces(ops.clone()));
        let held = self.linked_ends(&pieces, |op| op < ops.start);
        Block { pack: self.encode_pack(&pieces, witnesses, &[], &held, Naming::Full) }
    }

    /// How far along each branch `pieces` link to what `is_earlier` than they are.
    ///
    /// A pack whose lanes begin there, and not where those branches have come to, can be read whenever
    /// its own past is held, although later work on them has been lost, declined or set aside.
    pub(super) fn linked_ends(
        &self,
        pieces: &[Piece],
        is_earlier: impl Fn(Op) -> bool,
    ) -> impl Fn(BranchId) -> u32 {
        let mut needed = BTreeMap::<BranchId, u32>::new();
        let mut need = |op| {
            if is_earlier(op) {
                let (branch, seq) = self.position(op);
                let end = needed.entry(branch).or_default();
                *end = (seq + 1).max(*end);
            }
        };
        for few in pieces.chunks(FETCH_LINKS) {
            self.fetch_origins(few.iter().filter_map(linked_char));
            few.iter().for_each(|piece| piece.for_each_link(&mut need));
        }
        move |id| needed.get(&id).copied().unwrap_or_else(|| self.branch(id).seqs.start)
    }

    pub(super) fn encode_pack(
        &self,
        pieces: &[Piece],
        witnesses: &[Witness],
        short_witnesses: &[ShortWitness],
        held: HeldEnds,
        naming: Naming,
    ) -> Vec<u8> {
        let mut writer = Writer::new(self, held, naming);
        let mut records = Vec::new();
        for few in pieces.chunks(FETCH_LINKS) {
            self.fetch_origins(few.iter().filter_map(linked_char));
            for piece in few {
                writer.piece(piece, &mut records);
            }
        }
        let branches = BTreeSet::from_iter(pieces.iter().map(Piece::branch)).len() as u64;
        let work = branches * work::BRANCH + pieces.iter().map(Piece::work).sum::<u64>();

        let mut out = Vec::new();
        if short_witnesses.is_empty() {
            out.put_byte(VERSION);
        } else {
            out.put_byte(VERSION_WITH_SHORT_WITNESSES);
            out.put_count(short_witnesses.len());
        }
        out.put_count(work as usize);
        out.put_number(pieces.iter().map(Piece::count).sum());
        out.put_list(witnesses, Witness::encode);
        short_witnesses.iter().for_each(|witness| witness.encode(&mut out));
        out.put_list(&writer.lanes, |lane, out| lane.start.encode(out));
        out.put_bytes(writer.typed.as_bytes());
        out.put(&records);
        out
    }
}

/// The character that keystrokes hang from, or one that they erase.
fn linked_char(piece: &Piece) -> Option<Char> {
    match piece.effect() {
        Effect::Typed { anchor, .. } => Some(anchor.char),
        Effect::Erased { chars, .. } => Some(chars.start),
        _ => None,
    }
}

fn start_at(graph: &Graph, op: Op, naming: Naming) -> LaneStart {
    let short = if naming == Naming::Short { graph.short_name(op) } else { None };
    short.map_or_else(|| LaneStart::At(graph.name(op)), LaneStart::AtShort)
}

struct Lane {
    start: LaneStart,
    /// The end of the seqs that it has come to.
    end: u32,
}

struct Writer<'a> {
    graph: &'a Graph,
    held: HeldEnds<'a>,
    naming: Naming,
    lanes: Vec<Lane>,
    lane_of_branch: BTreeMap<BranchId, usize>,
    /// A lane for each linked operation that no lane along a branch reaches.
    lane_of_op: BTreeMap<Op, usize>,
    typed: String,
}

impl<'a> Writer<'a> {
    fn new(graph: &'a Graph, held: HeldEnds<'a>, naming: Naming) -> Self {
        Self {
            graph,
            held,
            naming,
            lanes: Vec::new(),
            lane_of_branch: BTreeMap::new(),
            lane_of_op: BTreeMap::new(),
            typed: String::new(),
        }
    }

    fn piece(&mut self, piece: &Piece, out: &mut Vec<u8>) {
        match piece.effect() {
            Effect::Permission { entry, kept_edits } => {
                out.put_byte(tag::PERMISSION);
                self.graph.ledger().get(entry).encode(out);
                self.ops(piece.after(), out);
                self.ops(kept_edits, out);
            }
            Effect::Typed { anchor, chars } => {
                let lane = self.header(tag::TYPING, piece, out);
                anchor.encode(self, out);
                out.put_number(piece.count());
                self.typed.extend(self.graph.chars(chars));
                self.lanes[lane].end += piece.count();
            }
            Effect::Erased { .. } => self.erasing(*piece, out),
            Effect::Pasted { .. } | Effect::NewDocument { .. } | Effect::Edit(_) => {
                let lane = self.header(tag::EDIT, piece, out);
                if let Some(edit) = piece.edit() {
                    edit.encode(self, out);
                }
                self.lanes[lane].end += 1;
            }
        }
    }

    /// Writes one record for each run that the erased characters came from: handles that are
    /// consecutive here need not be so at the receiver.
    fn erasing(&mut self, piece: Piece, out: &mut Vec<u8>) {
        let mut rest = Some(piece);
        while let Some(piece) = rest
            && let Effect::Erased { chars, backward } = piece.effect()
        {
            let first = if backward { chars.end - 1 } else { chars.start };
            let source = self.graph.run_around(first);
            let in_source = if backward { first + 1 - source.start } else { source.end - first };
            let count = piece.count().min(in_source);
            // The receiver steps along a lane, so all of the source must be on one.
            let newest = self.graph.origin(if backward { first } else { first + count - 1 }).0;
            let count = if self.is_along_lane(newest) { count } else { 1 };
            let lane = self.header(tag::ERASING, &piece, out);
            self.char(first, out);
            out.put_number(count);
            if count > 1 {
                out.put_byte(backward.into());
            }
            self.lanes[lane].end += count;
            rest = piece.within(&(piece.seqs().start + count..u32::MAX));
        }
    }

    fn header(&mut self, kind: u8, piece: &Piece, out: &mut Vec<u8>) -> usize {
        let (after, claims) = (piece.salted_after(), piece.claims());
        let flag = |present: bool, flag: u8| if present { flag } else { 0 };
        out.put_byte(
            kind | flag(!after.ops.is_empty(), tag::HAS_AFTER)
                | flag(!claims.is_empty(), tag::HAS_CLAIMS),
        );
        let lane = self.lane_along(piece.branch());
        out.put_count(lane);
        if !after.ops.is_empty() {
            self.ops(after.ops, out);
            out.put(&after.salt);
        }
        if !claims.is_empty() {
            self.ops(claims, out);
        }
        lane
    }

    fn ops(&mut self, ops: &[Op], out: &mut Vec<u8>) {
        out.put_list(ops, |&op, out| self.op(op, out));
    }

    fn lane_along(&mut self, id: BranchId) -> usize {
        *self.lane_of_branch.entry(id).or_insert_with(|| {
            let end = (self.held)(id);
            let start = match end.checked_sub(1) {
                Some(seq) => start_at(self.graph, self.graph.op_on_path(id, seq), self.naming),
                None => LaneStart::Empty(self.graph.branch(id).author),
            };
            self.lanes.push(Lane { start, end });
            self.lanes.len() - 1
        })
    }

    /// Whether the lane along its branch has reached `op`. Permission operations are not written
    /// along lanes, and a receiver may hold an edit without having said so.
    fn is_along_lane(&self, op: Op) -> bool {
        let (id, seq) = self.graph.position(op);
        let lane = self.lane_of_branch.get(&id);
        self.graph.branch(id).log == Log::Edits
            && seq < lane.map_or_else(|| (self.held)(id), |&lane| self.lanes[lane].end)
    }

    fn lane_at(&mut self, op: Op, seq: u32) -> usize {
        *self.lane_of_op.entry(op).or_insert_with(|| {
            self.lanes.push(Lane { start: start_at(self.graph, op, self.naming), end: seq + 1 });
            self.lanes.len() - 1
        })
    }
}

impl LinkWriter for Writer<'_> {
    fn withholds_hubs(&self) -> bool {
        self.graph.withholds_hubs
    }

    fn op(&mut self, op: Op, out: &mut Vec<u8>) {
        let (branch, seq) = self.graph.position(op);
        let lane =
            if self.is_along_lane(op) { self.lane_along(branch) } else { self.lane_at(op, seq) };
        out.put_count(lane);
        out.put_number(self.lanes[lane].end - 1 - seq);
    }

    fn char(&mut self, char: Char, out: &mut Vec<u8>) {
        let (op, chars) = self.graph.origin(char);
        self.op(op, out);
        if chars.len() > 1 {
            out.put_number(char - chars.start);
        }
    }
}
