//! How honest trustees vote, from the first operation on. They may otherwise sign anything.

use tideline_model::graph::Index;

use crate::{
    assumption::Assumption,
    circuit::Bit,
    history::Operations,
    line::{Line, World},
    sequel::Sequel,
};

/// Requires that every honest endorsement keeps the rule's conditions for a vote.
pub(crate) fn require_honest_votes(sequel: &Sequel) {
    let world = sequel.later.world;
    for x in world.history.after_create() {
        let voter = Voter { sequel, x, line: world.view(x).line() };
        voter.require_no_endorsing_after_a_vote();
        (1..x).for_each(|charter| voter.require_fit_to_vote_for(charter));
    }
}

/// Whether `x` is an elector's endorsement of a charter that they had not seen adopted. A later
/// endorsement only acknowledges the adoption, and is free of the conditions for a vote.
pub(crate) fn is_vote(world: World, x: Index, charter: Index) -> Bit {
    let (circuit, operation) = (world.circuit, &world.history.operations[x]);
    circuit.all([
        operation.motion[charter],
        world.history.operations[charter].is_charter,
        circuit.overlap(&operation.author, &world.electors(charter).people),
        !world.view(x).is_adopted(charter),
    ])
}

/// The author of one operation, as they sign it.
struct Voter<'a> {
    sequel: &'a Sequel<'a>,
    x: Index,
    /// The line in their view.
    line: Line,
}

impl Voter<'_> {
    fn require_fit_to_vote_for(&self, y: Index) {
        let Voter { sequel, x, line } = self;
        let world @ World { circuit, history, order, .. } = sequel.later.world;
        let charter = &history.operations[y];
        let votes = circuit.all([sequel.is_honest(*x), is_vote(world, *x, y)]);
        let require = |assumption, condition: Bit, consequence: Bit| {
            circuit.require_any([sequel.is_left_out(assumption), !votes, !condition, consequence]);
        };
        circuit.require_if(votes, circuit.overlap(&charter.follows, &line.is_on_line));

        let endorsed_rivals = Vec::from_iter(history.all().map(|rival| {
            let is_other = circuit.constant(rival != y);
            circuit.all([is_other, world.are_rivals(rival, y), self.has_endorsed(rival)])
        }));
        for rival in (1..*x).filter(|&rival| rival != y) {
            require(Assumption::LaterThanRivals, endorsed_rivals[rival], order.is_later(y, rival));
        }
        for motion in 1..*x {
            let operation = &history.operations[motion];
            let is_upheld = history.is_upheld_at(circuit, y, motion);
            let is_named = circuit.any([is_upheld, charter.drops[motion]]);
            require(Assumption::Upholding, line.is_carried[motion], is_named);
            let voted = circuit.all([!operation.is_charter, self.has_voted_for(motion, y)]);
            require(Assumption::BackingByVote, voted, is_named);
            let is_in_a_rival = history.is_upheld_by(circuit, &endorsed_rivals, motion);
            require(Assumption::BackingByRival, is_in_a_rival, is_named);

            let is_trustee = circuit.overlap(&operation.subject, &charter.trustees.people);
            let stays_removed = circuit.all([sequel.chosen[motion], is_upheld]);
            require(Assumption::TrusteesAreMembers, stays_removed, !is_trustee);
        }
    }

    fn require_no_endorsing_after_a_vote(&self) {
        let World { circuit, history, .. } = self.sequel.later.world;
        let operation = &history.operations[self.x];
        let charters = Vec::from_iter(history.operations.iter().map(|it| it.is_charter));
        let followers = (1..self.x).map(|y| {
            let follows = circuit.overlap(&history.operations[y].follows, &self.line.is_in_force);
            circuit.all([follows, self.has_endorsed(y)])
        });
        circuit.require_any([
            self.sequel.is_left_out(Assumption::NoEndorsingAfterVote),
            !self.sequel.is_honest(self.x),
            !operation.is_endorsement,
            circuit.overlap(&operation.motion, &charters),
            !circuit.overlap(&operation.author, &self.line.trustees_in_force.people),
            !circuit.any(followers),
        ]);
    }

    /// The voter's own endorsements of a motion, among the operations in their view.
    fn endorsements(&self, motion: Index) -> Operations {
        let World { circuit, history, .. } = self.sequel.later.world;
        let operation = &history.operations[self.x];
        let is_theirs =
            history.operations.iter().zip(&operation.past).map(|(earlier, &is_seen)| {
                let is_own = circuit.overlap(&earlier.author, &operation.author);
                circuit.all([is_seen, is_own, earlier.motion[motion]])
            });
        is_theirs.collect()
    }

    fn has_endorsed(&self, motion: Index) -> Bit {
        self.sequel.later.world.circuit.any(self.endorsements(motion))
    }

    /// Whether the voter has endorsed a motion under the charter that `follower` follows.
    fn has_voted_for(&self, motion: Index, follower: Index) -> Bit {
        let World { circuit, history, .. } = self.sequel.later.world;
        let follows = &history.operations[follower].follows;
        let is_under_it = history.operations.iter().map(|it| circuit.overlap(&it.past, follows));
        circuit.overlap(&self.endorsements(motion), &Vec::from_iter(is_under_it))
    }
}
