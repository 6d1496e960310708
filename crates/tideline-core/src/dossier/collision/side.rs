//! Whether overlapping replacements are a collision, and how each side would have the text read.

use std::collections::{BTreeMap, BTreeSet};

use super::{Collision, Wording, layout::Layout, replacement::Replacement};
use crate::{
    Char, Dossier, Key, Op,
    graph::Graph,
    ranges::{covers, union},
};

/// Working out a wording reads the whole collision, and an attacker can sign any number of sides.
/// So at most this many are offered. A choice settles the others too.
const SIDES_OFFERED: usize = 16;
/// Beyond the first two, sides are offered only until so many replaced characters have been read.
const CHARS_READ: usize = 4 << 20;

/// The replacements in one group that one copy of one person's home made.
struct Side<'a> {
    /// In the order in which they were made. Never empty.
    replacements: Vec<Replacement<'a>>,
    /// The characters that they typed and that still show, in reading order.
    typed: Vec<Char>,
    is_settled: bool,
}

impl Side<'_> {
    /// A side drops out once its text is all deleted, or if it has none, once it is settled.
    fn is_in_contention(&self) -> bool {
        let only_deletes = self.replacements.iter().all(|it| it.typing.is_none());
        !self.typed.is_empty() || only_deletes && !self.is_settled
    }

    /// Everyone who wrote any of its text that shows, or deleted any that does not.
    fn editors(&self, graph: &Graph) -> Vec<Key> {
        let typings = self.replacements.iter().filter_map(|it| it.typing);
        let deletions = typings.flat_map(|typing| &typing.deleted_by).map(|burst| burst.0);
        let insertions = self.typed.iter().map(|&char| graph.origin(char).0);
        BTreeSet::from_iter(insertions.chain(deletions).map(|op| graph.author(op)))
            .into_iter()
            .collect()
    }

    fn last_op(&self) -> Op {
        self.replacements[self.replacements.len() - 1].op
    }
}

pub(super) fn collision(
    dossier: &Dossier,
    layout: &Layout,
    group: Vec<Replacement>,
) -> Option<Collision> {
    let sides = sides(dossier, layout, group);
    let rivals = Vec::from_iter(sides.iter().filter(|side| side.is_in_contention()));
    // Plain deletions of overlapping text merge into something that all their authors would accept.
    let has_wording =
        |side: &&Side| !side.typed.is_empty() || side.replacements.iter().any(|it| it.is_choice);
    if rivals.len() < 2 || rivals.iter().all(|it| it.is_settled) || !rivals.iter().any(has_wording)
    {
        return None;
    }

    let in_order = |mut chars: Vec<Char>| {
        chars.sort_by_key(|&char| layout.order(char));
        chars
    };
    let typed = in_order(rivals.iter().flat_map(|side| &side.typed).copied().collect());
    let replaced = in_order(replaced_chars(dossier, &sides));
    let (present, mut wordings) = (dossier.spell(&typed), Vec::<Wording>::new());
    let mut texts = Vec::new();
    for side in rivals.iter().take((CHARS_READ / (replaced.len() + 1)).clamp(2, SIDES_OFFERED)) {
        let chars = in_order(chars_for(&dossier.graph, side, &sides, &replaced));
        let text = dossier.spell(&chars);
        if text == present {
            return None;
        }
        let author = dossier.graph.author(side.last_op());
        let editors = side.editors(&dossier.graph);
        match texts.iter().position(|other| *other == text).map(|index| &mut wordings[index]) {
            Some(same) => {
                same.authors.extend(Some(author).filter(|it| !same.authors.contains(it)));
                same.editors.extend(editors);
            }
            None => {
                wordings.push(Wording { authors: vec![author], editors, chars });
                texts.push(text);
            }
        }
    }

    let all = in_order([typed.as_slice(), &replaced].concat());
    let (&first, &last) = all.first().zip(all.last())?;
    let end = dossier.position_of(last) + u32::from(dossier.text.shown().contains(last));
    let replacements = sides.iter().flat_map(|side| &side.replacements);
    Some(Collision {
        root: dossier.root_of(first),
        positions: dossier.position_of(first)..end,
        wordings,
        unsettled: replacements.filter(|it| !it.is_settled).map(|it| it.op).collect(),
        typed,
        landmark: sides[0].replacements[0].landmark,
    })
}

/// The sides of a group, in an order that is the same on every replica.
fn sides<'a>(dossier: &Dossier, layout: &Layout, mut group: Vec<Replacement<'a>>) -> Vec<Side<'a>> {
    let graph = &dossier.graph;
    group.sort_by_cached_key(|Replacement { op, landmark, .. }| {
        (graph.author(*op), graph.position(*op).1, graph.id(*op), layout.order(*landmark))
    });
    let mut sides = Vec::<Side>::new();
    for replacement in group {
        let is_same_side = |side: &Side| follows(graph, replacement.op, side.last_op());
        if is_restoration(dossier, &replacement) || !sides.last().is_some_and(is_same_side) {
            sides.push(Side { replacements: Vec::new(), typed: Vec::new(), is_settled: true });
        }
        let index = sides.len() - 1;
        let chars = replacement.typing.iter().flat_map(|typing| &typing.chars).cloned().flatten();
        sides[index].typed.extend(chars.filter(|&char| dossier.text.shown().contains(char)));
        sides[index].is_settled &= replacement.is_settled;
        sides[index].replacements.push(replacement);
    }
    sides.iter_mut().for_each(|side| side.typed.sort_by_key(|&char| layout.order(char)));
    settle_those_edited_together(&mut sides);
    sides
}

/// A restoration deletes the excluded original. It speaks for that text's author, and so is a side
/// of its own even if its signer has another.
fn is_restoration(dossier: &Dossier, replacement: &Replacement) -> bool {
    replacement.deleted.iter().any(|chars| !dossier.text.visibility.is_inserted(chars.start))
}

/// Whoever deletes text of two sides in one burst has seen both, and is putting them right by hand.
fn settle_those_edited_together(sides: &mut [Side]) {
    let mut touched = BTreeMap::<_, Vec<usize>>::new();
    for (index, side) in sides.iter().enumerate() {
        let typings = side.replacements.iter().filter_map(|replacement| replacement.typing);
        for burst in typings.flat_map(|typing| &typing.deleted_by) {
            touched.entry(*burst).or_default().push(index);
        }
    }
    for index in touched.into_values().filter(|indexes| indexes.first() != indexes.last()).flatten()
    {
        sides[index].is_settled = true;
    }
}

/// The text that was there before the rivals replaced it. What any side typed is no part of that,
/// and what a side that has dropped out deleted stays deleted.
fn replaced_chars(dossier: &Dossier, sides: &[Side]) -> Vec<Char> {
    let deleted_by = |in_contention: bool| {
        let sides = sides.iter().filter(move |side| side.is_in_contention() == in_contention);
        sides.flat_map(|side| &side.replacements).flat_map(|it| it.deleted.iter().cloned())
    };
    let typings = sides.iter().flat_map(|side| &side.replacements).filter_map(|it| it.typing);
    let left_out = union(typings.flat_map(|it| it.chars.iter().cloned()).chain(deleted_by(false)));
    let chars = union(deleted_by(true)).into_iter().flatten();
    chars.filter(|&it| dossier.text.visibility.is_inserted(it) && !covers(&left_out, it)).collect()
}

/// What a side typed, and the replaced text that it did not delete. Two copies of a home share all
/// that was deleted before they parted.
fn chars_for(graph: &Graph, side: &Side, sides: &[Side], replaced: &[Char]) -> Vec<Char> {
    let replacements = sides.iter().flat_map(|side| &side.replacements);
    let own = replacements.filter(|replacement| follows(graph, side.last_op(), replacement.op));
    let deleted = union(own.flat_map(|replacement| replacement.deleted.iter().cloned()));
    let spared = replaced.iter().filter(|&&char| !covers(&deleted, char));
    side.typed.iter().chain(spared).copied().collect()
}

/// Whether `later` is `earlier`, or reaches it by `prev`.
pub(super) fn follows(graph: &Graph, later: Op, earlier: Op) -> bool {
    let ((branch, later_seq), (_, seq)) = (graph.position(later), graph.position(earlier));
    seq <= later_seq && graph.op_on_path(branch, seq) == earlier
}
