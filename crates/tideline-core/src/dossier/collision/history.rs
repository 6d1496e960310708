//! What the counted edits say about concurrent deletions, leaving aside where they are in the text.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    burst::{Deletion, forks, overlaps, read_bursts},
    gap::fillings,
    typing::{Typing, Typings},
};
use crate::{Dossier, Op, ranges::union};

/// The bursts that delete something that another also deletes, and the text typed beside them.
pub(super) struct History {
    pub deletions: Vec<Deletion>,
    /// Those that follow a burst, and then those that precede one, in the same order everywhere.
    pub typings: Vec<Typing>,
    /// The operations that any choice has settled.
    pub settled: BTreeSet<Op>,
}

impl History {
    pub fn read(dossier: &Dossier) -> Self {
        let view = &dossier.now();
        let forks = forks(view);
        let (mut deletions, insertions) = read_bursts(view, &forks);
        let pairs = overlaps(&deletions).flat_map(<[usize; 2]>::from);
        let contested = BTreeSet::from_iter(pairs.map(|index| deletions[index].burst));
        let settled = deletions.iter().filter_map(|deletion| deletion.settles).collect();

        let deleted = Vec::from_iter(deletions.iter().filter(|it| contested.contains(&it.burst)));
        let mut begun = BTreeMap::from_iter(fillings(dossier, &deleted));
        begun.extend(insertions.into_iter().filter(|(_, burst)| contested.contains(burst)));
        let end = view.graph().end();
        let mut typings = Typings::default();
        // Excluded text may extend a typing too. It never shows, so it matters only where a counted
        // edit refers to it, and then every replica holds it.
        for piece in view.graph().pieces(begun.keys().next().copied().unwrap_or(end)..end) {
            typings.add(view, &piece, begun.get(&piece.first()).copied());
        }
        let anchors = typings.all.iter().map(|it| it.anchor.char..it.anchor.char + 1);
        let shared = union(deleted.iter().map(|it| it.chars.clone()).chain(anchors));
        contested.iter().for_each(|&burst| typings.add_before(view, burst, &forks, &shared));
        deletions.iter().for_each(|deletion| typings.note(deletion));

        deletions.retain(|deletion| contested.contains(&deletion.burst));
        let deletions =
            deletions.into_iter().flat_map(|it| it.by_operation(view.graph())).collect();
        Self { deletions, typings: typings.in_order(view.graph()), settled }
    }
}
