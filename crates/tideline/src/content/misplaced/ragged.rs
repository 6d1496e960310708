//! Rows with more or fewer cells than their table has headings, as when one person adds a row while
//! another adds or deletes a column. Nothing says which cell is the odd one, so the user is asked.

use std::{iter, ops::Range};

use super::{Fault, Insert, Layout, Offer, Splice, shifted::with_new_rules};

/// Each wording repeats the row, so a longer one is offered none. It can be kept, or edited by hand.
const REWORDED_CHARS: usize = 16_000;

/// Each ragged row, by the index of its paragraph.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let cells = |index: usize| layout.paragraphs[index].cells;
    let mut found = Vec::new();
    for table in layout.tables() {
        let ragged = table.clone().filter(|&row| cells(row) != cells(table.start));
        found.extend(ragged.map(|row| (row, Fault::Ragged { table: table.clone() })));
    }
    found
}

/// A short row is offered with its empty cells at each place, and a long one without each of its cells.
pub(super) fn offer(layout: &Layout, row: usize, table: Range<usize>) -> Offer {
    let positions = layout.paragraphs[row].positions.clone();
    let cells = |index: usize| layout.paragraphs[index].cells.unwrap_or(0);
    let (has, needs) = (cells(row), cells(table.start));
    let starts =
        Vec::from_iter(iter::once(positions.start).chain(layout.tabs(row).map(|at| at + 1)));
    let fill = |index: usize, width: usize| {
        Splice::inserting(
            layout.paragraphs[index].positions.end,
            Insert::Tabs(width - cells(index)),
        )
    };
    let offered = if positions.len() <= REWORDED_CHARS { usize::MAX } else { 0 };
    let settled = |splices| with_new_rules(layout, row, splices);
    if has < needs {
        let gap_at = |&at: &usize| vec![Splice::inserting(at, Insert::Tabs(needs - has))];
        let gaps = starts.iter().map(gap_at).chain([vec![fill(row, needs)]]);
        let wordings = gaps.take(offered).map(settled).collect();
        return Offer { positions, wordings, keeping: settled(vec![fill(row, needs)]) };
    }
    let without = |first: usize| match starts.get(first + has - needs) {
        Some(&next) => vec![Splice::deleting(starts[first]..next)],
        None => vec![Splice::deleting(starts[first] - 1..positions.end)],
    };
    let wordings = (0..=needs).map(without).take(offered).map(settled).collect();
    let narrower = table.filter(|&it| cells(it) < has);
    Offer { positions, wordings, keeping: settled(narrower.map(|it| fill(it, has)).collect()) }
}
