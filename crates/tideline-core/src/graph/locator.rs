//! Finding an operation by its [`Name`] in bounded time, with no index of two million ids.
//!
//! A name gives a log and a seq, so each branch of that log has one place to look. The first few
//! branches are searched in that way, which is all that an ordinary dossier ever needs. Every
//! operation on any further branch is indexed by id, so neither a flood of forks nor a crowd of keys
//! that begin alike can lengthen the search. They are so few because each may have to recompute an id.

use arrayvec::ArrayVec;
use imbl::OrdMap;

use super::{Branch, BranchId, Cut, Graph, IdCache, Name, ShortName, id_index::IdIndex};
use crate::{Log, Op};

/// How many branches are searched, among those whose authors' keys begin alike.
const SEARCHED_BRANCHES: usize = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Locator {
    searched: OrdMap<([u8; 4], Log), ArrayVec<BranchId, SEARCHED_BRANCHES>>,
    /// The operations of all other branches.
    pub indexed: IdIndex,
}

impl Locator {
    /// Notes a new branch, and says whether its operations must be indexed.
    pub fn add_branch(&mut self, id: BranchId, branch: &Branch) -> bool {
        let searched = self.searched.entry((Name::hint(branch.author), branch.log)).or_default();
        searched.try_push(id).is_err()
    }

    /// Forgets the latest branch.
    pub fn remove_branch(&mut self, id: BranchId, branch: &Branch) {
        let log = (Name::hint(branch.author), branch.log);
        let Some(searched) = self.searched.get_mut(&log) else { return };
        searched.retain(|other| *other != id);
        if searched.is_empty() {
            self.searched.remove(&log);
        }
    }
}

impl Graph {
    /// The operation with this name, if it is here.
    pub fn locate(&self, name: &Name) -> Option<Op> {
        self.locate_with(name, &mut IdCache::default())
    }

    pub(crate) fn locate_with(&self, name: &Name, cache: &mut IdCache) -> Option<Op> {
        self.search(name.author, name.log, name.seq, &name.id, cache)
            .or_else(|| self.locator.indexed.like(&name.id).find(|&op| self.name(op) == *name))
    }

    /// As [`Graph::cut_of`], for operations that have been found by these names. A name that can be of only one
    /// branch says where its operation is, so that no page of the runs is read.
    pub fn cut_of_named<'a>(&self, found: impl IntoIterator<Item = (&'a Name, Op)>) -> Cut {
        let mut cut = Cut::default();
        for (name, op) in found {
            match self.locator.searched.get(&(name.author, name.log)).map(|it| &it[..]) {
                Some(&[branch]) => cut.insert_up_to(self, branch, name.seq + 1),
                _ => cut.insert(self, op),
            }
        }
        cut
    }

    /// An edit that fits a short name. Only the first few branches of a log are searched.
    pub(crate) fn locate_short(&self, name: &ShortName) -> Option<Op> {
        self.locate_short_with(name, &mut IdCache::default())
    }

    pub(crate) fn locate_short_with(&self, name: &ShortName, cache: &mut IdCache) -> Option<Op> {
        self.search(name.author, Log::Edits, name.seq, &name.id, cache)
    }

    /// Whether a short name with this start of a key can find an edit on `branch`, and on no other.
    pub(crate) fn is_only_branch_like(&self, author: [u8; 4], branch: BranchId) -> bool {
        self.locator.searched.get(&(author, Log::Edits)).is_some_and(|it| it[..] == [branch])
    }

    /// A branch of edits that has this seq, by someone whose key begins so.
    pub(crate) fn likely_branch(&self, author: [u8; 4], seq: u32) -> Option<BranchId> {
        let mut ids = self.locator.searched.get(&(author, Log::Edits))?.iter().copied();
        ids.find(|&id| self.branch(id).seqs.contains(&seq))
    }

    /// About the length of the longest path in the log that `name` belongs to. It may be too low for
    /// a log with many forks.
    pub fn longest_log_like(&self, name: &Name) -> u32 {
        self.searched_for(name.author, name.log).map(|branch| branch.seqs.end).max().unwrap_or(0)
    }

    pub(super) fn search(
        &self,
        author: [u8; 4],
        log: Log,
        seq: u32,
        id_start: &[u8],
        cache: &mut IdCache,
    ) -> Option<Op> {
        let mut searched = self.searched_for(author, log).filter(|it| it.seqs.contains(&seq));
        searched.find_map(|branch| {
            let (op, id) = match branch.id_if_tip(seq) {
                Some(id) => (branch.tip(), id),
                None => {
                    let op = branch.op_at(seq);
                    (op, self.id_of_named(op, cache))
                }
            };
            id.0.starts_with(id_start).then_some(op)
        })
    }

    pub(super) fn searched_for(&self, author: [u8; 4], log: Log) -> impl Iterator<Item = &Branch> {
        let ids = self.locator.searched.get(&(author, log));
        ids.into_iter().flatten().map(|&id| self.branch(id))
    }
}
