//! Finding the copy that stands for excluded text once that has been [restored](super::passage).
//!
//! A restoration signs the copies of a passage in reading order, and then one deletion of their originals.

use std::{collections::BTreeSet, ops::Range};

use super::{Dossier, passage::deleters};
use crate::{
    Char, Edit, Op,
    bits::{masks, stretches},
    graph::Effect,
    ranges::{covers, union, word_of},
};

impl Dossier {
    /// Carries an author's excluded `deletions` of other people's excluded text over to the copies of that text.
    /// The author `typed` some characters, which are therefore nobody else's.
    pub(super) fn deletions_of_restored_copies(
        &self,
        deletions: &[(Range<Char>, Op)],
        typed: &[Range<Char>],
    ) -> Vec<(Range<Char>, Op)> {
        let deleted = union(deletions.iter().map(|it| it.0.clone()));
        let others = union(deleted.into_iter().flat_map(masks).flat_map(|(word, mask)| {
            let excluded = mask & !self.text.visibility.inserted_word(word);
            stretches(excluded & !word_of(typed, word) & !self.restorable(word), word * 64)
        }));
        if others.is_empty() {
            return Vec::new();
        }
        let cuts = others.iter().cloned().flat_map(self.deleters_of());
        let cuts = BTreeSet::from_iter(cuts.filter(|&it| self.verdicts.counts(&self.graph, it)));
        let deleters = deleters(&self.graph, deletions.into());
        let pairs = cuts.into_iter().filter_map(|it| self.restored_by(it)).flatten();
        let carried = pairs.filter(|it| covers(&others, it.0)).filter_map(|(original, copy)| {
            Some((copy..copy + 1, *deleters.range(..=original).next_back()?.1))
        });
        carried.collect()
    }

    /// Each excluded character that a deletion took, with its copy; unless that was no restoration.
    fn restored_by(&self, cut: Op) -> Option<Vec<(Char, Char)>> {
        let graph = &self.graph;
        let before = |op| graph.prev(op).map(|it| graph.piece(it));
        let earlier = std::iter::successors(before(cut), |it| before(it.first()));
        let insertions = earlier.map_while(|piece| match piece.effect() {
            Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. }) => None,
            Effect::Typed { .. } | Effect::Pasted { .. } => Some(piece.chars().next()),
            _ => Some(None),
        });
        let mut copies = insertions.flatten().flat_map(Iterator::rev).peekable();
        let originals = self.text.sort(union(graph.piece(cut).chars())).into_iter().flatten();
        let letter = |char: Char| graph.chars(char..char + 1).next();
        let mut pairs = Vec::new();
        for original in originals.rev().filter(|&it| !self.text.visibility.is_inserted(it)) {
            let is_copy = |&it: &Char| {
                letter(it) == letter(original)
                    && self.root_of(it) == self.root_of(original)
                    && self.text.address(it) < self.text.address(original)
            };
            match copies.next_if(is_copy) {
                Some(copy) => pairs.push((original, copy)),
                // The hidden head of a first line is deleted without being copied.
                None if letter(original) == Some('\n') => {}
                None => return None,
            }
        }
        Some(pairs)
    }
}
