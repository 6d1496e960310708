//! Two people who share many dossiers: doing nothing, and catching up on all of them.

use std::{
    fs,
    path::PathBuf,
    sync::{Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tideline_core::{Digest, OpId, graph::Cut};

use super::{
    difference::{Divergence, Shape},
    laptops::{HERE, Laptops, Route, THERE, on_both},
};
use crate::bench::{
    measure::{joined, megabytes, memory, milliseconds, rounded},
    newsroom::History,
    report::report,
};

/// While the homes are prepared, a peer has at most this much open at once.
const OPEN_OPERATIONS: usize = 2_000_000;
const OPEN_DOSSIERS: usize = 100;

/// The dossiers that the two share.
#[derive(Debug, clap::Args)]
pub(super) struct Shelf {
    #[command(flatten)]
    history: History,
    /// How many there are, each with a history of that size
    #[arg(long, default_value_t = 22, value_parser = clap::value_parser!(u64).range(1..))]
    dossiers: u64,
}

/// The dossiers, and how long to watch.
#[derive(Debug, clap::Args)]
pub struct IdleArguments {
    #[command(flatten)]
    shelf: Shelf,
    /// How long the peers are left alone after they have met, before they are watched
    #[arg(long, default_value_t = 135)]
    settle_s: u64,
    /// How long they are watched
    #[arg(long, default_value_t = 30)]
    watch_s: u64,
}

/// The dossiers, and how far behind the laptop is.
#[derive(Debug, clap::Args)]
pub struct LaptopArguments {
    #[command(flatten)]
    shelf: Shelf,
    /// The operations that it lacks in each, a revocation among them
    #[arg(long, default_value_t = 20_000)]
    behind: usize,
    /// Its link
    #[arg(long, value_enum, default_value_t = Route::Office)]
    link: Route,
    /// When to give up, and say how many dossiers are still behind
    #[arg(long, default_value_t = 300)]
    timeout_s: u64,
}

/// One dossier, as the colleague holds it.
pub(super) struct Volume {
    pub id: OpId,
    operations: u32,
    digest: Digest,
}

impl Shelf {
    /// Writes both homes and starts both peers.
    pub fn fill(
        &self,
        route: Route,
        divergence: Option<Divergence>,
    ) -> Result<(Laptops, Vec<Volume>)> {
        let mut pair = Laptops::new(self.history.laptops(), route, self.history.seed)?;
        let (homes, mut volumes) = (Mutex::new([HERE, THERE].map(|it| pair.home(it))), Vec::new());
        let cores = thread::available_parallelism()?.get();
        for numbers in Vec::from_iter(0..self.dossiers).chunks(cores) {
            volumes.extend(thread::scope(|scope| {
                let homes = &homes;
                let write = |&number| scope.spawn(move || self.write(number, divergence, homes));
                let writers = Vec::from_iter(numbers.iter().map(write));
                writers.into_iter().map(|it| joined(it.join())).collect::<Result<Vec<_>>>()
            })?);
        }
        // A home that was really used has whatever caches a peer leaves when it closes a dossier.
        for batch in
            volumes.chunks((OPEN_OPERATIONS / self.history.history.max(1)).clamp(1, OPEN_DOSSIERS))
        {
            pair.start_both()?;
            on_both(|side| batch.iter().try_for_each(|volume| pair.remote(side)?.open(volume.id)))?;
            pair.shut_down()?;
        }
        pair.start_both()?;
        Ok((pair, volumes))
    }

    /// Makes one dossier, and adds it to both homes.
    fn write(
        &self,
        number: u64,
        divergence: Option<Divergence>,
        homes: &Mutex<[PathBuf; 2]>,
    ) -> Result<Volume> {
        let mut newsroom = self.history.nth_newsroom(number)?;
        if let Some(divergence) = divergence {
            let mut random = ChaCha8Rng::seed_from_u64(self.history.seed.wrapping_add(number));
            let difference = divergence.write(&mut newsroom, &mut random)?;
            newsroom.world.deliver(&difference.views[THERE], &[newsroom.laptops[THERE]]);
        }
        let (world, homes) =
            (&mut newsroom.world, homes.lock().unwrap_or_else(PoisonError::into_inner));
        for side in [HERE, THERE] {
            world.write_home(newsroom.laptops[side], &Cut::default(), &homes[side])?;
        }
        let (id, digest) = (world.dossier().id(), world.dossier().now().digest());
        Ok(Volume { id, operations: world.graph().end().0, digest })
    }
}

pub fn idle(arguments: &IdleArguments) -> Result<()> {
    let (pair, volumes) = arguments.shelf.fill(Route::Loopback, None)?;
    let process_id = pair.process(HERE)?.id();
    let just_started = memory(process_id)?;
    let remotes = pair.remotes()?;
    on_both(|side| remotes[side].introduce(&remotes).and_then(|()| remotes[side].roam()))?;
    remotes[HERE].sync(volumes[0].id, &remotes[THERE])?;
    thread::sleep(Duration::from_secs(arguments.settle_s));

    let (start, used_before) = (Instant::now(), processor_time(process_id)?);
    thread::sleep(Duration::from_secs(arguments.watch_s));
    let share = (processor_time(process_id)? - used_before).div_duration_f64(start.elapsed());
    let settled = memory(process_id)?;
    volumes.iter().try_for_each(|volume| pair.check(HERE, volume.id, volume.digest))?;
    report! {
        "bench": "idle",
        "seed": arguments.shelf.history.seed,
        "dossiers": volumes.len(),
        "just_started_mb": megabytes(just_started.resident_bytes),
        "peak_mb": megabytes(settled.peak_bytes),
        "core_percent": rounded(share * 100.0),
        "resident_mb": megabytes(settled.resident_bytes),
    }
}

/// The first dossier is open on the laptop. The colleague has none open.
pub fn laptop(arguments: &LaptopArguments) -> Result<()> {
    let divergence = Divergence { different: arguments.behind, shape: Shape::Spread, split: 0.0 };
    let (mut pair, volumes) = arguments.shelf.fill(arguments.link, Some(divergence))?;
    let ([here, there], first) = (pair.remotes()?, volumes[0].id);
    here.open(first)?;

    let start = Instant::now();
    let syncing = thread::spawn(move || here.sync(first, &there));
    let await_all = |volumes: &[Volume]| {
        let sizes = Vec::from_iter(volumes.iter().map(|volume| (volume.id, volume.operations)));
        let deadline = start + Duration::from_secs(arguments.timeout_s);
        let behind = pair.remote(HERE)?.awaits_sizes(&sizes, deadline)?;
        ensure!(behind == 0, "{behind} dossiers had not caught up in {} s", arguments.timeout_s);
        Ok(start.elapsed())
    };
    let (open_one, all) = (await_all(&volumes[..1])?, await_all(&volumes)?);
    joined(syncing.join())?;
    let peak_bytes = memory(pair.process(HERE)?.id())?.peak_bytes;
    volumes.iter().try_for_each(|volume| pair.check(HERE, volume.id, volume.digest))?;
    pair.shut_down()?;
    report! {
        "bench": "laptop",
        "seed": arguments.shelf.history.seed,
        "dossiers": volumes.len(),
        "behind": arguments.behind,
        "link": arguments.link,
        "peak_mb": megabytes(peak_bytes),
        "open_one_ms": milliseconds(open_one),
        "all_ms": milliseconds(all),
    }
}

/// What a process has used, in user space and in the kernel.
pub fn processor_time(process_id: u32) -> Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{process_id}/stat"))?;
    let (_, after_name) = stat.rsplit_once(')').context("cannot read a process's statistics")?;
    let user_and_system = after_name.split_whitespace().skip(11).take(2);
    let ticks = user_and_system.map(str::parse::<u32>).sum::<Result<u32, _>>()?;
    Ok(Duration::from_secs(ticks.into()) / rustix::param::clock_ticks_per_second() as u32)
}
