//! What bounds the cost of reading sentences, whatever an attacker has done to them.

use std::{collections::BTreeMap, rc::Rc};

use super::{
    deletions::{Chain, Deletion},
    relocation::Origins,
};
use crate::{Char, Dossier, Move, Op, limits};

/// The steps that it takes to look up an insertion, a deletion or a mark, and to list it.
pub(super) const LOOKUP_STEPS: usize = 24;

/// The root of a sentence's document, and the position at which it starts.
type Place = (Char, u32);

/// Someone who reads sentences in one version of a dossier. A step is one read of the engine's
/// tables, or sixteen bytes of memory.
pub(super) struct Reader {
    /// None for a survey, whose answers must not depend on the order of arrival. It has a [budget](super::budget).
    pub steps_left: Option<usize>,
    /// For each sentence that a move has led to: its end, and its origins.
    pub origins: BTreeMap<Place, (u32, Rc<Origins>)>,
    /// Whether each sentence that has been asked about is marked.
    pub marked: BTreeMap<Place, bool>,
    /// For each note of a [run](super::runs) that has been met, its sentences if it has a twin.
    pub runs: BTreeMap<Op, Rc<[Move]>>,
    condensed: BTreeMap<Chain, Rc<[Deletion]>>,
}

impl Reader {
    pub fn unlimited() -> Self {
        Self {
            steps_left: None,
            marked: BTreeMap::new(),
            origins: BTreeMap::new(),
            runs: BTreeMap::new(),
            condensed: BTreeMap::new(),
        }
    }

    pub fn within(steps: usize) -> Self {
        Self { steps_left: Some(steps), ..Self::unlimited() }
    }

    /// Takes some steps from the budget, unless there are not so many left.
    pub fn spend(&mut self, steps: usize) -> Option<()> {
        if let Some(left) = &mut self.steps_left {
            *left = left.checked_sub(steps)?;
        }
        Some(())
    }

    /// The deletions of one whole block that can make a difference: enough of those that count to
    /// [crowd](super::stretch::Stretch::is_crowded) it, and on each branch the first that does not,
    /// since whoever saw a later one saw that too. Deleting a long text again and again therefore
    /// costs a reader once, and not once for each sentence in it.
    pub fn condense(&mut self, dossier: &Dossier, chain: Chain) -> Option<Rc<[Deletion]>> {
        if let Some(known) = self.condensed.get(&chain) {
            return Some(known.clone());
        }
        let (mut counted, mut excluded) = (Vec::new(), BTreeMap::new());
        let mut wholly_counted = 0;
        for deletion in dossier.collision_index.deletions.chain(chain) {
            self.spend(LOOKUP_STEPS)?;
            let (branch, seq) = dossier.graph.position(deletion.first());
            let seqs = seq..seq + deletion.operations();
            match dossier.verdicts.windows[branch.index()].within(seqs.clone()).next() {
                Some(window) => {
                    wholly_counted += usize::from(window == seqs);
                    counted.push(deletion);
                }
                // A chain lists the latest first.
                None => _ = excluded.insert(branch, deletion),
            }
            if wholly_counted > limits::SIDES {
                break;
            }
        }
        let kept = counted.into_iter().chain(excluded.into_values()).cloned().collect();
        Some(self.condensed.entry(chain).or_insert(kept).clone())
    }
}
