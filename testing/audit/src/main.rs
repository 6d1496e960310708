//! The `tideline-audit` program.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::Result;
use clap::Parser;
use serde_json::json;
use tideline_audit::{
    checker, record,
    recorder::{Cast, alone, storm},
};

/// Checks Tideline's promises from outside. Each report is a JSON line on standard output.
#[derive(Debug, Parser)]
enum Command {
    /// Records and checks runs on this machine
    Run {
        /// One run for each
        #[arg(required = true)]
        seeds: Vec<u64>,
        /// Where to leave the record, homes and logs of each run that fails
        #[arg(long, default_value = "target/audit")]
        keep: PathBuf,
        #[command(flatten)]
        settings: storm::Settings,
    },
    /// Checks the records of one run
    Check {
        /// One for each machine
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// Makes the homes for a run on several machines
    Prepare {
        /// Where to put them
        directory: PathBuf,
        /// Where each peer will listen
        addresses: Vec<SocketAddr>,
    },
    /// Runs and records one peer of such a run
    Laptop(alone::Settings),
}

fn main() -> Result<ExitCode> {
    let is_kept = match Command::parse() {
        Command::Run { seeds, keep, settings } => {
            let runs = seeds.iter().map(|&seed| run(settings, seed, &keep));
            !runs.collect::<Result<Vec<_>>>()?.contains(&false)
        }
        Command::Check { records } => check(None, &records)?,
        Command::Prepare { directory, addresses } => {
            Cast::prepare(&directory, &addresses).map(|_| true)?
        }
        Command::Laptop(settings) => alone::run(&settings).map(|()| true)?,
    };
    Ok(if is_kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run(settings: storm::Settings, seed: u64, keep: &Path) -> Result<bool> {
    fs::create_dir_all(keep)?;
    let directory = tempfile::Builder::new().prefix(&format!("seed-{seed}-")).tempdir_in(keep)?;
    let directory = directory.keep();
    let record = directory.join("record.jsonl");
    storm::run(settings, seed, &directory, &record)?;
    let is_kept = check(Some(seed), &[record])?;
    if is_kept {
        fs::remove_dir_all(directory)?;
    } else {
        eprintln!("seed {seed} broke a promise: see {}", directory.display());
    }
    Ok(is_kept)
}

fn check(seed: Option<u64>, records: &[PathBuf]) -> Result<bool> {
    let report = checker::check(&record::load(records)?)?;
    println!("{}", json!({"seed": seed, "broken": report.broken(), "report": report}));
    Ok(report.broken().is_empty())
}
