//! Finding the copy that stands for excluded text once that has been [restored](super::restoring).
//!
//! A restoration signs the copies of a passage in reading order, and then one deletion of their originals.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Dossier, passage::deleters};
use crate::{
    Char, Edit, Key, Op,
    bits::{masks, stretches},
    graph::{Effect, Piece},
    limits,
    ranges::{union, word_of},
};

/// An excluded character, and a character that counts and stands for it.
#[derive(Clone, Copy)]
pub(super) struct StandIn {
    pub original: Char,
    /// The copy that was made of the original. It is excluded too if its restorer is, and was then copied in turn.
    pub first_copy: Char,
    pub counted: Char,
}

/// The restorations among some edits: for the deletion that ends each, every original with its copy.
pub(super) type Restorations = BTreeMap<Op, Vec<(Char, Char)>>;

impl Dossier {
    /// Carries an author's excluded `deletions` of other people's excluded text over to the copies of that text.
    /// The author `typed` some characters, which are therefore nobody else's.
    pub(super) fn deletions_of_restored_copies(
        &self,
        deletions: &[(Range<Char>, Op)],
        typed: &[Range<Char>],
    ) -> Vec<(Range<Char>, Op)> {
        let deleted = union(deletions.iter().map(|it| it.0.clone())).into_iter().flat_map(masks);
        let others =
            deleted.flat_map(|(word, mask)| stretches(mask & !word_of(typed, word), word * 64));
        let stand_ins = self.stand_ins(others);
        if stand_ins.is_empty() {
            return Vec::new();
        }
        let deleters = deleters(&self.graph, deletions.into());
        let carried = stand_ins.into_iter().filter_map(|StandIn { original, counted, .. }| {
            Some((counted..counted + 1, *deleters.range(..=original).next_back()?.1))
        });
        carried.collect()
    }

    /// For each of some characters that is excluded and has been restored, one copy: a shown one, if there is any.
    pub(super) fn restored_copies(
        &self,
        chars: impl Iterator<Item = Char>,
    ) -> BTreeMap<Char, Char> {
        let mut all =
            self.stand_ins(chars.filter(|&it| self.graph.is_text(it)).map(|it| it..it + 1));
        all.sort_by_key(|it| self.text.shown().contains(it.counted));
        all.into_iter().map(|it| (it.original, it.counted)).collect()
    }

    /// What stands for those of some characters that are excluded and have been restored.
    pub(super) fn stand_ins(&self, chars: impl Iterator<Item = Range<Char>>) -> Vec<StandIn> {
        let retired = chars.flat_map(masks).flat_map(|(word, mask)| {
            let excluded = mask & !self.text.visibility.inserted_word(word);
            let retired = if excluded == 0 { 0 } else { excluded & !self.restorable(word) };
            stretches(retired, word * 64).flatten()
        });
        // The characters whose copies are sought, each with the original and the first copy that led to it.
        let mut sought = BTreeMap::from_iter(retired.map(|it| (it, (it, None))));
        let mut found = Vec::new();
        for _ in 0..limits::MOVES_FOLLOWED {
            let chars = union(sought.keys().map(|&it| it..it + 1)).into_iter();
            let cuts = BTreeSet::from_iter(chars.flat_map(self.deleters_of())).into_iter();
            let restorations = cuts.filter_map(|it| Some((it, self.restored_by(it)?)));
            let by_id = BTreeMap::from_iter(restorations.map(|it| (self.graph.id(it.0), it.1)));
            let earlier = std::mem::take(&mut sought);
            for (char, copy) in by_id.into_values().flatten() {
                let Some(&(original, first_copy)) = earlier.get(&char) else { continue };
                let first_copy = first_copy.unwrap_or(copy);
                match self.text.visibility.is_inserted(copy) {
                    true => found.push(StandIn { original, first_copy, counted: copy }),
                    false => _ = sought.insert(copy, (original, Some(first_copy))),
                }
            }
        }
        found
    }

    /// The restorations among one author's excluded edits.
    pub(super) fn restorations_among(&self, edits: &[Piece]) -> Restorations {
        let (graph, mut by_writer) = (&self.graph, BTreeMap::<Key, Vec<_>>::new());
        let cuts = edits.iter().filter(|it| {
            matches!(it.effect(), Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. }))
        });
        for cut in cuts.map(Piece::first) {
            if let Some(pairs) = self.restored_by(cut).filter(|it| !it.is_empty()) {
                let writing = graph.origin(pairs[0].0).0;
                by_writer.entry(graph.author(writing)).or_default().push((cut, writing, pairs));
            }
        }
        // Moving text upwards looks the same, but for this: it was not yet excluded for whoever moved it.
        let restorations = by_writer.into_values().flat_map(|mut all| {
            all.split_off(all.partition_point(|it| self.at(graph.history([it.0])).counts(it.1)))
        });
        restorations.map(|(cut, _, pairs)| (cut, pairs)).collect()
    }

    /// The first character of each range of a deletion that was hidden from its author already. A
    /// restoration deletes the originals of what it writes, though they are excluded or deleted.
    pub fn hidden_from_deleter(&self, deletion: Op) -> BTreeSet<Char> {
        let (graph, mut deleters_of) = (&self.graph, self.deleters_of());
        let then = LazyCell::new(|| self.at(graph.history([deletion])));
        let is_noted = self.notes_of_cut(deletion).next().is_some();
        let mut was_hidden = |char: Char| match self.counts_char(char) {
            true => {
                is_noted
                    && deleters_of(char..char + 1).into_iter().any(|it| {
                        it != deletion
                            && self.verdicts.counts(graph, it)
                            && self.had_seen(deletion, it)
                    })
            }
            false => !then.counts(graph.origin(char).0),
        };
        graph.piece(deletion).chars().map(|it| it.start).filter(|&it| was_hidden(it)).collect()
    }

    /// Whether a deletion of [hidden text](Self::hidden_from_deleter) ties that to a copy which its author has written.
    pub fn is_restoring(&self, deletion: Op) -> bool {
        self.notes_of_cut(deletion).next().is_some()
            || self.restored_by(deletion).is_some_and(|it| !it.is_empty())
    }

    /// Each excluded character that a deletion took, with its copy; unless that was no restoration.
    pub(super) fn restored_by(&self, cut: Op) -> Option<Vec<(Char, Char)>> {
        let graph = &self.graph;
        let before = |op| graph.prev(op).map(|it| graph.piece(it));
        let earlier = std::iter::successors(before(cut), |it| before(it.first()));
        let insertions = earlier.map_while(|piece| match piece.effect() {
            Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. }) => None,
            Effect::Typed { .. } | Effect::Pasted { .. } => Some(piece.chars().next()),
            _ => Some(None),
        });
        let mut copies = insertions.flatten().flat_map(Iterator::rev).peekable();
        copies.peek()?;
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
