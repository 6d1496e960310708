//! Rows that have the right number of cells, but were made or filled in for other columns, as when one
//! person adds a row while another adds one column and deletes another, or rewords a heading, or deletes
//! the headings, or when such a change is excluded.
//!
//! A rule is the tab between two cells. Whoever changes a row [records](tideline_core::Recorder) all that
//! they have seen. So the log says whether a row and the headings were made in sight of each other.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tideline_core::{Dossier, Op, RowEdit, graph::Graph};

use super::{Fault, Insert, Layout, MOST_CELLS, Offer, Splice};

/// Some edits of a table's headings, in order, for each of a few [paths] that have any.
struct Changes {
    counted: Vec<Vec<Op>>,
    /// Only the first on each path, since whoever saw a later one saw that too.
    excluded: Vec<Op>,
}

/// Each shifted row, by the index of its paragraph.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let (dossier, mut row_edits) = (layout.dossier, layout.dossier.row_edits(layout.document.root));
    let mut edits_of = |row: usize| {
        let positions = &layout.paragraphs[row].positions;
        row_edits(positions.start as u32..positions.end as u32)
    };
    let mut former_headings = dossier.former_headings(layout.document.root);
    let had_seen = |edit: Op, other: Op| dossier.had_seen(edit, other);
    let mut found = Vec::new();
    for table in layout.tables().filter(|it| it.len() > 1) {
        let (headings, edits) = (rules(layout, table.start), edits_of(table.start));
        let all = Changes::of(dossier, edits.iter());
        let of_column =
            |it| Changes::of(dossier, edits.iter().filter(|edit| edit.column == Some(it)));
        let columns = Vec::from_iter((0..=headings.len()).map(of_column));
        let [first, last] = [table.start, table.end - 1].map(|it| &layout.paragraphs[it].positions);
        let former = former_headings(first.start as u32..last.end as u32);
        let former = Changes::of(dossier, former.iter());
        let mut above = headings.clone();
        for row in table.skip(1) {
            let own = rules(layout, row);
            if own.len() != headings.len() {
                continue;
            }
            // Earlier releases recorded only the sight of the row above, which vouches for the headings.
            let are_apart = |rule: Op, other: Op| dossier.are_concurrent([rule, other]);
            let is_unseen =
                |it: usize| are_apart(own[it], headings[it]) && are_apart(own[it], above[it]);
            let missed_change = |it: usize| {
                let is_vouched = |op| had_seen(own[it], above[it]) && !had_seen(op, above[it]);
                all.apart_from(dossier, own[it]).any(|op| above == headings || !is_vouched(op))
            };
            let saw_other_headings = |it: usize, edit: Op, changes: &Changes| {
                let mut gone = changes.excluded.iter();
                gone.any(|&gone| had_seen(edit, gone) && !had_seen(headings[it], gone))
            };
            // Headings that were typed over whole leave no column in which to look for the old words.
            let is_for_former_headings = |it: usize, edit: Op| {
                former.was_reworded_behind(dossier, edit)
                    || saw_other_headings(it, edit, &former)
                    || headings.iter().all(|&rule| are_apart(rule, edit))
                        && all.was_reworded_behind(dossier, edit)
            };
            let is_shifted = |it| {
                is_unseen(it)
                    || missed_change(it)
                    || saw_other_headings(it, own[it], &all)
                    || is_for_former_headings(it, own[it])
            };
            // What a row held when its rules were last typed stands or falls with them.
            let is_filled_amiss = |RowEdit { op, column }: RowEdit| {
                column.and_then(|it| columns.get(it)).is_some_and(|heading| {
                    dossier.now().counts(op)
                        && !own.iter().all(|&rule| rule == op || had_seen(rule, op))
                        && (heading.was_reworded_behind(dossier, op)
                            || saw_other_headings(0, op, heading)
                            || is_for_former_headings(0, op))
                })
            };
            if (0..own.len()).any(is_shifted)
                || columns.iter().chain([&former]).any(Changes::are_several)
                    && edits_of(row).into_iter().any(is_filled_amiss)
            {
                found.push((row, Fault::Shifted));
            } else {
                above = own;
            }
        }
    }
    found
}

impl Changes {
    fn of<'a>(dossier: &Dossier, edits: impl Iterator<Item = &'a RowEdit>) -> Self {
        let (counted, excluded): (Vec<_>, _) =
            edits.map(|it| it.op).partition(|&it| dossier.now().counts(it));
        let [counted, excluded] = [counted, excluded].map(|ops| paths(dossier.graph(), ops));
        Self { counted, excluded: excluded.iter().map(|ops| ops[0]).collect() }
    }

    /// Whether someone could have seen the heading read otherwise than it does.
    fn are_several(&self) -> bool {
        !self.excluded.is_empty() || self.counted.iter().flatten().nth(1).is_some()
    }

    /// The first on each path that an edit had not seen, unless that had seen the edit.
    fn apart_from(&self, dossier: &Dossier, edit: Op) -> impl Iterator<Item = Op> {
        let first_unseen = move |ops: &Vec<Op>| {
            ops.get(ops.partition_point(|&op| dossier.had_seen(edit, op))).copied()
        };
        self.counted.iter().filter_map(first_unseen).filter(move |&op| !dossier.had_seen(op, edit))
    }

    /// Whether an edit was made in sight of some of these and apart from another. One that saw none may
    /// be of an earlier release, which recorded nothing.
    fn was_reworded_behind(&self, dossier: &Dossier, edit: Op) -> bool {
        self.counted.iter().any(|ops| dossier.had_seen(edit, ops[0]))
            && self.apart_from(dossier, edit).next().is_some()
    }
}

/// Some edits in order along each of the longest few paths through their logs. Branches would not do, since
/// a branch goes on into whichever fork arrived first.
fn paths(graph: &Graph, edits: Vec<Op>) -> Vec<Vec<Op>> {
    let mut branches = BTreeMap::<_, BTreeSet<Op>>::new();
    for op in edits {
        branches.entry(graph.position(op).0).or_default().insert(op);
    }
    let mut lasts = Vec::from_iter(branches.values().filter_map(|ops| ops.last().copied()));
    lasts.sort_by_cached_key(|&op| Reverse((graph.position(op).1, graph.id(op))));
    let mut ends = Vec::new();
    for last in lasts {
        if ends.len() < MOST_CELLS && !ends.iter().any(|&end| graph.reaches(end, last)) {
            ends.push(last);
        }
    }
    let path = |end| {
        let reached = branches
            .values()
            .flat_map(|ops| ops.iter().take_while(move |&&op| graph.reaches(end, op)));
        reached.copied().collect()
    };
    ends.into_iter().map(path).collect()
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

#[cfg(test)]
mod tests {
    use tideline_core::{Edit, Founding, Pack, Signer, graph::Cut};

    use super::*;

    #[test]
    fn the_changes_that_an_edit_missed_are_the_same_whichever_fork_arrived_first() {
        let [ann, bob] = [1, 2].map(|seed| Signer::from_seed([seed; 32]));
        let mut founding = Founding::sole(ann.key(), [7; 32]);
        founding.admins.push(bob.key());
        let start = Dossier::create(founding, &ann, 0).unwrap();
        let after = |earlier: &Dossier, signer, name: &str| {
            let mut later = earlier.clone();
            let mut author = later.author(signer, 0);
            author.edit(&Edit::NewDocument { name: name.into() }).unwrap();
            author.seal().unwrap().commit();
            later
        };
        let (first, apart) = (after(&start, &bob, "first"), after(&start, &ann, "apart"));
        let [second, fork] = ["second", "fork"].map(|name| after(&first, &bob, name));
        let missed = [[&second, &fork], [&fork, &second]].map(|order| {
            let mut replica = apart.clone();
            for graph in order.map(Dossier::graph) {
                for pack in graph.packs(&mut Cut::default(), &graph.whole()).unwrap() {
                    replica
                        .stage(&Pack::decode(&pack).unwrap().verify().unwrap())
                        .unwrap()
                        .commit();
                }
            }
            let op = |name| replica.now().document(name).unwrap().op;
            let edits = ["first", "second"].map(|name| RowEdit { op: op(name), column: None });
            Changes::of(&replica, edits.iter()).apart_from(&replica, op("apart")).count()
        });
        assert_eq!(missed, [1, 1]);
    }
}
