//! One machine: its clock, its place among the others, and its threads.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use tideline_core::Key;
use tideline_disk_faults::SlowSyncs;
use tideline_harness::Sandbox;

use super::{
    Histogram, Person, Plan, Record, Recorder, SECOND, Time, adversary, all, echo, gauge, laptop,
};
use crate::world;

pub(super) struct Machine {
    pub plan: Plan,
    pub index: usize,
    pub hosts: Vec<IpAddr>,
    pub port: u16,
    pub start: SystemTime,
    pub homes: PathBuf,
    pub recorder: Recorder,
    pub sandbox: Sandbox,
    pub slow_syncs: Option<SlowSyncs>,
    /// The delays that have not been recorded yet, by the second in which their edits were typed.
    pub arrivals: Mutex<BTreeMap<Time, Histogram>>,
    /// The process ids of the honest peers that are running.
    pub running: Mutex<BTreeMap<Person, u32>>,
}

/// What a thread does all morning.
enum Part {
    Person(Person),
    Echo,
    Gauge,
}

impl Machine {
    pub fn play(&self, people: &[Person]) -> Result<()> {
        let (workload, machine) = (self.plan.workload.clone(), self.index);
        self.recorder.write(&Record::Began { workload, machine, machines: self.hosts.len() });
        let parts = people.iter().copied().map(Part::Person).chain([Part::Echo, Part::Gauge]);
        all(parts, |part| match part {
            Part::Person(person) => {
                let is_hostile = self.plan.cast.adversaries.contains(&person);
                let play = if is_hostile { adversary::attack } else { laptop::live };
                self.expect(person, play(self, person));
                Ok(())
            }
            Part::Echo => echo::measure(self),
            Part::Gauge => gauge::measure(self),
        })?;
        self.record_arrivals();
        self.recorder.write(&Record::Ended { machine });
        Ok(())
    }

    pub fn now(&self) -> Time {
        self.start.elapsed().unwrap_or_default().as_millis() as Time
    }

    pub fn sleep_until(&self, time: Time) {
        let due = self.start + Duration::from_millis(time.into());
        thread::sleep(due.duration_since(SystemTime::now()).unwrap_or_default());
    }

    pub fn key_of(&self, person: Person) -> Key {
        world::key(self.plan.workload.secret(person))
    }

    pub fn address_of(&self, person: Person) -> SocketAddr {
        let port = self.port + 1 + self.plan.places[person].rank as u16;
        (self.hosts[self.plan.machine_of(person)], port).into()
    }

    /// What to bind in order to be reached at one of this machine's ports.
    pub fn socket(&self, port: u16) -> SocketAddr {
        let host = self.hosts[self.index];
        (if host.is_loopback() { host } else { Ipv4Addr::UNSPECIFIED.into() }, port).into()
    }

    /// Records a failure, and carries on: one peer's trouble must not end everyone's morning.
    pub fn expect(&self, person: Person, outcome: Result<()>) {
        if let Err(error) = outcome {
            let cause = format!("{error:#}");
            self.recorder.write(&Record::Trouble { person, at: self.now(), cause });
        }
    }

    pub fn count_arrival(&self, typed_at: Time, delay: Time) {
        self.arrivals().entry(typed_at / SECOND).or_default().count_rounded(delay);
    }

    pub fn record_arrivals(&self) {
        let arrivals = std::mem::take(&mut *self.arrivals());
        for (second, delays) in arrivals {
            self.recorder.write(&Record::Arrivals { second, delays });
        }
    }

    pub fn running(&self) -> MutexGuard<'_, BTreeMap<Person, u32>> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn arrivals(&self) -> MutexGuard<'_, BTreeMap<Time, Histogram>> {
        self.arrivals.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
