//! The formats that count in one version, by document, attribute and rank.

use imbl::{OrdMap, OrdSet};

use crate::{
    Attribute, Char, Dossier, Op,
    dossier::catalogue::{EARLIEST, LATEST, Succession},
};

/// The formats of every document, by its root.
#[derive(Clone, Debug, Default)]
pub(in crate::dossier) struct Formats(OrdMap<Char, Ranked>);

/// The formats of one document.
#[derive(Clone, Debug, Default)]
pub(super) struct Ranked(OrdSet<(Attribute, Succession)>);

impl Formats {
    /// Records whether an operation counts, if it is a format. Its characters must have been placed.
    pub fn revise(&mut self, dossier: &Dossier, op: Op, counts: bool) {
        let Some(format) = dossier.format_of(op) else { return };
        let key = (format.attribute, dossier.catalogue.succession(&dossier.graph, op));
        let root = dossier.root_of(format.first);
        if counts {
            self.0.entry(root).or_default().0.insert(key);
        } else if self.0.get(&root).is_some_and(|ranked| ranked.0.contains(&key)) {
            self.0.entry(root).or_default().0.remove(&key);
        }
    }

    pub(super) fn of(&self, root: Char) -> Ranked {
        self.0.get(&root).cloned().unwrap_or_default()
    }
}

impl Ranked {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether neither has been changed since one was cloned from the other.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0) || (self.is_empty() && other.is_empty())
    }

    /// The formats of an attribute, each of which prevails over those before it.
    pub fn ascending(&self, attribute: Attribute) -> impl DoubleEndedIterator<Item = Op> {
        self.0.range((attribute, EARLIEST)..=(attribute, LATEST)).map(|&(_, (.., op))| op)
    }
}
