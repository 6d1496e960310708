//! Telling that two graphs hold the same operations under the same handles, without looking at them.

use std::{
    mem::swap,
    sync::atomic::{AtomicU64, Ordering},
};

use super::Graph;
use crate::Op;

/// Clones of a graph share this until a draft is begun on one of them, and again if that is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Edition(u64);

impl Edition {
    pub fn fresh() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

impl Graph {
    pub(crate) fn drop_pages(&mut self) {
        self.checkpoints.ids.drop_pages();
        self.runs.drop_pages();
        self.singles.drop_pages();
        self.afters.drop_pages();
        self.proofs.drop_pages();
    }

    /// Swaps with a graph that has the same operations under the same handles. Each keeps all that is no
    /// part of those, and its ledger. The signatures go too, if both have them for the same operations.
    pub(crate) fn exchange_operations(&mut self, other: &mut Self) {
        swap(self, other);
        if !self.proofs.ops_from(Op(0)).eq(other.proofs.ops_from(Op(0))) {
            swap(&mut self.proofs, &mut other.proofs);
        }
        swap(&mut self.seams, &mut other.seams);
        swap(&mut self.withholds_hubs, &mut other.withholds_hubs);
        swap(&mut self.ledger, &mut other.ledger);
        swap(&mut self.edition, &mut other.edition);
    }
}
