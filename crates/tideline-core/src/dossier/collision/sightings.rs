//! What each author has said they had seen of each colleague's log: a sparse version vector that
//! [`Edit::Seen`] revises, and that every edit inherits along `prev`.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    Edit, Key, Op,
    graph::{BranchId, Effect, Graph, Piece},
    limits,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Sightings {
    by_branch: Vec<Arc<OnBranch>>,
}

/// The records on one branch. They are numbered along `prev`, from the start of the log.
#[derive(Clone, Debug, Default)]
struct OnBranch {
    /// The nearest branch with a record on the way to this one.
    earlier: Option<BranchId>,
    /// The number of its first record.
    first_number: u32,
    /// The seq of each of its records.
    seqs: Vec<u32>,
    /// Each tip that a record names, with that record's number. No tip means nothing at all.
    by_colleague: BTreeMap<Key, Vec<(u32, Option<Op>)>>,
}

impl OnBranch {
    /// How many records the edit at `seq` reaches, itself included.
    fn reached_from(&self, seq: u32) -> u32 {
        self.first_number + self.seqs.partition_point(|&it| it <= seq) as u32
    }
}

impl Sightings {
    pub fn take_in(&mut self, graph: &Graph, piece: &Piece, effect: &Effect) {
        if piece.branch().index() == self.by_branch.len() {
            let prev = graph.prev(piece.first()).map(|prev| graph.position(prev));
            let inherited = prev.map(|(id, seq)| {
                let parent = &self.by_branch[id.index()];
                let first_number = parent.reached_from(seq);
                let earlier =
                    if first_number > parent.first_number { Some(id) } else { parent.earlier };
                OnBranch { earlier, first_number, ..OnBranch::default() }
            });
            self.by_branch.push(inherited.unwrap_or_default().into());
        }
        let Effect::Edit(Edit::Seen { tips, forgotten }) = effect else { return };
        let branch = Arc::make_mut(&mut self.by_branch[piece.branch().index()]);
        let number = branch.first_number + branch.seqs.len() as u32;
        branch.seqs.push(piece.seqs().start);
        let named = tips.iter().map(|&tip| (graph.author(tip), Some(tip)));
        for (colleague, tip) in named.chain(forgotten.iter().map(|&key| (key, None))) {
            branch.by_colleague.entry(colleague).or_default().push((number, tip));
        }
    }

    /// The tips of a colleague's log that the author of `edit` had last recorded, in their latest so
    /// many `records`. That number bounds the walk, however deeply the author has forked.
    pub fn tips(
        &self,
        graph: &Graph,
        edit: Op,
        colleague: Key,
        records: u32,
    ) -> impl Iterator<Item = Op> {
        let (id, seq) = graph.position(edit);
        let mut branch = &self.by_branch[id.index()];
        let mut end = branch.reached_from(seq);
        let oldest = end.saturating_sub(records);
        let found = loop {
            let named = branch.by_colleague.get(&colleague).map_or(&[][..], Vec::as_slice);
            let named = &named[..named.partition_point(|&(number, _)| number < end)];
            match branch.earlier {
                Some(earlier) if named.is_empty() && branch.first_number > oldest => {
                    (end, branch) = (branch.first_number, &self.by_branch[earlier.index()]);
                }
                _ => break named,
            }
        };
        let latest = found.last().map(|&(number, _)| number).filter(|&number| number >= oldest);
        found.iter().rev().take_while(move |it| Some(it.0) == latest).filter_map(|it| it.1)
    }

    /// The end of the seqs on a branch that the author of `edit` had seen on making it.
    pub fn horizon(&self, graph: &Graph, edit: Op, branch: BranchId) -> u32 {
        let tips = self.tips(graph, edit, graph.branch(branch).author, limits::RECORDS_IN_FORCE);
        tips.chain([edit]).map(|tip| graph.end_reached(tip, branch)).max().unwrap_or(0)
    }
}
