//! The graph's part of a snapshot: its tables, in local handles.
//!
//! Reading does not add the operations again one by one. The runs are decoded in one pass, each index
//! over them is built in another, and the operations that are not keystrokes stay in an [`Archive`].

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

use super::{AfterId, Body, BranchId, Graph, Run, Single, StoredAfter, checkpoints::Checkpoints};
use crate::{
    Anchor, Char, Edit, Key, Log, Malformed, Op, OpId, Permission, Proof, Refusal, Side,
    archive::Archive,
    codec::{Put, Reader},
    operation::{LinkReader, LinkWriter},
    paged::Paged,
    rule::Entry,
    storable::{Storable, store_fields},
};

const WHAT: &str = "a snapshot";

/// The first byte of a run: one kind, and any of the flags.
mod tag {
    pub const KIND: u8 = 0b11;
    pub const TYPING: u8 = 0;
    pub const ERASING: u8 = 1;
    /// The next of the singles. The number of characters that it makes follows.
    pub const SINGLE: u8 = 2;
    /// The run has the next of the `after`s.
    pub const HAS_AFTER: u8 = 0b100;
    /// The run is not on the same branch as the last, so its branch follows.
    pub const HAS_BRANCH: u8 = 0b1000;
    /// Typing hangs after its anchor, or erasing goes backward.
    pub const DIRECTION: u8 = 0b1_0000;
}

fn flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}

impl Graph {
    /// Writes the ids that are kept, end to end.
    pub(crate) fn write_checkpoints(&self, out: &mut Vec<u8>) {
        self.checkpoints.ids().for_each(|id| out.put(&id.0));
    }

    /// Writes all the rest.
    pub(crate) fn write_tables(&self, out: &mut Vec<u8>) {
        out.put_bytes(self.spell(Some(0..self.char_count())).as_bytes());
        self.op_of_entry.store(out);
        self.ledger.entries().for_each(|entry| self.ledger.get(entry).encode(out));
        self.singles.store(out);
        self.afters.store(out);
        self.claims.store(out);
        self.seams.store(out);
        self.proofs.store(out);
        Vec::from_iter(self.branches().map(|(id, _)| Growth::of(self, id))).store(out);
        self.write_runs(out);
    }

    fn write_runs(&self, out: &mut Vec<u8>) {
        out.put_count(self.runs.len());
        let mut char_runs = self.char_runs.iter().zip(self.char_run_of_char.starts()).peekable();
        let mut last_branch = BranchId(0);
        for (index, run) in self.runs.iter().enumerate() {
            let chars =
                char_runs.next_if(|&(&it, _)| it as usize == index).map_or(0, |(_, first)| {
                    char_runs.peek().map_or(self.char_count(), |&(_, next)| next) - first
                });
            let count = self.run_ops(index).len() as u32;
            let (kind, direction, number, char) = match run.body {
                Body::Typing { anchor, .. } => {
                    (tag::TYPING, anchor.side == Side::After, count, Some(anchor.char))
                }
                Body::Erasing { first, backward } => (tag::ERASING, backward, count, Some(first)),
                Body::Single(_) => (tag::SINGLE, false, chars, None),
            };
            let has_branch = std::mem::replace(&mut last_branch, run.branch) != run.branch;
            out.put_byte(
                kind | flag(direction, tag::DIRECTION)
                    | flag(run.after.is_some(), tag::HAS_AFTER)
                    | flag(has_branch, tag::HAS_BRANCH),
            );
            if has_branch {
                out.put_number(run.branch.0);
            }
            out.put_number(number);
            char.inspect(|&char| out.put_number(char));
        }
    }
}

/// A graph that has been read from a snapshot, and still lacks its ids.
pub(crate) struct Unnamed(Graph);

impl Unnamed {
    /// Reads what [`Graph::write_tables`] wrote.
    pub fn read(dossier: OpId, from: &mut Reader) -> Result<Self, Refusal> {
        let mut graph = Graph::new(dossier);
        graph.chars.extend_from_text(from.text(usize::MAX, WHAT)?);
        graph.op_of_entry = Vec::load(from)?;
        let ledger = Arc::make_mut(&mut graph.ledger);
        for _ in &graph.op_of_entry {
            ledger.insert(Permission::decode(from)?)?;
        }
        graph.singles = Archive::load(from)?;
        graph.afters = Paged::load(from)?;
        graph.claims = Storable::load(from)?;
        graph.seams = Vec::load(from)?;
        graph.proofs = Storable::load(from)?;
        let mut growths = Vec::<Growth>::load(from)?;
        graph.read_runs(&mut growths, from)?;
        graph.regrow_branches(growths);
        Ok(Self(graph))
    }

    /// Gives it the ids that [`Graph::write_checkpoints`] wrote.
    pub fn name(self, ids: Vec<u8>) -> Result<Graph, Malformed> {
        let Self(mut graph) = self;
        let is_indexed = Vec::from_iter(graph.branches.iter().map(|branch| branch.is_indexed));
        let ends = graph.runs.iter().skip(1).map(|next| next.first).chain([graph.end]);
        let kept = graph.runs.iter().zip(ends).flat_map(|(run, end)| {
            let stride = Checkpoints::stride(run.body, is_indexed[run.branch.index()]);
            (run.first.0..end.0).step_by(stride as usize)
        });
        graph.checkpoints =
            Checkpoints::restore(kept.collect(), ids).ok_or(Malformed::Truncated)?;
        (0..graph.branches.len() as u32).for_each(|id| graph.recompute_tip_id(BranchId(id)));

        let indexed = graph.branches.iter().filter(|branch| branch.is_indexed);
        let ops = indexed.flat_map(|branch| branch.seqs.clone().map(|seq| branch.op_at(seq)));
        let ids = ops.map(|op| (graph.checkpoints.at_or_before(op), op));
        graph.locator.indexed.extend(ids, graph.end);
        Ok(graph)
    }
}

/// A branch, as a snapshot describes it and as its runs are then read.
struct Growth {
    author: Key,
    log: Log,
    prev: Option<Op>,
    /// The seq of its next run.
    end: u32,
    run_count: u32,
    runs: Vec<(u32, Op)>,
    afters: Vec<(u32, AfterId)>,
}

store_fields!(Growth { author, log, prev, end, run_count; runs, afters });

impl Growth {
    fn of(graph: &Graph, id: BranchId) -> Self {
        let branch = graph.branch(id);
        Self {
            author: branch.author,
            log: branch.log,
            prev: graph.prev(branch.op_at(branch.seqs.start)),
            end: branch.seqs.start,
            run_count: branch.runs.len() as u32,
            runs: Vec::new(),
            afters: Vec::new(),
        }
    }
}

impl Graph {
    fn read_runs(&mut self, growths: &mut [Growth], from: &mut Reader) -> Result<(), Malformed> {
        growths.iter_mut().for_each(|growth| growth.runs.reserve_exact(growth.run_count as usize));
        let (mut branch, mut next_char, mut next_single) = (BranchId(0), 0, 0);
        let mut next_after = NonZeroU32::MIN;
        for _ in 0..from.number()? {
            let tag = from.byte()?;
            if tag & tag::HAS_BRANCH != 0 {
                branch = BranchId(from.number()?);
            }
            let (number, direction) = (from.number()?, tag & tag::DIRECTION != 0);
            let (body, count, chars) = match tag & tag::KIND {
                tag::TYPING => {
                    let side = if direction { Side::After } else { Side::Before };
                    let anchor = Anchor { char: from.number()?, side, is_line: false };
                    (Body::Typing { anchor, first: next_char }, number, number)
                }
                tag::ERASING => {
                    (Body::Erasing { first: from.number()?, backward: direction }, number, 0)
                }
                _ => {
                    next_single += 1;
                    (Body::Single(next_single - 1), 1, number)
                }
            };
            if chars > 0 {
                self.start_char_run(next_char);
                next_char += chars;
            }
            let growth = &mut growths[branch.index()];
            let (first, seq) = (self.end, growth.end);
            let after = (tag & tag::HAS_AFTER != 0).then_some(AfterId(next_after));
            if let Some(after) = after {
                growth.afters.push((seq, after));
                next_after = next_after.saturating_add(1);
            }
            growth.runs.push((seq, first));
            growth.end += count;
            self.runs.push(Run { first, branch, seq, after, body });
            self.end.0 += count;
        }
        self.run_of_op = self.runs.iter().map(|run| run.first.0).collect();
        Ok(())
    }

    /// Each branch is finished before the next is started, since a fork inherits from its parent.
    fn regrow_branches(&mut self, growths: Vec<Growth>) {
        let mut claims = BTreeMap::<BranchId, Vec<_>>::new();
        for (&op, grants) in &self.claims {
            let (id, seq) = self.position(op);
            claims.entry(id).or_default().push((seq, Arc::clone(grants)));
        }
        for Growth { author, log, prev, end, runs, mut afters, .. } in growths {
            afters.retain(|&(_, after)| self.names_a_permission(after));
            let id = self.start_branch(author, log, prev);
            let branch = Arc::make_mut(&mut self.branches[id.index()]);
            branch.seqs.end = end;
            self.whole.raise(id, end);
            branch.run_of_seq = runs.iter().map(|&(seq, _)| seq - branch.seqs.start).collect();
            branch.runs = runs;
            afters.into_iter().for_each(|(seq, after)| branch.last_after.set_from(seq, after));
            for (seq, grants) in claims.remove(&id).unwrap_or_default() {
                branch.claim_from(seq, &grants);
            }
        }
    }
}

/// Writes links as the handles that they are.
struct ByHandle;

impl LinkWriter for ByHandle {
    fn op(&mut self, op: Op, out: &mut Vec<u8>) {
        op.store(out);
    }

    fn char(&mut self, char: Char, out: &mut Vec<u8>) {
        char.store(out);
    }
}

impl LinkReader for ByHandle {
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        Op::load(from)
    }

    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal> {
        Char::load(from)
    }
}

impl Storable for Single {
    fn store(&self, out: &mut Vec<u8>) {
        match self {
            Self::Paste { anchor, chars } => {
                out.put_byte(if anchor.is_line { 4 } else { 0 });
                anchor.encode(&mut ByHandle, out);
                chars.store(out);
            }
            Self::Document { name, root } => {
                out.put_byte(1);
                out.put_bytes(name.as_bytes());
                root.store(out);
            }
            Self::Edit(edit) => {
                out.put_byte(2);
                edit.encode(&mut ByHandle, out);
            }
            Self::Permission { entry, kept_edits } => {
                out.put_byte(3);
                entry.0.store(out);
                out.put_list(kept_edits, Op::store);
            }
        }
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(match from.byte()? {
            kind @ (0 | 4) => Self::Paste {
                anchor: Anchor { is_line: kind == 4, ..Anchor::decode(&mut ByHandle, from)? },
                chars: Storable::load(from)?,
            },
            1 => Self::Document { name: from.text(usize::MAX, WHAT)?.into(), root: from.number()? },
            2 => Self::Edit(Edit::decode(&mut ByHandle, from)?),
            _ => Self::Permission {
                entry: Entry(from.number()?),
                kept_edits: Vec::load(from)?.into(),
            },
        })
    }
}

store_fields!(StoredAfter { ops, salt });
store_fields!(BranchId { 0 });
store_fields!(Key { 0 });
store_fields!(Proof { signature, claimed_at_s });

impl Storable for Log {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_byte(*self as u8);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self::decode(from)?)
    }
}
