//! Someone who was not given a hub's address can neither use it nor keep others from using it.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use iroh_base::SecretKey;
use iroh_relay::quic::QuicClient;
use tideline_hub::{Config, Server};
use tideline_net::{Hub, Password};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsConnector;

/// How long to wait for an answer that should not come.
const SILENCE: Duration = Duration::from_millis(500);

async fn start(seed: u8) -> Result<Server> {
    Ok(Server::start(Config::new([seed; 32], ([127, 0, 0, 1], 0).into())).await?)
}

fn password_of(hub: &Hub) -> Result<Password> {
    let digits = &hub.to_string()["hub3".len() + 64..][..32];
    Ok(Password(u128::from_str_radix(digits, 16)?.to_be_bytes()))
}

async fn connect(hub: &Hub) -> Result<tideline_net::RelayClient> {
    hub.connect(&SecretKey::from_bytes(&[7; 32])).await.map_err(|error| anyhow!(error))
}

#[tokio::test]
async fn the_wrong_password_is_turned_away() -> Result<()> {
    let hub = start(1).await?;
    let key = hub.address().key().unwrap_or_default();
    let guess = Hub::new(key, Password([0; 16]), vec![hub.listen_address()])?;
    assert!(connect(&guess).await.is_err());
    assert!(hub.metrics().contains("tideline_hub_connections_total 0"));
    connect(hub.address()).await.map(drop)
}

#[tokio::test]
async fn a_machine_that_knows_the_password_but_lacks_the_key_is_not_taken_for_the_hub() -> Result<()>
{
    let (hub, impostor) = (start(1).await?, start(2).await?);
    let key = hub.address().key().unwrap_or_default();
    let diverted =
        Hub::new(key, password_of(impostor.address())?, vec![impostor.listen_address()])?;
    let error = connect(&diverted).await.err().map(|error| format!("{error:?}"));
    assert!(error.as_ref().is_some_and(|error| error.contains("certificate")), "{error:?}");
    Ok(())
}

#[tokio::test]
async fn an_overheard_knock_gets_a_handshake_and_nothing_more() -> Result<()> {
    let hub = start(1).await?;
    let shake_hands = async |protocols| {
        let mut tls = hub.address().tls()?;
        tls.alpn_protocols = protocols;
        let stream = TcpStream::connect(hub.listen_address()).await?;
        anyhow::Ok(TlsConnector::from(Arc::new(tls)).connect("hub".try_into()?, stream).await?)
    };
    assert!(shake_hands(vec![b"http/1.1".into()]).await.is_err());

    let mut stream = shake_hands(vec![password_of(hub.address())?.knock()]).await?;
    stream
        .write_all(b"GET /relay HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer 00\r\n\r\n")
        .await?;
    assert_eq!(stream.read(&mut [0; 64]).await.unwrap_or(0), 0);
    Ok(())
}

#[tokio::test]
async fn silent_callers_are_pushed_out_and_do_not_keep_a_member_from_connecting() -> Result<()> {
    let hub = start(1).await?;
    let mut flood = Vec::new();
    for _ in 0..1500 {
        flood.push(TcpStream::connect(hub.listen_address()).await?);
    }
    connect(hub.address()).await?;
    assert_eq!(timeout(SILENCE, flood[0].read(&mut [0])).await??, 0);
    Ok(())
}

#[tokio::test]
async fn only_a_host_with_a_client_is_told_its_address() -> Result<()> {
    let hub = start(1).await?;
    let socket = noq::Endpoint::client(([127, 0, 0, 1], 0).into())?;
    let asker = QuicClient::new(socket, hub.address().tls()?);
    assert!(timeout(SILENCE, asker.create_conn(hub.listen_address(), "hub")).await.is_err());
    let _client = connect(hub.address()).await?;
    asker.create_conn(hub.listen_address(), "hub").await?;
    Ok(())
}
