//! Endpoints on other networks than loopback: IPv6 alone, networks that change, and forwarded ports.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result};
use iroh_relay::server::{RelayConfig, Server, ServerConfig};
use tideline_net::{Change, Config, Endpoint, Hub};
use tideline_netns::{Host, Internet, Link, Namespace, RouterKind};
use tokio::{
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};

use crate::carries_a_frame;

const PATIENCE: Duration = Duration::from_secs(30);

/// An endpoint whose sockets and threads are all in one namespace.
struct Peer {
    endpoint: Endpoint,
    runtime: Runtime,
}

impl Peer {
    /// Listens where a peer does by default.
    fn start(place: &Namespace, name: u8, port_mapping: bool) -> Result<Self> {
        let listen = (Ipv4Addr::UNSPECIFIED, 7433).into();
        let config = Config { port_mapping, ..Config::new([name; 32], listen) };
        place.enter(|| {
            let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            Ok(Self { endpoint: runtime.block_on(Endpoint::bind(config))?, runtime })
        })
    }

    /// Waits until it offers an address that `is_wanted`.
    fn offers(&self, is_wanted: impl Fn(&SocketAddr) -> bool) -> Result<SocketAddr> {
        let offered = async {
            loop {
                match self.endpoint.addresses().into_iter().find(&is_wanted) {
                    Some(address) => return address,
                    None => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        let offered = self.runtime.block_on(async { timeout(PATIENCE, offered).await });
        offered.with_context(|| format!("it offers only {:?}", self.endpoint.addresses()))
    }

    fn reaches(&self, other: &Self, address: SocketAddr) -> Result<()> {
        self.runtime.block_on(async {
            let outgoing = self.endpoint.dial(other.endpoint.key(), &[address]).await?;
            carries_a_frame(&outgoing, &other.endpoint.accept().await.context("closed")?).await
        })
    }
}

#[test]
fn a_peer_that_listens_on_every_address_dials_and_answers_over_ipv6() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let server = internet.server(Link::UNLIMITED)?;
    let home = internet.router(RouterKind::OnlyIpv6, Link::UNLIMITED)?;
    let mut laptop = Host::new()?;
    laptop.join(&home)?;
    let (ana, ben) = (Peer::start(&laptop, 1, false)?, Peer::start(&server, 2, false)?);
    let address = ben.offers(SocketAddr::is_ipv6)?;
    assert_eq!(address, (server.ipv6(), 7433).into());
    ana.reaches(&ben, address)
}

#[test]
fn a_peer_that_maps_a_port_can_be_dialled_on_each_network_that_it_joins() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let (server, mut laptop) = (internet.server(Link::UNLIMITED)?, Host::new()?);
    let ana = Peer::start(&laptop, 1, true)?;
    let mut earlier = None;
    for caller in [2, 3] {
        let home = internet.router(RouterKind::RandomPorts, Link::UNLIMITED)?;
        home.offer_port_mapping()?;
        laptop.join(&home)?;
        let mapped = ana.offers(|address| address.port() != 7433 && Some(*address) != earlier)?;
        let caller = Peer::start(&server, caller, false)?;
        caller.reaches(&ana, mapped)?;
        assert!(earlier.replace(mapped).is_none_or(|old| !ana.endpoint.addresses().contains(&old)));
        caller.runtime.block_on(caller.endpoint.close());
    }
    Ok(())
}

#[test]
fn a_router_that_missed_the_request_for_a_port_is_soon_asked_again() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let home = internet.router(RouterKind::RandomPorts, Link::UNLIMITED)?;
    let mut laptop = Host::new()?;
    laptop.join(&home)?;
    let ana = Peer::start(&laptop, 1, true)?;
    std::thread::sleep(Duration::from_secs(2));
    home.offer_port_mapping()?;
    ana.offers(|address| address.port() != 7433).map(drop)
}

#[test]
fn gaining_an_address_is_told_apart_from_changing_networks() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let home = internet.router(RouterKind::KeepsPorts, Link::UNLIMITED)?;
    let mut laptop = Host::new()?;
    laptop.join(&home)?;
    let ana = Peer::start(&laptop, 1, false)?;
    let mut changes = ana.endpoint.changes();
    let mut next_change = || -> Result<Change> {
        Ok(ana.runtime.block_on(async { timeout(PATIENCE, changes.recv()).await })??)
    };
    laptop.ip("address add 2001:db8:ffff::2/64 dev wlan0")?;
    assert_eq!(next_change()?, Change::NewAddress);
    laptop.leave()?;
    assert_eq!(next_change()?, Change::Network);
    Ok(())
}

#[test]
fn a_lost_address_strands_only_its_own_connections_and_guests_come_last() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let server = internet.server(Link::UNLIMITED)?;
    let home = internet.router(RouterKind::KeepsPorts, Link::UNLIMITED)?;
    let mut laptop = Host::new()?;
    laptop.join(&home)?;
    laptop.ip("link add docker0 type veth peer name inner\nlink set inner up")?;
    laptop.ip("address add 1.0.0.1/24 dev docker0\nlink set docker0 up")?;
    let (ana, ben) = (Peer::start(&laptop, 1, false)?, Peer::start(&server, 2, false)?);
    let of_guests = ana.offers(|it| it.ip() == Ipv4Addr::new(1, 0, 0, 1))?;
    assert_eq!(ana.endpoint.addresses().last(), Some(&of_guests));
    let address = (server.ipv4(), 7433).into();
    let connection = ana.runtime.block_on(ana.endpoint.dial(ben.endpoint.key(), &[address]))?;
    let mut changes = ana.endpoint.changes();
    laptop.ip("link set docker0 down")?;
    let change = ana.runtime.block_on(async { timeout(PATIENCE, changes.recv()).await })??;
    assert_eq!((change, ana.endpoint.is_stranded(&connection)), (Change::LostAddress, false));
    laptop.leave()?;
    ana.runtime.block_on(async { timeout(PATIENCE, changes.recv()).await })??;
    assert!(ana.endpoint.is_stranded(&connection));
    Ok(())
}

/// QUIC alone would try two or three times in these three seconds.
#[test]
fn a_connection_whose_line_is_down_keeps_trying_at_a_steady_pace() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let server = internet.server(Link::UNLIMITED)?;
    let home = internet.router(RouterKind::KeepsPorts, Link::UNLIMITED)?;
    let mut laptop = Host::new()?;
    laptop.join(&home)?;
    let (ana, ben) = (Peer::start(&laptop, 1, false)?, Peer::start(&server, 2, false)?);
    ana.runtime.block_on(async {
        let address = (server.ipv4(), 7433).into();
        let outgoing = ana.endpoint.dial(ben.endpoint.key(), &[address]).await?;
        let incoming = ben.endpoint.accept().await.context("closed")?;
        carries_a_frame(&outgoing, &incoming).await?;

        home.set_online(false);
        outgoing.open_stream().await?.0.send(&b"an edit"[..]).await?;
        sleep(Duration::from_secs(1)).await;
        let mut totals = BTreeSet::new();
        for _ in 0..15 {
            totals.insert(outgoing.traffic().sent_bytes);
            sleep(Duration::from_millis(200)).await;
        }
        assert!(totals.len() > 6, "it had sent {totals:?}");
        Ok(())
    })
}

#[test]
fn a_connection_that_loses_its_direct_path_ends_and_the_next_goes_through_the_hub() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let [anas, bens, rack] = [(); 3].map(|()| internet.server(Link::UNLIMITED));
    let (anas, bens, rack) = (anas?, bens?, rack?);
    let (ana, ben) = (Peer::start(&anas, 1, false)?, Peer::start(&bens, 2, false)?);
    let operator = Peer::start(&rack, 3, false)?;
    let mut config = ServerConfig::default();
    config.relay = Some(RelayConfig::new((rack.ipv4(), 80)));
    let _relay = rack.enter(|| Ok(operator.runtime.block_on(Server::spawn(config))?))?;
    let hub: Hub = format!("http://{}", rack.ipv4()).parse()?;
    for (one, other) in [(&ana, &ben), (&ben, &ana)] {
        one.endpoint.set_hubs([(hub.clone(), [other.endpoint.key()].into())].into());
    }
    let story = async {
        let first = ana.endpoint.dial(ben.endpoint.key(), &[]).await?;
        let _accepted = ben.endpoint.accept().await;
        while first.remote_address().is_none() {
            sleep(Duration::from_millis(20)).await;
        }
        anas.ip(&format!(
            "route add blackhole {}\nroute add blackhole {}",
            bens.ipv4(),
            bens.ipv6()
        ))?;
        first.closed().await;
        let second = ana.endpoint.dial(ben.endpoint.key(), &[]).await?;
        carries_a_frame(&second, &ben.endpoint.accept().await.context("closed")?).await
    };
    ana.runtime.block_on(async { timeout(PATIENCE, story).await })?
}
