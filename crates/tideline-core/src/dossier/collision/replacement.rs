//! What one burst did at one site, and which of those overlap.

use std::{collections::BTreeMap, ops::Range};

use super::{burst::overlaps, history::History, layout::Layout, typing::Typing};
use crate::{Char, Op};

/// One author's deletion of some text, and what they typed in its place, if anything.
pub(super) struct Replacement<'a> {
    /// Its first operation.
    pub op: Op,
    /// The first character that it mentions.
    pub landmark: Char,
    pub deleted: Vec<Range<Char>>,
    pub typing: Option<&'a Typing>,
    /// Whether it is itself a choice between earlier replacements.
    pub is_choice: bool,
    /// Whether a counted choice names one of its operations.
    pub is_settled: bool,
}

/// The replacements, in groups that are connected by deleting the same thing.
pub(super) fn overlapping<'a>(history: &'a History, layout: &Layout) -> Vec<Vec<Replacement<'a>>> {
    let (mut replacements, mut indexes) = (Vec::new(), BTreeMap::new());
    let mut index_of_deletion = Vec::new();
    for deletion in &history.deletions {
        let landmark = deletion.chars.start;
        let index = *indexes.entry((deletion.burst, layout.site(landmark))).or_insert_with(|| {
            replacements.push(Replacement {
                op: deletion.op,
                landmark,
                deleted: Vec::new(),
                typing: None,
                is_choice: false,
                is_settled: false,
            });
            replacements.len() - 1
        });
        let replacement = &mut replacements[index];
        replacement.is_settled |= history.settled.contains(&deletion.op);
        match deletion.settles {
            Some(_) => replacement.is_choice = true,
            None => replacement.deleted.push(deletion.chars.clone()),
        }
        index_of_deletion.push(index);
    }
    for (typing, caret) in history.typings.iter().zip(&layout.carets) {
        // Typing that is at none of its burst's sites replaces nothing: its author had moved on.
        if let Some(&index) =
            caret.and_then(|caret| indexes.get(&(typing.burst, layout.site(caret))))
        {
            replacements[index].typing.get_or_insert(typing);
        }
    }

    let mut leaders = Vec::from_iter(0..replacements.len());
    for (one, other) in overlaps(&history.deletions) {
        let [one, other] = [one, other].map(|it| leader(&mut leaders, index_of_deletion[it]));
        leaders[one] = other;
    }
    let mut groups = BTreeMap::<usize, Vec<_>>::new();
    for (index, replacement) in replacements.into_iter().enumerate() {
        groups.entry(leader(&mut leaders, index)).or_default().push(replacement);
    }
    groups.into_values().collect()
}

/// The "find" of a union-find, with path halving.
fn leader(leaders: &mut [usize], mut index: usize) -> usize {
    while leaders[index] != index {
        leaders[index] = leaders[leaders[index]];
        index = leaders[index];
    }
    index
}
