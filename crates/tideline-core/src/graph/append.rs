//! Growing the graph, and cutting it back. It only ever grows at the end, so to refuse a pack
//! halfway through is to return to a [`Mark`].

use std::{collections::BTreeSet, num::NonZeroU32, sync::Arc};

use super::{
    After, AfterId, Body, BranchId, Edition, Effect, Graph, IdCache, Links, Name, Run, Single,
    StoredAfter, checkpoints::Checkpoints,
};
use crate::{Anchor, Char, Edit, Key, Log, Op, OpId, Permission, Refusal};

/// The size of a graph at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub edition: Edition,
    pub end: Op,
    pub branches: usize,
    pub entries: usize,
    pub seams: usize,
    chars: Char,
    singles: usize,
    afters: usize,
}

impl Graph {
    pub(crate) fn mark(&self) -> Mark {
        Mark {
            edition: self.edition,
            end: self.end(),
            branches: self.branches.len(),
            entries: self.ledger.len(),
            seams: self.seams.len(),
            chars: self.chars.len() as Char,
            singles: self.singles.len(),
            afters: self.afters.len(),
        }
    }

    /// Frees memory, once no operation that is here will be rolled back.
    pub(crate) fn compact(&mut self) {
        self.singles.compact();
    }

    /// Forgets every operation since `mark`.
    pub(crate) fn roll_back(&mut self, mark: Mark) {
        let undone =
            self.pieces(mark.end..self.end()).map(|piece| (piece.branch(), piece.seqs().start));
        let undone = Vec::from_iter(undone);
        for &(id, end) in undone.iter().rev() {
            let branch = Arc::make_mut(&mut self.branches[id.index()]);
            branch.seqs.end = end;
            self.whole.lower(id, end);
            branch.shifts.truncate(branch.run_of_seq.truncate(end - branch.seqs.start));
            branch.claims.truncate(end);
            branch.last_after.truncate(end);
        }
        self.whole.truncate(mark.branches);
        self.locator.indexed.truncate(mark.end);
        while self.branches.len() > mark.branches
            && let Some(branch) = self.branches.pop()
        {
            self.locator.remove_branch(BranchId(self.branches.len() as u32), &branch);
            let log = (branch.author, branch.log);
            let Some(branches) = self.logs.get_mut(&log) else { continue };
            branches.pop();
            if branches.is_empty() {
                self.logs.remove(&log);
            }
        }
        self.end = mark.end;
        self.checkpoints.truncate(mark.end);
        self.hints.truncate(mark.end);
        self.runs.truncate(self.run_of_op.truncate(mark.end.0));
        self.char_runs.truncate(self.char_run_of_char.truncate(mark.chars));
        self.chars.truncate(mark.chars as usize);
        self.singles.truncate(mark.singles);
        self.afters.truncate(mark.afters);
        for op in Vec::from_iter(self.claims.range(mark.end..).map(|(&op, _)| op)) {
            self.claims.remove(&op);
        }
        Vec::from_iter(self.proofs.ops_from(mark.end))
            .into_iter()
            .for_each(|op| self.proofs.forget(op));
        self.seams.truncate(mark.seams);
        if self.ledger.len() > mark.entries {
            Arc::make_mut(&mut self.ledger).truncate(mark.entries);
        }
        self.op_of_entry.truncate(mark.entries);
        let shortened = undone.iter().map(|&(id, _)| id).filter(|id| id.index() < mark.branches);
        BTreeSet::from_iter(shortened).into_iter().for_each(|id| self.recompute_tip_id(id));
    }

    fn recompute_tip_id(&mut self, branch: BranchId) {
        let id = self.recompute_id(self.branch(branch).tip(), &mut IdCache::default());
        Arc::make_mut(&mut self.branches[branch.index()]).tip_id = id;
    }

    /// The operation that follows `prev` on its branch. Only a tip has none, since the first to arrive extends it.
    pub(crate) fn successor(&self, prev: Op) -> Option<Op> {
        let (branch, prev_seq) = (prev.0 + 1 < self.end.0).then(|| self.position(prev))?;
        let (branch, seq) = (self.branch(branch), prev_seq + 1);
        (seq < branch.seqs.end).then(|| branch.op_at(seq))
    }

    /// Whether the successor of `links.prev` has just these links and does just this. Its id is then the same too,
    /// so work that comes a second time is recognised without hashing.
    pub(crate) fn is_repeat(&self, successor: Op, links: &Links, edit: &Edit) -> bool {
        let piece = self.piece(successor);
        let (held, mut after) = (piece.salted_after(), links.after.ops.to_vec());
        after.sort_unstable();
        // No comparison takes longer than the shorter of the two.
        let does_the_same = match (piece.effect(), edit) {
            (
                Effect::Typed { anchor: held, chars } | Effect::Pasted { anchor: held, chars },
                Edit::Insert { anchor, text },
            ) => held == *anchor && self.chars(chars).eq(text.chars()),
            (Effect::Erased { chars, .. }, Edit::Delete { ranges }) => ranges[..] == [chars],
            (Effect::Edit(held), _) => held == edit,
            _ => false,
        };
        does_the_same
            && held.ops == after
            && (after.is_empty() || held.salt == links.after.salt)
            && piece.claims() == links.claims
    }

    /// The edit with this id and these links, if it is here already, given the [successor](Graph::successor) of its `prev`.
    pub(crate) fn existing(
        &self,
        links: &Links,
        successor: Option<Op>,
        id: OpId,
        cache: &mut IdCache,
    ) -> Option<Op> {
        let mut seq = 0;
        if let Some(prev) = links.prev {
            if self.cached_id(successor?, cache) == id {
                return successor;
            }
            seq = self.position(prev).1 + 1;
        }
        self.locate(&Name::new(links.author, Log::Edits, seq, id)).filter(|&op| self.id(op) == id)
    }

    /// Stores the `after` of the operation that comes next on a branch, if it has one.
    fn record_after(&mut self, branch: BranchId, after: After) -> Option<AfterId> {
        if after.ops.is_empty() {
            return None;
        }
        let mut ops = after.ops.to_vec();
        ops.sort_unstable();
        let id = AfterId(NonZeroU32::MIN.saturating_add(self.afters.len() as u32));
        self.afters.push(StoredAfter { ops: ops.into(), salt: after.salt });
        if self.names_a_permission(id) {
            let branch = Arc::make_mut(&mut self.branches[branch.index()]);
            branch.last_after.set_from(branch.seqs.end, id);
        }
        Some(id)
    }

    /// Adds a new, well-formed edit.
    pub(crate) fn push_edit(&mut self, id: OpId, links: &Links, edit: &Edit) -> Op {
        let op = self.end();
        let first = self.chars.len() as Char;
        let body = match edit {
            Edit::Insert { anchor, text } => {
                self.chars.extend_from_text(text);
                match first..self.chars.len() as Char {
                    chars if chars.len() == 1 && !anchor.is_line => {
                        Body::Typing { anchor: *anchor, first }
                    }
                    chars => self.single(Single::Paste { anchor: *anchor, chars }),
                }
            }
            Edit::Delete { ranges } if ranges.len() == 1 && ranges[0].len() == 1 => {
                Body::Erasing { first: ranges[0].start, backward: false }
            }
            Edit::NewDocument { name } => {
                self.chars.extend_from_text("\0");
                self.single(Single::Document { name: name.clone(), root: first })
            }
            other => self.single(Single::Edit(other.clone())),
        };

        let follows_last = links.prev.is_some_and(|prev| prev.0 + 1 == op.0);
        if follows_last && links.count() == 0 && self.join_last_run(body) {
            self.extend_last_run(&[id]);
            return op;
        }
        if self.chars.len() as Char > first {
            self.start_char_run(first);
        }
        let branch = self.branch_after(links.author, Log::Edits, links.prev);
        self.record_claims(branch, links.claims);
        let after = self.record_after(branch, links.after);
        self.start_run(branch, after, body);
        self.extend_last_run(&[id]);
        op
    }

    /// Adds keystrokes that continue the last operation, itself a keystroke of typing.
    pub(crate) fn continue_typing(&mut self, author: Key, text: &str) {
        let (hasher, mut id) = (self.keystroke_hasher(author), self.id(Op(self.end.0 - 1)));
        let ids = Vec::from_iter(text.chars().map(|char| {
            id = hasher.typing(id, char);
            id
        }));
        self.chars.extend_from_text(text);
        self.extend_last_run(&ids);
    }

    /// Adds a permission operation, unless it is here already.
    pub(crate) fn push_permission(
        &mut self,
        permission: Permission,
        after: &[Op],
        kept_edits: &[Op],
    ) -> Result<Op, Refusal> {
        let author = permission.author;
        let entry = Arc::make_mut(&mut self.ledger).insert(permission)?;
        if entry.index() == self.op_of_entry.len() {
            let prev = self.ledger.prev_chain(entry).nth(1).map(|prev| self.op_of(prev));
            let branch = self.branch_after(author, Log::Permissions, prev);
            let after = self.record_after(branch, After::unsalted(after));
            let body = self.single(Single::Permission { entry, kept_edits: kept_edits.into() });
            self.op_of_entry.push(self.end());
            self.start_run(branch, after, body);
            self.extend_last_run(&[self.ledger.id(entry)]);
        }
        Ok(self.op_of(entry))
    }

    /// Notes that the run which comes next makes the characters from `first`.
    fn start_char_run(&mut self, first: Char) {
        self.char_run_of_char.start(first);
        self.char_runs.push(self.runs.len() as u32);
    }

    fn single(&mut self, single: Single) -> Body {
        self.singles.push(single.into());
        Body::Single(self.singles.len() as u32 - 1)
    }

    fn branch_after(&mut self, author: Key, log: Log, prev: Option<Op>) -> BranchId {
        match prev.map(|prev| self.position(prev)) {
            Some((branch, seq)) if seq + 1 == self.branch(branch).seqs.end => branch,
            _ => self.start_branch(author, log, prev),
        }
    }

    fn record_claims(&mut self, branch: BranchId, claims: &[Op]) {
        if claims.is_empty() {
            return;
        }
        self.claims.insert(self.end(), claims.into());
        let branch = Arc::make_mut(&mut self.branches[branch.index()]);
        branch.claim_from(branch.seqs.end, claims);
    }

    /// Whether a keystroke with this body carries on the last run.
    fn join_last_run(&mut self, body: Body) -> bool {
        let end = self.end();
        let Some(run) = self.runs.last_mut() else { return false };
        let count = end.0 - run.first.0;
        match (&mut run.body, body) {
            (Body::Typing { .. }, Body::Typing { anchor, first }) => {
                anchor == Anchor::after(first - 1)
            }
            (Body::Erasing { first, backward }, Body::Erasing { first: next, .. }) => {
                if count == 1 {
                    *backward = next < *first;
                }
                let expected =
                    if *backward { first.checked_sub(count) } else { first.checked_add(count) };
                expected == Some(next)
            }
            _ => false,
        }
    }

    /// Starts a run. The caller puts an operation in it at once.
    fn start_run(&mut self, branch: BranchId, after: Option<AfterId>, body: Body) {
        let (first, seq) = (self.end(), self.branch(branch).seqs.end);
        let along = Arc::make_mut(&mut self.branches[branch.index()]);
        along.shifts.push(first.0 - seq);
        along.run_of_seq.start(seq - along.seqs.start);
        self.run_of_op.start(first.0);
        self.runs.push(Run { first, branch, seq, after, body });
    }

    /// Adds operations with these ids to the last run.
    fn extend_last_run(&mut self, ids: &[OpId]) {
        let (Some(run), Some(&tip_id)) = (self.runs.last(), ids.last()) else { return };
        let (first, end) = (self.end.0, self.end.0 + ids.len() as u32);
        self.end = Op(end);
        self.hints.extend(ids);
        let branch = Arc::make_mut(&mut self.branches[run.branch.index()]);
        branch.seqs.end += end - first;
        self.whole.raise(run.branch, branch.seqs.end);
        branch.tip_id = tip_id;
        let stride = Checkpoints::stride(run.body, branch.is_indexed);
        let next = run.first.0 + (first - run.first.0).next_multiple_of(stride);
        for op in (next..end).step_by(stride as usize) {
            self.checkpoints.push(Op(op), ids[(op - first) as usize]);
        }
        if branch.is_indexed {
            self.locator.indexed.extend(ids.iter().copied().zip((first..).map(Op)), Op(end));
        }
    }
}
