//! A person's morning: her laptop starts or wakes in a hotel, days behind on all her dossiers, and catches up
//! unasked from colleagues who each hold a few. `journal/benchmarks.md` gives the reasons.
//!
//! Later versions are timed against this command, so what it measures must not change.

mod cupboard;
mod dossiers;
mod gauge;
mod town;
mod trial;

use std::{fs, num::NonZero, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_harness::process::use_program;
use tideline_netns::Internet;

use self::{
    dossiers::{Backlog, Shelf, Sizes},
    gauge::Spent,
    town::{Reach, Town},
    trial::{Looking, Outcome, Plan, Wake},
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
    #[arg(long, value_enum, value_delimiter = ',', default_value = "dialled,hub,hub-alone")]
    reach: Vec<Reach>,
    /// How the laptop comes back. The trials take these in turn.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "start,lid")]
    wake: Vec<Wake>,
    /// Which dossier is on screen. The trials take these in turn, for each way of coming back.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "largest,other")]
    screen: Vec<Looking>,
    /// How many edits she has made offline, in the dossier on screen and in each of two others
    #[arg(long, default_value_t = 100)]
    own_edits: usize,
    /// The least time that a sync of the laptop's disk takes
    #[arg(long, default_value_t = 4)]
    sync_ms: u64,
    /// Another build of `tideline` for every peer and hub [default: the one beside the lab]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The laptop's one line. Everybody else's is the office link.
    #[arg(long, value_enum, default_value_t = Route::Hotel)]
    link: Route,
    /// How many returns for each way, each with a fresh backlog. A p99 needs 100 at least.
    #[arg(long, default_value_t = TRIALS_PER_TOWN)]
    trials: usize,
    /// How many separate towns to play at once [default: one for every eight cores]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// A folder for what the laptop logs in each return. `TIDELINE_LOG` says how much that is.
    #[arg(long, value_name = "FOLDER")]
    logs: Option<PathBuf>,
    /// When to give up on a trial. It then counts as having taken this long.
    #[arg(long, default_value_t = 30)]
    timeout_s: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if Internet::start_or_skip(0)?.is_none() {
        return report! { "bench": "whole-laptop", "skipped": true };
    }
    arguments.program.as_deref().map(use_program).transpose()?;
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
        let (sync_time, mut outcomes) = (Duration::from_millis(self.sync_ms), Vec::new());
        while outcomes.len() < trials {
            let mut town = Town::build(shelf, reach, self.link, sync_time, job, &mut random)?;
            for _ in 0..per_town.min(trials - outcomes.len()) {
                let plan = self.plan(job.number + outcomes.len());
                let outcome = trial::play(&mut town, plan, &mut random)?;
                eprintln!("job {}, {reach:?}: {}", job.number, describe(&outcome));
                if let Some(folder) = &self.logs {
                    let name = format!("{reach:?}-{}-{}.log", job.number, outcomes.len());
                    fs::write(folder.join(name), describe(&outcome) + "\n" + &outcome.log)?;
                }
                let timed_out = outcome.timed_out;
                outcomes.push(outcome);
                if timed_out {
                    break;
                }
            }
        }
        Ok(outcomes)
    }

    fn plan(&self, turn: usize) -> Plan {
        Plan {
            wake: self.wake[turn % self.wake.len()],
            looking: self.screen[turn / self.wake.len() % self.screen.len()],
            backlog: self.backlog,
            own_edits: self.own_edits,
            timeout: Duration::from_secs(self.timeout_s),
        }
    }

    /// Returns how many trials timed out.
    fn report(&self, shelf: &Shelf, reach: Reach, outcomes: &[Outcome]) -> Result<usize> {
        let spread = |figure: &dyn Fn(&Outcome) -> f64| Spread::of(outcomes.iter().map(figure));
        let times = |time: &dyn Fn(&Outcome) -> Duration| spread(&|it| milliseconds(time(it)));
        // The means add up to the mean time.
        let division = |until: &dyn Fn(&Outcome) -> Duration| {
            divide(&Vec::from_iter(outcomes.iter().map(|it| it.spent_by(until(it)))))
        };
        let on_screen_after = |wake| {
            let such = outcomes.iter().filter(|it| it.wake == wake);
            Spread::of(such.map(|it| milliseconds(it.on_screen)))
        };
        let timeouts = outcomes.iter().filter(|outcome| outcome.timed_out).count();
        report! {
            "bench": "whole-laptop",
            "seed": self.sizes.seed,
            "dossiers": self.sizes.dossiers,
            "operations": shelf.operations(),
            "reach": reach,
            "link": self.link,
            "trials": outcomes.len(),
            "timeouts": timeouts,
            "until_on_screen_mean_ms": division(&|it| it.on_screen),
            "until_90_percent_mean_ms": division(&|it| it.right_by(90)),
            "syncs": spread(&|it| it.spent_by(it.all).syncs as f64),
            "line_mb": spread(&|it| megabytes(it.line_bytes.iter().sum())),
            "peak_mb": spread(&|it| megabytes(it.peak_bytes)),
            "processor_ms": times(&|it| it.spent_by(it.all).threads_running),
            "own_work_sent_ms": Spread::of(outcomes.iter().flat_map(|it| it.sent).map(milliseconds)),
            "enforced_ms": times(&|it| it.enforced),
            "half_ms": times(&|it| it.right_by(50)),
            "90_percent_ms": times(&|it| it.right_by(90)),
            "all_ms": times(&|it| it.all),
            "on_screen_after_start_ms": on_screen_after(Wake::Start),
            "on_screen_after_lid_ms": on_screen_after(Wake::Lid),
            "on_screen_ms": times(&|it| it.on_screen),
        }?;
        Ok(timeouts)
    }
}

/// The mean of each part of the time that was spent.
fn divide(spent: &[Spent]) -> Value {
    let mean = |part: fn(&Spent) -> Duration| {
        (spent.iter().map(part).sum::<Duration>() / spent.len().max(1) as u32).as_millis()
    };
    json!({
        "computing": mean(|it| it.computing),
        "waiting_for_core": mean(|it| it.waiting_for_core),
        "on_disk": mean(|it| it.on_disk),
        "waiting_for_line": mean(|it| it.waiting_for_line),
        "threads_running": mean(|it| it.threads_running),
        "threads_queued": mean(|it| it.threads_queued),
    })
}

/// One trial on one line.
fn describe(outcome: &Outcome) -> String {
    let Outcome { wake, screen, on_screen, enforced, all, sent, line_bytes, .. } = outcome;
    let [half, most] = [50, 90].map(|percent| outcome.right_by(percent));
    let last = Vec::from_iter(outcome.right.iter().rev().take(3).map(|&(_, rank)| rank));
    let Spent { threads_running, threads_queued, syncs, .. } = outcome.spent_by(*all);
    format!(
        "{wake:?}, rank {screen} on screen {on_screen:.2?}, enforced {enforced:.2?}, half {half:.2?}, \
         90% {most:.2?}, all {all:.2?} (last ranks {last:?}), sent {sent:.2?}, {:?} kB down and up, \
         {} MB, ran {threads_running:.2?}, queued {threads_queued:.2?}, {syncs} syncs",
        line_bytes.map(|bytes| bytes / 1000),
        outcome.peak_bytes / 1_000_000,
    )
}
