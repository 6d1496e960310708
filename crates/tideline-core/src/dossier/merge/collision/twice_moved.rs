//! Lines that still stand in two places, because two people moved them, once their marks are settled.
//!
//! Each copy has a card, and nothing stops a person from taking a colleague's wording on both.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::inquiry::fingerprint_of;
use crate::{
    Attribute, Char, Dossier, Edit, Move, OpId, RepeatedText,
    dossier::formatting::Layers,
    graph::Effect,
    limits,
    ranges::{covers, union},
};

impl Dossier {
    /// Each line that a document has twice for that reason, after the root of the document and in reading order.
    pub fn lines_moved_twice(&self) -> Vec<(Char, RepeatedText)> {
        let mut lineages = BTreeMap::<Char, Vec<(OpId, &Move)>>::new();
        for (id, _, moved) in self.all_moves() {
            if self.start_of_copy(&moved.copy).is_some() && self.begins_alike(moved) {
                lineages.entry(self.origin_of(moved.first)).or_default().push((id, moved));
            }
        }
        let (mut found, mut layers) = (BTreeMap::new(), Layers::new(self));
        for mut rivals in lineages.into_values().filter(|it| it.len() > 1) {
            rivals.sort_unstable_by_key(|it| it.0);
            let copies = rivals.iter().take(limits::RIVALS).filter_map(|&(_, moved)| {
                let char = self.start_of_copy(&moved.copy)?;
                let line = self.line_around(char);
                (line.start == self.position_of(char)).then(|| (self.root_of(char), line, moved))
            });
            let mut copies = Vec::from_iter(copies);
            copies.sort_by_key(|it| (it.0, it.1.start));
            for pair in copies.windows(2).filter(|it| it[0].0 == it[1].0 && it[0].1 != it[1].1) {
                let (root, copies) = (pair[0].0, [pair[0].1.clone(), pair[1].1.clone()]);
                let mut second = self.text.chars_at(root, copies[1].clone()).flatten();
                let is_wanted = pair.iter().all(|it| self.was_kept(it.2))
                    || second
                        .any(|it| layers.value_at(Attribute::GONE, it) == RepeatedText::WANTED);
                let [one, other] = copies.clone().map(|it| self.text_at(root, it));
                if !is_wanted && are_alike([&one, &other]) {
                    let place = (root, copies[1].start);
                    found.insert(
                        place,
                        RepeatedText { copies, original: String::new(), has_head: true },
                    );
                }
            }
        }
        found.into_iter().map(|((root, _), text)| (root, text)).collect()
    }

    /// Whether someone chose to keep the copy of a move just as it was made.
    fn was_kept(&self, moved: &Move) -> bool {
        let copy = fingerprint_of(&Vec::from_iter(self.graph.chars(moved.copy.clone())));
        let notes = self.collision_index.marks.at(moved.copy.clone());
        let counted = notes.filter(|it| self.verdicts.counts(&self.graph, it.1));
        let keepings = counted.filter_map(|(_, op)| match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Choose { text, .. }) => Some(*text == copy),
            _ => None,
        });
        keepings.min() == Some(true)
    }

    /// Whether the copy of a move begins as its source did. A note may have taken a like line for a rewording.
    pub(super) fn begins_alike(&self, moved: &Move) -> bool {
        let cut = union(self.graph.piece(moved.cut).chars());
        let source = [moved.first].into_iter().chain(self.text.following(moved.first).flatten());
        let source = source.take_while(|&it| it != moved.last).take(limits::COPY_CHARS);
        let pairs = source.filter(|&it| covers(&cut, it) == covers(&cut, moved.first));
        pairs
            .zip(moved.copy.clone())
            .take(limits::MOVED_CHARS)
            .all(|it| self.letter(it.0) == self.letter(it.1))
    }

    /// The positions of the line that shows a character, as far as a copy could reach.
    pub(super) fn line_around(&self, char: Char) -> Range<u32> {
        let (root, at) = (self.root_of(char), self.position_of(char));
        let is_letter =
            |&it: &u32| self.char_at(root, it).is_some_and(|it| self.letter(it) != '\n');
        let before = (0..at).rev().take(limits::COPY_CHARS).take_while(is_letter).count();
        at - before as u32
            ..at + (at..).take(limits::COPY_CHARS).take_while(is_letter).count() as u32
    }
}

/// Whether two lines begin with one word, and each has at least half of its words in common with the other.
pub(super) fn are_alike(lines: [&str; 2]) -> bool {
    let [one, other] = lines.map(str::split_whitespace);
    let [ones, others] = [one.clone(), other.clone()].map(BTreeSet::from_iter);
    one.take(1).eq(other.take(1))
        && 2 * ones.intersection(&others).count() >= ones.len().max(others.len())
}
