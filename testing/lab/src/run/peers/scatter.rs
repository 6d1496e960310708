//! Delivering the same work to many peers, each in its own bad order.

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Op, graph::Cut};

use crate::{run::Run, world::World};

/// What one receiver is to be handed.
#[derive(Clone)]
pub struct Scatter {
    /// What it held first.
    pub before: Cut,
    /// What each of its sources held, in the order of arrival.
    parcels: Vec<Cut>,
}

impl Run<'_> {
    pub fn scatter(
        &mut self,
        dossier: &str,
        sources: &[String],
        to: &[String],
        seed: u64,
    ) -> Result<()> {
        self.pull(dossier, sources)?;
        let (sources, receivers) = (self.stage.keys(sources), self.stage.keys(to));
        let case = self.stage.case_for(dossier, &[])?;
        let held = Vec::from_iter(sources.iter().map(|&source| case.world.view(source).clone()));
        for (&receiver, draw) in receivers.iter().zip(draw(held.len(), receivers.len(), seed)) {
            let mut before = case.world.view(receiver).clone();
            before.insert(case.world.graph(), Op(0));
            let scatter =
                case.scattered.entry(receiver).or_insert(Scatter { before, parcels: Vec::new() });
            for source in draw {
                scatter.parcels.push(held[source].clone());
                case.world.deliver(&held[source], &[receiver]);
            }
        }
        self.push(to)
    }
}

impl Scatter {
    /// The packs for a peer that holds `have`: of each parcel the later half, the earlier half on
    /// which that depends, and the later half again.
    pub fn packs(&self, world: &mut World, have: &Cut) -> Result<Vec<Vec<u8>>> {
        let mut packs = Vec::new();
        for parcel in &self.parcels {
            let mut halfway = halfway(world, have, parcel);
            halfway.merge(have);
            let later = world.packs(&halfway, parcel)?;
            packs.extend(later.iter().rev().cloned());
            packs.extend(world.packs(have, &halfway)?.into_iter().rev());
            packs.extend(later);
        }
        Ok(packs)
    }
}

/// The world's operations are in an order with ancestors first, so any start of it is a version.
fn halfway(world: &World, have: &Cut, want: &Cut) -> Cut {
    let graph = world.graph();
    let pieces = Vec::from_iter(graph.pieces_between(have, want));
    let middle = pieces.get(pieces.len() / 2).map_or(Op(0), |piece| piece.last());
    let mut earlier = graph.before(middle);
    earlier.intersect(want);
    earlier
}

/// For each receiver, some sources in some order. None is empty, and every source is in one.
fn draw(sources: usize, receivers: usize, seed: u64) -> Vec<Vec<usize>> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut subsets = Vec::from_iter((0..receivers).map(|_| {
        let count = random.random_range(1..=sources);
        rand::seq::index::sample(&mut random, sources, count).into_vec()
    }));
    for source in 0..sources {
        if receivers > 0 && !subsets.iter().any(|subset| subset.contains(&source)) {
            subsets[random.random_range(0..receivers)].push(source);
        }
    }
    for subset in &mut subsets {
        subset.shuffle(&mut random);
    }
    subsets
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everyone_gets_something_and_every_source_reaches_someone() {
        for seed in 0..200 {
            let subsets = draw(5, 2, seed);
            assert!(subsets.iter().all(|subset| !subset.is_empty()));
            assert!((0..5).all(|source| subsets.concat().contains(&source)));
        }
    }
}
