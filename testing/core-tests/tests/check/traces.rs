//! Real editing sessions end in the right text.

use std::collections::BTreeSet;

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tideline_core_tests::trace::Trace;

use crate::shared_data;

fn ends_in_its_text(name: &str) -> Result<()> {
    if let Some(path) = shared_data(&format!("traces/{name}.json.gz")) {
        let trace = Trace::read(&path)?;
        assert!(Some(trace.replay()?) == trace.end_content, "{name} ends in other text");
    }
    Ok(())
}

#[test]
fn a_paper_typed_key_by_key_ends_in_its_text() -> Result<()> {
    ends_in_its_text("automerge-paper")
}

#[test]
fn a_specification_with_pastes_ends_in_its_text() -> Result<()> {
    ends_in_its_text("json-crdt-patch")
}

#[test]
fn a_story_by_two_people_at_once_ends_in_its_text() -> Result<()> {
    ends_in_its_text("friendsforever")
}

#[test]
fn positions_count_code_points_in_the_text_at_the_parents_even_if_an_agent_forks() -> Result<()> {
    let trace: Trace = serde_json::from_value(json!({"startContent": "🌊é", "txns": [
        {"agent": 0, "parents": [], "patches": [[1, 0, "潮"], [3, 0, "!", "a time"]]},
        {"agent": 0, "parents": [], "patches": [[0, 1, ""]]},
        {"agent": 7, "parents": [1], "patches": []},
        {"agent": 7, "parents": [0, 2], "patches": [[1, 1, "e"]]},
    ]}))?;
    assert_eq!(trace.replay()?, "潮e!");
    Ok(())
}

#[test]
fn the_same_patch_by_one_agent_on_two_branches_is_made_twice() -> Result<()> {
    let trace: Trace = serde_json::from_value(json!({"txns": [
        {"agent": 0, "parents": [], "patches": [[0, 0, "ha"]]},
        {"agent": 0, "parents": [], "patches": [[0, 0, "ha"]]},
        {"agent": 0, "parents": [0, 1], "patches": [[4, 0, "!"]]},
    ]}))?;
    assert_eq!(trace.replay()?, "haha!");
    Ok(())
}

/// The text starts as empty lines, and each transaction writes a line of its own, so no two meet.
#[test]
fn hundreds_of_agents_on_long_lived_branches_end_in_the_right_text() -> Result<()> {
    const LINES: usize = 1000;
    const BRANCHES: usize = 40;
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let text_of = |line: usize| format!("line {line}");
    let mut lines = Vec::from_iter(0..LINES);
    lines.shuffle(&mut dice);

    // For each branch: its last transaction, and the lines written in that one's history.
    let mut branches = vec![(None, BTreeSet::new()); BRANCHES];
    let mut transactions = Vec::new();
    for (index, line) in lines.into_iter().enumerate() {
        let count = if dice.random_bool(0.05) { 6 } else { 1 };
        let merged = rand::seq::index::sample(&mut dice, BRANCHES, count).into_vec();
        let parents = Vec::from_iter(merged.iter().filter_map(|&branch| branches[branch].0));
        let mut written = BTreeSet::new();
        merged.iter().for_each(|&branch| written.extend(&branches[branch].1));
        let at = line + written.range(..line).map(|&above| text_of(above).len()).sum::<usize>();
        let patches = json!([[at, 0, "a draft"], [at, "a draft".len(), text_of(line)]]);
        let agent = dice.random_range(0..200);
        transactions.push(json!({"agent": agent, "parents": parents, "patches": patches}));
        written.insert(line);
        branches[merged[0]] = (Some(index), written);
    }

    let trace = json!({"startContent": "\n".repeat(LINES), "txns": transactions});
    let ending = String::from_iter((0..LINES).map(|line| text_of(line) + "\n"));
    assert_eq!(serde_json::from_value::<Trace>(trace)?.replay()?, ending);
    Ok(())
}
