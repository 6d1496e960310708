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
/// How long a check waits for an attack that no target is reading.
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
        self.arrives_within(HEAD_START);
    }

    /// Waits for the attack to deliver something, and complains if it does not.
    pub fn complaint(&self) -> Option<String> {
        let has_arrived = self.arrives_within(SILENCE)
            // A member who is answered may still be sending the history that the items rest on.
            || self.tally().received_bytes > 0 && (self.has_outsider() || self.arrives_within(PATIENCE));
        let Self { line, .. } = self;
        (!has_arrived)
            .then(|| format!("the attack of line {line} delivered nothing: {:?}", self.tally()))
    }

    fn arrives_within(&self, patience: Duration) -> bool {
        let began = Instant::now();
        loop {
            let Tally { delivered_bytes, hang_ups, .. } = self.tally();
            if !self.has_items || delivered_bytes > 0 || hang_ups > 0 && self.has_outsider() {
                return true;
            }
            if self.running.is_empty() || began.elapsed() > patience {
                return false;
            }
            thread::sleep(POLL);
        }
    }

    /// Whether some target does not list some attacker as a member, and so owes them no hearing. If
    /// it hangs up on them, or answers and then reads no more, the attack has gone as far as it can.
    fn has_outsider(&self) -> bool {
        let mut rosters = self.targets.iter().filter_map(|it| it.members(self.dossier).ok());
        rosters
            .any(|it| self.attackers.iter().any(|key| !it.members.contains_key(&key.to_string())))
    }

    fn end(&mut self, end: impl Fn(Siege) -> Result<Tally> + Sync) -> Result<()> {
        let tallies = in_parallel(std::mem::take(&mut self.running), end)?;
        self.ended = tallies.into_iter().chain([self.ended]).sum();
        Ok(())
    }
}
