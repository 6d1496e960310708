//! A moment at which some peer called removals firm and final, and what is assumed of the rest.
//!
//! The section "What the rule promises" of `docs/RULE.md` lists the same assumptions in words.
//! Those about voting are in the module `voting`.

use tideline_model::graph::Index;

use crate::{
    assumption::Assumption,
    circuit::Bit,
    history::{Operations, People},
    line::World,
    removal::{Finality, Firmness},
    sweeps::Decision,
};

/// A history, a part of it that one peer held, and the removals that were firm and final there.
pub(crate) struct Sequel<'a> {
    /// What that peer held.
    pub(crate) known: &'a Decision<'a>,
    pub(crate) firmness: Firmness,
    /// The whole history, less the attack if one is to be deleted.
    pub(crate) later: &'a Decision<'a>,
    /// The revocations that the guarantee is claimed for.
    pub(crate) chosen: Operations,
    /// Those whom the chosen revocations name.
    pub(crate) subjects: People,
    /// Those who sign anything, anywhere, even in what was known.
    pub(crate) hostile: People,
    left_out: Option<Assumption>,
}

impl<'a> Sequel<'a> {
    /// Requires that each `chosen` operation is a firm revocation of someone powerless, and makes
    /// every assumption that is about neither voting nor appointments.
    pub(crate) fn new(
        known: &'a Decision<'a>,
        later: &'a Decision<'a>,
        chosen: Operations,
        finality: Finality,
        left_out: Option<Assumption>,
    ) -> Self {
        let World { circuit, history, present: is_known, .. } = known.world;
        let firmness = Firmness::of(known, finality);
        for (x, operation) in history.operations.iter().enumerate() {
            for y in 0..x {
                circuit.require_any([!is_known[x], !operation.past[y], is_known[y]]);
            }
            let is_fit = circuit.all([operation.is_revocation, firmness.is_firm[x]]);
            circuit.require_if(chosen[x], is_fit);
        }
        let naming = |person: usize| {
            Vec::from_iter(history.operations.iter().map(|operation| operation.subject[person]))
        };
        let subjects =
            Vec::from_iter(history.people().map(|it| circuit.overlap(&chosen, &naming(it))));
        let powerless = known.powerless(finality);
        history.people().for_each(|it| circuit.require_if(subjects[it], powerless[it]));

        let hostile = circuit.free_bits(history.people().len());
        let sequel = Sequel { known, firmness, later, chosen, subjects, hostile, left_out };
        sequel.limit_the_hostile(&powerless);
        sequel.rule_out_forks();
        sequel.rule_out_drops();
        sequel.rule_out_repairs();
        sequel.rule_out_removed_quorums();
        sequel
    }

    /// Whether `x` was signed by someone who keeps to the rules, and is no part of an attack.
    pub(crate) fn is_honest(&self, x: Index) -> Bit {
        let World { circuit, history, present, .. } = self.later.world;
        circuit.all([present[x], !circuit.overlap(&history.operations[x].author, &self.hostile)])
    }

    /// Whether a charter is on the line now, and was not in what was known.
    pub(crate) fn is_new_on_line(&self, x: Index) -> Bit {
        let circuit = self.known.world.circuit;
        circuit.all([self.later.line.is_on_line[x], !self.known.line.is_on_line[x]])
    }

    /// Whether a charter has come onto the line that makes a removed person a trustee, although
    /// the hostile among its electors are no quorum.
    pub(crate) fn reinstates(&self, x: Index) -> Bit {
        let world @ World { circuit, history, .. } = self.later.world;
        circuit.all([
            self.is_new_on_line(x),
            circuit.overlap(&history.operations[x].trustees.people, &self.subjects),
            !world.electors(x).have_quorum(circuit, &self.hostile),
        ])
    }

    /// Whether a secure charter upholds a motion, which then needs nothing more of its voters.
    pub(crate) fn is_securely_upheld(&self, motion: Index) -> Bit {
        let World { circuit, history, .. } = self.known.world;
        history.is_upheld_by(circuit, &self.firmness.is_secure, motion)
    }

    /// A switch for a clause: it is false, and so adds nothing, while the assumption is made.
    pub(crate) fn is_left_out(&self, assumption: Assumption) -> Bit {
        self.known.world.circuit.constant(self.left_out.is_some_and(|it| it.includes(assumption)))
    }

    /// No grant to a removed person passes that their chosen revocation does not close.
    pub(crate) fn rule_out_fresh_appointments(&self) {
        let World { circuit, history, .. } = self.later.world;
        for (grant, &passes) in history.operations.iter().zip(self.later.passed()) {
            for (r, revocation) in history.operations.iter().enumerate() {
                let is_theirs = circuit.overlap(&grant.subject, &revocation.subject);
                let appoints = circuit.all([self.chosen[r], grant.is_grant, passes, is_theirs]);
                for (escapes, assumption) in [
                    (grant.past[r], Assumption::NoFreshAppointment),
                    (grant.waives[r], Assumption::NoWaiver),
                ] {
                    circuit.require_any([self.is_left_out(assumption), !appoints, !escapes]);
                }
            }
        }
    }

    /// Anyone may be hostile but a member who is a trustee on the line. Unless a secure charter
    /// upholds the revocation, nor may a trustee with power left who voted for it, or for a charter
    /// on the line that upholds it.
    fn limit_the_hostile(&self, powerless: &[Bit]) {
        let (world @ World { circuit, history, .. }, line) = (self.known.world, &self.known.line);
        let [members, ..] = self.known.roles();
        let trustees = history.trustees_of(circuit, &line.is_on_line).people;
        let is_excused = self.is_left_out(Assumption::HonestVoters);
        for person in history.people() {
            let is_hostile_trustee = circuit.all([self.hostile[person], trustees[person]]);
            circuit.require_any([is_excused, !is_hostile_trustee, !members[person]]);
            let voted_for = history.all().map(|charter| {
                let is_elector = world.electors(charter).people[person];
                circuit.all([
                    line.is_on_line[charter],
                    is_elector,
                    world.endorsers(charter)[person],
                ])
            });
            let voted_for = Vec::from_iter(voted_for);
            for r in history.after_create() {
                let is_in_force = line.trustees_in_force.people[person];
                let has_backed_it = circuit.any([
                    circuit.all([is_in_force, line.endorsers[r][person]]),
                    history.is_upheld_by(circuit, &voted_for, r),
                ]);
                let is_relied_on =
                    circuit.all([self.chosen[r], !self.is_securely_upheld(r), has_backed_it]);
                circuit.require_any([
                    is_excused,
                    !is_hostile_trustee,
                    powerless[person],
                    !is_relied_on,
                ]);
            }
        }
    }

    /// An honest operation has all its author's earlier ones in its past.
    fn rule_out_forks(&self) {
        let World { circuit, history, .. } = self.known.world;
        for (x, operation) in history.operations.iter().enumerate() {
            for (y, earlier) in history.operations[..x].iter().enumerate() {
                circuit.require_any([
                    self.is_left_out(Assumption::NoFork),
                    !self.is_honest(x),
                    !self.is_honest(y),
                    !circuit.overlap(&operation.author, &earlier.author),
                    operation.past[y],
                ]);
            }
        }
    }

    fn rule_out_drops(&self) {
        let World { circuit, history, .. } = self.known.world;
        for (x, charter) in history.operations.iter().enumerate() {
            circuit.require_any([
                self.is_left_out(Assumption::NoDrop),
                !self.is_new_on_line(x),
                !circuit.overlap(&charter.drops, &self.chosen),
            ]);
        }
    }

    /// Beyond what was known, whoever has seen a settled successor adopted votes for no rival to
    /// it, unless that is adopted too.
    fn rule_out_repairs(&self) {
        let world @ World { circuit, history, present: is_known, .. } = self.known.world;
        for x in history.after_create() {
            let view = world.view(x);
            for charter in 1..x {
                let rivals = (1..x).filter(|&rival| rival != charter).map(|rival| {
                    let is_settled = self.firmness.is_settled[rival];
                    circuit.all([
                        is_settled,
                        view.are_rivals(rival, charter),
                        view.is_adopted(rival),
                    ])
                });
                circuit.require_any([
                    self.is_left_out(Assumption::NoRepair),
                    is_known[x],
                    !self.is_honest(x),
                    !history.operations[x].motion[charter],
                    view.is_adopted(charter),
                    !circuit.any(rivals),
                ]);
            }
        }
    }

    fn rule_out_removed_quorums(&self) {
        let world @ World { circuit, history, .. } = self.later.world;
        for x in history.after_create() {
            circuit.require_any([
                self.is_left_out(Assumption::NoRemovedQuorum),
                !self.firmness.has_removed_quorum[x],
                world.is_successor(x),
            ]);
        }
    }
}
