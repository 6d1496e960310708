//! A laptop and a real hub, with the network's delay between them and no colleague awake.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_core::{Key, Op, Role, Setting, graph::Cut};
use tideline_harness::{HubProcess, Process, Sandbox, process, remote::Remote};
use tideline_netns::{Internet, Link, Namespace, Server};

use super::{
    difference::{Difference, Divergence},
    laptops::{CORES_EACH, HERE, Route, THERE},
};
use crate::{
    bench::{
        measure::{Spread, milliseconds, on_cores},
        newsroom::{History, Newsroom},
        report::report,
    },
    world::Bulk,
};

/// The history, the difference, and how it was left.
#[derive(Debug, clap::Args)]
pub struct CatchUpArguments {
    #[command(flatten)]
    history: History,
    #[command(flatten)]
    divergence: Divergence,
    /// The link of the laptop that visits
    #[arg(long, value_enum, default_value_t = Route::Office)]
    link: Route,
    /// In how many visits the colleagues' side of the difference was left
    #[arg(long, default_value_t = 1)]
    parcels: u32,
    /// How many catch-ups, each with a fresh difference and a removal. There can be at most 250.
    #[arg(long, default_value_t = 10)]
    trials: usize,
}

/// The history and the link.
#[derive(Debug, clap::Args)]
pub struct MembersArguments {
    #[command(flatten)]
    history: History,
    /// The link of the laptop that visits
    #[arg(long, value_enum, default_value_t = Route::Field)]
    link: Route,
    /// Gives everyone three keys, of which two are never used
    #[arg(long)]
    cards: bool,
}

/// Times a laptop from dialling the hub until it shows all that was left there, and the hub has
/// stored all of the laptop's own side.
pub fn catch_up(arguments: &CatchUpArguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let town = Town::new(&mut newsroom, arguments.link, arguments.history.seed)?;
    let (random, mut times) = (&mut ChaCha8Rng::seed_from_u64(arguments.history.seed), Vec::new());
    for trial in 1..=arguments.trials {
        let Difference { common, views } = arguments.divergence.write(&mut newsroom, random)?;
        town.give(HERE, &mut newsroom, &common, &views[HERE])?;
        town.leave_in_parts(&mut newsroom, &common, &views[THERE], arguments.parcels)?;
        let time = town.visit(HERE, &newsroom)?;
        town.check(HERE, &newsroom)?;
        town.visit(THERE, &newsroom)?;
        town.check(THERE, &newsroom)?;
        eprintln!("trial {trial}: {time:.1?}");
        times.push(milliseconds(time));
    }
    let time = Spread::of(times);
    report! {
        "bench": "mailbox",
        "seed": arguments.history.seed,
        "history": arguments.history.history,
        "different": arguments.divergence.different,
        "link": arguments.link,
        "parcels": arguments.parcels,
        "trials": arguments.trials,
        "p50_ms": time.map(|time| time.p50),
        "worst_ms": time.map(|time| time.worst),
        "p99_ms": time.map(|time| time.p99),
    }
}

/// Measures a visit that leaves one sentence: as usual, after a removal, and after an invitation.
pub fn members(arguments: &MembersArguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    if arguments.cards {
        newsroom.grant_spare_keys(arguments.history.seed)?;
    }
    let town = Town::new(&mut newsroom, arguments.link, arguments.history.seed)?;
    let (founder, leaver, writer) =
        (newsroom.founder(), newsroom.authors[1], newsroom.laptops[HERE]);
    let newcomer = newsroom.recruit("newcomer");
    for change in ["first visit", "none", "removal", "invitation"] {
        let before = newsroom.world.graph().whole();
        match change {
            "removal" => drop(newsroom.world.revoke(founder, leaver)?),
            "invitation" => drop(newsroom.world.grant(founder, newcomer, Role::Editor)?),
            _ => {}
        }
        newsroom.share();
        newsroom.write(&[writer], Bulk { ops: 80, ..newsroom.typing })?;
        newsroom.share();
        let after = newsroom.world.graph().whole();
        town.give(HERE, &mut newsroom, &before, &after)?;
        let stored_before = town.stored_bytes()?;
        let time = town.visit(HERE, &newsroom)?;
        let stored_bytes = town.stored_bytes()? - stored_before;
        town.visit(THERE, &newsroom)?;
        town.check(THERE, &newsroom)?;
        report! {
            "bench": "mailbox-members",
            "change": change,
            "members": newsroom.world.dossier().roster().members().count(),
            "link": arguments.link,
            "hub_kb": stored_bytes / 1000,
            "ms": milliseconds(time),
        }?;
    }
    Ok(())
}

/// A hub, the laptop that is measured, and beside the hub a laptop that stands for all its colleagues.
struct Town {
    peers: [(Process, Remote); 2],
    hub: HubProcess,
    places: [Server; 2],
    _internet: Internet,
    _sandbox: Sandbox,
}

impl Town {
    /// Both laptops hold the whole history, and have visited the hub since it was listed.
    fn new(newsroom: &mut Newsroom, route: Route, seed: u64) -> Result<Self> {
        let (internet, sandbox) = (Internet::start(seed)?, Sandbox::new()?);
        let link = route.link().unwrap_or(Link::UNLIMITED);
        let places = [internet.server(link)?, internet.server(Link::UNLIMITED)?];
        let start_hub = || HubProcess::start_with(&sandbox, "hub", |command| command);
        let hub = places[THERE].enter(|| on_cores(2, CORES_EACH, start_hub))?;
        let listing = newsroom.world.dossier().now().set(Setting::Hub(hub.address().into(), true));
        newsroom.world.edit(newsroom.authors[0], None, &listing)?;
        newsroom.share();
        let mut start = |side: usize| {
            let key = newsroom.laptops[side];
            newsroom.world.write_home(
                key,
                &Cut::default(),
                &sandbox.path().join(key.to_string()),
            )?;
            start_peer(&sandbox, &places[side], key, side)
        };
        let peers = [start(HERE)?, start(THERE)?];
        let town = Self { peers, hub, places, _internet: internet, _sandbox: sandbox };
        town.visit(THERE, newsroom)?;
        town.visit(HERE, newsroom)?;
        Ok(town)
    }

    /// Gives a laptop some operations, untimed.
    fn give(&self, side: usize, newsroom: &mut Newsroom, have: &Cut, want: &Cut) -> Result<()> {
        let (dossier, packs) = (newsroom.world.dossier().id(), newsroom.world.packs(have, want)?);
        let remote = &self.peers[side].1;
        self.places[side]
            .enter(|| remote.import(dossier, &packs).and_then(|()| remote.open(dossier)))
    }

    /// Has the colleagues leave what `want` has beyond `common`, in the order in which it was written.
    fn leave_in_parts(
        &self,
        newsroom: &mut Newsroom,
        common: &Cut,
        want: &Cut,
        parts: u32,
    ) -> Result<()> {
        let graph = newsroom.world.graph();
        let pieces = graph.pieces_between(common, want);
        let ops = Vec::from_iter(pieces.flat_map(|piece| piece.first().0..=piece.last().0));
        let mut have = common.clone();
        for part in ops.chunks(ops.len().div_ceil(parts as usize).max(1)) {
            let mut next = newsroom.world.graph().before(Op(part[part.len() - 1] + 1));
            next.intersect(want);
            self.give(THERE, newsroom, &have, &next)?;
            self.visit(THERE, newsroom)?;
            have = next;
        }
        Ok(())
    }

    /// Times one visit, on a fresh connection.
    fn visit(&self, side: usize, newsroom: &Newsroom) -> Result<Duration> {
        let (process, remote) = &self.peers[side];
        let path = format!("/dossiers/{}/sync?digest=false", newsroom.world.dossier().id());
        self.places[side].enter(|| {
            remote.disconnect()?;
            let start = Instant::now();
            process.api().post::<Value>(&path, &json!({}))?;
            Ok(start.elapsed())
        })
    }

    /// Fails unless a laptop shows all that there is.
    fn check(&self, side: usize, newsroom: &Newsroom) -> Result<()> {
        let (id, remote) = (newsroom.world.dossier().id(), &self.peers[side].1);
        let shown =
            self.places[side].enter(|| remote.holdings(id, true))?.digest.context("no digest")?;
        ensure!(
            shown == newsroom.world.dossier().now().digest().to_string(),
            "peer {side} differs"
        );
        Ok(())
    }

    fn stored_bytes(&self) -> Result<u64> {
        self.places[THERE].enter(|| self.hub.metric("mailbox_bytes"))
    }
}

fn start_peer(
    sandbox: &Sandbox,
    place: &Namespace,
    key: Key,
    side: usize,
) -> Result<(Process, Remote)> {
    let (home, listen) =
        (sandbox.path().join(key.to_string()), SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)));
    let mut command = process::up_on(&home, listen)?;
    sandbox.enclose(&mut command).arg("--manual");
    let start = || Process::start(&mut command, &home.with_extension("log"));
    let process = place.enter(|| on_cores(side, CORES_EACH, start))?;
    let remote = Remote::new(&format!("peer {side}"), key, listen);
    remote.reach_through(Some(process.api()));
    Ok((process, remote))
}
