//! Reading the graph a run at a time.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

use super::{After, Body, BranchId, Cut, Graph, Run, Single};
use crate::{Anchor, Char, Edit, Op, rule::Entry};

/// One operation, or several keystrokes of one kind that follow one another by `prev`.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    pub(super) graph: &'a Graph,
    run: &'a Run,
    first: u32,
    end: u32,
}

/// What the operations of a [`Piece`] do.
#[derive(Clone, Debug)]
pub enum Effect<'a> {
    /// Each inserts one character, after the last.
    Typed {
        /// Where the first hangs.
        anchor: Anchor,
        /// The characters.
        chars: Range<Char>,
    },
    /// It inserts several characters, or whole lines.
    Pasted {
        /// Where the first hangs.
        anchor: Anchor,
        /// The characters.
        chars: Range<Char>,
    },
    /// Each deletes one character.
    Erased {
        /// The characters.
        chars: Range<Char>,
        /// Whether the last of them went first.
        backward: bool,
    },
    /// It makes a document.
    NewDocument {
        /// Its first name.
        name: &'a str,
        /// The invisible character from which its text hangs.
        root: Char,
    },
    /// It is any other edit.
    Edit(&'a Edit),
    /// It is a permission operation.
    Permission {
        /// Its place in the ledger.
        entry: Entry,
        /// The edits in a revocation's `keep`.
        kept_edits: &'a [Op],
    },
}

impl<'a> Piece<'a> {
    /// Its first operation.
    pub fn first(&self) -> Op {
        Op(self.first)
    }

    /// Its last.
    pub fn last(&self) -> Op {
        Op(self.end - 1)
    }

    /// How many operations it has.
    pub fn count(&self) -> u32 {
        self.end - self.first
    }

    /// Their branch.
    pub fn branch(&self) -> BranchId {
        self.run.branch
    }

    /// Their seqs.
    pub fn seqs(&self) -> Range<u32> {
        let start = self.run.seq + self.skipped();
        start..start + self.count()
    }

    /// The part of it within `seqs`.
    pub fn within(&self, seqs: &Range<u32>) -> Option<Self> {
        let own = self.seqs();
        let (start, end) = (own.start.max(seqs.start), own.end.min(seqs.end));
        let op_at = |seq: u32| self.first + (seq - own.start);
        (start < end).then(|| Self { first: op_at(start), end: op_at(end), ..*self })
    }

    /// Its operations up to and including `last`, which is one of them.
    pub(crate) fn up_to(&self, last: Op) -> Self {
        Self { end: last.0 + 1, ..*self }
    }

    /// The `after` of its first operation. The others have none.
    pub fn after(&self) -> &'a [Op] {
        self.salted_after().ops
    }

    /// The same, with its salt.
    pub fn salted_after(&self) -> After<'a> {
        self.graph.after(self.run.after.filter(|_| self.skipped() == 0))
    }

    /// The grants that its first operation names. The others name none.
    pub fn claims(&self) -> &'a [Op] {
        // Every new operation is asked this, and few come before the last that names a grant.
        match self.graph.claims.get_max() {
            Some(&(last, _)) if self.first() <= last => {
                self.graph.claims.get(&self.first()).map_or(&[], |claims| claims)
            }
            _ => &[],
        }
    }

    /// What it does.
    #[inline]
    pub fn effect(&self) -> Effect<'a> {
        let (skipped, count) = (self.skipped(), self.count());
        match self.run.body {
            Body::Typing { anchor, first } => {
                let start = first + skipped;
                let anchor = if skipped == 0 { anchor } else { Anchor::after(start - 1) };
                Effect::Typed { anchor, chars: start..start + count }
            }
            Body::Erasing { first, backward } => {
                let start = if backward { first + 1 - skipped - count } else { first + skipped };
                Effect::Erased { chars: start..start + count, backward }
            }
            Body::Single(index) => match &*self.graph.singles[index as usize] {
                Single::Paste { anchor, chars } => {
                    Effect::Pasted { anchor: *anchor, chars: chars.clone() }
                }
                Single::Document { name, root } => Effect::NewDocument { name, root: *root },
                Single::Edit(edit) => Effect::Edit(edit),
                Single::Permission { entry, kept_edits } => {
                    Effect::Permission { entry: *entry, kept_edits }
                }
            },
        }
    }

    /// The characters that it inserts or deletes.
    pub fn chars(&self) -> impl Iterator<Item = Range<Char>> + use<'a> {
        let (own, listed) = match self.effect() {
            Effect::Typed { chars, .. }
            | Effect::Pasted { chars, .. }
            | Effect::Erased { chars, .. } => (Some(chars), &[][..]),
            Effect::Edit(Edit::Delete { ranges }) => (None, ranges.as_slice()),
            _ => (None, &[][..]),
        };
        own.into_iter().chain(listed.iter().cloned())
    }

    /// Whether it is something that a peer signs unasked, and that changes no text: a record, a
    /// mark, a claim, a reliance, the note of a move or of a line's fate, or a choice that settles no mark.
    pub fn is_note(&self) -> bool {
        match self.effect() {
            Effect::Edit(
                Edit::Seen { .. }
                | Edit::Mark { .. }
                | Edit::Moved(_)
                | Edit::Restored(_)
                | Edit::MovedLines(_)
                | Edit::Claim(_)
                | Edit::Rely(_),
            ) => true,
            Effect::Edit(Edit::Choose { marks, .. }) => marks.is_empty(),
            _ => self.is_line_record(),
        }
    }

    /// Whether it records what became of a line whose newline is deleted.
    pub fn is_line_record(&self) -> bool {
        matches!(self.effect(), Effect::Edit(Edit::Format(it)) if it.attribute.is_line_record())
    }

    /// Its first operation as an edit, unless it is a permission operation.
    pub fn edit(&self) -> Option<Edit> {
        Some(match self.graph.piece(self.first()).effect() {
            Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars } => {
                Edit::Insert { anchor, text: self.graph.spell([chars]) }
            }
            Effect::Erased { chars, .. } => Edit::Delete { ranges: vec![chars] },
            Effect::NewDocument { name, .. } => Edit::NewDocument { name: name.into() },
            Effect::Edit(edit) => edit.clone(),
            Effect::Permission { .. } => return None,
        })
    }

    /// Every link that leaves it, of whatever kind.
    pub fn links(&self) -> Vec<Op> {
        let mut links = Vec::new();
        self.for_each_link(|op| links.push(op));
        links
    }

    /// Visits its [links](Piece::links).
    pub(crate) fn for_each_link(&self, mut visit: impl FnMut(Op)) {
        self.graph.prev(self.first()).iter().chain(self.after()).copied().for_each(&mut visit);
        self.for_each_reference(visit);
    }

    /// Visits its links besides `prev` and `after`; but of a row of erased keystrokes only the last,
    /// which reaches the others.
    pub(super) fn for_each_reference(&self, mut visit: impl FnMut(Op)) {
        let graph = self.graph;
        self.claims().iter().copied().for_each(&mut visit);
        match self.effect() {
            Effect::Typed { anchor, .. } | Effect::Pasted { anchor, .. } => {
                visit(graph.origin(anchor.char).0)
            }
            Effect::Erased { mut chars, .. } => {
                while !chars.is_empty() {
                    visit(graph.origin(chars.end - 1).0);
                    chars.end = graph.run_around(chars.end - 1).start;
                }
            }
            Effect::NewDocument { .. } => {}
            Effect::Edit(edit) => graph.references(edit).into_iter().for_each(visit),
            Effect::Permission { entry, kept_edits } => {
                let linked =
                    graph.ledger.get(entry).links().filter_map(|&id| graph.ledger.find(id));
                linked
                    .map(|entry| graph.op_of(entry))
                    .chain(kept_edits.iter().copied())
                    .for_each(visit);
            }
        }
    }

    /// How many operations of its run come before it.
    fn skipped(&self) -> u32 {
        self.first - self.run.first.0
    }
}

impl Graph {
    /// The piece that is exactly one operation.
    pub fn piece(&self, op: Op) -> Piece<'_> {
        Piece { graph: self, run: &self.runs[self.run_of_op.of(op.0)], first: op.0, end: op.0 + 1 }
    }

    /// Whether a character was made by an insertion of whole lines.
    pub fn is_in_lines(&self, char: Char) -> bool {
        matches!(self.piece(self.origin(char).0).effect(), Effect::Pasted { anchor, .. } if anchor.is_line)
    }

    /// Whether it is the first of such an insertion.
    pub fn begins_lines(&self, char: Char) -> bool {
        self.origin(char).1.start == char && self.is_in_lines(char)
    }

    /// The operations that arrived in `ops`, in order.
    pub fn pieces(&self, ops: Range<Op>) -> impl ExactSizeIterator<Item = Piece<'_>> {
        let (start, end) = (ops.start.0, ops.end.0);
        let runs = if start < end {
            self.run_of_op.of(start)..self.run_of_op.of(end - 1) + 1
        } else {
            0..0
        };
        runs.map(move |index| {
            let whole = self.run_ops(index);
            Piece {
                graph: self,
                run: &self.runs[index],
                first: whole.start.max(start),
                end: whole.end.min(end),
            }
        })
    }

    /// The whole run that an operation is in.
    pub(crate) fn run_of(&self, op: Op) -> Piece<'_> {
        let index = self.run_of_op.of(op.0);
        let whole = self.run_ops(index);
        Piece { graph: self, run: &self.runs[index], first: whole.start, end: whole.end }
    }

    /// The operations at `seqs` of one branch, in order.
    pub fn pieces_on(&self, branch: BranchId, seqs: Range<u32>) -> impl Iterator<Item = Piece<'_>> {
        let branch = self.branch(branch);
        let mut seqs = seqs.start..seqs.end.min(branch.seqs.end);
        let runs =
            if seqs.is_empty() { 0..0 } else { branch.run_at(seqs.start)..branch.shifts.len() };
        runs.map_while(move |run| {
            let piece = self.run_of(Op(seqs.clone().next()? + branch.shifts[run])).within(&seqs)?;
            seqs.start = piece.seqs().end;
            Some(piece)
        })
    }

    /// The operations in `want` but not in `have`, in order of arrival.
    pub fn pieces_between(&self, have: &Cut, want: &Cut) -> impl Iterator<Item = Piece<'_>> {
        let first_lacking = |id| {
            let seq = (have.seqs(self, id).end..want.end(id)).next()?;
            Some(Reverse(self.branch(id).op_at(seq)))
        };
        // The next operation of each branch. A reader who stops early pays nothing for the rest.
        let mut heads = BinaryHeap::from_iter(want.branches_beyond(have).filter_map(first_lacking));
        std::iter::from_fn(move || {
            let (id, seq) = self.position(heads.pop()?.0);
            let piece = self.pieces_on(id, seq..want.end(id)).next()?;
            let next = (piece.seqs().end..want.end(id)).next();
            heads.extend(next.map(|seq| Reverse(self.branch(id).op_at(seq))));
            Some(piece)
        })
    }

    /// If a piece begins a fork: the branch that it leaves, and the operation that it leaves from.
    pub(crate) fn fork_root(&self, piece: &Piece) -> Option<(BranchId, Op)> {
        let branch = self.branch(piece.branch());
        let parent = branch.parent.filter(|_| piece.seqs().start == branch.seqs.start)?;
        Some((parent, self.branch(parent).op_at(branch.seqs.start - 1)))
    }
}
