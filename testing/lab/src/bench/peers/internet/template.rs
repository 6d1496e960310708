//! A dossier as a used home holds it, to be written into many homes, each under its own key.

use std::{path::Path, time::Duration};

use anyhow::Result;
use tideline_core::{
    Block, OpId,
    codec::{Put, Reader},
    graph::Cut,
};
use tideline_store::Home;

use crate::{caches::Caches, world::World};

pub struct Template {
    /// What it holds.
    pub cut: Cut,
    dossier: OpId,
    blocks: Vec<Block>,
    caches: Caches,
}

impl Template {
    /// All that the world holds, and no records.
    pub fn of(world: &mut World) -> Result<Self> {
        let blocks = world.blocks(&Cut::default(), &world.graph().whole())?;
        Ok(Self::of_blocks(world, blocks))
    }

    /// Its blocks, end to end, each after its length.
    pub fn encode_blocks(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&self.blocks, |block, out| out.put_bytes(block.as_bytes()));
        out
    }

    /// Reads those back.
    pub fn decode_blocks(bytes: &[u8]) -> Result<Vec<Block>> {
        let block = |from: &mut Reader| from.bytes(usize::MAX, "a block").map(Vec::from);
        let packs = Reader::new(bytes).list(usize::MAX, "blocks", block)?;
        Ok(packs.into_iter().map(|pack| Block { pack }).collect())
    }

    /// All that the world holds, which these blocks hold too.
    pub fn of_blocks(world: &World, blocks: Vec<Block>) -> Self {
        let (dossier, cut) = (world.dossier().id(), world.graph().whole());
        Self { cut, dossier, blocks, caches: Caches::default() }
    }

    /// Takes the records that a peer has left in a home.
    pub fn take_records(&mut self, home: &Path) -> Result<()> {
        self.caches = Caches::take(&Home::open(home)?, self.dossier)?;
        Ok(())
    }

    /// Writes the dossier into a home that has its key already.
    pub fn write(&self, home: &Path) -> Result<()> {
        let home = Home::open(home)?;
        let blocks = self.blocks.iter();
        let blocks = Vec::from_iter(blocks.map(Block::as_bytes));
        home.lock(Duration::ZERO)?.log(&self.dossier.0)?.replace_all(&blocks)?;
        self.caches.write(&home, self.dossier)
    }
}
