//! What one hub on two cores can carry.
//!
//! The hub is the real program. Its clients speak the real relay protocol over TLS, but are not whole
//! peers: each sends small packets, evenly paced, to a few partners. Every packet says when it was due,
//! so a client that the hub holds back adds to the delay rather than hiding it.

mod flood;
pub mod mail;

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{SinkExt, StreamExt, stream};
use iroh_base::{PublicKey, SecretKey};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tideline_harness::{HubProcess, Sandbox};
use tideline_net::Hub;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Builder,
    sync::watch,
    task::JoinSet,
    time::{sleep, sleep_until},
};

use super::{
    measure::{Spread, megabytes, memory, milliseconds, on_cores, rounded},
    peers::shelf::processor_time,
    report::report,
};

/// A packet with one edit, or one acknowledgement, is about this long.
const PACKET_BYTES: usize = 120;
const PARTNERS: usize = 12;
const CONNECTING_AT_ONCE: usize = 256;
/// A packet that has not come this long after its step has ended is lost.
const DRAIN: Duration = Duration::from_secs(2);
/// A load is carried if the p99 of its delay, and the share that is lost, are within these.
const TOLERATED_DELAY_MS: f64 = 100.0;
const TOLERATED_LOSS: f64 = 0.001;

/// How many clients, and how much they send.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many are connected
    #[arg(long, default_value_t = 10_000)]
    clients: usize,
    /// The packets that each sends in a second, at each step. The brief's peak, all relayed, is 4.
    #[arg(long, value_delimiter = ',', default_value = "1,4,6,8,12,16,24")]
    packets: Vec<f64>,
    /// How long each step lasts
    #[arg(long, default_value_t = 10.0)]
    step_s: f64,
    /// How many strangers meanwhile connect, send junk and connect again, as fast as they can
    #[arg(long, default_value_t = 0)]
    strangers: usize,
    /// How many connections that have the password meanwhile flood the hub, all from one host
    #[arg(long, default_value_t = 0)]
    flooders: usize,
    /// The threads that play the clients
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

/// One rate of sending, and what has come of it.
struct Step {
    began: Instant,
    length: Duration,
    pause: Duration,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    sent: u64,
    delays_ms: Vec<f64>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let sandbox = Sandbox::new()?;
    let hub = on_cores(0, 2, || HubProcess::start(&sandbox, "hub"))?;
    let runtime =
        |threads| Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    let flooding = runtime(2)?;
    let _flood = flooding.block_on(flood::start(&hub, arguments.flooders))?;
    runtime(arguments.threads)?.block_on(load(arguments, &hub))
}

async fn load(arguments: &Arguments, hub: &HubProcess) -> Result<()> {
    let mut tasks = JoinSet::new();
    for _ in 0..arguments.strangers {
        tasks.spawn(pester(hub.listen_address()));
    }
    let secret = |nth: usize| SecretKey::from_bytes(blake3::hash(&nth.to_le_bytes()).as_bytes());
    let secrets = Vec::from_iter((0..arguments.clients).map(secret));
    let keys = Arc::new(Vec::from_iter(secrets.iter().map(SecretKey::public)));
    let (address, steps): (Hub, _) = (hub.address().parse()?, watch::Sender::new(None));
    let connect = |secret: SecretKey| {
        let address = address.clone();
        tokio::spawn(async move { address.connect(&secret).await.map_err(|error| anyhow!(error)) })
    };
    let began = Instant::now();
    let mut clients = stream::iter(secrets).map(connect).buffered(CONNECTING_AT_ONCE).enumerate();
    while let Some((nth, client)) = clients.next().await {
        tasks.spawn(play(client??, nth, keys.clone(), steps.subscribe()));
    }
    let connected_ms = milliseconds(began.elapsed());

    let mut carried = 0.0;
    for &rate in &arguments.packets {
        let (length, pause) =
            (Duration::from_secs_f64(arguments.step_s), Duration::from_secs_f64(1.0 / rate));
        let step = Arc::new(Step { began: Instant::now(), length, pause, tally: Mutex::default() });
        let processor_before = processor_time(hub.id())?;
        steps.send_replace(Some(step.clone()));
        sleep(length + DRAIN.min(length)).await;
        let busy = processor_time(hub.id())? - processor_before;
        let Tally { sent, delays_ms } = std::mem::take(&mut *step.tally.lock());
        let offered = rate * arguments.clients as f64;
        let lost = 1.0 - delays_ms.len() as f64 / sent as f64;
        let delay = Spread::of(delays_ms).context("no packet came through")?;
        let is_carried = lost <= TOLERATED_LOSS
            && delay.p99 <= TOLERATED_DELAY_MS
            && sent as f64 >= (1.0 - TOLERATED_LOSS) * (offered * arguments.step_s).floor()
            && hub.metric("clients")? == (arguments.clients + arguments.flooders) as u64;
        report! {
            "packets_per_second": offered,
            "cores_busy": rounded(busy.as_secs_f64() / arguments.step_s),
            "lost_percent": rounded(100.0 * lost),
            "delay_ms": delay,
            "carried": is_carried,
        }?;
        if !is_carried {
            break;
        }
        carried = offered;
    }
    report! {
        "bench": "hub",
        "clients": arguments.clients,
        "all_connected_ms": connected_ms,
        "strangers_turned_away": hub.metric("turned_away_total")?,
        "flooders": arguments.flooders,
        "packets_received": hub.metric("received_packets_total")?,
        "peak_mb": megabytes(memory(hub.id())?.peak_bytes),
        "packets_per_second": carried,
    }
}

/// Plays the `nth` client through every step.
async fn play(
    mut client: tideline_net::RelayClient,
    nth: usize,
    keys: Arc<Vec<PublicKey>>,
    mut steps: watch::Receiver<Option<Arc<Step>>>,
) -> Result<()> {
    let (mut step, mut sent) = (None::<Arc<Step>>, 0);
    loop {
        let phase = nth as f64 / keys.len() as f64;
        let due = step.as_ref().map(|step| (step, step.pause.mul_f64(sent as f64 + phase)));
        let due = due.filter(|(step, due)| *due < step.length);
        let wake_at = due.map_or_else(Instant::now, |(step, due)| step.began + due);
        tokio::select! {
            changed = steps.changed() => {
                changed?;
                (step, sent) = (steps.borrow().clone(), 0);
            }
            () = sleep_until(wake_at.into()), if due.is_some() => {
                let Some((step, due)) = due else { continue };
                let mut packet = [0; PACKET_BYTES];
                packet[..16].copy_from_slice(&due.as_nanos().to_le_bytes());
                let dst_endpoint_id = keys[(nth + 1 + sent % PARTNERS) % keys.len()];
                step.tally.lock().sent += 1;
                sent += 1;
                client.send(ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams: packet.into() }).await?;
            }
            message = client.next() => match message.context("the hub hung up")?? {
                RelayToClientMsg::Ping(data) => client.send(ClientToRelayMsg::Pong(data)).await?,
                RelayToClientMsg::Datagrams { datagrams, .. } => {
                    ensure!(datagrams.contents.len() == PACKET_BYTES, "a packet was changed");
                    let due = u128::from_le_bytes(datagrams.contents[..16].try_into()?);
                    let step = steps.borrow().clone().context("a packet came before any was sent")?;
                    let delay = step.began.elapsed().saturating_sub(Duration::from_nanos(due as u64));
                    step.tally.lock().delays_ms.push(milliseconds(delay));
                }
                _ => {}
            },
        }
    }
}

/// Plays a stranger, who sends the start of a TLS handshake that turns out to be junk.
async fn pester(hub: SocketAddr) -> Result<()> {
    loop {
        if let Ok(mut stream) = TcpStream::connect(hub).await {
            _ = stream.write_all(b"\x16\x03\x01\x00\x05\x01\x00\x00\x01\x00").await;
            _ = stream.read_to_end(&mut Vec::new()).await;
        }
    }
}
