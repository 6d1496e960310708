//! Growing the graph, and cutting it back. It only ever grows at the end, so to refuse a pack
//! halfway through is to return to a [`Mark`].

use std::sync::Arc;

use imbl::OrdMap;

use super::{
    Body, BranchId, Graph, LinkSet, Run, SetId, Single,
    name::{INDEXED_FORK_OPS, shorten},
};
use crate::{Anchor, Char, Edit, Key, Log, Op, OpId, Permission, Refusal};

/// Where in its author's log an edit goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place<'a> {
    pub author: Key,
    pub prev: Option<Op>,
    pub claims: &'a [Op],
}

/// The size of a graph at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub end: Op,
    pub branches: usize,
    pub entries: usize,
    pub seams: usize,
    chars: Char,
    singles: usize,
    link_sets: usize,
}

impl Graph {
    pub(crate) fn mark(&self) -> Mark {
        Mark {
            end: self.end(),
            branches: self.branches.len(),
            entries: self.ledger.len(),
            seams: self.seams.len(),
            chars: self.chars.len() as Char,
            singles: self.singles.len(),
            link_sets: self.link_sets.len(),
        }
    }

    /// Forgets every operation since `mark`.
    pub(crate) fn roll_back(&mut self, mark: Mark) {
        let undone =
            self.pieces(mark.end..self.end()).map(|piece| (piece.branch(), piece.seqs().start));
        for (id, end) in Vec::from_iter(undone).into_iter().rev() {
            let branch = Arc::make_mut(&mut self.branches[id.index()]);
            branch.seqs.end = end;
            branch.runs.truncate(branch.run_of_seq.truncate(end - branch.seqs.start));
            while branch.claims.pop_if(|&mut (_, from)| from >= end).is_some() {}
        }
        for branch in self.branches.drain(mark.branches..) {
            let log = (branch.author, branch.log);
            let Some(branches) = self.logs.get_mut(&log) else { continue };
            branches.pop();
            if branches.is_empty() {
                self.logs.remove(&log);
            }
        }
        self.long_forks.split_off(&BranchId(mark.branches as u32));
        for &id in self.ids.range(mark.end.0 as usize..self.ids.len()) {
            self.fork_starts.remove(&shorten(id));
        }
        self.ids.truncate(mark.end.0 as usize);
        self.runs.truncate(self.run_of_op.truncate(mark.end.0));
        self.char_runs.truncate(self.char_run_of_char.truncate(mark.chars));
        self.chars.truncate(mark.chars as usize);
        self.singles.truncate(mark.singles);
        self.link_sets.truncate(mark.link_sets);
        remove_from(&mut self.claims, mark.end);
        remove_from(&mut self.proofs, mark.end);
        self.seams.truncate(mark.seams);
        if self.ledger.len() > mark.entries {
            Arc::make_mut(&mut self.ledger).truncate(mark.entries);
        }
        self.op_of_entry.truncate(mark.entries);
    }

    /// The edit with this id at `place`, if it is here already.
    pub(crate) fn existing(&self, place: &Place, id: OpId) -> Option<Op> {
        let first_successor = match place.prev.map(|prev| self.position(prev)) {
            // A tip has no successor: the first to arrive would have extended its branch.
            Some((branch, seq)) if seq + 1 == self.branch(branch).seqs.end => return None,
            Some((branch, seq)) => self.branch(branch).op_at(seq + 1),
            None => self.branch(*self.branches_of(place.author, Log::Edits).first()?).op_at(0),
        };
        let candidates = [Some(first_successor), self.fork_starts.get(&shorten(id)).copied()];
        candidates.into_iter().flatten().find(|&op| self.id(op) == id)
    }

    /// Stores an `after` for the operation that comes next, and perhaps for later ones.
    pub(crate) fn store_set(&mut self, ops: &[Op]) -> SetId {
        let id = SetId::from_number(self.link_sets.len() as u32);
        self.link_sets.push(LinkSet { first_user: self.end(), ops: ops.into() });
        id
    }

    /// Adds a new, well-formed edit.
    pub(crate) fn push_edit(
        &mut self,
        id: OpId,
        place: &Place,
        after: Option<SetId>,
        edit: &Edit,
    ) -> Op {
        let op = self.end();
        let first = self.chars.len() as Char;
        let body = match edit {
            Edit::Insert { anchor, text } => {
                self.chars.extend(text.chars());
                match first..self.chars.len() as Char {
                    chars if chars.len() == 1 => Body::Typing { anchor: *anchor, first },
                    chars => self.single(Single::Paste { anchor: *anchor, chars }),
                }
            }
            Edit::Delete { ranges } if ranges.len() == 1 && ranges[0].len() == 1 => {
                Body::Erasing { first: ranges[0].start, backward: false }
            }
            Edit::NewDocument { name } => {
                self.chars.push('\0');
                self.single(Single::Document { name: name.clone(), root: first })
            }
            other => self.single(Single::Edit(other.clone())),
        };

        let follows_last = place.prev.is_some_and(|prev| prev.0 + 1 == op.0);
        if follows_last && after.is_none() && place.claims.is_empty() && self.join_last_run(body) {
            self.extend_last_run([id]);
            return op;
        }
        if self.chars.len() as Char > first {
            self.start_char_run(first);
        }
        let branch = self.branch_after(place.author, Log::Edits, place.prev);
        self.record_claims(branch, place.claims);
        self.push_run(id, branch, after, body);
        op
    }

    /// Adds keystrokes that continue the last operation, itself a keystroke of typing.
    pub(crate) fn continue_typing(&mut self, chars: impl Iterator<Item = char>, ids: &[[u8; 32]]) {
        self.chars.extend(chars);
        self.extend_last_run(ids.iter().copied().map(OpId));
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
            let after = (!after.is_empty()).then(|| self.store_set(after));
            let body = self.single(Single::Permission { entry, kept_edits: kept_edits.into() });
            self.op_of_entry.push(self.end());
            self.push_run(self.ledger.id(entry), branch, after, body);
        }
        Ok(self.op_of(entry))
    }

    /// Notes that the run which comes next makes the characters from `first`.
    pub(super) fn start_char_run(&mut self, first: Char) {
        self.char_run_of_char.start(first);
        self.char_runs.push(self.runs.len() as u32);
    }

    pub(super) fn single(&mut self, single: Single) -> Body {
        self.singles.push(single.into());
        Body::Single(self.singles.len() as u32 - 1)
    }

    fn branch_after(&mut self, author: Key, log: Log, prev: Option<Op>) -> BranchId {
        match prev.map(|prev| self.position(prev)) {
            Some((branch, seq)) if seq + 1 == self.branch(branch).seqs.end => branch,
            _ => self.start_branch(author, log, prev),
        }
    }

    pub(super) fn record_claims(&mut self, branch: BranchId, claims: &[Op]) {
        if claims.is_empty() {
            return;
        }
        self.claims.insert(self.end(), claims.into());
        let branch = Arc::make_mut(&mut self.branches[branch.index()]);
        for &grant in claims {
            if branch.claims.iter().all(|&(claimed, _)| claimed != grant) {
                branch.claims.push((grant, branch.seqs.end));
            }
        }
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

    pub(super) fn push_run(
        &mut self,
        id: OpId,
        branch: BranchId,
        after: Option<SetId>,
        body: Body,
    ) {
        let (first, seq) = (self.end(), self.branch(branch).seqs.end);
        let along = Arc::make_mut(&mut self.branches[branch.index()]);
        along.runs.push((seq, first));
        along.run_of_seq.start(seq - along.seqs.start);
        self.run_of_op.start(first.0);
        self.runs.push(Run { first, branch, seq, after, body });
        self.extend_last_run([id]);
    }

    pub(super) fn extend_last_run(&mut self, ids: impl IntoIterator<Item = OpId>) {
        let Some(branch_id) = self.runs.last().map(|run| run.branch) else { return };
        let first = self.end();
        self.ids.extend(ids);
        let count = self.end().0 - first.0;
        let branch = Arc::make_mut(&mut self.branches[branch_id.index()]);
        let old_length = branch.seqs.len() as u32;
        branch.seqs.end += count;
        let is_young = old_length <= INDEXED_FORK_OPS;
        if is_young && self.logs[&(branch.author, branch.log)][0] != branch_id {
            // It is a fork, whose first operations `Graph::locate` finds by id.
            let indexed = count.min(INDEXED_FORK_OPS - old_length);
            for op in (first.0..first.0 + indexed).map(Op) {
                self.fork_starts.insert(shorten(self.id(op)), op);
            }
            if indexed < count {
                self.long_forks.insert(branch_id);
            }
        }
    }
}

/// Removes the entries of `first` and of every later operation.
fn remove_from<V: Clone>(map: &mut OrdMap<Op, V>, first: Op) {
    for op in Vec::from_iter(map.range(first..).map(|(&op, _)| op)) {
        map.remove(&op);
    }
}
