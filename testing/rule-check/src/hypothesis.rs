//! What an attack is, and what is assumed of everyone else.
//!
//! One unknown history is decided twice: whole, and without the operations that are marked as the
//! attack. The functions here say which markings and histories the guarantee speaks of.

use clap::ValueEnum;

use crate::{
    circuit::Bit,
    history::{Operations, People},
    line::World,
    removal::Finality,
    sweeps::Decision,
};

/// What is assumed of the people who take no part in the attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Others {
    /// They sign anything, provided that what they sign leaves the removal final.
    Unruly,
    /// They signed anything until some peer called the removal final. All else that they sign is
    /// honest, on views that may lack the removal, and no [`Exception`] applies.
    Honest,
}

/// A way in which other people can give a finally removed person a say again. The guarantee does
/// not cover these, and the check finds a breach if it is told to cover any one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Exception {
    /// Charters of the attack add height, and so reorder concurrent charters of other people.
    CharterNudge,
    /// A grant to an attacker arrives, or comes to pass or stand.
    NewSeat,
    /// A revocation of an attacker lapses, or loses its authority.
    Lapse,
    /// A charter with an attacker among its trustees comes onto the line.
    NewTrusteeship,
    /// Someone votes for a charter although they have seen a rival to it adopted.
    Repair,
    /// Someone forgets what they had signed, as by restoring a backup.
    Fork,
}

/// The operations outside the attack are a history of their own: they are well formed without it,
/// and none endorses, upholds or follows a part of it. They may have any of it in their past.
pub(crate) fn require_unendorsed(without_attack: World) {
    let World { circuit, history, present, .. } = without_attack;
    for x in history.after_create() {
        let operation = &history.operations[x];
        circuit.require_if(present[x], history.is_signed_by_named_key(circuit, x, present));
        circuit.require_if(present[x], history.has_named_trustees(circuit, x, present));
        for (y, &is_present) in present.iter().enumerate() {
            for link in [operation.motion[y], operation.follows[y], operation.upholds[y]] {
                circuit.require_any([!present[x], !link, is_present]);
            }
        }
    }
}

/// Each operation of the attack is by someone who is powerless without the attack, and no standing
/// revocation of them had seen it. Or else its author could sign it only because the attack
/// appointed them. Nothing is assumed of the other operations.
pub(crate) fn require_powerless_throughout(without_attack: &Decision, finality: Finality) {
    let World { circuit, history, present, .. } = without_attack.world;
    let powerless = without_attack.powerless(finality);
    for x in history.after_create() {
        let author = &history.operations[x].author;
        let revocations = history.operations.iter().zip(without_attack.passed());
        let was_seen = circuit.any(revocations.map(|(it, &stands)| {
            circuit.all([
                it.is_revocation,
                stands,
                circuit.overlap(&it.subject, author),
                it.past[x],
            ])
        }));
        let is_too_late = circuit.all([circuit.overlap(author, &powerless), !was_seen]);
        let is_named = history.is_signed_by_named_key(circuit, x, present);
        circuit.require_any([present[x], is_too_late, !is_named]);
    }
}

/// Some peer has called the attackers powerless, and since then everyone else has been honest.
pub(crate) struct HonestSequel<'a> {
    /// What that peer held. It is any history at all.
    known: &'a Decision<'a>,
    without_attack: &'a Decision<'a>,
    attackers: People,
}

impl<'a> HonestSequel<'a> {
    /// The attack is all that the attackers sign beyond what was `known`, and all that anyone could
    /// sign only because the attack appointed them.
    pub(crate) fn new(
        known: &'a Decision,
        without_attack: &'a Decision,
        finality: Finality,
    ) -> Self {
        let World { circuit, history, present, .. } = without_attack.world;
        let attackers = circuit.free_bits(history.people().len());
        for (&attacker, is_powerless) in attackers.iter().zip(known.powerless(finality)) {
            circuit.require_if(attacker, is_powerless);
        }
        let is_known = known.world.present;
        for x in history.after_create() {
            let operation = &history.operations[x];
            (0..x)
                .for_each(|y| circuit.require_any([!is_known[x], !operation.past[y], is_known[y]]));
            let is_hostile = circuit.any([
                circuit.overlap(&operation.author, &attackers),
                !history.is_signed_by_named_key(circuit, x, present),
            ]);
            circuit.require(circuit.equal(!present[x], circuit.all([!is_known[x], is_hostile])));
        }
        HonestSequel { known, without_attack, attackers }
    }

    /// Leaves out the histories in which any exception applies, but for one that is `unexcused`.
    pub(crate) fn rule_out_exceptions(&self, unexcused: Option<Exception>) {
        let excused = Exception::value_variants().iter().filter(|&&it| Some(it) != unexcused);
        excused.for_each(|&exception| self.rule_out(exception));
    }

    fn rule_out(&self, exception: Exception) {
        match exception {
            // That is ruled out by giving both decisions one order of charters.
            Exception::CharterNudge => {}
            Exception::NewSeat => self.rule_out_new_seats(),
            Exception::Lapse => self.rule_out_lapses(),
            Exception::NewTrusteeship => self.rule_out_new_trusteeships(),
            Exception::Repair => self.rule_out_repairs(),
            Exception::Fork => self.rule_out_forks(),
        }
    }

    fn rule_out_new_seats(&self) {
        let (World { circuit, history, .. }, now) = (self.known.world, self.without_attack);
        for (x, operation) in history.operations.iter().enumerate() {
            let is_theirs =
                circuit.all([operation.is_grant, self.has_attacker(&operation.subject)]);
            circuit.require_any([!is_theirs, !now.passed()[x], self.known.passed()[x]]);
            circuit.require_any([!is_theirs, !now.takes_effect[x], self.known.takes_effect[x]]);
        }
    }

    /// Each such revocation passes as early in the first sweep as it did, or earlier.
    fn rule_out_lapses(&self) {
        let World { circuit, history, .. } = self.known.world;
        for (x, operation) in history.operations.iter().enumerate() {
            let is_theirs =
                circuit.all([operation.is_revocation, self.has_attacker(&operation.subject)]);
            for (then, now) in
                self.known.passed_so_far.iter().zip(&self.without_attack.passed_so_far)
            {
                circuit.require_any([!is_theirs, !then[x], now[x]]);
            }
        }
    }

    fn rule_out_new_trusteeships(&self) {
        let World { circuit, history, .. } = self.known.world;
        let (then, now) = (&self.known.line.is_on_line, &self.without_attack.line.is_on_line);
        for (x, operation) in history.operations.iter().enumerate() {
            circuit.require_any([!self.has_attacker(&operation.trustees.people), !now[x], then[x]]);
        }
    }

    /// Whoever has seen a charter adopted votes for no rival to it, unless that is adopted too.
    fn rule_out_repairs(&self) {
        let World { circuit, history, .. } = self.known.world;
        for (vote, is_honest) in history.operations.iter().zip(self.honest_steps()) {
            let view = World { present: &vote.past, ..self.known.world };
            for charter in history.after_create() {
                let rivals = history.after_create().map(|rival| {
                    circuit.all([view.are_rivals(rival, charter), view.is_adopted(rival)])
                });
                let is_repair = circuit.all([circuit.any(rivals), !view.is_adopted(charter)]);
                circuit.require_any([!is_honest, !vote.motion[charter], !is_repair]);
            }
        }
    }

    /// An honest step has in its past all that its author was known to have signed.
    fn rule_out_forks(&self) {
        let World { circuit, history, present: is_known, .. } = self.known.world;
        for (step, is_honest) in history.operations.iter().zip(self.honest_steps()) {
            for (x, earlier) in history.operations.iter().enumerate() {
                let is_theirs = circuit.overlap(&step.author, &earlier.author);
                circuit.require_any([!is_honest, !is_theirs, !is_known[x], step.past[x]]);
            }
        }
    }

    fn honest_steps(&self) -> Operations {
        let World { circuit, history, present: is_known, .. } = self.known.world;
        let steps = history.operations.iter().zip(is_known);
        steps
            .map(|(it, &is_known)| circuit.all([!is_known, !self.has_attacker(&it.author)]))
            .collect()
    }

    fn has_attacker(&self, people: &[Bit]) -> Bit {
        self.known.world.circuit.overlap(people, &self.attackers)
    }
}
