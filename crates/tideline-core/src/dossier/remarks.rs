//! What a comment says of itself beyond its text: when it was written, and on which words if those have gone.

use std::{collections::BTreeMap, ops::Range};

use super::{Dossier, Thread};
use crate::{
    Char, Edit, Op,
    graph::{Effect, Graph},
};

/// So many characters after a comment's first are read, shown or not.
const READ_CHARS: usize = 1024;

impl Graph {
    /// The time that a comment or reply claims. Those that 0.3.0 and earlier signed claim none.
    pub fn time_of_remark(&self, op: Op) -> Option<u32> {
        match self.piece(op).effect() {
            Effect::Edit(Edit::Comment { claimed_at_s, .. } | Edit::Reply { claimed_at_s, .. }) => {
                *claimed_at_s
            }
            _ => None,
        }
    }
}

impl Dossier {
    /// The start of each thread's text as it read just before either end of it was deleted, leaving out
    /// what is excluded. Unless there are no threads, this reads every counted edit.
    pub fn former_quotes(&self, threads: &[&Thread]) -> Vec<String> {
        let chars_of = |thread: &&Thread| {
            let (mut chars, view) = (vec![thread.first], self.now());
            let later = view.all_chars(thread.first).flatten().filter(|&it| it != thread.first);
            for char in later.take(READ_CHARS) {
                if chars.last() == Some(&thread.last) {
                    break;
                }
                chars.push(char);
            }
            chars
        };
        let all = Vec::from_iter(threads.iter().map(chars_of));
        let deletions = self.first_deletions(all.iter().flatten().copied());
        let quote = |chars: &Vec<Char>| {
            let deletion = |char: &Char| deletions.get(char).copied().flatten();
            let ends = chars.first().into_iter().chain(chars.last());
            let then = ends.filter_map(deletion).min().unwrap_or(self.graph.end());
            let showed = |char: &Char| {
                self.text.visibility.is_inserted(*char)
                    && self.graph.origin(*char).0 < then
                    && deletion(char).is_none_or(|it| it >= then)
            };
            self.spell(&Vec::from_iter(chars.iter().copied().filter(showed)))
        };
        all.iter().map(quote).collect()
    }

    /// For each of some characters, the first counted deletion of it to arrive. A run of keystrokes is one.
    fn first_deletions(&self, chars: impl Iterator<Item = Char>) -> BTreeMap<Char, Option<Op>> {
        let (view, mut found) = (self.now(), BTreeMap::from_iter(chars.map(|it| (it, None::<Op>))));
        let branches = self.graph.branches().take(if found.is_empty() { 0 } else { usize::MAX });
        for (id, _) in branches {
            for piece in view.counted(id).flat_map(|seqs| self.graph.pieces_on(id, seqs)) {
                if !matches!(
                    piece.effect(),
                    Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. })
                ) {
                    continue;
                }
                for Range { start, end } in piece.chars() {
                    for (_, first) in found.range_mut(start..end) {
                        *first = Some(first.map_or(piece.first(), |it| it.min(piece.first())));
                    }
                }
            }
        }
        found
    }
}
