//! Binding, dialling and closing, with real sockets on loopback.

use std::{net::UdpSocket, time::Duration};

use anyhow::{Context, Result};
use iroh_relay::server::{RelayConfig, Server, ServerConfig};
use tideline_net::{BindError, Config, DialError, Disconnected, Endpoint, Hub};
use tokio::time::sleep;

use crate::{carries_a_frame, connect, loopback};

async fn two_peers() -> Result<(Endpoint, Endpoint)> {
    Ok((Endpoint::bind(loopback(1)).await?, Endpoint::bind(loopback(2)).await?))
}

#[tokio::test]
async fn each_side_learns_the_key_and_address_of_the_other() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    assert_eq!((to_ben.remote_key(), to_ana.remote_key()), (ben.key(), ana.key()));
    assert_eq!(to_ben.remote_address(), Some(ben.listen_address()));
    assert_eq!(to_ana.remote_address(), Some(ana.listen_address()));
    assert!(to_ben.traffic().sent_bytes >= 1200 && to_ana.traffic().received_bytes >= 1200);
    Ok(())
}

#[tokio::test]
async fn an_endpoint_that_is_closed_links_to_no_hub_again() -> Result<()> {
    let (ana, hub) = (Endpoint::bind(loopback(1)).await?, "http://127.0.0.1:9/".parse::<Hub>()?);
    let hubs_in_use = || {
        ana.set_hubs([(hub.clone(), [].into())].into());
        ana.hubs().len()
    };
    assert_eq!(hubs_in_use(), 1);
    ana.close().await;
    assert_eq!(hubs_in_use(), 0);
    Ok(())
}

#[tokio::test]
async fn the_key_is_the_one_that_signs_operations() -> Result<()> {
    let signer = ed25519_zebra::SigningKey::from([1; 32]);
    let key: [u8; 32] = ed25519_zebra::VerificationKey::from(&signer).into();
    assert_eq!(Endpoint::bind(loopback(1)).await?.key(), key);
    Ok(())
}

#[tokio::test]
async fn a_busy_port_is_named_as_such() -> Result<()> {
    let holder = UdpSocket::bind("127.0.0.1:0")?;
    let listen = holder.local_addr()?;
    for advertise in [None, Some(listen)] {
        let outcome = Endpoint::bind(Config { listen, advertise, ..loopback(1) }).await;
        assert!(matches!(outcome, Err(BindError::PortBusy(busy)) if busy == listen));
    }
    Ok(())
}

#[tokio::test]
async fn whoever_answers_with_another_key_is_refused() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let impostor = Endpoint::bind(loopback(3)).await?;
    let outcome = ana.dial(ben.key(), &impostor.addresses()).await;
    assert!(matches!(outcome, Err(DialError::Failed(_))), "{outcome:?}");
    Ok(())
}

#[tokio::test]
async fn a_neighbour_who_answers_first_does_not_hide_the_peer() -> Result<()> {
    let (ana, neighbour) = two_peers().await?;
    let port = tideline_netem::LastingPort::claim()?;
    let key = *iroh::SecretKey::from_bytes(&[3; 32]).public().as_bytes();
    let addresses = [neighbour.listen_address(), port.address()];
    let late = async {
        sleep(Duration::from_millis(100)).await;
        Endpoint::bind(Config { listen: port.address(), ..loopback(3) }).await
    };
    let (to_ben, ben) = tokio::join!(ana.dial(key, &addresses), late);
    let (to_ben, ben) = (to_ben?, ben?);
    carries_a_frame(&to_ben, &ben.accept().await.context("closed")?).await
}

#[tokio::test]
async fn dialling_a_silent_address_gives_up() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let silent = UdpSocket::bind("127.0.0.1:0")?;
    let outcome = ana.dial(ben.key(), &[silent.local_addr()?]).await;
    assert!(matches!(outcome, Err(DialError::NoAnswer)), "{outcome:?}");
    Ok(())
}

#[tokio::test]
async fn an_idle_connection_outlives_the_limit_on_silence() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    sleep(Duration::from_secs(8)).await;
    carries_a_frame(&to_ben, &to_ana).await
}

#[tokio::test]
async fn closing_tells_the_peer_why_and_ends_accepting() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    to_ana.close("not a member");
    assert_eq!(to_ben.closed().await, Disconnected::ByPeer("not a member".into()));
    ben.close().await;
    assert!(ben.accept().await.is_none());
    Ok(())
}

#[tokio::test]
async fn dropping_a_strangers_connection_closes_it() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    drop(to_ana);
    assert!(matches!(to_ben.closed().await, Disconnected::ByPeer(_)));
    Ok(())
}

#[tokio::test]
async fn a_peer_that_moved_is_dialled_once_the_old_connection_is_closed() -> Result<()> {
    let (ana, ben) = two_peers().await?;
    let (old, to_ana) = connect(&ana, &ben).await?;
    // Dropped with no goodbye, as when a process is killed.
    drop(ben);
    let moved = Endpoint::bind(loopback(2)).await?;
    old.close("replaced");
    drop(to_ana);
    let (to_ben, to_ana) = connect(&ana, &moved).await?;
    assert_eq!(to_ben.remote_address(), Some(moved.listen_address()));
    carries_a_frame(&to_ben, &to_ana).await
}

#[tokio::test]
async fn a_peer_that_advertises_works_with_one_that_does_not() -> Result<()> {
    let advertise = "127.0.0.1:9".parse()?;
    let ana = Endpoint::bind(Config { advertise: Some(advertise), ..loopback(1) }).await?;
    let ben = Endpoint::bind(loopback(2)).await?;
    assert_eq!(ana.addresses(), [advertise]);
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    carries_a_frame(&to_ben, &to_ana).await?;
    let back = ben.dial(ana.key(), &[ana.listen_address()]).await?;
    carries_a_frame(&back, &ana.accept().await.context("closed")?).await
}

#[tokio::test]
async fn a_peer_with_no_known_address_is_reached_through_the_relay() -> Result<()> {
    let mut settings = ServerConfig::default();
    settings.relay = Some(RelayConfig::new(loopback(0).listen));
    let server = Server::spawn(settings).await?;
    let relay: Hub = format!("http://{}", server.http_addr().context("no relay")?).parse()?;

    // One has only IPv4 and, if the machine allows, the other only IPv6: with no
    // direct route to find, everything must pass through the relay.
    let listen = UdpSocket::bind("[::1]:0")
        .map_or(loopback(0).listen, |_| (std::net::Ipv6Addr::LOCALHOST, 0).into());
    let ana = Endpoint::bind(loopback(1)).await?;
    let ben = Endpoint::bind(Config { listen, ..loopback(2) }).await?;
    ana.set_hubs([(relay.clone(), [ben.key()].into())].into());
    ben.set_hubs([(relay, [ana.key()].into())].into());
    let to_ben = ana.dial(ben.key(), &[]).await?;
    carries_a_frame(&to_ben, &ben.accept().await.context("closed")?).await?;
    assert!(listen.is_ipv4() || to_ben.remote_address().is_none());

    let without_relay = Endpoint::bind(loopback(3)).await?;
    assert!(without_relay.dial(ben.key(), &[]).await.is_err());
    Ok(())
}
