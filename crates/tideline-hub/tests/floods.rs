//! Someone who has a hub's address, as a removed member does, cannot keep others from using it.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::{SinkExt, StreamExt};
use iroh_base::{PublicKey, SecretKey};
use iroh_relay::{
    client::Client,
    protos::relay::{ClientToRelayMsg, RelayToClientMsg},
};
use tideline_hub::{Config, Server};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(20);

/// A hub, and three clients of it with their keys.
async fn start() -> Result<(Server, [(Client, PublicKey); 3])> {
    let hub = Server::start(Config::new([1; 32], ([127, 0, 0, 1], 0).into())).await?;
    let connect = async |seed| {
        let secret = SecretKey::from_bytes(&[seed; 32]);
        let client = hub.address().connect(&secret).await.map_err(|error| anyhow!(error))?;
        anyhow::Ok((client, secret.public()))
    };
    let clients = [connect(2).await?, connect(3).await?, connect(4).await?];
    Ok((hub, clients))
}

async fn send(client: &mut Client, to: PublicKey, packet: &[u8]) -> Result<()> {
    let datagrams = packet.into();
    Ok(client.send(ClientToRelayMsg::Datagrams { dst_endpoint_id: to, datagrams }).await?)
}

/// Waits until the hub has dealt with all that a client has sent.
async fn ping(client: &mut Client) -> Result<()> {
    client.send(ClientToRelayMsg::Ping([7; 8])).await?;
    while client.next().await.context("the hub hung up")?? != RelayToClientMsg::Pong([7; 8]) {}
    Ok(())
}

/// Reads until a packet comes from `sender`, and says how many bytes came before it.
async fn bytes_before(client: &mut Client, sender: PublicKey) -> Result<usize> {
    let mut bytes = 0;
    loop {
        let message = timeout(PATIENCE, client.next()).await?.context("the hub hung up")??;
        if let RelayToClientMsg::Datagrams { remote_endpoint_id, datagrams } = message {
            if remote_endpoint_id == sender {
                return Ok(bytes);
            }
            bytes += datagrams.contents.len();
        }
    }
}

#[tokio::test]
async fn a_colleagues_packet_passes_a_flood_that_is_aimed_at_a_slow_laptop() -> Result<()> {
    let (_hub, [(mut victim, victims_key), (mut flooder, _), (mut colleague, colleagues_key)]) =
        start().await?;
    for _ in 0..12_000 {
        send(&mut flooder, victims_key, &[0; 1200]).await?;
    }
    ping(&mut flooder).await?;
    send(&mut colleague, victims_key, b"an edit").await?;
    ping(&mut colleague).await?;
    // What comes first had already reached the victim's own kernel.
    assert!(bytes_before(&mut victim, colleagues_key).await? < 1 << 20);
    Ok(())
}

#[tokio::test]
async fn those_whom_a_client_has_called_are_told_when_it_leaves() -> Result<()> {
    let (_hub, [(mut stayer, stayers_key), (mut leaver, leavers_key), _]) = start().await?;
    send(&mut leaver, stayers_key, b"?").await?;
    bytes_before(&mut stayer, leavers_key).await?;
    drop(leaver);
    let news = timeout(PATIENCE, stayer.next()).await?.context("the hub hung up")??;
    assert_eq!(news, RelayToClientMsg::EndpointGone(leavers_key));
    Ok(())
}
