//! Cuts that many recipients have alike, kept once and added to once.
//!
//! A dossier of 1,000 people has 3,000 cuts of 1,000 branches for each mailbox, and every label adds to most of them.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use tideline_core::graph::{BranchId, Cut};

/// A cut whose clones share their memory until one of them is changed.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedCut(Arc<Cut>);

impl SharedCut {
    /// Whether the two share their memory, and so are equal.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// A clone, if it has any already. Otherwise a clone would only make the next change copy it.
    pub fn if_shared(&self) -> Option<Self> {
        (Arc::strong_count(&self.0) > 1).then(|| self.clone())
    }
}

impl From<Cut> for SharedCut {
    fn from(cut: Cut) -> Self {
        Self(cut.into())
    }
}

impl Deref for SharedCut {
    type Target = Cut;

    fn deref(&self) -> &Cut {
        &self.0
    }
}

impl DerefMut for SharedCut {
    fn deref_mut(&mut self) -> &mut Cut {
        Arc::make_mut(&mut self.0)
    }
}

/// Adds the same operations to many cuts. Those that were shared stay so, and those that become equal mostly come to be.
pub(crate) struct Merger {
    operations: Cut,
    /// The branches that those are on. Most parcels have one author's work, and hundreds of recipients.
    branches: Vec<BranchId>,
    /// What each shared cut has become, by its address. The old one is kept, so that no other can get that address.
    merged: BTreeMap<*const Cut, (SharedCut, SharedCut)>,
    last: SharedCut,
}

impl Merger {
    pub fn new(operations: Cut) -> Self {
        let branches = operations.branches().collect();
        Self { operations, branches, merged: BTreeMap::new(), last: SharedCut::default() }
    }

    pub fn operations(&self) -> &Cut {
        &self.operations
    }

    pub fn add_to(&mut self, cut: &mut SharedCut) {
        if let Some((_, merged)) = self.merged.get(&Arc::as_ptr(&cut.0)) {
            return cut.clone_from(merged);
        }
        let old = cut.if_shared();
        if self.branches.iter().any(|&it| cut.end(it) < self.operations.end(it)) {
            cut.merge_sparse(&self.operations, &self.branches);
        }
        if cut.is_same_as(&self.last) {
            cut.clone_from(&self.last);
        } else {
            self.last.clone_from(cut);
        }
        self.merged.extend(old.map(|old| (Arc::as_ptr(&old.0), (old, cut.clone()))));
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{Anchor, Dossier, Founding, Op, Signer};

    use super::*;

    #[test]
    fn cuts_that_become_equal_are_kept_once_and_no_other_is_changed() {
        let ann = Signer::from_seed([1; 32]);
        let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = dossier.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        (0..9).for_each(|_| _ = author.insert(Anchor::after(root), "tide").unwrap());
        author.seal().unwrap().commit();
        let graph = dossier.graph();
        let up_to = |op| graph.cut_of([Op(op)]);

        let (shared, ahead) = (SharedCut::from(up_to(2)), SharedCut::from(up_to(8)));
        let mut cuts = [shared.clone(), up_to(3).into(), ahead.clone(), shared.clone()];
        let mut merger = Merger::new(up_to(5));
        cuts.iter_mut().for_each(|it| merger.add_to(it));
        assert_eq!(cuts.each_ref().map(|it| it.count(graph)), [5, 5, 8, 5]);
        assert!(cuts[0].is(&cuts[1]) && cuts[0].is(&cuts[3]) && cuts[2].is(&ahead));
        assert_eq!(shared.count(graph), 2);
    }
}
