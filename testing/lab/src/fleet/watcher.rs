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

use super::{Keystroke, Machine, Person, Phase, Record, SECOND, Time, plan::numbers_in};
use crate::world::DOCUMENT;

/// A laptop counts as online once it has been open for as long as catching up should take.
const CATCH_UP: Time = 2 * SECOND;
/// What has not come when a laptop closes counts as that late, unless it is younger than this.
const IN_FLIGHT: Time = SECOND;
const RECONNECT: Time = SECOND / 10;

/// One dossier on one laptop.
pub(super) struct Replica {
    pub dossier: usize,
    /// Its path in the API.
    pub path: String,
    pub changed_at: AtomicU32,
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
    person: Person,
    replica: &'a Replica,
    stay: Range<Time>,
    edits: &'a [Keystroke],
    /// The timed edits that have not been shown.
    awaited: BTreeSet<usize>,
    /// The removals that have not been enforced.
    unenforced: Vec<usize>,
    is_caught_up: bool,
}

impl<'a> Watcher<'a> {
    pub fn new(
        machine: &'a Machine,
        api: &'a Api,
        person: Person,
        replica: &'a Replica,
        stay: Range<Time>,
    ) -> Self {
        let (plan, dossier) = (&machine.plan, replica.dossier);
        // Whoever is removed is owed nothing more.
        let is_owed = !plan.is_doomed(person, dossier);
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
            machine,
            api,
            person,
            replica,
            stay,
            edits,
        }
    }

    /// Watches until the stay is over and the peer has gone.
    pub fn watch(mut self) {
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
            }
        }
        let (plan, dossier) = (&self.machine.plan, self.replica.dossier);
        let shape = &plan.cast.dossiers[dossier];
        let settings = plan.workload.hubs_of(dossier).count();
        let has_history = notice.operations > shape.operations + shape.members.len() + settings;
        if has_history
            && self.awaited.first().is_none_or(|&it| self.edits[it].at >= self.stay.start)
        {
            self.caught_up(now);
        }
        if notice.permissions && !self.unenforced.is_empty() {
            self.check_members(now)?;
        }
        Ok(())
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

    /// Counts whatever never came as having taken until now, which is the least that it took.
    fn give_up(mut self) {
        let end = self.stay.end;
        let is_overdue = |at: Time| at + IN_FLIGHT < end;
        let edits = self.awaited.iter().filter(|&&number| is_overdue(self.edits[number].at));
        edits.for_each(|&number| self.arrived(number, end));
        let removals = &self.machine.plan.removals;
        let removals = self.unenforced.iter().filter(|&&number| is_overdue(removals[number].at));
        removals.for_each(|&number| self.enforced(number, end));
        self.caught_up(end);
    }

    fn arrived(&self, edit: usize, now: Time) {
        let Keystroke { at, author, is_traced, .. } = self.edits[edit];
        if at >= self.stay.start + CATCH_UP && author != self.person {
            let (dossier, delay) = (self.replica.dossier, now.saturating_sub(at));
            self.machine.count_arrival(at, delay);
            if is_traced {
                self.machine.recorder.write(&Record::Arrival { dossier, edit, delay });
            }
        }
    }

    fn enforced(&self, removal: usize, now: Time) {
        let delay = now.saturating_sub(self.machine.plan.removals[removal].at);
        self.machine.recorder.write(&Record::Enforced { removal, delay });
    }

    fn caught_up(&mut self, now: Time) {
        if !std::mem::replace(&mut self.is_caught_up, true) {
            let (person, at) = (self.person, self.stay.start);
            let delay = now.saturating_sub(at);
            self.machine.recorder.write(&Record::CaughtUp { person, at, delay });
        }
    }
}
