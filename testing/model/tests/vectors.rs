//! The model against the published vectors, and against histories that are not well formed.

use tideline_model::{
    graph::Graph,
    rule::decide,
    scenario::{History, Vector},
};

/// A dossier that Ann founded and made Dee an editor of, with one more operation.
fn history_ending_with(operation: &str) -> History {
    let create = r#"{"id":"root","by":"ann","do":"create"}"#;
    let grant = r#"{"id":"g","by":"ann","do":"grant","who":"dee","role":"editor","prev":"root"}"#;
    serde_json::from_str(&format!(r#"{{"ops":[{create},{grant},{{{operation}}}]}}"#))
        .expect("a history")
}

#[test]
fn every_vector_has_its_expected_outcome() {
    let lines: Vec<_> = include_str!("../../../vectors/rule.jsonl").lines().collect();
    assert_eq!(lines.len(), 360);
    for line in lines {
        let Vector { history, expect } = serde_json::from_str(line).unwrap();
        assert_eq!(decide(&Graph::new(&history).unwrap()).outcome(), expect, "{}", history.name);
    }
}

#[test]
fn a_history_whose_labels_make_no_sense_cannot_be_read() {
    for (operation, reason) in [
        (r#""id":"g","by":"dee","do":"edit","after":["g"]"#, "repeats"),
        (r#""id":"x","by":"dee","do":"edit","after":["y"]"#, "not listed before"),
    ] {
        let error = Graph::new(&history_ending_with(operation)).unwrap_err().to_string();
        assert!(error.contains(reason), "{operation}: {error}");
    }
}

#[test]
fn a_malformed_operation_is_refused_with_the_reason() {
    let charter = |follows, trustees, quorum, upholds| {
        format!(
            r#""by":"ann","do":"charter","after":["g"],"follows":"{follows}",
            "trustees":{trustees},"quorum":{quorum},"upholds":{upholds}"#
        )
    };
    let cases: [(&str, _); _] = [
        (r#""by":"dee","do":"edit","prev":"g""#, "another author"),
        (r#""by":"bob","do":"create""#, "second create"),
        (r#""by":"ann","do":"revoke","who":"bob","keep":["root"]"#, "not by the person"),
        (r#""by":"ann","do":"endorse","motion":"root""#, "not a grant"),
        (r#""by":"ann","do":"edit""#, "does not name"),
        (r#""by":"dee","do":"edit","after":["root"]"#, "does not name"),
        (r#""by":"dee","do":"endorse","motion":"g""#, "does not name"),
        (&charter("g", r#"["ann"]"#, 1, "[]"), "not a charter"),
        (&charter("root", r#"["ann"]"#, 1, r#"["root"]"#), "neither a grant"),
        (&charter("root", "[]", 1, "[]"), "no trustee"),
        (&charter("root", r#"["ann","ann"]"#, 2, "[]"), "twice"),
        (&charter("root", r#"["dee"]"#, 1, "[]"), "not named as an admin"),
        (&charter("root", r#"["ann"]"#, 0, "[]"), "quorum"),
        (&charter("root", r#"["ann"]"#, 2, "[]"), "quorum"),
    ];
    for (operation, reason) in cases {
        let history = history_ending_with(&format!(r#""id":"x",{operation}"#));
        assert_eq!(decide(&Graph::new(&history).unwrap()).outcome().refused, ["x"]);
        let error = Graph::well_formed(&history).unwrap_err().to_string();
        assert!(error.contains(reason), "{operation}: {error}");
    }
}
