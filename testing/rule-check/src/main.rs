//! Asks one question of the solver. It prints the answer, and exits with 1 if that is a breach.

use std::{process::ExitCode, time::Instant};

use anyhow::Result;
use clap::Parser;
use tideline_rule_check::{Assumption, Claim, Finality, Question, Size};

/// Checks the rule's guarantee on every history up to a size.
#[derive(Debug, Parser)]
struct Arguments {
    /// The claim to check.
    claim: Claim,
    /// The most operations in a history, including the create.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    operations: u8,
    /// The most keys in a history, including puppets.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    people: u8,
    /// When a removal is called final.
    #[arg(long, value_enum, default_value_t)]
    finality: Finality,
    /// An assumption that is not to be made.
    #[arg(long)]
    left_out: Option<Assumption>,
}

fn main() -> Result<ExitCode> {
    let Arguments { claim, operations, people, finality, left_out } = Arguments::parse();
    let size = Size { operations: operations.into(), people: people.into() };
    let start = Instant::now();
    let breach = Question { claim, size, finality, left_out }.answer()?;
    let seconds = start.elapsed().as_secs_f64();
    let verdict = if breach.is_some() { "A breach" } else { "No breach" };
    println!(
        "{verdict} of {claim:?} in {operations} operations by {people} people ({seconds:.1} s)"
    );
    Ok(breach.map_or(ExitCode::SUCCESS, |breach| {
        print!("{breach}");
        ExitCode::FAILURE
    }))
}
