//! A caller's WebSocket, as the stream of binary messages that the relay protocol runs on.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::http::{
    HeaderMap,
    header::{AUTHORIZATION, SEC_WEBSOCKET_PROTOCOL},
};
use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use iroh_relay::{
    ExportKeyingMaterial, MAX_PACKET_SIZE, http::ProtocolVersion, protos::streams::StreamError,
};
use tideline_net::{Account, Cause, Charge, PROTOCOL, desk, read_head};
use tokio::io::{AsyncWriteExt, join};
use tokio_rustls::server::TlsStream;
use tokio_websockets::{Limits, Message, ServerBuilder, WebSocketStream};

use super::throttle::Throttled;
use crate::limits;

pub(super) struct WebSocket {
    stream: WebSocketStream<TlsStream<Throttled>>,
    buffers: Buffers,
}

/// What a socket holds in its buffers, going by what has passed through them.
#[derive(Default)]
struct Buffers {
    /// How much had been read from the socket when the last message was complete.
    parsed_bytes: u64,
    /// The most that one message has taken. The buffer for reading never shrinks.
    longest_read_bytes: usize,
    unflushed_bytes: usize,
    charge: Option<Charge>,
}

impl Buffers {
    /// `read_bytes` have now been read from the socket in all.
    fn on_read(&mut self, read_bytes: u64, ends_message: bool) {
        let message_bytes = (read_bytes - self.parsed_bytes) as usize;
        self.longest_read_bytes = self.longest_read_bytes.max(message_bytes);
        if ends_message {
            self.parsed_bytes = read_bytes;
        }
        self.set_unflushed(self.unflushed_bytes);
    }

    fn set_unflushed(&mut self, bytes: usize) {
        self.unflushed_bytes = bytes;
        if let Some(charge) = &mut self.charge {
            // A buffer grows by doubling.
            charge.set(
                (2 * self.longest_read_bytes).saturating_sub(limits::UNCHARGED_BUFFER_BYTES)
                    + bytes,
            );
        }
    }
}

impl WebSocket {
    /// Reads a request for a WebSocket, and grants it if its `Authorization` header begins with
    /// `authorization`. Any other request gets no answer. Returns the request's headers too.
    pub async fn accept(
        mut stream: TlsStream<Throttled>,
        authorization: &[u8],
    ) -> Result<(HeaderMap, Self), Cause> {
        let builder = ServerBuilder::new()
            .limits(Limits::default().max_payload_len(Some(MAX_PACKET_SIZE)))
            .add_header(SEC_WEBSOCKET_PROTOCOL, ProtocolVersion::V2.to_header_value())?
            .add_header(desk::HEADER.parse()?, PROTOCOL.into())?;
        // The caller's first messages may follow without a pause.
        let (request, mut response) =
            (read_head(&mut stream, limits::REQUEST_BYTES).await?, Vec::new());
        let exchange = join(request.as_bytes(), &mut response);
        let headers = builder.accept(exchange).await?.0.into_parts().0.headers;
        let shown =
            headers.get(AUTHORIZATION).and_then(|it| it.as_bytes().get(..authorization.len()));
        // Digests are compared in constant time.
        if shown.map(blake3::hash) != Some(blake3::hash(authorization)) {
            return Err("it showed the wrong token".into());
        }
        stream.write_all(&response).await?;
        stream.get_mut().1.set_buffer_limit(Some(limits::UNSENT_BYTES));
        Ok((headers, Self { stream: builder.serve(stream), buffers: Buffers::default() }))
    }

    /// Has its buffers charged to an account from now on.
    pub fn charge_to(&mut self, account: &Account) {
        self.buffers.charge = Some(account.charge(0));
    }
}

/// The stream ends at a message of any other kind, which no client of a relay sends but to close.
impl Stream for WebSocket {
    type Item = Result<Bytes, StreamError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let message = self.stream.poll_next_unpin(context);
        let read_bytes = self.stream.get_ref().get_ref().0.read_bytes;
        self.buffers.on_read(read_bytes, message.is_ready());
        let message = ready!(message).and_then(Result::ok);
        Poll::Ready(message.filter(Message::is_binary).map(|it| Ok(it.into_payload().into())))
    }
}

impl Sink<Bytes> for WebSocket {
    type Error = StreamError;

    fn poll_ready(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Result<(), StreamError>> {
        if self.buffers.unflushed_bytes < limits::UNSENT_BYTES / 2 {
            self.stream.poll_ready_unpin(context).map_err(StreamError::from_std)
        } else {
            self.poll_flush(context)
        }
    }

    fn start_send(mut self: Pin<&mut Self>, bytes: Bytes) -> Result<(), StreamError> {
        let unflushed_bytes = self.buffers.unflushed_bytes + bytes.len();
        self.buffers.set_unflushed(unflushed_bytes);
        self.stream.start_send_unpin(Message::binary(bytes)).map_err(StreamError::from_std)
    }

    fn poll_flush(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Result<(), StreamError>> {
        ready!(self.stream.poll_flush_unpin(context)).map_err(StreamError::from_std)?;
        self.buffers.set_unflushed(0);
        Poll::Ready(Ok(()))
    }

    fn poll_close(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Result<(), StreamError>> {
        self.stream.poll_close_unpin(context).map_err(StreamError::from_std)
    }
}

/// A client proves its key by signing a secret of the TLS session, so the proof is good nowhere else.
impl ExportKeyingMaterial for WebSocket {
    fn export_keying_material<T: AsMut<[u8]>>(
        &self,
        output: T,
        label: &[u8],
        context: Option<&[u8]>,
    ) -> Option<T> {
        let (_, session) = self.stream.get_ref().get_ref();
        session.export_keying_material(output, label, context).ok()
    }
}
