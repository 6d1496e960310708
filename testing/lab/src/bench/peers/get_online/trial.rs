//! One absence, the timed catch-up after it, and the checks of what everybody then shows.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::Rng;
use tideline_core::{OpId, graph::Name};
use tideline_harness::remote::Remote;

use super::{absence::Absence, town::Town};
use crate::{
    bench::{
        measure::joined,
        newsroom::Newsroom,
        peers::{
            difference::Divergence,
            laptops::{HERE, THERE},
        },
    },
    run::parallel::{in_parallel, on_threads},
};

/// How long the work of a trial may take to reach every colleague, which is not timed.
const SPREADING: Duration = Duration::from_secs(120);
/// How long after the catch-up a path may take to become direct.
const PUNCHING: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(50);

/// What is the same in each trial of a case.
pub struct Trial {
    pub divergence: Divergence,
    pub absence: Absence,
    pub away: Duration,
    pub timeout: Duration,
}

/// How one trial went.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    /// `None` if it timed out.
    pub time: Option<Duration>,
    /// Whether the laptop then came to have a partner without a hub between them.
    pub is_direct: bool,
}

/// What ends a trial.
struct Goal {
    dossier: OpId,
    /// The last operations that the laptop lacks, and those that its colleagues lack.
    awaited: [Vec<Name>; 2],
    /// What a peer shows once it holds both sides.
    digest: String,
}

impl Trial {
    pub fn play(
        &self,
        town: &mut Town,
        newsroom: &mut Newsroom,
        random: &mut impl Rng,
    ) -> Result<Outcome> {
        let difference = self.divergence.write(newsroom, random)?;
        let world = &mut newsroom.world;
        let [ours, theirs] =
            difference.views.each_ref().map(|it| world.packs(&difference.common, it));
        let (ours, theirs) = (ours?, theirs?);
        let goal = Goal {
            dossier: world.dossier().id(),
            awaited: [HERE, THERE].map(|side| difference.lacked_by(side, world.graph())),
            digest: world.dossier().now().digest().to_string(),
        };
        let dossier = goal.dossier;

        let already_began = self.absence.begin(town, |town| {
            town.laptop.ask(|remote| remote.import(dossier, &ours))?;
            in_parallel(&town.colleagues, |it| it.ask(|remote| remote.import(dossier, &theirs)))?;
            Ok(())
        })?;
        let start = match already_began {
            Some(start) => start,
            None => {
                town.turn_over(newsroom, &difference.views[THERE])?;
                thread::sleep(self.away.mul_f64(random.random_range(1.0..1.5)));
                goal.ensure_apart(town)?;
                self.absence.end(town)?
            }
        };
        let Some(finish) = goal.await_pair(town, start + self.timeout)? else {
            eprintln!(
                "no finish: {} / {}",
                town.laptop.last_words(),
                town.colleagues[0].last_words()
            );
            return Ok(Outcome { time: None, is_direct: false });
        };
        goal.check_everybody(town)?;
        let is_direct = becomes_direct(town)?;
        if already_began.is_some() {
            self.absence.end(town)?;
            thread::sleep(self.away);
        }
        Ok(Outcome { time: Some(finish - start), is_direct })
    }
}

impl Goal {
    /// Fails if the laptop's work got out during its absence, which would leave nothing to time.
    fn ensure_apart(&self, town: &Town) -> Result<()> {
        let awaited = &self.awaited[THERE];
        let has_it = |remote: &Remote| remote.awaits(self.dossier, awaited, Duration::ZERO);
        let got_out = !awaited.is_empty() && town.colleagues[0].ask(has_it)?;
        ensure!(!got_out, "this absence does not cut the laptop off on this network");
        Ok(())
    }

    /// Returns when the laptop and the first of its colleagues had caught up, unless that was after
    /// the deadline.
    fn await_pair(&self, town: &Town, deadline: Instant) -> Result<Option<Instant>> {
        let held_at = |remote: &Remote, side: usize| {
            let patience = deadline.saturating_duration_since(Instant::now());
            Ok(remote.awaits(self.dossier, &self.awaited[side], patience)?.then(Instant::now))
        };
        thread::scope(|scope| {
            let laptop = scope.spawn(|| town.laptop.ask(|remote| held_at(remote, HERE)));
            let colleagues = on_threads(town.colleagues.len(), &town.colleagues, |colleague| {
                colleague.ask(|remote| held_at(remote, THERE))
            })?;
            let first = colleagues.into_iter().flatten().min();
            Ok(joined(laptop.join())?.zip(first).map(|(laptop, first)| laptop.max(first)))
        })
    }

    /// Fails unless a peer shows what the rule makes of both sides.
    fn check(&self, remote: &Remote) -> Result<()> {
        let (shown, expected) = (remote.holdings(self.dossier, true)?.digest, &self.digest);
        ensure!(
            shown.as_ref() == Some(expected),
            "{} shows {shown:?}, not {expected}",
            remote.name
        );
        Ok(())
    }

    /// Checks the laptop at once, and each colleague when the laptop's work has reached it.
    fn check_everybody(&self, town: &Town) -> Result<()> {
        town.laptop.ask(|remote| self.check(remote))?;
        let check_later = |remote: &Remote| {
            let has_it = remote.awaits(self.dossier, &self.awaited[THERE], SPREADING)?;
            ensure!(has_it, "the laptop's work never reached {}", remote.name);
            self.check(remote)
        };
        in_parallel(&town.colleagues, |colleague| colleague.ask(check_later)).map(drop)
    }
}

fn becomes_direct(town: &Town) -> Result<bool> {
    let start = Instant::now();
    while start.elapsed() < PUNCHING {
        if town.laptop.ask(Remote::has_direct_partner)? {
            return Ok(true);
        }
        thread::sleep(POLL);
    }
    Ok(false)
}
