//! Lost packets leave gaps in a stream, and `tideline-net` itself holds what comes behind them.

use anyhow::{Context, Result};
use tideline_net::{Budget, Config, Endpoint};
use tideline_netem::{Link, Network};

/// Frames that all differ, and are too short to be charged for themselves.
fn frames() -> Vec<Vec<u8>> {
    (0..300_u16).map(|nth| nth.to_le_bytes().repeat(500)).collect()
}

/// The frames that reach a peer with this budget over a lossy link.
async fn received(budget_bytes: usize) -> Result<Vec<Vec<u8>>> {
    let network = Network::start(1)?;
    let join = async |name| {
        let host = network.add_host(Link::UNLIMITED)?;
        let (advertise, budget) = (Some(host.public_address()), Budget::new(budget_bytes));
        let config = Config::new([name; 32], "127.0.0.1:0".parse()?);
        let endpoint = Endpoint::bind(Config { advertise, budget, ..config }).await?;
        network.attach(host, endpoint.listen_address());
        anyhow::Ok((host, endpoint))
    };
    let ((anas_host, ana), (_, ben)) = (join(1).await?, join(2).await?);
    let to_ben = ana.dial(ben.key(), &ben.addresses()).await?;
    let to_ana = ben.accept().await.context("closed")?;
    to_ana.admit();
    network.set_link(anas_host, Link::new(20, 100_000, 100_000, 0.05));

    let (mut sender, _) = to_ben.open_stream().await?;
    tokio::spawn(async move {
        for frame in frames() {
            sender.send(frame).await?;
        }
        sender.finish().await
    });
    let (_, mut receiver) = to_ana.accept_stream().await?;
    let mut received = Vec::new();
    while let Some(frame) = receiver.receive(1000).await? {
        received.push(frame);
    }
    Ok(received)
}

#[tokio::test]
async fn what_comes_behind_a_gap_is_read_in_its_place() -> Result<()> {
    assert!(received(4 << 20).await? == frames());
    Ok(())
}

#[tokio::test]
async fn what_comes_behind_a_gap_is_charged_to_its_connection() -> Result<()> {
    let error = received(4000).await.err().context("it stayed within its budget")?;
    assert_eq!(error.to_string(), "the connection was closed on this side");
    Ok(())
}
