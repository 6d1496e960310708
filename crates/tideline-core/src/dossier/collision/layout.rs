//! Where the characters of contested deletions lie: in what order, and which of them together.

use std::collections::BTreeSet;

use super::history::History;
use crate::{
    Char, Dossier,
    bits::{Bits, stretches},
    ranges::{covers, union},
};

/// A stretch of one document in which deleted characters have no unrelated text between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Site(u32);

pub(super) struct Layout {
    /// For each typing, the character before which its author began to type. Concurrent text can
    /// come between the two, so this says where they were better than the typing itself does.
    pub carets: Vec<Option<Char>>,
    /// By character, its number in reading order among those that the history mentions.
    order: Vec<u32>,
    /// The number of the first character of each site, in order.
    site_starts: Vec<u32>,
}

/// What is shown since the last deleted character.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Gap {
    Nothing,
    Typing,
    UnrelatedText,
}

impl Layout {
    pub fn of(dossier: &Dossier, history: &History) -> Self {
        let carets = history.typings.iter().map(|typing| dossier.text.follower(typing.anchor));
        let mut layout =
            Self { carets: carets.collect(), order: Vec::new(), site_starts: Vec::new() };
        if !history.deletions.is_empty() {
            layout.number(dossier, history);
            layout.join_sites(dossier, history);
        }
        layout
    }

    /// Compares as reading order does, between characters of one document that the history mentions.
    pub fn order(&self, char: Char) -> u32 {
        self.order[char as usize]
    }

    /// The site of a deleted character or a caret.
    pub fn site(&self, char: Char) -> Site {
        Site(self.site_starts.partition_point(|&start| start <= self.order(char)) as u32)
    }

    /// Walks the documents, numbering characters and starting a site after any shown text. The one
    /// exception is a typing that ends at a caret, which a rival may have backspaced across unseen.
    fn number(&mut self, dossier: &Dossier, history: &History) {
        let deleted = union(history.deletions.iter().map(|deletion| deletion.chars.clone()));
        let typed = union(history.typings.iter().flat_map(|typing| typing.chars.iter().cloned()));
        let carets = union(self.carets.iter().flatten().map(|&char| char..char + 1));
        let starts = history.deletions.iter().map(|deletion| deletion.chars.start);
        let starts = starts.chain(self.carets.iter().flatten().copied());
        let roots = BTreeSet::from_iter(starts.map(|char| dossier.root_of(char)));
        let [deleted, typed, carets] = [deleted, typed, carets].map(|ranges| {
            let mut bits = Bits::default();
            ranges.into_iter().for_each(|chars| bits.fill(chars, true));
            bits
        });

        self.order = vec![0; dossier.graph.char_count() as usize];
        let (shown, mut number) = (dossier.text.shown(), 0);
        for root in roots {
            let mut gap = Gap::UnrelatedText;
            for span in dossier.text.following(root) {
                let window = |bits: &Bits| bits.window(span.start, span.len() as u32);
                let mentioned = window(&deleted) | window(&typed) | window(&carets);
                if mentioned == 0 && window(shown) != 0 {
                    gap = Gap::UnrelatedText;
                    continue;
                }
                for char in stretches(mentioned | window(shown), span.start).flatten() {
                    number += 1;
                    self.order[char as usize] = number;
                    if deleted.contains(char) || carets.contains(char) {
                        let bridged =
                            if carets.contains(char) { Gap::Typing } else { Gap::Nothing };
                        self.site_starts.extend((gap > bridged).then_some(number));
                        gap = Gap::Nothing;
                    }
                    if shown.contains(char) {
                        gap = gap.max(if typed.contains(char) {
                            Gap::Typing
                        } else {
                            Gap::UnrelatedText
                        });
                    }
                }
            }
        }
    }

    /// One operation deletes one selection, so whatever has come into the middle of that since is
    /// no reason to start another site.
    fn join_sites(&mut self, dossier: &Dossier, history: &History) {
        let operations = history.deletions.chunk_by(|one, other| one.op == other.op);
        let ends = operations.flat_map(|ranges| {
            let inside = ranges.iter().map(|it| (it.chars.start, it.chars.end - 1));
            let between = ranges.windows(2).map(|pair| (pair[0].chars.start, pair[1].chars.start));
            inside.chain(
                between.filter(|&(one, other)| dossier.root_of(one) == dossier.root_of(other)),
            )
        });
        let spanned = union(ends.map(|(one, other)| {
            let (one, other) = (self.order(one), self.order(other));
            one.min(other) + 1..one.max(other) + 1
        }));
        self.site_starts.retain(|&start| !covers(&spanned, start));
    }
}
