//! Text that has landed inside a footnote or a row which its author never saw.
//!
//! Two insertions at one place are ordered by their ids. So when one person ends a paragraph to begin a
//! footnote while another adds to that paragraph, the addition may come out at the end of the footnote.

use tideline_core::{
    Anchor, Char,
    graph::{Effect, Graph},
};

use super::{Fault, Insert, Layout, Offer, Splice};

/// How many steps up the tree of characters a document's paragraphs may take together: so many, and so
/// many more for each character. An honest paragraph takes about one for each character typed in it.
const STEPS: usize = 100_000;
const STEPS_PER_CHAR: usize = 16;

/// Each paragraph that ends in stray text, by its index.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let mut steps = STEPS + STEPS_PER_CHAR * layout.text.len();
    let mut found = Vec::new();
    for (index, paragraph) in layout.paragraphs.iter().enumerate().filter(|it| it.1.is_row_or_note)
    {
        let Some(newline) = paragraph.positions.start.checked_sub(1) else { continue };
        let mut is_stray = |at: usize| are_rivals(layout, [newline, at], &mut steps);
        if paragraph.positions.clone().next_back().is_some_and(&mut is_stray) {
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
    let mut steps = STEPS;
    while layout.adjoins_previous(paragraph)
        && are_rivals(layout, [newline_of(paragraph - 1), from], &mut steps)
    {
        paragraph -= 1;
    }
    let (home, copy) = (newline_of(paragraph), || Insert::Copy(stray.clone()));
    let moving = vec![Splice::inserting(home, copy()), Splice::deleting(stray.clone())];
    let keeping = vec![Splice { deleted: stray.clone(), inserted: copy() }];
    Offer { positions: home..stray.end, wordings: vec![moving], keeping }
}

/// Whether the characters at two positions hang from two insertions on the same side of one character.
/// Nobody inserts there after seeing another who has, so those two were made unseen by each other.
fn are_rivals(layout: &Layout, positions: [usize; 2], steps: &mut usize) -> bool {
    let char_at = |at: usize| layout.dossier.char_at(layout.document.root, at as u32);
    let [Some(one), Some(other)] = positions.map(char_at) else { return false };
    let (mut chars, mut sides) = ([one, other], [None, None]);
    while chars[0] != chars[1] && *steps > 0 {
        *steps -= 1;
        // A character always arrives after the one that it hangs from.
        let later = usize::from(chars[1] > chars[0]);
        let Some(anchor) = climb(layout.dossier.graph(), chars[later], chars[1 - later]) else {
            break;
        };
        (chars[later], sides[later]) = (anchor.char, Some(anchor.side));
    }
    chars[0] == chars[1] && sides[0].is_some() && sides[0] == sides[1]
}

/// Where the insertion that holds `char` hangs, or `earlier` if that is in the same insertion.
fn climb(graph: &Graph, char: Char, earlier: Char) -> Option<Anchor> {
    match graph.piece(graph.origin(char).0).effect() {
        Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars } => {
            Some(if chars.contains(&earlier) { Anchor::after(earlier) } else { anchor })
        }
        _ => None,
    }
}
