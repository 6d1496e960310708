//! Writing packs.
//!
//! Where a lane begins is known only once all its links are. So the records are first written as a
//! *skeleton*, without their links, and those are then put in: between its bytes, or in [columns](super::columns).

use std::{collections::BTreeMap, ops::Range};

use super::{Block, Header, LaneStart, ShortWitness, Witness, columns::Encoder, tag, work};
use crate::{
    Char, Edit, Log, Op, Salt, Unprovable,
    codec::Put,
    graph::{BranchId, Effect, FETCH_LINKS, Graph, Piece},
    memo::Memo,
    operation::LinkWriter,
};

/// The most linked operations whose places a writer remembers.
const REMEMBERED_PLACES: usize = 4096;

/// For each branch, the end of the seqs that a pack's receiver holds before it.
type HeldEnds<'a> = &'a dyn Fn(BranchId) -> u32;

/// How a pack names the operations at which its lanes begin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Naming {
    Full,
    /// By short names, but for logs that are known to be forked.
    Short,
}

/// All of a pack but its signatures.
pub(crate) struct Body {
    pub operations: u32,
    pub(super) work: u64,
    pub(super) lanes: Vec<LaneStart>,
    pub(super) typed: String,
    pub(super) records: Vec<u8>,
}

impl Body {
    pub fn in_rows(&self, witnesses: &[Witness], short_witnesses: &[ShortWitness]) -> Vec<u8> {
        let header = Header {
            is_in_columns: false,
            operations: self.operations as usize,
            work: self.work,
            short_witnesses: short_witnesses.len(),
            witnesses: witnesses.len(),
        };
        let mut out = header.encode();
        witnesses.iter().for_each(|witness| witness.encode(&mut out));
        short_witnesses.iter().for_each(|witness| witness.encode(&mut out));
        out.put_list(&self.lanes, LaneStart::encode);
        out.put_bytes(self.typed.as_bytes());
        out.put(&self.records);
        out
    }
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
        let held = |branch| self.branch(branch).end_before(ops.start);
        Block {
            pack: Writer::of(self, &pieces, &held, Naming::Full).body().in_rows(witnesses, &[]),
        }
    }
}

/// The character that keystrokes or a mark hang from, or one that keystrokes erase.
fn linked_char(piece: &Piece) -> Option<Char> {
    match piece.effect() {
        Effect::Typed { anchor, .. } => Some(anchor.char),
        Effect::Erased { chars, .. } => Some(chars.start),
        Effect::Edit(Edit::Mark { at, .. }) => Some(*at),
        _ => None,
    }
}

/// What a skeleton leaves out.
#[derive(Clone, Copy)]
enum Token {
    /// The lane of a record.
    Lane(u32),
    /// That lane has moved on by so many operations. Rows need not say so.
    Advance {
        lane: u32,
        count: u32,
    },
    Salt(Salt),
    /// A link to an operation, counted back from the lane's end with its slack.
    Op {
        lane: u32,
        back: u32,
    },
    /// The same for a character.
    Char {
        lane: u32,
        back: u32,
        offset: Option<u32>,
    },
}

struct Lane {
    branch: BranchId,
    /// The end of the seqs that are held before the pack.
    held: u32,
    /// The end of those that it has come to.
    end: u32,
    /// How many of the last that are held the pack does not link.
    slack: u32,
}

pub(super) struct Writer<'a> {
    graph: &'a Graph,
    held: HeldEnds<'a>,
    naming: Naming,
    /// In order of first use.
    lanes: Vec<Lane>,
    lane_of_branch: BTreeMap<BranchId, usize>,
    /// A lane for each linked operation that no lane along a branch reaches.
    lane_of_op: BTreeMap<Op, usize>,
    /// The lanes and seqs of linked operations.
    places: Memo<(u32, u32)>,
    skeleton: Vec<u8>,
    /// Each with its place in the skeleton.
    tokens: Vec<(usize, Token)>,
    typed: String,
    operations: u32,
    work: u64,
}

/// Beginning and ending.
impl<'a> Writer<'a> {
    pub fn of(graph: &'a Graph, pieces: &[Piece], held: HeldEnds<'a>, naming: Naming) -> Self {
        let mut writer = Self {
            graph,
            held,
            naming,
            lanes: Vec::new(),
            lane_of_branch: BTreeMap::new(),
            lane_of_op: BTreeMap::new(),
            places: Memo::with_room((2 * pieces.len()).min(REMEMBERED_PLACES)),
            skeleton: Vec::new(),
            tokens: Vec::with_capacity(8 * pieces.len()),
            typed: String::new(),
            operations: 0,
            work: 0,
        };
        let mut skeleton = Vec::new();
        for few in pieces.chunks(FETCH_LINKS) {
            graph.fetch_origins(few.iter().filter_map(linked_char));
            for piece in few {
                writer.piece(piece, &mut skeleton);
                writer.operations += piece.count();
                writer.work += piece.work();
            }
        }
        let mut branches = Vec::from_iter(pieces.iter().map(Piece::branch));
        branches.sort_unstable();
        branches.dedup();
        Self { skeleton, work: writer.work + branches.len() as u64 * work::BRANCH, ..writer }
    }

    /// The records in rows.
    pub fn body(self) -> Body {
        let (mut records, mut done) =
            (Vec::with_capacity(self.skeleton.len() + 4 * self.tokens.len()), 0);
        for &(at, token) in &self.tokens {
            records.put(&self.skeleton[std::mem::replace(&mut done, at)..at]);
            match token {
                Token::Lane(lane) => records.put_number(lane),
                Token::Advance { .. } => {}
                Token::Salt(salt) => records.put(&salt),
                Token::Op { lane, back } | Token::Char { lane, back, .. } => {
                    records.put_number(lane);
                    records.put_number(back - self.lanes[lane as usize].slack);
                }
            }
            if let Token::Char { offset: Some(offset), .. } = token {
                records.put_number(offset);
            }
        }
        records.put(&self.skeleton[done..]);
        let lanes = self.starts();
        Body { operations: self.operations, work: self.work, lanes, typed: self.typed, records }
    }

    /// The pack in columns. Each short witness comes with its operation.
    pub fn in_columns(mut self, witnesses: &[Witness], short: &[(Op, ShortWitness)]) -> Vec<u8> {
        let signed = Vec::from_iter(short.iter().map(|&(op, _)| self.place(op)));
        let starts = self.starts();
        let mut encoder = Encoder::new(witnesses, &starts);
        let tight = |lane: u32, back: u32| back - self.lanes[lane as usize].slack;
        for &(_, token) in &self.tokens {
            match token {
                Token::Lane(lane) => encoder.author(lane),
                Token::Advance { lane, count } => encoder.advance(lane, count),
                Token::Salt(salt) => encoder.salt(&salt),
                Token::Op { lane, back } => encoder.op(lane, tight(lane, back)),
                Token::Char { lane, back, offset } => encoder.char(lane, tight(lane, back), offset),
            }
        }
        for ((_, witness), (lane, back)) in short.iter().zip(signed) {
            encoder.short_witness(lane, tight(lane, back), witness);
        }
        let header = Header {
            is_in_columns: true,
            operations: self.operations as usize,
            work: self.work,
            short_witnesses: short.len(),
            witnesses: witnesses.len(),
        };
        encoder.finish(&header, self.skeleton, self.typed)
    }

    fn starts(&self) -> Vec<LaneStart> {
        let graph = self.graph;
        let start = |lane: &Lane| {
            let Some(seq) = (lane.held - lane.slack).checked_sub(1) else {
                return LaneStart::Empty(graph.branch(lane.branch).author);
            };
            let op = graph.op_on_path(lane.branch, seq);
            let short = if self.naming == Naming::Short { graph.short_name(op) } else { None };
            short.map_or_else(|| LaneStart::At(graph.name(op)), LaneStart::AtShort)
        };
        self.lanes.iter().map(start).collect()
    }
}

/// Records.
impl Writer<'_> {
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
                self.advance(lane, piece.count());
            }
            Effect::Erased { .. } => self.erasing(*piece, out),
            Effect::Pasted { .. } | Effect::NewDocument { .. } | Effect::Edit(_) => {
                let lane = self.header(tag::EDIT, piece, out);
                if let Some(edit) = piece.edit() {
                    edit.encode(self, out);
                }
                self.advance(lane, 1);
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
            if count > 1 {
                self.place(newest);
            }
            out.put_number(count);
            if count > 1 {
                out.put_byte(backward.into());
            }
            self.advance(lane, count);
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
        self.lanes[lane].slack = 0;
        self.tokens.push((out.len(), Token::Lane(lane as u32)));
        if !after.ops.is_empty() {
            self.ops(after.ops, out);
            self.tokens.push((out.len(), Token::Salt(after.salt)));
        }
        if !claims.is_empty() {
            self.ops(claims, out);
        }
        lane
    }

    fn ops(&mut self, ops: &[Op], out: &mut Vec<u8>) {
        out.put_list(ops, |&op, out| self.op(op, out));
    }

    /// Ends a record.
    fn advance(&mut self, lane: usize, count: u32) {
        self.lanes[lane].end += count;
        let at = self.tokens.last().map_or(0, |&(at, _)| at);
        self.tokens.push((at, Token::Advance { lane: lane as u32, count }));
    }

    fn lane_along(&mut self, branch: BranchId) -> usize {
        *self.lane_of_branch.entry(branch).or_insert_with(|| {
            let held = (self.held)(branch);
            self.lanes.push(Lane { branch, held, end: held, slack: u32::MAX });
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

    /// Notes a link to `op`. Returns its lane, and how far back it is along that.
    fn place(&mut self, op: Op) -> (u32, u32) {
        let (index, seq) = self.places.get(op.0).unwrap_or_else(|| self.look_up(op));
        let lane = &mut self.lanes[index as usize];
        let back = lane.end - 1 - seq;
        lane.slack = lane.slack.min(back);
        (index, back)
    }

    fn look_up(&mut self, op: Op) -> (u32, u32) {
        let (branch, seq) = self.graph.position(op);
        let lane = match self.lane_of_branch.get(&branch) {
            Some(&lane) if seq < self.lanes[lane].end => lane,
            _ if self.is_along_lane(op) => self.lane_along(branch),
            _ => {
                let lane = *self.lane_of_op.entry(op).or_insert_with(|| {
                    self.lanes.push(Lane { branch, held: seq + 1, end: seq + 1, slack: 0 });
                    self.lanes.len() - 1
                });
                // The lane along its branch may yet reach it, so this is not remembered.
                return (lane as u32, seq);
            }
        };
        self.places.put(op.0, (lane as u32, seq));
        (lane as u32, seq)
    }
}

impl LinkWriter for Writer<'_> {
    fn withholds_hubs(&self) -> bool {
        self.graph.withholds_hubs
    }

    fn op(&mut self, op: Op, out: &mut Vec<u8>) {
        let (lane, back) = self.place(op);
        self.tokens.push((out.len(), Token::Op { lane, back }));
    }

    fn char(&mut self, char: Char, out: &mut Vec<u8>) {
        let (op, chars) = self.graph.origin(char);
        let ((lane, back), offset) =
            (self.place(op), (chars.len() > 1).then(|| char - chars.start));
        self.tokens.push((out.len(), Token::Char { lane, back, offset }));
    }
}
