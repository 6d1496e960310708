//! Why version 1 of the rule lost: a trustee whom it called finally removed still had a vote.

use arbitration::Rule;
use serde_json::{Value, json};
use tideline_model::scenario::{History, Outcome, Removal, Role};

/// The outcome in a dossier whose three founders are its trustees, with a quorum of two.
fn outcome(operations: &[Value]) -> Outcome {
    let founders = ["ann", "bob", "cy"];
    let create = json!({"id": "root", "by": "ann", "do": "create",
        "admins": founders, "trustees": founders, "quorum": 2});
    let operations = [&[create], operations].concat();
    let history: History = serde_json::from_value(json!({"ops": operations})).expect("a history");
    Rule::FixedTrustees.judge(&history).expect("well formed")
}

fn grant(id: &str, by: &str, who: &str, after: &str) -> Value {
    json!({"id": id, "by": by, "do": "grant", "who": who, "role": "admin", "after": [after]})
}

fn revoke(id: &str, by: &str, who: &str, after: &[&str]) -> Value {
    json!({"id": id, "by": by, "do": "revoke", "who": who, "after": after})
}

fn endorse(by: &str, motion: &str) -> Value {
    json!({"id": format!("{by} for {motion}"), "by": by, "do": "endorse", "motion": motion})
}

fn cy_voted_out(after: &str) -> Vec<Value> {
    vec![revoke("out", "ann", "cy", &[after]), endorse("ann", "out"), endorse("bob", "out")]
}

#[test]
fn a_finally_removed_trustee_can_cast_the_vote_that_brings_them_back() {
    let mut operations = cy_voted_out("root");
    operations.extend([grant("back", "cy", "cy", "out"), endorse("bob", "back")]);
    assert_eq!(outcome(&operations).removed["cy"], Removal::Final);

    operations.push(endorse("cy", "back"));
    assert_eq!(outcome(&operations).members["cy"], Role::Admin);
}

#[test]
fn a_finally_removed_trustee_can_reverse_a_duel_that_others_settled_long_ago() {
    let mut operations = vec![
        revoke("quarrel", "ann", "bob", &["root"]),
        revoke("contest", "bob", "ann", &["quarrel"]),
        endorse("bob", "contest"),
        grant("peace", "ann", "bob", "contest"),
        json!({"id": "work", "by": "ann", "do": "edit", "after": ["peace"]}),
    ];
    operations.extend(cy_voted_out("work"));
    let before = outcome(&operations);
    assert_eq!(before.removed, [("cy".to_owned(), Removal::Final)].into());
    assert_eq!(before.excluded, ["contest"]);

    operations.push(endorse("cy", "contest"));
    let after = outcome(&operations);
    assert!(after.removed.contains_key("ann"));
    assert!(after.excluded.contains(&"work".to_owned()));
}
