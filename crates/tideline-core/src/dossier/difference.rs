//! How a document differs between two versions. Characters have identities, so nothing is guessed.

use std::{collections::BTreeMap, ops::Range};

use super::View;
use crate::{
    Char, Edit, Key, Log,
    bits::stretches,
    graph::{Effect, Piece},
    ranges::{covers, union},
};

/// Characters that one of two versions shows and the other does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// How many characters the second version shows before them.
    pub at: u32,
    /// The characters.
    pub chars: Range<Char>,
    /// Whether it is the second version that shows them.
    pub is_added: bool,
}

/// Who has deleted which characters in one version, by edits that count.
#[derive(Clone, Debug)]
pub struct Deleters(BTreeMap<Key, Vec<Range<Char>>>);

impl Deleters {
    /// Those who deleted a character. There are several if they did so concurrently.
    pub fn of(&self, char: Char) -> impl Iterator<Item = Key> {
        self.0.iter().filter(move |(_, deleted)| covers(deleted, char)).map(|(&key, _)| key)
    }
}

impl View<'_> {
    /// Who has deleted what. This reads every counted edit.
    pub fn deleters(&self) -> Deleters {
        let graph = self.graph();
        let mut deleted = BTreeMap::<Key, Vec<Range<Char>>>::new();
        for (id, branch) in graph.branches() {
            for piece in self.counted(id).flat_map(|seqs| graph.pieces_on(id, seqs)) {
                if matches!(
                    piece.effect(),
                    Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. })
                ) {
                    deleted.entry(branch.author).or_default().extend(piece.chars());
                }
            }
        }
        Deleters(deleted.into_iter().map(|(key, chars)| (key, union(chars.into_iter()))).collect())
    }

    /// The edits that count in only one of this version and `other`.
    pub fn edits_that_differ(&self, other: &View) -> Vec<Piece<'_>> {
        let (graph, mut pieces) = (self.graph(), Vec::new());
        for (id, _) in graph.branches().filter(|(_, branch)| branch.log == Log::Edits) {
            // Each boundary of either version's ranges switches between differing and not.
            let counted = self.counted(id).chain(other.counted(id));
            let mut boundaries = Vec::from_iter(counted.flat_map(|seqs| [seqs.start, seqs.end]));
            boundaries.sort_unstable();
            let differing = boundaries.as_chunks().0.iter().filter(|[start, end]| start < end);
            pieces.extend(differing.flat_map(|&[start, end]| graph.pieces_on(id, start..end)));
        }
        pieces
    }

    /// What turns this version of a document into `other`, in reading order.
    pub fn differences(&self, other: &View, root: Char) -> Vec<Difference> {
        let (shown, other_shown) = (self.shown(), other.shown());
        let (mut differences, mut position) = (Vec::new(), 0);
        for span in self.all_chars(root) {
            let [old, new] =
                [shown, other_shown].map(|bits| bits.window(span.start, span.len() as u32));
            let first = differences.len();
            for (bits, is_added) in [(old & !new, false), (new & !old, true)] {
                differences.extend(stretches(bits, span.start).map(|chars| {
                    let earlier = new & ((1 << (chars.start - span.start)) - 1);
                    Difference { at: position + earlier.count_ones(), chars, is_added }
                }));
            }
            differences[first..].sort_unstable_by_key(|difference| difference.chars.start);
            position += new.count_ones();
        }
        differences
    }
}
