//! One `attack` step, and whether it came to anything. A check beside an attack that delivered
//! nothing would show only that the peers work in peace.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use tideline_core::{Key, OpId};
use tideline_harness::remote::Remote;

use crate::{
    attack::{Siege, Tally},
    run::parallel::in_parallel,
};

/// How long an attack that the script waits for may take, or one that is answered to deliver.
const PATIENCE: Duration = Duration::from_secs(120);
/// How long a check waits for an attack that has heard nothing from any target.
const SILENCE: Duration = Duration::from_secs(10);
/// How long the script waits for an attack to get under way. Its targets may be out of reach for now.
const HEAD_START: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(10);

/// The attackers of one step.
pub struct Campaign {
    /// The number of the step's line.
    pub line: usize,
    pub dossier: OpId,
    pub attackers: Vec<Key>,
    pub targets: Vec<Remote>,
    /// Whether the script asks for any items. It may ask for none, to weigh peace.
    pub has_items: bool,
    pub running: Vec<Siege>,
    /// What the attackers that have ended came to.
    pub ended: Tally,
}

impl Campaign {
    /// What all its attackers have done so far.
    pub fn tally(&self) -> Tally {
        self.running.iter().map(Siege::tally).chain([self.ended]).sum()
    }

    /// Waits until the targets have dealt with every item.
    pub fn finish(&mut self) -> Result<()> {
        self.end(|siege| siege.finish(PATIENCE))
    }

    /// Ends the attack where it is.
    pub fn stop(&mut self) -> Result<()> {
        self.end(Siege::stop)
    }

    /// Gives the attack a moment to arrive, or a quick catch-up would be over before it had dialled.
    pub fn get_under_way(&self) {
        self.has_arrived_within(|_| HEAD_START);
    }

    /// Waits for the attack to deliver something, and complains if it does not.
    pub fn complaint(&self) -> Option<String> {
        let patience = |tally: Tally| if tally.received_bytes > 0 { PATIENCE } else { SILENCE };
        let (has_arrived, line) = (self.has_arrived_within(patience), self.line);
        (!has_arrived)
            .then(|| format!("the attack of line {line} delivered nothing: {:?}", self.tally()))
    }

    fn has_arrived_within(&self, patience: impl Fn(Tally) -> Duration) -> bool {
        let began = Instant::now();
        loop {
            let tally = self.tally();
            if !self.has_items || tally.delivered_bytes > 0 || self.was_rightly_turned_away(tally) {
                return true;
            }
            if self.running.is_empty() || began.elapsed() > patience(tally) {
                return false;
            }
            thread::sleep(POLL);
        }
    }

    /// A target owes no hearing to someone whom it does not list as a member. If it has answered
    /// them or hung up on them, the attack has gone as far as it can.
    fn was_rightly_turned_away(&self, tally: Tally) -> bool {
        let has_outsider = |target: &Remote| {
            target.members(self.dossier).is_ok_and(|roster| {
                self.attackers.iter().any(|key| !roster.members.contains_key(&key.to_string()))
            })
        };
        (tally.hang_ups > 0 || tally.received_bytes > 0) && self.targets.iter().any(has_outsider)
    }

    fn end(&mut self, end: impl Fn(Siege) -> Result<Tally> + Sync) -> Result<()> {
        let tallies = in_parallel(std::mem::take(&mut self.running), end)?;
        self.ended = tallies.into_iter().chain([self.ended]).sum();
        Ok(())
    }
}
