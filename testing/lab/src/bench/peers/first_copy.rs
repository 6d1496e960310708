//! A new member joins with a ticket, and fetches and verifies the whole history.

use std::time::Duration;

use anyhow::Result;
use tideline_core::graph::Cut;

use super::laptops::{HERE, Laptops, Route, THERE};
use crate::bench::{
    measure::{Spread, megabytes, memory, milliseconds, timed},
    newsroom::History,
    report::report,
};

/// The history and the circumstances.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// The link of the laptop that joins
    #[arg(long, value_enum, default_value_t = Route::Loopback)]
    link: Route,
    /// How many times
    #[arg(long, default_value_t = 3)]
    trials: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let (world, laptops) = (&mut newsroom.world, newsroom.laptops);
    let dossier = world.dossier().id();
    let expected = world.dossier().now().digest();
    world.set_view(laptops[HERE], Cut::default());
    let (mut times, mut sent_bytes, mut peak_bytes) = (Vec::new(), 0, 0);
    for trial in 0..arguments.trials {
        let mut pair = Laptops::new(laptops, arguments.link, arguments.history.seed ^ trial)?;
        for side in [HERE, THERE] {
            world.write_home(laptops[side], &Cut::default(), &pair.home(side))?;
        }
        pair.start_both()?;
        pair.check(THERE, dossier, expected)?;
        let [here, there] = pair.remotes()?;

        let mut time = Duration::ZERO;
        timed(&mut time, || here.join(dossier, &there))?;
        peak_bytes = peak_bytes.max(memory(pair.process(HERE)?.id())?.peak_bytes);
        sent_bytes = sent_bytes.max(pair.sent_bytes()?);
        pair.check(HERE, dossier, expected)?;
        times.push(milliseconds(time));
    }
    report! {
        "bench": "first-copy",
        "seed": arguments.history.seed,
        "operations": world.graph().end().0,
        "link": arguments.link,
        "sent_mb": megabytes(sent_bytes),
        "peak_mb": megabytes(peak_bytes),
        "ms": Spread::of(times),
    }
}
