//! One absence, the timed start after it, and the checks of what the laptop then shows.

use std::{
    fs::{self, File},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::fs::{Advice, fadvise};
use tideline_core::{OpId, graph::Name};
use tideline_harness::remote::Remote;

use super::{
    dossiers::{Backlog, Volume},
    town::{Reach, Town},
};
use crate::{
    bench::{
        measure::memory,
        peers::{difference::names, shelf::processor_time},
    },
    run::parallel::in_parallel,
};

/// The laptop stays off for up to this much longer, at random, to fall out of step with timers.
const LINGERING: Duration = Duration::from_secs(1);

/// How one trial went. The times are from before the program is started, and `None` if it timed out.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    /// Until the right text of the dossier on screen had been read.
    pub on_screen: Option<Duration>,
    /// Until, besides, every dossier had all its operations.
    pub all: Option<Duration>,
    /// What had crossed the laptop's line by then, both ways, with the packets' headers.
    pub line_bytes: u64,
    /// The most memory that the laptop's peer had used.
    pub peak_bytes: u64,
    /// Its processor time.
    pub processor: Duration,
}

/// What the dossier on screen must come to show.
struct Screen {
    dossier: OpId,
    awaited: Vec<Name>,
    text: String,
}

pub fn play(
    town: &mut Town,
    backlog: Backlog,
    timeout: Duration,
    random: &mut impl Rng,
) -> Result<Outcome> {
    let before = backlog.write(&mut town.volumes, random)?;
    town.spread(&before)?;
    let world = &town.volumes[0].newsroom.world;
    let everything = world.graph().whole();
    let screen = Screen {
        dossier: town.volumes[0].id(),
        awaited: names(world.graph(), &everything, &before[0]),
        text: world.text(&everything),
    };
    let size = |volume: &Volume| (volume.id(), volume.newsroom.world.graph().end().0);
    let sizes = Vec::from_iter(town.volumes.iter().map(size));
    town.check_in()?;
    forget_cached(&town.laptop.home)?;
    thread::sleep(LINGERING.mul_f64(random.random()));

    let start = Instant::now();
    let deadline = start + timeout;
    town.laptop.start(&town.sandbox)?;
    // The list is watched only once the text has been read, so that watching cannot delay that.
    let (on_screen, behind) = town.laptop.ask(|remote| {
        Ok((screen.read(remote, deadline)?, remote.awaits_sizes(&sizes, deadline)?))
    })?;
    let all = (on_screen.is_some() && behind == 0).then(|| start.elapsed());
    let (process_id, line_bytes) = (town.laptop.process()?.id(), town.line_bytes()?.iter().sum());
    let outcome = Outcome {
        on_screen: on_screen.map(|read| read - start),
        all,
        line_bytes,
        peak_bytes: memory(process_id)?.peak_bytes,
        processor: processor_time(process_id)?,
    };
    if all.is_none() {
        eprintln!("no finish, and {behind} dossiers behind: {}", town.laptop.last_words());
        return Ok(outcome);
    }
    check_line(town, start)?;
    town.laptop.ask(|remote| in_parallel(&town.volumes, |volume| check_digest(volume, remote)))?;
    town.laptop.stop()?;
    Ok(outcome)
}

impl Screen {
    /// Opens the dossier, as the editor does, and returns when its text had been read, unless that
    /// was too late. It fails if the text is wrong.
    fn read(&self, remote: &Remote, deadline: Instant) -> Result<Option<Instant>> {
        remote.focus(self.dossier)?;
        let patience = deadline.saturating_duration_since(Instant::now());
        if !remote.awaits(self.dossier, &self.awaited, patience)? {
            return Ok(None);
        }
        let (text, read) = (remote.text(self.dossier)?, Instant::now());
        ensure!(text == self.text, "the dossier on screen shows a wrong text");
        Ok(Some(read))
    }
}

/// Fails if the laptop heard anything that did not come down its line, or sooner than that allows.
fn check_line(town: &Town, start: Instant) -> Result<()> {
    let contacts = town.laptop.ask(Remote::contacts)?.peers;
    let heard: u64 = contacts.values().map(|peer| peer.received_bytes).sum();
    let [down, _] = town.line_bytes()?;
    ensure!(0 < heard && heard <= down, "it heard {heard} bytes, and its line brought {down}");
    let most = town.link.down_kbit.saturating_mul(start.elapsed().as_millis() as u64) / 8;
    ensure!(down <= most, "the line brought {down} bytes, where it has room for {most}");
    let is_relayed = contacts.values().all(|peer| !peer.direct);
    ensure!(town.reach == Reach::Dialled || is_relayed, "it found a way round the hub");
    Ok(())
}

fn check_digest(volume: &Volume, remote: &Remote) -> Result<()> {
    let shown = remote.holdings(volume.id(), true)?.digest.context("a dossier has no digest")?;
    let expected = volume.newsroom.world.dossier().now().digest().to_string();
    ensure!(shown == expected, "{} shows {shown}, not {expected}", volume.id());
    Ok(())
}

/// Drops the files below a folder from the operating system's cache, as a night switched off does.
fn forget_cached(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| forget_cached(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_all()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
