//! One start and one catch-up, in a process that does nothing else.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use testbed::{Opened, text_of, worked};
use tideline_core::{Dossier, OpId, Pack, Restore};
use tideline_lab::bench::{milliseconds, timed};
use tideline_store::{Block, Home, LockedHome};

/// Where the ids of stored operations come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Ids {
    /// From the log, into memory, with the rest from a snapshot, as shipped
    StoredWithSnapshot,
    /// The same, with the rest from replaying the log, as the other two must
    Stored,
    /// From hashing every operation again
    Recomputed,
    /// From a file of their own, when asked for; needs the engine that `build-engine.sh` makes
    OnDisk,
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    pub ids: Ids,
    /// A home with the history.
    pub history: PathBuf,
    /// A home with the difference.
    pub difference: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub opened: Opened,
    /// The part of opening that went on signatures, which a real loader would believe.
    pub needless_ms: f64,
    pub catch_up_ms: f64,
    pub catch_up_elapsed_ms: f64,
    /// Of all ids that matter, and of all that is shown, after the catch-up.
    pub digests: [String; 2],
}

pub fn run(arguments: &Arguments) -> Result<Outcome> {
    let mut needless = Duration::ZERO;
    let open = || load(arguments.ids, &arguments.history, &mut needless);
    let (opened, mut dossier) = Opened::measure(open, text_of)?;
    let (mut elapsed, mut work) = Default::default();
    let (home, id) = open_home(&arguments.difference)?;
    each_block(&home, id, |block| {
        timed(&mut elapsed, || worked(&mut work, || take_in(&mut dossier, block.pack)))
    })?;
    Ok(Outcome {
        opened,
        needless_ms: milliseconds(needless),
        catch_up_ms: milliseconds(work),
        catch_up_elapsed_ms: milliseconds(elapsed),
        digests: digests(&dossier),
    })
}

pub fn digests(dossier: &Dossier) -> [String; 2] {
    [dossier.now().essentials_digest(), dossier.now().digest()].map(|digest| digest.to_string())
}

fn load(ids: Ids, home: &Path, needless: &mut Duration) -> Result<Dossier> {
    let (home, id) = open_home(home)?;
    if ids == Ids::StoredWithSnapshot {
        let mut restore = Restore::begin(id, testbed::read_snapshot(&home, id)?)?;
        each_block(&home, id, |block| Ok(restore.feed(block.ids)?))?;
        return Ok(restore.finish()?);
    }
    let (mut dossier, mut blanks) = (Dossier::new(id), Vec::new());
    each_block(&home, id, |block| {
        let batch = match ids {
            Ids::Stored | Ids::StoredWithSnapshot => dossier.stage_stored(block.pack, block.ids)?,
            Ids::Recomputed => {
                let pack = Pack::decode(block.pack)?;
                dossier.stage(&worked(needless, || pack.verify())?)?
            }
            Ids::OnDisk => {
                blanks.resize(Pack::decode(block.pack)?.operations() * size_of::<OpId>(), 0);
                dossier.stage_stored(block.pack, &blanks)?
            }
        };
        batch.commit();
        Ok(())
    })?;
    Ok(dossier)
}

/// All that a replica does with a pack, short of writing it.
fn take_in(dossier: &mut Dossier, pack: &[u8]) -> Result<()> {
    let batch = dossier.stage(&Pack::decode(pack)?.verify()?)?;
    std::hint::black_box(Vec::from_iter(batch.blocks()));
    batch.commit();
    Ok(())
}

fn open_home(path: &Path) -> Result<(LockedHome, OpId)> {
    let home = Home::open(path)?.lock(Duration::ZERO)?;
    let id = *home.dossiers()?.first().context("the home has no dossier")?;
    Ok((home, OpId(id)))
}

fn each_block(
    home: &LockedHome,
    id: OpId,
    mut take: impl FnMut(Block) -> Result<()>,
) -> Result<()> {
    let mut failure = None;
    home.log(&id.0)?.load(|_, block| failure = failure.take().or_else(|| take(block).err()))?;
    failure.map_or(Ok(()), Err)
}
