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
    crossing::Sent,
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

/// What has happened since the editor was last told.
#[derive(Default)]
struct News {
    steps: Vec<Step>,
    /// Or may have.
    changes_permissions: bool,
}

pub(super) struct Session {
    document: OpId,
    root: Char,
    writers: Writers,
    turn: Turn,
    events: Receiver<Event>,
    /// The operations whose changes the editor has been sent.
    told: Op,
    sent: Sent,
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
            sent: Sent::default(),
            marker: Marker::new(desk, document.root),
        })
    }

    /// Tells of what others have done, and then carries out the request.
    pub fn handle(&mut self, desk: &mut Desk, request: Request) -> Vec<Reply> {
        let mut replies = Vec::from_iter(self.tell_news(desk));
        match request {
            Request::Open { writer, version, unconfirmed } => {
                self.turn = self.writers.take_turn(writer);
                replies.push(self.open(desk, version, &unconfirmed));
            }
            Request::Edit { .. } if !self.turn.is_current() => {}
            Request::Edit { base, steps } => {
                let saved = self.sent.carry_edit(base, steps).map(|steps| self.save(desk, &steps));
                replies.push(match saved {
                    Some(Ok(version)) => Reply::Saved { version },
                    Some(Err(problem)) => Reply::Refused { problem },
                    None => Reply::Stale,
                });
            }
            Request::Look { base, from, to, anchor, head } => {
                if let Some([from, to, ends @ ..]) = self.sent.carry(base, [from, to, anchor, head])
                {
                    self.marker.look(desk.dossier(), from..to, ends);
                }
            }
        }
        replies
    }

    /// The news, and then the marks if they have changed.
    pub fn refresh(&mut self, desk: &mut Desk) -> Vec<Reply> {
        let news = self.tell_news(desk);
        news.into_iter().chain(self.marker.refresh(desk).map(Reply::Marks)).collect()
    }

    fn tell_news(&mut self, desk: &Desk) -> Option<Reply> {
        let (dossier, since) = (desk.dossier(), self.told);
        let News { steps, changes_permissions } = self.read_news(dossier);
        if self.sent.is_nothing() {
            return None;
        }
        if changes_permissions || resume::has_typed(dossier, (desk.me(), self.root), since) {
            return Some(Reply::Steps { version: self.start_afresh(dossier), steps });
        }
        if steps.is_empty() {
            return None;
        }
        self.sent.add(&steps, dossier.graph().end().0);
        self.marker.forget_sent();
        Some(Reply::Steps { version: Moment::now(dossier.graph()), steps })
    }

    fn open(&mut self, desk: &Desk, from: Option<Moment>, unconfirmed: &[Vec<Step>]) -> Reply {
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
        Reply::Opened {
            text: then.unwrap_or_else(|| dossier.now()).text(root),
            saved,
            version: self.start_afresh(dossier),
            steps: steps.unwrap_or_default(),
        }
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
        Ok(self.start_afresh(desk.dossier()))
    }

    fn start_afresh(&mut self, dossier: &Dossier) -> Moment {
        self.sent = Sent::at(dossier.graph().end().0);
        self.marker.forget_sent();
        Moment::now(dossier.graph())
    }

    fn read_news(&mut self, dossier: &Dossier) -> News {
        let told = std::mem::replace(&mut self.told, dossier.graph().end());
        let (mut news, mut has_lagged) = (News::default(), false);
        loop {
            match self.events.try_recv() {
                Ok(Event::Updated(update)) => {
                    let changes = update.text.iter().filter(|it| it.document == self.document);
                    news.steps.extend(changes.map(|change| Step {
                        at: change.at,
                        delete: change.delete,
                        insert: change.insert.clone(),
                    }));
                    news.changes_permissions |= update.permissions;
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
            let steps = steps_between(&view_after(dossier, told.0), &dossier.now(), self.root);
            return News { steps, changes_permissions: true };
        }
        news
    }
}
