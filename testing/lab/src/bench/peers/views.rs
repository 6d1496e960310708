//! How long the busiest author waits for each view and command, on a running peer.
//!
//! The views are taken from the API's own description, so a new one is timed without being listed
//! here. Each round begins with a removal, since a change of permissions discards what views have kept.

use std::{collections::BTreeMap, path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tideline_core::{Key, Op, OpId, graph::Cut};
use tideline_harness::{
    DOCUMENT, Refused,
    remote::{Remote, typing},
};

use super::{
    difference::{Divergence, Shape},
    laptops::{HERE, Laptops, Route, THERE},
};
use crate::{
    bench::{
        measure::{Spread, milliseconds},
        newsroom::{History, Newsroom},
        report::report,
    },
    world,
};

/// The views that give the whole history, or that never end.
const UNTIMED: [&str; 6] = ["log", "bundle", "bundled-exhibits", "evidence", "changes", "live"];
/// The views that are asked for again whenever the text changes.
const REFRESHED: [&str; 5] =
    ["collisions", "documents", "unread", "comments", "status?digest=false&review=true"];
/// The saves of one round. The first follows the round's removal.
const SAVES: usize = 100;
/// No operation has this id.
const UNKNOWN: OpId = OpId([0xab; 32]);

/// The history, and how often to ask.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// The keystrokes that arrive, with a removal, before each round
    #[arg(long, default_value_t = 20_000)]
    different: usize,
    /// How many rounds. Each asks everything twice.
    #[arg(long, default_value_t = 3)]
    trials: usize,
    /// So many more documents, of 900 keystrokes each
    #[arg(long, default_value_t = 0)]
    documents: usize,
    /// So many exhibits, whose bytes are not there
    #[arg(long, default_value_t = 0)]
    exhibits: usize,
    /// Also write the author's home here, as it is before the first round, to profile it by hand
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

/// The milliseconds that each question has taken.
type Waits = BTreeMap<String, Vec<f64>>;

/// What the questions of one round are about.
struct Subjects {
    dossier: OpId,
    document: OpId,
    /// How many operations there were before the round's news.
    earlier: u32,
    now: u32,
    /// An edit in the middle of the history.
    operation: OpId,
    colleague: Key,
    /// Someone whom the round's commands let in, and remove.
    guest: Key,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let founder = newsroom.founder();
    newsroom.world.file(&newsroom.authors, arguments.documents, arguments.exhibits)?;
    newsroom.share();
    if let Some(home) = &arguments.keep {
        newsroom.world.write_home(founder, &Cut::default(), home)?;
    }
    let mut laptop = Laptops::new([founder], Route::Loopback, 0)?;
    let dossier = newsroom.world.dossier().id();
    newsroom.world.write_home(founder, &Cut::default(), &laptop.home(HERE))?;
    // A home that was really used has whatever caches a peer leaves when it closes a dossier.
    laptop.start(HERE)?;
    laptop.remote(HERE)?.open(dossier)?;
    laptop.shut_down()?;

    let (mut waits, mut untimed) = (Waits::new(), Vec::new());
    for round in 0..arguments.trials {
        laptop.start(HERE)?;
        let remote = laptop.remote(HERE)?;
        let subjects = bring_news(&mut newsroom, &remote, arguments, round)?;
        untimed = time_views(&laptop, &subjects, &mut waits)?;
        let everything = newsroom.world.graph().whole();
        ensure!(remote.text(dossier)? == newsroom.world.text(&everything), "the text is wrong");
        for _ in 0..SAVES {
            time(&mut waits, "a save", || remote.sign(dossier, "edit", &typing(None, "x")))?;
        }
        time_after_keystrokes(&laptop, &subjects, &mut waits)?;
        time_commands(&laptop, &subjects, &mut waits)?;
        newsroom.world.absorb_from(&remote)?;
        laptop.check(HERE, dossier, newsroom.world.dossier().now().digest())?;
        laptop.shut_down()?;
    }

    let spread = |(what, times): (String, Vec<f64>)| Some((what, Spread::of(times)?));
    let mut waits = Vec::from_iter(waits.into_iter().filter_map(spread));
    waits.sort_by(|one, other| one.1.worst.total_cmp(&other.1.worst));
    waits.iter().try_for_each(|(what, time)| report! { "of": what, "ms": time })?;
    let (slowest, time) = waits.last().context("nothing was timed")?;
    report! {
        "bench": "views",
        "seed": arguments.history.seed,
        "history": arguments.history.history,
        "documents": arguments.documents,
        "exhibits": arguments.exhibits,
        "timed": waits.len(),
        "untimed": untimed,
        "slowest": slowest,
        "worst_ms": time.worst,
    }
}

/// Gives the peer a day's work by everybody else, and a removal that excludes some of it.
fn bring_news(
    newsroom: &mut Newsroom,
    remote: &Remote,
    arguments: &Arguments,
    round: usize,
) -> Result<Subjects> {
    let (before, earlier) = (newsroom.world.graph().whole(), newsroom.world.graph().end().0);
    let seed = arguments.history.seed.wrapping_add(round as u64);
    let news = Divergence { different: arguments.different, shape: Shape::Spread, split: 0.0 };
    let difference = news.write(newsroom, &mut ChaCha8Rng::seed_from_u64(seed))?;
    let world = &mut newsroom.world;
    let dossier = world.dossier().id();
    remote.open(dossier)?;
    remote.import(dossier, &world.packs(&before, &difference.views[THERE])?)?;
    let graph = world.graph();
    Ok(Subjects {
        dossier,
        document: graph.id(graph.origin(world.root()).0),
        earlier,
        now: graph.end().0,
        operation: graph.id(Op(earlier / 2)),
        colleague: newsroom.authors[1],
        guest: world::key(world::secret(seed, "guest")),
    })
}

/// Times each view of a dossier twice, and returns those for which this has no parameters.
fn time_views(laptop: &Laptops, subjects: &Subjects, waits: &mut Waits) -> Result<Vec<String>> {
    let description = laptop.command_line(HERE)?.arg("openapi").output()?.stdout;
    let description: Value = serde_json::from_slice(&description)?;
    let paths = description["paths"].as_object().context("the API has no paths")?;
    let (api, mut untimed) = (laptop.api(HERE)?, Vec::new());
    for (path, _) in paths.iter().filter(|(_, methods)| methods.get("get").is_some()) {
        let Some(view) = path.strip_prefix("/api/dossiers/{dossier}/") else { continue };
        let filled = subjects.fill(view);
        if filled.contains('{') || view.split('/').next().is_some_and(|it| UNTIMED.contains(&it)) {
            untimed.push(view.to_owned());
            continue;
        }
        let path = format!("/dossiers/{}/{filled}", subjects.dossier);
        time(waits, view, || api.get_bytes(&path))?;
        time(waits, &format!("{view}, again"), || api.get_bytes(&path))?;
    }
    time(waits, "an unknown id", || {
        let answer = api.get_bytes(&format!("/dossiers/{}/operations/{UNKNOWN}", subjects.dossier));
        let refusal = answer.err().context("an unknown id was found")?.downcast::<Refused>()?;
        ensure!(refusal.status < 500, refusal);
        Ok(())
    })?;
    Ok(untimed)
}

/// Times the views that an open editor asks for again after every change.
fn time_after_keystrokes(laptop: &Laptops, subjects: &Subjects, waits: &mut Waits) -> Result<()> {
    let (api, remote) = (laptop.api(HERE)?, laptop.remote(HERE)?);
    for view in REFRESHED {
        remote.sign(subjects.dossier, "edit", &typing(None, "x"))?;
        let path = format!("/dossiers/{}/{view}", subjects.dossier);
        time(waits, &format!("{view}, after a keystroke"), || api.get_bytes(&path))?;
    }
    Ok(())
}

/// Times the commands, each from starting the program until it has ended.
fn time_commands(laptop: &Laptops, subjects: &Subjects, waits: &mut Waits) -> Result<()> {
    let Subjects { dossier, operation, guest, .. } = subjects;
    let reading = ["list", "status", "members", "trustees", "permissions", "hubs", "ticket"];
    let reviewing = ["excluded", "collisions", "exhibits", "requests"];
    let plain = reading.into_iter().chain(reviewing).map(|command| (command, String::new()));
    for (command, rest) in plain.chain([
        ("cat", DOCUMENT.to_owned()),
        ("why", operation.to_string()),
        ("export", format!("export-{guest}")),
        ("edit", format!("{DOCUMENT} --at 0 --insert x")),
        ("grant", format!("{guest} --role editor --yes")),
        ("name", format!("{guest} Guest{:.8}", guest.to_string())),
        ("revoke", format!("{guest} --yes")),
    ]) {
        let mut program = laptop.command_line(HERE)?;
        program.args([command, &dossier.to_string()]).args(rest.split_whitespace());
        let output = time(waits, &format!("tideline {command}"), || Ok(program.output()?))?;
        ensure!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(())
}

fn time<T>(waits: &mut Waits, what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let answer = work()?;
    waits.entry(what.into()).or_default().push(milliseconds(start.elapsed()));
    Ok(answer)
}

impl Subjects {
    /// Puts values in place of the parameters of a path, and adds the query that it needs.
    fn fill(&self, view: &str) -> String {
        let path = view.split('/').map(|part| match part {
            "{name}" => DOCUMENT.into(),
            "{document}" => self.document.to_string(),
            "{version}" | "{from}" => self.earlier.to_string(),
            "{to}" | "{until}" => self.now.to_string(),
            "{op}" => self.operation.to_string(),
            "{who}" => self.colleague.to_string(),
            "search" => "search?words=the".into(),
            other => other.to_owned(),
        });
        Vec::from_iter(path).join("/")
    }
}
