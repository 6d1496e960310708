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
use tideline_net::Cause;
use tokio::io::{AsyncReadExt, AsyncWriteExt, join};
use tokio_rustls::server::TlsStream;
use tokio_websockets::{Limits, Message, ServerBuilder, WebSocketStream};

use super::throttle::Throttled;
use crate::limits;

pub(super) struct WebSocket(WebSocketStream<TlsStream<Throttled>>);

impl WebSocket {
    /// Reads a request for a WebSocket, and grants it if its `Authorization` header has this digest.
    /// Any other request gets no answer. Returns the request's headers too.
    pub async fn accept(
        mut stream: TlsStream<Throttled>,
        authorization: blake3::Hash,
    ) -> Result<(HeaderMap, Self), Cause> {
        let builder = ServerBuilder::new()
            .limits(Limits::default().max_payload_len(Some(MAX_PACKET_SIZE)))
            .add_header(SEC_WEBSOCKET_PROTOCOL, ProtocolVersion::V2.to_header_value())?;
        let mut response = Vec::new();
        let exchange = join((&mut stream).take(limits::REQUEST_BYTES), &mut response);
        let headers = builder.accept(exchange).await?.0.into_parts().0.headers;
        let shown = headers.get(AUTHORIZATION).map(|it| blake3::hash(it.as_bytes()));
        if shown != Some(authorization) {
            return Err("it showed the wrong token".into());
        }
        stream.write_all(&response).await?;
        stream.get_mut().1.set_buffer_limit(Some(limits::UNSENT_BYTES));
        Ok((headers, Self(builder.serve(stream))))
    }
}

/// The stream ends at a message of any other kind, which no client of a relay sends but to close.
impl Stream for WebSocket {
    type Item = Result<Bytes, StreamError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let message = ready!(self.0.poll_next_unpin(context)).and_then(Result::ok);
        Poll::Ready(message.filter(Message::is_binary).map(|it| Ok(it.into_payload().into())))
    }
}

impl Sink<Bytes> for WebSocket {
    type Error = StreamError;

    fn poll_ready(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Result<(), StreamError>> {
        self.0.poll_ready_unpin(context).map_err(StreamError::from_std)
    }

    fn start_send(mut self: Pin<&mut Self>, bytes: Bytes) -> Result<(), StreamError> {
        self.0.start_send_unpin(Message::binary(bytes)).map_err(StreamError::from_std)
    }

    fn poll_flush(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Result<(), StreamError>> {
        self.0.poll_flush_unpin(context).map_err(StreamError::from_std)
    }

    fn poll_close(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Result<(), StreamError>> {
        self.0.poll_close_unpin(context).map_err(StreamError::from_std)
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
        let (_, session) = self.0.get_ref().get_ref();
        session.export_keying_material(output, label, context).ok()
    }
}
