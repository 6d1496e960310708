//! All that is alive between two rewinds: processes, the network, and background activity.

use std::{
    collections::BTreeMap,
    ops::Range,
    slice,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tideline_harness::remote::Remote;

use super::{
    Run,
    judging::clock::Timers,
    lease::Lease,
    network::{campaign::Campaign, wiring::Wiring},
    peers::{machine::Machine, scales::Scales},
    people::typists::Typists,
    stage::Stage,
};
use crate::{
    attack::Tally,
    hostile_hub::HubServer,
    script::{Fault, Traffic},
};

/// Dropping it ends all of it.
pub struct Era {
    pub traffic: Option<(Traffic, Lease)>,
    /// The attacks since the last checks.
    pub attacks: Vec<Campaign>,
    /// What the earlier ones came to.
    pub ended_attacks: Tally,
    pub timers: Timers,
    /// The dialling of the pairs that sync.
    pub dialling: Lease,
    /// The fetching of first copies by peers that are online.
    pub joining: Lease,
    /// How often a `sync` or a `join` was tried again since the last checks, by why it had failed.
    pub retries: Arc<Mutex<BTreeMap<String, u32>>>,
    pub typists: Typists,
    /// When peers were restarting and loading, since the last checks.
    pub loading: Vec<Range<Instant>>,
    pub scales: Scales,
    pub machines: BTreeMap<String, Machine>,
    pub hub: Option<HubServer>,
    pub wiring: Wiring,
}

/// A world to return to. It holds no process: peers become real again when they are next needed.
#[derive(Clone)]
pub struct Baseline {
    pub stage: Stage,
    faults: Vec<(String, Fault)>,
    traffic: Option<Traffic>,
}

impl Era {
    pub fn new(seed: u64) -> Result<Self> {
        Ok(Self {
            traffic: None,
            attacks: Vec::new(),
            ended_attacks: Tally::default(),
            timers: Timers::new(),
            dialling: Lease::default(),
            joining: Lease::default(),
            retries: Arc::default(),
            typists: Typists::default(),
            loading: Vec::new(),
            scales: Scales::new(),
            machines: BTreeMap::new(),
            hub: None,
            wiring: Wiring::new(seed)?,
        })
    }

    pub fn machine_mut(&mut self, name: &str) -> Result<&mut Machine> {
        self.machines.get_mut(name).with_context(|| format!("{name} is not a real peer"))
    }

    /// Those of `names` that are real.
    pub fn remotes(&self, names: &[String]) -> Vec<Remote> {
        names.iter().filter_map(|name| Some(self.machines.get(name)?.remote.clone())).collect()
    }

    /// Those of `names` that have a process which can answer.
    pub fn running(&self, names: &[String]) -> Vec<Remote> {
        self.remotes(names).into_iter().filter(Remote::is_up).collect()
    }

    pub fn online(&self) -> Vec<String> {
        self.wiring.online.iter().cloned().collect()
    }
}

impl Drop for Era {
    /// Three hundred large processes take seconds to die one after another.
    fn drop(&mut self) {
        thread::scope(|scope| {
            for machine in std::mem::take(&mut self.machines).into_values() {
                scope.spawn(|| drop(machine));
            }
        });
    }
}

impl Run<'_> {
    pub(super) fn save_baseline(&mut self) -> Result<()> {
        let everyone = Vec::from_iter(self.stage.people.keys().cloned());
        for dossier in Vec::from_iter(self.stage.cases.keys().cloned()) {
            self.pull(&dossier, &everyone)?;
        }
        let faults =
            self.era.machines.iter().flat_map(|(name, machine)| {
                machine.faults.iter().map(|&fault| (name.clone(), fault))
            });
        let traffic = self.era.traffic.as_ref().map(|(step, _)| step.clone());
        self.baseline =
            Some(Baseline { stage: self.stage.clone(), faults: faults.collect(), traffic });
        Ok(())
    }

    pub(super) fn rewind(&mut self) -> Result<()> {
        let Baseline { stage, faults, traffic } =
            self.baseline.clone().context("there is no baseline")?;
        // Each cycle loses other packets, or many of them would be one sample.
        self.era = Era::new(self.seed_or_default(None))?;
        self.stage = stage;
        for (name, fault) in faults {
            self.crash(slice::from_ref(&name), fault, Duration::ZERO)?;
        }
        traffic.map_or(Ok(()), |step| self.start_traffic(&step))
    }
}
