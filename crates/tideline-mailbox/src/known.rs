//! What a replica held when a request was chosen, so that bodies which bring nothing are not checked.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Log, OpId};
use tideline_sync::{Disk, Replica};

use crate::label::Label;

/// It is only a guess, which a fork can deceive. A body that is needed after all is checked when its turn comes.
#[derive(Debug, Default)]
pub(crate) struct Known {
    /// The length of each log, by the start of its author's key.
    lengths: BTreeMap<([u8; 4], Log), u32>,
    /// The permission operations that are not grants.
    removals: BTreeSet<OpId>,
    is_everything: bool,
}

impl Known {
    pub fn of<D: Disk>(replica: &Replica<D>) -> Self {
        let (graph, ledger) = (replica.dossier().graph(), replica.dossier().permissions().ledger);
        let length = |(_, it): (_, &tideline_core::graph::Branch)| {
            ((std::array::from_fn(|index| it.author.0[index]), it.log), it.seqs.end)
        };
        let removals = ledger.entries().filter(|&it| !ledger.is_grant(it));
        Self {
            lengths: graph.branches().map(length).collect(),
            removals: removals.map(|it| ledger.id(it)).collect(),
            is_everything: false,
        }
    }

    /// That of a reader who wants only the labels.
    pub fn everything() -> Self {
        Self { is_everything: true, ..Self::default() }
    }

    /// Whether the body under a label is probably all here.
    pub fn has_body_of(&self, label: &Label) -> bool {
        match label {
            _ if self.is_everything => true,
            Label::Pack { ends, .. } => ends.iter().all(|end| {
                self.lengths.get(&(end.author, end.log)).is_some_and(|it| end.seq < *it)
            }),
            Label::Notices { removals, .. } => removals.iter().all(|it| self.removals.contains(it)),
            Label::Bare { .. } => false,
            Label::Copy { .. } | Label::Report(_) => true,
        }
    }
}
