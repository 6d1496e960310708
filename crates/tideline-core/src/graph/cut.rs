//! Sets of operations that are closed under `prev`.

use std::ops::Range;

use super::{BranchId, Graph};
use crate::Op;

/// How many branches are compared at once.
const STRETCH: usize = 64;

/// A set of one graph's operations that holds the `prev` of each: a version, or what a peer has.
/// It stays valid as the graph grows.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    /// By branch: the end of the seqs held, or zero for none.
    ends: Vec<u32>,
}

impl Cut {
    /// The end of the seqs held on a branch, or zero for none.
    #[inline]
    pub fn end(&self, branch: BranchId) -> u32 {
        self.ends.get(branch.index()).copied().unwrap_or(0)
    }

    /// The seqs held on a branch.
    pub fn seqs(&self, graph: &Graph, branch: BranchId) -> Range<u32> {
        let start = graph.branch(branch).seqs.start;
        start..self.end(branch).max(start)
    }

    /// The last operation held on a branch.
    pub fn last(&self, graph: &Graph, branch: BranchId) -> Option<Op> {
        self.seqs(graph, branch).last().map(|seq| graph.branch(branch).op_at(seq))
    }

    /// Whether it holds `op`.
    pub fn contains(&self, graph: &Graph, op: Op) -> bool {
        let (branch, seq) = graph.position(op);
        seq < self.end(branch)
    }

    /// Whether it holds all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        other.branches_beyond(self).next().is_none()
    }

    /// Whether the two hold the same operations.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let shared = self.ends.len().min(other.ends.len());
        self.ends[..shared] == other.ends[..shared]
            && self.ends[shared..].iter().chain(&other.ends[shared..]).all(|&end| end == 0)
    }

    /// The number of operations held.
    pub fn count(&self, graph: &Graph) -> usize {
        self.branches().map(|branch| self.seqs(graph, branch).len()).sum()
    }

    /// The number of operations that it holds and `other` does not.
    pub fn count_beyond(&self, graph: &Graph, other: &Self) -> usize {
        let beyond = |branch| (other.seqs(graph, branch).end..self.end(branch)).len();
        self.branches_beyond(other).map(beyond).sum()
    }

    /// The branches of which it holds more than `other`. Peers in step differ on very few of thousands,
    /// so equal stretches are passed over at the speed of memory.
    pub fn branches_beyond(&self, other: &Self) -> impl Iterator<Item = BranchId> {
        let starts = (0..self.ends.len()).step_by(STRETCH);
        let stretches = starts.map(|start| start..self.ends.len().min(start + STRETCH));
        let differing =
            stretches.filter(|it| self.ends.get(it.clone()) != other.ends.get(it.clone()));
        let branches = differing.flatten().map(|index| BranchId(index as u32));
        branches.filter(|&branch| self.end(branch) > other.end(branch))
    }

    /// The branches of which it holds anything.
    pub fn branches(&self) -> impl Iterator<Item = BranchId> {
        (0..self.ends.len() as u32).map(BranchId).filter(|&branch| self.end(branch) > 0)
    }

    /// The operations that are no other's `prev`. Unlike the branches, these are the same on every
    /// replica.
    pub fn tips(&self, graph: &Graph) -> Vec<Op> {
        let mut tips = self.clone();
        for branch in self.branches().map(|id| graph.branch(id)) {
            if let Some(parent) = branch.parent.filter(|&id| self.end(id) == branch.seqs.start) {
                tips.ends[parent.index()] = 0;
            }
        }
        tips.branches().filter_map(|branch| self.last(graph, branch)).collect()
    }

    /// Adds `op` and all that it reaches by `prev`.
    pub fn insert(&mut self, graph: &Graph, op: Op) {
        self.insert_and(graph, op, |_, _| {});
    }

    /// Adds the seqs of a branch up to `end`, and all that they reach by `prev`.
    pub(crate) fn insert_up_to(&mut self, graph: &Graph, branch: BranchId, end: u32) {
        self.raise_path(graph, branch, end, |_, _| {});
    }

    /// As [`Cut::insert`], reporting the seqs that are new.
    pub(super) fn insert_and(
        &mut self,
        graph: &Graph,
        op: Op,
        new: impl FnMut(BranchId, Range<u32>),
    ) {
        let (branch, seq) = graph.position(op);
        self.raise_path(graph, branch, seq + 1, new);
    }

    fn raise_path(
        &mut self,
        graph: &Graph,
        branch: BranchId,
        end: u32,
        mut new: impl FnMut(BranchId, Range<u32>),
    ) {
        let mut next = Some((branch, end));
        while let Some((id, end)) = next.filter(|&(id, end)| self.end(id) < end) {
            new(id, self.seqs(graph, id).end..end);
            self.raise(id, end);
            let branch = graph.branch(id);
            next = branch.parent.map(|parent| (parent, branch.seqs.start));
        }
    }

    /// Adds all that `other` holds.
    pub fn merge(&mut self, other: &Self) {
        self.ends.resize(self.ends.len().max(other.ends.len()), 0);
        self.ends.iter_mut().zip(&other.ends).for_each(|(ours, &theirs)| *ours = theirs.max(*ours));
    }

    /// As [`Cut::merge`], given all the [branches](Cut::branches) of `other`. It is quicker if they are few.
    pub fn merge_sparse(&mut self, other: &Self, branches: &[BranchId]) {
        if branches.len() * 8 > other.ends.len() {
            return self.merge(other);
        }
        branches.iter().for_each(|&branch| self.raise(branch, other.end(branch)));
    }

    /// Keeps only what `other` holds too.
    pub fn intersect(&mut self, other: &Self) {
        let shared = self.ends.len().min(other.ends.len());
        self.ends[shared..].fill(0);
        self.ends.iter_mut().zip(&other.ends).for_each(|(ours, &theirs)| *ours = theirs.min(*ours));
    }

    /// As [`Cut::intersect`], but only on these branches, which are all those of some logs.
    pub fn intersect_on(&mut self, branches: &[BranchId], other: &Self) {
        for &branch in branches {
            if let Some(end) = self.ends.get_mut(branch.index()) {
                *end = other.end(branch).min(*end);
            }
        }
    }

    /// Sets back the end of a branch that it holds.
    pub(super) fn lower(&mut self, branch: BranchId, end: u32) {
        self.ends[branch.index()] = end;
    }

    /// Forgets all but so many branches.
    pub(super) fn truncate(&mut self, branches: usize) {
        self.ends.truncate(branches);
    }

    pub(crate) fn raise(&mut self, branch: BranchId, end: u32) {
        if self.ends.len() <= branch.index() {
            self.ends.resize(branch.index() + 1, 0);
        }
        self.ends[branch.index()] = end.max(self.ends[branch.index()]);
    }
}

impl Graph {
    /// Everything.
    pub fn whole(&self) -> Cut {
        self.whole.clone()
    }

    /// Everything that arrived before `op`.
    pub fn before(&self, op: Op) -> Cut {
        let end = |branch: &super::Branch| match branch.end_before(op) {
            end if end == branch.seqs.start => 0,
            end => end,
        };
        if self.end().0.saturating_sub(op.0) as usize >= self.branches.len() {
            return Cut { ends: self.branches().map(|(_, branch)| end(branch)).collect() };
        }
        // Since a recent operation, few of the branches have grown.
        let mut cut = self.whole();
        for id in self.pieces(op.min(self.end())..self.end()).map(|piece| piece.branch()) {
            cut.lower(id, end(self.branch(id)));
        }
        cut
    }

    /// `ops`, and all that they reach by `prev`.
    pub fn cut_of(&self, ops: impl IntoIterator<Item = Op>) -> Cut {
        let mut cut = Cut::default();
        ops.into_iter().for_each(|op| cut.insert(self, op));
        cut
    }
}
