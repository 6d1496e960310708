//! Congestion controllers side by side: how soon each ends an exchange, and how it shares a link.
//! `journal/congestion.md` has the results.

mod controllers;
mod flows;
#[allow(dead_code, reason = "no contender yields")]
#[path = "../../../crates/tideline-net/src/congestion.rs"]
mod shipped;
mod westwood;
#[allow(dead_code, reason = "no contender yields")]
#[path = "../../../crates/tideline-net/src/yielding.rs"]
mod yielding;

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use controllers::Contender;
use flows::{Caller, receive, send, stream};
use futures_util::future::try_join_all;
use tideline_netem::{Link, Network};
use tokio::time::{sleep, timeout};

/// Trials run side by side, but do not all start in the same instant.
const STAGGER: Duration = Duration::from_millis(20);
/// An exchange that is not over by then counts as having taken this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// Shares of a link are measured after this long,
const SETTLING: Duration = Duration::from_secs(10);
/// and for this long.
const SHARING: Duration = Duration::from_secs(50);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Path {
    Office,
    Hotel,
    Field,
    /// 80 ms and 20 Mbit/s, with no loss
    Home,
    /// The same, with a queue of a quarter of a round trip
    Shallow,
    /// 300 ms and 8 Mbit/s, with a queue of a fifteenth of a round trip
    Shallowest,
}

impl Path {
    /// The caller's link, which is the bottleneck, and that of whoever it calls. A link's queue holds
    /// its own round trip, and the longer of the two applies to the path.
    fn links(self) -> (Link, Link) {
        let far = |ms| Link { round_trip: Duration::from_millis(ms), ..Link::UNLIMITED };
        match self {
            Self::Office => (Link::OFFICE, far(0)),
            Self::Hotel => (Link::HOTEL, far(0)),
            Self::Field => (Link::FIELD, far(0)),
            Self::Home => (Link::new(80, 20_000, 20_000, 0.0), far(0)),
            Self::Shallow => (Link::new(20, 20_000, 20_000, 0.0), far(80)),
            Self::Shallowest => (Link::new(20, 8_000, 8_000, 0.0), far(300)),
        }
    }
}

#[derive(Parser)]
struct Arguments {
    path: Path,
    /// Each is a name and a first window in KiB, such as cubic:128
    #[arg(short, long, value_delimiter = ',', required = true)]
    contenders: Vec<Contender>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The time from dialling until each side has all that the other sends
    Exchange { up_bytes: usize, down_bytes: usize, trials: u32 },
    /// The share of the link that a long download takes: alone, beside CUBIC, and beside a call
    Share,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { path, contenders, command } = Arguments::parse();
    match command {
        Command::Exchange { up_bytes, down_bytes, trials } => {
            for contender in &contenders {
                let network = &Network::start(rand::random())?;
                let trial = |nth| async move {
                    sleep(STAGGER * nth).await;
                    exchange(network, path, contender, up_bytes, down_bytes).await
                };
                let mut times = try_join_all((0..trials).map(trial)).await?;
                times.sort();
                let [median, p99, worst] =
                    [50, 99, 100].map(|rank| times[(times.len() * rank).div_ceil(100) - 1]);
                let name = &contender.name;
                println!("{path:?} {name}: median {median:.2?}, p99 {p99:.2?}, worst {worst:.2?}");
            }
        }
        Command::Share => {
            let network = &Network::start(rand::random())?;
            try_join_all(contenders.iter().map(|it| share(network, path, it))).await?;
        }
    }
    Ok(())
}

/// The listener answers once the caller's first bytes have come, as in a catch-up.
async fn exchange(
    network: &Network,
    path: Path,
    contender: &Contender,
    up_bytes: usize,
    down_bytes: usize,
) -> Result<Duration> {
    let (near, far) = path.links();
    let (caller, start) = (Caller::join(network, near)?, Instant::now());
    let (ours, theirs) = caller.call(network, far, contender).await?;
    let listening = async {
        let theirs = theirs.await?;
        tokio::try_join!(send(&theirs, down_bytes), receive(&theirs, drop))?;
        Ok(theirs)
    };
    let both = async { tokio::try_join!(send(&ours, up_bytes), receive(&ours, drop), listening) };
    timeout(PATIENCE, both).await.ok().transpose()?;
    Ok(start.elapsed())
}

async fn share(network: &Network, path: Path, contender: &Contender) -> Result<()> {
    let (near, far) = path.links();
    let join = || Caller::join(network, near);
    let (lone, shared, calling, cubic) = (join()?, join()?, join()?, "cubic".parse()?);
    let fetch = |caller, contender| download(network, path, caller, contender);
    let call = network.add_host(far)?;
    let (alone, ours, theirs, _) = tokio::select! {
        never = stream(network, call, calling.host, near.down_kbit / 4) => match never? {},
        shares = async {
            tokio::try_join!(
                fetch(&lone, contender),
                fetch(&shared, contender),
                fetch(&shared, &cubic),
                fetch(&calling, contender),
            )
        } => shares?,
    };
    let counters = network.counters(call, calling.host);
    let overflowed = counters.overflowed_packets as f64;
    let call_loss = 100.0 * overflowed / (overflowed + counters.delivered_packets as f64);
    println!(
        "{path:?} {}: alone {alone:.0}%; {ours:.0}% beside CUBIC's {theirs:.0}%; a call loses {call_loss:.2}%",
        contender.name
    );
    Ok(())
}

/// The percentage of the caller's link that an endless download takes.
async fn download(
    network: &Network,
    path: Path,
    caller: &Caller,
    contender: &Contender,
) -> Result<f64> {
    let (near, far) = path.links();
    let (ours, theirs) = caller.call(network, far, contender).await?;
    let (theirs, start, bytes) = (theirs.await?, Instant::now(), Cell::new(0));
    let count = |more| bytes.set(bytes.get() + if start.elapsed() < SETTLING { 0 } else { more });
    let endless = async { tokio::try_join!(send(&theirs, usize::MAX), receive(&ours, count)) };
    timeout(SETTLING + SHARING, endless).await.ok().transpose()?;
    Ok(100.0 * (bytes.get() * 8) as f64 / SHARING.as_secs_f64() / (near.down_kbit * 1000) as f64)
}
