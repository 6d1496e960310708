//! A dossier as a used home holds it, to be written into many homes, each under its own key.

use std::{path::Path, time::Duration};

use anyhow::Result;
use tideline_core::{Block, OpId, graph::Cut};
use tideline_store::{Home, Record};

use crate::world::World;

pub struct Template {
    /// What it holds.
    pub cut: Cut,
    dossier: OpId,
    blocks: Vec<Block>,
    /// By name. Among them is the snapshot, without which a peer is slower to start than usual.
    records: Vec<(String, Vec<u8>)>,
}

impl Template {
    /// All that the world holds, and no records.
    pub fn of(world: &mut World) -> Result<Self> {
        let (dossier, cut) = (world.dossier().id(), world.graph().whole());
        let blocks = world.blocks(&Cut::default(), &cut)?;
        Ok(Self { cut, dossier, blocks, records: Vec::new() })
    }

    /// Takes the records that a peer has left in a home.
    pub fn take_records(&mut self, home: &Path) -> Result<()> {
        let records = Home::open(home)?.dossier_records(&self.dossier.0);
        for name in records.names()? {
            self.records.extend(records.get(Record::durable(&name))?.map(|value| (name, value)));
        }
        Ok(())
    }

    /// Writes the dossier into a home that has its key already.
    pub fn write(&self, home: &Path) -> Result<()> {
        let home = Home::open(home)?;
        let blocks = self.blocks.iter();
        let blocks = Vec::from_iter(blocks.map(Block::as_bytes));
        home.lock(Duration::ZERO)?.log(&self.dossier.0)?.replace_all(&blocks)?;
        let records = home.dossier_records(&self.dossier.0);
        for (name, value) in &self.records {
            records.put(Record::durable(name), value)?;
        }
        // The records are copies, so the home would otherwise be taken for a restored one.
        Ok(home.anchor(&self.dossier.0, 0)?)
    }
}
