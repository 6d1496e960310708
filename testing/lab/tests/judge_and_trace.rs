//! The two commands that outside checks run, as they run them.

use std::process::Command;

use anyhow::Result;
use serde_json::{Value, json};

/// Runs a command on a file with this content: whether it succeeded, its results, and its errors.
fn run(command: &str, content: &str) -> Result<(bool, Vec<Value>, String)> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, content)?;
    let output =
        Command::new(env!("CARGO_BIN_EXE_tideline-lab")).arg(command).arg(file.path()).output()?;
    let results = String::from_utf8(output.stdout)?
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?;
    Ok((output.status.success(), results, String::from_utf8(output.stderr)?))
}

#[test]
fn judge_answers_each_sound_history_and_says_what_is_wrong_with_the_others() -> Result<()> {
    let create = json!({"id": "root", "by": "ann", "do": "create"});
    let edit = |after| json!({"id": "e", "by": "dee", "do": "edit", "after": [after]});
    let dangling = json!({"ops": [create, edit("nowhere")]});
    let grant = json!({"id": "g", "by": "ann", "do": "grant", "who": "cy", "role": "editor", "prev": "root"});
    let late = json!({"id": "late", "by": "cy", "do": "edit", "after": ["g"]});
    let out = json!({"id": "out", "by": "ann", "do": "revoke", "who": "cy", "prev": "g"});
    let ops = [&create, &edit("root"), &grant, &late, &out];
    let sound = json!({"name": "a stranger", "ops": ops, "expect": "ignored"});
    let (succeeded, mut results, errors) = run("judge", &format!("{dangling}\n\n{sound}\n{{\n"))?;

    assert!(!succeeded);
    assert!(
        errors.contains(r#"line 1: operation "e": no earlier operation is labelled "nowhere""#),
        "{errors}"
    );
    assert!(errors.contains("line 4: not in the scenario form"), "{errors}");
    assert_eq!(results[0]["ids"].take()["late"].as_str().map(str::len), Some(64));
    let expected = json!({"name": "a stranger", "ids": null, "refused": ["e"], "excluded": ["late"],
        "members": {"ann": "admin"}, "removed": {"cy": "final"}, "charter": "root", "orders_agree": true});
    assert_eq!(results, [expected]);
    Ok(())
}

#[test]
fn trace_hashes_what_the_engine_shows_and_not_what_the_trace_claims() -> Result<()> {
    let trace = json!({"endContent": "a lie", "txns": [{"patches": [[0, 0, "axc"], [1, 1, "b"]]}]});
    let (succeeded, results, _) = run("trace", &trace.to_string())?;
    assert!(succeeded);
    let sha256_of_abc = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(results[0]["sha256"], sha256_of_abc);
    Ok(())
}

#[test]
fn trace_says_which_transaction_does_not_fit() -> Result<()> {
    let (succeeded, _, errors) = run("trace", r#"{"txns": [{"patches": [[5, 0, "x"]]}]}"#)?;
    assert!(!succeeded && errors.contains("transaction 0 does not fit"), "{errors}");
    Ok(())
}
