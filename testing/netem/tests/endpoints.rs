//! The links are really in the path of real endpoints, and stay there.
//!
//! Times are only ever compared with what the link makes impossible, so a slow machine passes.

mod support;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use support::{Peer, exchange};
use tideline_net::{Connection, Disconnected};
use tideline_netem::{Link, Network};
use tokio::time::{sleep, timeout};

async fn pair(near: Link, far: Link) -> Result<(Network, Peer, Peer, Connection)> {
    let network = Network::start(1)?;
    let ana = Peer::join(&network, near).await?;
    let ben = Peer::join(&network, far).await?;
    let connection = ana.dial(&ben).await?;
    Ok((network, ana, ben, connection))
}

async fn timed(connection: &Connection, up_bytes: usize, down_bytes: usize) -> Result<Duration> {
    let start = Instant::now();
    exchange(connection, up_bytes, down_bytes).await?;
    Ok(start.elapsed())
}

#[tokio::test]
async fn an_answer_as_long_as_a_preview_of_300_authors_comes_with_the_handshake() -> Result<()> {
    let network = Network::start(1)?;
    let link = Link { round_trip: Duration::from_millis(250), ..Link::OFFICE };
    let ana = Peer::join(&network, link).await?;
    let ben = Peer::join(&network, Link::UNLIMITED).await?;
    let answering = async {
        let question = ben.endpoint.next_question().await.context("no question")?;
        assert_eq!((question.caller, &question.bytes[..]), (ana.endpoint.key(), &[5; 64][..]));
        question.answer(&[7; 1800]);
        // Nothing more of Ana's reaches Ben, so her half of the handshake is never finished.
        network.set_link(ana.host, Link { up_kbit: 0, ..link });
        Ok(())
    };
    let asking = async {
        let (key, addresses) = (ben.endpoint.key(), ben.endpoint.addresses());
        anyhow::Ok(ana.endpoint.dial_asking(key, &addresses, &[5; 64]).await?.answer().await)
    };
    assert_eq!(tokio::try_join!(answering, asking)?.1, Some(vec![7; 1800]));
    Ok(())
}

#[tokio::test]
async fn no_shorter_route_is_found_however_long_a_connection_lives() -> Result<()> {
    let (network, ana, ben, connection) = pair(Link::UNLIMITED, Link::OFFICE).await?;
    // iroh punches holes at once, and again five seconds later.
    for _ in 0..14 {
        assert!(timed(&connection, 1, 1).await? >= Link::OFFICE.round_trip);
        assert_eq!(connection.remote_address(), Some(ben.host.public_address()));
        sleep(Duration::from_millis(420)).await;
    }
    assert!(timed(&ben.dial(&ana).await?, 1, 1).await? >= Link::OFFICE.round_trip);

    exchange(&connection, 300_000, 100_000).await?;
    assert!(network.counters(ana.host, ben.host).delivered_bytes > 300_000);
    assert!(network.counters(ben.host, ana.host).delivered_bytes > 100_000);

    network.set_isolated(ben.host, true);
    assert!(exchange(&connection, 1, 1).await.is_err());
    assert_eq!(connection.closed().await, Disconnected::Silent);
    Ok(())
}

#[tokio::test]
async fn bandwidth_limits_each_direction_of_a_live_connection() -> Result<()> {
    let (network, ana, _ben, connection) = pair(Link::UNLIMITED, Link::UNLIMITED).await?;
    network.set_link(ana.host, Link::new(20, 8_000, 2_000, 0.0));
    assert!(timed(&connection, 250_000, 0).await? >= Duration::from_secs(1));
    assert!(timed(&connection, 0, 1_000_000).await? >= Duration::from_secs(1));
    Ok(())
}

#[tokio::test]
async fn lost_packets_are_repaired() -> Result<()> {
    let (network, ana, ben, connection) =
        pair(Link::UNLIMITED, Link::new(10, 100_000, 100_000, 0.05)).await?;
    exchange(&connection, 500_000, 500_000).await?;
    assert!(network.counters(ana.host, ben.host).lost_packets > 0);
    assert!(network.counters(ben.host, ana.host).lost_packets > 0);
    Ok(())
}

#[tokio::test]
async fn a_partition_stalls_a_connection_until_it_heals() -> Result<()> {
    let (network, ana, ben, connection) = pair(Link::OFFICE, Link::OFFICE).await?;
    network.partition(&[vec![ana.host], vec![ben.host]]);
    let mut stalled = Box::pin(exchange(&connection, 1, 1));
    assert!(timeout(Duration::from_secs(1), &mut stalled).await.is_err());
    network.heal();
    stalled.await
}

#[tokio::test]
async fn a_restarted_peer_is_reached_at_the_same_public_address() -> Result<()> {
    let (network, ana, ben, old) = pair(Link::OFFICE, Link::OFFICE).await?;
    exchange(&old, 1, 1).await?;
    // The old endpoint falls silent without a goodbye, as a killed process does.
    let restarted = Peer::start(&network, ben.host).await?;
    assert_ne!(restarted.endpoint.listen_address(), ben.endpoint.listen_address());
    exchange(&ana.dial(&ben).await?, 1, 1).await?;
    exchange(&restarted.dial(&ana).await?, 1, 1).await?;
    assert_eq!(old.closed().await, Disconnected::Silent);
    Ok(())
}

#[tokio::test]
async fn a_distant_dial_whose_last_handshake_packet_is_lost_ends_but_not_twice_running()
-> Result<()> {
    let network = Network::start(1)?;
    let link = Link { round_trip: Duration::from_millis(300), ..Link::OFFICE };
    let ana = Peer::join(&network, link).await?;
    let ben = Peer::join(&network, Link::UNLIMITED).await?;
    let (key, addresses) = (ben.endpoint.key(), ben.endpoint.addresses());
    for (is_lost, is_given_up) in [(false, false), (true, true), (true, false)] {
        let connection = ana.endpoint.dial_asking(key, &addresses, b"?").await?;
        // The packet has only just left, and isolation also stops what is under way.
        network.set_isolated(ana.host, is_lost);
        let patience = 3 * connection.round_trip().context("no route")?;
        let ending = timeout(patience, connection.closed()).await.ok();
        assert_eq!(ending == Some(Disconnected::Locally), is_given_up);
        network.set_isolated(ana.host, false);
    }
    Ok(())
}
