//! Speaking iroh's relay protocol: to a hub, or to a plain relay under a [`Mask`]. The library's own client
//! cannot sign with a masked key, and makes its own TCP connection, for which it allows only 1.5 s.

use std::{future::ready, io, num::NonZeroU16};

use base64::{
    Engine,
    engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD},
};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use iroh::{PublicKey, SecretKey};
use iroh_relay::{
    http::{CLIENT_AUTH_HEADER, ProtocolVersion, RELAY_PATH},
    protos::{
        common::FrameType,
        relay::{ClientToRelayMsg, Datagrams, RelayToClientMsg},
    },
};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio_rustls::client::TlsStream;
use tokio_websockets::{ClientBuilder, Config, Limits, Message, WebSocketStream};
use url::Url;

use super::{
    RelayClient,
    mask::Mask,
    tunnel::{Duplex, Tunnel},
};
use crate::{Cause, PROTOCOL, desk, limits};

/// Becomes a hub's client, and says whether that has a desk of our protocol. The key signs a secret of the TLS session, so its
/// proof is good nowhere else. The `opening` follows the request at once, which saves a round trip: the hub has
/// proved its key, and nothing between can read either.
pub(super) async fn enter_hub(
    mut session: TlsStream<Tunnel>,
    url: &Url,
    secret: &SecretKey,
    token: &str,
    opening: Vec<ClientToRelayMsg>,
) -> Result<(RelayClient, bool), Cause> {
    let (key, (_, tls)) = (*secret.public().as_bytes(), session.get_ref());
    let exported = tls.export_keying_material([0; 32], b"iroh-relay handshake v1", Some(&key))?;
    let (message, suffix) = exported.split_at(16);
    let signature = secret.sign(message).to_bytes();
    let proof = [&key[..], &[signature.len() as u8], &signature, suffix].concat();
    let (proof, nonce) =
        (URL_SAFE_NO_PAD.encode(proof), STANDARD.encode(rand::random::<[u8; 16]>()));
    let (host, versions) = (url.authority(), ProtocolVersion::all_as_header_value());
    let desk = format!("{}: {PROTOCOL}\r\n", desk::HEADER);
    let request = format!(
        "GET {RELAY_PATH} HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: {nonce}\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: {}\r\n\
         Authorization: Bearer {token}\r\n{CLIENT_AUTH_HEADER}: {proof}\r\n{desk}\r\n",
        versions.to_str()?
    );
    session.write_all(request.as_bytes()).await?;
    let mut socket = request_for(url)?.take_over(session);
    for message in opening.into_iter().filter_map(|it| encode(None, it)) {
        socket.feed(message).await?;
    }
    socket.flush().await?;
    let response = read_head(socket.get_mut(), limits::HUB_RESPONSE_BYTES).await?;
    response.starts_with("HTTP/1.1 101").then_some(()).ok_or("it does not admit this key")?;
    expect(&mut socket, FrameType::ServerConfirmsAuth).await?;
    Ok((framed(socket, None), response.contains(&desk)))
}

/// Reads the head of an HTTP message, and nothing beyond it.
pub async fn read_head(stream: impl AsyncBufRead + Unpin, most_bytes: u64) -> io::Result<String> {
    let (mut stream, mut head) = (stream.take(most_bytes), String::new());
    while !head.ends_with("\r\n\r\n") {
        if stream.read_line(&mut head).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(head)
}

/// Connects as the holder of `secret` to the plain relay at `url`, to which `tunnel` leads.
pub(super) async fn enter_plain_relay(
    tunnel: Tunnel,
    url: &Url,
    secret: &SecretKey,
) -> Result<RelayClient, Cause> {
    let mask = Mask::of(url);
    let (mut socket, _) = request_for(url)?.connect_on(tunnel).await?;
    let challenge = expect(&mut socket, FrameType::ServerChallenge).await?;
    let message = blake3::derive_key("iroh-relay handshake v1 challenge signature", &challenge);
    let (key, signature) = mask.sign(secret, &message);
    socket
        .send(frame(FrameType::ClientAuth, &[&key, &[signature.len() as u8], &signature]))
        .await?;
    expect(&mut socket, FrameType::ServerConfirmsAuth).await?;
    Ok(framed(socket, Some(mask)))
}

/// The request for a WebSocket, which writes nothing until it is flushed.
fn request_for(url: &Url) -> Result<ClientBuilder<'static>, Cause> {
    let mut target = url.clone();
    target.set_path(RELAY_PATH);
    Ok(ClientBuilder::new()
        .uri(&target.as_str().replacen("http", "ws", 1))?
        .add_header("sec-websocket-protocol".parse()?, ProtocolVersion::all_as_header_value())?
        .config(Config::default().flush_threshold(usize::MAX))
        .limits(Limits::default().max_payload_len(Some(limits::RELAY_FRAME_BYTES))))
}

fn framed(socket: WebSocketStream<impl Duplex + 'static>, mask: Option<Mask>) -> RelayClient {
    let frames = (socket.map_err(io::Error::other))
        .try_filter_map(move |message| ready(Ok(decode(mask.as_ref(), message))))
        .sink_map_err(io::Error::other);
    Box::pin(frames.with(move |message| {
        ready(encode(mask.as_ref(), message).ok_or(io::Error::from(io::ErrorKind::InvalidInput)))
    }))
}

/// A hub's refusal of a link, for this reason. It has read nothing that was sent with the opening.
#[derive(Debug, thiserror::Error)]
#[error("it does not admit this key: {0}")]
pub(super) struct Denied(String);

/// What follows the type of the next frame, which must be this one.
async fn expect(
    socket: &mut WebSocketStream<impl Duplex>,
    kind: FrameType,
) -> Result<Vec<u8>, Cause> {
    let message = socket.next().await.ok_or("it hung up")??;
    match &message.as_payload()[..] {
        [first, rest @ ..] if *first == kind as u8 => Ok(rest.into()),
        [first, _length, reason @ ..] if *first == FrameType::ServerDeniesAuth as u8 => {
            let reason = reason[..reason.len().min(limits::RELAY_REASON_BYTES)].escape_ascii();
            Err(Denied(reason.to_string()).into())
        }
        _ => Err("it does not admit this key".into()),
    }
}

fn frame(kind: FrameType, parts: &[&[u8]]) -> Message {
    Message::binary([&[&[kind as u8][..]], parts].concat().concat())
}

/// The zero before a batch of packets says that they have no mark of congestion.
fn encode(mask: Option<&Mask>, message: ClientToRelayMsg) -> Option<Message> {
    Some(match message {
        ClientToRelayMsg::Ping(data) => frame(FrameType::Ping, &[&data]),
        ClientToRelayMsg::Pong(data) => frame(FrameType::Pong, &[&data]),
        ClientToRelayMsg::Datagrams { dst_endpoint_id: to, datagrams } => {
            let to = mask.map_or(Some(*to.as_bytes()), |mask| mask.put_on(to))?;
            let contents = &datagrams.contents;
            match datagrams.segment_size.map(|size| size.get().to_be_bytes()) {
                None => frame(FrameType::ClientToRelayDatagram, &[&to, &[0], contents]),
                Some(size) => {
                    frame(FrameType::ClientToRelayDatagramBatch, &[&to, &[0], &size, contents])
                }
            }
        }
        _ => return None,
    })
}

/// Frames that a peer has no use for are passed over, as are malformed ones.
fn decode(mask: Option<&Mask>, message: Message) -> Option<RelayToClientMsg> {
    let peer = |shown: &[u8; 32]| match mask {
        Some(mask) => mask.take_off(shown),
        None if shown == desk::key().as_bytes() => Some(desk::key()),
        None => PublicKey::from_bytes(shown).ok(),
    };
    let (&kind, rest) = message.as_payload().split_first().filter(|_| message.is_binary())?;
    let kind = FrameType::from_repr(kind.into())?;
    match kind {
        FrameType::Ping => Some(RelayToClientMsg::Ping(rest.try_into().ok()?)),
        FrameType::Pong => Some(RelayToClientMsg::Pong(rest.try_into().ok()?)),
        FrameType::EndpointGone => peer(rest.try_into().ok()?).map(RelayToClientMsg::EndpointGone),
        FrameType::RelayToClientDatagram | FrameType::RelayToClientDatagramBatch => {
            let (from, rest) = rest.split_first_chunk()?;
            let (_congestion_mark, rest) = rest.split_first()?;
            let (size, contents) = match kind {
                FrameType::RelayToClientDatagram => (&[0; 2], rest),
                _ => rest.split_first_chunk()?,
            };
            let segment_size = NonZeroU16::new(u16::from_be_bytes(*size));
            let contents = Bytes::copy_from_slice(contents);
            let datagrams = Datagrams { ecn: None, segment_size, contents };
            Some(RelayToClientMsg::Datagrams { remote_endpoint_id: peer(from)?, datagrams })
        }
        _ => None,
    }
}
