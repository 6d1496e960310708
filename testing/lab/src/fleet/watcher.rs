//! One replica as its user's editor sees it: the text, and then each change over a WebSocket.

use std::{
    collections::BTreeSet,
    net::TcpStream,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering},
};

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use tideline_harness::Api;

use super::{
    Keystroke, Machine, Person, Phase, Record, SECOND, Time,
    plan::numbers_in,
    record::{CaughtUp, NeverCame},
    spent::Sampler,
};
use crate::world::DOCUMENT;

/// A laptop counts as online once it has been open for as long as catching up should take.
const CATCH_UP: Time = 2 * SECOND;
/// What has not come when a laptop closes never came, unless it is younger than this.
const IN_FLIGHT: Time = SECOND;
const RECONNECT: Time = SECOND / 10;

/// One dossier on one laptop.
pub(super) struct Replica {
    pub dossier: usize,
    /// Its path in the API.
    pub path: String,
    pub changed_at: AtomicU32,
    /// When the first edit that it lacks is typed, or when it was opened if that is later.
    pub owed_since: AtomicU32,
}

impl Replica {
    pub fn text(&self, api: &Api) -> Result<String> {
        Ok(String::from_utf8(api.get_bytes(&format!("{}/documents/{DOCUMENT}", self.path))?)?)
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Notice {
    event: String,
    operations: usize,
    text: Vec<Insertion>,
    permissions: bool,
}

#[derive(Deserialize)]
struct Insertion {
    insert: String,
}

/// Times what reaches a replica during one stay.
pub(super) struct Watcher<'a> {
    machine: &'a Machine,
    api: &'a Api,
    sampler: &'a Sampler,
    person: Person,
    replica: &'a Replica,
    stay: Range<Time>,
    edits: &'a [Keystroke],
    /// The timed edits that have not been shown.
    awaited: BTreeSet<usize>,
    /// The removals that have not been enforced.
    unenforced: Vec<usize>,
    is_caught_up: bool,
    /// When the peer's API first answered, and when it first gave the text.
    ready_at: Time,
    loaded_at: Option<Time>,
    had_history: Option<Time>,
    last_edit: Option<(Time, usize)>,
}

impl<'a> Watcher<'a> {
    pub fn new(
        machine: &'a Machine,
        api: &'a Api,
        sampler: &'a Sampler,
        person: Person,
        replica: &'a Replica,
        stay: Range<Time>,
    ) -> Self {
        let (plan, dossier) = (&machine.plan, replica.dossier);
        // Whoever is removed is owed nothing more.
        let is_owed = !plan.is_doomed(person, dossier);
        if is_owed {
            sampler.expect_one();
        }
        let edits = if is_owed { &plan.keystrokes[dossier][..] } else { &[] };
        let removals = plan.removals_in(dossier).filter(|(_, removal)| {
            let is_concerned = match plan.timetable.phase_at(removal.at) {
                Phase::Split => false,
                Phase::Withheld => !plan.withholders.contains(&person),
                _ => true,
            };
            is_owed && is_concerned && removal.at >= stay.start + CATCH_UP
        });
        Self {
            unenforced: removals.map(|(number, _)| number).collect(),
            awaited: (0..edits.len()).filter(|&number| edits[number].is_timed).collect(),
            is_caught_up: !is_owed,
            ready_at: machine.now(),
            loaded_at: None,
            had_history: None,
            last_edit: None,
            machine,
            api,
            sampler,
            person,
            replica,
            stay,
            edits,
        }
    }

    /// Watches until the stay is over and the peer has gone.
    pub fn watch(mut self) {
        self.note_debt();
        while self.machine.now() < self.stay.end {
            // The peer hangs up on an editor that falls behind, which then reads the text afresh.
            _ = self.follow();
            self.machine.sleep_until(self.machine.now() + RECONNECT);
        }
        self.give_up();
    }

    fn follow(&mut self) -> Result<()> {
        let host = self.api.host();
        let path = &self.replica.path;
        let token = self.api.token();
        let url = format!("ws://{host}/api{path}/changes?token={token}");
        let (mut socket, _) = tungstenite::client(url, TcpStream::connect(host)?)?;
        loop {
            let mut notice: Notice = serde_json::from_slice(&socket.read()?.into_data())?;
            match notice.event.as_str() {
                "watching" => {
                    notice.text.push(Insertion { insert: self.replica.text(self.api)? });
                    notice.permissions = true;
                    self.loaded_at.get_or_insert(self.machine.now());
                }
                "updated" => {}
                _ => continue,
            }
            self.notice(&notice)?;
        }
    }

    fn notice(&mut self, notice: &Notice) -> Result<()> {
        let now = self.machine.now();
        self.replica.changed_at.store(now, Ordering::Relaxed);
        for number in notice.text.iter().flat_map(|change| numbers_in(&change.insert)) {
            if self.awaited.remove(&number) {
                self.arrived(number, now);
                if self.edits[number].at < self.stay.start {
                    self.last_edit = Some((now.saturating_sub(self.stay.start), number));
                }
            }
        }
        self.note_debt();
        let (plan, dossier) = (&self.machine.plan, self.replica.dossier);
        let shape = &plan.cast.dossiers[dossier];
        let settings = plan.workload.hubs_of(dossier).count();
        let grants = shape.members.len() + shape.absent;
        if notice.operations > shape.operations + grants + settings {
            self.had_history.get_or_insert(now.saturating_sub(self.stay.start));
            if self.lacked().next().is_none() {
                self.caught_up(now);
            }
        }
        if notice.permissions && !self.unenforced.is_empty() {
            self.check_members(now)?;
        }
        Ok(())
    }

    /// The edits that were typed before this stay, and have not been shown.
    fn lacked(&self) -> impl Iterator<Item = usize> {
        self.awaited.iter().copied().take_while(|&it| self.edits[it].at < self.stay.start)
    }

    fn note_debt(&self) {
        let typed_at = self.awaited.first().map_or(Time::MAX, |&it| self.edits[it].at);
        self.replica.owed_since.store(typed_at.max(self.stay.start), Ordering::Relaxed);
    }

    fn check_members(&mut self, now: Time) -> Result<()> {
        let machine = self.machine;
        let path = format!("{}/members", self.replica.path);
        let roster: Value = self.api.get(&path)?;
        for number in std::mem::take(&mut self.unenforced) {
            let removal = machine.plan.removals[number];
            let key = machine.key_of(removal.who).to_string();
            if roster["removed"][&key].is_null() {
                self.unenforced.push(number);
            } else {
                self.enforced(number, now);
            }
        }
        Ok(())
    }

    /// Records whatever never came.
    fn give_up(mut self) {
        let (person, dossier, at) = (self.person, self.replica.dossier, self.stay.end);
        let is_overdue = |due: Time| due + IN_FLIGHT < at;
        let mut edits = Vec::from_iter(self.awaited.iter().copied());
        edits.retain(|&it| self.is_timed_here(it) && is_overdue(self.edits[it].at));
        let mut removals = std::mem::take(&mut self.unenforced);
        removals.retain(|&it| is_overdue(self.machine.plan.removals[it].at));
        if !(edits.is_empty() && removals.is_empty()) {
            let lack = NeverCame { person, dossier, at, edits, removals };
            self.machine.recorder.write(&Record::NeverCame(lack));
        }
        self.caught_up(at);
    }

    /// Whether a colleague typed an edit while this laptop was online.
    fn is_timed_here(&self, edit: usize) -> bool {
        let Keystroke { at, author, .. } = self.edits[edit];
        at >= self.stay.start + CATCH_UP && author != self.person
    }

    fn arrived(&self, edit: usize, now: Time) {
        let Keystroke { at, is_traced, .. } = self.edits[edit];
        if self.is_timed_here(edit) {
            let (dossier, person) = (self.replica.dossier, self.person);
            let delay = now.saturating_sub(at);
            self.machine.count_arrival(at, delay);
            if is_traced {
                self.machine.recorder.write(&Record::Arrival { dossier, edit, person, delay });
            }
        }
    }

    fn enforced(&self, removal: usize, now: Time) {
        let delay = now.saturating_sub(self.machine.plan.removals[removal].at);
        self.machine.recorder.write(&Record::Enforced { removal, person: self.person, delay });
    }

    fn caught_up(&mut self, now: Time) {
        if !std::mem::replace(&mut self.is_caught_up, true) {
            let (person, at) = (self.person, self.stay.start);
            self.machine.recorder.write(&Record::CaughtUp(CaughtUp {
                person,
                dossier: self.replica.dossier,
                at,
                ready: self.ready_at.saturating_sub(at),
                loaded: self.loaded_at.unwrap_or(now).saturating_sub(at),
                had_history: self.had_history,
                last_edit: self.last_edit,
                delay: now.saturating_sub(at),
                lacked: self.lacked().collect(),
                spent: self.sampler.finish_one(),
                was_closed_first: now >= self.stay.end,
            }));
        }
    }
}
