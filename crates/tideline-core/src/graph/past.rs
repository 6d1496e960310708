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
        self.history(self.piece(op).links())
    }

    /// Adds `ops` and their past to `cut`. The walk stops at what `cut` already holds, whose past is
    /// taken to be there too, so it costs only what it adds.
    pub fn add_history(&self, cut: &mut Cut, ops: impl IntoIterator<Item = Op>) {
        self.add_history_while(cut, ops, |_| true);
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
    pub(crate) fn add_history_without_walking(&self, cut: &mut Cut, ops: &[Op]) {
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
    pub fn next_proven(&self, op: Op) -> Option<Op> {
        let (branch, seq) = self.position(op);
        self.pieces_on(branch, seq..self.branch(branch).seqs.end)
            .find_map(|piece| self.proofs.range(piece.first()..=piece.last()).next())
            .map(|(&proven, _)| proven)
    }
}
