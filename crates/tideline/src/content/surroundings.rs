//! The text on either side of a place, by which a reader can tell where it is.

use std::ops::Range;

use tideline_core::{Char, Dossier};

const CONTEXT_CHARS: u32 = 40;

/// A little of the text before some positions, and a little of the text after them.
pub(super) fn surroundings(dossier: &Dossier, root: Char, place: &Range<u32>) -> (String, String) {
    let before = place.start.saturating_sub(CONTEXT_CHARS)..place.start;
    (dossier.text_at(root, before), dossier.text_at(root, place.end..place.end + CONTEXT_CHARS))
}
