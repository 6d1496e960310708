//! Naming what a log has taken since its [inventory](Inventory) was last saved.
//!
//! Saving an inventory takes four syncs, so it lags behind the log. If the log were lost after a crash,
//! nothing could then show that its last blocks had come back. So each save also writes the *addendum*,
//! as the log's [caption](Log::append_with_caption).

use tideline_core::{
    codec::{Put, Reader},
    graph::Name,
};
use tideline_store::Log;
use tideline_sync::{BranchEnds, Inventory, Position};

use crate::limits;

/// The ends of all the blocks that have been added from some position on.
#[derive(Clone)]
pub(crate) struct Addendum {
    start: Position,
    ends: BranchEnds,
}

impl Addendum {
    /// Begins an empty one, for a log whose next block will be at `start`.
    pub fn new(start: Position) -> Self {
        Self { start, ends: BranchEnds::new() }
    }

    /// This addendum, once blocks with these `ends` have been added.
    pub fn with(&self, ends: BranchEnds) -> Self {
        let mut longer = self.clone();
        longer.ends.extend(ends);
        longer
    }

    /// Its bytes, unless it is too long to be written with every save.
    pub fn encode(&self) -> Option<Vec<u8>> {
        (self.ends.len() <= limits::ADDENDUM_NAMES).then(|| {
            let mut out = Vec::from(self.start.to_le_bytes());
            out.put_list(&Vec::from_iter(self.ends.values().copied()), Name::encode);
            out
        })
    }
}

/// Adds to `inventory` each newer addendum that `log` has kept, and says whether there was any. The log
/// has lost no block from `intact_from` on.
pub(super) fn apply(log: &Log, inventory: &mut Inventory, intact_from: Position) -> bool {
    let decode = |(end, bytes): (Position, Vec<u8>)| {
        let from = &mut Reader::new(&bytes);
        let start = Position::from_le_bytes(from.array().ok()?);
        Some((start..end, from.list(usize::MAX, "an addendum", Name::decode).ok()?))
    };
    let newer = log.captions().into_iter().filter(|&(end, _)| end > inventory.end());
    let addenda = Vec::from_iter(newer.filter_map(decode));
    let is_any = !addenda.is_empty();
    for (positions, ends) in addenda {
        inventory.extend(positions, ends, intact_from);
    }
    is_any
}
