//! Each benchmark, on a small history, gets through its own checks and ends with its figure.

use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;

const SMALL: &str = "--seed 1 --history 5000 --authors 40";

/// The last line that `bench` prints.
fn bench(arguments: &str) -> Result<Value> {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_tideline-lab"));
    let output = lab.arg("bench").args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_str(str::from_utf8(&output.stdout)?.lines().last().unwrap_or_default())?)
}

#[test]
fn the_benchmarks_of_the_core_pass_their_own_checks() -> Result<()> {
    assert!(bench(&format!("apply {SMALL}"))?["ms"].is_number());
    assert!(bench(&format!("load {SMALL}"))?["ms"].is_number());
    assert!(bench(&format!("revocation {SMALL} --excluded 600"))?["worst_ms"].is_number());
    assert!(bench(&format!("churn {SMALL} --changes 120"))?["ms"].is_number());
    assert!(bench("shapes --size 400")?["worst_growth"].is_number());
    Ok(())
}
