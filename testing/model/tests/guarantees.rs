//! A search for breaches of what the rule guarantees.
//!
//! `HISTORIES=200000 cargo test --release -p tideline-model -- --nocapture` searches for longer.

use std::collections::BTreeSet;

use tideline_model::{
    attack::{attack, build_unaware, without},
    graph::Graph,
    random,
    rule::decide,
    scenario::{Act, History, Label, Outcome, Removal},
};

fn histories() -> impl Iterator<Item = (u64, History)> {
    let count = std::env::var("HISTORIES").map_or(1500, |count| count.parse().expect("a number"));
    (0..count).map(|seed| (seed, random::history(seed, 6 + seed as usize % 24)))
}

fn graph(history: &History) -> Graph<'_> {
    Graph::well_formed(history).expect("generated histories are well formed")
}

fn outcome(history: &History) -> Outcome {
    decide(&graph(history)).outcome()
}

/// An attack by each finally removed person of each history, as (seed, attacker, before, after).
fn attacks() -> impl Iterator<Item = (u64, String, History, History)> {
    histories().flat_map(|(seed, history)| {
        let removed = outcome(&history).removed.into_iter();
        removed.filter(|(_, removal)| *removal == Removal::Final).map(move |(attacker, _)| {
            let attacked = attack(seed, &history, &attacker);
            (seed, attacker, history.clone(), attacked)
        })
    })
}

fn steps(before: &History, after: &History) -> BTreeSet<Label> {
    after.operations[before.operations.len()..].iter().map(|step| step.id.clone()).collect()
}

#[test]
fn a_counted_edit_has_a_standing_grant_and_no_concurrent_standing_revocation() {
    for (_, history) in histories() {
        let graph = graph(&history);
        let decision = decide(&graph);
        let effective = || graph.all().filter(|&x| decision.takes_effect(x));
        for edit in effective().filter(|&x| graph.operation(x).act == Act::Edit) {
            let author = &graph.operation(edit).by;
            let revocations = || {
                effective().filter(
                    |&x| matches!(&graph.operation(x).act, Act::Revoke { who, .. } if who == author),
                )
            };
            let justified = graph.seats().into_iter().any(|seat| {
                graph.held(edit, seat)
                    && decision.takes_effect(seat.grant)
                    && revocations().all(|revocation| {
                        let is_answered = graph.past(seat.grant).contains(&revocation)
                            || graph.waives(seat.grant, revocation);
                        is_answered && graph.past(edit).contains(&revocation)
                            || graph.past(revocation).contains(&edit)
                    })
            });
            assert!(justified, "{}: {}", history.name, graph.operation(edit).id);
        }
    }
}

#[test]
fn nothing_that_the_finally_removed_sign_changes_anything() {
    let mut tried = 0;
    for (_, _, before, after) in attacks() {
        let steps = steps(&before, &after);
        let graph = graph(&after);
        let decision = decide(&graph);
        let mut rest = decision.outcome();
        rest.excluded.retain(|label| !steps.contains(label));
        tried += 1;
        for step in steps.iter().map(|label| graph.index(label)) {
            assert!(!decision.passed(step) && !decision.takes_effect(step), "{}", after.name);
        }
        assert_eq!(rest, outcome(&before), "{}", after.name);
    }
    println!("{tried} attacks");
    assert!(tried > 300, "the generator hardly ever removes anyone");
}

#[test]
fn building_unaware_on_an_attack_costs_at_most_the_order_of_concurrent_appointments() {
    let (mut tried, mut nudged) = (0, 0);
    for (seed, attacker, before, after) in attacks() {
        let built = build_unaware(seed, &before, &after, &attacker);
        let steps = steps(&before, &after);
        let clean = without(&built, &steps);
        let expected = outcome(&clean);
        if expected.removed.get(&attacker) != Some(&Removal::Final) {
            continue;
        }
        tried += 1;
        let mut found = outcome(&built);
        found.excluded.retain(|label| !steps.contains(label));
        if found != expected {
            nudged += 1;
            assert_ne!(seniority(&built, &steps), seniority(&clean, &steps), "{}", built.name);
        }
    }
    println!("{tried} attacks built upon; a nudge changed the outcome of {nudged}");
    assert!(tried > 200, "the generator hardly ever removes anyone");
}

/// The grants that are no part of an attack, from senior to junior.
fn seniority(history: &History, attack: &BTreeSet<Label>) -> Vec<Label> {
    let graph = graph(history);
    let grants = graph.seats().into_iter().map(|seat| graph.operation(seat.grant).id.clone());
    grants.filter(|grant| !attack.contains(grant)).collect()
}

#[test]
fn a_later_appointment_is_junior_to_every_one_in_its_past() {
    for (_, history) in histories() {
        let graph = graph(&history);
        let seats = graph.seats();
        for (rank, senior) in seats.iter().enumerate() {
            let saw = |junior: usize| graph.past(senior.grant).contains(&seats[junior].grant);
            assert!(!(rank..seats.len()).any(saw), "{}", history.name);
        }
    }
}
