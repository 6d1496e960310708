//! An honest person's morning: their peer starts and dies, and in between they use its API.

use std::{
    collections::BTreeSet,
    fs::File,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering},
    thread,
};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use tideline_harness::{Memory, Process, process};

use super::{
    Machine, Person, Phase, Record, SECOND, Time, gauge,
    plan::{character, numbers_in},
    record::{DoomedWork, Late, Settled, SyncState},
    spent::Sampler,
    watcher::{Replica, Watcher},
};
use crate::{attack::is_marked, world::DOCUMENT};

/// A peer stays for this long after the audit begins, for the sake of slower ones.
const LINGER: Time = 3 * SECOND;
/// Digests are taken this long before their phase ends.
const DIGEST_LEAD: Time = SECOND;
/// This often, a replica that has been owed an edit for half as long is asked how it stands.
const LATE: Time = 8 * SECOND;
const DIGEST_DIGITS: usize = 16;
/// A history has at least one character for every so many operations.
const OPERATIONS_PER_CHARACTER: usize = 4;

/// Something to do at a certain time.
#[derive(Clone, Copy)]
enum Chore<'a> {
    Type(&'a Replica, usize),
    Remove(&'a Replica, usize),
    Freeze,
    Thaw,
    CountCopies(&'a Replica, Phase),
    TakeDigest(&'a Replica, Phase),
    MeasureCost,
    ExplainIfLate(&'a Replica),
    Audit(&'a Replica),
    ShowDoomedWork(&'a Replica),
}

struct Laptop<'a> {
    machine: &'a Machine,
    person: Person,
    process: Process,
}

/// Plays what is left of a person's part.
pub fn live(machine: &Machine, person: Person) -> Result<()> {
    let plan = &machine.plan;
    let replica = |&dossier: &usize| {
        let path = format!("/dossiers/{}", plan.found(dossier)?.dossier().id());
        Ok(Replica { dossier, path, changed_at: AtomicU32::new(0), owed_since: Time::MAX.into() })
    };
    let replicas = plan.cast.dossiers_of[person].iter().map(replica).collect::<Result<Vec<_>>>()?;
    let agenda = agenda(machine, person, &replicas);
    let colleagues = colleagues(machine, person);
    let resumed_at = machine.now();
    for stay in plan.stays[person].iter().filter(|stay| stay.end > resumed_at) {
        let stay = stay.start.max(resumed_at)..stay.end.min(plan.timetable.audit() + LINGER);
        machine.sleep_until(stay.start);
        Laptop::open(machine, person, &colleagues)?.stay(stay, &replicas, &agenda);
    }
    Ok(())
}

/// The address book that a laptop would have gathered on earlier days.
fn colleagues(machine: &Machine, person: Person) -> Value {
    let cast = &machine.plan.cast;
    let members = cast.dossiers_of[person].iter().flat_map(|&it| &cast.dossiers[it].members);
    let others = BTreeSet::from_iter(members.copied().filter(|&other| other != person));
    let entry = |other| json!({"key": machine.key_of(other).to_string(), "address": machine.address_of(other)});
    json!({"peers": Vec::from_iter(others.into_iter().map(entry))})
}

fn agenda<'a>(machine: &Machine, me: Person, replicas: &'a [Replica]) -> Vec<(Time, Chore<'a>)> {
    let plan = &machine.plan;
    let timetable = &machine.plan.timetable;
    let mut agenda = Vec::new();
    for replica in replicas {
        let edits = plan.keystrokes[replica.dossier].iter().enumerate();
        let edits = edits.filter(|(_, edit)| edit.author == me);
        agenda.extend(edits.map(|(number, edit)| (edit.at, Chore::Type(replica, number))));
        let removals = plan.removals_in(replica.dossier).filter(|(_, removal)| removal.by == me);
        agenda.extend(removals.map(|(number, it)| (it.at, Chore::Remove(replica, number))));
        for phase in [Phase::Morning, Phase::Peak, Phase::Rush] {
            let at = timetable.within(phase, rand::rng().random_range(0.7..1.0));
            agenda.push((at, Chore::CountCopies(replica, phase)));
        }
        for phase in [Phase::Healing, Phase::Drain] {
            agenda
                .push((timetable.span(phase).end - DIGEST_LEAD, Chore::TakeDigest(replica, phase)));
        }
        let looks = (rand::rng().random_range(0..LATE)..timetable.audit()).step_by(LATE as usize);
        agenda.extend(looks.map(|at| (at, Chore::ExplainIfLate(replica))));
        agenda.push((timetable.audit(), Chore::Audit(replica)));
        let is_founder = plan.cast.dossiers[replica.dossier].members[0] == me;
        if is_founder && plan.removals_in(replica.dossier).next().is_some() {
            agenda.push((timetable.audit(), Chore::ShowDoomedWork(replica)));
        }
    }
    if plan.withholders.contains(&me) {
        let freeze = timetable.freeze();
        agenda.extend([(freeze.start, Chore::Freeze), (freeze.end, Chore::Thaw)]);
    }
    if me < plan.workload.yardstick {
        let bustle = timetable.bustle();
        agenda.extend([bustle.start, bustle.end].map(|at| (at, Chore::MeasureCost)));
    }
    agenda.sort_by_key(|&(at, _)| at);
    agenda
}

impl<'a> Laptop<'a> {
    fn open(machine: &'a Machine, person: Person, colleagues: &Value) -> Result<Self> {
        let home = machine.homes.join(person.to_string());
        let address = machine.address_of(person);
        let mut command = process::up_on(&home, machine.socket(address.port()))?;
        machine.sandbox.enclose(&mut command).args(["--advertise", &address.to_string()]);
        machine.slow_syncs.iter().for_each(|disk| disk.attach(&mut command));
        let process = Process::start(&mut command, &home.with_extension("log"))?;
        // After its first start, a laptop has only the addresses that it has kept.
        let was_told = home.with_extension("told");
        if !was_told.exists() {
            process.api().post::<Value>("/network", colleagues)?;
            File::create(was_told)?;
        }
        machine.running().insert(person, process.id());
        Ok(Self { machine, person, process })
    }

    /// Ends by killing the peer: a laptop that is closed says no goodbyes.
    fn stay(mut self, stay: Range<Time>, replicas: &[Replica], agenda: &[(Time, Chore)]) {
        let machine = self.machine;
        let person = self.person;
        let api = self.process.api().clone();
        let sampler = Sampler::new(self.process.id());
        thread::scope(|scope| {
            for replica in replicas {
                let watcher = Watcher::new(machine, &api, &sampler, person, replica, stay.clone());
                scope.spawn(|| watcher.watch());
            }
            scope.spawn(|| sampler.sample(machine));
            self.follow(Vec::from_iter(agenda.iter().copied().filter(|(at, _)| stay.contains(at))));
            machine.sleep_until(stay.end);
            machine.expect(person, self.check_alive());
            machine.running().remove(&person);
            drop(self);
        });
    }

    /// Does each chore at its time. An editor sends a keystroke without waiting for the last to be
    /// saved, so each has a thread of its own, and waits for no other chore either. Nor does a
    /// question to a late replica hold up a removal.
    fn follow(&self, agenda: Vec<(Time, Chore)>) {
        let machine = self.machine;
        let (keystrokes, others): (Vec<_>, Vec<_>) =
            agenda.into_iter().partition(|(_, chore)| matches!(chore, Chore::Type(..)));
        let (looks, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|(_, chore)| matches!(chore, Chore::ExplainIfLate(_)));
        let perform = |chore| machine.expect(self.person, self.perform(chore));
        thread::scope(|scope| {
            for chores in [looks, others] {
                scope.spawn(move || {
                    for (at, chore) in chores {
                        machine.sleep_until(at);
                        perform(chore);
                    }
                });
            }
            for (at, keystroke) in keystrokes {
                machine.sleep_until(at);
                scope.spawn(move || perform(keystroke));
            }
        });
    }

    fn check_alive(&mut self) -> Result<()> {
        let log = self.machine.homes.join(format!("{}.log", self.person));
        ensure!(!self.process.has_died(), "the peer died: {}", process::last_words(&log));
        Ok(())
    }

    fn perform(&self, chore: Chore) -> Result<()> {
        let record = match chore {
            Chore::Freeze => return self.process.pause(),
            Chore::Thaw => return self.process.resume(),
            Chore::Remove(replica, removal) => self.remove(replica, removal)?,
            Chore::Type(replica, edit) => self.type_in(replica, edit)?,
            Chore::CountCopies(replica, phase) => Some(self.copies(replica, phase)?),
            Chore::TakeDigest(replica, phase) => Some(self.digest(replica, phase)?),
            Chore::MeasureCost => self.cost(),
            Chore::ExplainIfLate(replica) => self.lateness(replica),
            Chore::Audit(replica) => Some(self.audit(replica)?),
            Chore::ShowDoomedWork(replica) => {
                Some(Record::Shown { dossier: replica.dossier, shown: self.doomed_work(replica)? })
            }
        };
        if let Some(record) = record {
            self.machine.recorder.write(&record);
        }
        Ok(())
    }

    fn type_in(&self, replica: &Replica, edit: usize) -> Result<Option<Record>> {
        let (plan, dossier) = (&self.machine.plan, replica.dossier);
        let keystroke = plan.keystrokes[dossier][edit];
        let length = plan.cast.dossiers[dossier].operations / OPERATIONS_PER_CHARACTER;
        let at = rand::rng().random_range(0..=length);
        let request = json!({"document": DOCUMENT, "at": at, "insert": character(edit)});
        let name = match self.post(replica, "edit", &request) {
            Err(_) if !keystroke.is_timed => return Ok(None),
            signed => signed?["name"].as_str().context("the edit has no name")?.to_owned(),
        };
        let delay = self.machine.now().saturating_sub(keystroke.at);
        Ok(Some(Record::Saved {
            dossier,
            edit,
            person: self.person,
            at: keystroke.at,
            name,
            delay,
        }))
    }

    fn remove(&self, replica: &Replica, removal: usize) -> Result<Option<Record>> {
        let plan = &self.machine.plan;
        let who = self.machine.key_of(plan.removals[removal].who).to_string();
        match self.post(replica, "revoke", &json!({"who": who})) {
            // Where no split was made, the other duellist may have been quicker.
            Err(_) if plan.is_doomed(self.person, replica.dossier) => return Ok(None),
            signed => signed?,
        };
        let delay = self.machine.now().saturating_sub(plan.removals[removal].at);
        Ok(Some(Record::Revoked { removal, delay, shown: self.doomed_work(replica)? }))
    }

    fn doomed_work(&self, replica: &Replica) -> Result<DoomedWork> {
        let (plan, dossier) = (&self.machine.plan, replica.dossier);
        let text = replica.text(self.process.api())?;
        let is_doomed =
            |&edit: &usize| plan.is_doomed(plan.keystrokes[dossier][edit].author, dossier);
        Ok(DoomedWork {
            edits: numbers_in(&text).filter(is_doomed).collect(),
            hostile_characters: text
                .chars()
                .filter(|it| is_marked(it.encode_utf8(&mut [0; 4])))
                .count(),
        })
    }

    fn copies(&self, replica: &Replica, phase: Phase) -> Result<Record> {
        let status = self.get(replica, "status?digest=false")?;
        let partners = status["peers"].as_array().context("the status lists no peers")?;
        let sum = |field| partners.iter().filter_map(|partner| partner[field].as_u64()).sum();
        let (new, duplicates) = (sum("received"), sum("duplicates"));
        let awaits_hubs = status["awaits_hubs"] == true;
        Ok(Record::Copies { phase, person: self.person, new, duplicates, awaits_hubs })
    }

    fn lateness(&self, replica: &Replica) -> Option<Record> {
        let at = self.machine.now();
        let behind = at.checked_sub(replica.owed_since.load(Ordering::Relaxed))?;
        if behind < LATE / 2 {
            return None;
        }
        let status = self.get(replica, "status?digest=false").ok()?;
        Some(Record::Late(Late {
            person: self.person,
            dossier: replica.dossier,
            at,
            behind,
            answered: self.machine.now().saturating_sub(at),
            state: SyncState::of(&status),
        }))
    }

    fn digest(&self, replica: &Replica, phase: Phase) -> Result<Record> {
        let status = self.get(replica, "status")?;
        let digest = status["digest"].as_str().context("the status has no digest")?;
        let is_member = status["standing"] == "editor" || status["standing"] == "admin";
        Ok(Record::Settled(Settled {
            phase,
            dossier: replica.dossier,
            person: self.person,
            digest: is_member.then(|| digest.chars().take(DIGEST_DIGITS).collect()),
            operations: status["operations"].as_u64().unwrap_or_default(),
            at: self.machine.now(),
            changed_at: replica.changed_at.load(Ordering::Relaxed),
            state: SyncState::of(&status),
        }))
    }

    fn cost(&self) -> Option<Record> {
        let network: Value = self.process.api().get("/network").ok()?;
        let contacts = network["peers"].as_object()?.values();
        Some(Record::Cost {
            person: self.person,
            at: self.machine.now(),
            processor_ms: gauge::processor_ms(self.process.id())?,
            resident_bytes: Memory::of(self.process.id())?.resident_bytes,
            sent_bytes: contacts.filter_map(|contact| contact["sent_bytes"].as_u64()).sum(),
        })
    }

    /// Looks for every edit that this peer acknowledged. The digests extend that to the others.
    fn audit(&self, replica: &Replica) -> Result<Record> {
        let (plan, dossier) = (&self.machine.plan, replica.dossier);
        let mut mine = self.machine.recorder.saved_in(dossier);
        mine.retain(|&(edit, _)| plan.keystrokes[dossier][edit].author == self.person);
        let acknowledged = mine.len();
        let mut lost = 0;
        let mut hidden = 0;
        let shown = BTreeSet::from_iter(numbers_in(&replica.text(self.process.api())?));
        for (_, name) in mine.into_iter().filter(|(edit, _)| !shown.contains(edit)) {
            let answer = self.post(replica, "await", &json!({"names": [name], "timeout_ms": 0}))?;
            lost += usize::from(answer["held"] != true);
            hidden += usize::from(!plan.is_doomed(self.person, dossier));
        }
        Ok(Record::Audited { acknowledged, lost, hidden })
    }

    fn get(&self, replica: &Replica, resource: &str) -> Result<Value> {
        self.process.api().get(&format!("{}/{resource}", replica.path))
    }

    fn post(&self, replica: &Replica, resource: &str, request: &Value) -> Result<Value> {
        self.process.api().post(&format!("{}/{resource}", replica.path), request)
    }
}
