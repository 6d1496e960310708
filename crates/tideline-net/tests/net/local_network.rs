//! What an endpoint does on a local network. Each test runs again inside a network namespace of
//! its own, whose one link leads nowhere, so that no packet can leave.

use std::{
    env, fs,
    io::{self, Read, Write},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tideline_net::{Circle, Config, Discovery, Endpoint, Found, Key, Neighbour};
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
        assert!(std::env::var_os("CI").is_none(), "no network namespace can be made here");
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

fn key_of(name: u8) -> Key {
    ed25519_dalek::SigningKey::from_bytes(&[name; 32]).verifying_key().to_bytes()
}

fn on_every_interface(name: u8) -> Config {
    Config { listen: ([0, 0, 0, 0], 0).into(), ..loopback(name) }
}

/// An endpoint that searches for `colleagues`, in the one dossier that all of these share.
async fn searching(config: Config, colleagues: &[Key]) -> Result<(Endpoint, Discovery)> {
    let endpoint = Endpoint::bind(Config { discovery: true, ..config }).await?;
    let discovery = endpoint.discover().context("discovery is off")?;
    discovery.seek(vec![Circle {
        dossier: [9; 32],
        colleagues: colleagues.into(),
        introduction: Vec::new(),
    }]);
    Ok((endpoint, discovery))
}

/// Waits until a search finds a colleague at `ip`.
async fn found_at(discovery: &mut Discovery, ip: &str) -> Result<Neighbour> {
    loop {
        let found = timeout(Duration::from_secs(30), discovery.next()).await?.context("ended")?;
        if let Found::Neighbour(found) = found
            && found.addresses.iter().any(|address| address.ip().to_string() == ip)
        {
            return Ok(found);
        }
    }
}

fn run(script: &str) -> Result<()> {
    ensure!(Command::new("sh").args(["-c", script]).status()?.success(), "{script} failed");
    Ok(())
}

#[tokio::test]
async fn a_colleague_is_found_and_dialled_and_a_listener_hears_neither_key() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let (ana, _answering) = searching(on_every_interface(1), &[key_of(2)]).await?;
    let listener = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None)?;
    listener.set_reuse_address(true)?;
    listener.bind(&std::net::SocketAddr::from(([0, 0, 0, 0], 7346)).into())?;
    listener.set_nonblocking(true)?;
    let (ben, mut discovery) = searching(on_every_interface(2), &[ana.key()]).await?;

    let neighbour = found_at(&mut discovery, "192.0.2.1").await?;
    let to_ana = ben.dial(neighbour.key, &neighbour.addresses).await?;
    carries_a_frame(&to_ana, &ana.accept().await.context("closed")?).await?;

    let (mut heard, mut buffer) = (Vec::<u8>::new(), [0; 1500]);
    while let Ok(length) = (&listener).read(&mut buffer) {
        heard.extend(&buffer[..length]);
    }
    assert!(!heard.is_empty());
    assert!(!heard.windows(8).any(|it| it == &ana.key()[..8] || it == &ben.key()[..8]));
    Ok(())
}

#[tokio::test]
async fn discovery_works_if_started_before_the_network_and_after_a_change_of_it() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    run("ip address flush dev lan")?;
    let (ana, _answering) = searching(on_every_interface(1), &[key_of(2)]).await?;
    let (_ben, mut discovery) = searching(on_every_interface(2), &[ana.key()]).await?;
    for ip in ["192.0.2.1", "198.51.100.1"] {
        sleep(Duration::from_millis(500)).await;
        run(&format!("ip address flush dev lan && ip address add {ip}/24 dev lan"))?;
        assert_eq!(found_at(&mut discovery, ip).await?.key, ana.key());
    }
    Ok(())
}

#[tokio::test]
async fn discovery_works_on_ipv6_alone() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    run("ip address flush dev lan && echo 0 > /proc/sys/net/ipv6/conf/lan/disable_ipv6 \
        && ip address add 2001:db8::1/64 dev lan nodad")?;
    let on_ipv6 = |name| Config { listen: ([0_u16; 8], 0).into(), ..loopback(name) };
    let (ana, _answering) = searching(on_ipv6(1), &[key_of(2)]).await?;
    let (_ben, mut discovery) = searching(on_ipv6(2), &[ana.key()]).await?;
    assert_eq!(found_at(&mut discovery, "2001:db8::1").await?.key, ana.key());
    Ok(())
}

#[tokio::test]
async fn by_default_an_endpoint_has_one_socket_for_each_family_and_contacts_nobody() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let ana = Endpoint::bind(Config { discovery: true, ..loopback(1) }).await?;
    assert!(ana.discover().is_none());
    let ben = Endpoint::bind(loopback(2)).await?;
    let cy = Endpoint::bind(on_every_interface(3)).await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    carries_a_frame(&to_ben, &to_ana).await?;
    assert!(cy.dial(ana.key(), &[]).await.is_err());
    sleep(Duration::from_secs(3)).await;
    let has_ipv6 = std::net::UdpSocket::bind("[::]:0").is_ok();
    assert_eq!((open_sockets(), packets_sent_on_the_link()?), (3 + usize::from(has_ipv6), 0));
    Ok(())
}

#[tokio::test]
async fn a_relay_whose_name_is_unknown_is_not_looked_up_at_public_resolvers() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let ana = Endpoint::bind(on_every_interface(1)).await?;
    ana.set_hubs([("https://relay.example.org".parse()?, [].into())].into());
    sleep(Duration::from_secs(3)).await;
    assert_eq!(packets_sent_on_the_link()?, 0);
    Ok(())
}
