//! Rows that have the right number of cells, but were made for other columns, as when one person adds a
//! row while another adds one column and deletes another, or retypes a heading, or when such a
//! change is excluded.
//!
//! A rule is the tab between two cells. Whoever types one, or types in the headings,
//! [records](tideline_core::Recorder) all that they have seen. So the log says whether a row's rules and
//! the headings were made in sight of each other.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::Op;

use super::{Fault, Insert, Layout, MOST_CELLS, Offer, Splice};

/// Each shifted row, by the index of its paragraph.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let mut found = Vec::new();
    for table in layout.tables().filter(|it| it.len() > 1) {
        let (headings, withdrawn) = (rules(layout, table.start), withdrawn(layout, table.start));
        let (mut above, typing) = (headings.clone(), typing(layout, table.start));
        for row in table.skip(1) {
            let own = rules(layout, row);
            if own.len() != headings.len() {
                continue;
            }
            // Earlier releases recorded only the sight of the row above, which vouches for the headings.
            let are_apart = |rule: Op, other: Op| layout.dossier.are_concurrent([rule, other]);
            let is_unseen =
                |it: usize| are_apart(own[it], headings[it]) && are_apart(own[it], above[it]);
            let had_seen = |edit: Op, other: Op| layout.dossier.had_seen(edit, other);
            let missed_typing = |it: usize| {
                let is_vouched = |op| had_seen(own[it], above[it]) && !had_seen(op, above[it]);
                typing.iter().any(|ops| {
                    let first_unseen = ops.get(ops.partition_point(|&op| had_seen(own[it], op)));
                    first_unseen.is_some_and(|&op| {
                        !had_seen(op, own[it]) && (above == headings || !is_vouched(op))
                    })
                })
            };
            let saw_other_headings = |it: usize| {
                withdrawn
                    .iter()
                    .any(|&gone| had_seen(own[it], gone) && !had_seen(headings[it], gone))
            };
            if (0..own.len()).any(|it| is_unseen(it) || missed_typing(it) || saw_other_headings(it))
            {
                found.push((row, Fault::Shifted));
            } else {
                above = own;
            }
        }
    }
    found
}

/// Nothing says where the figures belong, so the row can only be kept, which types its rules again.
pub(super) fn offer(layout: &Layout, row: usize) -> Offer {
    let positions = layout.paragraphs[row].positions.clone();
    Offer { positions, wordings: Vec::new(), keeping: with_new_rules(layout, row, Vec::new()) }
}

/// Some splices, and more that type again each rule of a row which those leave standing. The row has
/// then been made in sight of its headings.
pub(super) fn with_new_rules(layout: &Layout, row: usize, mut splices: Vec<Splice>) -> Vec<Splice> {
    let standing = layout.tabs(row).filter(|at| !splices.iter().any(|it| it.deleted.contains(at)));
    let again = |at| Splice { deleted: at..at + 1, inserted: Insert::Tabs(1) };
    let new = Vec::from_iter(standing.map(again));
    splices.extend(new);
    splices.sort_by_key(|it| (it.deleted.start, it.deleted.end));
    splices
}

/// The operation that made each rule of a row.
fn rules(layout: &Layout, row: usize) -> Vec<Op> {
    let (dossier, root) = (layout.dossier, layout.document.root);
    let tabs = layout.tabs(row).filter_map(|at| dossier.char_at(root, at as u32));
    tabs.map(|tab| dossier.graph().origin(tab).0).collect()
}

/// The operations that typed a row, in order, for each of the branches that come first in it.
fn typing(layout: &Layout, row: usize) -> Vec<Vec<Op>> {
    let (dossier, root) = (layout.dossier, layout.document.root);
    let positions = layout.paragraphs[row].positions.clone();
    let mut by_branch = BTreeMap::<_, BTreeSet<Op>>::new();
    for char in positions.filter_map(|at| dossier.char_at(root, at as u32)) {
        let op = dossier.graph().origin(char).0;
        let branch = dossier.graph().position(op).0;
        if by_branch.len() < MOST_CELLS || by_branch.contains_key(&branch) {
            by_branch.entry(branch).or_default().insert(op);
        }
    }
    by_branch.into_values().map(Vec::from_iter).collect()
}

/// The excluded operations that typed in a row: one for each of their first few branches.
fn withdrawn(layout: &Layout, row: usize) -> Vec<Op> {
    let (dossier, root) = (layout.dossier, layout.document.root);
    let (view, graph) = (dossier.now(), dossier.graph());
    let positions = &layout.paragraphs[row].positions;
    let char_at = |at: usize| dossier.char_at(root, at as u32);
    let (start, end) = (positions.start.checked_sub(1).and_then(char_at), char_at(positions.end));
    let all = view.all_chars(start.unwrap_or(root)).flatten().take_while(|&it| Some(it) != end);
    let mut branches = BTreeSet::new();
    all.filter(|&it| !view.shows(it))
        .map(|char| graph.origin(char).0)
        .filter(|&op| !view.counts(op) && branches.insert(graph.position(op).0))
        .take(MOST_CELLS)
        .collect()
}
