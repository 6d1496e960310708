//! A crowd of real peers that have nothing to do, and then only a little.
//!
//! A fleet reports the same two figures, but from phases in which laptops also start, adversaries
//! attack, or a peak has yet to drain. Here nothing else happens.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::graph::Cut;
use tideline_harness::remote::{Remote, typing};

use super::{
    laptops::{Laptops, Route},
    shelf::processor_time,
};
use crate::{
    bench::{
        measure::{megabytes, memory, milliseconds, rounded},
        newsroom::History,
        report::report,
    },
    run::parallel::in_parallel,
    world::zipf,
};

/// How long the last edit has to reach everyone. What the peers spend meanwhile is counted.
const DRAIN: Duration = Duration::from_secs(1);
/// How much longer it has before the benchmark fails.
const PATIENCE: Duration = Duration::from_secs(10);

/// The dossier, the crowd, and how little happens.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// How many of the authors are online, with the dossier open
    #[arg(long, default_value_t = 150)]
    online: usize,
    /// The edits that they make in a minute, between them
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    /// How long they have to choose partners, before they are watched
    #[arg(long, default_value_t = 20.0)]
    settle_s: f64,
    /// How long they are watched while idle, and again while typing
    #[arg(long, default_value_t = 30.0)]
    watch_s: f64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let &Arguments { history, online, rate, settle_s, watch_s } = arguments;
    ensure!(
        (2..=history.authors).contains(&online),
        "from two of the authors to all can be online"
    );
    let mut newsroom = history.newsroom()?;
    let (world, keys) = (&mut newsroom.world, &newsroom.authors[..online]);
    let (dossier, mut crowd) = (world.dossier().id(), Laptops::new(keys, Route::Loopback, 0)?);
    for (side, &key) in keys.iter().enumerate() {
        world.write_home(key, &Cut::default(), &crowd.home(side))?;
        crowd.start_anywhere(side)?;
    }
    in_parallel(0..online, |side| crowd.remote(side)?.open(dossier))?;
    let remotes = crowd.roam(online)?;
    thread::sleep(Duration::from_secs_f64(settle_s));

    let process_ids = (0..online).map(|side| Ok(crowd.process(side)?.id()));
    let process_ids = process_ids.collect::<Result<Vec<_>>>()?;
    let used = || process_ids.iter().map(|&id| processor_time(id)).sum::<Result<Duration>>();
    let (watch, before_idling) = (Duration::from_secs_f64(watch_s), used()?);
    thread::sleep(watch);
    let before_typing = used()?;
    let idle_cores = (before_typing - before_idling).div_duration_f64(watch);

    let (start, edits) = (Instant::now(), (rate * watch_s / 60.0).ceil() as u32);
    let mut random = ChaCha8Rng::seed_from_u64(history.seed);
    let (author, mut names) = (zipf(online, newsroom.typing.author_skew)?, Vec::new());
    for nth in 0..edits {
        thread::sleep((start + watch * nth / edits).saturating_duration_since(Instant::now()));
        names.push(remotes[random.sample(&author)].sign(dossier, "edit", &typing(None, "x"))?);
    }
    thread::sleep(DRAIN);
    let (spent, elapsed) = (used()? - before_typing, start.elapsed());
    let has_all = |remote: &Remote| remote.awaits(dossier, &names, Duration::ZERO);
    let late = in_parallel(&remotes, has_all)?.into_iter().filter(|held| !held).count();
    let resident =
        process_ids.iter().map(|&id| Ok(memory(id)?.resident_bytes)).sum::<Result<u64>>()?;

    let digests = in_parallel(&remotes, |remote| {
        ensure!(remote.awaits(dossier, &names, PATIENCE)?, "an edit never reached {}", remote.name);
        Ok(remote.holdings(dossier, true)?.digest)
    })?;
    ensure!(digests.iter().all(|it| it.is_some() && *it == digests[0]), "the peers differ");
    let deliveries = edits * (online as u32 - 1);
    let beyond_idle = spent.saturating_sub(elapsed.mul_f64(idle_cores));
    report! {
        "bench": "quiet",
        "seed": history.seed,
        "online": online,
        "deliveries": deliveries,
        "peers_late": late,
        "mean_resident_mb": megabytes(resident / online as u64),
        "idle_percent_of_a_core": rounded(100.0 * idle_cores / online as f64),
        "delivery_beyond_idle_ms": milliseconds(beyond_idle / deliveries.max(1)),
        "delivery_ms": milliseconds(spent / deliveries.max(1)),
    }
}
