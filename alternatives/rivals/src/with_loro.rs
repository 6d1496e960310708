//! Loro: a snapshot with full history, loaded lazily, and updates since a version vector.

use anyhow::{Result, ensure};
use loro::{ExportMode, ID, LoroDoc, VersionVector};
use testbed::worked;
use tideline_lab::world::DOCUMENT;

use crate::{
    rival::{KEYSTROKE, Rival, Wire, exchange_versions, replay_sides},
    script::{Script, Turn},
};

const WARM: &str = "version vectors, warm";

pub struct Loro(LoroDoc);

impl Rival for Loro {
    const NAME: &str = "loro";
    const WAYS: &[&str] = &["version vectors, just loaded", WARM];

    fn replay(script: &Script) -> Result<[Vec<u8>; 2]> {
        let save = |document: &LoroDoc| Ok(document.export(ExportMode::Snapshot)?);
        replay_sides(script, LoroDoc::new(), play, |document| Ok(document.fork()), save)
    }

    fn load(saved: &[u8]) -> Result<Self> {
        Ok(Self(LoroDoc::from_snapshot(saved)?))
    }

    fn text(&self) -> Result<String> {
        Ok(self.0.get_text(DOCUMENT).to_string())
    }

    fn type_at(&mut self, position: usize) -> Result<()> {
        self.0.get_text(DOCUMENT).insert(position, KEYSTROKE)?;
        self.0.commit();
        Ok(())
    }

    fn catch_up(sides: &mut [Self; 2], way: &str, wire: &mut Wire) -> Result<()> {
        if way == WARM {
            worked(&mut wire.excused, || sides.iter().try_for_each(warm_up))?;
        }
        let beyond = |side: &Self, version: &[u8]| {
            Ok(side.0.export(ExportMode::updates(&VersionVector::decode(version)?))?)
        };
        let apply = |side: &Self, update: &[u8]| {
            ensure!(side.0.import(update)?.pending.is_none(), "an update lacks its past");
            Ok(())
        };
        exchange_versions(sides, wire, |side| side.0.oplog_vv().encode(), beyond, apply)
    }
}

/// Makes Loro do all that it put off when it loaded: decode the history, work out the version at
/// each change, and index the text.
fn warm_up(Loro(document): &Loro) -> Result<()> {
    document.export(ExportMode::all_updates())?;
    for (&peer, &end) in document.oplog_vv().iter() {
        document.frontiers_to_vv(&ID::new(peer, end - 1).into());
    }
    document.get_text(DOCUMENT).get_cursor(1, Default::default());
    Ok(())
}

fn play(document: &mut LoroDoc, turn: &Turn) -> Result<()> {
    document.set_peer_id(turn.author)?;
    let text = document.get_text(DOCUMENT);
    for stroke in &turn.strokes {
        match &stroke.text {
            Some(typed) => text.insert(stroke.at, typed)?,
            None => text.delete(stroke.at, stroke.places.len())?,
        }
    }
    document.commit();
    Ok(())
}
