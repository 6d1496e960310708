//! Which tokens two texts keep, where keeping one means giving up another.
//!
//! The comparison counts tokens, so to it a figure is worth as much as the label above it. Keeping the figure would
//! take it from under that label, along with whatever a colleague has done to it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    hash::Hash,
    iter,
    ops::Range,
};

use super::{
    diff_of,
    pairing::Pair,
    tokens::{COLONS, if_worded},
};

/// What any token is worth. It is enough that two words of prose outweigh one, however long.
const TOKEN: usize = 64;
/// What each letter adds, up to [`COUNTED_LETTERS`]. A figure has none.
const LETTER: usize = 4;
const COUNTED_LETTERS: usize = 8;
/// What a colon adds: enough that a label outweighs a figure with its unit.
const LABEL: usize = 96;
/// What a token gains by keeping its place, counted from either end: more than the letters of "Yes".
const IN_PLACE: usize = 14;

/// The tokens that are kept, in order, given the keys of both sides and where the old ones are in `text`.
pub(super) fn kept<K: Eq + Hash>(text: &str, olds: &[Range<usize>], keys: [&[K]; 2]) -> Vec<Pair> {
    let [old, new] = keys;
    let diff = diff_of(old.iter(), new.iter());
    let (removed, stayed): (Vec<_>, Vec<_>) =
        (0..old.len()).partition(|&it| diff.is_removed(it as u32));
    let (added, found): (Vec<_>, Vec<_>) = (0..new.len()).partition(|&it| diff.is_added(it as u32));
    let counted = Vec::from_iter(iter::zip(&stayed, &found).map(|it| [*it.0, *it.1]));
    let mut copies = HashMap::<&K, Vec<usize>>::new();
    for index in added {
        copies.entry(&new[index]).or_default().push(index);
    }
    // A label that was given up could be kept as its nearest new copy on either side.
    let mut rivals = Vec::new();
    for from in removed.into_iter().filter(|&it| may_be_label(text, &olds[it])) {
        let Some(copies) = copies.get(&old[from]) else { continue };
        let place = found[..stayed.partition_point(|&it| it < from)].last();
        let next = copies.partition_point(|it| Some(it) < place);
        rivals.extend(copies[next.saturating_sub(1)..].iter().take(2).map(|&to| [from, to]));
    }
    if rivals.is_empty() {
        return counted;
    }
    let weight = |[from, to]: Pair| {
        let is_in_place = from == to || old.len() - from == new.len() - to;
        worth(text, &olds[from]) + IN_PLACE * usize::from(is_in_place)
    };
    // A rival must be better, and not only as good.
    let counted = counted.into_iter().map(|it| (it, weight(it) + 1));
    heaviest_in_order(counted.chain(rivals.into_iter().map(|it| (it, weight(it)))).collect())
}

/// Whether a token has a colon, or begins a line or a cell. The words of prose are only counted.
fn may_be_label(text: &str, bytes: &Range<usize>) -> bool {
    let starts_cell = || {
        let before = text[..bytes.start].trim_end_matches(' ');
        before.is_empty() || before.ends_with(['\n', '\t', '|'])
    };
    if_worded(&text[bytes.clone()]).is_some() && (has_colon(text, bytes) || starts_cell())
}

fn has_colon(text: &str, bytes: &Range<usize>) -> bool {
    let token = &text[bytes.clone()];
    token.trim_end().ends_with(COLONS) || text[bytes.end..].starts_with(COLONS)
}

/// How much a token says.
fn worth(text: &str, bytes: &Range<usize>) -> usize {
    let letters = text[bytes.clone()].matches(char::is_alphabetic).take(COUNTED_LETTERS).count();
    TOKEN + LETTER * letters + LABEL * usize::from(has_colon(text, bytes))
}

/// Of some weighted pairs, those that weigh most together and are in order on both sides.
fn heaviest_in_order(mut pairs: Vec<(Pair, usize)>) -> Vec<Pair> {
    pairs.sort_unstable_by_key(|&([from, to], _)| (from, Reverse(to)));
    // By the new token at which a chain ends: its weight and its last pair. Later ones are heavier.
    let mut chains = BTreeMap::<usize, (usize, usize)>::new();
    let mut previous = Vec::new();
    for (index, &([_, to], weight)) in pairs.iter().enumerate() {
        let before = chains.range(..to).next_back().map(|it| *it.1);
        previous.push(before.map(|it| it.1));
        let total = weight + before.map_or(0, |it| it.0);
        if chains.get(&to).is_none_or(|it| it.0 < total) {
            while let Some((&end, _)) = chains.range(to..).next().filter(|it| it.1.0 <= total) {
                chains.remove(&end);
            }
            chains.insert(to, (total, index));
        }
    }
    let chain = iter::successors(chains.values().next_back().map(|it| it.1), |&it| previous[it]);
    let mut chain = Vec::from_iter(chain.map(|it| pairs[it].0));
    chain.reverse();
    chain
}
