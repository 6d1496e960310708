//! What an endpoint does on a local network. Each test runs again inside a network namespace of
//! its own, whose one link leads nowhere, so that no packet can leave.

use std::{
    env, fs,
    io::{self, Write},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tideline_net::{Config, Endpoint};
use tokio::time::{sleep, timeout};

use crate::{carries_a_frame, connect, loopback};

const INSIDE: &str = "TIDELINE_TEST_IN_NAMESPACE";
/// With IPv6 off, the kernel itself sends nothing on the link. There is no name server.
const SETUP: &str = "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6; ip link set lo up \
    && ip link add lan type veth peer name nowhere && ip address add 192.0.2.1/24 dev lan \
    && ip link set nowhere up && ip link set lan up && ip route add default via 192.0.2.254 \
    && mount --bind /dev/null /etc/resolv.conf";

/// True inside the namespace. Outside, runs the calling test in one, and returns false.
fn enter_namespace() -> Result<bool> {
    if env::var_os(INSIDE).is_some() {
        return Ok(true);
    }
    let unshare = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--net", "--mount", "sh", "-c", script]).env(INSIDE, "1");
        command
    };
    if !unshare(SETUP).output().is_ok_and(|output| output.status.success()) {
        // Unlike `eprintln!`, this is not captured by the test harness.
        writeln!(io::stderr(), "skipped: a network namespace needs Linux, root, unshare and ip")?;
        return Ok(false);
    }
    let status = unshare(&format!("{SETUP} && exec \"$0\" --exact \"$1\""))
        .arg(env::current_exe()?)
        .arg(thread::current().name().context("the test has no name")?)
        .status()?;
    ensure!(status.success(), "the test failed inside its namespace");
    Ok(false)
}

fn packets_sent_on_the_link() -> Result<u64> {
    let table = fs::read_to_string("/proc/net/dev")?;
    let row = table.lines().find_map(|line| line.trim().strip_prefix("lan:")).context("no link")?;
    Ok(row.split_whitespace().nth(9).context("no count")?.parse()?)
}

fn open_sockets() -> usize {
    let tables = ["udp", "udp6", "tcp", "tcp6"].map(|name| format!("/proc/net/{name}"));
    tables.iter().flat_map(fs::read_to_string).map(|table| table.lines().count() - 1).sum()
}

fn on_every_interface(name: u8) -> Config {
    Config { listen: ([0, 0, 0, 0], 0).into(), ..loopback(name) }
}

#[tokio::test]
async fn neighbours_find_each_other_and_connect_by_key_alone() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let ana = Endpoint::bind(Config { discovery: true, ..on_every_interface(1) }).await?;
    let mut neighbours = ana.neighbours().await;
    let ben = Endpoint::bind(Config { discovery: true, ..on_every_interface(2) }).await?;
    let neighbour = timeout(Duration::from_secs(30), neighbours.next()).await?.context("off")?;
    assert_eq!((neighbour.key, neighbour.addresses), (ben.key(), ben.addresses()));

    let to_ben = ana.dial(ben.key(), &[]).await?;
    carries_a_frame(&to_ben, &ben.accept().await.context("closed")?).await?;
    assert!(packets_sent_on_the_link()? > 0);
    Ok(())
}

#[tokio::test]
async fn by_default_an_endpoint_has_one_socket_and_contacts_nobody() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let ana = Endpoint::bind(Config { discovery: true, ..loopback(1) }).await?;
    let ben = Endpoint::bind(loopback(2)).await?;
    let cy = Endpoint::bind(on_every_interface(3)).await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    carries_a_frame(&to_ben, &to_ana).await?;
    assert!(cy.dial(ana.key(), &[]).await.is_err());
    sleep(Duration::from_secs(3)).await;
    assert_eq!((open_sockets(), packets_sent_on_the_link()?), (3, 0));
    Ok(())
}

#[tokio::test]
async fn a_relay_whose_name_is_unknown_is_not_looked_up_at_public_resolvers() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let relay = Some("https://relay.example.org".into());
    let _ana = Endpoint::bind(Config { relay, ..on_every_interface(1) }).await?;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(packets_sent_on_the_link()?, 0);
    Ok(())
}
