//! Cutting a list short so that one person's flood pushes out nobody else's work.

use std::collections::BTreeMap;

use serde::Deserialize;
use tideline_core::{Key, Op, graph::Graph};
use utoipa::IntoParams;

/// How long a list may be.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Limit {
    /// At most so many, shared out among their authors. By default, all.
    pub limit: Option<usize>,
}

impl Limit {
    /// Cuts a list of things that operations made.
    pub fn cut<T>(self, graph: &Graph, items: Vec<T>, made_by: impl Fn(&T) -> Op) -> Vec<T> {
        let origin = |item: &T| origin_of(graph, made_by(item));
        share_out(items, self.limit.unwrap_or(usize::MAX), origin)
    }
}

/// The author of an operation, and its place in their log. Its handle would not do for that, since the
/// forks of a log arrive in any order.
pub(crate) fn origin_of(graph: &Graph, op: Op) -> (Key, u32) {
    (graph.author(op), graph.position(op).1)
}

/// At most `limit` of `items`, in their order. Every author's first is taken before anyone's second,
/// and so on. `origin` gives an item's [author and age](origin_of).
pub(crate) fn share_out<T>(
    items: Vec<T>,
    limit: usize,
    origin: impl Fn(&T) -> (Key, u32),
) -> Vec<T> {
    if items.len() <= limit {
        return items;
    }
    let mut by_author = BTreeMap::<Key, Vec<(u32, usize)>>::new();
    for (index, (author, age)) in items.iter().map(origin).enumerate() {
        by_author.entry(author).or_default().push((age, index));
    }
    let mut turns = Vec::with_capacity(items.len());
    for mut theirs in by_author.into_values() {
        theirs.sort_unstable();
        turns.extend(theirs.into_iter().enumerate());
    }
    // Within a turn authors go by key, since the order in which their work arrived differs by laptop.
    turns.sort_by_key(|&(turn, _)| turn);
    let mut is_taken = vec![false; items.len()];
    turns[..limit].iter().for_each(|&(_, (_, index))| is_taken[index] = true);
    items
        .into_iter()
        .zip(is_taken)
        .filter_map(|(item, is_taken)| is_taken.then_some(item))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_are_taken_whichever_arrived_first() {
        let origin = |&(author, op): &(u8, u32)| (Key([author; 32]), op);
        for items in [[(1, 0), (2, 1)], [(1, 1), (2, 0)]] {
            assert_eq!(share_out(items.into(), 1, origin), items[..1]);
        }
    }

    #[test]
    fn a_flood_pushes_out_only_its_own_latest() {
        let items = vec![(1, 3), (1, 0), (1, 2), (2, 9), (1, 1), (2, 8)];
        let origin = |&(author, op): &(u8, u32)| (Key([author; 32]), op);
        assert_eq!(share_out(items, 5, origin), [(1, 0), (1, 2), (2, 9), (1, 1), (2, 8)]);
    }
}
