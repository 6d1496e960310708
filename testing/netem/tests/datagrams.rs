//! The rules of the network, shown with bare UDP sockets.

use std::{
    net::UdpSocket,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tideline_netem::{Counters, Host, Link, Network};

const PATIENCE: Duration = Duration::from_secs(20);

struct Machine {
    host: Host,
    socket: UdpSocket,
}

impl Machine {
    fn unattached(network: &Network, link: Link) -> Result<Self> {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        socket.set_read_timeout(Some(PATIENCE))?;
        Ok(Self { host: network.add_host(link)?, socket })
    }

    fn join(network: &Network, link: Link) -> Result<Self> {
        let machine = Self::unattached(network, link)?;
        network.attach(machine.host, machine.socket.local_addr()?);
        Ok(machine)
    }

    /// Sends, and waits until the network has decided the fate of the packet. True if it arrived.
    fn reaches(&self, network: &Network, other: &Self) -> Result<bool> {
        let before = network.counters(self.host, other.host);
        self.socket.send_to(b"?", other.host.public_address())?;
        let after = settled(network, self, other, decided(before) + 1)?;
        let has_arrived = after.delivered_packets > before.delivered_packets;
        if has_arrived {
            assert_eq!(other.socket.recv_from(&mut [0; 8])?, (1, self.host.public_address()));
        }
        Ok(has_arrived)
    }
}

fn decided(counters: Counters) -> u64 {
    counters.delivered_packets
        + counters.lost_packets
        + counters.overflowed_packets
        + counters.blocked_packets
}

fn settled(network: &Network, from: &Machine, to: &Machine, packets: u64) -> Result<Counters> {
    let start = Instant::now();
    while decided(network.counters(from.host, to.host)) < packets {
        ensure!(start.elapsed() < PATIENCE, "packets went missing");
        sleep(Duration::from_micros(100));
    }
    Ok(network.counters(from.host, to.host))
}

fn trio(network: &Network) -> Result<[Machine; 3]> {
    let join = || Machine::join(network, Link::UNLIMITED);
    Ok([join()?, join()?, join()?])
}

#[test]
fn the_seed_decides_which_packets_the_worse_end_loses() -> Result<()> {
    let fates = |seed| -> Result<Vec<bool>> {
        let network = Network::start(seed)?;
        let ana = Machine::join(&network, Link { loss: 0.1, ..Link::UNLIMITED })?;
        let ben = Machine::join(&network, Link { loss: 0.25, ..Link::UNLIMITED })?;
        (0..1000).map(|_| ana.reaches(&network, &ben)).collect()
    };
    let first = fates(1)?;
    assert!((210..290).contains(&first.iter().filter(|&&arrived| !arrived).count()));
    assert_eq!(first, fates(1)?);
    assert_ne!(first, fates(2)?);
    Ok(())
}

#[test]
fn a_partition_separates_only_its_sides() -> Result<()> {
    let network = Network::start(1)?;
    let [ana, ben, cy] = trio(&network)?;
    network.partition(&[vec![ana.host], vec![ben.host]]);
    assert!(!ana.reaches(&network, &ben)? && !ben.reaches(&network, &ana)?);
    assert!(ana.reaches(&network, &cy)? && cy.reaches(&network, &ben)?);
    network.heal();
    assert!(ana.reaches(&network, &ben)?);
    Ok(())
}

#[test]
fn only_hosts_that_share_a_group_may_talk() -> Result<()> {
    let network = Network::start(1)?;
    let [ana, ben, cy] = trio(&network)?;
    network.allow_only(&[vec![ana.host, ben.host], vec![ben.host, cy.host]]);
    assert!(ana.reaches(&network, &ben)? && cy.reaches(&network, &ben)?);
    assert!(!ana.reaches(&network, &cy)?);
    network.allow_all();
    assert!(ana.reaches(&network, &cy)?);
    Ok(())
}

#[test]
fn an_isolated_or_detached_host_hears_nothing() -> Result<()> {
    let network = Network::start(1)?;
    let [ana, ben, cy] = trio(&network)?;
    network.set_isolated(ana.host, true);
    assert!(!ana.reaches(&network, &ben)? && !ben.reaches(&network, &ana)?);
    assert!(ben.reaches(&network, &cy)?);
    network.set_isolated(ana.host, false);
    assert!(ben.reaches(&network, &ana)?);
    network.detach(ana.host);
    assert!(!ben.reaches(&network, &ana)?);
    Ok(())
}

#[test]
fn senders_share_a_downlink_whose_queue_overflows() -> Result<()> {
    let network = Network::start(1)?;
    let [ana, ben, cy] = trio(&network)?;
    // One packet takes a second, and the queue is 20 ms long.
    network.set_link(cy.host, Link { down_kbit: 8, ..Link::UNLIMITED });
    ana.socket.send_to(&[0; 972], cy.host.public_address())?;
    ben.socket.send_to(&[0; 972], cy.host.public_address())?;
    let first = settled(&network, &ana, &cy, 1)?;
    let second = settled(&network, &ben, &cy, 1)?;
    assert_eq!(first.delivered_bytes + second.delivered_bytes, 972);
    assert_eq!(first.overflowed_packets + second.overflowed_packets, 1);
    Ok(())
}

#[test]
fn what_a_process_sends_just_before_it_is_attached_still_arrives() -> Result<()> {
    let network = Network::start(1)?;
    let ana = Machine::unattached(&network, Link::UNLIMITED)?;
    let ben = Machine::join(&network, Link::UNLIMITED)?;
    ana.socket.send_to(b"early", ben.host.public_address())?;
    sleep(Duration::from_millis(50));
    network.attach(ana.host, ana.socket.local_addr()?);
    assert_eq!(ben.socket.recv_from(&mut [0; 8])?, (5, ana.host.public_address()));
    Ok(())
}
