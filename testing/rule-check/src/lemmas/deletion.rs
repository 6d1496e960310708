//! Why deleting an attack changes nothing.

use super::Lemma;
use crate::{circuit::Bit, line::World, sweeps::Decision};

/// Where no attacker has a vote, the attack changes no successor. Where one has, on the line, the
/// successor is settled.
pub(super) fn the_attack_votes_only_where_it_is_settled(
    is_settled: &[Bit],
    without_attack: &Decision,
    whole: World,
) -> Vec<Lemma> {
    let (World { circuit, history, .. }, rest) = (whole, without_attack.world);
    let is_named = |x| history.is_signed_by_named_key(circuit, x, rest.present);
    let attack = history.all().map(|x| circuit.all([!rest.present[x], is_named(x)]));
    let attackers = history.authors(circuit, &Vec::from_iter(attack));
    let has_a_vote = |x| circuit.overlap(&attackers, &whole.electors(x).people);
    let mut lemmas = Vec::new();
    for x in history.after_create() {
        let follows_the_rest = circuit.overlap(&history.operations[x].follows, rest.present);
        lemmas.push(vec![
            !follows_the_rest,
            has_a_vote(x),
            !whole.is_adopted(x),
            rest.is_adopted(x),
        ]);
    }
    for x in history.after_create() {
        for followed in 0..x {
            let is_off_line = [
                !history.operations[x].follows[followed],
                !without_attack.line.is_on_line[followed],
            ];
            let has_settled_successor =
                circuit.any(is_settled.iter().enumerate().map(|(successor, &is_settled)| {
                    circuit.all([is_settled, history.operations[successor].follows[followed]])
                }));
            let agrees = circuit.equal(rest.is_successor(x), whole.is_successor(x));
            lemmas.push([&is_off_line[..], &[!has_a_vote(x), has_settled_successor]].concat());
            lemmas.push([&is_off_line[..], &[agrees]].concat());
        }
    }
    lemmas
}

/// Two decisions agree on the line, and then after each step of the sweeps.
pub(super) fn each_step_agrees(one: &Decision, other: &Decision) -> Vec<Lemma> {
    let steps = |decision: &Decision| {
        let line = &decision.line;
        let trustees = &line.trustees_in_force;
        let votes = [&line.is_on_line, &line.is_in_force, &trustees.people, &trustees.quorum];
        let sweeps = decision.passed_so_far.iter().chain(&decision.keeps);
        let rows = votes.into_iter().chain(sweeps).chain([&decision.takes_effect]);
        Vec::from_iter(rows.flatten().copied())
    };
    let pairs = steps(one).into_iter().zip(steps(other));
    pairs.flat_map(|(one, other)| [vec![!one, other], vec![one, !other]]).collect()
}
