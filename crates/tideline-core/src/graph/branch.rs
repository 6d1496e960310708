//! An author's log as a tree of branches.

use std::ops::Range;

use imbl::OrdMap;

use super::{AfterId, Graph, inherited::Inherited};
use crate::{Key, Log, Op, OpId, bits::Groups, paged::Paged, reads};

/// A branch in one replica's graph. A branch's parent always has a lower number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BranchId(pub u32);

impl BranchId {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

/// Their pages are small, since a branch that grows copies its last while the graph has a clone.
pub(super) type Shifts = Paged<u32, 1024>;

/// A path in one log. Of two operations with the same `prev`, the later to arrive starts a branch.
///
/// A *seq* is the number of operations that an operation reaches by `prev`; unlike the cutting into
/// branches, it is the same on every replica.
#[derive(Clone, Debug)]
pub struct Branch {
    /// Whose log.
    pub author: Key,
    /// Which of their two.
    pub log: Log,
    /// The first branch of that log, which stands for the log where a key would take too much room.
    pub(crate) first_of_log: BranchId,
    /// The branch that holds the `prev` of its first operation.
    pub parent: Option<BranchId>,
    /// The seqs of its operations. Never empty.
    pub seqs: Range<u32>,
    /// The id of its last operation, which the next one and every comparison of tips will need.
    pub(super) tip_id: OpId,
    /// Each grant named on it or on the way to it, with the first seq that names it. The maps share
    /// their memory, so neither a claim nor a fork copies those before it.
    pub(super) claims: Inherited<OrdMap<Op, u32>>,
    /// The latest `after` on it or on the way to it.
    pub(super) last_after: Inherited<AfterId>,
    /// Whether its operations are in the [locator](super::locator)'s index.
    pub(super) is_indexed: bool,
    /// For each of its runs, how far the handles are ahead of the seqs.
    pub(super) shifts: Shifts,
    /// Which run each seq is in, counting from its first. Every link in a pack asks this, and a
    /// binary search would wait on memory at each step.
    pub(super) run_of_seq: Groups,
    /// A skew-binary shortcut up the tree, so that forks of forks of forks stay logarithmic.
    pub(super) jump: BranchId,
    pub(super) depth: u32,
}

impl Branch {
    /// The id of the operation at `seq`, if that is its last.
    pub(super) fn id_if_tip(&self, seq: u32) -> Option<OpId> {
        (seq + 1 == self.seqs.end).then_some(self.tip_id)
    }

    /// The operation at one of [`Branch::seqs`].
    pub fn op_at(&self, seq: u32) -> Op {
        Op(seq + self.shifts[self.run_at(seq)])
    }

    /// Its last operation.
    pub fn tip(&self) -> Op {
        Op(self.seqs.end - 1 + self.shifts[self.shifts.len() - 1])
    }

    /// The end of the seqs of those of its operations that arrived before `op`.
    pub fn end_before(&self, op: Op) -> u32 {
        if self.tip() < op {
            return self.seqs.end;
        }
        // What is sought is usually recent, so the steps back from the tip begin small.
        let (Range { start: mut low, end: mut high }, mut step) = (self.seqs.clone(), 1);
        while low < high {
            let seq = high.saturating_sub(step).max(low.midpoint(high - 1));
            let shift = self.shifts[self.run_at(seq)];
            if seq + shift < op.0 {
                // Shifts never fall along a branch.
                (low, high) = (seq + 1, high.min(op.0 - shift));
            } else {
                (low, high) = (low.max(op.0.saturating_sub(shift)), seq);
            }
            step = step.saturating_mul(4);
        }
        high
    }

    /// The first seq, on it or on the way to it, that names a grant.
    pub(crate) fn claimed_from(&self, grant: Op) -> Option<u32> {
        self.claims.latest()?.get(&grant).copied()
    }

    /// Notes that the edit at `seq` names these grants.
    pub(super) fn claim_from(&mut self, seq: u32, grants: &[Op]) {
        let mut held = self.claims.latest().cloned().unwrap_or_default();
        for &grant in grants {
            if !held.contains_key(&grant) {
                held.insert(grant, seq);
            }
        }
        self.claims.set_from(seq, held);
    }

    pub(super) fn run_at(&self, seq: u32) -> usize {
        self.run_of_seq.of(seq - self.seqs.start)
    }
}

impl Graph {
    /// One branch.
    pub fn branch(&self, id: BranchId) -> &Branch {
        reads::record();
        &self.branches[id.index()]
    }

    /// Every branch, parents first.
    pub fn branches(
        &self,
    ) -> impl DoubleEndedIterator<Item = (BranchId, &Branch)> + ExactSizeIterator {
        (0..self.branches.len() as u32).map(|index| (BranchId(index), self.branch(BranchId(index))))
    }

    /// The branches of one log: one, unless its author forked or never wrote.
    pub fn branches_of(&self, author: Key, log: Log) -> &[BranchId] {
        self.logs.get(&(author, log)).map_or(&[], Vec::as_slice)
    }

    /// The operation at `seq` on the way to the tip of `branch`.
    pub(crate) fn op_on_path(&self, branch: BranchId, seq: u32) -> Op {
        let mut at = self.branch(branch);
        while let Some(parent) = at.parent.filter(|_| seq < at.seqs.start) {
            let far = self.branch(at.jump);
            at = if seq < far.seqs.start { far } else { self.branch(parent) };
        }
        at.op_at(seq)
    }

    /// The end of the seqs on a branch that `op` is or reaches by `prev`, or zero for none.
    pub(crate) fn end_reached(&self, op: Op, branch: BranchId) -> u32 {
        self.end_reached_from(self.position(op), branch)
    }

    /// The same for the operation at a position.
    pub(crate) fn end_reached_from(&self, (mut id, seq): (BranchId, u32), branch: BranchId) -> u32 {
        let mut end = seq + 1;
        while id > branch {
            let at = self.branch(id);
            let Some(parent) = at.parent else { return 0 };
            (id, end) = (if at.jump > branch { at.jump } else { parent }, at.seqs.start);
        }
        if id == branch { end } else { 0 }
    }

    /// Whether `op` is `other`, or reaches it by `prev`. Unlike sharing a branch, that is the same on every replica.
    pub fn reaches(&self, op: Op, other: Op) -> bool {
        let (branch, seq) = self.position(other);
        seq < self.end_reached(op, branch)
    }

    /// An operation's `prev`.
    pub fn prev(&self, op: Op) -> Option<Op> {
        let (branch, seq) = self.position(op);
        Some(self.op_on_path(branch, seq.checked_sub(1)?))
    }

    /// Whether `edit`, or an edit that it reaches by `prev`, names `grant`.
    pub(crate) fn has_claimed(&self, edit: Option<Op>, grant: Op) -> bool {
        edit.map(|edit| self.position(edit)).is_some_and(|(branch, seq)| {
            self.branch(branch).claimed_from(grant).is_some_and(|from| from <= seq)
        })
    }

    pub(super) fn names_a_permission(&self, after: AfterId) -> bool {
        self.after(Some(after)).ops.iter().any(|&op| self.entry_of(op).is_some())
    }

    /// The last `after` that names a permission operation, of `edit` or an edit before it, in ascending order.
    pub fn last_after(&self, edit: Op) -> &[Op] {
        let (branch, seq) = self.position(edit);
        self.after(self.branch(branch).last_after.at(seq).copied()).ops
    }

    /// Starts a branch after `prev`. The caller puts an operation on it at once.
    pub(super) fn start_branch(&mut self, author: Key, log: Log, prev: Option<Op>) -> BranchId {
        let id = BranchId(self.branches.len() as u32);
        let mut branch = Branch {
            author,
            log,
            first_of_log: self.branches_of(author, log).first().copied().unwrap_or(id),
            parent: None,
            seqs: 0..0,
            tip_id: OpId([0; 32]),
            claims: Inherited::default(),
            last_after: Inherited::default(),
            is_indexed: false,
            shifts: Shifts::default(),
            run_of_seq: Groups::default(),
            jump: id,
            depth: 0,
        };
        if let Some((parent_id, seq)) = prev.map(|prev| self.position(prev)) {
            let parent = self.branch(parent_id);
            let far = self.branch(parent.jump);
            let even = parent.depth - far.depth == far.depth - self.branch(far.jump).depth;
            branch.jump = if even { far.jump } else { parent_id };
            branch.depth = parent.depth + 1;
            branch.parent = Some(parent_id);
            branch.seqs = seq + 1..seq + 1;
            branch.claims = parent.claims.fork(seq);
            branch.last_after = parent.last_after.fork(seq);
        }
        branch.is_indexed = self.locator.add_branch(id, &branch);
        self.branches.push(branch.into());
        self.logs.entry((author, log)).or_default().push(id);
        id
    }
}
