//! The steps of the argument for the guarantee, offered to the solver one at a time.
//!
//! Nothing here is trusted. A lemma is kept only once the solver has shown that it follows from what
//! is already required, so lemmas change no answer. They make far larger histories tractable.
//! Each function here proves as much as it can, and stops at the first step that is false.

mod deletion;
mod lasting;
mod line;

use crate::{
    circuit::{Bit, Circuit},
    line::World,
    sequel::Sequel,
    sweeps::Decision,
};

/// A claim that at least one of some bits is set.
type Lemma = Vec<Bit>;

/// Proves that the settled and the secure charters stay on the line. That needs nothing of how
/// trustees vote, and is quicker before the solver is told of it.
pub(crate) fn prove_that_the_line_stays(sequel: &Sequel, whole: World) {
    let (known, later, is_settled) = (sequel.known, sequel.later, &sequel.firmness.is_settled);
    prove(
        whole.circuit,
        [
            line::what_is_adopted_stays_so(known.world, later.world),
            line::what_is_adopted_stays_so(later.world, whole),
            line::only_the_loose_vote_against_a_settled_successor(sequel, whole),
            line::a_settled_successor_stays(is_settled, later.world),
            line::a_settled_successor_stays(is_settled, whole),
            line::a_secure_charter_stays(sequel),
        ],
    );
}

/// Proves that each chosen revocation stays carried, and makes its subject no trustee.
pub(crate) fn prove_that_removals_last(sequel: &Sequel, whole: World) {
    prove(
        whole.circuit,
        [
            lasting::a_known_view_stays_on_the_known_line(sequel),
            lasting::an_adoption_has_a_quorum_of_true_votes(sequel),
            lasting::no_charter_that_omits_the_revocation_is_adopted(sequel, whole),
            lasting::each_new_charter_upholds_the_revocation(sequel),
        ],
    );
}

/// Proves that two decisions agree, given the successors that the attackers cannot replace.
pub(crate) fn prove_that_the_attack_changes_nothing(
    is_settled: &[Bit],
    without_attack: &Decision,
    with_attack: &Decision,
) {
    let (rest, whole) = (without_attack.world, with_attack.world);
    prove(
        whole.circuit,
        [
            line::what_is_adopted_stays_so(rest, whole),
            line::no_later_rival_to_a_settled_successor_is_adopted(is_settled, whole),
            line::a_settled_successor_stays(is_settled, rest),
            line::a_settled_successor_stays(is_settled, whole),
            deletion::the_attack_votes_only_where_it_is_settled(is_settled, without_attack, whole),
            deletion::each_step_agrees(without_attack, with_attack),
        ],
    );
}

fn prove(circuit: &Circuit, argument: impl IntoIterator<Item = Vec<Lemma>>) {
    argument.into_iter().flatten().all(|lemma| circuit.try_to_prove(&lemma));
}
