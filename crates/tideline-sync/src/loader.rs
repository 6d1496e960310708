//! Rebuilding a dossier from its blocks, in the order in which they were stored.

use tideline_core::{Batch, Block, Dossier, Op, OpId, Outline, Refusal, Restore};

use crate::{
    Inventory, Position,
    blocks::{BlockIndex, Stranded},
    set_aside::Manifest,
    soundness::Soundness,
};

/// Takes the blocks of one dossier, for [`Replica::new`](crate::Replica::new).
pub struct Loader {
    dossier: Dossier,
    index: BlockIndex,
    soundness: Soundness,
    manifest: Manifest,
    awaited: Option<Awaited>,
    /// The snapshot, while it is standing in for the blocks.
    restoring: Option<Restore>,
    restored: Option<Op>,
    is_misled: bool,
}

/// A snapshot that may still be being read.
struct Awaited {
    /// How many of its operations are not in these blocks.
    uncovered: u32,
    outlines: Vec<(Position, Outline)>,
    wait: Box<dyn FnOnce() -> Option<Restore> + Send>,
}

impl Loader {
    /// Starts with nothing.
    pub fn new(dossier: OpId) -> Self {
        let (dossier, index) = (Dossier::new(dossier), BlockIndex::default());
        Self {
            dossier,
            index,
            soundness: Soundness::default(),
            manifest: Manifest::default(),
            awaited: None,
            restoring: None,
            restored: None,
            is_misled: false,
        }
    }

    /// Starts with a [snapshot](Dossier::snapshot), so that the blocks which it covers need not be
    /// replayed. They must still be given, and then [`Loader::is_misled`] asked.
    pub fn from_snapshot(dossier: OpId, snapshot: Vec<u8>) -> Self {
        let restoring = Restore::begin(dossier, snapshot).ok();
        Self { restoring, ..Self::new(dossier) }
    }

    /// The same with a snapshot that ends at `end`, and that another thread is reading. It is waited for
    /// only once the blocks that it covers have been given.
    pub fn awaiting_snapshot(
        dossier: OpId,
        end: Op,
        wait: impl FnOnce() -> Option<Restore> + Send + 'static,
    ) -> Self {
        let awaited = Awaited { uncovered: end.0, outlines: Vec::new(), wait: Box::new(wait) };
        Self { awaited: Some(awaited), ..Self::new(dossier) }
    }

    /// Whether the snapshot turned out not to fit the blocks. If so, start again without it.
    pub fn is_misled(&self) -> bool {
        self.is_misled || self.restoring.is_some() || self.awaited.is_some()
    }

    /// How many operations the snapshot stood in for.
    pub fn restored(&self) -> u32 {
        self.restored.map_or(0, |end| end.0)
    }

    /// Says what the blocks should hold, and that the host has lost none from `intact_from` on.
    pub fn expect(&mut self, inventory: Inventory, intact_from: Position) {
        self.soundness = Soundness::new(inventory, intact_from);
    }

    /// Says what is set aside.
    pub fn set_manifest(&mut self, manifest: Manifest) {
        self.manifest = manifest;
    }

    /// Takes the next block, whose checksum the host has checked.
    pub fn block(&mut self, position: Position, pack: &[u8]) {
        if let Some(mut awaited) = self.awaited.take() {
            if let Some(outline) =
                Outline::of(pack).ok().filter(|it| it.operations() < awaited.uncovered)
            {
                awaited.uncovered -= outline.operations();
                awaited.outlines.push((position, outline));
                self.awaited = Some(awaited);
                return;
            }
            self.restoring = self.catch_up(awaited);
            self.is_misled = self.restoring.is_none();
        }
        match self.restoring.take() {
            Some(restore) => self.is_misled = self.restore(restore, position, pack).is_err(),
            None if self.is_misled => {}
            None => self.replay(position, pack),
        }
    }

    fn catch_up(&mut self, Awaited { outlines, wait, .. }: Awaited) -> Option<Restore> {
        let mut restore = wait()?;
        for (position, outline) in outlines {
            self.index.tail.push((position, restore.feed_outline(&outline).ok()?));
        }
        Some(restore)
    }

    fn restore(
        &mut self,
        mut restore: Restore,
        position: Position,
        pack: &[u8],
    ) -> Result<(), Refusal> {
        let snapshot_end = restore.end();
        let ops = restore.feed(pack)?;
        if ops.end < snapshot_end {
            self.restoring = Some(restore);
        } else {
            self.dossier = restore.finish()?;
            self.restored = Some(snapshot_end);
        }
        self.index.tail.push((position, ops));
        Ok(())
    }

    fn replay(&mut self, position: Position, pack: &[u8]) {
        match self.dossier.stage_stored(pack).map(Batch::commit) {
            Ok(update) => self.index.tail.push((position, update.added)),
            Err(_) => {
                self.index.tail.clear();
                self.index.stranded.push(Stranded::new(position, Block { pack: pack.into() }));
            }
        }
    }

    pub(crate) fn finish(mut self) -> (Dossier, BlockIndex, Soundness, Manifest) {
        self.soundness.note_held(self.dossier.graph());
        self.soundness.note_stranded(&self.index.stranded);
        (self.dossier, self.index, self.soundness, self.manifest)
    }
}
