//! `tideline-lab fleet`: one machine's share of the whole cooperative, each peer its own process.
//!
//! The machines never coordinate. Each is given the same [`Workload`], list of hosts and start, works
//! out the same [`Plan`], plays its own people's parts, and writes [`Record`]s for
//! [`report`](mod@crate::report). Delays between sites, the split and real power cuts are for whoever
//! runs the machines to make, at the times that `--prepare` prints. After a power cut the same
//! command takes up the plan again.

mod adversary;
mod cores;
mod echo;
mod gauge;
mod histogram;
mod homes;
mod laptop;
mod machine;
mod places;
mod plan;
pub mod record;
mod spent;
mod timetable;
mod watcher;
mod workload;

use std::{
    net::{IpAddr, ToSocketAddrs},
    path::PathBuf,
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, ensure};
pub use cores::{CORE_STATES, CoreTimes};
pub use histogram::Histogram;
use machine::Machine;
pub use places::{Place, SAMPLE};
pub use plan::{AUTHOR_SKEW, DOSSIER_SKEW, Keystroke, Plan, Removal};
pub use record::Record;
use record::Recorder;
use serde_json::json;
pub use spent::Spent;
use tideline_disk_faults::SlowSyncs;
use tideline_harness::Sandbox;
pub use timetable::{Phase, SECOND, Time, Timetable};
pub use workload::{Cast, Person, Shape, Workload};

use crate::output::print_line;

/// The arguments of `fleet`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: Workload,
    /// Every machine, by name or address
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    /// Which of them this is, from 0
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// The first of each machine's UDP ports. It needs one for each of its peers, and one more
    #[arg(long, default_value_t = 10_000)]
    port: u16,
    /// When the morning begins, in Unix seconds [default: once the homes are written]
    #[arg(long)]
    start: Option<u64>,
    /// Where the peers' homes are kept, for one run [default: a temporary directory]
    #[arg(long)]
    homes: Option<PathBuf>,
    /// The least that a disk sync takes, in milliseconds [default: this machine's]
    #[arg(long)]
    sync_ms: Option<u64>,
    /// Where to write this machine's records
    #[arg(long)]
    records: PathBuf,
    // Lets a fleet run on separate machines. Off because it then plays nothing itself. Turn it on
    // when you will start the peers. The gain was not measured. It has no journal entry; the
    // nearest is journal/fleet.md.
    /// Only writes the homes, and prints the timetable
    #[arg(long, requires = "homes")]
    prepare: bool,
}

/// Plays this machine's part, from now or the start to the audit.
pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { workload, hosts, index, port, start, homes, sync_ms, records, prepare } =
        arguments;
    ensure!(*index < hosts.len(), "--index must be less than the number of --hosts");
    ensure!(hosts.len() == 1 || start.is_some() || *prepare, "several machines need a --start");
    let plan = Plan::new(workload.clone(), hosts.len())?;
    let has_port = |place: &Place| usize::from(*port) + place.rank < u16::MAX.into();
    ensure!(plan.places.iter().all(has_port), "--port leaves too few ports for the peers");
    let sandbox = Sandbox::new()?;
    let homes = homes.clone().unwrap_or_else(|| sandbox.path().into());
    let people = Vec::from_iter((0..workload.people).filter(|&it| plan.machine_of(it) == *index));
    homes::prepare(&plan, &people, &homes)?;
    if *prepare {
        let phases = plan.timetable.phases().iter();
        let phases = phases.map(|(phase, span)| (phase.to_string(), span.start / SECOND));
        let blackout = plan.timetable.blackout();
        return print_line(&json!({"phases_s": Vec::from_iter(phases), "blackout_ms": blackout}));
    }
    let slow = |ms| SlowSyncs::new(sandbox.path(), Duration::from_millis(ms));
    let machine = Machine {
        slow_syncs: sync_ms.map(slow).transpose()?,
        index: *index,
        hosts: hosts.iter().map(|host| resolve(host)).collect::<Result<_>>()?,
        port: *port,
        start: start.map_or_else(SystemTime::now, |start| UNIX_EPOCH + Duration::from_secs(start)),
        recorder: Recorder::open(records, *index)?,
        arrivals: Default::default(),
        running: Default::default(),
        plan,
        homes,
        sandbox,
    };
    machine.play(&people)
}

fn resolve(host: &str) -> Result<IpAddr> {
    let found = (host, 0).to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    Ok(found.with_context(|| format!("cannot find the host {host:?}"))?.ip())
}

/// Does `work` on every item at once, each on a thread of its own.
fn all<T: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads
            .into_iter()
            .try_for_each(|it| it.join().map_err(|_| anyhow!("a thread panicked"))?)
    })
}
