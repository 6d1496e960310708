//! The circuit is the rule: given a known history, it accepts it and decides as the naive model does.
//!
//! An answer of "no breach" rests on this. A circuit that left out some histories, or decided them
//! by another rule, would give that answer too easily.

use std::collections::BTreeSet;

use tideline_model::{
    graph::{CREATE, Graph, Index},
    random,
    rule::decide,
    scenario::{Act, History, Name, Outcome, Removal, Role, Vector},
};

use crate::{
    circuit::{Bit, Circuit},
    history::{Size, UnknownHistory},
    line::World,
    order::CharterOrder,
    removal::Finality,
    sweeps::Decision,
};

#[test]
fn the_circuit_gives_every_vector_its_expected_outcome() {
    let vectors = include_str!("../../../vectors/rule.jsonl").lines();
    let vectors = vectors.map(|line| serde_json::from_str::<Vector>(line).unwrap());
    let mut vectors = Vec::from_iter(vectors.map(|it| (by_rank(&it.history), it.expect)));
    vectors.sort_by_key(|(history, _)| history.operations.len());
    for alike in
        vectors.chunk_by(|(one, _), (other, _)| one.operations.len() == other.operations.len())
    {
        let people = alike.iter().map(|(history, _)| cast(history).len()).max().unwrap();
        let size = Size { operations: alike[0].0.operations.len(), people };
        with_judge(size, Finality::Version3, |judge| {
            for (history, expect) in alike {
                let expect = Outcome { refused: Vec::new(), ..expect.clone() };
                assert_eq!(sorted(judge(history)), sorted(expect), "{}", history.name);
            }
        });
    }
}

#[test]
fn the_circuit_decides_random_histories_as_the_model_does() {
    let size = Size { operations: 22, people: 9 };
    with_judge(size, Finality::Version3, |judge| {
        for history in random_histories(size).take(200) {
            let graph = Graph::with_ids(&history, |label| place(&history, label)).unwrap();
            assert_eq!(judge(&history), decide(&graph).outcome(), "{}", history.name);
        }
    });
}

#[test]
fn the_circuit_for_version_1_decides_random_histories_as_version_1_did() {
    let size = Size { operations: 16, people: 9 };
    let has_no_charter = |it: &History| !it.operations[1..].iter().any(|x| x.act.is_charter());
    with_judge(size, Finality::Version1, |judge| {
        for history in random_histories(size).filter(has_no_charter).take(200) {
            let expected = arbitration::Rule::FixedTrustees.judge(&history).unwrap();
            assert_eq!(judge(&history), expected, "{}", history.name);
        }
    });
}

/// Random histories that fit a size, in which labels and places break ties of rank alike.
fn random_histories(size: Size) -> impl Iterator<Item = History> {
    let histories = (0..).map(move |seed| by_rank(&random::history(seed, size.operations - 4)));
    histories
        .filter(move |it| it.operations.len() <= size.operations && cast(it).len() <= size.people)
}

/// Builds one circuit, and lends out a function that pins it to a history and reads its outcome.
///
/// The places that a history does not fill are left to the solver, and are not present.
fn with_judge(size: Size, finality: Finality, test: impl FnOnce(&dyn Fn(&History) -> Outcome)) {
    let circuit = &Circuit::new();
    let history = &UnknownHistory::new(circuit, size);
    let order = &CharterOrder::new(circuit, history);
    let present = &circuit.free_bits(size.operations);
    circuit.require(order.is_real(circuit, history, present));
    let world = World { circuit, history, order, present };
    let decision = Decision::of(world);
    let (roles, removed) = (decision.roles(), decision.removed());
    let contestable = decision.contestable(finality);
    test(&|known| {
        let cast = cast(known);
        assert!(circuit.is_possible(&pins(world, known, &cast)), "{} is left out", known.name);
        let effective = BTreeSet::from_iter(world.chosen(&decision.takes_effect));
        let is_judged = |act: &Act| act.is_grant_or_revocation() || *act == Act::Edit;
        let operations = known.operations.iter().enumerate();
        let excluded = operations.filter(|(x, it)| is_judged(&it.act) && !effective.contains(x));
        let members = roles.iter().zip([Role::Reader, Role::Editor, Role::Admin]);
        let members =
            members.flat_map(|(people, role)| world.chosen(people).map(move |it| (it, role)));
        let removal = |it: usize| {
            if circuit.value(contestable[it]) { Removal::Contestable } else { Removal::Final }
        };
        let in_force = world.chosen(&decision.line.is_in_force).next().unwrap();
        Outcome {
            refused: Vec::new(),
            excluded: excluded.map(|(_, operation)| operation.id.clone()).collect(),
            members: members.map(|(person, role)| (cast[person].clone(), role)).collect(),
            removed: world.chosen(&removed).map(|it| (cast[it].clone(), removal(it))).collect(),
            charter: known.operations[in_force].id.clone(),
        }
    });
}

/// The assumptions under which the present operations of a world are a known history.
fn pins(world: World, known: &History, cast: &[Name]) -> Vec<Bit> {
    let graph = Graph::well_formed(known).unwrap();
    let mut pins = Vec::new();
    let mut pin = |bits: &[Bit], is_set: &dyn Fn(usize) -> bool| {
        pins.extend(
            bits.iter().enumerate().map(|(index, &bit)| if is_set(index) { bit } else { !bit }),
        );
    };
    let is_among =
        |names: &[Name], person: usize| cast.get(person).is_some_and(|it| names.contains(it));
    pin(world.present, &|x| graph.all().contains(&x));
    pin(&world.history.founders, &|person| is_among(&graph.founding().admins, person));
    for (x, unknown) in graph.all().zip(&world.history.operations) {
        let operation = graph.operation(x);
        pin(&unknown.author, &|person| cast.get(person) == Some(&operation.by));
        pin(&unknown.past, &|y| graph.past(x).contains(&y));
        pin(&unknown.keep, &|y| graph.keep_reaches(x, y));
        pin(&unknown.motion, &|y| graph.motion(x) == Some(y));
        pin(&unknown.follows, &|y| graph.follows(x) == Some(y));
        pin(&unknown.upholds, &|y| y < x && graph.upholds(x, y));
        pin(&unknown.waives, &|y| {
            graph.all().contains(&y) && graph.is_revocation(y) && graph.waives(x, y)
        });
        pin(&[unknown.is_revocation], &|_| graph.is_revocation(x));
        pin(&[unknown.is_edit], &|_| operation.act == Act::Edit);
        if let Act::Grant { who, .. } | Act::Revoke { who, .. } = &operation.act {
            pin(&unknown.subject, &|person| cast.get(person) == Some(who));
        }
        if let Act::Grant { role, .. } = operation.act {
            pin(&[unknown.is_grant, unknown.grants_editor, unknown.grants_admin], &|it| {
                it <= role as usize
            });
        }
        if operation.act.is_charter() {
            let (trustees, quorum) = graph.trustees(x);
            pin(&unknown.trustees.people, &|person| is_among(trustees, person));
            pin(&unknown.trustees.quorum, &|count| count < quorum);
        }
    }
    pins
}

/// The well-formed operations of a history, ancestors first, with the grants from senior to junior.
fn by_rank(history: &History) -> History {
    let graph = Graph::new(history).unwrap();
    let grants = graph.seats().into_iter().map(|seat| seat.grant);
    let mut order: Vec<Index> = vec![CREATE];
    for x in grants.chain(graph.all()) {
        let wanted = graph.past(x).iter().copied().chain([x]);
        order.extend(Vec::from_iter(wanted.filter(|it| !order.contains(it))));
    }
    let operations = order.into_iter().map(|x| graph.operation(x).clone()).collect();
    History { name: history.name.clone(), operations }
}

/// The founders in their order, and then everyone else who is named.
fn cast(history: &History) -> Vec<Name> {
    let mut cast = Graph::new(history).unwrap().founding().admins.clone();
    for operation in &history.operations {
        if let Act::Grant { who, .. } | Act::Revoke { who, .. } = &operation.act
            && !cast.contains(who)
        {
            cast.push(who.clone());
        }
    }
    cast
}

fn place(history: &History, label: &str) -> Option<usize> {
    history.operations.iter().position(|operation| operation.id == label)
}

fn sorted(mut outcome: Outcome) -> Outcome {
    outcome.excluded.sort();
    outcome
}
