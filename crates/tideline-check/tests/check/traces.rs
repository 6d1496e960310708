//! Real editing sessions end in the right text.

use anyhow::Result;
use serde_json::json;
use tideline_check::trace::Trace;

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
