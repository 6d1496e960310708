//! One order for the permission operations and the changes of name, whatever the order in which they came.
//!
//! Each follows what it builds on. Work that was done apart is not interleaved, and the part that claims to
//! have ended first comes first.

use std::collections::BTreeMap;

use tideline_core::{
    NameChange, Op, View,
    graph::{BranchId, Graph},
    rule::Entry,
};

use crate::editor::claimed_times::ClaimedTimes;

/// How many edits of a log are searched at a time, backwards, for the permissions that it last named.
const STRIDE: u32 = 256;

/// Where something comes: the place of a permission operation, and how many changes of name lead on from that.
pub(super) type Place = (usize, u32);

/// The ledger's entries, ancestors first.
pub(crate) fn entries(view: &View, times: &ClaimedTimes) -> Vec<Entry> {
    let (ledger, graph) = (view.ledger(), view.graph());
    let links = |entry| ledger.get(entry).links().filter_map(|&id| ledger.find(id));
    let latest_first = |mut entries: Vec<Entry>| {
        let key = |it| std::cmp::Reverse((times.of(graph.op_of(it)), ledger.id(it)));
        entries.sort_by_cached_key(|&it| key(it));
        entries.into_iter().map(|it| (it, false))
    };
    let mut is_linked = vec![false; ledger.len()];
    ledger.entries().flat_map(links).for_each(|it| is_linked[it.0 as usize] = true);
    let heads = ledger.entries().filter(|it| !is_linked[it.0 as usize]).collect();
    let (mut waiting, mut order) = (Vec::from_iter(latest_first(heads)), Vec::new());
    let mut is_reached = vec![false; ledger.len()];
    while let Some((entry, has_its_past)) = waiting.pop() {
        if has_its_past {
            order.push(entry);
        } else if !std::mem::replace(&mut is_reached[entry.0 as usize], true) {
            waiting.push((entry, true));
            waiting.extend(latest_first(links(entry).collect()));
        }
    }
    order
}

/// The changes of name, each with its place among the `entries`.
pub(super) fn names<'a>(view: &'a View, entries: &[Entry]) -> Vec<(Place, NameChange<'a>)> {
    let (graph, mut places) = (view.graph(), vec![0; entries.len()]);
    entries.iter().enumerate().for_each(|(place, it)| places[it.0 as usize] = place);
    let (mut placed, mut names) = (BTreeMap::<(BranchId, u32), Place>::new(), Vec::new());
    for change in view.name_changes() {
        let linked = graph.piece(change.op).links().into_iter();
        let linked = linked.filter_map(|it| placed.get(&graph.position(it)).copied());
        let (place, earlier) = linked
            .fold(reach(graph, change.op, &places, &placed), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        placed.insert(graph.position(change.op), (place, earlier + 1));
        names.push(((place, earlier + 1), change));
    }
    let signer = |it: &NameChange| (graph.author(it.op), graph.position(it.op).1);
    names.sort_by(|(one, a), (other, b)| {
        (one, signer(a)).cmp(&(other, signer(b))).then_with(|| graph.id(a.op).cmp(&graph.id(b.op)))
    });
    names
}

/// The place of the name before `op` in its log, or that of the permissions which the log has named since, if later.
fn reach(
    graph: &Graph,
    op: Op,
    places: &[usize],
    placed: &BTreeMap<(BranchId, u32), Place>,
) -> Place {
    let ((mut branch, seq), mut named) = (graph.position(op), None);
    let mut end = seq + 1;
    loop {
        let before = placed.range((branch, 0)..(branch, end)).next_back();
        let start = before.map_or(graph.branch(branch).seqs.start, |(&(_, seq), _)| seq + 1);
        while named.is_none() && start < end {
            let from = start.max(end.saturating_sub(STRIDE));
            let afters = graph.pieces_on(branch, from..end).map(|piece| piece.after().iter());
            let latest = afters.filter_map(|after| {
                after.filter_map(|&it| Some(places[graph.entry_of(it)?.0 as usize])).max()
            });
            (named, end) = (latest.last(), from);
        }
        match (before, graph.branch(branch).parent) {
            (Some((_, &(place, earlier))), _) => return (place.max(named.unwrap_or(0)), earlier),
            (None, Some(parent)) => (branch, end) = (parent, start),
            (None, None) => return (named.unwrap_or(0), 0),
        }
    }
}
