//! Timing checks.
//!
//! A check's clock starts at a `sync` or `online`, and other steps may come between. So the lab reads
//! ahead, and watches the peers from that moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::zip,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::RwLock;
use tideline_core::{
    OpId,
    graph::{Cut, Name},
};
use tideline_harness::remote::{Awareness, Remote};
use tideline_netem::{Host, Network};

use super::awareness::awareness_due;
use crate::{
    run::{
        Run,
        era::Era,
        lease::{Lease, Tenure},
        parallel::in_parallel,
    },
    script::{Check, Line, Step},
};

/// The deadline of a check that gives none.
const LONGEST: Duration = Duration::from_secs(600);
/// A late check is watched this many times its deadline, since how late it was is worth knowing.
const OVERTIME: u32 = 3;
const LONG_POLL: Duration = Duration::from_millis(500);
const SHORT_POLL: Duration = Duration::from_millis(10);

/// The timers of the checks to come, by line.
pub type Timers = BTreeMap<usize, Timer>;

/// Peers who are no members, each with what it must come to know.
pub type Outsiders = BTreeMap<String, Awareness>;

/// Watches the peers of one check until each has all the honest work that any held at the start.
pub struct Timer {
    /// Listed peers who are no members, and so need only learn that.
    pub outsiders: Arc<RwLock<Outsiders>>,
    timing: mpsc::Receiver<Timing>,
    _watchers: Lease,
}

pub struct Timing {
    pub started: Instant,
    pub stopped: Instant,
    /// What the listed peers received meanwhile from anyone but attackers, as UDP payload.
    pub bytes: u64,
    /// The peers that were still behind when the lab gave up.
    pub laggards: BTreeSet<String>,
}

/// Where the peers of a check stand.
pub struct Survey {
    /// The tips of all the honest work that any of them holds.
    wanted: Vec<Name>,
    members: Vec<String>,
    pub outsiders: Outsiders,
}

impl Check {
    pub(super) fn deadline(&self) -> Duration {
        self.within_s.map_or(LONGEST, Duration::from_secs_f64)
    }
}

impl Timer {
    /// The timing, unless the clock runs for longer than `patience`.
    pub fn wait(&self, patience: Duration) -> Option<Timing> {
        self.timing.recv_timeout(patience).ok()
    }
}

/// Counts the bytes that reach some hosts from some others.
struct Meter {
    network: Arc<Network>,
    from: Vec<Host>,
    to: Vec<Host>,
}

impl Meter {
    fn read(&self) -> u64 {
        let flows = self.to.iter().flat_map(|&to| self.from.iter().map(move |&from| (from, to)));
        flows.map(|(from, to)| self.network.counters(from, to).delivered_bytes).sum()
    }
}

impl Run<'_> {
    /// Makes `connecting` real, and starts the clock of every check up to the next connection.
    pub fn start_clock(&mut self, connecting: &[String]) -> Result<()> {
        let restarts =
            |step: &Step| matches!(step, Step::Sync { .. } | Step::Online { .. } | Step::Rewind {});
        let ahead = self.script.lines()[self.position + 1..].iter();
        let checks = ahead.take_while(|line| !restarts(&line.step)).filter_map(Line::check);
        let can_start = |check: &Check| {
            self.stage.cases.contains_key(&check.dossier)
                && check.peers.iter().all(|name| self.stage.people.contains_key(name))
        };
        let checks = Vec::from_iter(checks.filter(|(_, check)| can_start(check)));
        self.era.timers.clear();
        self.start_timers(connecting, &checks)
    }

    pub fn start_timers(&mut self, others: &[String], checks: &[(usize, &Check)]) -> Result<()> {
        let listed = checks.iter().flat_map(|(_, check)| check.peers.iter());
        self.make_real(&Vec::from_iter(others.iter().chain(listed).cloned()))?;
        let meters = Vec::from_iter(checks.iter().map(|(_, check)| self.meter(check)));
        let readings = Vec::from_iter(meters.iter().map(Meter::read));
        let asked = Instant::now();
        let surveys = checks.iter().map(|(_, check)| self.survey(check));
        let surveys = surveys.collect::<Result<Vec<_>>>()?;
        // Asking is not free time for peers that are connected already, or that it makes load.
        let Era { wiring, loading, .. } = &self.era;
        let is_still = wiring.online.is_empty() && wiring.syncing.is_empty() && loading.is_empty();
        let started = if is_still { Instant::now() } else { asked };
        for ((&(line, check), survey), (meter, before)) in
            zip(zip(checks, surveys), zip(meters, readings))
        {
            let timer = self.start_timer(check, survey, started, move || meter.read() - before);
            self.era.timers.insert(line, timer);
        }
        Ok(())
    }

    fn start_timer(
        &self,
        check: &Check,
        Survey { wanted, members, outsiders }: Survey,
        started: Instant,
        bytes: impl FnOnce() -> u64 + Send + 'static,
    ) -> Timer {
        if check.live_within_s.is_some() {
            self.era.typists.time_among(&check.dossier, self.era.running(&members));
        }
        let dossier = self.stage.case(&check.dossier).id();
        let outsiders = Arc::new(RwLock::new(outsiders));
        let watchers = Lease::default();
        let (arrive, arrivals) = mpsc::channel();
        let wanted = Arc::new(wanted);
        for name in check.peers.iter() {
            let remote = self.era.machines[name].remote.clone();
            let arrive = arrive.clone();
            let watch =
                Watch { remote, dossier, wanted: wanted.clone(), outsiders: outsiders.clone() };
            watchers.spawn(move |tenure| watch.run(tenure, &arrive));
        }
        let mut laggards = BTreeSet::from_iter(check.peers.iter().cloned());
        let patience = (check.deadline() * OVERTIME).min(LONGEST).max(check.deadline());
        let (report, timing) = mpsc::channel();
        thread::spawn(move || {
            while !laggards.is_empty()
                && let Ok(name) = arrivals.recv_timeout(patience.saturating_sub(started.elapsed()))
            {
                laggards.remove(&name);
            }
            report.send(Timing { started, stopped: Instant::now(), bytes: bytes(), laggards })
        });
        Timer { outsiders, timing, _watchers: watchers }
    }

    /// Asks the peers of a check what they hold. It fetches nothing, which would take the clock's time.
    pub fn survey(&self, check: &Check) -> Result<Survey> {
        let case = self.stage.case(&check.dossier);
        let (id, graph) = (case.id(), case.world.graph());
        let asked = self.secretive(&check.dossier, &check.peers).filter(Remote::is_up);
        let holdings = in_parallel(asked, |remote| remote.holdings(id, false))?;
        let tips = Vec::from_iter(BTreeSet::from_iter(holdings.into_iter().flat_map(|it| it.tips)));
        let mut held = case.world.union(&self.stage.keys(&check.peers));
        held.merge(&case.locate(&tips).0);

        let is_news = |tip: &Name| {
            let mut people = self.stage.people.values().map(|person| person.key);
            graph.locate(tip).is_none()
                && people.any(|key| key.0.starts_with(&tip.author) && case.honesty.trusts(key))
        };
        let mut wanted = case.names(&case.honesty.within(&case.world, &held));
        wanted.extend(tips.into_iter().filter(is_news));
        let (members, outsiders) = self.members_and_outsiders(check, &held);
        Ok(Survey { wanted, members, outsiders })
    }

    /// Sorts the peers of a check by what the rule makes of `held`.
    pub fn members_and_outsiders(&self, check: &Check, held: &Cut) -> (Vec<String>, Outsiders) {
        let world = &self.stage.case(&check.dossier).world;
        let seen = world.seen(held);
        let (mut members, mut outsiders) = (Vec::new(), Outsiders::new());
        for name in check.peers.iter().cloned() {
            let key = self.stage.key(&name);
            if seen.roster().role(key).is_some() {
                members.push(name);
            } else {
                outsiders.insert(name, awareness_due(world, &seen, held, key));
            }
        }
        (members, outsiders)
    }

    fn meter(&self, check: &Check) -> Meter {
        let wiring = &self.era.wiring;
        let to = check.peers.iter().map(|name| wiring.peers[name]).collect();
        Meter {
            network: wiring.network.clone(),
            from: wiring.peers.values().copied().collect(),
            to,
        }
    }
}

struct Watch {
    remote: Remote,
    dossier: OpId,
    wanted: Arc<Vec<Name>>,
    outsiders: Arc<RwLock<Outsiders>>,
}

impl Watch {
    /// An error means that the peer is down, or has no copy yet, so it is asked again.
    fn run(self, tenure: &Tenure, arrive: &mpsc::Sender<String>) {
        while !self.has_arrived().unwrap_or(false) {
            if !tenure.outlasts(SHORT_POLL) {
                return;
            }
        }
        // Nobody listens once the lab has given up.
        arrive.send(self.remote.name).ok();
    }

    fn has_arrived(&self) -> Result<bool> {
        let due = self.outsiders.read().get(&self.remote.name).copied();
        if let Some(due) = due {
            return Ok(self.remote.awareness(self.dossier)? >= due);
        }
        self.remote.awaits(self.dossier, &self.wanted, LONG_POLL)
    }
}
