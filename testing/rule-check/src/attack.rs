//! What an attack is.
//!
//! One unknown history is decided twice: whole, and without the operations that are marked as the
//! attack. The functions here say which markings the guarantee speaks of.

use crate::{line::World, removal::Finality, sequel::Sequel, sweeps::Decision};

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

/// The attack is all that the subjects of the chosen revocations sign beyond what was known, and
/// all that anyone could sign only because the attack appointed them.
pub(crate) fn require_signed_by_the_removed(sequel: &Sequel) {
    let World { circuit, history, present, .. } = sequel.later.world;
    for (&is_hostile, &is_subject) in sequel.hostile.iter().zip(&sequel.subjects) {
        circuit.require(circuit.equal(is_hostile, is_subject));
    }
    for x in history.after_create() {
        let is_theirs = circuit.any([
            circuit.overlap(&history.operations[x].author, &sequel.hostile),
            !history.is_signed_by_named_key(circuit, x, present),
        ]);
        let is_attack = circuit.all([!sequel.known.world.present[x], is_theirs]);
        circuit.require(circuit.equal(!present[x], is_attack));
    }
}
