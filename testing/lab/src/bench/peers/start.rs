//! From starting the program to reading the text, and what an open dossier then costs.

use std::time::Instant;

use anyhow::{Result, ensure};
use tideline_core::graph::Cut;
use tideline_harness::{Memory, size_of_files};

use super::laptops::{HERE, Laptops, Route, THERE};
use crate::bench::{
    measure::{Spread, megabytes, memory, milliseconds},
    newsroom::History,
    report::report,
};

/// The history, and how often to start.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// How many times, after a first that has no caches. The operating system's file cache stays warm.
    #[arg(long, default_value_t = 10)]
    trials: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let mut pair = Laptops::new(newsroom.laptops, Route::Loopback, 0)?;
    let (world, owner) = (&mut newsroom.world, newsroom.laptops[HERE]);
    world.write_home(owner, &Cut::default(), &pair.home(HERE))?;
    let expected = world.text(world.view(owner));

    // The first start has only the log, and leaves the caches that a used home has.
    let log_bytes = size_of_files(&pair.home(HERE));
    let (mut times, mut memories) = (Vec::new(), Vec::new());
    for _ in 0..=arguments.trials {
        let start = Instant::now();
        pair.start(HERE)?;
        let text = pair.remote(HERE)?.text(world.dossier().id())?;
        times.push(milliseconds(start.elapsed()));
        ensure!(text == expected, "the peer shows another text");
        pair.remote(HERE)?.open(world.dossier().id())?;
        memories.push(memory(pair.process(HERE)?.id())?);
        pair.shut_down()?;
    }
    let most = |bytes: fn(&Memory) -> u64| memories[1..].iter().map(bytes).max().map(megabytes);
    pair.start(THERE)?;
    report! {
        "bench": "start",
        "seed": arguments.history.seed,
        "operations": world.graph().end().0,
        "empty_peer_mb": megabytes(memory(pair.process(THERE)?.id())?.resident_bytes),
        "resident_mb": most(|it| it.resident_bytes),
        "peak_mb": most(|it| it.peak_bytes),
        "log_mb": megabytes(log_bytes),
        "disk_mb": megabytes(size_of_files(&pair.home(HERE))),
        "without_caches_ms": times[0],
        "ms": Spread::of(times[1..].iter().copied()),
    }
}
