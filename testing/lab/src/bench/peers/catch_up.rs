//! The main job: a laptop that has been away dials a colleague, and both end up showing the same.
//!
//! Later versions are timed against this command, so what it measures must not change.

use std::{
    collections::BTreeMap,
    num::NonZero,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::json;
use tideline_core::{
    OpId, Role,
    graph::{Cut, Name},
};
use tideline_store::Seed;

use super::{
    difference::{Difference, Divergence},
    floor::{Payload, floor},
    laptops::{HERE, Laptops, Route, THERE, on_both},
    race::Race,
};
use crate::{
    attack::Siege,
    bench::{
        measure::{Spread, milliseconds},
        newsroom::{History, Newsroom},
        report::report,
    },
    world::{self, Bulk, World},
};

/// The third laptop, which runs only while it hands the first its side of the difference.
const COLLEAGUE: usize = 2;

/// How the laptop that dials came by its side of the difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Source {
    /// From a file, so that no member is known to hold it, as with its user's own work
    Own,
    /// By a sync with a third member, who has gone offline since
    Colleague,
}

/// The history, the difference and the circumstances.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    #[command(flatten)]
    divergence: Divergence,
    /// How the laptop that dials came by its side. Each is timed, and the worse is reported.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "own,colleague")]
    source: Vec<Source>,
    /// The link of the laptop that dials
    #[arg(long, value_enum, default_value_t = Route::Loopback)]
    link: Route,
    // Includes loading: a median of 240 ms in the office, against 204. Off because a peer is
    // usually running. Turn it on after changing how a dossier opens. See
    // journal/timing-a-catch-up.md.
    /// Start both processes inside the timed part, so that they must load the dossier first
    #[arg(long)]
    cold: bool,
    /// How many catch-ups for each source, each with a fresh difference. A p99 needs 300.
    #[arg(long, default_value_t = 10)]
    trials: usize,
    /// After how many trials the laptops start again from the first history, as strangers
    #[arg(long, default_value = "10")]
    trials_per_pair: NonZero<usize>,
    /// The least that a disk sync takes. A laptop's takes about 4 [default: this machine's]
    #[arg(long)]
    sync_ms: Option<u64>,
    /// Keystrokes that the laptops' two users have added to the history, between them
    #[arg(long, default_value_t = 0)]
    own_history: usize,
    /// Keystrokes a second that each laptop's user types during the catch-up
    #[arg(long, default_value_t = 0)]
    typing: u32,
    // Shows whether junk delays a catch-up. Off so that the plain case is the baseline. Turn it on
    // for any figure that is published. The gain was not measured. See journal/slowest.md.
    /// Have a member flood both laptops with orphans throughout. With --cold, it needs a --link.
    #[arg(long)]
    flood: bool,
    /// When to give up on a trial. It then counts as having taken this long.
    #[arg(long, default_value_t = 30)]
    timeout_s: u64,
}

/// What a catch-up cost the link, in both directions together.
#[derive(Clone, Copy, Debug)]
struct Cost {
    bytes: u64,
    /// The requests of whichever side made more.
    rounds: u64,
}

/// What one catch-up took.
struct Trial {
    time: Duration,
    floor: Duration,
    /// None if it timed out.
    cost: Option<Cost>,
    keystrokes: Vec<Duration>,
    /// Whether these two laptops had caught up with each other before.
    had_met: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut original = arguments.history.newsroom()?;
    if arguments.own_history > 0 {
        let own = Bulk { ops: arguments.own_history, ..original.typing };
        original.write(&original.laptops.clone(), own)?;
    }
    let flooder = arguments.flood.then(|| enlist(&mut original, "flooder")).transpose()?;
    let colleague = enlist(&mut original, "colleague")?;
    let mut trials = BTreeMap::new();
    for &source in &arguments.source {
        trials.insert(source, run_trials(arguments, source, &original, colleague, flooder)?);
    }
    arguments.report(&trials)
}

/// Every source is timed on the same differences.
fn run_trials(
    arguments: &Arguments,
    source: Source,
    original: &Newsroom,
    colleague: Seed,
    flooder: Option<Seed>,
) -> Result<Vec<Trial>> {
    let mut random = ChaCha8Rng::seed_from_u64(arguments.history.seed);
    let mut trials = Vec::new();
    while trials.len() < arguments.trials {
        let mut newsroom = original.clone();
        let colleague = (source == Source::Colleague).then_some(colleague);
        let mut pair = start_pair(&mut newsroom, colleague, arguments, random.random())?;
        let siege = flooder.map(|secret| pair.flood(&newsroom.world, secret)).transpose()?;
        for nth in 0..arguments.trials_per_pair.get().min(arguments.trials - trials.len()) {
            let difference = arguments.divergence.write(&mut newsroom, &mut random)?;
            let graph = newsroom.world.graph();
            let awaited = [HERE, THERE].map(|side| difference.lacked_by(side, graph));
            let trial = arguments.trial(&mut pair, source, &mut newsroom, &difference, awaited)?;
            eprintln!("{source:?} {}: {:.1?}, {:?}", trials.len() + 1, trial.time, trial.cost);
            let is_pair_dead = trial.cost.is_none();
            trials.push(Trial { had_met: nth > 0, ..trial });
            if is_pair_dead {
                break;
            }
        }
        if let Some(tally) = siege.map(Siege::stop).transpose()? {
            eprintln!("the flood: {tally:?}");
            ensure!(tally.delivered_items > 0, "the flood delivered nothing");
        }
    }
    Ok(trials)
}

/// Starts two laptops that hold the whole history. A colleague's holds it too, and is switched off.
fn start_pair(
    newsroom: &mut Newsroom,
    colleague: Option<Seed>,
    arguments: &Arguments,
    seed: u64,
) -> Result<Laptops> {
    let keys = Vec::from_iter(newsroom.laptops.into_iter().chain(colleague.map(world::key)));
    let mut pair = Laptops::new(keys.clone(), arguments.link, seed)?;
    pair.slow_syncs(arguments.sync_ms)?;
    for (side, key) in keys.into_iter().enumerate() {
        newsroom.world.write_home(key, &Cut::default(), &pair.home(side))?;
    }
    pair.start_both()?;
    Ok(pair)
}

/// Makes one more editor, known to everyone, and returns their secret.
fn enlist(newsroom: &mut Newsroom, name: &str) -> Result<Seed> {
    let secret = world::secret(0, name);
    let (founder, editor) = (newsroom.founder(), newsroom.world.enrol(secret));
    newsroom.world.grant(founder, editor, Role::Editor)?;
    newsroom.share();
    let view = newsroom.world.view(founder).clone();
    newsroom.world.prove(&view)?;
    newsroom.world.set_view(editor, view);
    Ok(secret)
}

impl Arguments {
    /// Times one catch-up. The clock stops when each side holds what it `awaited`.
    fn trial(
        &self,
        pair: &mut Laptops,
        source: Source,
        newsroom: &mut Newsroom,
        difference: &Difference,
        awaited: [Vec<Name>; 2],
    ) -> Result<Trial> {
        let world = &mut newsroom.world;
        let dossier = world.dossier().id();
        let timeout = Duration::from_secs(self.timeout_s);
        let payloads = [
            feed(pair, HERE, source, world, difference)?,
            feed(pair, THERE, Source::Own, world, difference)?,
        ];
        let floor = floor(self.link, &payloads, &pair.home(HERE))?;
        let typing = Duration::from_secs(1).checked_div(self.typing);
        let race = Race { dossier, awaited, timeout, typing };

        if self.cold {
            pair.shut_down()?;
        }
        let sent_before = if self.cold { 0 } else { pair.sent_bytes()? };
        let start = Instant::now();
        if self.cold {
            pair.start_both()?;
        }
        let Some(finish) = race.run(pair)? else {
            return Ok(Trial {
                time: timeout,
                floor,
                cost: None,
                keystrokes: Vec::new(),
                had_met: false,
            });
        };

        let remotes = pair.remotes()?;
        let [ours, theirs] =
            on_both(|side| remotes[side].rounds(dossier, &[remotes[1 - side].key]))?;
        let cost = Some(Cost { bytes: pair.sent_bytes()? - sent_before, rounds: ours.max(theirs) });
        if typing.is_some() {
            collect_typing(pair, world, finish.keystrokes.len())?;
        }
        for (side, holdings) in finish.holdings.iter().enumerate() {
            difference
                .check_caught_up(world, holdings)
                .with_context(|| format!("peer {side}, when the clock stopped"))?;
        }
        let expected = world.dossier().now().digest();
        on_both(|side| pair.check(side, dossier, expected))?;
        on_both(|side| remotes[side].disconnect())?;
        Ok(Trial {
            time: finish.at - start,
            floor,
            cost,
            keystrokes: finish.keystrokes,
            had_met: false,
        })
    }

    /// Reports the source whose p99 is the worse.
    fn report(&self, by_source: &BTreeMap<Source, Vec<Trial>>) -> Result<()> {
        let times = |trials: &[Trial]| Spread::of(trials.iter().map(|it| milliseconds(it.time)));
        let p99 = |trials: &[Trial]| times(trials).map_or(0.0, |time| time.p99);
        let worse = by_source.iter().max_by(|one, other| p99(one.1).total_cmp(&p99(other.1)));
        let (source, trials) = worse.context("no source was given")?;
        let costs = || trials.iter().filter_map(|trial| trial.cost);
        let different = self.divergence.different;
        let keystrokes = || trials.iter().flat_map(|trial| &trial.keystrokes).copied();
        let time = times(trials);
        let timeouts = by_source.values().flatten().filter(|trial| trial.cost.is_none()).count();
        let each = by_source.iter().map(|(source, trials)| (source, times(trials)));
        let floor = Spread::of(trials.iter().map(|trial| milliseconds(trial.floor)));
        let meetings = |had_met: bool| {
            let trials = || trials.iter().filter(move |trial| trial.had_met == had_met);
            let kilobytes = trials().filter_map(|it| it.cost).map(|it| it.bytes as f64 / 1e3);
            let times = trials().map(|trial| milliseconds(trial.time));
            json!({"trials": trials().count(), "ms": Spread::of(times), "kb": Spread::of(kilobytes)})
        };
        report! {
            "bench": "catch-up",
            "seed": self.history.seed,
            "history": self.history.history,
            "run": self.history.run,
            "different": different,
            "shape": self.divergence.shape,
            "split": self.divergence.split,
            "source": source,
            "ms_by_source": BTreeMap::from_iter(each),
            "link": self.link,
            "cold": self.cold,
            "flood": self.flood,
            "sync_ms": self.sync_ms,
            "first_meeting": meetings(false),
            "met_before": meetings(true),
            "trials": trials.len(),
            "timeouts": timeouts,
            "keystrokes": keystrokes().count(),
            "keystroke_ms": Spread::of(keystrokes().map(milliseconds)),
            "bytes_per_operation": Spread::of(costs().map(|it| it.bytes as f64 / different as f64)),
            "rounds": Spread::of(costs().map(|cost| cost.rounds as f64)),
            "floor_ms": floor.map(|floor| floor.p50),
            "p50_ms": time.map(|time| time.p50),
            "worst_ms": time.map(|time| time.worst),
            "p99_ms": time.map(|time| time.p99),
        }?;
        ensure!(timeouts == 0, "{timeouts} trials timed out");
        Ok(())
    }
}

/// Gives one laptop its side of the difference, untimed, and leaves the dossier open on it.
fn feed(
    pair: &mut Laptops,
    side: usize,
    source: Source,
    world: &mut World,
    difference: &Difference,
) -> Result<Payload> {
    let (dossier, view) = (world.dossier().id(), &difference.views[side]);
    let packs = world.packs(&difference.common, view)?;
    let remote = pair.remote(side)?;
    match source {
        Source::Own => remote.import(dossier, &packs)?,
        Source::Colleague => pass_through_colleague(pair, side, dossier, &packs)?,
    }
    remote.open(dossier)?;
    Payload::new(view.count_beyond(world.graph(), &difference.common), &packs)
}

/// Has the colleague catch up with a laptop, import `packs`, hand them over and leave.
fn pass_through_colleague(
    pair: &mut Laptops,
    side: usize,
    dossier: OpId,
    packs: &[Vec<u8>],
) -> Result<()> {
    pair.start(COLLEAGUE)?;
    let (laptop, colleague) = (pair.remote(side)?, pair.remote(COLLEAGUE)?);
    colleague.sync(dossier, &laptop)?;
    colleague.import(dossier, packs)?;
    colleague.sync(dossier, &laptop)?;
    pair.stop(COLLEAGUE)
}

/// Lets the last keystrokes cross, and tells the world of them all.
fn collect_typing(pair: &Laptops, world: &mut World, keystrokes: usize) -> Result<()> {
    let (dossier, known) = (world.dossier().id(), world.graph().whole());
    let [here, there] = pair.remotes()?;
    here.sync(dossier, &there)?;
    world.absorb_from(&here)?;
    // Beside a keystroke, a peer may sign a note of what its author had seen.
    let whole = world.graph().whole();
    let new = world.graph().pieces_between(&known, &whole);
    let arrived: usize = new.filter(|piece| !piece.is_note()).map(|it| it.count() as usize).sum();
    ensure!(arrived == keystrokes, "{keystrokes} keystrokes were saved, and {arrived} are there");
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_clock_that_stops_too_soon_fails_the_trial_although_the_peers_agree_later() -> Result<()> {
        let flags = "catch-up --seed 1 --history 5000 --authors 40 --different 1000 --typing 100 --link field";
        let command = Arguments::augment_args(Command::new("catch-up"));
        let arguments = Arguments::from_arg_matches(&command.get_matches_from(flags.split(' ')))?;
        let mut newsroom = arguments.history.newsroom()?;
        // On this link nothing can arrive for over a second.
        let mut pair = start_pair(&mut newsroom, None, &arguments, 0)?;
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        let difference = arguments.divergence.write(&mut newsroom, random)?;

        let nothing = Default::default();
        let error =
            arguments.trial(&mut pair, Source::Own, &mut newsroom, &difference, nothing).err();
        let error = format!("{:#}", error.context("the trial passed")?);
        assert!(error.contains("when the clock stopped: it lacked"), "{error}");
        Ok(())
    }
}
