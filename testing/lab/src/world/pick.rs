//! Drawing authors and positions.

use anyhow::{Context, Result};
use rand::{Rng, distr::weighted::WeightedIndex, seq::SliceRandom};
use serde::Deserialize;

const REGIONS: usize = 100;

/// Draws an index below `count`, the k-th with a weight of `1 / k^skew`.
pub fn zipf(count: usize, skew: f64) -> Result<WeightedIndex<f64>> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-skew)))
        .with_context(|| format!("cannot draw among {count} with a skew of {skew}"))
}

/// Where authors edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Spot {
    /// In a hundred equal regions, of which a few are much busier than the rest.
    Zipf,
    /// Anywhere.
    Uniform,
    /// At the very start.
    Front,
    /// After the latest edit that the author has seen.
    Follow,
}

/// Draws positions in a text.
pub struct Positions {
    spot: Spot,
    /// The regions, busiest first.
    regions: Vec<usize>,
    rank: WeightedIndex<f64>,
}

impl Positions {
    /// Decides which regions are the busy ones.
    pub fn new(spot: Spot, random: &mut impl Rng) -> Result<Self> {
        let mut regions = Vec::from_iter(0..REGIONS);
        regions.shuffle(random);
        Ok(Self { spot, regions, rank: zipf(REGIONS, 1.0)? })
    }

    /// A position up to `length`, for an author who last saw an edit at `latest`.
    pub fn draw(&self, length: u32, latest: u32, random: &mut impl Rng) -> u32 {
        match self.spot {
            Spot::Zipf => {
                let region = self.regions[random.sample(&self.rank)] as f64;
                let fraction = (region + random.random::<f64>()) / REGIONS as f64;
                ((fraction * f64::from(length + 1)) as u32).min(length)
            }
            Spot::Uniform => random.random_range(0..=length),
            Spot::Front => 0,
            Spot::Follow => latest.min(length),
        }
    }
}
