//! Thousands of revocations and re-grants, half of them concurrent.

use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_core::{Dossier, Key, Role, Signer, graph::Cut};
use tideline_sim::laptop::{Home, Laptop};

use super::{Stopwatch, report};
use crate::{
    bench::{
        measure::{milliseconds, timed},
        newsroom::{History, Newsroom},
    },
    world::Bulk,
};

/// The keystrokes that each pair of revocations excludes.
const EXCLUDED_PER_ROUND: usize = 40;
/// Two concurrent revocations, then two grants, one after the other.
const CHANGES_PER_ROUND: usize = 4;

/// The history, and how much its roster changes.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: History,
    /// The revocations and re-grants
    #[arg(long, default_value_t = 3000)]
    changes: usize,
    /// How many editors they are spread over [default: all]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    among: Option<u16>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut newsroom = arguments.history.newsroom()?;
    let admins = [newsroom.founder(), newsroom.authors[1]];
    newsroom.world.grant(admins[0], admins[1], Role::Admin)?;
    newsroom.share();
    let before = newsroom.world.dossier().clone();
    let start = newsroom.world.graph().whole();

    let rounds = arguments.changes / CHANGES_PER_ROUND;
    let mut editors = newsroom.authors[2..].to_vec();
    editors.truncate(arguments.among.map_or(usize::MAX, usize::from));
    let mut recording = Recording { newsroom, sent: start.clone(), packs: Vec::new() };
    for pair in editors.chunks_exact(2).cycle().take(rounds) {
        recording.round(admins, [pair[0], pair[1]])?;
    }
    let world = &mut recording.newsroom.world;
    let together = world.packs(&start, &recording.sent)?;

    report! {
        "bench": "churn",
        "arriving": "one at a time, at a replica of the protocol with a disk in memory",
        "verifying_and_all_ms": milliseconds(time_replica(&before, &recording.packs)?),
    }?;
    for (arriving, packs) in [("together", together), ("one at a time", recording.packs)] {
        let (replica, _) = Stopwatch::replay(&before, &packs)?;
        let now = replica.dossier.now();
        ensure!(now.digest() == before.now().digest(), "the text or the roster has changed");
        let added = now.graph().pieces(before.graph().end()..now.graph().end());
        let notes = added.filter(|it| it.is_note() && now.is_excluded(it.first())).count();
        ensure!(
            now.excluded_count() - notes == rounds * EXCLUDED_PER_ROUND,
            "the wrong edits count"
        );
        report! {
            "bench": "churn",
            "seed": arguments.history.seed,
            "changes": rounds * CHANGES_PER_ROUND,
            "arriving": arriving,
            "packs": packs.len(),
            "verifying_ms": milliseconds(replica.verifying),
            "ms": milliseconds(replica.applying),
        }?;
    }
    Ok(())
}

/// All that a peer does for each arrival, but for the disk and the network.
fn time_replica(before: &Dossier, packs: &[Vec<u8>]) -> Result<Duration> {
    let mut reader = Laptop::start(Signer::from_seed([0; 32]), before.id(), Home::default(), 0);
    for pack in before.graph().packs(&mut Cut::default(), &before.graph().whole())? {
        reader.replica.import(&pack, 0)?;
    }
    let mut time = Duration::ZERO;
    for pack in packs {
        ensure!(timed(&mut time, || reader.replica.import(pack, 0))?, "a pack was held");
    }
    Ok(time)
}

/// A newsroom, and a pack for each thing that has happened in it.
struct Recording {
    newsroom: Newsroom,
    sent: Cut,
    packs: Vec<Vec<u8>>,
}

impl Recording {
    /// Two editors type while each is removed by a different admin. Then both are let back in.
    fn round(&mut self, admins: [Key; 2], editors: [Key; 2]) -> Result<()> {
        self.newsroom.world.deliver(&self.sent, &editors);
        self.newsroom.write(&editors, Bulk { ops: EXCLUDED_PER_ROUND, ..self.newsroom.typing })?;
        self.record()?;
        for (admin, editor) in admins.into_iter().zip(editors) {
            self.newsroom.world.revoke(admin, editor)?;
            self.record()?;
        }
        for (admin, editor) in admins.into_iter().zip(editors) {
            self.newsroom.world.deliver(&self.sent, &[admin]);
            self.newsroom.world.grant(admin, editor, Role::Editor)?;
            self.record()?;
        }
        self.newsroom.world.deliver(&self.sent, &admins);
        Ok(())
    }

    fn record(&mut self) -> Result<()> {
        let everything = self.newsroom.world.graph().whole();
        self.packs.extend(self.newsroom.world.packs(&self.sent, &everything)?);
        self.sent = everything;
        Ok(())
    }
}
