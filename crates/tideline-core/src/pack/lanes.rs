//! Following a pack's lanes through the graph, as its records are read.

use std::collections::{BTreeMap, BTreeSet};

use super::LaneStart;
use crate::{
    Key, Log, Malformed, Op, Refusal,
    codec::Reader,
    error::require,
    graph::{BranchId, Graph, IdCache, Name, ShortName},
};

/// How far a lane has come.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub op: Op,
    pub branch: BranchId,
    pub seq: u32,
    /// Whether the operation at which the lane began is in the past of a record.
    is_linked: bool,
    /// Whether a record has been written along it.
    has_moved: bool,
}

/// Where a pack's lanes have come to, in logs that a short name alone may not tell apart: the branch and the
/// seq, for the first few lanes of each author whose key begins so.
pub(super) struct ForkedPaths(BTreeMap<[u8; 4], Vec<(BranchId, u32)>>);

impl ForkedPaths {
    /// An honest pack has one lane in a log for which it has short names, or a few.
    const LANES_AN_AUTHOR: usize = 4;

    /// The edit that fits a short name, and that the pack itself leads to if there may be others.
    pub fn locate(&self, graph: &Graph, name: &ShortName) -> Option<Op> {
        let paths = self.0.get(&name.author).into_iter().flatten().filter(|it| name.seq <= it.1);
        let mut along = paths.map(|&(branch, _)| graph.op_on_path(branch, name.seq));
        along.find(|&op| graph.id(op).0.starts_with(&name.id)).or_else(|| graph.locate_short(name))
    }
}

pub(super) struct Lanes {
    /// A short name is put in full once it has been found.
    starts: Vec<LaneStart>,
    /// Looked up on first use, since a lane may start at an operation of this very pack.
    heads: Vec<Option<Head>>,
    /// Whether a record has erased beyond the head of a lane, where graphs may differ.
    has_overrun: bool,
}

impl Lanes {
    pub fn new(starts: &[LaneStart]) -> Self {
        Self { starts: starts.into(), heads: vec![None; starts.len()], has_overrun: false }
    }

    pub fn index(&self, from: &mut Reader) -> Result<usize, Malformed> {
        let lane = from.number()? as usize;
        require(lane < self.starts.len(), "a record names a lane that the pack lacks")?;
        Ok(lane)
    }

    #[inline]
    pub fn head(
        &mut self,
        graph: &Graph,
        ids: &mut IdCache,
        lane: usize,
    ) -> Result<Option<Head>, Refusal> {
        if self.heads[lane].is_none() {
            self.begin(graph, ids, lane).ok_or(Refusal::MissingAncestor)?;
        }
        Ok(self.heads[lane])
    }

    fn begin(&mut self, graph: &Graph, ids: &mut IdCache, lane: usize) -> Option<()> {
        let op = match self.starts[lane] {
            LaneStart::Empty(_) => return Some(()),
            LaneStart::At(name) => graph.locate_with(&name, ids)?,
            LaneStart::AtShort(name) => {
                let op = graph.locate_short_with(&name, ids)?;
                self.starts[lane] = LaneStart::At(graph.name_with(op, ids));
                op
            }
        };
        let (branch, seq) = graph.position(op);
        self.heads[lane] = Some(Head { op, branch, seq, is_linked: false, has_moved: false });
        Some(())
    }

    /// The branch and seq of a lane's head, or a guess at those if it has yet to be looked up.
    #[inline]
    pub fn likely_head(&self, graph: &Graph, lane: usize) -> Option<(BranchId, u32)> {
        match (self.heads[lane], &self.starts[lane]) {
            (Some(head), _) => Some((head.branch, head.seq)),
            (None, LaneStart::Empty(_)) => None,
            (
                None,
                &LaneStart::At(Name { author, seq, .. })
                | &LaneStart::AtShort(ShortName { author, seq, .. }),
            ) => Some((graph.likely_branch(author, seq)?, seq)),
        }
    }

    /// Notes that a record links this seq of a lane that has a head.
    #[inline]
    pub fn note_link(&mut self, lane: usize, seq: u32) {
        if let Some(head) = &mut self.heads[lane] {
            head.is_linked |= seq == head.seq;
            self.has_overrun |= seq > head.seq;
        }
    }

    /// Notes that a record along a lane has ended with `op`.
    pub fn advance(&mut self, graph: &Graph, lane: usize, op: Op) {
        let (branch, seq) = graph.position(op);
        self.heads[lane] = Some(Head { op, branch, seq, is_linked: true, has_moved: true });
    }

    /// The author and `prev` of the next edit along a lane.
    pub fn next_place(
        &mut self,
        graph: &Graph,
        ids: &mut IdCache,
        lane: usize,
    ) -> Result<(Key, Option<Op>), Refusal> {
        match (self.head(graph, ids, lane)?, self.starts[lane]) {
            (Some(head), _) => Ok((graph.branch(head.branch).author, Some(head.op))),
            (None, LaneStart::Empty(author)) => Ok((author, None)),
            (None, _) => Err(Refusal::MissingAncestor),
        }
    }

    pub fn forked_paths(&self, graph: &Graph) -> ForkedPaths {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        for &Head { branch, seq, .. } in self.heads.iter().flatten() {
            let (author, log) = (Name::hint(graph.branch(branch).author), graph.branch(branch).log);
            if log == Log::Edits && !graph.is_only_branch_like(author, branch) {
                paths.entry(author).or_default().push((branch, seq));
            }
        }
        for lanes in paths.values_mut() {
            lanes.sort_by_key(|&(_, seq)| std::cmp::Reverse(seq));
            lanes.truncate(ForkedPaths::LANES_AN_AUTHOR);
        }
        ForkedPaths(paths)
    }

    /// Their starts, and how many have records, if a block may have just these lanes: each is in the
    /// past of the records, they lead nowhere else, and none repeats another.
    pub fn for_block(self, graph: &Graph) -> Option<(Vec<LaneStart>, u64)> {
        let (mut taken, mut moved) = (BTreeSet::new(), 0);
        for head in &self.heads {
            let head = head.filter(|it| it.is_linked && !self.has_overrun)?;
            let is_permission = graph.branch(head.branch).log == Log::Permissions;
            taken.insert((head.branch, is_permission.then_some(head.seq))).then_some(())?;
            moved += u64::from(head.has_moved);
        }
        Some((self.starts, moved))
    }
}
