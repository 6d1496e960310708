//! One editor's connection to one document.
//!
//! Requests are handled on the dossier's thread, so that nothing can come between reading the news
//! and signing an edit. Whatever would take long there is handed back, to be done on a copy.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, PoisonError, Weak},
    time::Instant,
};

use tideline_core::{
    Change, Char, Document, Dossier, Edit, Key, Op, Revision, Role, Spans, Styling,
};
use tideline_node::{Event, unix_seconds};
use tideline_store::Records;
use tokio::sync::broadcast::{Receiver, error::TryRecvError};

use super::{
    apart::Departure,
    char_before,
    crossing::Sent,
    find_document,
    formats::Told,
    marks::{Marks, Scene},
    news::{News, verdicts_differ},
    outdated_copies::{OutdatedCopies, Saved},
    overtaken_rows,
    overtaken_sentences::{Interruptions, Overtaken},
    overtaking::{self, Fate, Overtaking, Overtook},
    presence::Company,
    protocol::{Moment, Reply, Request, Step, Typed, steps_between},
    queue_history::{QueueHistory, next_seq},
    resume,
    suggestions::Accepted,
    watching::Watching,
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

/// What came of a visit to the dossier's thread.
pub(super) enum Handled {
    /// The replies, and after a refresh what to work out the marks from.
    Done(Vec<Reply>, Option<Box<Scene>>),
    /// There is too much news. It is for [`Session::tell_news`], and the request must come again.
    Behind(Box<Dossier>, Option<Request>),
    /// The rest is for [`Session::open`].
    Opening(Box<Dossier>, Option<Moment>, Vec<Vec<Step>>),
}

pub(super) struct Session {
    me: Key,
    document: Document,
    writers: Writers,
    turn: Turn,
    /// The name of the editor's queue of edits.
    queue: String,
    records: Records,
    /// What is recorded of the kept typing that the editor is opening with, if its copy is outdated.
    fate: Option<Option<usize>>,
    /// Where this person's log ended after the last save here. If it still does, no other has signed.
    saved_up_to: Option<u32>,
    /// Where the graph ended when this queue last took over that log from another.
    resumed_at: Op,
    interruptions: Interruptions,
    /// Where in the graph the interruptions are known from. Earlier ones are in the history of queues.
    known_since: Op,
    /// Whether that history says that something else has been signed since this queue last did.
    has_ended_stretch: bool,
    events: Receiver<Event>,
    news: News,
    sent: Sent,
    /// How many messages of edits in a row have been sent back.
    vain_tries: u32,
    /// The earlier text that the editor was given on opening, for as long as it may be edited.
    departure: Option<Departure>,
    /// There is none until the editor has been sent the text.
    told: Option<Told>,
    /// The character before what is on screen, and how many follow.
    window: Option<(Char, usize, Char)>,
    company: Company,
    watching: Watching,
    /// Whether the comments may have changed since the last [`Scene`].
    has_new_comments: bool,
    /// Whether the editor's text has changed since then, which would put its marks out of place.
    has_new_text: bool,
    /// How many operations were set aside when it began, which earlier versions may have counted.
    set_aside: usize,
    /// The manifest of that work, and of any that was loaded too.
    manifest: tideline_node::Manifest,
    sent_marks: Option<Marks>,
    /// Whether it has counted on edits that the disk then refused. The editor must connect again, and is
    /// then told why.
    pub is_void: bool,
}

impl Session {
    pub fn new(desk: &mut Desk, document: &str, writers: Writers) -> Result<Self, Problem> {
        Ok(Self {
            me: desk.me(),
            document: find_document(&desk.dossier().now(), document)?,
            writers,
            turn: Turn::default(),
            queue: String::new(),
            records: desk.open.records(),
            fate: None,
            saved_up_to: None,
            resumed_at: Op(0),
            interruptions: Interruptions::default(),
            known_since: Op(0),
            has_ended_stretch: false,
            events: desk.open.watch(),
            news: News::after(desk.dossier()),
            sent: Sent::default(),
            vain_tries: 0,
            departure: None,
            told: None,
            window: None,
            company: Company::default(),
            watching: Watching::default(),
            has_new_comments: true,
            has_new_text: false,
            sent_marks: None,
            is_void: false,
            set_aside: desk.open.report().set_aside,
            manifest: desk.open.manifest().clone(),
        })
    }

    /// Tells of what others have done, and then carries out the request. No request is a refresh.
    pub fn handle(&mut self, desk: &mut Desk, request: Option<Request>) -> Handled {
        self.watching.note((Instant::now(), unix_seconds()), desk.dossier(), self.document.root);
        if desk.open.holdings().next().is_none() {
            self.watching.note_solitude();
        }
        if request.is_none() {
            self.accept_crossing(desk);
        }
        self.read_events();
        self.record_interruption(desk.dossier());
        if !self.news.is_brief() && !matches!(request, Some(Request::Open { .. })) {
            return Handled::Behind(desk.dossier().clone().into(), request);
        }
        match request {
            Some(Request::Open { writer, version, unconfirmed, copy }) => {
                self.fate = copy.and_then(|it| OutdatedCopies::load(&self.records).fate_of(&it));
                self.turn = self.writers.take_turn(writer.clone());
                self.queue = writer;
                Handled::Opening(desk.dossier().clone().into(), version, unconfirmed)
            }
            Some(Request::Edit { base, first, later, replaces }) => {
                let news = self.tell_news(desk.dossier());
                let answer = OutdatedCopies::replace(&self.records.clone(), replaces, || {
                    let sent = 1 + later.len();
                    let answer = self.edit(desk, base, [first].into_iter().chain(later));
                    let saved = match answer {
                        Some(Reply::Saved { count, .. }) if count == sent => Saved::All,
                        Some(Reply::Saved { .. }) => Saved::Part,
                        _ => Saved::Nothing,
                    };
                    (answer, saved)
                });
                let answer = answer.unwrap_or_else(|problem| Some(Reply::Refused { problem }));
                Handled::Done(news.into_iter().chain(answer).collect(), None)
            }
            Some(Request::Apart { typed, replaces }) => {
                let news = Vec::from_iter(self.tell_news(desk.dossier()));
                let Some(mut departure) = self.departure.take() else {
                    return Handled::Done(news, None);
                };
                if !departure.is_overtaken && self.turn.is_current() {
                    // If it is refused, the editor will send it as an ordinary edit, and hear why.
                    _ = OutdatedCopies::replace(&self.records.clone(), replaces, || {
                        let saving = self.save_apart(desk, &mut departure, typed);
                        ((), saving.map_or(Saved::Nothing, |()| Saved::All))
                    });
                }
                let Departure { version, saved, .. } = departure;
                Handled::Opening(desk.dossier().clone().into(), Some(version), saved)
            }
            Some(Request::Look { base, from, to, anchor, head }) => {
                let news = self.tell_news(desk.dossier());
                self.look(desk.dossier(), base, [from, to, anchor, head]);
                Handled::Done(Vec::from_iter(news), None)
            }
            None => Handled::Done(Vec::from_iter(self.tell_news(desk.dossier())), self.scene(desk)),
        }
    }

    /// Once the editor has heard of its author's other edit, no later connection could find it out
    /// from the editor's version. So it is written down first.
    pub fn record_interruption(&mut self, dossier: &Dossier) {
        let from =
            self.interruptions.from.filter(|_| !self.has_ended_stretch && self.turn.is_current());
        if let Some(op) = from.and_then(|from| resume::own_ops(dossier, self.me, from).next()) {
            let seq = dossier.graph().position(op).1;
            QueueHistory::load(&self.records).end_stretch(&self.records, &self.queue, seq);
            (self.has_ended_stretch, self.saved_up_to) = (true, None);
        }
    }

    /// The steps that the editor lacks, if there are any.
    pub fn tell_news(&mut self, dossier: &Dossier) -> Option<Reply> {
        let news = std::mem::replace(&mut self.news, News::after(dossier));
        if self.sent.is_nothing() {
            return None;
        }
        let (steps, own) = (news.steps(dossier, &self.document), (self.me, self.document.root));
        self.told.iter_mut().for_each(|told| told.note_steps(steps.iter()));
        let changes_verdicts = news.changes_verdicts(dossier);
        let is_own = resume::has_typed(dossier, own, news.since);
        let accepted = Accepted::since(dossier, self.me, news.since);
        self.departure.iter_mut().for_each(|it| it.is_overtaken |= changes_verdicts || is_own);
        if changes_verdicts || news.may_change_permissions() {
            let version = self.start_afresh(dossier);
            return Some(Reply::Steps { version, steps, changes_verdicts, is_own, accepted });
        }
        // New formats make a version too, so that an edit can say whether it was made in sight of them.
        let is_reformatted = !self.sent.is_last(dossier.graph().end().0)
            && self.told.as_mut().is_some_and(|told| told.may_be_wrong(dossier));
        if steps.is_empty() && !is_reformatted && !is_own {
            return None;
        }
        self.sent.add(&steps, dossier.graph().end().0);
        if is_own {
            self.sent.note_own();
        }
        self.has_new_text = true;
        Some(Reply::Steps {
            version: Moment::now(dossier),
            steps,
            changes_verdicts,
            is_own,
            accepted,
        })
    }

    /// A copy of the dossier for [`Session::tell_formats`], if the editor's formatting may be wrong.
    /// It must be taken in the same visit as the last news.
    pub fn copy_for_formats(&mut self, dossier: &Dossier) -> Option<Box<Dossier>> {
        self.told.as_mut()?.may_be_wrong(dossier).then(|| dossier.clone().into())
    }

    /// The formatting that the editor lacks or has only guessed.
    pub fn tell_formats(&mut self, dossier: &Dossier) -> Option<Reply> {
        self.told.as_mut()?.correct(dossier)
    }

    /// The first reply, which holds the whole text.
    pub fn open(
        &mut self,
        dossier: &Dossier,
        from: Option<Moment>,
        mut unconfirmed: Vec<Vec<Step>>,
    ) -> Reply {
        let (graph, root) = (dossier.graph(), self.document.root);
        self.interruptions.from = Some(graph.end());
        self.departure = None;
        let locate = |it: &Moment| {
            it.locate(graph, self.set_aside).or_else(|| it.locate_without(dossier, &self.manifest))
        };
        let (fate, since) = (self.fate.take(), from.as_ref().and_then(locate));
        let overtaking = since.filter(|_| fate.is_none()).and_then(|since| {
            let queue = (&self.records, self.queue.as_str());
            overtaking::fate(dossier, queue, (self.me, root), since, &unconfirmed)
        });
        let (mut own_text, mut own_steps) = (None, Vec::new());
        let (saved, then) = match (fate, since, overtaking) {
            (.., Some(Fate::InDoubt)) => (None, None),
            (_, Some(since), Some(Fate::Saved(Overtook { saved, text, steps, version }))) => {
                let mut own = resume::own_ops(dossier, self.me, since);
                let unseen = own.find(|&op| !version.contains(graph, op));
                self.interruptions.from = Some(unseen.unwrap_or(graph.end()));
                (own_text, own_steps) = (Some(text), steps);
                (Some(saved), Some(dossier.at(version)))
            }
            // A home that was put back from a backup may have the record and lack the edits.
            (Some(saved), since, _) => (since.and(saved), None),
            (None, Some(since), _) if since < graph.end() => {
                let queues = QueueHistory::load(&self.records);
                let may_be_ours = |op| queues.may_be_from(&self.queue, graph, op);
                let (saved, version) =
                    resume::recognize(dossier, (self.me, root), since, &unconfirmed, may_be_ours);
                let own = resume::own_ops(dossier, self.me, since);
                let last_saved = own.take_while(|&op| version.contains(graph, op)).last();
                let typing = resume::own_typing(dossier, (self.me, root), since);
                let typing = typing.map(|op| {
                    (version.contains(graph, op), queues.is_from(&self.queue, graph, op))
                });
                let is_in_doubt = resume::is_in_doubt(typing);
                let unseen = last_saved.map_or(since, |it| Op(it.0 + 1));
                self.interruptions.from = Some(unseen);
                unconfirmed.truncate(saved);
                self.departure = from.map(|from| Departure {
                    version: from,
                    saved: unconfirmed,
                    text: version.clone(),
                    is_overtaken: resume::has_typed(dossier, (self.me, root), unseen),
                });
                if is_in_doubt {
                    self.departure = None;
                    (None, None)
                } else {
                    (Some(saved), Some(dossier.at(version)))
                }
            }
            (None, present, _) => (present.map(|_| 0), None),
        };
        self.known_since = self.interruptions.from.unwrap_or(Op(0));
        self.has_ended_stretch = false;
        let steps = then.as_ref().map(|then| steps_between(then, &dossier.now(), root));
        let changes_verdicts = then.as_ref().is_some_and(|then| verdicts_differ(dossier, then));
        let (told, formats) = Told::everything(dossier, root);
        self.told = Some(told);
        let is_own =
            own_text.is_some() || self.departure.as_ref().is_some_and(|it| it.is_overtaken);
        Reply::Opened {
            text: own_text.unwrap_or_else(|| then.unwrap_or_else(|| dossier.now()).text(root)),
            saved,
            version: self.start_afresh(dossier),
            steps: [own_steps, steps.unwrap_or_default()].concat(),
            formats,
            changes_verdicts,
            is_own,
            accepted: since.map_or_else(Vec::new, |it| Accepted::since(dossier, self.me, it)),
        }
    }

    /// The marks of the last [`Scene`], unless the editor has them already or they are out of date.
    pub fn tell_marks(&mut self, marks: Marks) -> Option<Reply> {
        let is_worth_sending = !self.has_new_text && self.sent_marks.as_ref() != Some(&marks);
        is_worth_sending.then(|| Reply::Marks(self.sent_marks.insert(marks).clone()))
    }

    /// Saves as many of some successive edits as it can.
    fn edit(
        &mut self,
        desk: &mut Desk,
        base: u32,
        edits: impl Iterator<Item = Typed>,
    ) -> Option<Reply> {
        if !self.turn.is_current() {
            return None;
        }
        self.departure = None;
        let (edits, typed_on): (Vec<_>, Vec<_>) =
            edits.map(|it| ((it.steps, it.formats.into()), it.typed_on.unwrap_or(base))).unzip();
        let (carried, overtakes) =
            (self.sent.carry_edits(base, edits), self.sent.has_own_since(base));
        if carried.is_empty() || overtakes && self.vain_tries < overtaking::TRIES {
            self.vain_tries = self.vain_tries.saturating_add(1);
            return Some(Reply::Stale);
        }
        self.vain_tries = 0;
        if overtakes {
            let (queue, seq) = (self.queue.clone(), next_seq(desk.dossier().graph(), self.me));
            let overtaking = Overtaking { queue, seq, edits: carried.len() };
            if let Err(problem) = overtaking.record(&self.records) {
                return Some(Reply::Refused { problem });
            }
        }
        let edits = carried.into_iter().zip(typed_on);
        if edits.len() == 1 || !desk.open.is_disk_willing() {
            return Some(self.save_each(desk, edits));
        }
        // The editor has got ahead of the disk.
        let answer = desk.together(|desk| self.save_each(desk, edits));
        self.is_void = answer.is_err();
        self.read_events();
        self.news = News::after(desk.dossier());
        answer.ok()
    }

    fn save_each(
        &mut self,
        desk: &mut Desk,
        edits: impl Iterator<Item = ((Vec<Step>, Spans), u32)>,
    ) -> Reply {
        let mut answer = Reply::Stale;
        for (index, ((steps, formats), typed_on)) in edits.enumerate() {
            match self.save(desk, &steps, formats, typed_on) {
                Ok(version) => answer = Reply::Saved { version, count: index + 1 },
                Err(problem) if index == 0 => return Reply::Refused { problem },
                Err(_) => break,
            }
        }
        answer
    }

    fn save_apart(
        &mut self,
        desk: &mut Desk,
        departure: &mut Departure,
        typed: Typed,
    ) -> Result<(), Problem> {
        desk.require_applied(Role::Editor)?;
        self.take_over_log(desk.dossier())?;
        departure.save(desk, self.document.root, typed)?;
        self.note_saved(desk.dossier());
        self.read_events();
        Ok(())
    }

    /// Records that this queue signs what comes next in its author's log, unless it signed the last.
    fn take_over_log(&mut self, dossier: &Dossier) -> Result<(), Problem> {
        let graph = dossier.graph();
        let seq = next_seq(graph, self.me);
        if self.saved_up_to != Some(seq) {
            QueueHistory::load(&self.records).begin_stretch(&self.records, &self.queue, seq)?;
            self.resumed_at = graph.end();
            self.interruptions.note(graph.end());
        }
        Ok(())
    }

    fn note_saved(&mut self, dossier: &Dossier) {
        self.interruptions.from = Some(dossier.graph().end());
        self.has_ended_stretch = false;
        self.saved_up_to = Some(next_seq(dossier.graph(), self.me));
    }

    fn save(
        &mut self,
        desk: &mut Desk,
        steps: &[Step],
        formats: Spans,
        typed_on: u32,
    ) -> Result<Moment, Problem> {
        desk.require_applied(Role::Editor)?;
        let root = self.document.root;
        let changes = Vec::from_iter(steps.iter().map(Change::from));
        let rewrite = desk.dossier().plan_rewrite(root, &changes, &formats, Styling::BySlot)?;
        let graph = desk.dossier().graph();
        if let Some(step) = steps.last() {
            let place = desk.dossier().splice(root, step.at, 0)?.anchor.char;
            self.watching.note_keystroke(Instant::now(), desk.dossier(), place);
        }
        let watched_since = self.watching.since();
        let seen = (!self.sent.is_last(typed_on)).then(|| graph.before(Op(typed_on)));
        self.take_over_log(desk.dossier())?;
        let (first, missed) = (graph.end(), Op(typed_on)..self.resumed_at);
        let overtaken = self.overtaken(desk.dossier(), steps, missed);
        desk.sign(|author| {
            watched_since.iter().for_each(|&op| author.recorder().watched_since(op));
            seen.iter().for_each(|seen| author.recorder().limit_to(seen));
            author.revise(&[Revision::Rewrite(rewrite)])?;
            for &at in &overtaken.letters {
                author.edit(&Edit::Mark { at, sides: vec![author.graph().origin(at).0] })?;
            }
            if overtaken.has_typing { overtaken_rows::mark_typing(author, first) } else { Ok(()) }
        })?;
        self.note_saved(desk.dossier());
        if let Some(told) = &mut self.told {
            told.note_steps(steps.iter().rev());
            told.note_formats(&formats);
        }
        // The only news is the edit itself, which the editor has.
        self.read_events();
        Ok(self.start_afresh(desk.dossier()))
    }

    /// Which of some steps were typed without sight of a change that their author's log has since seen.
    fn overtaken(&mut self, dossier: &Dossier, steps: &[Step], missed: Range<Op>) -> Overtaken {
        let (root, mut found) = (self.document.root, Overtaken::default());
        let is_missed = overtaken_rows::seen_by_log(dossier, self.me, missed.clone());
        if missed.start < self.known_since {
            let queues = QueueHistory::load(&self.records);
            let own = resume::own_ops(dossier, self.me, missed.start)
                .map(|op| (op, queues.is_from(&self.queue, dossier.graph(), op)));
            self.interruptions.note_earlier(missed.start..self.known_since, own);
            self.known_since = missed.start;
        }
        if self.interruptions.any_after(missed.start) {
            let is_another = |op| self.interruptions.contains(op) && is_missed(op);
            found = Overtaken::find(dossier, root, steps, is_another);
        }
        found.has_typing |=
            !missed.is_empty() && overtaken_rows::are_overtaken(dossier, root, steps, is_missed);
        found
    }

    /// Signs that the user has seen how their last keystrokes crossed with a colleague's, if they did.
    fn accept_crossing(&self, desk: &mut Desk) {
        let Some(since) = self.watching.since() else { return };
        for place in self.watching.paused_at(Instant::now()) {
            let edits = desk.dossier().plan_pause(self.me, place, since);
            if !edits.is_empty() && desk.require_applied(Role::Editor).is_ok() {
                // If this cannot be saved, the sentence stays marked, which is safe.
                _ = desk.sign(|author| edits.iter().try_for_each(|it| author.edit(it).map(drop)));
            }
        }
    }

    /// The positions are the two ends of the screen, and those of the selection.
    fn look(&mut self, dossier: &Dossier, base: u32, positions: [u32; 4]) {
        let Some([from, to, selection @ ..]) = self.sent.carry(base, positions) else { return };
        let before = |position| char_before(dossier, self.document.root, position);
        self.window = Some((before(from), (from..to).len(), before(to)));
        self.company.select(dossier.graph(), selection.map(before));
    }

    fn scene(&mut self, desk: &mut Desk) -> Option<Box<Scene>> {
        let window = self.window?;
        self.company.share(desk);
        if std::mem::take(&mut self.has_new_text) {
            self.sent_marks = None;
        }
        Some(Box::new(Scene {
            dossier: desk.dossier().clone(),
            root: self.document.root,
            window,
            has_new_comments: std::mem::take(&mut self.has_new_comments),
            holdings: desk.open.holdings().map(|(key, held)| (key, held.clone())).collect(),
            at_hubs: desk.open.deposits().into_iter().filter_map(|it| it.left).collect(),
            spread: desk.open.spread(),
            cursors: self.company.cursors(desk.dossier(), self.document.root),
        }))
    }

    fn start_afresh(&mut self, dossier: &Dossier) -> Moment {
        self.news = News::after(dossier);
        self.sent = Sent::at(dossier.graph().end().0);
        self.has_new_text = true;
        Moment::now(dossier)
    }

    fn read_events(&mut self) {
        loop {
            match self.events.try_recv() {
                Ok(Event::Updated(update)) => {
                    self.has_new_comments |= update.catalogue;
                    self.news.add(update);
                }
                Ok(Event::Presence { from, bytes }) => self.company.hear(from, bytes),
                Ok(Event::Sync) => {}
                Err(TryRecvError::Lagged(_)) => {
                    self.has_new_comments = true;
                    self.news.note_missed_updates();
                }
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
    }
}
