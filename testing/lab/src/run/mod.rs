//! `tideline-lab run`: plays a [`Script`] on real peers.
//!
//! A peer begins as a key and a view of the lab's [world](crate::world), which costs nothing. When it
//! first syncs, goes online, crashes, is attacked or is checked, its view is written out as a home,
//! and a real `tideline up` runs there, behind an emulated network and on a disk that can lose power.
//!
//! | Modules | What they do |
//! |---|---|
//! | `stage`, `era` | The state: what a baseline saves, and what a rewind ends |
//! | `people` | What people do |
//! | `peers` | Homes, processes and faults; moving operations to and from the world, untimed |
//! | `network` | Connections, attacks, and the hub |
//! | `judging` | Timing and checking |
//! | `lease`, `parallel` | Threads |

mod era;
mod judging;
mod lease;
mod network;
pub(crate) mod parallel;
mod peers;
mod people;
mod stage;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use self::{
    era::{Baseline, Era},
    judging::{checks::Outcome, examine::Screen},
    parallel::in_parallel,
    peers::{homes::Bases, machine::Machine, scales::Weight},
    stage::Stage,
};
use crate::{
    attack::Tally,
    output::print_line,
    script::{Check, Line, Script, Step, Weigh},
};
use tideline_harness::{Sandbox, process};

/// Quicker steps than this are not worth a line of progress.
const NOTICEABLE: Duration = Duration::from_millis(500);

/// Which script to run.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A file of JSON lines: see docs/SCRIPTS.md.
    script: PathBuf,
    /// Leaves the last home of each peer that was started in DIR/NAME.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

/// Prints a line for each check and each weighing, and fails if any check or step did.
pub fn run(arguments: &Arguments) -> Result<()> {
    let script = Script::read(&arguments.script)?;
    process::program()?;
    if let Some(keep) = &arguments.keep {
        fs::create_dir_all(keep).with_context(|| format!("cannot make {}", keep.display()))?;
    }
    let sandbox = Sandbox::new()?;
    let mut run = Run::new(&script, &sandbox)?;
    run.play()?;
    arguments.keep.iter().try_for_each(|directory| run.keep_homes(directory))?;
    ensure!(
        run.failures == 0,
        "{} of the script's checks, weighings and steps failed",
        run.failures
    );
    Ok(())
}

/// A script in progress.
struct Run<'a> {
    script: &'a Script,
    /// The index of the line that is running.
    position: usize,
    stage: Stage,
    era: Era,
    baseline: Option<Baseline>,
    /// What the first check of each twin saw.
    twins: BTreeMap<String, Screen>,
    failures: usize,
    ever_started: BTreeSet<String>,
    bases: Bases,
    sandbox: &'a Sandbox,
}

#[derive(Serialize)]
#[serde(tag = "do", rename = "weigh")]
struct Weighing<'a> {
    label: &'a str,
    count: &'a Option<serde_json::Number>,
    #[serde(flatten)]
    growth: Weight,
    /// Of all the attacks since the rewind, as are the next two.
    delivered_items: u64,
    delivered_bytes: u64,
    hang_ups: u64,
}

impl<'a> Run<'a> {
    fn new(script: &'a Script, sandbox: &'a Sandbox) -> Result<Self> {
        Ok(Self {
            script,
            position: 0,
            stage: Stage { seed: script.seed(), ..Stage::default() },
            era: Era::new(script.seed())?,
            baseline: None,
            twins: BTreeMap::new(),
            failures: 0,
            ever_started: BTreeSet::new(),
            bases: Bases::new(&sandbox.path().join("bases"))?,
            sandbox,
        })
    }

    fn play(&mut self) -> Result<()> {
        while let Some(line) = self.script.lines().get(self.position) {
            let (began, checks) = (Instant::now(), self.consecutive_checks());
            match self.perform(&line.step) {
                Ok(()) => self.position += checks.len().max(1),
                Err(error) => self.abandon(&format!("line {} failed: {error:#}", line.number))?,
            }
            if began.elapsed() > NOTICEABLE {
                eprintln!("line {}: `{}` took {:.1?}", line.number, line.verb, began.elapsed());
            }
        }
        Ok(())
    }

    /// Fails every check up to the next rewind, from which the script can go on.
    fn abandon(&mut self, why: &str) -> Result<()> {
        eprintln!("{why}");
        self.failures += 1;
        let can_resume = self.baseline.is_some();
        for (index, line) in self.script.lines()[self.position..].iter().enumerate() {
            match &line.step {
                Step::Rewind {} if can_resume && index > 0 => break,
                Step::Check(check) => self.report(&Outcome::failed(check, why.into()))?,
                _ => {}
            }
            self.position += 1;
        }
        Ok(())
    }

    fn perform(&mut self, step: &Step) -> Result<()> {
        let delay = |after_ms: &Option<u64>| Duration::from_millis(after_ms.unwrap_or(0));
        match step {
            Step::Begin(_) | Step::End(_) => {}
            Step::Peers { prefix, count } => {
                (0..*count).for_each(|index| self.stage.add_person(format!("{prefix}{index}")));
            }
            Step::Create(create) => self.create(create)?,
            Step::Grant { dossier, by, to, role } => self.grant(dossier, by, to, *role)?,
            Step::Revoke { dossier, by, who } => self.revoke(dossier, by, who)?,
            Step::Confirm { dossier, by, who } => self.confirm(dossier, by, who)?,
            Step::Type(typing) => self.type_token(typing)?,
            Step::Delete { dossier, by, mark } => self.delete_token(dossier, by, mark)?,
            Step::Bulk(bulk) => self.bulk(bulk)?,
            Step::Traffic(traffic) => self.start_traffic(traffic)?,
            Step::Open { peer, dossier } => self.open(peer, dossier)?,
            Step::Share { dossier, peers } => self.deliver(dossier, peers, peers)?,
            Step::Deliver { dossier, sources, to } => self.deliver(dossier, sources, to)?,
            Step::Scatter { dossier, sources, to, seed } => {
                self.scatter(dossier, sources, to, self.seed_or_default(*seed))?;
            }
            Step::Sync { a, b } => self.sync(a, b)?,
            Step::Online { peers } => self.go_online(peers)?,
            Step::Partition { sides } => self.partition(sides),
            Step::Heal {} => self.partition(&[]),
            Step::Link(link) => self.set_link(link)?,
            Step::Crash { peers, kind, after_ms } => self.crash(peers, *kind, delay(after_ms))?,
            Step::Restart { peers, after_ms, .. } => self.restart(peers, delay(after_ms))?,
            Step::Backup { peer } => self.backup(peer)?,
            Step::Restore { peer } => self.restore(peer)?,
            Step::Damage { peer, bytes, seed } => {
                self.damage(peer, *bytes, self.seed_or_default(*seed))?
            }
            Step::Wipe { peer } => self.wipe(peer)?,
            Step::Pin { dossier, peer, name } => self.pin(dossier, peer, name)?,
            Step::Baseline {} => self.save_baseline()?,
            Step::Rewind {} => self.rewind()?,
            Step::Attack(attack) => self.attack(attack)?,
            Step::Hub { dossier, by } => self.list_hub(dossier, by)?,
            Step::Visit { dossier, peers } => self.visit_hub(dossier, peers)?,
            Step::Lie(lie) => self.set_lie(lie)?,
            Step::Sabotage(sabotage) => self.set_sabotage(sabotage)?,
            Step::Steal(steal) => self.steal(steal)?,
            Step::Wait { s } => thread::sleep(Duration::from_secs_f64(*s)),
            Step::Weigh(weigh) => self.weigh(weigh)?,
            Step::Check(_) => self.check(&self.consecutive_checks())?,
        }
        Ok(())
    }

    fn weigh(&mut self, weigh: &Weigh) -> Result<()> {
        let Weigh { peers, label, count, most_disk_mib, most_memory_mib } = weigh;
        let Tally { delivered_items, delivered_bytes, hang_ups, .. } = self.attack_tally();
        let growth = self.era.scales.largest_growth(peers);
        if !growth.is_within(*most_disk_mib, *most_memory_mib) {
            eprintln!("line {}: the growth is beyond its limit", self.line().number);
            self.failures += 1;
        }
        print_line(&Weighing { label, count, growth, delivered_items, delivered_bytes, hang_ups })
    }

    fn line(&self) -> &'a Line {
        &self.script.lines()[self.position]
    }

    /// The checks that begin at the present line, with the numbers of theirs.
    fn consecutive_checks(&self) -> Vec<(usize, &'a Check)> {
        self.script.lines()[self.position..].iter().map_while(Line::check).collect()
    }

    /// A step that gives no seed draws from the script's, differently on each line.
    fn seed_or_default(&self, seed: Option<u64>) -> u64 {
        seed.unwrap_or(self.stage.seed.rotate_left(32) ^ self.position as u64)
    }

    fn keep_homes(&mut self, directory: &Path) -> Result<()> {
        self.era.traffic = None;
        let network = &self.era.wiring.network;
        in_parallel(self.era.machines.values_mut(), |machine| machine.shut_down(network))?;
        for name in &self.ever_started {
            let home = Machine::home_in(self.sandbox.path(), name);
            let kept = directory.join(name);
            let is_free = !kept.exists() || kept.join("dossiers").is_dir();
            ensure!(is_free, "{} is in the way, and is not a home", kept.display());
            // Renaming fails across file systems, and onto an earlier run's home.
            fs::rename(&home, &kept).or_else(|_| tideline_disk_faults::copy_home(&home, &kept))?;
        }
        Ok(())
    }
}
