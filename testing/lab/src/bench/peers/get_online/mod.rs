//! The main job on real networks: a laptop gets online behind a router, finds a colleague unasked,
//! and both end up showing the same. The clock starts when the laptop is given its address.

mod absence;
mod town;
mod trial;

use std::{num::NonZero, time::Duration};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_netns::Internet;

use self::{
    absence::Absence,
    town::{Layout, Town},
    trial::{Outcome, Trial},
};
use super::{difference::Divergence, internet::Network};
use crate::{
    bench::{
        measure::{Spread, milliseconds},
        newsroom::{History, Newsroom},
        report::report,
    },
    run::parallel::on_threads,
};

/// Each trial adds to the history and removes an author, so after this many a new town is built.
const TRIALS_PER_TOWN: usize = 20;

/// The history, the difference and the circumstances.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    #[command(flatten)]
    divergence: Divergence,
    #[command(flatten)]
    layout: Layout,
    /// Where the laptop gets online. Each is tried with each absence.
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "home,random-ports,stacked,hotel,ipv6"
    )]
    network: Vec<Network>,
    /// Why it was out of touch
    #[arg(long, value_enum, value_delimiter = ',', default_value = "wifi,lid,restart")]
    absence: Vec<Absence>,
    /// For how long. Up to half as much again is added at random, to fall out of step with timers.
    #[arg(long, default_value_t = 2.0)]
    away_s: f64,
    /// How many catch-ups in each case, each with a fresh difference
    #[arg(long, default_value_t = TRIALS_PER_TOWN)]
    trials: usize,
    /// How many separate networks to try at once [default: one for every four cores]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// When to give up on a trial. It then counts as having taken this long.
    #[arg(long, default_value_t = 30)]
    timeout_s: u64,
    // Catches a route that stays on the hub. Off because some routers allow no direct one. Turn it
    // on behind those that do. The gain was not measured. It has no journal entry; the nearest is
    // journal/getting-online.md.
    /// Fail unless the laptop gets a direct path after every trial
    #[arg(long)]
    expect_direct: bool,
}

/// Some of the trials of one case, which one town plays in turn.
#[derive(Clone, Copy)]
struct Batch {
    network: Network,
    absence: Absence,
    trials: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if Internet::start_or_skip(0)?.is_none() {
        return report! { "bench": "get-online", "skipped": true };
    }
    let newsroom = arguments.history.newsroom()?;
    let cores = std::thread::available_parallelism()?.get();
    let jobs = arguments.jobs.map_or(cores.div_ceil(4), NonZero::get);
    let batches = arguments.batches(jobs);
    let play = |(number, batch)| Ok((batch, arguments.play(newsroom.clone(), number, batch)?));
    let played = on_threads(jobs, batches.into_iter().enumerate(), play)?;

    let is_same_case = |one: &(Batch, _), other: &(Batch, _)| {
        (one.0.network, one.0.absence) == (other.0.network, other.0.absence)
    };
    let outcomes = |batches: &[(Batch, Vec<Outcome>)]| {
        Vec::from_iter(batches.iter().flat_map(|(_, outcomes)| outcomes).copied())
    };
    let cases = Vec::from_iter(played.chunk_by(is_same_case));
    for case in &cases {
        arguments.report(json!(case[0].0.network), json!(case[0].0.absence), &outcomes(case))?;
    }
    let all = outcomes(&played);
    if cases.len() > 1 {
        arguments.report(json!(arguments.network), json!(arguments.absence), &all)?;
    }
    let timeouts = all.iter().filter(|outcome| outcome.time.is_none()).count();
    ensure!(timeouts == 0, "{timeouts} trials timed out");
    let relayed = all.iter().filter(|outcome| !outcome.is_direct).count();
    ensure!(!arguments.expect_direct || relayed == 0, "{relayed} trials stayed relayed");
    Ok(())
}

impl Arguments {
    /// Divides the trials so that every job has some, and no town too many.
    fn batches(&self, jobs: usize) -> Vec<Batch> {
        let cases = self.network.len() * self.absence.len();
        let size = (cases * self.trials).div_ceil(jobs).clamp(1, TRIALS_PER_TOWN);
        let mut batches = Vec::new();
        for &network in &self.network {
            for &absence in &self.absence {
                for done in (0..self.trials).step_by(size) {
                    batches.push(Batch { network, absence, trials: size.min(self.trials - done) });
                }
            }
        }
        batches
    }

    /// A trial that times out leaves the peers apart, so it ends its batch.
    fn play(&self, mut newsroom: Newsroom, number: usize, batch: Batch) -> Result<Vec<Outcome>> {
        let Batch { network, absence, trials } = batch;
        let mut random = ChaCha8Rng::seed_from_u64(self.history.seed);
        random.set_stream(number as u64);
        let mut town = Town::build(&mut newsroom, self.layout, network, number, &mut random)?;
        let (away, timeout) =
            (Duration::from_secs_f64(self.away_s), Duration::from_secs(self.timeout_s));
        let trial = Trial { divergence: self.divergence, absence, away, timeout };
        let mut outcomes = Vec::new();
        while outcomes.len() < trials {
            let outcome = trial.play(&mut town, &mut newsroom, &mut random)?;
            eprintln!("town {number}, {network:?}, {absence:?}: {outcome:.1?}");
            outcomes.push(outcome);
            if outcome.time.is_none() {
                break;
            }
        }
        Ok(outcomes)
    }

    fn report(&self, network: Value, absence: Value, outcomes: &[Outcome]) -> Result<()> {
        let timeout = Duration::from_secs(self.timeout_s);
        let time = Spread::of(outcomes.iter().map(|it| milliseconds(it.time.unwrap_or(timeout))));
        report! {
            "bench": "get-online",
            "seed": self.history.seed,
            "history": self.history.history,
            "network": network,
            "absence": absence,
            "away_s": self.away_s,
            "layout": self.layout,
            "trials": outcomes.len(),
            "timeouts": outcomes.iter().filter(|outcome| outcome.time.is_none()).count(),
            "direct": outcomes.iter().filter(|outcome| outcome.is_direct).count(),
            "p50_ms": time.map(|time| time.p50),
            "worst_ms": time.map(|time| time.worst),
            "p99_ms": time.map(|time| time.p99),
        }
    }
}
