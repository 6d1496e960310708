//! The rule's section "Charters", as a circuit.

use tideline_model::graph::Index;

use crate::{
    circuit::{Bit, Circuit},
    history::{Operations, People, Trustees, UnknownHistory},
    order::CharterOrder,
};

/// The operations that one peer holds of an unknown history.
#[derive(Clone, Copy)]
pub(crate) struct World<'a> {
    pub(crate) circuit: &'a Circuit,
    pub(crate) history: &'a UnknownHistory,
    pub(crate) order: &'a CharterOrder,
    pub(crate) present: &'a [Bit],
}

/// What the votes of a world decide.
pub(crate) struct Line {
    pub(crate) is_on_line: Operations,
    pub(crate) is_in_force: Operations,
    pub(crate) trustees_in_force: Trustees,
    /// For each motion, those who have endorsed it with the charter in force in their past.
    pub(crate) endorsers: Vec<People>,
    pub(crate) is_carried_by_votes: Operations,
    pub(crate) is_carried: Operations,
}

impl<'a> World<'a> {
    /// What the author of `x` held on signing it.
    pub(crate) fn view(self, x: Index) -> World<'a> {
        World { present: &self.history.operations[x].past, ..self }
    }

    pub(crate) fn line(self) -> Line {
        let World { circuit, history, present, .. } = self;
        let mut is_on_line = vec![circuit.constant(true)];
        for x in history.after_create() {
            let follows_the_line = circuit.overlap(&history.operations[x].follows, &is_on_line);
            is_on_line.push(circuit.all([follows_the_line, self.is_successor(x)]));
        }
        let is_last =
            |x: Index| circuit.all([is_on_line[x], !circuit.any(is_on_line[x + 1..].to_vec())]);
        let is_in_force = Vec::from_iter(history.all().map(is_last));
        let trustees_in_force = history.trustees_of(circuit, &is_in_force);

        let has_seen_the_charter = history.all().map(|x| {
            circuit.all([present[x], circuit.overlap(&history.operations[x].past, &is_in_force)])
        });
        let has_seen_the_charter = Vec::from_iter(has_seen_the_charter);
        let under_the_charter = World { present: &has_seen_the_charter, ..self };
        let endorsers = Vec::from_iter(history.all().map(|x| under_the_charter.endorsers(x)));
        let is_carried_by_votes = Vec::from_iter(history.all().map(|x| {
            let operation = &history.operations[x];
            let is_grant_or_revocation = circuit.any([operation.is_grant, operation.is_revocation]);
            let has_quorum = trustees_in_force.have_quorum(circuit, &endorsers[x]);
            circuit.all([present[x], is_grant_or_revocation, has_quorum])
        }));
        let is_carried = Vec::from_iter(history.all().map(|x| {
            circuit.any([is_carried_by_votes[x], history.is_upheld_by(circuit, &is_on_line, x)])
        }));
        Line {
            is_on_line,
            is_in_force,
            trustees_in_force,
            endorsers,
            is_carried_by_votes,
            is_carried,
        }
    }

    /// Whether `x` is the latest adopted follower of the charter that it follows.
    pub(crate) fn is_successor(self, x: Index) -> Bit {
        let rivals = self.history.after_create().filter(|&rival| rival != x);
        let beats_it =
            |rival| self.circuit.all([self.is_later_rival(rival, x), self.is_adopted(rival)]);
        self.circuit.all([self.is_adopted(x), !self.circuit.any(rivals.map(beats_it))])
    }

    /// The trustees of the charter that `x` follows.
    pub(crate) fn electors(self, x: Index) -> Trustees {
        self.history.trustees_of(self.circuit, &self.history.operations[x].follows)
    }

    /// Whether a quorum has voted for `x` under the charter that it follows, which any endorsement
    /// of `x` has in its past.
    pub(crate) fn is_adopted(self, x: Index) -> Bit {
        let has_quorum = self.electors(x).have_quorum(self.circuit, &self.endorsers(x));
        self.circuit.all([self.present[x], self.history.operations[x].is_charter, has_quorum])
    }

    /// Whether two charters follow the same one.
    pub(crate) fn are_rivals(self, x: Index, y: Index) -> Bit {
        let operations = &self.history.operations;
        self.circuit.overlap(&operations[x].follows, &operations[y].follows)
    }

    /// Whether some trustees could complete the adoption of a later rival to `successor`.
    pub(crate) fn could_complete_a_rival(self, successor: Index, trustees: &[Bit]) -> Bit {
        let World { circuit, history, .. } = self;
        let electors = self.electors(successor);
        circuit.any(history.after_create().filter(|&rival| rival != successor).map(|rival| {
            let voters = self.endorsers(rival).into_iter().zip(trustees);
            let voters = Vec::from_iter(voters.map(|(voted, &could)| circuit.any([voted, could])));
            circuit.all([
                self.is_later_rival(rival, successor),
                electors.have_quorum(circuit, &voters),
            ])
        }))
    }

    /// Those who have signed a permission operation that completes, or has in its past, a quorum
    /// of votes for `successor`.
    pub(crate) fn witnesses(self, successor: Index) -> People {
        let World { circuit, history, present, .. } = self;
        let is_witnessing = history.all().map(|x| {
            let operation = &history.operations[x];
            let is_seen = |y: Index| circuit.any([operation.past[y], circuit.constant(x == y)]);
            let seen = Vec::from_iter(history.all().map(|y| circuit.all([present[y], is_seen(y)])));
            let saw_it_adopted = World { present: &seen, ..self }.is_adopted(successor);
            circuit.all([present[x], !operation.is_edit, saw_it_adopted])
        });
        history.authors(circuit, &Vec::from_iter(is_witnessing))
    }

    /// Whether `rival` follows the same charter as `x`, and is later.
    pub(crate) fn is_later_rival(self, rival: Index, x: Index) -> Bit {
        self.circuit.all([
            self.present[rival],
            self.are_rivals(rival, x),
            self.order.is_later(rival, x),
        ])
    }

    pub(crate) fn endorsers(self, motion: Index) -> People {
        let World { circuit, history, present, .. } = self;
        let is_for_it = |x: Index| circuit.all([present[x], history.operations[x].motion[motion]]);
        history.authors(circuit, &Vec::from_iter(history.all().map(is_for_it)))
    }
}
