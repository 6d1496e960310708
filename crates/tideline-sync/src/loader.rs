//! Rebuilding a dossier from its blocks, in the order in which they were stored.

use tideline_core::{Batch, Block, Dossier, Op, OpId, Restore};

use crate::{
    Inventory, Position,
    blocks::{BlockIndex, Stranded},
    damage::Loss,
    set_aside::Manifest,
};

/// Takes the blocks of one dossier, for [`Replica::new`](crate::Replica::new).
pub struct Loader {
    dossier: Dossier,
    index: BlockIndex,
    loss: Loss,
    manifest: Manifest,
    /// While a snapshot is standing in for the blocks: it, and how many operations they have held.
    restoring: Option<(Restore, u32)>,
    restored: Option<Op>,
    is_misled: bool,
}

impl Loader {
    /// Starts with nothing.
    pub fn new(dossier: OpId) -> Self {
        let (dossier, index) = (Dossier::new(dossier), BlockIndex::default());
        Self {
            dossier,
            index,
            loss: Loss::default(),
            manifest: Manifest::default(),
            restoring: None,
            restored: None,
            is_misled: false,
        }
    }

    /// Starts with a [snapshot](Dossier::snapshot), so that the blocks which it covers need not be
    /// replayed. They must still be given, and then [`Loader::is_misled`] asked.
    pub fn from_snapshot(dossier: OpId, snapshot: Vec<u8>) -> Self {
        let restoring = Restore::begin(dossier, snapshot).ok().map(|restore| (restore, 0));
        Self { restoring, ..Self::new(dossier) }
    }

    /// Whether the snapshot turned out not to fit the blocks. If so, start again without it.
    pub fn is_misled(&self) -> bool {
        self.is_misled || self.restoring.is_some()
    }

    /// How many operations the snapshot stood in for.
    pub fn restored(&self) -> u32 {
        self.restored.map_or(0, |end| end.0)
    }

    /// Says what the blocks should hold, and that the host has lost none from `intact_from` on.
    pub fn expect(&mut self, inventory: Inventory, intact_from: Position) {
        self.loss = Loss::new(inventory, intact_from);
    }

    /// Says what is set aside.
    pub fn set_manifest(&mut self, manifest: Manifest) {
        self.manifest = manifest;
    }

    /// Takes the next block, whose checksum the host has checked.
    pub fn block(&mut self, position: Position, pack: &[u8], ids: &[u8]) {
        let Some((mut restore, start)) = self.restoring.take() else {
            return self.replay(position, pack, ids, self.dossier.graph().end());
        };
        let (count, wanted) = (ids.len() / size_of::<OpId>(), restore.ids_wanted());
        let end = start + count as u32;
        if restore.feed(ids).is_err() {
            self.is_misled = true;
        } else if count < wanted {
            self.restoring = Some((restore, end));
        } else if let Ok(dossier) = restore.finish() {
            self.restored = Some(dossier.graph().end());
            self.dossier = dossier;
        } else {
            self.is_misled = true;
        }
        if count > wanted {
            // Blocks on both sides of the snapshot's end have since been joined.
            self.replay(position, pack, ids, Op(start));
        } else {
            self.index.tail.push((position, Op(start)..Op(end)));
        }
    }

    fn replay(&mut self, position: Position, pack: &[u8], ids: &[u8], start: Op) {
        if self.is_misled {
            return;
        }
        match self.dossier.stage_stored(pack, ids).map(Batch::commit) {
            Ok(update) => self.index.tail.push((position, start..update.added.end)),
            Err(_) => {
                self.index.tail.clear();
                let block = Block { pack: pack.into(), ids: ids.into() };
                self.index.stranded.push(Stranded::new(position, block));
            }
        }
    }

    pub(crate) fn finish(mut self) -> (Dossier, BlockIndex, Loss, Manifest) {
        self.loss.review(self.dossier.graph());
        (self.dossier, self.index, self.loss, self.manifest)
    }
}
