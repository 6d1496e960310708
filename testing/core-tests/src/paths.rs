//! Every way in which a replica can come to show a history. All must show [the same](crate::observation).

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Dossier, Op, graph::Cut};

use crate::{
    delivery::restore,
    observation::{Observation, Scope, observe, observe_version},
};

/// One way, besides taking the operations as they happened to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// From a snapshot.
    Reloaded,
    /// From a snapshot of only what every member must hold, and then with the rest brought back.
    SetAside,
    /// In another order, and in other packs, with a restart on the way.
    Shuffled,
    /// All at once, as a newcomer gets it.
    Copied,
    /// As a past version: the whole history, and an earlier part of it beside a replica of just that.
    Past,
}

impl Path {
    /// Every path.
    pub const ALL: [Self; 5] =
        [Self::Reloaded, Self::SetAside, Self::Shuffled, Self::Copied, Self::Past];
}

/// Fails unless every path shows what `live` does.
pub fn check_all(live: &Dossier) -> Result<()> {
    check(live, &Path::ALL).map(drop)
}

/// What `live` shows, provided that each of these paths shows the same. Its random choices follow from the history.
pub fn check(live: &Dossier, paths: &[Path]) -> Result<Observation> {
    let (graph, expected) = (live.graph(), observe(live));
    let dice = &mut ChaCha8Rng::from_seed(live.now().essentials_digest().0);
    let mut follow = |path| {
        let mut copy =
            Newcomer { source: live, replica: Dossier::new(live.id()), held: Cut::default() };
        match path {
            Path::Reloaded => {
                let reloaded = restore(&live.snapshot(), live)?;
                return expected.require_same(&observe(&reloaded), Scope::Operations);
            }
            Path::SetAside => {
                copy.fetch(live.now().essentials().tips(graph))?;
                copy.restart()?;
                expected.require_same(&observe(&copy.replica), Scope::Digest)?;
            }
            Path::Shuffled => {
                let mut ends = Vec::from_iter(graph.branches().map(|(_, branch)| branch.tip()));
                ends.extend([(); 8].map(|()| Op(dice.random_range(0..graph.end().0))));
                for (nth, &end) in ends.partial_shuffle(dice, 12).0.iter().enumerate() {
                    copy.fetch(vec![end])?;
                    if nth == 1 {
                        copy.restart()?;
                    }
                }
            }
            Path::Copied => {}
            Path::Past => {
                copy.fetch([(); 2].map(|()| Op(dice.random_range(0..graph.end().0))).into())?;
                let then = observe_version(&copy.replica.now());
                then.require_same(&observe_version(&live.at(copy.held)), Scope::Version)?;
                let whole = observe_version(&live.at(graph.whole()));
                return expected.require_same(&whole, Scope::Version);
            }
        }
        copy.fetch(graph.whole().tips(graph))?;
        expected.require_same(&observe(&copy.replica), Scope::Operations)
    };
    paths
        .iter()
        .try_for_each(|&path| follow(path).with_context(|| format!("live against {path:?}")))?;
    Ok(expected)
}

/// A replica that is fetching a history.
struct Newcomer<'a> {
    source: &'a Dossier,
    replica: Dossier,
    /// What it holds, in the numbering of the source.
    held: Cut,
}

impl Newcomer<'_> {
    /// Takes these operations with their past. Their signatures are believed, which saves most of the time.
    fn fetch(&mut self, ends: Vec<Op>) -> Result<()> {
        let (graph, mut wanted) = (self.source.graph(), self.held.clone());
        graph.add_provable_history(&mut wanted, ends);
        for pack in graph.packs(&mut self.held, &wanted)? {
            self.replica.stage_stored(&pack)?.commit();
        }
        Ok(())
    }

    fn restart(&mut self) -> Result<()> {
        self.replica = restore(&self.replica.snapshot(), &self.replica)?;
        Ok(())
    }
}
