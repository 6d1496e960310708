//! The operations that have changed the sentences at a place.

use std::ops::Range;

use crate::{Char, Dossier, Op};

/// So many characters are read on either side of a place, for the ends of its sentences.
const REACH: u32 = 2000;

impl Dossier {
    /// Some positions, widened to the whole of each sentence that they touch.
    pub fn sentences_around(&self, root: Char, positions: Range<u32>) -> Range<u32> {
        let first = positions.start.saturating_sub(REACH);
        let chars = self.text.chars_at(root, first..positions.end.saturating_add(REACH));
        let chars = Vec::from_iter(chars.flatten());
        let letters = Vec::from_iter(self.spell(&chars).chars());
        let all = self.sentences_of(&letters, |it| chars[it]).into_iter();
        all.map(|it| first + it.start as u32..first + it.end as u32)
            .filter(|it| it.start <= positions.end && positions.start <= it.end)
            .fold(positions.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end))
    }

    /// The operations that typed or deleted anything at some positions, or anything hidden beside them.
    pub fn edits_at(&self, root: Char, positions: Range<u32>) -> Vec<Op> {
        let before = positions.start.checked_sub(1).and_then(|at| self.char_at(root, at));
        let (after, mut deleters) = (self.char_at(root, positions.end), self.deleters_of());
        let mut ops = Vec::new();
        for run in self.now().all_chars(before.unwrap_or(root)) {
            let end = after.filter(|it| run.contains(it));
            let chars = run.start..end.unwrap_or(run.end);
            if !chars.is_empty() {
                ops.extend(chars.clone().map(|it| self.graph.origin(it).0).chain(deleters(chars)));
            }
            if end.is_some() {
                break;
            }
        }
        ops.dedup();
        ops
    }
}
