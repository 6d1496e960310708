//! The WebSocket that carries a [`Session`].

use std::time::Duration;

use axum::{
    Extension,
    extract::{
        Path, State,
        ws::{Message, WebSocket, WebSocketUpgrade},
    },
    response::Response,
};
use tideline_node::Event;
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::{Instant, sleep_until},
};

use super::{
    protocol::{Reply, Request},
    session::{Session, Writers},
};
use crate::{Problem, Service, service::Desk};

/// The editor is sent news and marks this often, however fast the text changes.
const BUSY_PAUSE: Duration = Duration::from_millis(50);
/// And when nothing happens, so that the cursors of people who have left fade.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

/// A WebSocket for editing one document, which is given by its id. The request's body here stands
/// for each message that the client sends, and the response's for each that it receives.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/live/{document}",
    request_body = Request, responses((status = SWITCHING_PROTOCOLS, body = Reply)))]
pub(super) async fn live(
    State(service): State<Service>,
    Extension(writers): Extension<Writers>,
    Path((dossier, document)): Path<(String, String)>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let dossier = service.find(&dossier).await?.to_string();
    let begin =
        move |desk: &mut Desk| Ok((Session::new(desk, &document, writers)?, desk.open.watch()));
    let (session, alarm) = service.with(&dossier, begin).await?;
    let connection = move |socket| Connection { service, dossier, socket, alarm };
    // A paste arrives as one frame, however long.
    let upgrade = upgrade.max_frame_size(usize::MAX).max_message_size(usize::MAX);
    Ok(upgrade.on_upgrade(async move |socket| _ = connection(socket).run(session).await))
}

struct Connection {
    service: Service,
    dossier: String,
    socket: WebSocket,
    /// Says when there is news. The session reads the news itself, on the dossier's thread.
    alarm: Receiver<Event>,
}

impl Connection {
    /// Ends when either side has gone.
    async fn run(mut self, mut session: Session) -> Option<()> {
        let mut refresh_due = Instant::now() + IDLE_PAUSE;
        loop {
            tokio::select! {
                message = self.socket.recv() => if let Message::Text(text) = message?.ok()? {
                    session = self.answer(session, Some(serde_json::from_str(&text).ok()?)).await?;
                },
                event = self.alarm.recv() => if matches!(event, Err(RecvError::Closed)) {
                    return None;
                },
                () = sleep_until(refresh_due) => {
                    session = self.answer(session, None).await?;
                    refresh_due = Instant::now() + IDLE_PAUSE;
                    continue;
                }
            }
            refresh_due = refresh_due.min(Instant::now() + BUSY_PAUSE);
        }
    }

    async fn answer(&mut self, mut session: Session, request: Option<Request>) -> Option<Session> {
        let job = move |desk: &mut Desk| {
            let replies = match request {
                Some(request) => session.handle(desk, request),
                None => session.refresh(desk),
            };
            Ok((session, replies))
        };
        let (session, replies) = self.service.with(&self.dossier, job).await.ok()?;
        for reply in replies {
            self.socket.send(Message::text(serde_json::to_string(&reply).ok()?)).await.ok()?;
        }
        Some(session)
    }
}
