//! `tideline-lab report`: merges a [fleet](crate::fleet)'s records and judges them.
//!
//! It prints a line for the fleet, for each phase, for each promise and for each target. A broken
//! promise fails the command. A missed target does not, since that depends on the machines too.

mod evidence;
mod figures;
mod plots;
mod promises;
mod removals;
mod slowest;
mod targets;
mod verdict;
mod waits;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use evidence::Evidence;
pub(crate) use plots::{COLOURS, FONT};

use crate::output::print_line;

/// The arguments of `report`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Every machine's file of records
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A directory in which to draw the plots, as SVG
    #[arg(long)]
    plots: Option<PathBuf>,
}

/// Prints the report, and fails if a promise was broken.
pub fn run(arguments: &Arguments) -> Result<()> {
    let evidence = Evidence::read(&arguments.records)?;
    print_line(&figures::of_fleet(&evidence))?;
    for (phase, _) in evidence.plan.timetable.phases() {
        print_line(&figures::of_phase(&evidence, *phase))?;
    }
    targets::judge(&evidence).iter().try_for_each(print_line)?;
    let verdicts = promises::judge(&evidence);
    verdicts.iter().try_for_each(print_line)?;
    if let Some(directory) = &arguments.plots {
        plots::draw(&evidence, directory)?;
    }
    let broken = verdicts.iter().filter(|verdict| verdict.breaches > 0).count();
    ensure!(broken == 0, "{broken} of the promises were broken");
    Ok(())
}
