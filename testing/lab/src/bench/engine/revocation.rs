//! One revocation that invalidates the root of days of work, in a dossier of the standard size.

use anyhow::{Result, ensure};
use serde::Serialize;
use tideline_core::{Key, Op, Role};

use super::{Stopwatch, report};
use crate::{
    bench::{
        measure::{milliseconds, rounded},
        newsroom::{History, Newsroom},
    },
    world::{Bulk, Spot},
};

/// The edits of each admin in a chain of grants.
const EDITS_PER_LINK: usize = 500;

/// The history, and how much is built on it to be excluded.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// The edits excluded. A quarter of that and four times it are measured too.
    #[arg(long, default_value_t = 50_000)]
    excluded: usize,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Kind {
    /// The removed person typed it all.
    Author,
    /// They appointed an admin, who appointed another, and so on, and each of those typed.
    FallenChain,
    /// They deleted other people's text, which comes back.
    Deletions,
    /// They took turns with an honest editor, each typing after the other.
    Braided,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let newsroom = arguments.history.newsroom()?;
    let sizes = [arguments.excluded / 4, arguments.excluded, arguments.excluded * 4];
    let (mut worst_ms, mut worst_growth) = (0.0_f64, 0.0_f64);
    for run in [arguments.history.run, 1] {
        for kind in [Kind::Author, Kind::FallenChain, Kind::Deletions, Kind::Braided] {
            let bulks = sizes.map(|ops| Bulk { ops, run, deletes: 0.0, ..Bulk::default() });
            let [small, middle, large] = bulks.map(|bulk| measure(newsroom.clone(), kind, bulk));
            let ms = [small?, middle?, large?];
            let growth = [ms[1] / ms[0], ms[2] / ms[1]].map(rounded);
            report! {"kind": kind, "run": run, "sizes": sizes, "growth": growth, "ms": ms}?;
            worst_ms = worst_ms.max(ms[1]);
            worst_growth = worst_growth.max(growth[0]).max(growth[1]);
        }
    }
    report! {
        "bench": "revocation",
        "seed": arguments.history.seed,
        "excluded": arguments.excluded,
        "worst_growth": worst_growth,
        "worst_ms": worst_ms,
    }
}

/// The milliseconds to decide the revocation and list the changes to the text, signatures aside.
fn measure(mut newsroom: Newsroom, kind: Kind, bulk: Bulk) -> Result<f64> {
    let (founder, honest) = (newsroom.founder(), newsroom.authors[1]);
    let culprit = newsroom.recruit("culprit");
    newsroom.world.grant(founder, culprit, Role::Admin)?;
    newsroom.world.pool(&[founder, honest, culprit]);
    let start = newsroom.world.graph().end();
    let text_before = newsroom.world.shown(newsroom.world.view(founder));
    build(&mut newsroom, kind, [culprit, honest], bulk)?;

    let world = &mut newsroom.world;
    let (unaware, held) = (world.dossier().clone(), world.graph().whole());
    world.revoke(founder, culprit)?;
    let packs = world.packs(&held, &world.graph().whole())?;
    let (replica, excluded) = Stopwatch::median_replay(&unaware, &packs)?;

    let graph = replica.dossier.graph();
    let edits = (start.0..graph.end().0).map(Op).filter(|&op| graph.entry_of(op).is_none());
    let (mut kept, lost): (Vec<_>, Vec<_>) = edits.partition(|&op| graph.author(op) == honest);
    kept.retain(|&op| !graph.piece(op).is_note());
    let shown = Vec::from_iter(replica.dossier.now().shown_chars(world.root()).flatten());
    let (old, mut new): (Vec<_>, Vec<_>) = shown.iter().partition(|&&c| graph.origin(c).0 < start);
    new.sort_unstable();
    let are_the_kept = new.into_iter().map(|char| graph.origin(char).0).eq(kept);
    ensure!(excluded == lost.len() as u64, "{excluded} edits were excluded, not {}", lost.len());
    ensure!(text_before == old && are_the_kept, "the wrong text is left");
    Ok(milliseconds(replica.applying))
}

fn build(
    newsroom: &mut Newsroom,
    kind: Kind,
    [culprit, honest]: [Key; 2],
    bulk: Bulk,
) -> Result<()> {
    match kind {
        Kind::Author => newsroom.write(&[culprit], bulk),
        Kind::Deletions => newsroom.write(&[culprit], Bulk { deletes: 1.0, ..bulk }),
        Kind::Braided => {
            let turns = Bulk { author_skew: 0.0, spot: Spot::Follow, merge_every: 1, ..bulk };
            newsroom.write(&[culprit, honest], Bulk { ops: 2 * bulk.ops, ..turns })
        }
        Kind::FallenChain => {
            let mut sponsor = culprit;
            for done in (0..bulk.ops).step_by(EDITS_PER_LINK) {
                let admin = newsroom.recruit(&format!("puppet {done}"));
                newsroom.world.grant(sponsor, admin, Role::Admin)?;
                newsroom.world.pool(&[sponsor, admin]);
                newsroom
                    .write(&[admin], Bulk { ops: EDITS_PER_LINK.min(bulk.ops - done), ..bulk })?;
                sponsor = admin;
            }
            Ok(())
        }
    }
}
