//! Taking in a whole history: from another peer, with a hash for each operation, or from disk.
//!
//! The lab holds the world, so the work is done by a second process, whose memory is all its own.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, OpId, graph::Cut};
use tideline_store::{Block, Home};

use super::{Stopwatch, report};
use crate::{
    bench::{
        measure::{megabytes, memory, milliseconds, on_cores, timed},
        newsroom::History,
    },
    output::print_line,
};

/// What the second process is to do.
#[derive(Debug, clap::Args)]
pub struct Replay {
    /// A home with one dossier
    home: PathBuf,
    // Times the engine without signatures. Off because a peer checks all that it is sent. Turn it
    // on to study loading. The gain was not measured. It has no journal entry; the nearest is
    // journal/opening.md.
    /// Believe the signatures, as loading does
    #[arg(long)]
    stored: bool,
}

#[derive(Serialize, Deserialize)]
struct Replayed {
    digest: String,
    verifying_ms: f64,
    reading_ms: f64,
    peak_mb: f64,
    ms: f64,
}

/// Measures the most fragmented history there can be, and then the one asked for.
pub fn run(history: &History, stored: bool) -> Result<()> {
    for run in [1, history.run] {
        let mut making = Duration::ZERO;
        let mut newsroom = timed(&mut making, || History { run, ..*history }.newsroom())?;
        let home = tempfile::tempdir()?;
        newsroom.world.write_home(newsroom.laptops[0], &Cut::default(), home.path())?;

        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "replay"]).arg(home.path()).args(stored.then_some("--stored"));
        let output = on_cores(0, 1, || Ok(command.stderr(Stdio::inherit()).output()?))?;
        let replayed: Replayed = serde_json::from_slice(&output.stdout).context("no replay")?;
        let expected = newsroom.world.dossier().now().digest();
        ensure!(replayed.digest == expected.to_string(), "the replica shows something else");
        report! {
            "bench": if stored { "load" } else { "apply" },
            "seed": history.seed,
            "operations": newsroom.world.graph().end().0,
            "run": run,
            "making_ms": milliseconds(making),
            "reading_ms": replayed.reading_ms,
            "verifying_ms": replayed.verifying_ms,
            "peak_mb": replayed.peak_mb,
            "ms": replayed.ms,
        }?;
    }
    Ok(())
}

/// The second process.
pub fn replay(arguments: &Replay) -> Result<()> {
    let home = Home::open(&arguments.home)?.lock(Duration::ZERO)?;
    let id = *home.dossiers()?.first().context("the home has no dossier")?;
    let mut replica = Stopwatch::new(Dossier::new(OpId(id)));
    let mut take = |block: Block| -> Result<_> {
        if !arguments.stored {
            return replica.receive(block, false);
        }
        let dossier = &mut replica.dossier;
        timed(&mut replica.applying, || Ok(dossier.stage_stored(block)?.commit()))
    };
    let start = Instant::now();
    let mut failure = None;
    home.log(&id)?.load(|_, block| failure = failure.take().or_else(|| take(block).err()))?;
    failure.map_or(Ok(()), Err)?;
    print_line(&Replayed {
        reading_ms: milliseconds(start.elapsed() - replica.applying - replica.verifying),
        peak_mb: megabytes(memory(std::process::id())?.peak_bytes),
        verifying_ms: milliseconds(replica.verifying),
        ms: milliseconds(replica.applying),
        digest: replica.dossier.now().digest().to_string(),
    })
}
