//! The stages that need only the engine: taking packs in, and loading them again.

use anyhow::{Result, ensure};
use tideline_core::{Block, Dossier, Pack, Restore};

use crate::{
    history::History,
    meter::{Cost, measure},
};

/// The cost of each stage, by name.
pub type Costs = std::collections::BTreeMap<String, Cost>;

/// Measures them all.
pub fn measure_stages(history: &History) -> Result<Costs> {
    let (mut dossier, mut blocks) = (Dossier::new(history.dossier.id()), Vec::new());
    let [mut staging, mut storing, mut deciding] = [Cost::default(); 3];
    let (taken, taking) = measure(|| {
        for pack in &history.packs {
            let batch = staging.add(|| dossier.stage(&Pack::decode(pack)?.verify()?))?;
            storing.add(|| blocks.extend(batch.blocks().map(|(_, block)| block)));
            deciding.add(|| batch.commit_with_changes());
        }
        anyhow::Ok(())
    });
    taken?;
    deciding.peak_bytes = taking.peak_bytes;
    let (replayed, replaying) = measure(|| replay(&dossier, &blocks));
    let (snapshot, snapshotting) = measure(|| dossier.snapshot());
    let (restored, restoring) = measure(|| restore(&dossier, snapshot, &blocks));
    let digests = [replayed?, restored?, dossier].map(|it| it.now().digest());
    ensure!(digests == [history.dossier.now().digest(); 3], "a replica differs from its source");
    let stages = [
        ("stage", staging),
        ("store", storing),
        ("decide", deciding),
        ("load without a snapshot", replaying),
        ("take a snapshot", snapshotting),
        ("load with a snapshot", restoring),
    ];
    Ok(stages.map(|(name, cost)| (name.into(), cost)).into())
}

fn replay(original: &Dossier, blocks: &[Block]) -> Result<Dossier> {
    let mut dossier = Dossier::new(original.id());
    for block in blocks {
        dossier.stage_stored(&block.pack)?.commit();
    }
    Ok(dossier)
}

fn restore(original: &Dossier, snapshot: Vec<u8>, blocks: &[Block]) -> Result<Dossier> {
    let mut restore = Restore::begin(original.id(), snapshot)?;
    blocks.iter().try_for_each(|block| restore.feed(&block.pack).map(drop))?;
    Ok(restore.finish()?)
}
