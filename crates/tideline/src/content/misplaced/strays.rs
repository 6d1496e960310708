//! Text that has landed inside a footnote or a row which its author never saw.
//!
//! Two insertions at one place are ordered by their ids. So when one person ends a paragraph to begin a
//! footnote while another adds to that paragraph, the addition may come out at the end of the footnote.

use super::{Fault, Insert, Layout, Offer, Splice};

/// Each paragraph that ends in stray text, by its index.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let mut found = Vec::new();
    for (index, paragraph) in layout.paragraphs.iter().enumerate().filter(|it| it.1.is_row_or_note)
    {
        let Some(newline) = paragraph.positions.start.checked_sub(1) else { continue };
        let is_stray = |at: usize| are_rivals(layout, [newline, at]);
        if paragraph.positions.clone().next_back().is_some_and(is_stray) {
            // What was typed in the paragraph hangs from its newline, and so comes before the rest.
            let positions = Vec::from_iter(paragraph.positions.clone());
            let own = positions.partition_point(|&at| !is_stray(at)).min(positions.len() - 1);
            found.push((index, Fault::Stray { from: positions[own] }));
        }
    }
    found
}

/// The text can go back to where it was typed. To keep it, it is typed again where it is.
pub(super) fn offer(layout: &Layout, mut paragraph: usize, from: usize) -> Offer {
    let stray = from..layout.paragraphs[paragraph].positions.end;
    let newline_of = |index: usize| layout.paragraphs[index].positions.start.saturating_sub(1);
    while layout.adjoins_previous(paragraph)
        && are_rivals(layout, [newline_of(paragraph - 1), from])
    {
        paragraph -= 1;
    }
    let (home, copy) = (newline_of(paragraph), || Insert::Copy(stray.clone()));
    let moving = vec![Splice::inserting(home, copy()), Splice::deleting(stray.clone())];
    let keeping = vec![Splice { deleted: stray.clone(), inserted: copy() }];
    Offer { positions: home..stray.end, wordings: vec![moving], keeping }
}

/// Whether the characters at two positions are [rivals](tideline_core::Dossier::are_rivals).
fn are_rivals(layout: &Layout, positions: [usize; 2]) -> bool {
    let char_at = |at: usize| layout.dossier.char_at(layout.document.root, at as u32);
    let [Some(one), Some(other)] = positions.map(char_at) else { return false };
    layout.dossier.are_rivals([one, other])
}
