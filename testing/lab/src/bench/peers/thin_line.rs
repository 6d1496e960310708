//! An import crosses the thin line of a member who has six partners, while people go on typing.
//!
//! Its copies are counted against the bytes that the same import takes with one partner.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tideline_api::Contacts;
use tideline_core::{Key, Op, OpId, graph::Cut};
use tideline_harness::remote::{Remote, typing};

use super::laptops::{HERE, Laptops, Route, THERE};
use crate::{
    bench::{
        measure::{Spread, joined, milliseconds, rounded},
        newsroom::{History, Newsroom},
        report::report,
    },
    world::Bulk,
};

const PARTNERS: usize = 6;
const PASTE_CHARS: usize = 100_000;
const PATIENCE: Duration = Duration::from_secs(120);
/// How long the peers are left alone before the import, and after it.
const SETTLING: Duration = Duration::from_secs(2);
const EDIT_PAUSE: Duration = Duration::from_millis(500);

/// The import, and the line.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// The length of the import
    #[arg(long, default_value_t = 2000)]
    import_kb: usize,
    // Times the other direction: 1.06 copies of the import cross the line, against 1.08. Off
    // because most members receive. Turn it on after changing uploads. It has no journal entry; the
    // nearest is journal/spreading.md.
    /// The member on the thin line makes the import, and not a colleague
    #[arg(long)]
    upload: bool,
    /// That member's link
    #[arg(long, value_enum, default_value_t = Route::Thin)]
    link: Route,
}

/// What one import cost.
struct Crossing {
    /// Until everyone held it.
    time: Duration,
    /// What the line carried, in the import's direction.
    bytes: u64,
    /// The milliseconds that each live edit took to cross the line meanwhile, either way.
    edits_ms: Vec<f64>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let newsroom = arguments.history.newsroom()?;
    let alone = arguments.cross(newsroom.clone(), 1)?;
    let among_many = arguments.cross(newsroom, PARTNERS)?;
    report! {
        "bench": "thin-line",
        "seed": arguments.history.seed,
        "link": arguments.link,
        "upload": arguments.upload,
        "one_partner_kb": alone.bytes / 1000,
        "one_partner_ms": milliseconds(alone.time),
        "one_partner_edit_ms": Spread::of(alone.edits_ms),
        "ms": milliseconds(among_many.time),
        "edit_ms": Spread::of(among_many.edits_ms),
        "copies": rounded(among_many.bytes as f64 / alone.bytes as f64),
    }
}

impl Arguments {
    /// Connects everyone to everyone, and has the import made.
    fn cross(&self, mut newsroom: Newsroom, partners: usize) -> Result<Crossing> {
        let keys = newsroom.authors[..=partners].to_vec();
        let id = newsroom.world.dossier().id();
        let mut laptops = Laptops::new(keys.clone(), self.link, self.history.seed)?;
        let mut remotes = Vec::<Remote>::new();
        for (side, &key) in keys.iter().enumerate() {
            newsroom.world.write_home(key, &Cut::default(), &laptops.home(side))?;
            laptops.start(side)?;
            let remote = laptops.remote(side)?;
            remote.open(id)?;
            remotes.iter().try_for_each(|earlier| remote.sync(id, earlier))?;
            remotes.push(remote);
        }
        let author = if self.upload { HERE } else { THERE };
        let before = newsroom.world.graph().whole();
        let ops = (self.import_kb * 1000).div_ceil(PASTE_CHARS);
        let pastes =
            Bulk { ops, run: 1, paste_share: 1.0, paste_chars: PASTE_CHARS, ..newsroom.typing };
        newsroom.write(&[keys[author]], pastes)?;
        let world = &mut newsroom.world;
        let packs = world.packs(&before, &world.graph().whole())?;
        let last = world.graph().name(Op(world.graph().end().0 - 1));
        thread::sleep(SETTLING);

        let (bytes_before, began) = (self.bytes_on_line(&laptops, &keys)?, Instant::now());
        remotes[author].import(id, &packs)?;
        let (time, edits_ms) = thread::scope(|scope| {
            let arrival = scope.spawn(|| {
                for remote in &remotes {
                    ensure!(remote.awaits(id, &[last], PATIENCE)?, "the import never arrived");
                }
                Ok(began.elapsed())
            });
            // The author's own edits follow the import in their log, and so must wait for it.
            let ways = [(partners, HERE), (HERE, partners)].into_iter().filter(|it| it.0 != author);
            let mut edits_ms = Vec::new();
            for (from, to) in ways.cycle().take_while(|_| !arrival.is_finished()) {
                edits_ms.push(time_edit(id, &remotes[from], &remotes[to])?);
                thread::sleep(EDIT_PAUSE);
            }
            anyhow::Ok((joined(arrival.join())?, edits_ms))
        })?;
        thread::sleep(SETTLING);
        let digests = remotes.iter().map(|remote| Ok(remote.holdings(id, true)?.digest));
        let digests = digests.collect::<Result<Vec<_>>>()?;
        ensure!(digests.iter().all(|digest| *digest == digests[0]), "they show {digests:?}");
        let bytes = self.bytes_on_line(&laptops, &keys)? - bytes_before;
        Ok(Crossing { time, bytes, edits_ms })
    }

    /// What the thin line has carried so far, in the import's direction.
    fn bytes_on_line(&self, laptops: &Laptops, keys: &[Key]) -> Result<u64> {
        let carried = |other: usize| {
            let (from, to) = if self.upload { (HERE, other) } else { (other, HERE) };
            let Contacts { peers } = laptops.api(to)?.get("/network")?;
            Ok(peers.get(&keys[from].to_string()).map_or(0, |peer| peer.received_bytes))
        };
        (THERE..keys.len()).map(carried).sum()
    }
}

/// Has someone type a word, and returns the milliseconds until the reader holds it.
fn time_edit(id: OpId, typist: &Remote, reader: &Remote) -> Result<f64> {
    let word = typist.sign(id, "edit", &typing(None, "Word. "))?;
    let saved_at = Instant::now();
    ensure!(reader.awaits(id, &[word], PATIENCE)?, "a live edit never arrived");
    Ok(milliseconds(saved_at.elapsed()))
}
