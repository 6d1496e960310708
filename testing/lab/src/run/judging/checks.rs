//! A group of checks: their clocks stop, traffic pauses, and the peers must then agree.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use tideline_core::graph::Cut;

use super::clock::Timing;
use crate::{
    output::print_line,
    run::{Run, network::campaign::Campaign, parallel::in_parallel},
    script::Check,
};

/// How long the peers have to become identical once traffic has paused.
const SETTLING: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// The line that a check prints.
#[derive(Default, Serialize)]
#[serde(tag = "do", rename = "check")]
pub struct Outcome {
    label: String,
    ok: bool,
    seconds: f64,
    bytes: u64,
    rounds: u64,
    why: String,
    /// From the pause in traffic until the peers were last looked at, which includes the looking.
    settle_seconds: f64,
    /// The longest that a watched keystroke took to reach another peer.
    #[serde(skip_serializing_if = "Option::is_none")]
    live_seconds: Option<f64>,
    /// How often the lab tried a `sync` or a `join` again, by why it had failed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    retries: BTreeMap<String, u32>,
}

impl Outcome {
    pub fn failed(check: &Check, why: String) -> Self {
        Self { label: check.label.clone(), why, ..Self::default() }
    }

    /// The outcome of a check that has no clock, and found these faults.
    pub fn untimed(label: &str, faults: Vec<String>) -> Self {
        Self {
            label: label.into(),
            ok: faults.is_empty(),
            why: faults.join("; "),
            ..Self::default()
        }
    }
}

/// A check in progress.
struct Trial<'a> {
    check: &'a Check,
    outcome: Outcome,
    /// What has gone wrong for good.
    faults: Vec<String>,
    /// The latest look at the peers, if they got far enough to deserve one.
    finding: Option<Result<String>>,
    /// What the members held between them at the first look.
    first_held: Option<Cut>,
}

impl Run<'_> {
    /// Judges consecutive checks, each with the number of its line.
    pub fn check(&mut self, checks: &[(usize, &Check)]) -> Result<()> {
        let mut untimed = checks.to_vec();
        untimed.retain(|(line, _)| !self.era.timers.contains_key(line));
        self.start_timers(&[], &untimed)?;
        let mut trials = Vec::from_iter(checks.iter().map(|&(line, check)| self.time(line, check)));
        self.era.loading.clear();

        self.era.traffic = None;
        let delays = self.era.typists.finish();
        for complaint in self.era.attacks.iter().filter_map(Campaign::complaint) {
            trials.iter_mut().for_each(|trial| trial.faults.push(complaint.clone()));
        }
        self.settle(&mut trials);
        self.end_attacks()?;
        self.end_syncs()?;
        let retries = std::mem::take(&mut *self.era.retries.lock());
        for mut trial in trials {
            trial.outcome.retries = retries.clone();
            trial.judge_liveness(delays.get(&trial.check.dossier));
            self.report(&trial.conclude())?;
        }
        Ok(())
    }

    pub fn report(&mut self, outcome: &Outcome) -> Result<()> {
        self.failures += usize::from(!outcome.ok);
        print_line(outcome)
    }

    fn time<'a>(&mut self, line: usize, check: &'a Check) -> Trial<'a> {
        let outcome = Outcome::failed(check, String::new());
        let mut trial =
            Trial { check, outcome, faults: Vec::new(), finding: None, first_held: None };
        if let Err(error) = self.read_clock(line, &mut trial) {
            trial.faults.push(format!("{error:#}"));
        }
        trial
    }

    fn read_clock(&mut self, line: usize, trial: &mut Trial) -> Result<()> {
        let (check, outcome) = (trial.check, &mut trial.outcome);
        let Timing { started, stopped, bytes, laggards } = self.await_timing(line, check)?;
        let elsewhen = self.era.loading.iter().filter(|it| it.end < started || it.start > stopped);
        let taken = stopped - started + elsewhen.map(|it| it.end - it.start).sum::<Duration>();
        outcome.seconds = seconds(taken);
        outcome.bytes = bytes;
        let id = self.stage.case(&check.dossier).id();
        let listed = self.era.running(&check.peers);
        let partners = self.stage.keys(&check.peers);
        let rounds = in_parallel(listed, |remote| remote.rounds(id, &partners))?;
        outcome.rounds = rounds.into_iter().max().unwrap_or(0);

        let too_long =
            format!("{} s, and {} s were allowed", outcome.seconds, seconds(check.deadline()));
        let laggards = Vec::from_iter(laggards);
        ensure!(laggards.is_empty(), "not caught up after {too_long}: {}", some_of(&laggards));
        trial.finding = Some(Err(anyhow!("the peers were never compared")));
        ensure!(taken <= check.deadline(), "took {too_long}");
        Ok(())
    }

    fn await_timing(&mut self, line: usize, check: &Check) -> Result<Timing> {
        let timer = self.era.timers.remove(&line).context("the clock never started")?;
        loop {
            for name in check.peers.iter() {
                if let Some(trouble) = self.era.machine_mut(name)?.trouble() {
                    bail!(trouble);
                }
            }
            if let Some(timing) = timer.wait(SETTLING / 4) {
                return Ok(timing);
            }
            // Someone who was removed after the clock started would be waited for in vain.
            let outsiders = self.survey(check)?.outsiders;
            *timer.outsiders.write() = outsiders;
        }
    }

    fn settle(&mut self, trials: &mut [Trial]) {
        let began = Instant::now();
        let is_unsettled = |trial: &Trial| matches!(trial.finding, Some(Err(_)));
        loop {
            for trial in trials.iter_mut().filter(|trial| is_unsettled(trial)) {
                trial.finding = Some(self.examine(trial.check, &mut trial.first_held));
                trial.outcome.settle_seconds = seconds(began.elapsed());
            }
            if !trials.iter().any(is_unsettled) || began.elapsed() + POLL > SETTLING {
                return;
            }
            thread::sleep(POLL);
        }
    }
}

impl Trial<'_> {
    fn judge_liveness(&mut self, longest: Option<&Duration>) {
        let Some(allowed_s) = self.check.live_within_s else { return };
        self.outcome.live_seconds = longest.copied().map(seconds);
        match self.outcome.live_seconds {
            None => self.faults.push("no live edit passed between the peers".into()),
            Some(taken_s) if taken_s > allowed_s => {
                self.faults
                    .push(format!("a live edit took {taken_s} s, and {allowed_s} s were allowed"));
            }
            Some(_) => {}
        }
    }

    fn conclude(self) -> Outcome {
        let Self { outcome, faults: mut remarks, finding, .. } = self;
        let ok = remarks.is_empty() && matches!(finding, Some(Ok(_)));
        remarks.extend(finding.map(|it| it.unwrap_or_else(|error| format!("{error:#}"))));
        remarks.retain(|remark| !remark.is_empty());
        Outcome { ok, why: remarks.join("; "), ..outcome }
    }
}

/// The first few of many names.
pub fn some_of(names: &[String]) -> String {
    const SHOWN: usize = 5;
    match names.split_at_checked(SHOWN) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

fn seconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e6
}
