//! Votes and charters, sentence by sentence.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    graph::{CREATE, Graph, Index},
    scenario::{Act, Name, Role},
};

/// The charters from the `create` to the one in force.
#[derive(Clone, Debug)]
pub struct Line<'a> {
    graph: &'a Graph<'a>,
    /// Every endorsement, with its motion.
    endorsements: Vec<(Index, Index)>,
    charters: Vec<Index>,
}

impl<'a> Line<'a> {
    /// The line begins with the `create`. Each charter on it is succeeded by the latest of its
    /// adopted followers.
    pub fn of(graph: &'a Graph<'a>) -> Self {
        let endorsements = graph.all().filter_map(|x| Some((x, graph.motion(x)?))).collect();
        let mut line = Line { graph, endorsements, charters: vec![CREATE] };
        while let Some(successor) = graph.followers(line.in_force()).find(|&x| line.is_adopted(x)) {
            line.charters.push(successor);
        }
        line
    }

    /// The charters on the line, the `create` first.
    pub fn charters(&self) -> &[Index] {
        &self.charters
    }

    /// The last on the line is in force.
    pub fn in_force(&self) -> Index {
        self.charters[self.charters.len() - 1]
    }

    /// A charter is adopted once a quorum has voted for it under the charter that it follows.
    pub fn is_adopted(&self, charter: Index) -> bool {
        let follows = self.graph.follows(charter);
        follows.is_some_and(|under| self.is_quorum(under, &self.voters(charter, under, |_| true)))
    }

    /// A grant or revocation is carried if a charter on the line upholds it, or a quorum has voted
    /// for it under the charter in force.
    pub fn is_carried(&self, x: Index) -> bool {
        let in_force = self.in_force();
        self.graph.operation(x).act.is_grant_or_revocation()
            && (self.charters.iter().any(|&charter| self.graph.upholds(charter, x))
                || self.is_quorum(in_force, &self.voters(x, in_force, |_| true)))
    }

    /// The earlier charters on the line whose loose trustees, voting together, could give them
    /// another successor: they are a quorum by themselves, or could complete the adoption of a
    /// later rival.
    pub fn unsettled(&self, members: &BTreeMap<Name, Role>) -> impl Iterator<Item = Index> {
        self.charters.windows(2).filter_map(|pair| {
            let (charter, successor) = (pair[0], pair[1]);
            let trustees = self.graph.trustees(charter).0.iter();
            let loose = BTreeSet::from_iter(
                trustees.filter(|trustee| self.is_loose(trustee, charter, successor, members)),
            );
            let could_complete =
                |rival| self.is_quorum(charter, &(&self.voters(rival, charter, |_| true) | &loose));
            let mut later_rivals = self.graph.followers(charter).take_while(|&x| x != successor);
            (self.is_quorum(charter, &loose) || later_rivals.any(could_complete)).then_some(charter)
        })
    }

    /// A charter on the line is secure unless the loose trustees of an earlier one could give that
    /// one another successor, and the removed among them are no quorum by themselves.
    pub fn is_secure(&self, charter: Index, members: &BTreeMap<Name, Role>) -> bool {
        let earlier = Vec::from_iter(self.charters.iter().take_while(|&&x| x != charter));
        !self.unsettled(members).any(|unsettled| {
            let trustees = self.graph.trustees(unsettled).0.iter();
            let removed = trustees.filter(|&trustee| !members.contains_key(trustee));
            earlier.contains(&&unsettled) && !self.is_quorum(unsettled, &removed.collect())
        })
    }

    /// A carried motion is firm if the votes that carry it, or that adopt a charter on the line that
    /// upholds it, are under a secure charter.
    pub fn is_firm(&self, x: Index, members: &BTreeMap<Name, Role>) -> bool {
        let in_force = self.in_force();
        let is_voted = self.is_quorum(in_force, &self.voters(x, in_force, |_| true));
        let upholding = self.charters.windows(2).filter(|pair| self.graph.upholds(pair[1], x));
        let mut voted_under = upholding.map(|pair| pair[0]).chain(is_voted.then_some(in_force));
        self.is_carried(x) && voted_under.any(|charter| self.is_secure(charter, members))
    }

    /// A trustee is loose unless they are a member and have signed a permission operation that
    /// completes, or has in its past, a quorum of votes for the successor.
    fn is_loose(
        &self,
        trustee: &Name,
        charter: Index,
        successor: Index,
        members: &BTreeMap<Name, Role>,
    ) -> bool {
        let graph = self.graph;
        let mut signed = graph.all().filter(|&x| {
            let operation = graph.operation(x);
            operation.by == *trustee && operation.act != Act::Edit
        });
        let saw_it_adopted = |x: Index| {
            let is_seen = |vote| vote == x || graph.past(x).contains(&vote);
            self.is_quorum(charter, &self.voters(successor, charter, is_seen))
        };
        !(members.contains_key(trustee) && signed.any(saw_it_adopted))
    }

    /// A trustee of a charter votes under it by endorsing a motion with that charter in the
    /// endorsement's past. Only the endorsements that are `considered` are looked at.
    fn voters(
        &self,
        motion: Index,
        under: Index,
        considered: impl Fn(Index) -> bool,
    ) -> BTreeSet<&'a Name> {
        let graph = self.graph;
        let votes = self.endorsements.iter().filter(|&&(x, endorsed)| {
            endorsed == motion && graph.past(x).contains(&under) && considered(x)
        });
        let endorsers = votes.map(|&(x, _)| &graph.operation(x).by);
        endorsers.filter(|endorser| graph.trustees(under).0.contains(endorser)).collect()
    }

    fn is_quorum(&self, charter: Index, trustees: &BTreeSet<&Name>) -> bool {
        trustees.len() >= self.graph.trustees(charter).1
    }
}
