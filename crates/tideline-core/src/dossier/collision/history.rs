//! What the counted edits say about concurrent deletions, leaving aside where they are in the text.

use std::collections::BTreeSet;

use super::{
    burst::{Deletion, overlaps, read_bursts},
    typing::{Typing, Typings},
};
use crate::{Op, View};

/// The bursts that delete something that another also deletes, and the text typed after them.
pub(super) struct History {
    pub deletions: Vec<Deletion>,
    pub typings: Vec<Typing>,
    /// The operations that any choice has settled.
    pub settled: BTreeSet<Op>,
}

impl History {
    pub fn read(view: &View) -> Self {
        let (deletions, insertions) = read_bursts(view);
        let pairs = overlaps(&deletions).flat_map(<[usize; 2]>::from);
        let contested = BTreeSet::from_iter(pairs.map(|index| deletions[index].burst));
        let settled = deletions.iter().filter_map(|deletion| deletion.settles).collect();

        let mut typings = Typings::default();
        for (piece, burst) in insertions {
            typings.add(view, &piece, burst.filter(|burst| contested.contains(burst)));
        }
        deletions.iter().for_each(|deletion| typings.note(deletion));

        let deletions = deletions.into_iter().filter(|it| contested.contains(&it.burst));
        let deletions = deletions.flat_map(|it| it.by_operation(view.graph())).collect();
        Self { deletions, typings: typings.all, settled }
    }
}
