//! Speaking iroh's relay protocol to a plain relay, under a [`Mask`]. The library's own client cannot,
//! since it signs only with a key that has a seed.

use std::{future::ready, io, num::NonZeroU16};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use iroh::SecretKey;
use iroh_relay::{
    http::{ProtocolVersion, RELAY_PATH},
    protos::{
        common::FrameType,
        relay::{ClientToRelayMsg, Datagrams, RelayToClientMsg},
    },
};
use tokio_websockets::{ClientBuilder, Limits, Message, WebSocketStream};
use url::Url;

use super::{RelayClient, mask::Mask, tunnel::Tunnel};
use crate::{Cause, limits};

/// Connects as the holder of `secret` to the relay at `url`, to which `tunnel` leads.
pub(super) async fn connect(
    tunnel: Tunnel,
    url: &Url,
    secret: &SecretKey,
) -> Result<RelayClient, Cause> {
    let (mask, mut target) = (Mask::of(url), url.clone());
    target.set_path(RELAY_PATH);
    let request = ClientBuilder::new()
        .uri(&target.as_str().replacen("http", "ws", 1))?
        .add_header("sec-websocket-protocol".parse()?, ProtocolVersion::all_as_header_value())?
        .limits(Limits::default().max_payload_len(Some(limits::RELAY_FRAME_BYTES)));
    let (mut socket, _) = request.connect_on(tunnel).await?;

    let challenge = expect(&mut socket, FrameType::ServerChallenge).await?;
    let message = blake3::derive_key("iroh-relay handshake v1 challenge signature", &challenge);
    let (key, signature) = mask.sign(secret, &message);
    socket
        .send(frame(FrameType::ClientAuth, &[&key, &[signature.len() as u8], &signature]))
        .await?;
    expect(&mut socket, FrameType::ServerConfirmsAuth).await?;

    let frames = (socket.map_err(io::Error::other))
        .try_filter_map(move |message| ready(Ok(decode(&mask, message))))
        .sink_map_err(io::Error::other);
    Ok(Box::pin(frames.with(move |message| {
        ready(encode(&mask, message).ok_or(io::Error::from(io::ErrorKind::InvalidInput)))
    })))
}

/// What follows the type of the next frame, which must be this one.
async fn expect(socket: &mut WebSocketStream<Tunnel>, kind: FrameType) -> Result<Vec<u8>, Cause> {
    let message = socket.next().await.ok_or("it hung up")??;
    let rest = message.as_payload().strip_prefix(&[kind as u8]);
    Ok(rest.ok_or("it does not admit this key")?.into())
}

fn frame(kind: FrameType, parts: &[&[u8]]) -> Message {
    Message::binary([&[&[kind as u8][..]], parts].concat().concat())
}

/// The zero before a batch of packets says that they have no mark of congestion.
fn encode(mask: &Mask, message: ClientToRelayMsg) -> Option<Message> {
    Some(match message {
        ClientToRelayMsg::Ping(data) => frame(FrameType::Ping, &[&data]),
        ClientToRelayMsg::Pong(data) => frame(FrameType::Pong, &[&data]),
        ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams } => {
            let (to, contents) = (mask.put_on(dst_endpoint_id)?, &datagrams.contents);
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
fn decode(mask: &Mask, message: Message) -> Option<RelayToClientMsg> {
    let (&kind, rest) = message.as_payload().split_first().filter(|_| message.is_binary())?;
    let kind = FrameType::from_repr(kind.into())?;
    match kind {
        FrameType::Ping => Some(RelayToClientMsg::Ping(rest.try_into().ok()?)),
        FrameType::Pong => Some(RelayToClientMsg::Pong(rest.try_into().ok()?)),
        FrameType::EndpointGone => {
            mask.take_off(rest.try_into().ok()?).map(RelayToClientMsg::EndpointGone)
        }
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
            Some(RelayToClientMsg::Datagrams {
                remote_endpoint_id: mask.take_off(from)?,
                datagrams,
            })
        }
        _ => None,
    }
}
