//! What remains to a finally removed person, each at its worst.
//!
//! `docs/RULE.md` tells these stories. They are here so that it cannot drift from the truth.

use serde_json::{Value, json};
use tideline_model::{
    graph::Graph,
    rule::decide,
    scenario::{History, Outcome, Removal},
};

/// The outcome in a dossier that Pat founded with its trustees: Ann, Bob and Cy, with a quorum of two.
fn outcome(operations: &[Value]) -> Outcome {
    let create = json!({"id": "root", "by": "pat", "do": "create",
        "admins": ["pat", "ann", "bob", "cy"], "trustees": ["ann", "bob", "cy"], "quorum": 2});
    let operations = [&[create], operations].concat();
    let history: History = serde_json::from_value(json!({"ops": operations})).expect("a history");
    decide(&Graph::well_formed(&history).expect("well formed")).outcome()
}

fn grant(id: &str, by: &str, who: &str, after: &str) -> Value {
    json!({"id": id, "by": by, "do": "grant", "who": who, "role": "admin", "after": [after]})
}

fn revoke(id: &str, by: &str, who: &str, after: &[&str]) -> Value {
    json!({"id": id, "by": by, "do": "revoke", "who": who, "after": after})
}

/// A charter that follows the `create`, with Bob and one other as its trustees.
fn charter(id: &str, by: &str, upholds: &[&str], after: &[&str]) -> Value {
    json!({"id": id, "by": by, "do": "charter", "follows": "root", "trustees": ["bob", by],
        "quorum": 2, "upholds": upholds, "after": after})
}

fn endorse(by: &str, motion: &str, after: &[&str]) -> Value {
    let id = format!("{by} for {motion}");
    json!({"id": id, "by": by, "do": "endorse", "motion": motion, "after": after})
}

#[test]
fn a_nudge_can_choose_the_winner_between_two_concurrent_appointments() {
    let winner = |dee_appointed_after| {
        let members = outcome(&[
            revoke("out", "ann", "pat", &["root"]),
            endorse("ann", "out", &[]),
            endorse("bob", "out", &[]),
            grant("junk", "pat", "puppet", "root"),
            grant("more junk", "pat", "puppet", "junk"),
            grant("dee", "bob", "dee", dee_appointed_after),
            grant("eve", "ann", "eve", "out"),
            revoke("dee strikes", "dee", "eve", &["dee", "eve"]),
            revoke("eve strikes", "eve", "dee", &["dee", "eve"]),
        ])
        .members;
        ["dee", "eve"].into_iter().filter(|&name| members.contains_key(name)).collect::<Vec<_>>()
    };
    assert_eq!(winner("root"), ["dee"]);
    assert_eq!(winner("more junk"), ["eve"]);
}

#[test]
fn a_nudge_can_undo_a_final_removal_if_a_trustee_votes_for_a_charter_that_omits_what_he_backed() {
    let removal = [
        revoke("out", "ann", "pat", &["root"]),
        charter("ann's", "ann", &["out"], &[]),
        endorse("ann", "ann's", &[]),
        endorse("bob", "ann's", &[]),
    ];
    assert_eq!(outcome(&removal).removed["pat"], Removal::Final);

    let sequel = |cy_has_seen| {
        let sequel = [
            charter("junk", "pat", &[], &["root"]),
            revoke("revenge", "pat", "ann", &["root"]),
            charter("cy's", "cy", &[], &[cy_has_seen]),
            endorse("cy", "cy's", &[]),
            endorse("bob", "cy's", &["bob for ann's"]),
        ];
        outcome(&[&removal[..], &sequel].concat())
    };
    let (unnudged, nudged) = (sequel("root"), sequel("junk"));
    assert_eq!((unnudged.charter.as_str(), unnudged.removed["pat"]), ("ann's", Removal::Final));
    assert_eq!(nudged.charter, "cy's");
    assert!(nudged.members.contains_key("pat") && nudged.removed.contains_key("ann"));
}

#[test]
fn one_vote_for_a_repair_gives_a_trustee_who_was_voted_out_the_casting_vote() {
    let mut operations = vec![
        revoke("out", "ann", "cy", &["root"]),
        charter("new", "ann", &["out"], &[]),
        endorse("ann", "new", &[]),
        endorse("bob", "new", &["ann for new"]),
        json!({"id": "again", "by": "ann", "do": "endorse", "motion": "new", "after": ["bob for new"]}),
    ];
    assert_eq!(outcome(&operations).removed["cy"], Removal::Final);

    operations
        .extend([charter("repair", "ann", &["out"], &["again"]), endorse("ann", "repair", &[])]);
    let abandoned = outcome(&operations);
    assert_eq!(
        (abandoned.charter.as_str(), abandoned.removed["cy"]),
        ("new", Removal::Contestable)
    );

    operations.push(endorse("cy", "repair", &[]));
    assert_eq!(outcome(&operations).charter, "repair");
}
