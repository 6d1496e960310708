//! The other rules behave as described, and lose for the reasons given in the journal.

use arbitration::{
    Rule,
    tally::{Plan, tally},
};
use tideline_model::{
    attack::Target,
    random,
    scenario::{Act, Founding, History, Operation},
};

/// Ann, Bob, Cy and Dee found a dossier, and then some remove others, all concurrently.
fn survivors(rule: Rule, removals: &[(&str, &str)]) -> Vec<String> {
    let admins = ["ann", "bob", "cy", "dee"].map(String::from).to_vec();
    let act = Act::Create(Founding { admins, ..Founding::default() });
    let create = Operation { id: "root".into(), by: "ann".into(), prev: None, after: vec![], act };
    let revocations = removals.iter().map(|&(by, who)| Operation {
        id: format!("{by} removes {who}"),
        by: by.into(),
        prev: None,
        after: vec!["root".into()],
        act: Act::Revoke { who: who.into(), keep: vec![] },
    });
    let operations = std::iter::once(create).chain(revocations).collect();
    let outcome = rule.judge(&History { name: String::new(), operations }).expect("well formed");
    outcome.members.into_keys().collect()
}

#[test]
fn a_duel_removes_both_or_only_the_junior() {
    let duel = [("ann", "bob"), ("bob", "ann")];
    assert_eq!(survivors(Rule::BothFall, &duel), ["cy", "dee"]);
    assert_eq!(survivors(Rule::SeniorityAlone, &duel), ["ann", "cy", "dee"]);
}

#[test]
fn a_whole_ring_falls_but_takes_no_bystander_with_it() {
    let ring = [("ann", "bob"), ("bob", "cy"), ("cy", "ann"), ("cy", "dee")];
    assert_eq!(survivors(Rule::BothFall, &ring), ["dee"]);
}

#[test]
fn both_fall_reaches_a_verdict_on_any_history() {
    for seed in 0..300 {
        assert!(Rule::BothFall.judge(&random::history(seed, 24)).is_ok());
    }
}

#[test]
fn only_a_quorum_makes_the_removal_of_the_founder_hold() {
    let harm = |rule| tally(rule, Plan::Revenge, Target::Founder, true, 0..50).unwrap().any;
    assert_eq!(harm(Rule::BothFall), 50);
    assert_eq!(harm(Rule::SeniorityAlone), 50);
    assert_eq!(harm(Rule::Tideline), 0);
}

#[test]
fn only_rank_makes_the_removal_of_a_junior_hold_at_once() {
    let harm = |rule| tally(rule, Plan::Revenge, Target::Junior, false, 0..50).unwrap().any;
    assert_eq!(harm(Rule::BothFall), 50);
    assert_eq!(harm(Rule::SeniorityAlone), 0);
    assert_eq!(harm(Rule::Tideline), 0);
}
