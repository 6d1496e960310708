//! A laptop fetches a large exhibit from a colleague, who goes on typing.

use std::{
    fs::File,
    io::{self, Read},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{OpId, graph::Cut};
use tideline_harness::{
    Memory, process,
    remote::{Remote, typing},
};

use super::laptops::{HERE, Laptops, Route, THERE};
use crate::bench::{
    measure::{Spread, joined, megabytes, memory, milliseconds, rounded},
    newsroom::History,
    report::report,
};

const PATIENCE: Duration = Duration::from_secs(60);
const KEYSTROKE_PAUSE: Duration = Duration::from_millis(150);
/// How many keystrokes are timed before the transfer, for comparison.
const QUIET_KEYSTROKES: usize = 20;

/// How large the exhibit is, and the link of the laptop that fetches it.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// The size of the file
    #[arg(long, default_value_t = 1000)]
    megabytes: u64,
    /// The laptop's link
    #[arg(long, value_enum, default_value_t = Route::Office)]
    link: Route,
}

/// Bytes that do not compress, without end.
struct Noise(ChaCha8Rng);

impl Read for Noise {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.fill_bytes(buffer);
        Ok(buffer.len())
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let keys = [newsroom.laptops[HERE], newsroom.laptops[THERE]];
    let id = newsroom.world.dossier().id();
    let mut laptops = Laptops::new(keys, arguments.link, arguments.history.seed)?;
    for (side, key) in keys.into_iter().enumerate() {
        newsroom.world.write_home(key, &Cut::default(), &laptops.home(side))?;
    }
    laptops.start_both()?;
    let [reader, typist] = laptops.remotes()?;
    reader.sync(id, &typist)?;
    let quiet = (0..QUIET_KEYSTROKES).map(|_| time_keystroke(id, &typist, &reader));
    let quiet = Spread::of(quiet.collect::<Result<Vec<_>>>()?);

    let [original, copy] = [THERE, HERE].map(|side| laptops.home(side).with_extension("film"));
    let size_bytes = arguments.megabytes * 1_000_000;
    let noise = Noise(ChaCha8Rng::seed_from_u64(arguments.history.seed));
    io::copy(&mut noise.take(size_bytes), &mut File::create(&original)?)?;
    let processes = [laptops.process(HERE)?.id(), laptops.process(THERE)?.id()];
    let before = processes.map(|process| {
        Memory::forget_peak(process)?;
        memory(process)
    });
    let command = |side, verb: &str, words: [&std::ffi::OsStr; 2]| -> Result<Duration> {
        let (began, mut command) =
            (Instant::now(), std::process::Command::new(process::program()?));
        command.arg("--home").arg(laptops.home(side)).args([verb, &id.to_string()]).args(words);
        let output = command.output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(began.elapsed())
    };
    let attaching = command(THERE, "attach", [original.as_os_str(), "--name=film".as_ref()])?;
    reader.sync(id, &typist)?;

    let (fetching, busy) = thread::scope(|scope| -> Result<_> {
        let fetching = scope.spawn(|| command(HERE, "fetch", ["film".as_ref(), copy.as_os_str()]));
        let mut delays = Vec::new();
        while !fetching.is_finished() {
            delays.push(time_keystroke(id, &typist, &reader)?);
        }
        Ok((joined(fetching.join())?, Spread::of(delays)))
    })?;
    let hash = |path| {
        Ok::<_, io::Error>(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
    };
    ensure!(hash(&original)? == hash(&copy)?, "the copy differs from the original");
    let mut growth_bytes = 0;
    for (process, before) in processes.into_iter().zip(before) {
        let growth = memory(process)?.peak_bytes.saturating_sub(before?.resident_bytes);
        growth_bytes = growth.max(growth_bytes);
    }
    let kbit = size_bytes as f64 / 125.0 / fetching.as_secs_f64();
    report! {
        "bench": "exhibit",
        "link": arguments.link,
        "megabytes": arguments.megabytes,
        "attach_ms": milliseconds(attaching),
        "memory_growth_mb": megabytes(growth_bytes),
        "quiet_edit_ms": quiet,
        "busy_edit_ms": busy.context("no keystroke was timed")?,
        "share_of_link": arguments.link.link().map(|link| rounded(kbit / link.down_kbit as f64)),
        "ms": milliseconds(fetching),
    }
}

/// How many milliseconds pass from one of `typist`'s keystrokes until `reader` has stored it.
fn time_keystroke(dossier: OpId, typist: &Remote, reader: &Remote) -> Result<f64> {
    thread::sleep(KEYSTROKE_PAUSE);
    let began = Instant::now();
    let keystroke = typist.sign(dossier, "edit", &typing(None, "x"))?;
    ensure!(reader.awaits(dossier, &[keystroke], PATIENCE)?, "a keystroke never arrived");
    Ok(milliseconds(began.elapsed()))
}
