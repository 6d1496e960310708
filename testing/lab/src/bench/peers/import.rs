//! One person's large piece of work reaches a colleague, and a revocation overtakes it.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::json;
use tideline_api::{Status, SyncState};
use tideline_core::{Key, Op, OpId, graph::Cut};
use tideline_harness::Api;

use super::laptops::{Laptops, Route};
use crate::bench::{
    measure::{joined, milliseconds},
    newsroom::{Filling, History},
    report::report,
};

const PATIENCE: Duration = Duration::from_secs(300);
const AUTHOR: usize = 0;
const COLLEAGUE: usize = 1;
/// A third member, so that the colleague is not alone and must take a turn.
const BYSTANDER: usize = 2;

/// What is written, and over which link.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// What the author has written
    #[arg(long, value_enum, default_value_t = Filling::Pastes)]
    work: Filling,
    /// The author's link
    #[arg(long, value_enum, default_value_t = Route::Office)]
    link: Route,
    // Shows whether a removal overtakes an import: it took 49 to 77 ms, and the import 1.6 to 2.3
    // s. Off so that the import is timed alone. Turn it on after changing how notices travel. See
    // journal/lane.md.
    /// The author is an admin, and removes a third member while the work is on its way
    #[arg(long)]
    revoke: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let author = if arguments.revoke { newsroom.founder() } else { newsroom.laptops[0] };
    let keys = [author, newsroom.laptops[1], newsroom.authors[1]];
    newsroom.write_heavily(author, arguments.work)?;
    let world = &mut newsroom.world;
    let (id, last) = (world.dossier().id(), world.graph().name(Op(world.graph().end().0 - 1)));
    let mut laptops = Laptops::new(keys, arguments.link, arguments.history.seed)?;
    for (side, key) in keys.into_iter().enumerate() {
        world.write_home(key, &Cut::default(), &laptops.home(side))?;
        laptops.start(side)?;
        laptops.remote(side)?.open(id)?;
    }
    let (writer, colleague) = (laptops.remote(AUTHOR)?, laptops.remote(COLLEAGUE)?);
    laptops.remote(BYSTANDER)?.sync(id, &colleague)?;

    let began = Instant::now();
    let (arrived, cut_off) = thread::scope(|scope| -> Result<_> {
        let syncing = scope.spawn(|| writer.sync(id, &colleague));
        let mut cut_off = None;
        if arguments.revoke {
            thread::sleep(Duration::from_millis(500));
            writer.sign(id, "revoke", &json!({"who": keys[BYSTANDER].to_string()}))?;
            cut_off = Some(time_to_cut_off(laptops.api(COLLEAGUE)?, id, keys[BYSTANDER])?);
        }
        ensure!(colleague.awaits(id, &[last], PATIENCE)?, "the work never arrived");
        let arrived = began.elapsed();
        joined(syncing.join())?;
        Ok((arrived, cut_off))
    })?;
    writer.sync(id, &colleague)?;
    let digests = [&writer, &colleague].map(|remote| remote.holdings(id, true).map(|it| it.digest));
    let [writers, colleagues] = digests;
    ensure!(writers? == colleagues?, "the two show different dossiers");
    report! {
        "bench": "import",
        "work": arguments.work,
        "link": arguments.link,
        "revocation_enforced_ms": cut_off.map(milliseconds),
        "ms": milliseconds(arrived),
    }
}

/// How long it is from now until a peer no longer treats a connected person as a member.
fn time_to_cut_off(api: &Api, dossier: OpId, removed: Key) -> Result<Duration> {
    let began = Instant::now();
    loop {
        let status: Status = api.get(&format!("/dossiers/{dossier}/status?digest=false"))?;
        let partner = status.peers.iter().find(|it| it.person.key == removed.to_string());
        if partner.is_none_or(|partner| partner.state == SyncState::Removed) {
            return Ok(began.elapsed());
        }
        ensure!(began.elapsed() < PATIENCE, "the revocation was never enforced");
        thread::sleep(Duration::from_millis(5));
    }
}
