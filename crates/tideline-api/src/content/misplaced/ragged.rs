//! Rows with more or fewer cells than their table has headings, as when one person adds a row while
//! another adds or deletes a column. Nothing says which cell is the odd one, so the user is asked.

use std::iter;

use super::{Fault, Insert, Layout, Offer, Splice};

/// Each wording repeats the row, so a longer one is offered none. It can be kept, or edited by hand.
const REWORDED_CHARS: usize = 16_000;

/// Each ragged row, by the index of its paragraph.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let (rows, mut first_row, mut found) = (&layout.paragraphs, 0, Vec::new());
    for (index, row) in rows.iter().enumerate() {
        if !continues_table(layout, index) {
            first_row = index;
        } else if row.cells != rows[first_row].cells {
            found.push((index, Fault::Ragged { first_row }));
        }
    }
    found
}

/// A short row is offered with its empty cells at each place, and a long one without each of its cells.
pub(super) fn offer(layout: &Layout, row: usize, first_row: usize) -> Offer {
    let positions = layout.paragraphs[row].positions.clone();
    let cells = |index: usize| layout.paragraphs[index].cells.unwrap_or(0);
    let (has, needs) = (cells(row), cells(first_row));
    let tabs = positions.clone().filter(|&at| layout.text[at] == '\t');
    let starts = Vec::from_iter(iter::once(positions.start).chain(tabs.map(|at| at + 1)));
    let fill = |index: usize, width: usize| {
        Splice::inserting(
            layout.paragraphs[index].positions.end,
            Insert::Tabs(width - cells(index)),
        )
    };
    let offered = if positions.len() <= REWORDED_CHARS { usize::MAX } else { 0 };
    if has < needs {
        let gap_at = |&at: &usize| vec![Splice::inserting(at, Insert::Tabs(needs - has))];
        let wordings =
            starts.iter().map(gap_at).chain([vec![fill(row, needs)]]).take(offered).collect();
        return Offer { positions, wordings, keeping: vec![fill(row, needs)] };
    }
    let without = |first: usize| match starts.get(first + has - needs) {
        Some(&next) => vec![Splice::deleting(starts[first]..next)],
        None => vec![Splice::deleting(starts[first] - 1..positions.end)],
    };
    let wordings = (0..=needs).map(without).take(offered).collect();
    let below =
        (first_row + 1..layout.paragraphs.len()).take_while(|&it| continues_table(layout, it));
    let narrower = iter::once(first_row).chain(below).filter(|&it| cells(it) < has);
    Offer { positions, wordings, keeping: narrower.map(|it| fill(it, has)).collect() }
}

fn continues_table(layout: &Layout, index: usize) -> bool {
    let is_row = |index: usize| layout.paragraphs[index].cells.is_some();
    layout.adjoins_previous(index) && is_row(index) && is_row(index - 1)
}
