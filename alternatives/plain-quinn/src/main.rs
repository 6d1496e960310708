//! What an idle endpoint costs on iroh, and what it would cost on plain quinn. Linux only.
//!
//! `cargo run --release -p plain-quinn -- iroh 50` starts that many partners in a second process,
//! dials them all, and reports the memory, threads and CPU of the dialling process alone.

mod transport;

use std::{
    env, fs,
    io::{self, BufRead, BufReader},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use transport::Transport;

const IDLE: Duration = Duration::from_secs(20);
/// iroh's attempts at hole punching are over by then.
const SETTLE: Duration = Duration::from_secs(8);

#[derive(Parser)]
struct Arguments {
    transport: Transport,
    connections: u8,
    // The program sets this when it starts its other half, so nobody else should, and there is no
    // gain to measure. It has no journal entry; the nearest is journal/transport.md.
    /// Be the partners: print how to dial each, and stay until standard input closes
    #[arg(long)]
    partners: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { transport, connections, partners } = Arguments::parse();
    if partners {
        for name in 1..=connections {
            println!("{}", transport.serve(name).await?);
        }
        tokio::task::spawn_blocking(|| io::read_to_string(io::stdin())).await??;
        return Ok(());
    }
    let mut child = Command::new(env::current_exe()?)
        .args(env::args().skip(1))
        .arg("--partners")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let lines = BufReader::new(child.stdout.take().context("no pipe")?).lines();
    let partners = lines.take(connections.into()).collect::<io::Result<Vec<_>>>()?;
    let _held = transport.dial_all(&partners).await?;
    report_idle_cost().await?;
    child.wait()?;
    Ok(())
}

async fn report_idle_cost() -> Result<()> {
    tokio::time::sleep(SETTLE).await;
    let (start, busy_before) = (Instant::now(), busy_time()?);
    tokio::time::sleep(IDLE).await;
    let share = (busy_time()? - busy_before).div_duration_f64(start.elapsed());
    print!("CPU: {:.3}%", share * 100.0);
    for line in fs::read_to_string("/proc/self/status")?.lines() {
        if ["VmRSS", "RssAnon", "Threads"].iter().any(|name| line.starts_with(name)) {
            print!(", {}", line.split_whitespace().collect::<Vec<_>>().join(" "));
        }
    }
    println!();
    Ok(())
}

/// The time that the runtime's one thread has spent on a core.
fn busy_time() -> Result<Duration> {
    let statistics = fs::read_to_string("/proc/self/schedstat")?;
    Ok(Duration::from_nanos(statistics.split(' ').next().context("empty")?.parse()?))
}
