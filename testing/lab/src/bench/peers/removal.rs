//! What an attacker's junk still costs after their removal and a kill, beside the same dossier in peace.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tideline_attacks::junk::Junk;
use tideline_core::{Dossier, Role, Signer, graph::Cut};
use tideline_harness::{remote::typing, size_of_files};

use super::laptops::{HERE, Laptops, Route, THERE};
use crate::{
    bench::{
        measure::{Spread, megabytes, memory, milliseconds},
        newsroom::{History, Newsroom},
        report::report,
    },
    world::{self, Bulk},
};

/// The history, and the junk.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// How much junk both peers have accepted, in MiB of an editor's quota
    #[arg(long, default_value_t = 48)]
    junk_mib: usize,
    /// How long after the removal both peers are killed. One is typed at until then.
    #[arg(long, default_value_t = 5.0)]
    kill_after_s: f64,
    /// How many operations each catch-up brings
    #[arg(long, default_value_t = 20_000)]
    different: usize,
    /// How many restarts and catch-ups follow
    #[arg(long, default_value_t = 7)]
    trials: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let attacker = world::secret(arguments.history.seed, "attacker");
    let (founder, key) = (newsroom.authors[0], newsroom.world.enrol(attacker));
    newsroom.world.grant(founder, key, Role::Editor)?;
    let everything = newsroom.world.graph().whole();
    newsroom.world.deliver(&everything, &[&newsroom.authors[..], &newsroom.laptops].concat());

    let attacker = Signer::from_seed(attacker);
    let peace = measure(arguments, newsroom.clone(), &attacker, None)?;
    let mut worst: f64 = 0.0;
    for junk in Junk::ALL {
        let costs = measure(arguments, newsroom.clone(), &attacker, Some(junk))?;
        worst = costs.iter().zip(peace).map(|(cost, peace)| cost / peace).fold(worst, f64::max);
    }
    report! { "bench": "removal", "seed": arguments.history.seed, "worst_ratio": worst }
}

/// Returns the medians of loading, memory, a catch-up's time and its bytes.
fn measure(
    arguments: &Arguments,
    mut newsroom: Newsroom,
    attacker: &Signer,
    junk: Option<Junk>,
) -> Result<[f64; 4]> {
    let (id, world) = (newsroom.world.dossier().id(), &mut newsroom.world);
    let mut pair = Laptops::new(newsroom.laptops, Route::Loopback, 0)?;
    for side in [HERE, THERE] {
        world.write_home(newsroom.laptops[side], &Cut::default(), &pair.home(side))?;
    }
    // Opening and closing leaves the snapshot that a real home would have.
    pair.start_both()?;
    pair.remotes()?.iter().try_for_each(|remote| remote.text(id).map(drop))?;
    pair.shut_down()?;
    pair.start_both()?;
    if let Some(junk) = junk {
        let packs = junk_packs(world.dossier().clone(), attacker, junk, arguments.junk_mib << 20)?;
        pair.remotes()?.iter().try_for_each(|remote| remote.import(id, &packs))?;
    }

    // The founder has seen none of the junk, so an ordinary removal excludes all of it.
    let mut have = world.graph().whole();
    world.revoke(newsroom.authors[0], attacker.key())?;
    let removal = world.packs(&have, &world.graph().whole())?;
    pair.remotes()?.iter().try_for_each(|remote| remote.import(id, &removal))?;
    let (began, mut saves) = (Instant::now(), Vec::new());
    while began.elapsed().as_secs_f64() < arguments.kill_after_s {
        let start = Instant::now();
        pair.remote(HERE)?.sign(id, "edit", &typing(None, "x"))?;
        saves.push(milliseconds(start.elapsed()));
        std::thread::sleep(Duration::from_millis(10));
    }
    pair.kill();

    let mut samples = [const { Vec::new() }; 4];
    for trial in 0..arguments.trials {
        let start = Instant::now();
        pair.start(HERE)?;
        pair.remote(HERE)?.text(id)?;
        let loading = milliseconds(start.elapsed());
        let resident = megabytes(memory(pair.process(HERE)?.id())?.peak_bytes);

        have = world.graph().whole();
        let bulk = Bulk { ops: arguments.different, seed: trial as u64, ..newsroom.typing };
        world.bulk(&newsroom.authors, &bulk)?;
        pair.start(THERE)?;
        let [here, there] = pair.remotes()?;
        there.import(id, &world.packs(&have, &world.graph().whole())?)?;
        let start = Instant::now();
        here.sync(id, &there)?;
        let catching_up = milliseconds(start.elapsed());
        let costs = [loading, resident, catching_up, pair.sent_bytes()? as f64];
        samples.iter_mut().zip(costs).for_each(|(samples, cost)| samples.push(cost));
        ensure!(here.text(id)? == there.text(id)?, "the peers show different texts");
        pair.kill();
    }
    pair.start(HERE)?;
    let status: Value = pair.api(HERE)?.get(&format!("/dossiers/{id}/status?digest=false"))?;
    let first_load_ms = samples[0].first().copied();
    let [load, peak, time, bytes] = samples.map(|mut samples| {
        samples.sort_by(f64::total_cmp);
        samples[samples.len() / 2]
    });
    crate::output::print_line(&json!({
        "junk": junk.map(|junk| format!("{junk:?}")),
        "set_aside": status["set_aside"],
        "saves_meanwhile_ms": Spread::of(saves),
        "disk_mb": megabytes(size_of_files(&pair.home(HERE))),
        "first_load_ms": first_load_ms,
        "load_ms": load,
        "peak_mb": peak,
        "catch_up_ms": time,
        "catch_up_bytes": bytes,
    }))?;
    Ok([load, peak, time, bytes])
}

fn junk_packs(mut copy: Dossier, by: &Signer, junk: Junk, bytes: usize) -> Result<Vec<Vec<u8>>> {
    let mut have = copy.graph().whole();
    junk.write(&mut copy, by, bytes)?;
    Ok(copy.graph().packs(&mut have, &copy.graph().whole())?)
}
