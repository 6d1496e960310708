//! The `tideline-lab` program.

use std::process::ExitCode;

use clap::Parser;

/// Tests and measures Tideline. Results are JSON lines on standard output.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Attacks peers that are already running on this machine
    Attack(tideline_lab::intruder::Arguments),
    /// Runs a benchmark
    Bench(tideline_lab::bench::Arguments),
    /// Decides histories in the scenario form with the real engine, in several orders of arrival
    Judge(tideline_lab::judge::Arguments),
    /// Simulates replicas under faults and attacks, and checks every promise
    Sim(tideline_lab::sim::Arguments),
    /// Replays an editing trace as signed operations
    Trace(tideline_lab::trace::Arguments),
    /// Plays the story of one dossier with real peers, and checks what it claims
    Demo(tideline_lab::demo::Arguments),
    /// Plays a script of people, networks, faults and attacks on real peers
    Run(tideline_lab::run::Arguments),
    /// Runs one machine's share of a whole cooperative, and records what happens
    Fleet(tideline_lab::fleet::Arguments),
    /// Merges a fleet's records, checks them against the promises, and draws the plots
    Report(tideline_lab::report::Arguments),
    /// Prints random histories in the scenario form
    Histories(tideline_lab::histories::Arguments),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Attack(arguments) => tideline_lab::intruder::run(&arguments),
        Command::Bench(arguments) => tideline_lab::bench::run(&arguments),
        Command::Judge(arguments) => tideline_lab::judge::run(&arguments),
        Command::Sim(arguments) => tideline_lab::sim::run(&arguments),
        Command::Trace(arguments) => tideline_lab::trace::run(&arguments),
        Command::Demo(arguments) => tideline_lab::demo::run(&arguments),
        Command::Run(arguments) => tideline_lab::run::run(&arguments),
        Command::Fleet(arguments) => tideline_lab::fleet::run(&arguments),
        Command::Report(arguments) => tideline_lab::report::run(&arguments),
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
