//! `tideline-lab sim`: many of the simulator's [stories](tideline_sim::story), on many cores.

use std::{
    num::NonZeroUsize,
    ops::Range,
    panic::catch_unwind,
    sync::{Mutex, PoisonError},
    time::Instant,
};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use tideline_sim::story::{self, Day, Outcome};

use crate::output::print_line;

/// Which stories to simulate.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// `A..B` for the seeds from A up to B, or one seed to be told its story.
    #[arg(long, default_value = "0..1000", value_parser = seeds)]
    seeds: Range<u64>,
    // Each of these plays other stories, so there is no gain to measure. Off so that a seed
    // keeps its plain day. Turn on the first after changing the rule, the next two after changing what
    // follows damage, and the last after changing the mailbox.
    // See journal/simulation.md and journal/mailbox.md.
    /// Days on which the trustees also propose charters, vote, and vote one another out.
    #[arg(long)]
    charters: bool,
    /// Days on which a disk that loses a block keeps its proofs of removals.
    #[arg(long, conflicts_with_all = ["charters", "mail"])]
    proofs: bool,
    /// It keeps the spares beside them too.
    #[arg(long, requires = "proofs")]
    spares: bool,
    /// Weeks in which laptops meet only through a hub that lies, and a member spoils what he posts.
    #[arg(long, conflicts_with = "charters")]
    mail: bool,
    /// How many to run at once. By default, one on each core.
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

#[derive(Debug, Serialize)]
struct Failure {
    seed: u64,
    broken: String,
}

#[derive(Debug, Default, Serialize)]
struct Summary {
    seeds: u64,
    failed: u64,
    steps: usize,
    operations: usize,
    excluded: usize,
    /// The seeds that ended with two or more honest members, so that converging meant something.
    with_members_to_compare: u64,
    /// The seeds that left a member cut off, because lost notices had removed every honest admin.
    without_admin: u64,
    slowest_to_settle_ms: u64,
    slowest_seed: u64,
    elapsed_ms: u128,
}

/// Prints a line for each seed that breaks a promise, and then a summary.
pub fn run(arguments: &Arguments) -> Result<()> {
    let jobs = arguments.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let is_alone = arguments.seeds.start + 1 == arguments.seeds.end;
    let day = match (arguments.charters, arguments.proofs) {
        (true, _) => Day::OfCharters,
        (_, true) if arguments.spares => Day::OfKeptSpares,
        (_, true) => Day::OfKeptProofs,
        _ => Day::Ordinary,
    };
    let began = Instant::now();
    let shared = Mutex::new((arguments.seeds.clone(), Summary::default()));
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let next_seed = || lock().0.next();
    let work = || {
        std::iter::from_fn(next_seed).try_for_each(|seed| {
            let outcome = catch_unwind(|| match arguments.mail {
                true => tideline_mail_sim::story::play(seed).map(|played| played.outcome),
                false => story::run_day(seed, day),
            })
            .unwrap_or_else(|_| Err(anyhow!("a panic")));
            lock().1.count(seed, outcome, is_alone)
        })
    };
    std::thread::scope(|scope| {
        let workers = Vec::from_iter((0..jobs.get()).map(|_| scope.spawn(work)));
        workers.into_iter().try_for_each(|worker| worker.join().map_err(|_| anyhow!("a panic"))?)
    })?;
    let summary = &mut lock().1;
    summary.elapsed_ms = began.elapsed().as_millis();
    print_line(summary)?;
    ensure!(summary.failed == 0, "promises were broken: replay one with `--seeds SEED`");
    Ok(())
}

impl Summary {
    fn count(&mut self, seed: u64, outcome: Result<Outcome>, tells_story: bool) -> Result<()> {
        self.seeds += 1;
        if tells_story {
            eprintln!(
                "{}",
                outcome
                    .as_ref()
                    .map_or_else(ToString::to_string, |outcome| outcome.steps.join("\n"))
            );
        }
        match outcome {
            Ok(outcome) => {
                self.steps += outcome.steps.len();
                self.operations += outcome.operations;
                self.excluded += outcome.excluded;
                self.with_members_to_compare += u64::from(outcome.members >= 2);
                self.without_admin += u64::from(outcome.without_admin > 0);
                (self.slowest_to_settle_ms, self.slowest_seed) =
                    (self.slowest_to_settle_ms, self.slowest_seed).max((outcome.settled, seed));
                Ok(())
            }
            Err(error) => {
                self.failed += 1;
                print_line(&Failure { seed, broken: error.root_cause().to_string() })
            }
        }
    }
}

fn seeds(text: &str) -> Result<Range<u64>> {
    let number = |text: &str| text.parse::<u64>().context("expected `A..B` or one number");
    match text.split_once("..") {
        Some((start, end)) => Ok(number(start)?..number(end)?),
        None => number(text).map(|seed| seed..seed.saturating_add(1)),
    }
}
