//! The main job in a newsroom: a laptop returns in each of several circumstances, on each link.
//!
//! The clock runs from when it dials until it and its colleague, or in a crowd everyone, hold the
//! difference. A bulk that happens to be passing is no part of that, and may still be on its way.

mod circumstance;

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use circumstance::{Cast, Circumstance, Scene};
use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{OpId, graph::Cut};
use tideline_harness::remote::Remote;

use super::{
    difference::Divergence,
    floor::{Payload, floor},
    laptops::{HERE, Laptops, Route, THERE},
};
use crate::{
    bench::{
        measure::{Spread, milliseconds},
        newsroom::History,
        report::report,
    },
    world::World,
};

/// No trial may take longer than this, if its floor is at most half of it.
const PROMISED: Duration = Duration::from_secs(10);
/// A trial is given up after this, and counts as having taken it.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long a crowd is given to choose partners before the laptop returns.
const SETTLING: Duration = Duration::from_secs(2);
/// How long other people's transfers have been going when it does.
const HEAD_START: Duration = Duration::from_millis(100);

/// The history, the difference and the circumstances.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    #[command(flatten)]
    divergence: Divergence,
    /// How many people have come and gone in the past
    #[arg(long, default_value_t = 300)]
    departed: usize,
    /// Which circumstances [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    circumstance: Vec<Circumstance>,
    /// The links of the laptop that returns
    #[arg(long, value_enum, value_delimiter = ',', default_value = "loopback,office,hotel,field")]
    link: Vec<Route>,
    /// How many returns in each circumstance on each link. A p99 needs 40.
    #[arg(long, default_value_t = 3)]
    trials: usize,
}

/// What one return took.
#[derive(Debug)]
struct Trial {
    circumstance: Circumstance,
    time: Duration,
    floor: Duration,
    /// What the laptop and its colleague had sent each other by then.
    bytes: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut original = arguments.history.newsroom()?;
    let cast = Cast::enlist(&mut original, arguments.departed)?;
    let chosen = &arguments.circumstance;
    let circumstances = if chosen.is_empty() { Circumstance::value_variants() } else { chosen };
    let mut random = ChaCha8Rng::seed_from_u64(arguments.history.seed);
    let mut by_link = Vec::from_iter(arguments.link.iter().map(|&link| (link, Vec::new())));
    for &circumstance in std::iter::repeat_n(circumstances, arguments.trials).flatten() {
        let mut newsroom = original.clone();
        let scene = cast.stage(circumstance, &mut newsroom, &arguments.divergence, &mut random)?;
        for (link, trials) in &mut by_link {
            let trial = play(&scene, &mut newsroom.world, *link, random.random())
                .with_context(|| format!("{circumstance:?} on {link:?}"))?;
            eprintln!("{link:?}: {trial:.1?}");
            trials.push(trial);
        }
    }
    by_link.iter().try_for_each(|(link, trials)| report(&arguments.history, *link, trials))?;
    let late = by_link.iter().flat_map(|(_, trials)| trials).filter(|it| it.is_late()).count();
    ensure!(late == 0, "{late} trials took over ten seconds on a link that needed at most five");
    Ok(())
}

impl Trial {
    fn is_late(&self) -> bool {
        self.time > PROMISED && self.floor <= PROMISED / 2
    }
}

/// Starts everyone's laptop, and times the return.
fn play(scene: &Scene, world: &mut World, link: Route, seed: u64) -> Result<Trial> {
    let Scene { circumstance, people, difference } = scene;
    let dossier = world.dossier().id();
    let mut laptops = Laptops::new(people.clone(), link, seed)?;
    laptops.undisturbed = if *circumstance == Circumstance::Crowd { 0 } else { 2 };
    let mut remotes = Vec::new();
    for (side, &key) in people.iter().enumerate() {
        world.write_home(key, &Cut::default(), &laptops.home(side))?;
        laptops.start(side)?;
        remotes.push(laptops.remote(side)?);
        remotes[side].open(dossier)?;
    }
    let mut payload = |view: &Cut| {
        let packs = world.packs(&difference.common, view)?;
        Payload::new(view.count_beyond(world.graph(), &difference.common), &packs)
    };
    let payloads = [payload(&difference.views[HERE])?, payload(&difference.views[THERE])?];
    let floor = floor(link, &payloads, &laptops.home(HERE))?;

    set_others_going(*circumstance, dossier, &remotes)?;
    let start = Instant::now();
    let is_crowd = *circumstance == Circumstance::Crowd;
    if is_crowd {
        remotes[HERE].introduce(&remotes)?;
        remotes[HERE].roam()?;
    } else {
        let (here, there) = (remotes[HERE].clone(), remotes[THERE].clone());
        thread::spawn(move || here.sync(dossier, &there));
    }
    let awaiting = &remotes[..if is_crowd { remotes.len() } else { 2 }];
    let mut has_arrived = true;
    for (side, remote) in awaiting.iter().enumerate() {
        let names = difference.lacked_by(side.min(THERE), world.graph());
        has_arrived &= remote.awaits(dossier, &names, PATIENCE.saturating_sub(start.elapsed()))?;
    }
    let (time, bytes) = (start.elapsed(), laptops.sent_bytes()?);
    for remote in awaiting.iter().filter(|_| has_arrived) {
        let holdings = remote.holdings(dossier, true)?;
        difference.check_caught_up(world, &holdings).with_context(|| remote.name.clone())?;
    }
    Ok(Trial { circumstance: *circumstance, time, floor, bytes })
}

/// Begins what the colleague and the others are doing when the laptop returns. A request that is still
/// going at the end of the trial ends with its process.
fn set_others_going(circumstance: Circumstance, dossier: OpId, remotes: &[Remote]) -> Result<()> {
    if circumstance == Circumstance::Crowd {
        let crowd = &remotes[THERE..];
        crowd.iter().try_for_each(|remote| remote.introduce(crowd))?;
        crowd.iter().try_for_each(Remote::roam)?;
        thread::sleep(SETTLING);
        return Ok(());
    }
    for other in &remotes[2..] {
        let (other, there) = (other.clone(), remotes[THERE].clone());
        thread::spawn(move || match circumstance {
            Circumstance::Newcomers => other.join(dossier, &there),
            _ => other.sync(dossier, &there),
        });
    }
    thread::sleep(HEAD_START);
    Ok(())
}

fn report(history: &History, link: Route, trials: &[Trial]) -> Result<()> {
    let median = |circumstance, figure: fn(&Trial) -> f64| {
        let alike = trials.iter().filter(|it| it.circumstance == circumstance);
        (circumstance, Spread::of(alike.map(figure)).map(|spread| spread.p50))
    };
    let medians =
        |figure| BTreeMap::from_iter(trials.iter().map(|it| median(it.circumstance, figure)));
    let time = Spread::of(trials.iter().map(|trial| milliseconds(trial.time)));
    report! {
        "bench": "mixture",
        "seed": history.seed,
        "history": history.history,
        "link": link,
        "trials": trials.len(),
        "late": trials.iter().filter(|trial| trial.is_late()).count(),
        "median_kb": medians(|trial| (trial.bytes / 1000) as f64),
        "median_floor_ms": medians(|trial| milliseconds(trial.floor)),
        "median_ms": medians(|trial| milliseconds(trial.time)),
        "p50_ms": time.map(|time| time.p50),
        "worst_ms": time.map(|time| time.worst),
        "p99_ms": time.map(|time| time.p99),
    }
}
