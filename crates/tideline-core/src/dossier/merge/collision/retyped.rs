//! Following deleted text to the copy that an undo, or a restored version, has typed in its very place.
//!
//! Less than a sentence gets no note of a move, so such a copy is known by its place and its letters.

use super::trail::Trail;
use crate::{Char, Dossier};

/// A longer copy is followed only by its note.
const LONGEST_COPY: usize = 1024;

/// The ends of a range, with each that is deleted replaced by its copy; unless one has none.
pub(super) fn retyped_ends(
    dossier: &Dossier,
    trail: &mut Trail,
    ends: [Char; 2],
) -> Option<[Char; 2]> {
    let text = &dossier.text;
    let [first, last] = ends
        .map(|it| if text.shown().contains(it) { Some(it) } else { copy_of(dossier, trail, it) });
    Some([first?, last?]).filter(|&[first, last]| text.address(first) <= text.address(last))
}

fn copy_of(dossier: &Dossier, trail: &mut Trail, char: Char) -> Option<Char> {
    let (graph, root, at) = (&dossier.graph, dossier.root_of(char), dossier.position_of(char));
    let cut = *trail.deletions_of(char)?.first()?;
    let neighbours = [at.checked_sub(1), Some(at)].into_iter().flatten();
    neighbours.filter_map(|it| dossier.char_at(root, it)).find_map(|neighbour| {
        let (typing, copy) = graph.origin(neighbour);
        if copy.len() > LONGEST_COPY || !dossier.had_seen(typing, cut) {
            return None;
        }
        trail.spend(copy.len())?;
        let letters = Vec::from_iter(graph.chars(copy.clone()));
        let offset_in = |original: &[Char]| {
            let is_alike =
                original.iter().map(|&it| dossier.letter(it)).eq(letters.iter().copied());
            is_alike.then(|| original.iter().position(|&it| it == char)).flatten()
        };
        let deleted = trail.deleted_by(cut)?;
        // Each press of a key is a deletion of its own.
        let offset = match deleted.len() {
            1 => deleted_around(dossier, char, copy.len()).windows(copy.len()).find_map(offset_in),
            _ => offset_in(&deleted),
        };
        Some(copy.start + offset? as u32)
    })
}

/// The deleted characters next to one, as far as `reach` on either side of it.
fn deleted_around(dossier: &Dossier, char: Char, reach: usize) -> Vec<Char> {
    let (text, root) = (&dossier.text, dossier.root_of(char));
    let deleted = |chars: &mut dyn Iterator<Item = Char>| {
        let hidden = chars.take_while(|&it| it != root && !text.shown().contains(it));
        let counted = hidden.take(2 * LONGEST_COPY).filter(|&it| dossier.counts_char(it));
        Vec::from_iter(counted.take(reach))
    };
    let earlier = |&it: &Char| (it != root).then(|| text.previous(it));
    let mut found = deleted(&mut std::iter::successors(Some(char), earlier));
    found.reverse();
    found.extend(deleted(&mut text.following(char).flatten()));
    found
}
