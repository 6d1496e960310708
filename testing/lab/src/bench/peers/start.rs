//! From starting the program to reading the text, and what an open dossier then costs.

use std::time::Instant;

use anyhow::{Result, ensure};
use tideline_core::graph::Cut;
use tideline_harness::size_of_files;

use super::laptops::{HERE, Laptops, Route};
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
    /// How many times. The operating system's file cache stays warm.
    #[arg(long, default_value_t = 10)]
    trials: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let mut pair = Laptops::new(newsroom.laptops, Route::Loopback, 0)?;
    let (world, owner) = (&mut newsroom.world, newsroom.laptops[HERE]);
    world.write_home(owner, &Cut::default(), &pair.home(HERE))?;
    let expected = world.text(world.view(owner));

    let mut times = Vec::new();
    let mut resident_bytes = 0;
    let mut peak_bytes = 0;
    let mut disk_bytes = 0;
    for _ in 0..arguments.trials {
        let start = Instant::now();
        pair.start(HERE)?;
        let text = pair.remote(HERE)?.text(world.dossier().id())?;
        times.push(milliseconds(start.elapsed()));
        ensure!(text == expected, "the peer shows another text");
        let memory = memory(pair.process(HERE)?.id())?;
        resident_bytes = resident_bytes.max(memory.resident_bytes);
        peak_bytes = peak_bytes.max(memory.peak_bytes);
        disk_bytes = disk_bytes.max(size_of_files(&pair.home(HERE)));
        pair.shut_down()?;
    }
    report! {
        "bench": "start",
        "seed": arguments.history.seed,
        "operations": world.graph().end().0,
        "resident_mb": megabytes(resident_bytes),
        "peak_mb": megabytes(peak_bytes),
        "disk_mb": megabytes(disk_bytes),
        "ms": Spread::of(times),
    }
}
