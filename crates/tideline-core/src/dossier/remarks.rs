//! What a comment says of itself beyond its text: when it was written, and on which words if those have gone.

use std::collections::{BTreeMap, BTreeSet};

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
        let deletions = self.first_deletions(all.iter().flatten().copied().collect());
        let quote = |chars: &Vec<Char>| {
            let deletion = |char: &Char| deletions.get(char).copied();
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
    fn first_deletions(&self, mut sought: BTreeSet<Char>) -> BTreeMap<Char, Op> {
        if sought.is_empty() {
            return BTreeMap::new();
        }
        let (view, mut deletions) = (self.now(), Vec::new());
        for (id, _) in self.graph.branches() {
            for piece in view.counted(id).flat_map(|seqs| self.graph.pieces_on(id, seqs)) {
                if let Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. }) = piece.effect() {
                    let relevant =
                        piece.chars().filter(|it| sought.range(it.clone()).next().is_some());
                    deletions.extend(relevant.map(|chars| (piece.first(), chars)));
                }
            }
        }
        // Each character is visited once, however often it has been deleted.
        deletions.sort_unstable_by_key(|it| it.0);
        let mut found = BTreeMap::new();
        for (op, chars) in deletions {
            found.extend(sought.extract_if(chars, |_| true).map(|char| (char, op)));
        }
        found
    }
}
