//! The `tideline-audit` program.

use std::{
    fs,
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
};

use anyhow::Result;
use clap::Parser;
use serde_json::json;
use tideline_audit::{
    checker::{self, Promise, Report},
    record,
    recorder::{Cast, Recorder, alone, storm, theft},
};

/// Checks Tideline's promises from outside. Each report is a JSON line on standard output. The
/// command fails if any run broke a promise, or if no run put one to the test.
#[derive(Debug, Parser)]
enum Command {
    /// Records and checks runs on this machine
    Run {
        /// One run for each. Where a seed is a multiple of three, the peers have snapshots
        #[arg(required_unless_present_any = ["with_hub", "with_theft"])]
        seeds: Vec<u64>,
        /// One run for each, in which the dossier lists a hub, or two if the seed is odd
        #[arg(long, num_args = 1.., value_name = "SEED")]
        with_hub: Vec<u64>,
        /// One run for each, in which a laptop is stolen and a colleague leaves. It has a hub if the seed is odd
        #[arg(long, num_args = 1.., value_name = "SEED")]
        with_theft: Vec<u64>,
        /// Leaves out the leaver and the snapshots, as the storms of the tests do
        #[arg(long)]
        no_leaver: bool,
        /// Where to leave the record, homes and logs of each run that does not keep them all
        #[arg(long, default_value = "target/audit")]
        keep: PathBuf,
        /// How many runs at once. Each keeps several cores busy
        #[arg(long, default_value_t = NonZeroUsize::MIN)]
        jobs: NonZeroUsize,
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
    let reports = match Command::parse() {
        Command::Run { seeds, with_hub, with_theft, no_leaver, keep, jobs, settings } => {
            let plain = seeds.into_iter().map(|seed| (0, seed));
            let hubbed = with_hub.into_iter().map(|seed| (1 + seed as usize % 2, seed));
            let storms = plain.chain(hubbed).map(|(hubs, seed)| {
                let (has_leaver, has_snapshots) = (!settings.drill && !no_leaver, seed % 3 == 0);
                let settings = storm::Settings { hubs, has_leaver, has_snapshots, ..settings };
                (storm::run as Recorder, settings, seed)
            });
            let thefts = with_theft.into_iter().map(|seed| {
                (
                    theft::run as Recorder,
                    storm::Settings { hubs: seed as usize % 2, ..settings },
                    seed,
                )
            });
            run_all(&Vec::from_iter(storms.chain(thefts)), jobs, &keep)?
        }
        Command::Check { records } => vec![check(None, &records)?],
        Command::Prepare { directory, addresses } => {
            return Cast::prepare(&directory, &addresses, &[]).map(|_| ExitCode::SUCCESS);
        }
        Command::Laptop(settings) => return alone::run(&settings).map(|()| ExitCode::SUCCESS),
    };
    let untested = checker::untested(&reports);
    if !untested.is_empty() {
        eprintln!("no run put these promises to the test: {untested:?}");
    }
    let is_kept = untested.is_empty() && reports.iter().all(|report| report.broken().is_empty());
    Ok(if is_kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_all(
    runs: &[(Recorder, storm::Settings, u64)],
    jobs: NonZeroUsize,
    keep: &Path,
) -> Result<Vec<Report>> {
    let run_share = |first| {
        let share = runs.iter().skip(first).step_by(jobs.get());
        Vec::from_iter(share.map(|&(recorder, settings, seed)| run(recorder, settings, seed, keep)))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..jobs.get()).map(|it| scope.spawn(move || run_share(it))));
        threads.into_iter().flat_map(|it| it.join().expect("a run panicked")).collect()
    })
}

fn run(recorder: Recorder, settings: storm::Settings, seed: u64, keep: &Path) -> Result<Report> {
    fs::create_dir_all(keep)?;
    let directory = tempfile::Builder::new().prefix(&format!("seed-{seed}-")).tempdir_in(keep)?;
    let directory = directory.keep();
    let record = directory.join("record.jsonl");
    recorder(settings, seed, &directory, &record)?;
    let report = check(Some(seed), &[record])?;
    let was_beyond_reach = |promise: &Promise| {
        matches!(promise, Promise::Mailbox | Promise::Gaps) && settings.hubs == 0
    };
    if report.broken().is_empty() && report.untested().iter().all(was_beyond_reach) {
        fs::remove_dir_all(directory)?;
    } else {
        eprintln!("seed {seed} broke a promise or left one untested: see {}", directory.display());
    }
    Ok(report)
}

fn check(seed: Option<u64>, records: &[PathBuf]) -> Result<Report> {
    let entries = record::load(records)?;
    let report = checker::check(&entries)?;
    let (broken, untested) = (report.broken(), report.untested());
    if !broken.is_empty() {
        eprintln!("{}", checker::diagnose(&entries, &report)?);
    }
    println!("{}", json!({"seed": seed, "broken": broken, "untested": untested, "report": report}));
    Ok(report)
}
