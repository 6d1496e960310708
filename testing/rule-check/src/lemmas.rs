//! The steps of the argument for the guarantee, offered to the solver one at a time.
//!
//! Nothing here is trusted. A lemma is kept only once the solver has shown that it follows from what
//! is already required, so lemmas change no answer. They make far larger histories tractable.

use tideline_model::graph::Index;

use crate::{circuit::Bit, hypothesis::Others, line::World, removal::Finality, sweeps::Decision};

/// A claim that at least one of some bits is set.
type Lemma = Vec<Bit>;

/// Proves as much as it can of the argument, and stops at the first step that is false.
pub(crate) fn prove(
    known: &Decision,
    without_attack: &Decision,
    with_attack: &Decision,
    others: Others,
) {
    let (rest, whole) = (without_attack.world, with_attack.world);
    let is_settled = settled_successors(known);
    let argument = [
        what_is_adopted_stays_so(known.world, rest),
        what_is_adopted_stays_so(rest, whole),
        no_later_rival_to_a_settled_successor_is_adopted(known, &is_settled, whole, others),
        a_settled_successor_stays(&is_settled, rest),
        a_settled_successor_stays(&is_settled, whole),
        the_attack_votes_only_where_it_is_settled(&is_settled, without_attack, whole),
        each_step_agrees(without_attack, with_attack),
    ];
    argument.iter().flatten().all(|lemma| whole.circuit.try_to_prove(lemma));
}

/// The charters on the line that the loose trustees of the one before could not replace.
fn settled_successors(known: &Decision) -> Vec<(Index, Bit)> {
    let World { circuit, history, .. } = known.world;
    let [members, ..] = known.roles();
    let could_be_replaced = |x| known.could_be_replaced(x, &members, Finality::Version2);
    let is_settled = |x| circuit.all([known.line.is_on_line[x], !could_be_replaced(x)]);
    history.after_create().map(|x| (x, is_settled(x))).collect()
}

fn what_is_adopted_stays_so(fewer: World, more: World) -> Vec<Lemma> {
    fewer.history.after_create().map(|x| vec![!fewer.is_adopted(x), more.is_adopted(x)]).collect()
}

/// With an honest sequel this goes vote by vote: the rival is not adopted in a vote's past, so only
/// a loose trustee can cast it.
fn no_later_rival_to_a_settled_successor_is_adopted(
    known: &Decision,
    is_settled: &[(Index, Bit)],
    whole: World,
    others: Others,
) -> Vec<Lemma> {
    let World { circuit, history, .. } = whole;
    let [members, ..] = known.roles();
    let mut lemmas = Vec::new();
    for &(successor, is_settled) in is_settled {
        let loose = known.loose(successor, &members, Finality::Version2);
        let electors = whole.electors(successor).people;
        for rival in history.after_create().filter(|&rival| rival != successor) {
            let is_a_threat = circuit.all([is_settled, whole.is_later_rival(rival, successor)]);
            let votes = history.operations.iter().zip(known.world.present).skip(rival + 1);
            for (vote, &is_known) in votes.filter(|_| others == Others::Honest) {
                let [is_elector, is_loose] =
                    [&electors, &loose].map(|it| circuit.overlap(&vote.author, it));
                lemmas.push(vec![
                    !is_a_threat,
                    !World { present: &vote.past, ..whole }.is_adopted(rival),
                ]);
                lemmas.push(vec![
                    !is_a_threat,
                    !vote.motion[rival],
                    !is_elector,
                    is_known,
                    is_loose,
                ]);
            }
            lemmas.push(vec![!is_a_threat, !whole.is_adopted(rival)]);
        }
    }
    lemmas
}

fn a_settled_successor_stays(is_settled: &[(Index, Bit)], world: World) -> Vec<Lemma> {
    let mut lemmas = Vec::new();
    for &(successor, is_settled) in is_settled {
        lemmas.push(vec![!is_settled, world.is_successor(successor)]);
        for rival in world.history.after_create().filter(|&rival| rival != successor) {
            lemmas.push(vec![
                !is_settled,
                !world.are_rivals(rival, successor),
                !world.is_successor(rival),
            ]);
        }
    }
    lemmas
}

/// Where no attacker has a vote, the attack changes no successor. Where one has, on the line, the
/// successor is settled.
fn the_attack_votes_only_where_it_is_settled(
    is_settled: &[(Index, Bit)],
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
                circuit.any(is_settled.iter().map(|&(successor, is_settled)| {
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
fn each_step_agrees(one: &Decision, other: &Decision) -> Vec<Lemma> {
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
