//! Writing packs.

use std::{collections::BTreeMap, ops::Range};

use super::{Block, LaneStart, VERSION, Witness, tag};
use crate::{
    Char, Log, Op,
    codec::Put,
    graph::{BranchId, Cut, Effect, FETCH_LINKS, Graph, Piece, SetId},
    limits,
    operation::LinkWriter,
};

impl Graph {
    /// The next pack for a peer that holds `have` and should hold `want`, whose past must lie within
    /// the two. `have` grows by what the pack holds.
    ///
    /// There is none once `have` covers `want`, or if the rest cannot be proven; which it always can
    /// if `want` is [everything](Graph::whole) or a [provable history](Graph::add_provable_history).
    pub fn next_pack(&self, have: &mut Cut, want: &Cut) -> Option<Vec<u8>> {
        self.next_lean_pack(have, want, &Cut::default())
    }

    /// As [`Graph::next_pack`], but without the signatures of the operations at which `signed` ends,
    /// which the peer has. That is most of those that travel with a revocation.
    pub fn next_lean_pack(&self, have: &mut Cut, want: &Cut, signed: &Cut) -> Option<Vec<u8>> {
        let up_to = |seam: Op| {
            let mut part = self.before(seam);
            part.intersect(want);
            part
        };
        // Looking at the whole of a first copy for each of its packs would be quadratic.
        let is_near =
            |&seam: &Op| up_to(seam).count_beyond(self, have) < limits::PACK_OPERATIONS / 2;
        let mut part = match want.count_beyond(self, have) {
            0 => return None,
            count if count < limits::PACK_OPERATIONS / 2 => want.clone(),
            _ => up_to(*self.seams.get(self.seams.partition_point(is_near))?),
        };
        let mut pieces = self.pieces_between(have, &part);
        if let Some(seam) = self.seam_to_stop_at(&pieces) {
            part = up_to(seam);
            pieces = self.pieces_between(have, &part);
        }
        let pack = self.encode_pack(have, signed, &pieces)?;
        have.merge(&part);
        Some(pack)
    }

    /// Where to end a pack, if all of `pieces` would make it too heavy.
    fn seam_to_stop_at(&self, pieces: &[Piece]) -> Option<Op> {
        let mut weight = 0;
        let too_far = pieces.iter().find(|piece| {
            weight += piece.size();
            weight > limits::PACK_TARGET_WEIGHT
        })?;
        let seams_up_to = |op: Op| self.seams.partition_point(|&seam| seam <= op);
        let first_inside = seams_up_to(pieces[0].first());
        self.seams.get(first_inside.max(seams_up_to(too_far.first()).saturating_sub(1))).copied()
    }

    /// The block of the operations between two seams, unless `ops` does not end at one.
    pub fn block(&self, ops: Range<Op>) -> Option<Block> {
        let pack = self.encode_pack(
            &self.before(ops.start),
            &Cut::default(),
            &Vec::from_iter(self.pieces(ops.clone())),
        )?;
        let ids = (ops.start.0..ops.end.0).map(|op| self.id(Op(op)));
        Some(Block { pack, ids: ids.map(|id| id.0).collect::<Vec<_>>().into_flattened() })
    }

    fn encode_pack(&self, have: &Cut, signed: &Cut, pieces: &[Piece]) -> Option<Vec<u8>> {
        let witness = |op: Op| {
            let (branch, seq) = self.position(op);
            let branch = self.branch(branch);
            Some(Witness {
                author: branch.author,
                log: branch.log,
                seq,
                id: self.id(op),
                proof: *self.proof(op)?,
            })
        };
        let is_wanted = |&op: &Op| signed.last(self, self.position(op).0) != Some(op);
        let needed = self.proofs_needed(pieces).into_iter().filter(is_wanted);
        let witnesses = needed.map(witness).collect::<Option<Vec<_>>>()?;
        let mut writer = Writer::new(self, have);
        let mut records = Vec::new();
        for few in pieces.chunks(FETCH_LINKS) {
            self.fetch_origins(few.iter().filter_map(linked_char));
            for piece in few {
                writer.piece(piece, &mut records);
            }
        }

        let mut out = vec![VERSION];
        out.put_number(pieces.iter().map(Piece::count).sum());
        out.put_list(&witnesses, Witness::encode);
        out.put_list(&writer.lanes, |lane, out| lane.start.encode(out));
        out.put_bytes(writer.typed.as_bytes());
        out.put(&records);
        Some(out)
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

struct Lane {
    start: LaneStart,
    /// The end of the seqs that it has come to.
    end: u32,
}

struct Writer<'a> {
    graph: &'a Graph,
    have: &'a Cut,
    lanes: Vec<Lane>,
    lane_of_branch: Vec<Option<usize>>,
    /// Permission operations are not written along lanes, so each that is linked gets its own.
    lane_of_permission: BTreeMap<Op, usize>,
    sets: BTreeMap<SetId, usize>,
    typed: String,
}

impl<'a> Writer<'a> {
    fn new(graph: &'a Graph, have: &'a Cut) -> Self {
        Self {
            graph,
            have,
            lanes: Vec::new(),
            lane_of_branch: vec![None; graph.branches().len()],
            lane_of_permission: BTreeMap::new(),
            sets: BTreeMap::new(),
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
        let (after, claims) = (piece.after_set(), piece.claims());
        let flag = |present: bool, flag: u8| if present { flag } else { 0 };
        out.put_byte(
            kind | flag(after.is_some(), tag::HAS_AFTER)
                | flag(!claims.is_empty(), tag::HAS_CLAIMS),
        );
        let lane = self.lane_along(piece.branch());
        out.put_count(lane);
        if let Some(set) = after {
            let defined = self.sets.len();
            let number = *self.sets.entry(set).or_insert(defined);
            out.put_count(defined - number);
            if number == defined {
                self.ops(piece.after(), out);
            }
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
        *self.lane_of_branch[id.index()].get_or_insert_with(|| {
            let end = self.have.seqs(self.graph, id).end;
            let start = match end.checked_sub(1) {
                Some(seq) => LaneStart::At(self.graph.name(self.graph.op_on_path(id, seq))),
                None => LaneStart::Empty(self.graph.branch(id).author),
            };
            self.lanes.push(Lane { start, end });
            self.lanes.len() - 1
        })
    }

    fn lane_at(&mut self, op: Op, seq: u32) -> usize {
        *self.lane_of_permission.entry(op).or_insert_with(|| {
            self.lanes.push(Lane { start: LaneStart::At(self.graph.name(op)), end: seq + 1 });
            self.lanes.len() - 1
        })
    }
}

impl LinkWriter for Writer<'_> {
    fn op(&mut self, op: Op, out: &mut Vec<u8>) {
        let (branch, seq) = self.graph.position(op);
        let along = (self.graph.branch(branch).log == Log::Edits).then(|| self.lane_along(branch));
        // An edit beyond its lane is one that `have` implies without saying so.
        let lane = along
            .filter(|&lane| seq < self.lanes[lane].end)
            .unwrap_or_else(|| self.lane_at(op, seq));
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
