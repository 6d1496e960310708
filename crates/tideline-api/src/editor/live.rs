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

/// Marks are worked out no more often than this, however fast the text changes.
const MARKS_PAUSE: Duration = Duration::from_millis(60);
/// And no less often than this, so that the cursors of people who have left fade.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

/// A WebSocket for editing one document, which is given by its id.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/live/{document}",
    responses((status = SWITCHING_PROTOCOLS, body = Reply)))]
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

enum Task {
    Handle(Option<Request>),
    Refresh,
}

impl Connection {
    /// Ends when either side has gone.
    async fn run(mut self, mut session: Session) -> Option<()> {
        let mut refresh_due = Instant::now() + IDLE_PAUSE;
        loop {
            let task = tokio::select! {
                message = self.socket.recv() => match message?.ok()? {
                    Message::Text(text) => Some(Task::Handle(serde_json::from_str(&text).ok()?)),
                    _ => continue,
                },
                event = self.alarm.recv() => match event {
                    Ok(Event::Updated(update)) => (update.text.iter())
                        .any(|change| change.document == session.document())
                        .then_some(Task::Handle(None)),
                    Ok(_) | Err(RecvError::Lagged(_)) => None,
                    Err(RecvError::Closed) => return None,
                },
                () = sleep_until(refresh_due) => Some(Task::Refresh),
            };
            refresh_due = match task {
                Some(Task::Refresh) => Instant::now() + IDLE_PAUSE,
                _ => refresh_due.min(Instant::now() + MARKS_PAUSE),
            };
            if let Some(task) = task {
                session = self.carry_out(session, task).await?;
            }
        }
    }

    async fn carry_out(&mut self, mut session: Session, task: Task) -> Option<Session> {
        let job = move |desk: &mut Desk| {
            let replies = match task {
                Task::Handle(request) => session.handle(desk, request),
                Task::Refresh => session.refresh(desk),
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
