//! Running a [`Session`] over a connection that carries lines of JSON.

use std::time::Duration;

use futures_util::{Sink, SinkExt, Stream, StreamExt};
use tideline_node::Event;
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    marks::{Marker, Marks, Scene},
    protocol::{Reply, Request},
    session::{Handled, Session},
};
use crate::{Problem, Service, service::Desk};

/// The editor is sent news and marks this often, however fast the text changes.
const BUSY_PAUSE: Duration = Duration::from_millis(50);
/// And when nothing happens, so that the cursors of people who have left fade.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

/// An editor's hold on one document, which is waiting for its connection.
pub struct Live {
    service: Service,
    dossier: String,
    session: Session,
    alarm: Receiver<Event>,
    marker: Option<Marker>,
}

impl Live {
    /// Opens the document with this id.
    pub async fn begin(service: Service, dossier: &str, document: String) -> Result<Self, Problem> {
        let writers = service.writers.clone();
        let dossier = service.find(dossier).await?.to_string();
        let begin = move |desk: &mut Desk| {
            let session = Session::new(desk, &document, writers)?;
            Ok((session, desk.open.watch(), Some(Marker::new(desk.me(), desk.open.records()))))
        };
        let (session, alarm, marker) = service.with(&dossier, begin).await?;
        Ok(Self { service, dossier, session, alarm, marker })
    }

    /// Answers each [`Request`] with [replies](Reply), all as JSON, until either side has gone.
    pub async fn run(self, socket: impl Stream<Item = String> + Sink<String> + Unpin) {
        let Self { service, dossier, session, alarm, marker } = self;
        let marking = JoinSet::new();
        Connection { service, dossier, socket, alarm, marker, marking }.run(session).await;
    }
}

struct Connection<S> {
    service: Service,
    dossier: String,
    socket: S,
    /// Says when there is news. The session reads the news itself, on the dossier's thread.
    alarm: Receiver<Event>,
    /// Absent while it is at work in `marking`, during which edits go on being saved.
    marker: Option<Marker>,
    marking: JoinSet<Result<(Marker, Marks), Problem>>,
}

impl<S: Stream<Item = String> + Sink<String> + Unpin> Connection<S> {
    /// Ends when either side has gone.
    async fn run(mut self, mut session: Session) -> Option<()> {
        let mut refresh_due = Instant::now() + IDLE_PAUSE;
        loop {
            tokio::select! {
                text = self.socket.next() => {
                    session = self.answer(session, Some(serde_json::from_str(&text?).ok()?)).await?;
                },
                event = self.alarm.recv() => if matches!(event, Err(RecvError::Closed)) {
                    return None;
                },
                () = sleep_until(refresh_due), if self.marker.is_some() => {
                    session = self.answer(session, None).await?;
                    refresh_due = Instant::now() + IDLE_PAUSE;
                    continue;
                }
                Some(marked) = self.marking.join_next() => {
                    let (marker, marks) = marked.ok()?.ok()?;
                    self.marker = Some(marker);
                    self.send(encode(session.tell_marks(marks))?).await?;
                    continue;
                }
            }
            refresh_due = refresh_due.min(Instant::now() + BUSY_PAUSE);
        }
    }

    async fn answer(
        &mut self,
        mut session: Session,
        mut request: Option<Request>,
    ) -> Option<Session> {
        loop {
            let job = move |desk: &mut Desk| {
                let handled = session.handle(desk, request);
                let is_sound = !session.is_void;
                Ok(is_sound.then(|| (handled, session.copy_for_formats(desk.dossier()), session)))
            };
            let (handled, reformatted);
            (handled, reformatted, session) =
                self.service.with(&self.dossier, job).await.ok()??;
            match handled {
                Handled::Done(replies, scene) => {
                    self.send(encode(replies)?).await?;
                    self.start_marking(scene);
                    let Some(copy) = reformatted else { return Some(session) };
                    return self.reply_aside(session, move |it| it.tell_formats(&copy)).await;
                }
                Handled::Behind(copy, again) => {
                    session = self.reply_aside(session, move |it| it.tell_news(&copy)).await?;
                    request = again;
                }
                Handled::Opening(copy, version, edits) => {
                    let open = move || (encode([session.open(&copy, version, edits)]), session);
                    let (messages, mut session) = self.service.aside(open).await.ok()?;
                    let record = move |desk: &mut Desk| {
                        session.record_interruption(desk.dossier());
                        Ok(session)
                    };
                    let session = self.service.with(&self.dossier, record).await.ok()?;
                    return self.send(messages?).await.map(|()| session);
                }
            }
        }
    }

    fn start_marking(&mut self, scene: Option<Box<Scene>>) {
        let Some(scene) = scene else { return };
        let Some(mut marker) = self.marker.take() else { return };
        let service = self.service.clone();
        let mark = move || {
            let marks = marker.marks(*scene);
            (marker, marks)
        };
        self.marking.spawn(async move { service.aside(mark).await });
    }

    /// Sends a reply that is slow to work out or to encode.
    async fn reply_aside(
        &mut self,
        mut session: Session,
        reply: impl FnOnce(&mut Session) -> Option<Reply> + Send + 'static,
    ) -> Option<Session> {
        let work = move || (encode(reply(&mut session)), session);
        let (messages, session) = self.service.aside(work).await.ok()?;
        self.send(messages?).await.map(|()| session)
    }

    async fn send(&mut self, messages: Vec<String>) -> Option<()> {
        for message in messages {
            self.socket.send(message).await.ok()?;
        }
        Some(())
    }
}

fn encode(replies: impl IntoIterator<Item = Reply>) -> Option<Vec<String>> {
    replies.into_iter().map(|reply| serde_json::to_string(&reply).ok()).collect()
}
