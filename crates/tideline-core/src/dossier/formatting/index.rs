//! The formats that count in one version, by document, attribute and rank.

use std::sync::{Arc, OnceLock};

use imbl::{OrdMap, OrdSet};

use super::sweep::{Segment, sweep};
use crate::{
    Attribute, Char, Dossier, Op,
    dossier::catalogue::{EARLIEST, LATEST, Succession},
    graph::BranchId,
};

/// The formats of every document, by its root.
#[derive(Clone, Debug, Default)]
pub(in crate::dossier) struct Formats(OrdMap<Char, Ranked>);

/// The formats of one document.
#[derive(Clone, Debug, Default)]
pub(super) struct Ranked {
    by_rank: OrdSet<(Attribute, Succession)>,
    by_branch: OrdSet<(Attribute, BranchId, Op)>,
    /// The segments of its paragraph styles, once anyone has asked. Every change to those styles replaces it.
    styles: Arc<OnceLock<Vec<Segment>>>,
}

impl Formats {
    /// Records whether an operation counts, if it is a format. Its characters must have been placed.
    pub fn revise(&mut self, dossier: &Dossier, op: Op, counts: bool) {
        let Some(format) = dossier.format_of(op) else { return };
        let key = (format.attribute, dossier.catalogue.succession(&dossier.graph, op));
        let root = dossier.root_of(format.first);
        let place = (format.attribute, dossier.graph.position(op).0, op);
        if !counts && self.0.get(&root).is_none_or(|ranked| !ranked.by_rank.contains(&key)) {
            return;
        }
        let ranked = self.0.entry(root).or_default();
        if counts {
            ranked.by_rank.insert(key);
            ranked.by_branch.insert(place);
        } else {
            ranked.by_rank.remove(&key);
            ranked.by_branch.remove(&place);
        }
        if format.attribute == Attribute::PARAGRAPH {
            ranked.styles = Arc::default();
        }
    }

    /// The segments of a document that have a paragraph style.
    pub(super) fn styles(&self, dossier: &Dossier, root: Char) -> &[Segment] {
        let Some(ranked) = self.0.get(&root) else { return &[] };
        ranked.styles.get_or_init(|| sweep(dossier, root, ranked.ascending(Attribute::PARAGRAPH)))
    }

    pub(super) fn of(&self, root: Char) -> Ranked {
        self.0.get(&root).cloned().unwrap_or_default()
    }
}

impl Ranked {
    pub fn is_empty(&self) -> bool {
        self.by_rank.is_empty()
    }

    /// Whether neither has been changed since one was cloned from the other.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        self.by_rank.ptr_eq(&other.by_rank) || (self.is_empty() && other.is_empty())
    }

    /// The formats of an attribute, each of which prevails over those before it.
    pub fn ascending(&self, attribute: Attribute) -> impl DoubleEndedIterator<Item = Op> {
        self.by_rank.range((attribute, EARLIEST)..=(attribute, LATEST)).map(|&(_, (.., op))| op)
    }

    /// The last format of an attribute on each branch that has any.
    pub fn last_on_branches(&self, attribute: Attribute) -> impl Iterator<Item = Op> {
        let last_before = move |branch| {
            let end = (attribute, branch, Op(0));
            self.by_branch.range(..end).next_back().filter(|it| it.0 == attribute)
        };
        let last = last_before(BranchId(u32::MAX));
        std::iter::successors(last, move |it| last_before(it.1)).map(|it| it.2)
    }
}
