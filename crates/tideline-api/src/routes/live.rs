//! The WebSocket that carries an editor's session.

use std::future::ready;

use axum::{
    extract::{
        Path, State,
        ws::{Message, WebSocket, WebSocketUpgrade},
    },
    response::Response,
};
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use tideline::{
    Service,
    editor::{Live, Reply, Request},
};

use crate::Failure;

/// A WebSocket for editing one document, which is given by its id. The request's body here stands
/// for each message that the client sends, and the response's for each that it receives.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/live/{document}",
    request_body = Request, responses((status = SWITCHING_PROTOCOLS, body = Reply)))]
pub(super) async fn live(
    State(service): State<Service>,
    Path((dossier, document)): Path<(String, String)>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Failure> {
    let live = Live::begin(service, &dossier, document).await?;
    // A paste arrives as one frame, however long.
    let upgrade = upgrade.max_frame_size(usize::MAX).max_message_size(usize::MAX);
    Ok(upgrade.on_upgrade(move |socket| live.run(texts(socket))))
}

/// The text messages of a socket, up to its first error.
fn texts(socket: WebSocket) -> impl Stream<Item = String> + Sink<String> + Unpin {
    socket
        .with(|text: String| ready(Ok::<_, axum::Error>(Message::text(text))))
        .take_while(|message| ready(message.is_ok()))
        .filter_map(|message| match message {
            Ok(Message::Text(text)) => ready(Some(text.to_string())),
            _ => ready(None),
        })
}
