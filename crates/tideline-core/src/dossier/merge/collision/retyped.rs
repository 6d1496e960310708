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
        let (copy, deleted) = (Vec::from_iter(copy), trail.deleted_by(cut)?);
        let copy_in = |original: &[Char], copy: &[Char]| {
            let is_alike = original.len() == copy.len()
                && original
                    .iter()
                    .zip(copy)
                    .all(|it| dossier.letter(*it.0) == dossier.letter(*it.1));
            is_alike.then(|| Some(copy[original.iter().position(|&it| it == char)?])).flatten()
        };
        if deleted.len() > LONGEST_COPY {
            return None;
        }
        // A line or a cell may come back with the space after it, though it went with the one before.
        let found = copy_in(&deleted, &copy)
            .or_else(|| copy_in(trimmed(dossier, &deleted), trimmed(dossier, &copy)));
        // Each press of a key is a deletion of its own, and one undo types several again.
        found.or_else(|| {
            let around = deleted_around(dossier, char, copy.len());
            let index = |end: Option<&Char>| around.iter().position(|it| Some(it) == end);
            let (first, last) = (index(deleted.first())?, index(deleted.last())?);
            let mut starts = (last + 1).saturating_sub(copy.len())..=first;
            starts.find_map(|start| copy_in(around.get(start..start + copy.len())?, &copy))
        })
    })
}

/// Some characters without the space around them.
fn trimmed<'a>(dossier: &Dossier, chars: &'a [Char]) -> &'a [Char] {
    let is_letter = |&char: &Char| !dossier.is_blank(char);
    let ends = chars.iter().position(is_letter).zip(chars.iter().rposition(is_letter));
    ends.map_or(&[], |(first, last)| &chars[first..=last])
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
