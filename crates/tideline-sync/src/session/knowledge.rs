//! Reconciliation: working out what a peer holds, from names alone.
//!
//! A tip of theirs that is here tells all about its log. One that is not leaves a doubt: they are
//! ahead, or on a fork. If it is further along than ours, they are presumed to be ahead, which
//! saves a round trip and is checked anyway. Otherwise probes, spaced ever wider, find the fork.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tideline_core::{
    Op,
    graph::{Branch, BranchId, Cut, Graph, Name},
};

use crate::{Query, limits};

#[derive(Debug, Default)]
pub(super) struct Knowledge {
    /// What they have said or shown that they hold.
    pub confirmed: Cut,
    /// It ends at the tips that they last told of, whose signatures they must have had.
    pub signed: Cut,
    /// What they have been sent besides.
    sent: Cut,
    /// What they hold and we do not, and whether it has been asked for.
    pub unknown: BTreeMap<Name, bool>,
    /// Whether their tips told of every log. A former member is not given them.
    pub is_complete: bool,
    pub is_careful: bool,
    unanswered: BTreeMap<u32, Vec<Op>>,
    /// Branches on which they have denied holding something.
    denied: BTreeSet<BranchId>,
    probed: BTreeSet<BranchId>,
}

/// How far it is clear what to send.
pub(super) enum Clarity {
    /// They hold this, given the presumptions about these branches.
    Holds(Cut, Vec<BranchId>),
    /// Answers are on their way.
    Waiting,
    /// These must be asked about first.
    Probe(Vec<Op>),
}

impl Knowledge {
    /// Notes that they hold these, which need not be tips, and says which we do.
    pub fn learn_of_probes(&mut self, graph: &Graph, names: &[Name]) -> Vec<u8> {
        let mut apart = Self::default();
        let bits = apart.learn(graph, names, true);
        self.confirmed.merge(&apart.confirmed);
        bits
    }

    /// Notes that these are tips of theirs, and says which we hold.
    pub fn learn(&mut self, graph: &Graph, names: &[Name], are_asked_for: bool) -> Vec<u8> {
        let mut bits = vec![0; names.len().div_ceil(8)];
        for (index, name) in names.iter().enumerate() {
            match graph.locate(name) {
                Some(op) => {
                    self.confirmed.insert(graph, op);
                    self.signed.insert(graph, op);
                    bits[index / 8] |= 1 << (index % 8);
                }
                None if self.unknown.len() < limits::NAMES => {
                    _ = self.unknown.entry(*name).or_insert(are_asked_for)
                }
                None => {}
            }
        }
        bits
    }

    /// Looks again for what was unknown, now that the graph has gained these seqs of a branch.
    pub fn grew(&mut self, graph: &Graph, branch: &Branch, from_seq: u32) {
        let candidates =
            self.unknown.range(Name::all_at(branch.author, branch.log, from_seq..branch.seqs.end));
        for (name, op) in
            Vec::from_iter(candidates.filter_map(|(name, _)| Some((*name, graph.locate(name)?))))
        {
            self.unknown.remove(&name);
            self.signed.insert(graph, op);
            self.confirmed.insert(graph, op);
        }
    }

    pub fn ask(&mut self, graph: &Graph, number: u32, mut ops: Vec<Op>) -> Query {
        ops.truncate(limits::NAMES);
        let names = ops.iter().map(|&op| graph.name(op)).collect();
        self.unanswered.insert(number, ops);
        Query { number, names }
    }

    pub fn answered(&mut self, graph: &Graph, number: u32, bits: &[u8]) {
        for (index, op) in self.unanswered.remove(&number).into_iter().flatten().enumerate() {
            if bits.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1) {
                self.confirmed.insert(graph, op);
            } else {
                self.denied.insert(graph.position(op).0);
            }
        }
    }

    /// Their digest is ours, so they hold exactly `whole`.
    pub fn agree(whole: Cut) -> Self {
        Self { signed: whole.clone(), confirmed: whole, is_complete: true, ..Self::default() }
    }

    pub fn is_waiting(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// How many operations they neither hold nor have been sent.
    pub fn unsent(&self, graph: &Graph) -> usize {
        let mut theirs = self.confirmed.clone();
        theirs.merge(&self.sent);
        graph.whole().count_beyond(graph, &theirs)
    }

    /// Whether they hold, or have been sent, all of `wanted`.
    pub fn covers(&self, wanted: &Cut) -> bool {
        wanted.branches().all(|id| wanted.end(id) <= self.confirmed.end(id).max(self.sent.end(id)))
    }

    /// Considers only the operations `within` a cut, if one is given.
    pub fn clarity(&mut self, graph: &Graph, within: Option<&Cut>) -> Clarity {
        if self.is_waiting() && !self.probed.is_empty() {
            return Clarity::Waiting;
        }
        let end = |id| within.map_or(graph.branch(id).seqs.end, |cut| cut.end(id));
        let mut held = self.confirmed.clone();
        held.merge(&self.sent);
        let (mut presumed, mut doubtful) = (Vec::new(), Vec::new());
        for (id, branch) in graph.branches().filter(|(id, _)| held.end(*id) < end(*id)) {
            let mut theirs =
                self.unknown.range(Name::all_at(branch.author, branch.log, 0..u32::MAX)).peekable();
            if self.probed.contains(&id) || (self.is_complete && theirs.peek().is_none()) {
                continue;
            }
            let may_presume = self.is_complete && !self.is_careful && !self.denied.contains(&id);
            let is_unforked = graph.branches_of(branch.author, branch.log).len() == 1;
            if may_presume && is_unforked && theirs.all(|(name, _)| name.seq >= branch.seqs.end) {
                presumed.push(id);
            } else {
                doubtful.push(id);
            }
        }
        if doubtful.is_empty() {
            presumed.iter().for_each(|&id| held.insert(graph, graph.branch(id).op_at(end(id) - 1)));
            Clarity::Holds(held, presumed)
        } else if self.is_waiting() {
            Clarity::Waiting
        } else {
            self.probed.extend(&doubtful);
            Clarity::Probe(
                doubtful
                    .into_iter()
                    .flat_map(|id| probes(graph.branch(id), held.seqs(graph, id).end..end(id)))
                    .collect(),
            )
        }
    }

    /// Notes that they have been sent what makes `held` true, presumptions apart.
    pub fn was_sent(&mut self, graph: &Graph, held: &Cut, presumed: &[BranchId]) {
        for id in held.branches().filter(|id| presumed.binary_search(id).is_err()) {
            if held.end(id) > self.sent.end(id) {
                self.sent.insert(graph, graph.branch(id).op_at(held.end(id) - 1));
            }
        }
    }
}

/// Operations from the last of `seqs` back to the first, each a quarter further than the last. So at most
/// a quarter more than the difference is sent needlessly, for a few dozen names.
fn probes(branch: &Branch, seqs: Range<u32>) -> impl Iterator<Item = Op> {
    let span = seqs.end - seqs.start;
    let distances = std::iter::successors(Some(1), move |&back| {
        (back < span).then(|| span.min(back + 1 + back / 4))
    });
    distances.map(move |back| branch.op_at(seqs.end - back))
}
