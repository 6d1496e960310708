//! What two laptops each hold and the other lacks.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde::Serialize;
use tideline_core::{
    Key, Op,
    graph::{Cut, Graph, Name},
};
use tideline_harness::remote::Holdings;

use super::laptops::{HERE, THERE};
use crate::{
    bench::newsroom::Newsroom,
    world::{Bulk, Spot, World},
};

/// The author who is removed has written one part in this many of the difference, unseen.
const EXCLUDED_PART: usize = 50;
/// The fewest operations that a difference can have.
pub const SMALLEST_DIFFERENCE: usize = 2 * EXCLUDED_PART;
/// Whoever forks or is removed is drawn from this many of the busiest authors.
const BUSIEST: usize = 8;
/// The forks on each side, in [`Shape::ForkedLongAgo`].
const FORKS: usize = 4;

/// How the difference came about.
#[derive(Clone, Copy, Debug, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Ordinary typing, with Zipf authors and positions
    Spread,
    /// Every edit follows the one before, in the graph and in the text
    Chain,
    /// Every author writes about as much, and none sees another
    Wide,
    /// Everyone types at the very front
    OneSpot,
    /// Half of each side is written on backups from the first tenth of the history
    ForkedLongAgo,
    /// One edit in a hundred pastes 10,000 characters
    Pastes,
}

/// How two laptops differ.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Divergence {
    /// The operations that only one of the two holds, a revocation among them
    #[arg(long, default_value_t = 20_000)]
    pub different: usize,
    /// How those came about
    #[arg(long, value_enum, default_value_t = Shape::Spread)]
    pub shape: Shape,
    /// The share of them that the laptop which dials holds
    #[arg(long, default_value_t = 0.5)]
    pub split: f64,
}

/// Two views that have diverged.
pub struct Difference {
    /// What both hold.
    pub common: Cut,
    /// What each holds.
    pub views: [Cut; 2],
}

impl Difference {
    /// The names of the last operations that only the other side holds.
    pub fn lacked_by(&self, side: usize, graph: &Graph) -> Vec<Name> {
        names(graph, &self.views[1 - side], &self.common)
    }

    /// Fails unless a laptop held both sides of the difference, and showed what the rule makes of all
    /// that it held. Which live keystrokes had reached it is chance, so its digest is its own.
    pub fn check_caught_up(&self, world: &World, holdings: &Holdings) -> Result<()> {
        let graph = world.graph();
        let tips = holdings.tips.iter().map(|name| graph.locate(name)).collect::<Option<Vec<_>>>();
        let held = graph.cut_of(tips.context("it held an operation that nobody had signed")?);
        let lacking: usize = self.views.iter().map(|view| view.count_beyond(graph, &held)).sum();
        ensure!(lacking == 0, "it lacked {lacking} operations");
        let (shown, expected) = (&holdings.digest, world.seen(&held).digest().to_string());
        ensure!(shown.as_ref() == Some(&expected), "it showed {shown:?}, not {expected}");
        Ok(())
    }
}

/// The names of the tips of `view` that are not in `common`.
pub fn names(graph: &Graph, view: &Cut, common: &Cut) -> Vec<Name> {
    let new = view.tips(graph).into_iter().filter(|&tip| !common.contains(graph, tip));
    new.map(|tip| graph.name(tip)).collect()
}

impl Divergence {
    /// Has the authors write in two groups, neither of which hears of the other. Meanwhile the
    /// founder removes one of them, whose work is on one side and whose removal is on the other,
    /// unless a side is to hold nothing.
    pub fn write(&self, newsroom: &mut Newsroom, random: &mut impl Rng) -> Result<Difference> {
        ensure!((0.0..=1.0).contains(&self.split), "the split must be from 0 to 1");
        ensure!(self.different >= SMALLEST_DIFFERENCE, "the difference is too small");
        newsroom.share();
        newsroom.reseed(random.random());
        let common = newsroom.world.graph().whole();
        let removed = newsroom.authors.remove(random.random_range(1..=BUSIEST));
        let excluded = self.different / EXCLUDED_PART;
        let ordinary = self.different - excluded - 1;
        let ours = (ordinary as f64 * self.split).round() as usize;
        let shares = [ours, ordinary - ours];

        let mut views = [common.clone(), common.clone()];
        let sides = Vec::from_iter([HERE, THERE].into_iter().filter(|&side| shares[side] > 0));
        for (nth, &side) in sides.iter().enumerate() {
            let group = newsroom.authors.iter().copied().skip(nth).step_by(sides.len()).collect();
            views[side].merge(&self.write_side(newsroom, group, shares[side], random)?);
        }
        let start = newsroom.world.graph().end();
        newsroom.write(&[removed], Bulk { ops: excluded, ..newsroom.typing })?;
        let with_notes = (newsroom.world.graph().end().0 - start.0) as usize;
        views[sides[sides.len() - 1]].merge(newsroom.world.view(removed));
        let (founder, world) = (newsroom.founder(), &mut newsroom.world);
        let excluded_before = world.dossier().now().excluded_count();
        let revocation =
            world.act(founder, Some(&common), |view| view.plan_removal(founder, removed, None))?;
        views[sides[0]].insert(world.graph(), revocation);

        let newly_excluded = world.dossier().now().excluded_count() - excluded_before;
        ensure!(newly_excluded == with_notes, "the revocation excluded {newly_excluded} edits");
        Ok(Difference { common, views })
    }

    fn write_side(
        &self,
        newsroom: &mut Newsroom,
        group: Vec<Key>,
        ops: usize,
        random: &mut impl Rng,
    ) -> Result<Cut> {
        let typing = Bulk { ops, ..newsroom.typing };
        let mut view = Cut::default();
        let bulk = match self.shape {
            Shape::Spread => typing,
            Shape::Chain => Bulk { spot: Spot::Follow, merge_every: 1, ..typing },
            Shape::Wide => Bulk { author_skew: 0.0, merge_every: 0, ..typing },
            Shape::OneSpot => Bulk { spot: Spot::Front, ..typing },
            Shape::Pastes => Bulk { paste_share: 0.01, paste_chars: 10_000, ..typing },
            Shape::ForkedLongAgo => {
                let ops = ops / 2 / FORKS;
                for _ in 0..FORKS {
                    view.merge(&fork(newsroom, Bulk { ops, ..typing }, random)?);
                }
                Bulk { ops: typing.ops - FORKS * ops, ..typing }
            }
        };
        newsroom.write(&group, bulk)?;
        view.merge(&newsroom.world.union(&group));
        Ok(view)
    }
}

/// A busy author, who may be typing on the other side too, writes on an old backup. Returns what
/// that copy then holds.
fn fork(newsroom: &mut Newsroom, bulk: Bulk, random: &mut impl Rng) -> Result<Cut> {
    let who = newsroom.authors[random.random_range(1..=BUSIEST)];
    let graph = newsroom.world.graph();
    let present = newsroom.world.view(who).clone();
    // The grants come first, and the backup must hold this author's.
    let earliest = graph.ledger().len() as u32 + 1;
    let backup = graph.before(Op(earliest + random.random_range(0..=graph.end().0 / 10)));
    newsroom.world.set_view(who, backup);
    newsroom.write(&[who], bulk)?;
    let forked = newsroom.world.view(who).clone();
    newsroom.world.set_view(who, present);
    Ok(forked)
}
