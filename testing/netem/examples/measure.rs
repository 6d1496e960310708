//! Measures the transport on the emulated links, and the emulator itself.
//!
//! `cargo run --release -p tideline-netem --example measure -- --help`

#[path = "../tests/support/mod.rs"]
mod support;

use std::{
    net::UdpSocket,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use support::{Peer, exchange};
use tideline_netem::{Link, Network};
use tokio::{task::JoinSet, time::sleep};

/// Trials run side by side, but do not all start in the same instant.
const STAGGER: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, ValueEnum)]
enum LinkName {
    Unlimited,
    Office,
    Hotel,
    Field,
}

impl From<LinkName> for Link {
    fn from(name: LinkName) -> Self {
        match name {
            LinkName::Unlimited => Self::UNLIMITED,
            LinkName::Office => Self::OFFICE,
            LinkName::Hotel => Self::HOTEL,
            LinkName::Field => Self::FIELD,
        }
    }
}

#[derive(Parser)]
enum Command {
    /// The time from dialling until both sides have everything and the dialler has a receipt
    Exchange {
        link: LinkName,
        up_bytes: usize,
        down_bytes: usize,
        #[arg(default_value_t = 100)]
        trials: usize,
    },
    /// How late the emulator delivers a bare datagram
    Lateness,
    /// The total throughput when every host fetches from its neighbour
    Crowd { link: LinkName, hosts: usize, bytes: usize },
}

#[tokio::main]
async fn main() -> Result<()> {
    let network = Network::start(rand::random())?;
    match Command::parse() {
        Command::Exchange { link, up_bytes, down_bytes, trials } => {
            time_exchanges(&network, link.into(), (up_bytes, down_bytes), trials).await
        }
        Command::Lateness => time_datagrams(&network),
        Command::Crowd { link, hosts, bytes } => {
            time_crowd(&network, link.into(), hosts, bytes).await
        }
    }
}

/// The dialler is on `link`, and its partner on a link that is no obstacle.
async fn time_exchanges(
    network: &Network,
    link: Link,
    (up_bytes, down_bytes): (usize, usize),
    trials: usize,
) -> Result<()> {
    let mut running = JoinSet::new();
    let mut pairs = Vec::new();
    for _ in 0..trials {
        let near = Peer::join(network, link).await?;
        let far = Peer::join(network, Link::UNLIMITED).await?;
        pairs.extend([(near.host, far.host), (far.host, near.host)]);
        running.spawn(async move {
            let start = Instant::now();
            exchange(&near.dial(&far).await?, up_bytes, down_bytes).await?;
            anyhow::Ok(start.elapsed())
        });
        sleep(STAGGER).await;
    }
    let times: Vec<_> = running.join_all().await.into_iter().flatten().collect();
    let overflowed = pairs.iter().map(|&(from, to)| network.counters(from, to).overflowed_packets);
    let overflowed = overflowed.sum::<u64>() / trials as u64;
    let failed = trials - times.len();
    println!("{}; {failed} failed; {overflowed} packets a trial overflowed", summary(times));
    Ok(())
}

fn time_datagrams(network: &Network) -> Result<()> {
    let link = Link { round_trip: Duration::from_millis(10), ..Link::UNLIMITED };
    let (from, to) = (network.add_host(link)?, network.add_host(link)?);
    let sender = UdpSocket::bind("127.0.0.1:0")?;
    let receiver = UdpSocket::bind("127.0.0.1:0")?;
    network.attach(from, sender.local_addr()?);
    network.attach(to, receiver.local_addr()?);
    let lateness = |_| {
        let start = Instant::now();
        sender.send_to(b"?", to.public_address())?;
        receiver.recv(&mut [0])?;
        Ok(start.elapsed() - link.round_trip / 2)
    };
    println!("{}", summary((0..1000).map(lateness).collect::<Result<_>>()?));
    Ok(())
}

async fn time_crowd(network: &Network, link: Link, hosts: usize, bytes: usize) -> Result<()> {
    let mut peers = Vec::new();
    for _ in 0..hosts {
        peers.push(Peer::join(network, link).await?);
    }
    let start = Instant::now();
    let mut running = JoinSet::new();
    for (peer, neighbour) in peers.iter().zip(peers.iter().cycle().skip(1)) {
        let (endpoint, other) = (peer.endpoint.clone(), neighbour.endpoint.clone());
        running.spawn(async move {
            exchange(&endpoint.dial(other.key(), &other.addresses()).await?, 0, bytes).await
        });
    }
    running.join_all().await.into_iter().collect::<Result<()>>()?;
    println!("{:.0} MB/s", (hosts * bytes) as f64 / 1e6 / start.elapsed().as_secs_f64());
    Ok(())
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort();
    let percentile =
        |share: usize| times.get((times.len() * share).div_ceil(100).saturating_sub(1));
    let [median, p90, p99, worst] =
        [50, 90, 99, 100].map(|share| percentile(share).copied().unwrap_or_default());
    format!("median {median:.2?}, p90 {p90:.2?}, p99 {p99:.2?}, worst {worst:.2?}")
}
