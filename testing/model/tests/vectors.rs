//! The model against the published vectors, and against histories that are not well formed.

use tideline_model::{
    graph::Graph,
    rule::decide,
    scenario::{History, Vector},
};

#[test]
fn every_vector_has_its_expected_outcome() {
    let lines: Vec<_> = include_str!("../../../vectors/rule.jsonl").lines().collect();
    assert_eq!(lines.len(), 336);
    for line in lines {
        let Vector { history, expect } = serde_json::from_str(line).unwrap();
        assert_eq!(decide(&Graph::new(&history).unwrap()).outcome(), expect, "{}", history.name);
    }
}

#[test]
fn a_malformed_history_is_refused_with_the_reason() {
    let cases = [
        (r#"{"id":"root","by":"bob","do":"edit","after":["root"]}"#, "repeats"),
        (r#"{"id":"x","by":"bob","do":"edit","after":["y"]}"#, "not listed before"),
        (r#"{"id":"x","by":"bob","do":"edit","prev":"root"}"#, "another author"),
        (r#"{"id":"x","by":"bob","do":"create"}"#, "second create"),
        (r#"{"id":"x","by":"ann","do":"revoke","who":"bob","keep":["root"]}"#, "not by the person"),
        (r#"{"id":"x","by":"ann","do":"endorse","motion":"root"}"#, "neither a grant"),
    ];
    for (operation, reason) in cases {
        let line = format!(r#"{{"ops":[{{"id":"root","by":"ann","do":"create"}},{operation}]}}"#);
        let history: History = serde_json::from_str(&line).unwrap();
        let error = Graph::new(&history).unwrap_err().to_string();
        assert!(error.contains(reason), "{operation}: {error}");
    }
}
