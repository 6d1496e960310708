//! Why a settled successor, and so a secure charter, stays on the line.

use tideline_model::graph::Index;

use super::Lemma;
use crate::{circuit::Bit, line::World, removal::Finality, sequel::Sequel};

pub(super) fn what_is_adopted_stays_so(fewer: World, more: World) -> Vec<Lemma> {
    fewer.history.after_create().map(|x| vec![!fewer.is_adopted(x), more.is_adopted(x)]).collect()
}

/// Vote by vote: a later rival is not adopted in the vote's past, so only a loose trustee can cast
/// it. So the rival is never adopted.
pub(super) fn only_the_loose_vote_against_a_settled_successor(
    sequel: &Sequel,
    whole: World,
) -> Vec<Lemma> {
    let World { circuit, history, .. } = whole;
    let [members, ..] = sequel.known.roles();
    let mut lemmas = Vec::new();
    for (successor, rival) in pairs(whole) {
        let loose = sequel.known.loose(successor, &members, Finality::Version3);
        let electors = whole.electors(successor).people;
        let is_settled = sequel.firmness.is_settled[successor];
        let is_a_threat = circuit.all([is_settled, whole.is_later_rival(rival, successor)]);
        for x in rival + 1..history.operations.len() {
            let (vote, is_known) = (&history.operations[x], sequel.known.world.present[x]);
            let [is_elector, is_loose] =
                [&electors, &loose].map(|it| circuit.overlap(&vote.author, it));
            lemmas.push(vec![!is_a_threat, !whole.view(x).is_adopted(rival)]);
            lemmas.push(vec![!is_a_threat, !vote.motion[rival], !is_elector, is_known, is_loose]);
        }
        lemmas.push(vec![!is_a_threat, !whole.is_adopted(rival)]);
    }
    lemmas
}

pub(super) fn no_later_rival_to_a_settled_successor_is_adopted(
    is_settled: &[Bit],
    whole: World,
) -> Vec<Lemma> {
    let lemma = |(successor, rival): (Index, Index)| {
        let is_later_rival = whole.is_later_rival(rival, successor);
        vec![!is_settled[successor], !is_later_rival, !whole.is_adopted(rival)]
    };
    pairs(whole).map(lemma).collect()
}

pub(super) fn a_settled_successor_stays(is_settled: &[Bit], world: World) -> Vec<Lemma> {
    let stays = |x: Index| vec![!is_settled[x], world.is_successor(x)];
    let has_no_rival = |(x, rival): (Index, Index)| {
        vec![!is_settled[x], !world.are_rivals(rival, x), !world.is_successor(rival)]
    };
    world.history.after_create().map(stays).chain(pairs(world).map(has_no_rival)).collect()
}

pub(super) fn a_secure_charter_stays(sequel: &Sequel) -> Vec<Lemma> {
    let charters = sequel.firmness.is_secure.iter().zip(&sequel.later.line.is_on_line);
    charters.map(|(&is_secure, &is_on_line)| vec![!is_secure, is_on_line]).collect()
}

/// Every ordered pair of different operations after the `create`.
fn pairs(world: World) -> impl Iterator<Item = (Index, Index)> {
    let all = world.history.after_create();
    all.clone().flat_map(move |x| all.clone().filter(move |&y| y != x).map(move |y| (x, y)))
}
