//! The marks that a restored version settles.
//!
//! Whoever restores a version that had no mark has chosen its text, over all that they had seen. A card that outlived
//! that would offer wordings which were read from lines that are gone.

use super::{Choice, Ruling};
use crate::{Char, Dossier, graph::Cut};

impl Dossier {
    /// What keeps each collision of a document as it reads, if that has just been made to read as it did in a
    /// version which had none. One choice may sign marks for the next, so ask again afterwards.
    pub fn plan_keeping_restored(&self, root: Char, version: &Cut) -> Vec<Choice> {
        let document = self.graph.origin(root).0;
        let mut found = self.collisions_in(document);
        found.retain(|it| {
            it.elsewhere.iter().all(|it| it.0 == root) && it.cleared_by(Ruling::MERGED).is_empty()
        });
        let had_none = |then: Self| {
            let own = then.now().document_with_id(self.graph.id(document));
            own.is_some_and(|it| then.collisions_in(it.op).is_empty())
        };
        if found.is_empty() || !self.only(version).is_ok_and(had_none) {
            return Vec::new();
        }
        found.iter().filter_map(|it| self.plan_choice(it, Ruling::MERGED).ok()).collect()
    }
}
