//! `tideline-lab judge`: what the real engine makes of histories in the scenario form.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tideline_core_tests::judge::judge;
use tideline_model::scenario::History;

use crate::output::print_line;

/// What to judge.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A file with one history a line, as in vectors/rule.jsonl. Any `expect` is ignored.
    file: PathBuf,
    /// How many shuffled orders of arrival to try for each.
    #[arg(long, default_value_t = 6)]
    orders: usize,
    /// Chooses the orders and the ids, and so the ties of rank.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Prints a judgement for each history. One that is malformed does not stop the others.
pub fn run(arguments: &Arguments) -> Result<()> {
    let file = arguments.file.display();
    let text =
        std::fs::read_to_string(&arguments.file).with_context(|| format!("cannot read {file}"))?;
    let mut failures = 0;
    for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()) {
        let history = serde_json::from_str::<History>(line).context("not in the scenario form");
        match history.and_then(|history| judge(&history, arguments.orders, arguments.seed)) {
            Ok(judgement) => print_line(&judgement)?,
            Err(error) => {
                eprintln!("error: {file}, line {number}: {error:#}");
                failures += 1;
            }
        }
    }
    ensure!(
        failures == 0,
        "could not judge {failures} of the histories; docs/RULE.md gives their form"
    );
    Ok(())
}
