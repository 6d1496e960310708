//! A WebSocket that tells of each change to a dossier, as it is decided.

use std::{collections::BTreeMap, time::Duration};

use axum::{
    extract::{
        Path, Query, State,
        ws::{Message, WebSocket, WebSocketUpgrade},
    },
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{Key, Update};
use tideline_node::Event;
use tokio::{
    sync::broadcast::Receiver,
    time::{MissedTickBehavior, interval},
};
use utoipa::{IntoParams, ToSchema};

use crate::{Failure, Service};

/// Syncing stirs with every frame, and nobody can read a status that fast.
const SYNC_NOTICE_INTERVAL: Duration = Duration::from_millis(250);

/// One message from the peer.
#[derive(Serialize, ToSchema)]
#[serde(tag = "event", rename_all = "lowercase")]
enum Notice {
    /// The first message. Every later change will be told of.
    Watching {
        /// How many operations there are so far.
        operations: u32,
    },
    /// Operations are saved and decided.
    Updated {
        /// How many there are now.
        operations: u32,
        /// The steps from the old texts to the new, in order.
        text: Vec<TextChange>,
        /// Whether the permission state may have changed.
        permissions: bool,
        /// Whether the list of documents, a name or a comment may have.
        catalogue: bool,
        /// By author, how many earlier edits no longer count.
        excluded: BTreeMap<String, u64>,
        /// By author, how many count again.
        restored: BTreeMap<String, u64>,
    },
    /// The dossier's status may have changed.
    Sync,
}

#[derive(Serialize, ToSchema)]
struct TextChange {
    /// The document's id.
    document: String,
    at: u32,
    delete: u32,
    insert: String,
}

/// A client has nothing to say, and the socket clears its whole buffer each time that it looks.
const READ_BYTES: usize = 256;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Interest {
    /// `false` leaves out the text, and folds updates that change nothing else into `sync`.
    text: Option<bool>,
}

impl Interest {
    fn wants_text(self) -> bool {
        self.text != Some(false)
    }

    fn covers(self, update: &Update) -> bool {
        self.wants_text() || update.permissions || update.catalogue
    }
}

/// A WebSocket of changes. It closes on a client that falls far behind, which must then read the
/// dossier afresh. A browser gives the token as `?token=`.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/changes",
    params(("dossier" = String, Path), Interest),
    responses((status = SWITCHING_PROTOCOLS, body = Notice)))]
pub(crate) async fn changes(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(interest): Query<Interest>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Failure> {
    let (events, operations) = service.watch(&dossier).await?;
    Ok(upgrade.read_buffer_size(READ_BYTES).on_upgrade(move |socket| async move {
        _ = tell(socket, events, interest, Notice::Watching { operations }).await;
    }))
}

/// Ends when either side has gone.
async fn tell(
    mut socket: WebSocket,
    mut events: Receiver<Event>,
    interest: Interest,
    first: Notice,
) -> Option<()> {
    let (mut next, mut has_stirred) = (Some(first), false);
    let mut pace = interval(SYNC_NOTICE_INTERVAL);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        if let Some(notice) = next.take() {
            socket.send(Message::text(serde_json::to_string(&notice).ok()?)).await.ok()?;
        }
        tokio::select! {
            event = events.recv() => match event.ok()? {
                Event::Updated(update) if interest.covers(&update) => {
                    next = Some(Notice::of(&update, interest));
                }
                Event::Updated(_) | Event::Sync => has_stirred = true,
                Event::Presence { .. } => {}
            },
            _ = pace.tick(), if has_stirred => {
                next = Some(Notice::Sync);
                has_stirred = false;
            }
            message = socket.recv() => drop(message?.ok()?),
        }
    }
}

impl Notice {
    fn of(update: &Update, interest: Interest) -> Self {
        let by_author = |counts: &BTreeMap<Key, u64>| {
            counts.iter().map(|(author, &count)| (author.to_string(), count)).collect()
        };
        let changes = if interest.wants_text() { &update.text[..] } else { &[] };
        let text = changes.iter().map(|change| TextChange {
            document: change.document.to_string(),
            at: change.at,
            delete: change.delete,
            insert: change.insert.clone(),
        });
        Self::Updated {
            operations: update.added.end.0,
            text: text.collect(),
            permissions: update.permissions,
            catalogue: update.catalogue,
            excluded: by_author(&update.excluded),
            restored: by_author(&update.restored),
        }
    }
}
