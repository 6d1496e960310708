//! The random histories reach the corners of the rule, or the tests that use them would prove little.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{graph::Graph, random, rule::decide, scenario::Removal};

const HISTORIES: u64 = 400;

#[test]
fn random_histories_are_well_formed_and_reach_every_corner_of_the_charters() {
    let mut reached = BTreeMap::<_, u64>::new();
    for seed in 0..HISTORIES {
        let history = random::history(seed, 30);
        let graph = Graph::well_formed(&history).unwrap();
        let decision = decide(&graph);
        let (line, outcome) = (decision.line(), decision.outcome());
        let has_trustee = |removal| {
            let mut trustees = line.charters().iter().flat_map(|&x| graph.trustees(x).0);
            trustees.any(|trustee| outcome.removed.get(trustee) == Some(&removal))
        };
        let is_displaced = |x| line.is_adopted(x) && !line.charters().contains(&x);
        let is_waived = |x| {
            let spares = |grant| graph.waives(grant, x) && !graph.past(grant).contains(&x);
            decision.passed(x) && graph.all().any(|it| spares(it) && decision.takes_effect(it))
        };
        let is_infirm = |x| line.is_carried(x) && !line.is_firm(x, &outcome.members);
        for (corner, is_reached) in [
            ("a line of three", line.charters().len() >= 3),
            ("an adopted charter off the line", graph.all().any(is_displaced)),
            ("an unsettled charter", line.unsettled(&outcome.members).next().is_some()),
            ("a finally removed trustee", has_trustee(Removal::Final)),
            ("a contestably removed trustee", has_trustee(Removal::Contestable)),
            ("a waiver that matters", graph.all().any(is_waived)),
            ("something carried but not firm", graph.all().any(is_infirm)),
            ("something carried", graph.all().any(|x| line.is_carried(x))),
        ] {
            *reached.entry(corner).or_default() += u64::from(is_reached);
        }
    }
    println!("{reached:#?}");
    assert!(reached.values().all(|&count| count >= HISTORIES / 40), "{reached:#?}");
}

#[test]
fn malformed_operations_have_many_faults_and_change_nothing_else() {
    let mut faults = BTreeSet::new();
    for seed in 0..HISTORIES {
        let mut history = random::history_with_malformed(seed, 12);
        let graph = Graph::new(&history).unwrap();
        faults.extend(graph.refused().iter().map(|refusal| refusal.fault));
        let mut outcome = decide(&graph).outcome();
        let refused = std::mem::take(&mut outcome.refused);
        history.operations.retain(|operation| !refused.contains(&operation.id));
        assert_eq!(decide(&Graph::well_formed(&history).unwrap()).outcome(), outcome);
    }
    assert!(faults.len() >= 10, "{faults:#?}");
}
