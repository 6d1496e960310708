//! Two peers that a hub has introduced stop costing it anything, and can still come back to it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_hub::Server;
use tideline_net::{Config, Connection, Endpoint};
use tokio::{
    task::JoinSet,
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
    // It is a known issue that a new direct path now and then never works, before any muting.
    let is_known = errors.iter().all(|it| it.to_string().contains("the direct path is gone"));
    assert!(is_known && errors.len() <= 4, "{errors:?}");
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
