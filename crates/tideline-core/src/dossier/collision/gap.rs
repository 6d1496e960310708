//! Text that someone typed into a gap of their own making, after working somewhere else.
//!
//! Such text may have been written long after its author had seen the rival's change, and is then
//! no collision. But two insertions hang from the same anchor only if neither had seen the other.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    burst::{Burst, Deletion},
    side::follows,
};
use crate::{
    Char, Dossier, Key, Op, Side,
    graph::Effect,
    ranges::{covers, union},
};

/// The first operation of an insertion, and its anchor in a form that can be sorted.
type Insertion = (Op, (Char, bool));

/// The insertions that fill a gap which one of these deletions left, at the same time as another
/// does. Each comes with the burst by which its own author made the gap.
pub(super) fn fillings(dossier: &Dossier, contested: &[&Deletion]) -> Vec<(Op, Burst)> {
    let graph = &dossier.graph;
    let mut insertions = insertions_at(dossier, contested);
    let authors = BTreeSet::from_iter(insertions.keys().map(|&(author, _)| author));
    let mut deletions = contested.to_vec();
    deletions.retain(|it| it.settles.is_none() && authors.contains(&graph.author(it.op)));
    // Each insertion is looked at once, so the order must be the same on every replica.
    deletions.sort_by_cached_key(|it| (graph.position(it.burst.0).1, graph.id(it.burst.0)));

    let mut by_anchor = BTreeMap::<_, Vec<_>>::new();
    for Deletion { burst, op, chars, .. } in deletions {
        let author = graph.author(*op);
        let inside = insertions.extract_if((author, chars.start)..(author, chars.end), |_, _| true);
        for (insertion, anchor) in inside.flat_map(|(_, insertions)| insertions) {
            if follows(graph, insertion, *op) {
                by_anchor.entry(anchor).or_default().push((insertion, *burst));
            }
        }
    }
    by_anchor.into_values().filter(|siblings| siblings.len() > 1).flatten().collect()
}

/// The counted insertions that were begun just before a deleted character, by author and character.
fn insertions_at(
    dossier: &Dossier,
    deletions: &[&Deletion],
) -> BTreeMap<(Key, Char), Vec<Insertion>> {
    let (view, graph) = (dossier.now(), &dossier.graph);
    let deleted = union(deletions.iter().map(|deletion| deletion.chars.clone()));
    let first = deletions.iter().map(|deletion| deletion.op).min().unwrap_or(graph.end());
    let mut insertions = BTreeMap::<_, Vec<_>>::new();
    for piece in graph.pieces(first..graph.end()) {
        let (Effect::Typed { anchor, .. } | Effect::Pasted { anchor, .. }) = piece.effect() else {
            continue;
        };
        let (op, is_after) = (piece.first(), anchor.side == Side::After);
        // Whether a later keystroke of a word begins a piece depends on the order of arrival.
        let carries_on = || is_after && graph.prev(op) == Some(graph.origin(anchor.char).0);
        if let Some(caret) = dossier.text.follower(anchor).filter(|&it| covers(&deleted, it))
            && view.counts(op)
            && !carries_on()
        {
            let insertion = (op, (anchor.char, is_after));
            insertions.entry((graph.author(op), caret)).or_default().push(insertion);
        }
    }
    insertions
}
