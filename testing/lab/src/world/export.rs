//! From a view to what a real peer would send or store.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use tideline_core::{Block, Key, graph::Cut};
use tideline_store::Home;

use super::World;

impl World {
    /// Signs the last operation of each branch in a view. After that,
    /// [`Graph::next_pack`](tideline_core::graph::Graph::next_pack) can send it to anyone.
    pub fn prove(&mut self, view: &Cut) -> Result<()> {
        let mut draft = self.dossier.draft();
        for branch in view.branches() {
            let graph = draft.graph();
            if let Some(last) = view.last(graph, branch).filter(|&op| graph.proof(op).is_none()) {
                let proof = self.keyring.prove(graph, last).context("an author is not enrolled")?;
                draft.keep_proof(last, proof);
            }
        }
        draft.seal(|graph, op| self.keyring.prove(graph, op))?.commit();
        Ok(())
    }

    /// The packs that bring a peer from `have` to `want`.
    pub fn packs(&mut self, have: &Cut, want: &Cut) -> Result<Vec<Vec<u8>>> {
        self.prove(want)?;
        Ok(self.graph().packs(&mut have.clone(), want)?)
    }

    /// The same packs as blocks: full ones, as in a log that has been compacted.
    pub fn blocks(&mut self, have: &Cut, want: &Cut) -> Result<Vec<Block>> {
        Ok(self.packs(have, want)?.into_iter().map(|pack| Block { pack }).collect())
    }

    /// Makes `home` that of `who`, and adds to it what their view holds beyond `have`. No peer may
    /// be running there.
    pub fn write_home(&mut self, who: Key, have: &Cut, home: &Path) -> Result<()> {
        let blocks = self.blocks(have, &self.view(who).clone())?;
        let blocks = Vec::from_iter(blocks.iter().map(Block::as_bytes));
        let home = Home::open(home)?.lock(Duration::ZERO)?;
        home.seed_or(self.keyring.person(who)?.0)?;
        if !blocks.is_empty() {
            home.log(&self.dossier.id().0)?.append(&blocks)?;
        }
        Ok(())
    }
}
