//! A person's morning: her laptop starts in a hotel, days behind on all her dossiers, and catches up
//! unasked from colleagues who each hold a few. `journal/benchmarks.md` gives the reasons.
//!
//! Later versions are timed against this command, so what it measures must not change.

mod dossiers;
mod town;
mod trial;

use std::{num::NonZero, time::Duration};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tideline_netns::Internet;

use self::{
    dossiers::{Backlog, Shelf, Sizes},
    town::{Reach, Town},
    trial::Outcome,
};
use super::laptops::Route;
use crate::{
    bench::{
        measure::{Spread, megabytes, milliseconds, sets_of_cores},
        report::report,
    },
    run::parallel::on_threads,
};

/// Each trial adds to the histories and removes authors, so after this many a new town is built.
const TRIALS_PER_TOWN: usize = 10;
/// The cores that keep one town's laptop, colleagues and network out of each other's way.
const CORES_PER_TOWN: usize = 8;

/// The dossiers, how far behind the laptop is, and the circumstances.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sizes: Sizes,
    #[command(flatten)]
    backlog: Backlog,
    /// How the colleagues are reached. Each way is timed and reported apart.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "dialled,hub")]
    reach: Vec<Reach>,
    /// The laptop's one line. Everybody else's is the office link.
    #[arg(long, value_enum, default_value_t = Route::Hotel)]
    link: Route,
    /// How many returns for each way, each with a fresh backlog. A p99 needs 100 at least.
    #[arg(long, default_value_t = TRIALS_PER_TOWN)]
    trials: usize,
    /// How many separate towns to play at once [default: one for every eight cores]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// When to give up on a trial. It then counts as having taken this long.
    #[arg(long, default_value_t = 30)]
    timeout_s: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if Internet::start_or_skip(0)?.is_none() {
        return report! { "bench": "whole-laptop", "skipped": true };
    }
    let shelf = Shelf::write(&arguments.sizes)?;
    let jobs = arguments.jobs.map_or(sets_of_cores(CORES_PER_TOWN)?.max(1), NonZero::get);
    let mut timeouts = 0;
    for &reach in &arguments.reach {
        let play = |job| arguments.play(&shelf, reach, Job { number: job, of: jobs });
        let outcomes = on_threads(jobs, 0..jobs, play)?.concat();
        timeouts += arguments.report(&shelf, reach, &outcomes)?;
    }
    ensure!(timeouts == 0, "{timeouts} trials timed out");
    Ok(())
}

/// One of the threads that each play towns in turn.
#[derive(Clone, Copy)]
struct Job {
    number: usize,
    of: usize,
}

impl Arguments {
    /// Plays one job's share of the trials. One that times out leaves its town behind, and so ends it.
    fn play(&self, shelf: &Shelf, reach: Reach, job: Job) -> Result<Vec<Outcome>> {
        let trials = (job.number..self.trials).step_by(job.of).count();
        let per_town = trials.div_ceil(trials.div_ceil(TRIALS_PER_TOWN).max(1));
        let mut random = ChaCha8Rng::seed_from_u64(self.sizes.seed);
        random.set_stream(job.number as u64);
        let (timeout, mut outcomes) = (Duration::from_secs(self.timeout_s), Vec::new());
        while outcomes.len() < trials {
            let mut town = Town::build(shelf, reach, self.link, job, &mut random)?;
            for _ in 0..per_town.min(trials - outcomes.len()) {
                let outcome = trial::play(&mut town, self.backlog, timeout, &mut random)?;
                eprintln!("job {}, {reach:?}: {outcome:.3?}", job.number);
                outcomes.push(outcome);
                if outcome.all.is_none() {
                    break;
                }
            }
        }
        Ok(outcomes)
    }

    /// Returns how many trials timed out.
    fn report(&self, shelf: &Shelf, reach: Reach, outcomes: &[Outcome]) -> Result<usize> {
        let spread = |figure: &dyn Fn(&Outcome) -> f64| Spread::of(outcomes.iter().map(figure));
        let timeout = Duration::from_secs(self.timeout_s);
        let timeouts = outcomes.iter().filter(|outcome| outcome.all.is_none()).count();
        report! {
            "bench": "whole-laptop",
            "seed": self.sizes.seed,
            "dossiers": self.sizes.dossiers,
            "operations": shelf.operations(),
            "reach": reach,
            "link": self.link,
            "trials": outcomes.len(),
            "timeouts": timeouts,
            "line_mb": spread(&|it| megabytes(it.line_bytes)),
            "peak_mb": spread(&|it| megabytes(it.peak_bytes)),
            "processor_ms": spread(&|it| milliseconds(it.processor)),
            "all_ms": spread(&|it| milliseconds(it.all.unwrap_or(timeout))),
            "on_screen_ms": spread(&|it| milliseconds(it.on_screen.unwrap_or(timeout))),
        }?;
        Ok(timeouts)
    }
}
