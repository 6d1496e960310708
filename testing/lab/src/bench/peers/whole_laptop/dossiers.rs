//! One person's dossiers, of uneven sizes, and what is written in them while she is away.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Key, Role, graph::Cut};

use super::cupboard::Cupboard;
use crate::{
    bench::{
        newsroom::{FEWEST_AUTHORS, History, Newsroom, read_prose},
        peers::{
            difference::{Divergence, SMALLEST_DIFFERENCE, Shape},
            internet::Template,
        },
    },
    run::parallel::in_parallel,
    world::{self, Bulk},
};

/// Edits, authors and traffic fall off with these powers of a dossier's rank, as in the fleet.
const EDIT_SKEW: f64 = 1.5;
const AUTHOR_SKEW: f64 = 0.7;
const TRAFFIC_SKEW: f64 = 1.0;
/// Each share but the first is then multiplied by a number drawn from this range.
const UNEVENNESS: std::ops::Range<f64> = 0.6..1.4;
const FEWEST_EDITS: usize = 200;

/// The dossiers, and who holds them.
#[derive(Debug, clap::Args)]
pub struct Sizes {
    /// Repeats an earlier run [default: a fresh one, which is printed]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// How many dossiers
    #[arg(long, default_value_t = 24)]
    pub dossiers: usize,
    /// The edits in the largest
    #[arg(long, default_value_t = 10_000_000)]
    history: usize,
    /// How many people made them
    #[arg(long, default_value_t = 1000)]
    authors: usize,
    /// How many colleagues are online. Each dossier is held by one or two of them.
    #[arg(long, default_value_t = 6)]
    colleagues: usize,
    /// A file of real text for the authors to type [default: generated sentences]
    #[arg(long, value_name = "FILE", value_parser = read_prose)]
    prose: Option<&'static str>,
    /// A folder in which the histories are kept, for later runs with the same seed and sizes
    #[arg(long, value_name = "FOLDER", requires = "seed")]
    keep: Option<PathBuf>,
    /// Gives everyone three keys, of which two are never used
    #[arg(long, conflicts_with = "keep")]
    cards: bool,
}

/// What the laptop misses in one absence.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Backlog {
    /// The keystrokes that it lacks, in all its dossiers together
    #[arg(long, default_value_t = 300_000)]
    behind: usize,
    /// In how many dossiers it lacks a removal, which excludes work. The one on screen is always among them.
    #[arg(long, default_value_t = 6)]
    removals: usize,
}

/// What the laptop has missed in one dossier.
pub struct Missed {
    /// What the dossier held when the laptop left.
    pub before: Cut,
    pub has_removal: bool,
}

/// The dossiers as they are before any town's trials, the largest first.
pub struct Shelf {
    pub volumes: Vec<Volume>,
    pub templates: Vec<Template>,
    pub colleagues: Vec<Key>,
}

/// One dossier.
#[derive(Clone)]
pub struct Volume {
    pub newsroom: Newsroom,
    /// Which of the colleagues are members.
    pub holders: Vec<usize>,
}

impl Shelf {
    pub fn write(sizes: &Sizes) -> Result<Self> {
        let Sizes { seed, dossiers, colleagues, prose, .. } = *sizes;
        ensure!((1..=dossiers).contains(&colleagues), "each colleague must hold a dossier");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let edits = shares(dossiers, EDIT_SKEW, &mut random);
        let authors = shares(dossiers, AUTHOR_SKEW, &mut random);
        let secret = |nth: usize| world::secret(seed, &format!("colleague {nth}"));
        let plans = Vec::from_iter((0..dossiers).map(|rank| {
            let history = History {
                seed,
                history: ((sizes.history as f64 * edits[rank]) as usize).max(FEWEST_EDITS),
                authors: ((sizes.authors as f64 * authors[rank]) as usize).max(FEWEST_AUTHORS),
                run: Bulk::default().run,
                prose,
            };
            let mut holders = vec![rank % colleagues];
            holders.extend(random.random_bool(0.5).then(|| random.random_range(0..colleagues)));
            holders.dedup();
            (rank, history, holders)
        }));
        let written = in_parallel(plans, |(rank, history, holders)| {
            let cupboard = Cupboard::open(sizes.keep.as_deref(), &(rank, history, &holders))?;
            let (world, mut template) = cupboard.history(|| {
                let mut newsroom = history.nth_newsroom(rank as u64)?;
                for &holder in &holders {
                    let (founder, colleague) =
                        (newsroom.founder(), newsroom.world.enrol(secret(holder)));
                    newsroom.world.grant(founder, colleague, Role::Editor)?;
                }
                if sizes.cards {
                    newsroom.grant_spare_keys(seed)?;
                }
                Ok(newsroom.world)
            })?;
            let mut newsroom = history.staff(rank as u64, world);
            holders.iter().for_each(|&holder| _ = newsroom.world.enrol(secret(holder)));
            newsroom.share();
            cupboard.add_caches(&mut template, &mut newsroom)?;
            Ok((Volume { newsroom, holders }, template))
        })?;
        let (volumes, templates) = written.into_iter().unzip();
        let colleagues = (0..colleagues).map(|nth| world::key(secret(nth)));
        Ok(Self { volumes, templates, colleagues: colleagues.collect() })
    }

    /// How many operations there are in all.
    pub fn operations(&self) -> u64 {
        self.volumes.iter().map(|it| u64::from(it.newsroom.world.graph().end().0)).sum()
    }
}

impl Backlog {
    /// Has the authors write in every dossier, of which the one of rank `screen` is on screen.
    pub fn write(
        self,
        volumes: &mut [Volume],
        screen: usize,
        random: &mut impl Rng,
    ) -> Result<Vec<Missed>> {
        ensure!((1..=volumes.len()).contains(&self.removals), "each removal needs a dossier");
        let traffic = shares(volumes.len(), TRAFFIC_SKEW, random);
        let total: f64 = traffic.iter().sum();
        let count = volumes.len();
        let others = index::sample(random, count - 1, self.removals - 1);
        let others = Vec::from_iter(others.iter().map(|step| (screen + 1 + step) % count));
        let write = |(rank, Volume { newsroom, .. }): (usize, &mut Volume)| {
            let before = newsroom.world.graph().whole();
            let ops = (self.behind as f64 * traffic[rank] / total).round() as usize;
            let ops = ops.max(SMALLEST_DIFFERENCE);
            let has_removal = rank == screen || others.contains(&rank);
            if has_removal {
                Divergence { different: ops, shape: Shape::Spread, split: 0.0 }
                    .write(newsroom, random)?;
            } else {
                newsroom.reseed(random.random());
                newsroom.write(&newsroom.authors.clone(), Bulk { ops, ..newsroom.typing })?;
            }
            newsroom.share();
            Ok(Missed { before, has_removal })
        };
        volumes.iter_mut().enumerate().map(write).collect()
    }
}

/// Draws a dossier other than the largest, the busier ones more often.
pub fn draw_other(count: usize, random: &mut impl Rng) -> usize {
    let weight = |rank: usize| ((rank + 2) as f64).powf(-TRAFFIC_SKEW);
    let drawn = index::sample_weighted(random, count - 1, weight, 1);
    drawn.ok().and_then(|it| it.iter().next()).map_or(0, |rank| rank + 1)
}

/// What each rank has of something, if the first has 1.
fn shares(count: usize, skew: f64, random: &mut impl Rng) -> Vec<f64> {
    let others = (2..=count).map(|rank| random.random_range(UNEVENNESS) / (rank as f64).powf(skew));
    std::iter::once(1.0).chain(others).collect()
}
