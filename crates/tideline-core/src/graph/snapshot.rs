//! The graph's part of a snapshot: its tables, in local handles.
//!
//! Reading does not add the operations again one by one. The ids, the runs and all that runs refer to are
//! [shelved](crate::shelved), and only the indexes over them are read.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

use super::{
    AfterId, Body, BranchId, Graph, Run, Single, StoredAfter, branch::Shifts, proofs::Proofs,
};
use crate::{
    Anchor, Char, Edit, Key, Log, Malformed, Op, OpId, Permission, Proof, Refusal, Side,
    archive::Archive,
    bits::Groups,
    codec::{Put, Reader},
    operation::{LinkReader, LinkWriter},
    parts::{Parts, PartsWriter},
    rule::Entry,
    shelved::{Shelvable, Shelved, Shelves, Writer},
    storable::{Storable, store_fields},
};

const WHAT: &str = "a snapshot";
/// A whole number of their pages in memory, each of which is then one copy.
const CHARS_AN_ITEM: usize = 64 << 10;

/// The first byte of a run: one kind, and any of the flags.
mod tag {
    pub const KIND: u8 = 0b11;
    pub const TYPING: u8 = 0;
    pub const ERASING: u8 = 1;
    pub const SINGLE: u8 = 2;
    /// The run has an `after`.
    pub const HAS_AFTER: u8 = 0b100;
    /// The run does not carry on from the last, so its branch and seq follow.
    pub const HAS_PLACE: u8 = 0b1000;
    /// Typing hangs after its anchor, or erasing goes backward.
    pub const DIRECTION: u8 = 0b1_0000;
}

fn flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}

/// A number that never falls, and is stored as its steps.
#[derive(Default)]
struct Rising(u32);

impl Rising {
    fn store(&mut self, number: u32, out: &mut Vec<u8>) {
        out.put_number(number - std::mem::replace(&mut self.0, number));
    }

    #[inline]
    fn load(&mut self, from: &mut Reader) -> Result<u32, Malformed> {
        self.0 += from.number()?;
        Ok(self.0)
    }
}

impl Shelvable for Run {
    fn store_all(runs: &[Self], out: &mut Vec<u8>) {
        let [mut ops, mut chars, mut singles, mut afters] = <[Rising; 4]>::default();
        for (nth, run) in runs.iter().enumerate() {
            let (kind, direction) = match run.body {
                Body::Typing { anchor, .. } => (tag::TYPING, anchor.side == Side::After),
                Body::Erasing { backward, .. } => (tag::ERASING, backward),
                Body::Single(_) => (tag::SINGLE, false),
            };
            let has_place = nth == 0 || runs[nth - 1].branch != run.branch;
            out.put_byte(
                kind | flag(direction, tag::DIRECTION)
                    | flag(run.after.is_some(), tag::HAS_AFTER)
                    | flag(has_place, tag::HAS_PLACE),
            );
            ops.store(run.first.0, out);
            if has_place {
                (run.branch, run.seq).store(out);
            }
            run.after.inspect(|after| afters.store(after.0.get() - 1, out));
            match run.body {
                Body::Typing { anchor, first } => {
                    anchor.char.store(out);
                    chars.store(first, out);
                }
                Body::Erasing { first, .. } => first.store(out),
                Body::Single(index) => singles.store(index, out),
            }
        }
    }

    fn load_all(count: usize, from: &mut Reader) -> Result<Vec<Self>, Refusal> {
        let [mut ops, mut chars, mut singles, mut afters] = <[Rising; 4]>::default();
        let mut runs = Vec::<Self>::with_capacity(count);
        for _ in 0..count {
            let (tag, first) = (from.byte()?, Op(ops.load(from)?));
            let (branch, seq) = match runs.last().filter(|_| tag & tag::HAS_PLACE == 0) {
                Some(last) => (last.branch, last.seq + (first.0 - last.first.0)),
                None => Storable::load(from)?,
            };
            let after = (tag & tag::HAS_AFTER != 0).then(|| afters.load(from)).transpose()?;
            let after = after.map(|index| AfterId(NonZeroU32::MIN.saturating_add(index)));
            let direction = tag & tag::DIRECTION != 0;
            let body = match tag & tag::KIND {
                tag::TYPING => {
                    let side = if direction { Side::After } else { Side::Before };
                    let anchor = Anchor { char: from.number()?, side, is_line: false };
                    Body::Typing { anchor, first: chars.load(from)? }
                }
                tag::ERASING => Body::Erasing { first: from.number()?, backward: direction },
                _ => Body::Single(singles.load(from)?),
            };
            runs.push(Self { first, branch, seq, after, body });
        }
        Ok(runs)
    }
}

impl Graph {
    /// Writes the pages that are shelved, and adds everything else to `out`.
    pub(crate) fn write_snapshot(&self, writer: &mut Writer, out: &mut PartsWriter) {
        self.checkpoints.ids.write(writer, out.item());
        self.runs.write(writer, out.item());
        self.afters.write(writer, out.item());
        self.singles.write(writer, out.item());
        self.proofs.write(self.end, writer, out.item());
        let (char_count, branch_count) = (self.char_count(), self.branches.len() as u32);
        (self.end, char_count, branch_count).store(out.item());
        for start in (0..char_count).step_by(CHARS_AN_ITEM) {
            let chars = start..char_count.min(start.saturating_add(CHARS_AN_ITEM as u32));
            out.item().put_bytes(self.spell([chars]).as_bytes());
        }
        self.checkpoints.groups.store(out.item());
        self.run_of_op.store(out.item());
        let (item, mut runs) = (out.item(), Rising::default());
        self.char_run_of_char.store(item);
        self.char_runs.iter().for_each(|&run| runs.store(run, item));
        let item = out.item();
        self.op_of_entry.store(item);
        self.ledger.entries().for_each(|entry| self.ledger.get(entry).encode(item));
        self.claims.store(out.item());
        self.seams.store(out.item());
        self.branches().for_each(|(id, _)| Growth::store(self, id, out.item()));
    }
}

/// A graph that has been read from a snapshot, without a look at any page. That leaves its branches.
pub(crate) struct Branchless(Graph, Vec<Growth>);

impl Branchless {
    /// Reads what [`Graph::write_snapshot`] wrote.
    pub fn read(dossier: OpId, shelves: &mut Shelves, from: &mut Parts) -> Result<Self, Refusal> {
        let mut graph = Graph::new(dossier);
        graph.checkpoints.ids = from.item(|it| Shelved::read(shelves, it))?;
        graph.runs = from.item(|it| Shelved::read(shelves, it))?;
        graph.afters = from.item(|it| Shelved::read(shelves, it))?;
        graph.singles = from.item(|it| Archive::read(shelves, it))?;
        graph.proofs = from.item(|it| Proofs::read(shelves, it))?;
        let (end, char_count, branch_count): (_, u32, u32) = from.item(Storable::load)?;
        graph.end = end;
        for _ in (0..char_count).step_by(CHARS_AN_ITEM) {
            from.item(|it| {
                graph.chars.extend_from_text(it.text(usize::MAX, WHAT)?);
                Ok(())
            })?;
        }
        graph.checkpoints.groups = from.item(Groups::load)?;
        graph.run_of_op = from.item(Groups::load)?;
        from.item(|it| {
            graph.char_run_of_char = Groups::load(it)?;
            let mut runs = Rising::default();
            for _ in 0..graph.char_run_of_char.len() {
                graph.char_runs.push(runs.load(it)?);
            }
            Ok(())
        })?;
        from.item(|it| {
            graph.op_of_entry = Vec::load(it)?;
            let ledger = Arc::make_mut(&mut graph.ledger);
            for _ in &graph.op_of_entry {
                ledger.insert_checked(Permission::decode(it)?)?;
            }
            Ok(())
        })?;
        graph.claims = from.item(Storable::load)?;
        graph.seams = from.item(Vec::load)?;
        let growths = (0..branch_count).map(|_| from.item(Growth::load));
        Ok(Self(graph, growths.collect::<Result<_, _>>()?))
    }

    /// Each branch is finished before the next is started, since a fork inherits from its parent.
    pub fn regrow(self) -> Graph {
        let Self(mut graph, growths) = self;
        let mut claims = BTreeMap::<BranchId, Vec<_>>::new();
        for (&op, grants) in &graph.claims {
            let (id, seq) = graph.position(op);
            claims.entry(id).or_default().push((seq, Arc::clone(grants)));
        }
        for Growth { author, log, prev, end, tip_id, last_afters, shifts, run_of_seq } in growths {
            let id = graph.start_branch(author, log, prev);
            let branch = Arc::make_mut(&mut graph.branches[id.index()]);
            (branch.seqs.end, branch.shifts, branch.run_of_seq) = (end, shifts, run_of_seq);
            branch.tip_id = tip_id.unwrap_or_else(|| graph.checkpoints.at_or_before(branch.tip()));
            graph.whole.raise(id, end);
            last_afters.into_iter().for_each(|(seq, after)| branch.last_after.set_from(seq, after));
            for (seq, grants) in claims.remove(&id).unwrap_or_default() {
                branch.claim_from(seq, &grants);
            }
        }
        let indexed = graph.branches.iter().filter(|branch| branch.is_indexed);
        let ops = indexed.flat_map(|branch| branch.seqs.clone().map(|seq| branch.op_at(seq)));
        let ids = ops.map(|op| (graph.checkpoints.at_or_before(op), op));
        graph.locator.indexed.extend(ids, graph.end);
        graph
    }
}

/// A branch, as a snapshot describes it.
struct Growth {
    author: Key,
    log: Log,
    prev: Option<Op>,
    end: u32,
    /// Unless its last operation is a checkpoint.
    tip_id: Option<OpId>,
    last_afters: Vec<(u32, AfterId)>,
    shifts: Shifts,
    run_of_seq: Groups,
}

impl Growth {
    fn store(graph: &Graph, id: BranchId, out: &mut Vec<u8>) {
        let branch = graph.branch(id);
        let prev = branch.parent.map(|it| graph.op_on_path(it, branch.seqs.start - 1));
        (branch.author, branch.log, prev).store(out);
        branch.seqs.end.store(out);
        (!graph.checkpoints.groups.is_start(branch.tip().0)).then_some(branch.tip_id).store(out);
        out.put_list(branch.last_after.since(branch.seqs.start), Storable::store);
        branch.run_of_seq.store(out);
        branch.shifts.iter().for_each(|shift| out.put(&shift.to_le_bytes()));
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        let (author, log, prev) = Storable::load(from)?;
        let (end, tip_id, last_afters) = Storable::load(from)?;
        let run_of_seq = Groups::load(from)?;
        let shifts = from.take(run_of_seq.len() * size_of::<u32>())?.as_chunks().0;
        let shifts = shifts.iter().map(|&bytes| u32::from_le_bytes(bytes)).collect();
        Ok(Self { author, log, prev, end, tip_id, last_afters, shifts, run_of_seq })
    }
}

impl Storable for AfterId {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_number(self.0.get() - 1);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self(NonZeroU32::MIN.saturating_add(from.number()?)))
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
