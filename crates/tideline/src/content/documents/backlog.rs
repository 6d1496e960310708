//! The API's edits that wait for a dossier's thread. The first to get its turn takes all the others
//! with it, so the later the thread is, the less each costs.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tideline_node::Error;
use tokio::sync::oneshot;

use super::Edit;
use crate::{Problem, Service, Signed, service::Desk};

/// No more edits join a group that has this much text, which keeps it well short of a bulk.
const BYTES_A_WRITE: usize = 32 << 10;
/// Each counts for this much besides.
const BYTES_AN_EDIT: usize = 256;
/// Nor do they join one that has taken this long, since a removal may be waiting.
const LONGEST_GROUP: Duration = Duration::from_millis(300);

/// There is no receipt if the edit must be planned on a copy.
type Outcome = Result<Option<Signed>, Problem>;

type Waiting = (Arc<Edit>, oneshot::Sender<Outcome>);

#[derive(Default)]
pub(crate) struct Backlog {
    edits: Mutex<VecDeque<Waiting>>,
    /// Held by whoever has queued a turn on the thread. With one at a time, no other request waits for all the edits.
    turn: tokio::sync::Mutex<()>,
}

/// Has an edit saved, in a turn of its own or in another's.
pub(super) async fn save(service: &Service, dossier: &str, edit: Arc<Edit>) -> Outcome {
    let id = service.find(dossier).await?;
    service.await_same_text(id, &edit.document, (edit.at, edit.delete)).await?;
    let (queue, (answer, mut answered)) = (service.queues.of(id), oneshot::channel());
    queue.backlog.edits().push_back((edit, answer));
    let take_turns = async {
        let _turn = queue.backlog.turn.lock().await;
        loop {
            let queue = queue.clone();
            let take_turn = move |desk: &mut Desk| {
                queue.backlog.save_some(desk);
                Ok(())
            };
            if let Err(problem) = service.with_id(id, take_turn).await {
                return problem;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = &mut answered => outcome.unwrap_or_else(|_| Err(Error::Reloading.into())),
        problem = take_turns => Err(problem),
    }
}

impl Backlog {
    fn edits(&self) -> MutexGuard<'_, VecDeque<Waiting>> {
        self.edits.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn save_some(&self, desk: &mut Desk) {
        let (began, mut answers) = (Instant::now(), Vec::new());
        let is_group = self.edits().len() > 1 && desk.open.is_disk_willing();
        let mut save = |desk: &mut Desk| {
            let (mut outcomes, mut bytes) = (Vec::new(), 0);
            while let Some((edit, answer)) = self.next() {
                outcomes.push(edit.save_now(desk));
                answers.push(answer);
                bytes += edit.insert.len() + BYTES_AN_EDIT;
                if !is_group || bytes >= BYTES_A_WRITE || began.elapsed() >= LONGEST_GROUP {
                    break;
                }
            }
            outcomes
        };
        let outcomes = if is_group { desk.together(save) } else { Ok(save(desk)) };
        // A group may fail before it has begun.
        if outcomes.is_err() && answers.is_empty() {
            answers.extend(self.next().map(|(_, answer)| answer));
        }
        let outcomes = outcomes.unwrap_or_else(|problem| vec![Err(problem); answers.len()]);
        answers.into_iter().zip(outcomes).for_each(|(answer, outcome)| _ = answer.send(outcome));
    }

    /// Whoever has been told of a failure, or has gone, waits no longer.
    fn next(&self) -> Option<Waiting> {
        std::iter::from_fn(|| self.edits().pop_front()).find(|(_, answer)| !answer.is_closed())
    }
}
