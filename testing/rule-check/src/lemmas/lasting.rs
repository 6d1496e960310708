//! Why a firm revocation stays carried: any quorum for a new charter includes one who backed it.

use tideline_model::graph::Index;

use super::Lemma;
use crate::{history::People, line::World, sequel::Sequel, voting::is_vote};

/// Within what was known, whoever has once seen a charter of the known line on the line always
/// does. So whoever has voted for a follower of the charter in force still has that one in force.
pub(super) fn a_known_view_stays_on_the_known_line(sequel: &Sequel) -> Vec<Lemma> {
    let (world, line) = (sequel.known.world, &sequel.known.line);
    let World { history, present: is_known, .. } = world;
    let views = Vec::from_iter(history.all().map(|x| world.view(x).line()));
    let mut lemmas = Vec::new();
    for x in history.after_create() {
        let is_adopted = |charter| world.view(x).is_adopted(charter);
        lemmas.extend((1..x).map(|it| vec![!is_known[x], !is_adopted(it), world.is_adopted(it)]));
        for charter in 0..x {
            let is_on_line = views[x].is_on_line[charter];
            for earlier in (charter + 1..x).filter(|_| charter > 0) {
                let is_seen = history.operations[x].past[earlier];
                let was_adopted = world.view(earlier).is_adopted(charter);
                let was_on_line = views[earlier].is_on_line[charter];
                lemmas.push(vec![!is_seen, !was_adopted, is_adopted(charter)]);
                let is_on_known_line = line.is_on_line[charter];
                lemmas.push(vec![
                    !is_known[x],
                    !is_seen,
                    !is_on_known_line,
                    !was_on_line,
                    is_on_line,
                ]);
            }
        }
        for charter in 0..x {
            let (is_on_line, is_in_force) =
                (views[x].is_on_line[charter], views[x].is_in_force[charter]);
            lemmas.push(vec![!is_known[x], !line.is_in_force[charter], !is_on_line, is_in_force]);
        }
    }
    lemmas
}

/// The first quorum of endorsements had not seen the adoption, so they kept the rules for a vote.
pub(super) fn an_adoption_has_a_quorum_of_true_votes(sequel: &Sequel) -> Vec<Lemma> {
    let world @ World { circuit, history, present: is_known, .. } = sequel.known.world;
    let mut lemmas = Vec::new();
    for charter in history.after_create() {
        let has_quorum = world.electors(charter).have_quorum(circuit, &voters(world, charter));
        for (x, &is_known) in is_known.iter().enumerate().skip(charter + 1) {
            lemmas.push(vec![!is_known, !world.view(x).is_adopted(charter), has_quorum]);
        }
        lemmas.push(vec![!world.is_adopted(charter), has_quorum]);
    }
    lemmas
}

/// A charter that would succeed the one in force, or replace the upholder, and that neither upholds
/// nor drops the revocation, gets no vote from those who carried it. So it is not adopted.
pub(super) fn no_charter_that_omits_the_revocation_is_adopted(
    sequel: &Sequel,
    whole: World,
) -> Vec<Lemma> {
    let (known, line) = (sequel.known.world, &sequel.known.line);
    let World { circuit, history, .. } = whole;
    let mut lemmas = Vec::new();
    for y in history.after_create() {
        let charter = &history.operations[y];
        let follows_the_last = circuit.overlap(&charter.follows, &line.is_in_force);
        let overtaken = Vec::from_iter(history.all().map(|x| {
            let is_other = x != y && x != 0;
            let is_later =
                if is_other { whole.is_later_rival(y, x) } else { circuit.constant(false) };
            circuit.all([line.is_on_line[x], is_later])
        }));
        let their_voters = Vec::from_iter(history.people().map(|person| {
            let has_voted = history.all().map(|x| voters(known, x)[person]);
            circuit.overlap(&overtaken, &Vec::from_iter(has_voted))
        }));
        let electors = whole.electors(y);
        lemmas.push(vec![
            !circuit.any(overtaken.clone()),
            electors.have_quorum(circuit, &their_voters),
        ]);
        for r in history.after_create() {
            let is_at_risk = circuit.all([sequel.chosen[r], !sequel.is_securely_upheld(r)]);
            let is_omitted =
                circuit.all([is_at_risk, !history.is_upheld_at(circuit, y, r), !charter.drops[r]]);
            let by_votes = circuit.all([follows_the_last, line.is_carried_by_votes[r]]);
            let by_charter = history.is_upheld_by(circuit, &overtaken, r);
            for (applies, backers) in [(by_votes, &line.endorsers[r]), (by_charter, &their_voters)]
            {
                let is_a_threat = circuit.all([is_omitted, applies]);
                lemmas.push(vec![!is_a_threat, electors.have_quorum(circuit, backers)]);
                for x in y + 1..history.operations.len() {
                    let vote = &history.operations[x];
                    let [is_elector, is_backer] =
                        [&electors.people, backers].map(|it| circuit.overlap(&vote.author, it));
                    lemmas.push(vec![!is_a_threat, !whole.view(x).is_adopted(y)]);
                    lemmas.push(vec![!is_a_threat, !vote.motion[y], !is_elector, !is_backer]);
                }
                lemmas.push(vec![!is_a_threat, !whole.is_adopted(y)]);
            }
        }
    }
    lemmas
}

/// The line upholds the revocation at each new charter, so no honest trustee votes for one that has
/// the removed person as a trustee.
pub(super) fn each_new_charter_upholds_the_revocation(sequel: &Sequel) -> Vec<Lemma> {
    let world @ World { circuit, history, .. } = sequel.later.world;
    let mut lemmas = Vec::new();
    for y in history.after_create() {
        for r in history.after_create() {
            let is_upheld = history.is_upheld_at(circuit, y, r);
            lemmas.push(vec![!sequel.chosen[r], !sequel.is_new_on_line(y), is_upheld]);
        }
        let reinstates = sequel.reinstates(y);
        for x in y + 1..history.operations.len() {
            lemmas.push(vec![!reinstates, !world.view(x).is_adopted(y)]);
        }
        lemmas.push(vec![!reinstates]);
    }
    let stays_carried = |r: Index| vec![!sequel.chosen[r], sequel.later.line.is_carried[r]];
    lemmas.extend(history.after_create().map(stays_carried));
    lemmas
}

/// Those who have voted for a charter without having seen it adopted.
fn voters(world: World, charter: Index) -> People {
    let World { circuit, history, present, .. } = world;
    let votes = history.all().map(|x| circuit.all([present[x], is_vote(world, x, charter)]));
    history.authors(circuit, &Vec::from_iter(votes))
}
