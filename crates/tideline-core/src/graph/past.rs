//! Walks into the past. They visit runs rather than operations, and never recurse.

use super::{Cut, Graph};
use crate::Op;

impl Graph {
    /// `ops` and their whole past.
    pub fn history(&self, ops: impl IntoIterator<Item = Op>) -> Cut {
        let mut cut = Cut::default();
        self.add_history(&mut cut, ops);
        cut
    }

    /// `past(op)`, which leaves out `op` itself.
    pub fn past(&self, op: Op) -> Cut {
        self.past_beyond(Cut::default(), op)
    }

    /// The same, given some of it that is `known`, with all of its own past.
    pub fn past_beyond(&self, mut known: Cut, op: Op) -> Cut {
        // A revocation and those before it link the end of every branch between them.
        if let Some(entry) = self.entry_of(op).filter(|&it| self.ledger().is_revocation(it)) {
            let history = self.ledger().history([entry]);
            let entries = self.ledger().entries().filter(|it| history.contains(it.0));
            let links = entries.flat_map(|it| self.piece(self.op_of(it)).links());
            self.add_history_without_walking(&mut known, &Vec::from_iter(links));
        }
        self.add_history(&mut known, self.piece(op).links());
        known
    }

    /// Adds `ops` and their past to `cut`. The walk stops at what `cut` already holds, whose past is
    /// taken to be there too, so it costs only what it adds.
    pub fn add_history(&self, cut: &mut Cut, ops: impl IntoIterator<Item = Op>) {
        self.add_history_while(cut, ops, |_| true);
    }

    /// Those of some operations that are in the past of no other, the latest first.
    pub fn latest_of(&self, mut ops: Vec<Op>) -> Vec<Op> {
        // The walk goes back as far as the oldest, so permission operations are first sought in the ledger.
        let named =
            ops.iter().flat_map(|&op| self.last_after(op)).filter_map(|&it| self.entry_of(it));
        let newest = named.max();
        let is_named = |entry| {
            newest.is_some_and(|it| it == entry || entry < it && self.ledger.in_past(entry, it))
        };
        ops.retain(|&op| !self.entry_of(op).is_some_and(is_named));
        ops.sort_unstable_by_key(|&it| std::cmp::Reverse(it));
        let mut past = self.before(ops.last().copied().unwrap_or(Op(0)));
        ops.retain(|&op| {
            let is_latest = !past.contains(self, op);
            self.add_history(&mut past, [op]);
            is_latest
        });
        ops
    }

    /// Whether `ops` and their past have more than so many pieces beyond `cut`. No more are visited.
    pub fn is_history_longer(&self, cut: &Cut, ops: Vec<Op>, pieces: usize) -> bool {
        let mut visits = 0..pieces;
        self.add_history_while(&mut cut.clone(), ops, |_| visits.next().is_some()).is_none()
    }

    /// Whether `earlier` is `op`, or is found in its past within so many pieces.
    pub fn is_found_in_past(&self, earlier: Op, op: Op, pieces: usize) -> bool {
        if op < earlier {
            return false;
        }
        let (mut cut, mut visits) = (self.before(earlier), 0..pieces);
        let goes_on = |cut: &Cut| !cut.contains(self, earlier) && visits.next().is_some();
        self.add_history_while(&mut cut, [op], goes_on);
        cut.contains(self, earlier)
    }

    /// Asks before each piece whether the walk `goes_on`, and returns `None` if it had to stop.
    fn add_history_while(
        &self,
        cut: &mut Cut,
        ops: impl IntoIterator<Item = Op>,
        mut goes_on: impl FnMut(&Cut) -> bool,
    ) -> Option<()> {
        let mut unvisited = Vec::new();
        for op in ops {
            cut.insert_and(self, op, |branch, seqs| unvisited.push((branch, seqs)));
        }
        while let Some((branch, seqs)) = unvisited.pop() {
            for piece in self.pieces_on(branch, seqs) {
                goes_on(cut).then_some(())?;
                let mut reach =
                    |op| cut.insert_and(self, op, |branch, seqs| unvisited.push((branch, seqs)));
                piece.after().iter().copied().for_each(&mut reach);
                piece.for_each_reference(reach);
            }
        }
        Some(())
    }

    /// As [`Graph::add_history`], but goes on until every branch that grew ends in an operation whose
    /// signature is kept. What was added can then be proven to a peer that holds the rest.
    pub fn add_provable_history(&self, cut: &mut Cut, ops: impl IntoIterator<Item = Op>) {
        let mut wanted = Vec::from_iter(ops);
        let start = cut.clone();
        self.add_history_without_walking(cut, &wanted);
        while !wanted.is_empty() {
            self.add_history(cut, wanted);
            wanted = cut
                .branches_beyond(&start)
                .filter_map(|branch| cut.last(self, branch))
                .filter(|&last| self.proof(last).is_none())
                .filter_map(|last| self.next_proven(last))
                .collect();
        }
    }

    /// The steps by which to pack `want` for someone who holds `have`. The last is `want` itself.
    ///
    /// A branch that ends with no kept signature where a fork leaves it is proved only by that fork, so
    /// the two must share a pack. Each such fork therefore goes with just its own past, ahead of whatever
    /// else arrived between them.
    pub fn stages_through_forks(&self, have: &Cut, want: &Cut) -> Vec<Cut> {
        let proven = |op| self.next_proven(op).filter(|&it| want.contains(self, it));
        let forks = want.branches_beyond(have).map(|id| self.branch(id)).filter_map(|fork| {
            let first = fork.op_at(fork.seqs.start);
            let root = self.prev(first).filter(|&root| !have.contains(self, root))?;
            (want.last(self, fork.parent?) == Some(root) && self.proof(root).is_none())
                .then_some(first)
        });
        let (mut stages, mut stage) = (Vec::new(), have.clone());
        for first in forks {
            let mut wanted = vec![first];
            while !wanted.is_empty() {
                self.add_history(&mut stage, wanted);
                wanted = stage.tips(self).into_iter().filter_map(proven).collect();
                wanted.retain(|&op| !stage.contains(self, op));
            }
            if stage
                .tips(self)
                .into_iter()
                .all(|tip| self.proof(tip).is_some() || have.contains(self, tip))
            {
                stages.push(stage.clone());
            }
        }
        stages.push(want.clone());
        stages
    }

    /// Adds to `cut` the part of the history of `ops` that needs no walk. Usually they reach by `prev`
    /// all that arrived up to some point, and that has no past but itself.
    pub fn add_history_without_walking(&self, cut: &mut Cut, ops: &[Op]) {
        let Some(&last) = ops.iter().max() else { return };
        let (earlier, mut reached) = (self.before(last), cut.clone());
        ops.iter().for_each(|&op| reached.insert(self, op));
        let first_unreached = |branch| self.branch(branch).op_at(reached.seqs(self, branch).end);
        match earlier.branches_beyond(&reached).map(first_unreached).min() {
            None => *cut = reached,
            Some(gap) => cut.merge(&self.before(gap)),
        }
    }

    /// The first operation from `op` on, along its branch, whose signature is kept.
    pub fn next_proven(&self, mut op: Op) -> Option<Op> {
        let branch = self.branch(self.position(op).0);
        // The signatures and the branch take turns to skip ahead.
        loop {
            let proven = self.proofs.ops_from(op).next()?;
            op = branch.op_at(Some(branch.end_before(proven)).filter(|&it| it < branch.seqs.end)?);
            if op == proven {
                return Some(op);
            }
        }
    }
}
