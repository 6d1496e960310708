//! The text on either side of a place, by which a reader can tell where it is.

use std::ops::Range;

use tideline_core::{Char, Dossier};

const CONTEXT_CHARS: u32 = 40;

/// A little of the text before some positions, and a little of the text after them.
pub(super) fn surroundings(dossier: &Dossier, root: Char, place: &Range<u32>) -> (String, String) {
    let before = place.start.saturating_sub(CONTEXT_CHARS)..place.start;
    (text_at(dossier, root, before), text_at(dossier, root, place.end..place.end + CONTEXT_CHARS))
}

/// As much of the text at some positions as there is.
pub(super) fn text_at(dossier: &Dossier, root: Char, positions: Range<u32>) -> String {
    dossier.spell(&Vec::from_iter(positions.map_while(|position| dossier.char_at(root, position))))
}
