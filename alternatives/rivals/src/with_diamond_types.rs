//! diamond-types: its whole log of operations, and patches since a version that both remember.
//!
//! Its released crate has no protocol that finds the common version, so it is told, at no cost.

use anyhow::{Context, Result};
use diamond_types::list::{
    ListCRDT, OpLog,
    encoding::{ENCODE_FULL, ENCODE_PATCH, EncodeOptions},
};

use crate::{
    rival::{KEYSTROKE, Rival, Wire},
    script::{Script, Turn},
};

/// The wire compresses each frame better than the library would, and the time for that is not counted.
const PATCH: EncodeOptions = EncodeOptions { compress_content: false, ..ENCODE_PATCH };

pub struct DiamondTypes {
    document: ListCRDT,
    /// How many operations both sides hold. They come first in each log, in one chain.
    shared: usize,
}

impl Rival for DiamondTypes {
    const NAME: &str = "diamond-types";
    const WAYS: &[&str] = &["remembered version"];

    fn replay(script: &Script) -> Result<[Vec<u8>; 2]> {
        Ok(script.sides.each_ref().map(|side| {
            let mut log = OpLog::new();
            script.shared.iter().for_each(|turn| play(&mut log, turn));
            let shared = log.len();
            side.iter().for_each(|turn| play(&mut log, turn));
            [&shared.to_le_bytes()[..], &log.encode(ENCODE_FULL)].concat()
        }))
    }

    fn load(saved: &[u8]) -> Result<Self> {
        let (shared, log) = saved.split_first_chunk().context("the file is too short")?;
        Ok(Self { document: ListCRDT::load_from(log)?, shared: usize::from_le_bytes(*shared) })
    }

    fn text(&self) -> Result<String> {
        Ok(self.document.branch.content().to_string())
    }

    fn type_at(&mut self, position: usize) -> Result<()> {
        let author = self.document.get_or_create_agent_id("typist");
        self.document.insert(author, position, KEYSTROKE);
        Ok(())
    }

    fn catch_up(sides: &mut [Self; 2], _: &str, wire: &mut Wire) -> Result<()> {
        let [first, second] =
            sides.each_ref().map(|side| side.document.oplog.encode_from(PATCH, &[side.shared - 1]));
        wire.flights = 2;
        for (side, patch) in sides.iter_mut().zip([second, first]) {
            side.document.merge_data_and_ff(&wire.carry(patch))?;
        }
        Ok(())
    }
}

fn play(log: &mut OpLog, turn: &Turn) {
    let author = log.get_or_create_agent_id(&format!("{:x}", turn.author));
    for stroke in &turn.strokes {
        match &stroke.text {
            Some(typed) => log.add_insert(author, stroke.at, typed),
            None => {
                log.add_delete_without_content(author, stroke.at..stroke.at + stroke.places.len())
            }
        };
    }
}
