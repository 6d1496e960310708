//! Benchmarks of the core alone, on one thread.

pub mod apply;
pub mod churn;
pub mod collisions;
pub mod ledger;
pub mod packs;
pub mod revocation;
pub mod shapes;

use std::time::Duration;

use anyhow::Result;
use tideline_core::{Dossier, Pack, Update};

use super::{measure::timed, report::report};

/// A replica that times what it receives.
struct Stopwatch {
    dossier: Dossier,
    /// Checking signatures.
    verifying: Duration,
    /// All the rest: decoding, hashing, deciding and showing.
    applying: Duration,
}

impl Stopwatch {
    fn new(dossier: Dossier) -> Self {
        Self { dossier, verifying: Duration::ZERO, applying: Duration::ZERO }
    }

    /// As a peer does whose user is looking at the text, if `list_changes`.
    fn receive(&mut self, pack: &[u8], list_changes: bool) -> Result<Update> {
        let pack = timed(&mut self.applying, || Pack::decode(pack))?;
        let pack = timed(&mut self.verifying, || pack.verify())?;
        timed(&mut self.applying, || {
            let batch = self.dossier.stage(&pack)?;
            Ok(if list_changes { batch.commit_with_changes() } else { batch.commit() })
        })
    }

    /// Gives `packs` to a copy of `dossier`, and says how many earlier edits they excluded.
    fn replay(dossier: &Dossier, packs: &[Vec<u8>]) -> Result<(Self, u64)> {
        let (mut replica, mut excluded) = (Self::new(dossier.clone()), 0);
        for pack in packs {
            excluded += replica.receive(pack, true)?.excluded.values().sum::<u64>();
        }
        Ok((replica, excluded))
    }

    /// The middle one of three [replays](Stopwatch::replay).
    fn median_replay(dossier: &Dossier, packs: &[Vec<u8>]) -> Result<(Self, u64)> {
        let mut replays =
            (0..3).map(|_| Self::replay(dossier, packs)).collect::<Result<Vec<_>>>()?;
        replays.sort_by_key(|(replica, _)| replica.applying);
        Ok(replays.swap_remove(1))
    }
}
