//! Rebuilding a dossier from its blocks, in the order in which they were stored.

use tideline_core::{Batch, Dossier, Op, OpId, Pack, Refusal, Restore};

use crate::{Position, shelf::Index};

/// Takes the blocks of one dossier, for [`Replica::new`](crate::Replica::new).
pub struct Loader {
    dossier: Dossier,
    index: Index,
    /// While a snapshot is standing in for the blocks: it, and how many operations they have held.
    restoring: Option<(Restore, u32)>,
    restored: Option<Op>,
    is_misled: bool,
}

impl Loader {
    /// Starts with nothing.
    pub fn new(dossier: OpId) -> Self {
        let (dossier, index) = (Dossier::new(dossier), Index::default());
        Self { dossier, index, restoring: None, restored: None, is_misled: false }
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
                let pack = Pack::decode(pack).map_err(Refusal::from).and_then(Pack::verify);
                self.index.stranded.extend(pack.map(|pack| (position, pack)));
            }
        }
    }

    pub(crate) fn finish(self) -> (Dossier, Index) {
        (self.dossier, self.index)
    }
}
