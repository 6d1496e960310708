//! Asks one question of the solver. It prints the answer, and exits with 1 if that is a breach.

use std::{process::ExitCode, time::Instant};

use anyhow::Result;
use clap::Parser;
use tideline_rule_check::{Exception, Finality, Others, Question, Size};

/// Checks the rule's guarantee on every history up to a size.
#[derive(Debug, Parser)]
struct Arguments {
    /// What is assumed of the people who take no part in the attack.
    others: Others,
    /// The most operations in a history, including the create.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    operations: u8,
    /// The most keys in a history, including puppets.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    people: u8,
    /// When a removal is called final.
    #[arg(long, value_enum, default_value_t)]
    finality: Finality,
    /// An exception that is not to be made.
    #[arg(long)]
    unexcused: Option<Exception>,
}

fn main() -> Result<ExitCode> {
    let Arguments { others, operations, people, finality, unexcused } = Arguments::parse();
    let size = Size { operations: operations.into(), people: people.into() };
    let start = Instant::now();
    let breach = Question { size, others, finality, unexcused }.answer()?;
    let seconds = start.elapsed().as_secs_f64();
    let verdict = if breach.is_some() { "A breach" } else { "No breach" };
    println!(
        "{verdict} in {operations} operations by {people} people, others {others:?} ({seconds:.1} s)"
    );
    Ok(breach.map_or(ExitCode::SUCCESS, |breach| {
        print!("{breach}");
        ExitCode::FAILURE
    }))
}
