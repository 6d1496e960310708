//! Two peers that a hub has introduced stop costing it anything, and can still come back to it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use tideline_hub::Server;
use tideline_net::{Config, Connection, Endpoint, HubState};
use tokio::{
    task::{JoinSet, block_in_place},
    time::{sleep, timeout},
};

const PATIENCE: Duration = Duration::from_secs(60);
/// Longer than the pause between the pings of a path that is kept.
const QUIET: Duration = Duration::from_secs(6);

async fn bind(name: u8) -> Result<Endpoint> {
    Ok(Endpoint::bind(Config::new([name; 32], ([127, 0, 0, 1], 0).into())).await?)
}

/// Has `caller` dial `listener` through the hub alone, and returns both ends.
async fn introduce(
    hub: &Server,
    caller: &Endpoint,
    listener: &Endpoint,
) -> Result<[Connection; 2]> {
    for (one, other) in [(caller, listener), (listener, caller)] {
        one.set_hubs([(hub.address().clone(), [other.key()].into())].into());
    }
    let outgoing = caller.dial(listener.key(), &[]).await?;
    let incoming = listener.accept().await.context("the listener has closed")?;
    incoming.admit();
    Ok([outgoing, incoming])
}

/// Has the second end send a frame to the first, and get it back.
async fn echo([first, second]: &[Connection; 2]) -> Result<()> {
    let (mut asking, mut answer) = second.open_stream().await?;
    asking.send(b"hello".to_vec()).await?;
    let (mut answering, mut question) = first.accept_stream().await?;
    answering.send(question.receive(5).await?.context("no frame")?).await?;
    ensure!(answer.receive(5).await?.is_some(), "no echo");
    Ok(())
}

fn packets(hub: &Server) -> Option<String> {
    let is_count = |line: &&str| line.starts_with("tideline_hub_received_packets_total");
    hub.metrics().lines().find(is_count).map(String::from)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_direct_connection_stops_sending_through_its_hub_and_lives_on() -> Result<()> {
    let hub = Server::start(tideline_hub::Config::new([1; 32], ([127, 0, 0, 1], 0).into())).await?;
    let (ana, ben) = (bind(2).await?, bind(3).await?);
    let ends = introduce(&hub, &ana, &ben).await?;
    let quiet = async {
        let mut before = None;
        while before != packets(&hub) {
            before = packets(&hub);
            sleep(QUIET).await;
        }
        before
    };
    timeout(PATIENCE, quiet).await.context("the hub is still in use")?.context("no count")?;
    echo(&ends).await
}

/// Which path a ping takes is a matter of chance, so one connection shows little.
#[tokio::test(flavor = "multi_thread")]
async fn none_of_many_connections_falls_silent_while_its_hub_path_is_muted() {
    let outlast_muting = || async {
        let config = tideline_hub::Config::new([1; 32], ([127, 0, 0, 1], 0).into());
        let (hub, ana, ben) = (Server::start(config).await?, bind(2).await?, bind(3).await?);
        let ends = introduce(&hub, &ana, &ben).await?;
        sleep(Duration::from_secs(25)).await;
        echo(&ends).await
    };
    let outcomes = JoinSet::from_iter((0..40).map(|_| outlast_muting())).join_all().await;
    let errors = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err()));
    assert!(errors.is_empty(), "{errors:?}");
}

/// Has a caller reach, through a hub, a listener who is slow to take up the call, and who may seek her there.
async fn call_slow_listener(is_sought: bool) -> Result<([Connection; 2], (Server, [Endpoint; 2]))> {
    let knows = Arc::new(|_| {
        block_in_place(|| std::thread::sleep(Duration::from_millis(200)));
        true
    });
    let hub = Server::start(tideline_hub::Config::new([1; 32], ([127, 0, 0, 1], 0).into())).await?;
    let config = Config { knows, ..Config::new([3; 32], ([127, 0, 0, 1], 0).into()) };
    let (ana, ben) = (bind(2).await?, Endpoint::bind(config).await?);
    let sought = is_sought.then(|| ana.key()).into_iter().collect();
    ben.set_hubs([(hub.address().clone(), sought)].into());
    while ben.hubs().iter().any(|(_, state)| *state != HubState::Connected) {
        sleep(Duration::from_millis(20)).await;
    }
    ana.set_hubs([(hub.address().clone(), [ben.key()].into())].into());
    let outgoing = ana.dial(ben.key(), &[]).await?;
    let incoming = ben.accept().await.context("the listener has closed")?;
    Ok(([outgoing, incoming], (hub, [ana, ben])))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_who_is_slow_to_take_up_a_call_takes_the_direct_path_too() -> Result<()> {
    let ([_outgoing, incoming], _running) = call_slow_listener(true).await?;
    let direct = async {
        while incoming.remote_address().is_none() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE / 2, direct).await.context("he still sends through the hub")
}

/// Nothing is held back for a caller who is not sought.
#[tokio::test(flavor = "multi_thread")]
async fn a_connection_outlives_a_direct_path_that_the_listener_never_took() -> Result<()> {
    let (ends, _running) = call_slow_listener(false).await?;
    ensure!(timeout(2 * QUIET, ends[0].closed()).await.is_err(), "it has ended");
    echo(&ends).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_restarts_while_its_hub_path_is_muted_is_answered_there() -> Result<()> {
    let hub = Server::start(tideline_hub::Config::new([1; 32], ([127, 0, 0, 1], 0).into())).await?;
    let (ana, ben) = (bind(2).await?, bind(3).await?);
    let _ends = introduce(&hub, &ana, &ben).await?;
    sleep(Duration::from_millis(8500)).await;
    ben.close().await;
    // A peer that advertises a dead port has no path but the hub's.
    let advertise = Some(([127, 0, 0, 1], 9).into());
    let config = Config { advertise, ..Config::new([3; 32], ([127, 0, 0, 1], 0).into()) };
    let ben = Endpoint::bind(config).await?;
    echo(&introduce(&hub, &ben, &ana).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dial_goes_through_a_hub_that_is_set_only_after_it_has_begun() -> Result<()> {
    let hub = Server::start(tideline_hub::Config::new([1; 32], ([127, 0, 0, 1], 0).into())).await?;
    let (ana, ben) = (bind(2).await?, bind(3).await?);
    ben.set_hubs([(hub.address().clone(), [ana.key()].into())].into());
    let silent = tokio::net::UdpSocket::bind("127.0.0.1:0").await?;
    let old_address = [silent.local_addr()?];
    let load = async {
        _ = silent.recv(&mut [0; 2048]).await;
        ana.set_hubs([(hub.address().clone(), [ben.key()].into())].into());
    };
    let (dialled, ()) = tokio::join!(ana.dial(ben.key(), &old_address), load);
    assert_eq!(dialled?.remote_key(), ben.key());
    Ok(())
}
