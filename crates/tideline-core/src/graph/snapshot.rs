//! The graph's part of a snapshot: its runs in local handles, and the checkpoints among their ids.

use super::{After, Body, BranchId, Graph, Single};
use crate::{
    Anchor, Char, Edit, Key, Log, Malformed, Op, OpId, Permission, Proof, Refusal, Side,
    codec::{Put, Reader},
    operation::{LinkReader, LinkWriter},
};

const WHAT: &str = "a snapshot";

/// The first byte of a run: one kind, and any of the flags.
mod tag {
    pub const KIND: u8 = 0b111;
    pub const TYPING: u8 = 0;
    pub const ERASING: u8 = 1;
    pub const PASTE: u8 = 2;
    pub const DOCUMENT: u8 = 3;
    pub const EDIT: u8 = 4;
    pub const PERMISSION: u8 = 5;
    pub const HAS_AFTER: u8 = 0b1000;
    pub const HAS_CLAIMS: u8 = 0b1_0000;
    /// The run is not on the same branch as the last, so its branch follows.
    pub const HAS_BRANCH: u8 = 0b10_0000;
    /// The run has more than one operation, so their number follows.
    pub const HAS_COUNT: u8 = 0b100_0000;
    /// Typing hangs after its anchor, or erasing goes backward.
    pub const DIRECTION: u8 = 0b1000_0000;
}

/// Writes links as the handles that they are.
struct ByHandle;

impl LinkWriter for ByHandle {
    fn op(&mut self, op: Op, out: &mut Vec<u8>) {
        out.put_number(op.0);
    }

    fn char(&mut self, char: Char, out: &mut Vec<u8>) {
        out.put_number(char);
    }
}

impl LinkReader for ByHandle {
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        Ok(Op(from.number()?))
    }

    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal> {
        Ok(from.number()?)
    }
}

fn flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}

/// Operations are linked soon after they arrive, so the distance back is short.
fn put_ops(ops: &[Op], end: Op, out: &mut Vec<u8>) {
    out.put_list(ops, |op, out| out.put_number(end.0 - op.0));
}

fn read_ops(end: Op, from: &mut Reader) -> Result<Vec<Op>, Malformed> {
    from.list(usize::MAX, WHAT, |from| Ok(Op(end.0.wrapping_sub(from.number()?))))
}

impl Graph {
    pub(crate) fn write_snapshot(&self, out: &mut Vec<u8>) {
        out.put_bytes(self.spell(Some(0..self.char_count())).as_bytes());
        // A permission operation is hashed again as it enters the ledger, so its id goes unread.
        out.put_count(self.checkpoints.ids.len());
        self.checkpoints.ids.iter().for_each(|id| out.put(&id.0));
        out.put_number(self.end.0);
        (0..self.runs.len()).for_each(|index| self.write_run(index, out));
        put_ops(&self.seams, self.end(), out);
        out.put_list(&Vec::from_iter(&self.proofs), |(op, proof), out| {
            out.put_number(op.0);
            proof.encode(out);
        });
    }

    fn write_run(&self, index: usize, out: &mut Vec<u8>) {
        let run = &self.runs[index];
        match run.body {
            Body::Typing { anchor, .. } => {
                let direction = flag(anchor.side == Side::After, tag::DIRECTION);
                self.write_links(tag::TYPING | direction, index, out);
                out.put_number(anchor.char);
            }
            Body::Erasing { first, backward } => {
                self.write_links(tag::ERASING | flag(backward, tag::DIRECTION), index, out);
                out.put_number(first);
            }
            Body::Single(single) => match &*self.singles[single as usize] {
                Single::Paste { anchor, chars } => {
                    self.write_links(tag::PASTE, index, out);
                    anchor.encode(&mut ByHandle, out);
                    out.put_count(chars.len());
                }
                Single::Document { name, .. } => {
                    self.write_links(tag::DOCUMENT, index, out);
                    out.put_bytes(name.as_bytes());
                }
                Single::Edit(edit) => {
                    self.write_links(tag::EDIT, index, out);
                    edit.encode(&mut ByHandle, out);
                }
                Single::Permission { entry, kept_edits } => {
                    out.put_byte(tag::PERMISSION);
                    self.ledger.get(*entry).encode(out);
                    put_ops(self.piece(run.first).after(), run.first, out);
                    put_ops(kept_edits, run.first, out);
                }
            },
        }
    }

    /// Writes the tag of a run of edits, and what places it in the graph.
    fn write_links(&self, kind: u8, index: usize, out: &mut Vec<u8>) {
        let (run, count) = (&self.runs[index], self.run_ops(index).len());
        let claims = self.claims.get(&run.first);
        let branch = self.branch(run.branch);
        let has_branch = index == 0 || self.runs[index - 1].branch != run.branch;
        out.put_byte(
            kind | flag(run.after.is_some(), tag::HAS_AFTER)
                | flag(claims.is_some(), tag::HAS_CLAIMS)
                | flag(has_branch, tag::HAS_BRANCH)
                | flag(count > 1, tag::HAS_COUNT),
        );
        if count > 1 {
            out.put_count(count);
        }
        if has_branch {
            out.put_number(run.branch.0);
        }
        if run.seq == branch.seqs.start {
            out.put(&branch.author.0);
            out.put_option(self.prev(run.first), |prev, out| out.put_number(prev.0));
        }
        if run.after.is_some() {
            let after = self.after(run.after);
            put_ops(after.ops, run.first, out);
            out.put(&after.salt);
        }
        if let Some(claims) = claims {
            put_ops(claims, run.first, out);
        }
    }
}

impl Graph {
    pub(crate) fn read_snapshot(dossier: OpId, from: &mut Reader) -> Result<Self, Refusal> {
        let mut graph = Graph::new(dossier);
        graph.chars.extend_from_text(from.text(usize::MAX, WHAT)?);
        let count = from.number()? as usize;
        let checkpoints = from.take(count * size_of::<OpId>())?.as_chunks().0;
        let end = Op(from.number()?);
        let mut regrowth = Regrowth { graph, checkpoints, next_char: 0 };
        while regrowth.graph.end < end {
            regrowth.read_run(from)?;
        }
        let mut graph = regrowth.graph;
        (0..graph.branches.len() as u32).for_each(|id| graph.recompute_tip_id(BranchId(id)));
        graph.seams = read_ops(graph.end(), from)?;
        let proof =
            |from: &mut Reader| Ok::<_, Malformed>((Op(from.number()?), Proof::decode(from)?));
        graph.proofs = from.list(usize::MAX, WHAT, proof)?.into_iter().collect();
        Ok(graph)
    }
}

/// A graph whose runs are being read back.
struct Regrowth<'a> {
    graph: Graph,
    checkpoints: &'a [[u8; 32]],
    /// The first character that no run has yet accounted for.
    next_char: Char,
}

impl Regrowth<'_> {
    fn read_run(&mut self, from: &mut Reader) -> Result<(), Refusal> {
        let (graph, tag) = (&mut self.graph, from.byte()?);
        let end = graph.end();
        if tag == tag::PERMISSION {
            let permission = Permission::decode(from)?;
            let (after, kept_edits) = (read_ops(end, from)?, read_ops(end, from)?);
            graph.push_permission(permission, &after, &kept_edits)?;
            return Ok(());
        }
        let count = if tag & tag::HAS_COUNT == 0 { 1 } else { from.number()? };
        let branch = match graph.runs.last() {
            Some(last) if tag & tag::HAS_BRANCH == 0 => last.branch,
            _ => BranchId(from.number()?),
        };
        if branch.index() == graph.branches.len() {
            let author = Key::decode(from)?;
            let prev = from.option(Reader::number)?.map(Op);
            graph.start_branch(author, Log::Edits, prev);
        }
        let mut after = None;
        if tag & tag::HAS_AFTER != 0 {
            let ops = &read_ops(end, from)?;
            after = graph.record_after(branch, After { ops, salt: from.array()? });
        }
        if tag & tag::HAS_CLAIMS != 0 {
            graph.record_claims(branch, &read_ops(end, from)?);
        }

        let first = self.next_char;
        let body = self.read_body(tag, from)?;
        if matches!(body, Body::Typing { .. }) {
            self.next_char += count;
        }
        if self.next_char > first {
            self.graph.start_char_run(first);
        }
        self.graph.start_run(branch, after, body);
        let mut ids = self.checkpoints[self.graph.checkpoints.ids.len()..].iter().copied();
        self.graph.lengthen_last_run(count, |_| OpId(ids.next().unwrap_or_default()));
        Ok(())
    }

    fn read_body(&mut self, tag: u8, from: &mut Reader) -> Result<Body, Refusal> {
        let (first, direction) = (self.next_char, tag & tag::DIRECTION != 0);
        let single = match tag & tag::KIND {
            tag::TYPING => {
                let side = if direction { Side::After } else { Side::Before };
                return Ok(Body::Typing { anchor: Anchor { char: from.number()?, side }, first });
            }
            tag::ERASING => {
                return Ok(Body::Erasing { first: from.number()?, backward: direction });
            }
            tag::PASTE => {
                let anchor = Anchor::decode(&mut ByHandle, from)?;
                self.next_char += from.number()?;
                Single::Paste { anchor, chars: first..self.next_char }
            }
            tag::DOCUMENT => {
                self.next_char += 1;
                Single::Document { name: from.text(usize::MAX, WHAT)?.into(), root: first }
            }
            tag::EDIT => Single::Edit(Edit::decode(&mut ByHandle, from)?),
            _ => return Err(Malformed::Unknown("kind of run").into()),
        };
        Ok(self.graph.single(single))
    }
}
