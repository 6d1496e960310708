//! How many laptops one hub can serve: through a morning's rush, a day's work, and its own restart.
//!
//! The hub is the real program. The laptops are not whole peers, but each has its own key and a peer's link, and
//! makes the requests that a peer does. They are in dossiers as the fleet's people are. Everything is
//! timed from when it was due, so a hub that falls behind cannot slow its own load.

mod laptop;

use std::{
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use iroh_relay::quic::QuicClient;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_harness::{HubProcess, Sandbox};
use tideline_mailbox::wire::Audience;
use tideline_net::Hub;
use tokio::runtime::Runtime;

use self::laptop::{Laptop, Town, Visit};
use super::CONNECTING_AT_ONCE;
use crate::{
    bench::{
        measure::{Spread, megabytes, memory, milliseconds, on_cores, rounded},
        peers::shelf::processor_time,
        report::report,
    },
    fleet::{AUTHOR_SKEW, Cast, DOSSIER_SKEW, Workload},
    world::{self, zipf},
};

/// A visit that has not ended this long after the last was due is given up.
const DRAIN: Duration = Duration::from_secs(5);
/// A load is carried if every visit is answered, and the p99 of the requests is within this.
const TOLERATED_DELAY_MS: f64 = 50.0;

/// How many laptops, and how often they visit.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Repeats an earlier run [default: a fresh one, which is printed]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
    /// How many there are at each step, which has a new hub
    #[arg(long, value_delimiter = ',', default_value = "1000,2000,5000,10000,20000")]
    laptops: Vec<usize>,
    /// The parcels posted in a minute, for each laptop. One for each edit, at ten times the brief's peak, is 2.
    #[arg(long, default_value_t = 2.0)]
    posts: f64,
    /// How often a laptop visits each of its mailboxes unprompted
    #[arg(long, default_value_t = 60.0)]
    poll_s: f64,
    /// How long each step is timed. One period of polling goes before, so that pages have their usual size.
    #[arg(long, default_value_t = 30.0)]
    step_s: f64,
    /// Over how long all the laptops start
    #[arg(long, default_value_t = 30.0)]
    rush_s: f64,
    /// How many packets each sends its partners through the hub, when it has connected
    #[arg(long, default_value_t = 60)]
    relayed: usize,
    /// How many cores the hub has
    #[arg(long, default_value_t = 2)]
    cores: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut carried = 0;
    for &laptops in &arguments.laptops {
        let sandbox = Sandbox::new()?;
        let start = || on_cores(0, arguments.cores, || HubProcess::start(&sandbox, "hub"));
        if !Runtime::new()?.block_on(arguments.step(laptops, start))? {
            break;
        }
        carried = laptops;
    }
    report! { "bench": "hub-mail", "seed": arguments.seed, "laptops": carried }
}

impl Arguments {
    /// Loads a hub with so many laptops, and returns whether it carried them.
    async fn step(&self, count: usize, start_hub: impl Fn() -> Result<HubProcess>) -> Result<bool> {
        let hub = start_hub()?;
        let most = hub.metric("client_limit")?;
        ensure!(
            count as u64 <= most,
            "the limit on open files leaves a hub room for only {most} laptops"
        );
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let workload = Workload::in_proportion(self.seed, count)?;
        let (cast, secret) = (workload.cast(&mut random)?, |person| workload.secret(person));
        let keys = Vec::from_iter((0..count).map(|person| world::key(secret(person))));
        let audiences =
            cast.dossiers.iter().map(|it| Audience::new(it.members.iter().map(|&it| keys[it])));
        let (lead, step) =
            (Duration::from_secs_f64(self.poll_s), Duration::from_secs_f64(self.step_s));
        let agendas = self.plan(&cast, lead + step, &mut random)?;

        let address: Hub = hub.address().parse()?;
        let socket = noq::Endpoint::client((Ipv4Addr::LOCALHOST, 0).into())?;
        let town = Arc::new(Town {
            observed: QuicClient::new(socket, address.tls()?),
            hub: address,
            audiences: audiences.collect(),
            relayed_packets: self.relayed,
        });
        let prepare = |(person, agenda): (usize, _)| {
            let dossiers = cast.dossiers_of[person].clone();
            let laptop = Laptop::prepare(secret(person), town.clone(), dossiers, agenda);
            async { tokio::spawn(laptop).await? }
        };
        let prepared = stream::iter(agendas.into_iter().enumerate()).map(prepare);
        let laptops: Vec<Laptop> = prepared.buffered(CONNECTING_AT_ONCE).try_collect().await?;
        let rush = Duration::from_secs_f64(self.rush_s);
        let (laptops, rush) = come_back(laptops, &hub, rush, &mut random).await?;

        let start = Instant::now();
        let play = |laptop: Laptop| tokio::spawn(laptop.play(start, start + lead + step + DRAIN));
        let playing = Vec::from_iter(laptops.into_iter().map(play));
        tokio::time::sleep(lead).await;
        let before = [processor_time(hub.id())?, processor_time(std::process::id())?];
        tokio::time::sleep(step).await;
        let cores = |process_id, before: Duration| {
            anyhow::Ok(rounded((processor_time(process_id)? - before).div_duration_f64(step)))
        };
        let (hub_cores, driver_cores) =
            (cores(hub.id(), before[0])?, cores(std::process::id(), before[1])?);
        let laptops = try_join_all(playing).await?.into_iter().collect::<Result<Vec<_>>>()?;

        let timed = laptops.iter().flat_map(|it| &it.requests).filter(|it| it.due >= lead);
        let delays = Vec::from_iter(timed.map(|request| milliseconds(request.delay)));
        let (answered, delay) = (delays.len(), Spread::of(delays));
        let unanswered: usize = laptops.iter().map(|laptop| laptop.unanswered).sum();
        let peak_mb = megabytes(memory(hub.id())?.peak_bytes);

        drop(hub);
        while laptops.iter().any(Laptop::is_connected) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let hub = start_hub()?;
        let (laptops, restart) = come_back(laptops, &hub, Duration::ZERO, &mut random).await?;
        check_parcels(&cast, &laptops).await?;
        let is_carried = unanswered == 0 && delay.is_some_and(|it| it.p99 <= TOLERATED_DELAY_MS);
        report! {
            "laptops": count,
            "dossiers": cast.dossiers.len(),
            "requests_per_second": rounded(answered as f64 / self.step_s),
            "visits_unanswered": unanswered,
            "driver_cores": driver_cores,
            "hub_cores": hub_cores,
            "peak_mb": peak_mb,
            "rush": rush,
            "restart": restart,
            "delay_ms": delay,
            "carried": is_carried,
        }?;
        Ok(is_carried)
    }

    /// Every laptop's visits, in order.
    fn plan(
        &self,
        cast: &Cast,
        length: Duration,
        random: &mut impl Rng,
    ) -> Result<Vec<Vec<Visit>>> {
        let mut agendas = vec![Vec::new(); cast.dossiers_of.len()];
        let period = Duration::from_secs_f64(self.poll_s);
        for (agenda, dossiers) in agendas.iter_mut().zip(&cast.dossiers_of) {
            for &dossier in dossiers {
                let first = period.mul_f64(random.random());
                let dues = (0..).map(|nth| first + period * nth).take_while(|&due| due < length);
                agenda.extend(dues.map(|due| Visit { due, dossier, posts: false }));
            }
        }
        let traffic = zipf(cast.dossiers.len(), DOSSIER_SKEW)?;
        for _ in 0..(self.posts * agendas.len() as f64 * length.as_secs_f64() / 60.0) as usize {
            let dossier = random.sample(&traffic);
            let members = &cast.dossiers[dossier].members;
            let author = members[random.sample(zipf(members.len(), AUTHOR_SKEW)?)];
            agendas[author].push(Visit {
                due: length.mul_f64(random.random()),
                dossier,
                posts: true,
            });
        }
        agendas.iter_mut().for_each(|agenda| agenda.sort_by_key(|visit| visit.due));
        Ok(agendas)
    }
}

/// Has every laptop connect at some moment of `span`, and gives the figures of that.
async fn come_back(
    laptops: Vec<Laptop>,
    hub: &HubProcess,
    span: Duration,
    random: &mut impl Rng,
) -> Result<(Vec<Laptop>, serde_json::Value)> {
    let (start, before, count) = (Instant::now(), processor_time(hub.id())?, laptops.len() as f64);
    let come = |it: Laptop| tokio::spawn(it.come_back(start + span.mul_f64(random.random())));
    let returns = try_join_all(Vec::from_iter(laptops.into_iter().map(come))).await?;
    let (laptops, returns): (Vec<_>, Vec<_>) = returns.into_iter().collect::<Result<_>>()?;
    // What they relay goes on for a while.
    tokio::time::sleep(DRAIN).await;
    let figures = serde_json::json!({
        "heard_ms": Spread::of(returns.iter().map(|it| milliseconds(it.heard))),
        "collected_ms": Spread::of(returns.iter().map(|it| milliseconds(it.collected))),
        "hub_ms_each": rounded(milliseconds(processor_time(hub.id())? - before) / count),
        "relayed_each": rounded(hub.metric("received_packets_total")? as f64 / count),
        "turned_away": hub.metric("turned_away_total")?,
    });
    Ok((laptops, figures))
}

/// Fails unless a member of each dossier can collect every parcel that the hub has acknowledged there.
async fn check_parcels(cast: &Cast, laptops: &[Laptop]) -> Result<()> {
    for (dossier, shape) in cast.dossiers.iter().enumerate() {
        let collected = laptops[shape.members[0]].collect_all(dossier).await?;
        let mut posted =
            shape.members.iter().flat_map(|&member| laptops[member].posted_in(dossier));
        ensure!(
            posted.all(|label| collected.contains(label)),
            "dossier {dossier} has lost a parcel"
        );
    }
    Ok(())
}
