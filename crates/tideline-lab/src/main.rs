//! The `tideline-lab` program.

use std::process::ExitCode;

use clap::Parser;

/// Tests and measures Tideline. Results are JSON lines on standard output.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Prints random histories in the scenario form
    Histories(tideline_lab::histories::Arguments),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Histories(arguments) => tideline_lab::histories::run(&arguments),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
