//! One editor's connection to one document. It runs on the dossier's thread, so nothing can come
//! between its reading the news and its signing an edit.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use tideline_core::{Char, Dossier, Op, OpId, Role};
use tideline_node::Event;
use tokio::sync::broadcast::{Receiver, error::TryRecvError};

use super::{
    find_document,
    marks::Marker,
    protocol::{Moment, Reply, Request, Step, steps_between},
    resume, view_after,
};
use crate::{Problem, service::Desk};

/// The latest connection of each queue of edits. Without this, an edit that was still waiting on an
/// old connection could be saved after the new one had been told that it was not.
#[derive(Clone, Default)]
pub(crate) struct Writers(Arc<Mutex<BTreeMap<String, Weak<()>>>>);

/// The right to sign for a queue of edits.
#[derive(Default)]
struct Turn(Arc<()>);

impl Writers {
    fn take_turn(&self, writer: String) -> Turn {
        let mut writers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let turn = Turn::default();
        writers.retain(|_, turn| turn.strong_count() > 0);
        writers.insert(writer, Arc::downgrade(&turn.0));
        turn
    }
}

impl Turn {
    fn is_current(&self) -> bool {
        Arc::weak_count(&self.0) > 0
    }
}

pub(super) struct Session {
    document: OpId,
    root: Char,
    writers: Writers,
    turn: Turn,
    events: Receiver<Event>,
    /// The operations whose changes the editor has been sent.
    told: Op,
    /// The last version that it was sent.
    base: Option<u32>,
    marker: Marker,
}

impl Session {
    pub fn new(desk: &mut Desk, document: &str, writers: Writers) -> Result<Self, Problem> {
        let document = find_document(&desk.dossier().now(), document)?;
        Ok(Self {
            document: document.id,
            root: document.root,
            writers,
            turn: Turn::default(),
            events: desk.open.watch(),
            told: desk.dossier().graph().end(),
            base: None,
            marker: Marker::new(desk, document.root),
        })
    }

    pub fn document(&self) -> OpId {
        self.document
    }

    /// Tells of what others have done, and then carries out the request if it still applies.
    pub fn handle(&mut self, desk: &mut Desk, request: Option<Request>) -> Vec<Reply> {
        let (steps, mut replies) = (self.read_news(desk.dossier()), Vec::new());
        if self.base.is_some() && !steps.is_empty() {
            replies.push(Reply::Steps { version: self.advance(desk.dossier()), steps });
        }
        match request {
            Some(Request::Open { writer, version, unconfirmed }) => {
                self.turn = self.writers.take_turn(writer);
                replies.extend(self.open(desk, version, &unconfirmed));
            }
            Some(Request::Edit { base, steps }) if self.accepts(base) => {
                replies.push(match self.save(desk, &steps) {
                    Ok(version) => Reply::Saved { version },
                    Err(problem) => Reply::Refused { problem },
                });
            }
            Some(Request::Look { base, from, to, anchor, head }) if self.accepts(base) => {
                self.marker.look(desk.dossier(), from..to, [anchor, head]);
            }
            Some(Request::Edit { .. } | Request::Look { .. }) | None => {}
        }
        replies
    }

    /// The news, and then the marks if they have changed.
    pub fn refresh(&mut self, desk: &mut Desk) -> Vec<Reply> {
        let mut replies = self.handle(desk, None);
        replies.extend(self.marker.refresh(desk).map(Reply::Marks));
        replies
    }

    fn accepts(&self, base: u32) -> bool {
        self.base == Some(base) && self.turn.is_current()
    }

    fn open(&mut self, desk: &Desk, from: Option<Moment>, unconfirmed: &[Vec<Step>]) -> [Reply; 2] {
        let (dossier, root) = (desk.dossier(), self.root);
        let graph = dossier.graph();
        let (saved, then) = match from.filter(|version| version.is_in(graph)) {
            Some(Moment { operations, .. }) if operations < graph.end().0 => {
                let (saved, version) =
                    resume::recognize(dossier, (desk.me(), root), Op(operations), unconfirmed);
                (Some(saved), Some(dossier.at(version)))
            }
            present => (present.map(|_| 0), None),
        };
        let steps = then.as_ref().map(|then| steps_between(then, &dossier.now(), root));
        [
            Reply::Opened { text: then.unwrap_or_else(|| dossier.now()).text(root), saved },
            Reply::Steps { version: self.advance(dossier), steps: steps.unwrap_or_default() },
        ]
    }

    fn save(&mut self, desk: &mut Desk, steps: &[Step]) -> Result<Moment, Problem> {
        desk.require(Role::Editor)?;
        let splices = steps.iter().map(|it| desk.dossier().splice(self.root, it.at, it.delete));
        let splices = splices.collect::<Result<Vec<_>, _>>()?;
        desk.sign(|author| {
            let mut edits = splices.iter().zip(steps);
            edits.try_for_each(|(splice, step)| author.replace(splice, &step.insert).map(drop))
        })?;
        // The only news is the edit itself, which the editor has.
        self.read_news(desk.dossier());
        Ok(self.advance(desk.dossier()))
    }

    fn advance(&mut self, dossier: &Dossier) -> Moment {
        self.base = Some(dossier.graph().end().0);
        self.marker.forget_sent();
        Moment::now(dossier.graph())
    }

    fn read_news(&mut self, dossier: &Dossier) -> Vec<Step> {
        let told = std::mem::replace(&mut self.told, dossier.graph().end());
        let (mut steps, mut has_lagged) = (Vec::new(), false);
        loop {
            match self.events.try_recv() {
                Ok(Event::Updated(update)) => {
                    let changes = update.text.iter().filter(|it| it.document == self.document);
                    steps.extend(changes.map(|change| Step {
                        at: change.at,
                        delete: change.delete,
                        insert: change.insert.clone(),
                    }));
                    if update.catalogue {
                        self.marker.forget_threads();
                    }
                }
                Ok(Event::Presence { from, bytes }) => self.marker.company.hear(from, bytes),
                Ok(Event::Sync) => {}
                Err(TryRecvError::Lagged(_)) => has_lagged = true,
                Err(TryRecvError::Empty | TryRecvError::Closed) => break,
            }
        }
        if has_lagged {
            self.marker.forget_threads();
            return steps_between(&view_after(dossier, told.0), &dossier.now(), self.root);
        }
        steps
    }
}
