//! One hub cannot take a laptop's place at another.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{SinkExt, StreamExt};
use iroh_base::SecretKey;
use iroh_relay::protos::common::FrameType;
use rcgen::{CertificateParams, KeyPair};
use rustls::{ServerConfig, pki_types::PrivatePkcs8KeyDer};
use tideline_hub::{Config, Server};
use tideline_net::{Hub, Key, Password};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_websockets::{ClientBuilder, Message, ServerBuilder};

/// What any client of the relay protocol answers to a challenge. That names no relay, so a hostile hub
/// can have its own client answer another hub's.
fn answer(secret: &SecretKey, challenge: &[u8]) -> Vec<u8> {
    let message = blake3::derive_key("iroh-relay handshake v1 challenge signature", challenge);
    let (key, signature) = (secret.public(), secret.sign(&message).to_bytes());
    [&[FrameType::ClientAuth as u8][..], key.as_bytes(), &[64], &signature].concat()
}

#[tokio::test]
async fn a_signature_that_a_laptop_gave_to_another_hub_admits_nobody() -> Result<()> {
    let hub = Server::start(Config::new([1; 32], ([127, 0, 0, 1], 0).into())).await?;
    let password = hub.address().password().context("a hub has a password")?;
    let mut tls = hub.address().tls()?;
    tls.alpn_protocols = vec![password.knock()];
    let stream = TcpStream::connect(hub.listen_address()).await?;
    let stream = TlsConnector::from(Arc::new(tls)).connect("hub".try_into()?, stream).await?;
    let request = ClientBuilder::new()
        .uri("wss://hub/relay")?
        .add_header("authorization".parse()?, format!("Bearer {}", password.token()).parse()?)?;
    let (mut socket, _) = request.connect_on(stream).await?;

    let challenge = socket.next().await.context("the hub hung up")??.into_payload();
    socket.send(Message::binary(answer(&SecretKey::from_bytes(&[2; 32]), &challenge[1..]))).await?;
    let verdict = socket.next().await.and_then(Result::ok).map(|it| it.as_payload()[0]);
    assert_ne!(verdict, Some(FrameType::ServerConfirmsAuth as u8));
    assert!(hub.metrics().contains("tideline_hub_connections_total 0"));
    Ok(())
}

#[tokio::test]
async fn a_laptop_gives_a_hub_nothing_that_admits_it_to_a_plain_relay() -> Result<()> {
    let (secret, challenge) = (SecretKey::from_bytes(&[2; 32]), [7; 16]);
    let (listener, (key, tls)) = (TcpListener::bind("127.0.0.1:0").await?, hub_identity()?);
    let hub = Hub::new(key, Password([0; 16]), vec![listener.local_addr()?])?;
    let usable = answer(&secret, &challenge);
    tokio::spawn(async move { hub.connect(&secret).await.map(drop) });
    let stream = TlsAcceptor::from(Arc::new(tls)).accept(listener.accept().await?.0).await?;
    assert_ne!(answer_given(stream, &challenge).await?, Some(usable));
    Ok(())
}

/// A key, and a certificate that proves it as a hub's does.
fn hub_identity() -> Result<(Key, ServerConfig)> {
    let pair = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
    let certificate = CertificateParams::default().self_signed(&pair)?;
    let secret = PrivatePkcs8KeyDer::from(pair.serialize_der());
    let tls = ServerConfig::builder_with_provider(iroh_relay::tls::default_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], secret.into())?;
    Ok((pair.public_key_raw().try_into()?, tls))
}

/// A plain relay takes that answer from anyone, so whoever asked for it can be the laptop there.
#[tokio::test]
async fn a_laptop_gives_a_relay_nothing_that_admits_it_to_another() {
    let (secret, challenge) = (SecretKey::from_bytes(&[2; 32]), [7; 16]);
    let given = answer_to_a_hostile_relay(secret.clone(), &challenge).await.expect("it is played");
    let is_usable = given == Some(answer(&secret, &challenge));
    assert!(!is_usable, "the laptop signed a challenge that names no relay");
}

async fn answer_to_a_hostile_relay(secret: SecretKey, challenge: &[u8]) -> Result<Option<Vec<u8>>> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let relay: Hub = format!("http://{}/", listener.local_addr()?).parse()?;
    tokio::spawn(async move { relay.connect(&secret).await.map(drop) });
    answer_given(listener.accept().await?.0, challenge).await
}

/// Plays a relay that challenges the laptop at the other end of `stream`.
async fn answer_given(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    challenge: &[u8],
) -> Result<Option<Vec<u8>>> {
    let server = ServerBuilder::new()
        .add_header("sec-websocket-protocol".parse()?, "iroh-relay-v2".parse()?)?;
    let (_, mut socket) = server.accept(stream).await?;
    socket.send(Message::binary([&[FrameType::ServerChallenge as u8], challenge].concat())).await?;
    Ok(socket.next().await.and_then(Result::ok).map(|it| it.as_payload().to_vec()))
}
