//! One editor attacks every one of a group of connected peers at once, and is then removed.
//!
//! The attacks that write heavily are made with the real program: a copy of the attacker's home for
//! each target, each with different work in it.

use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use tideline_core::{
    Key, Op, OpId, Role,
    graph::{Cut, Name},
};
use tideline_harness::{
    remote::{Remote, typing},
    size_of_files,
};

use super::laptops::{HERE, Laptops, Route, THERE};
use crate::{
    attack::{Attack, Base},
    bench::{
        measure::{Spread, joined, megabytes, memory, milliseconds, rounded},
        newsroom::{Filling, History},
        report::report,
    },
    world,
};

const PATIENCE: Duration = Duration::from_secs(120);
const KEYSTROKE_PAUSE: Duration = Duration::from_millis(50);
/// How long the peers are given to choose partners, and later to do their chores.
const SETTLING: Duration = Duration::from_secs(4);
const RESTARTS: usize = 5;
/// More than the typist and the write-ahead log add to a disk.
const PEACEFUL_GROWTH_MIB: f64 = 8.0;

/// Who is attacked, and how.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// How many honest peers are online
    #[arg(long, default_value_t = 8)]
    peers: usize,
    /// What the attacker does
    #[arg(long, value_enum)]
    attack: Kind,
    /// For how long
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    // Includes the cost of excluding the attacker's work. Off because a plain removal keeps what
    // was seen. Turn it on after changing exclusion. The gain was not measured. It has no journal
    // entry; the nearest is journal/setting-aside.md.
    /// Remove the attacker with `--since`, so that what they wrote is excluded
    #[arg(long)]
    since: bool,
}

#[derive(Clone, Copy, Debug, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Kind {
    /// Nothing, for comparison
    None,
    /// A different 20 MB of text for each peer
    Pastes,
    /// A different million keystrokes for each peer
    Keystrokes,
    /// Forks of one keystroke
    SmallForks,
    /// Forks of twenty long pastes
    LargeForks,
    /// Signed operations whose parents do not exist
    Orphans,
    /// Edits in another's name
    Forge,
    /// Requests for everything
    Demand,
    /// Frames that unpack to a great deal
    Bombs,
}

/// What a dossier costs a peer that starts and catches up: the medians of several tries.
#[derive(Clone, Copy, Serialize)]
struct Costs {
    load_ms: f64,
    memory_mb: f64,
    catch_up_ms: f64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let &Arguments { peers, attack, .. } = arguments;
    let mut newsroom = arguments.history.newsroom()?;
    let honest = newsroom.authors.get(..peers).context("there are not so many authors")?.to_vec();
    ensure!(peers >= 2, "a siege needs two peers");
    let secret = world::secret(arguments.history.seed, "attacker");
    let attacker = newsroom.world.enrol(secret);
    newsroom.world.grant(honest[HERE], attacker, Role::Editor)?;
    newsroom.world.pool(&[honest[HERE], attacker]);
    newsroom.write(&[attacker], world::Bulk { ops: 1, ..newsroom.typing })?;
    let first_edit = newsroom.world.graph().id(Op(newsroom.world.graph().end().0 - 1));
    newsroom.share();
    let id = newsroom.world.dossier().id();

    let filling = match attack {
        Kind::Pastes => Some(Filling::Pastes),
        Kind::Keystrokes => Some(Filling::Keystrokes),
        _ => None,
    };
    let copies = if filling.is_some() { peers } else { 0 };
    let keys = [honest.clone(), vec![attacker; copies]].concat();
    let mut laptops = Laptops::new(keys, Route::Office, arguments.history.seed)?;
    for (side, &key) in honest.iter().enumerate() {
        newsroom.world.write_home(key, &Cut::default(), &laptops.home(side))?;
    }
    for (copy, filling) in (peers..peers + copies).zip(filling.into_iter().cycle()) {
        let mut own = newsroom.clone();
        own.reseed(copy as u64);
        own.write_heavily(attacker, filling)?;
        own.world.write_home(attacker, &Cut::default(), &laptops.home(copy))?;
    }
    let in_peace = measure_costs(&mut laptops, id)?;

    for side in 0..peers + copies {
        laptops.start(side)?;
        laptops.remote(side)?.open(id)?;
    }
    let remotes = laptops.roam(peers)?;
    thread::sleep(SETTLING);
    let disks = || (0..peers).map(|side| size_of_files(&laptops.home(side)));
    let disks_before = Vec::from_iter(disks());
    let hostile = attack.hostile_client(honest[HERE]);
    let siege =
        hostile.map(|it| laptops.besiege(peers, &newsroom.world, secret, it)).transpose()?;
    for (copy, target) in (peers..peers + copies).zip(remotes.clone()) {
        let copy = laptops.remote(copy)?;
        // Most of these syncs fail, as they should, and the rest end with their process.
        thread::spawn(move || copy.sync(id, &target));
    }
    let span = Duration::from_secs(arguments.seconds);
    let (saves, arrivals) = type_for(span, id, &remotes[HERE], &remotes[peers - 1])?;
    let growth_mib = || {
        let growths = disks().zip(&disks_before).map(|(now, &before)| now.saturating_sub(before));
        rounded(growths.max().unwrap_or(0) as f64 / f64::from(1 << 20))
    };
    let growth_under_attack = growth_mib();
    let tally = siege.map(|siege| siege.tally());
    ensure!(
        filling.is_none() || growth_under_attack > PEACEFUL_GROWTH_MIB,
        "no peer took the attacker's work"
    );
    ensure!(tally.is_none_or(|it| it.delivered_items > 0), "the attack reached nobody: {tally:?}");

    let since = arguments.since.then(|| first_edit.to_string());
    let revoked = Instant::now();
    let request = json!({"who": attacker.to_string(), "since": since});
    let removal = remotes[HERE].sign(id, "revoke", &request)?;
    let applied = await_agreement(id, removal, &remotes)? - revoked;
    let agreed = revoked.elapsed();
    thread::sleep(SETTLING);
    let growth_after_removal = growth_mib();
    laptops.shut_down()?;
    let after = measure_costs(&mut laptops, id)?;
    report! {
        "bench": "siege",
        "attack": attack,
        "peers": peers,
        "since": arguments.since,
        "tally": tally.map(|it| format!("{it:?}")),
        "applied_after_removal_ms": milliseconds(applied),
        "agreed_after_removal_ms": milliseconds(agreed),
        "in_peace": in_peace,
        "load_ratio": rounded(after.load_ms / in_peace.load_ms),
        "memory_ratio": rounded(after.memory_mb / in_peace.memory_mb),
        "catch_up_ratio": rounded(after.catch_up_ms / in_peace.catch_up_ms),
        "save_ms": Spread::of(saves),
        "arrival_ms": Spread::of(arrivals),
        "disk_growth_under_attack_mib": growth_under_attack,
        "disk_growth_after_removal_mib": growth_after_removal,
    }
}

impl Kind {
    fn hostile_client(self, victim: Key) -> Option<Attack> {
        Some(match self {
            Self::None | Self::Pastes | Self::Keystrokes => return None,
            Self::SmallForks => Attack::Fork { depth: 1, chars: 1, base: Base::Present },
            Self::LargeForks => Attack::Fork { depth: 20, chars: 1000, base: Base::Present },
            Self::Orphans => Attack::Orphans { chain: 4, parents: 2 },
            Self::Forge => Attack::Forge { claim: victim },
            Self::Demand => Attack::Demand,
            Self::Bombs => Attack::Bombs,
        })
    }
}

/// Has one person type, and returns the milliseconds that each keystroke took to be saved, and then
/// to reach the reader.
fn type_for(
    span: Duration,
    id: OpId,
    typist: &Remote,
    reader: &Remote,
) -> Result<(Vec<f64>, Vec<f64>)> {
    let (saved, to_await) = mpsc::channel();
    thread::scope(|scope| {
        let arrivals = scope.spawn(move || {
            let time_arrival = |(name, saved_at): (_, Instant)| {
                ensure!(reader.awaits(id, &[name], PATIENCE)?, "an honest edit never arrived");
                Ok(milliseconds(saved_at.elapsed()))
            };
            to_await.into_iter().map(time_arrival).collect()
        });
        let (began, mut saves) = (Instant::now(), Vec::new());
        while began.elapsed() < span {
            let pressed = Instant::now();
            let name = typist.sign(id, "edit", &typing(None, "k"))?;
            saves.push(milliseconds(pressed.elapsed()));
            saved.send((name, Instant::now()))?;
            thread::sleep(KEYSTROKE_PAUSE.saturating_sub(pressed.elapsed()));
        }
        drop(saved);
        Ok((saves, joined(arrivals.join())?))
    })
}

/// Returns once the peers' digests are seen to match. It says when they had all applied the removal,
/// which is seconds earlier, since a digest of so much text takes that long.
fn await_agreement(id: OpId, removal: Name, remotes: &[Remote]) -> Result<Instant> {
    for remote in remotes {
        ensure!(remote.awaits(id, &[removal], PATIENCE)?, "the honest peers never agreed");
    }
    let applied_at = Instant::now();
    let digests = remotes.iter().map(|remote| Ok(remote.holdings(id, true)?.digest));
    let digests = digests.collect::<Result<Vec<_>>>()?;
    ensure!(digests.iter().all(|digest| *digest == digests[0]), "they show {digests:?}");
    Ok(applied_at)
}

/// Restarts two peers several times. Each time, one has a little to catch up on.
fn measure_costs(laptops: &mut Laptops, id: OpId) -> Result<Costs> {
    let mut tries = Vec::new();
    for _ in 0..RESTARTS {
        laptops.start(HERE)?;
        let writer = laptops.remote(HERE)?;
        (0..20).try_for_each(|_| writer.sign(id, "edit", &typing(None, "k")).map(drop))?;
        let started = Instant::now();
        laptops.start(THERE)?;
        let returner = laptops.remote(THERE)?;
        returner.open(id)?;
        let load_ms = milliseconds(started.elapsed());
        let dialled = Instant::now();
        returner.sync(id, &writer)?;
        let catch_up_ms = milliseconds(dialled.elapsed());
        let memory_mb = megabytes(memory(laptops.process(THERE)?.id())?.resident_bytes);
        tries.push(Costs { load_ms, memory_mb, catch_up_ms });
        laptops.shut_down()?;
    }
    let median = |figure: fn(&Costs) -> f64| {
        Spread::of(tries.iter().map(figure)).map(|it| it.p50).context("there were no tries")
    };
    Ok(Costs {
        load_ms: median(|it| it.load_ms)?,
        memory_mb: median(|it| it.memory_mb)?,
        catch_up_ms: median(|it| it.catch_up_ms)?,
    })
}
