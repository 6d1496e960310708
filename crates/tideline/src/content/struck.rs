//! Which letters of a collision's texts are struck out, which a plain text cannot show.

use std::ops::Range;

use tideline_core::Char;

/// The start and end of each stretch of struck characters, by their places among some.
pub(super) fn stretches(
    chars: impl IntoIterator<Item = Char>,
    striking: Option<impl Fn(Char) -> bool>,
) -> Vec<[u32; 2]> {
    let Some(is_struck) = striking else { return Vec::new() };
    let places = Vec::from_iter((0..).zip(chars).filter(|it| is_struck(it.1)).map(|it| it.0));
    let runs = places.chunk_by(|one, next| one + 1 == *next);
    runs.map(|run| [run[0], run[0] + run.len() as u32]).collect()
}

/// Narrows the replacement of some bytes of a text, where they are only partly struck, to the parts
/// that it changes. The others would lose or gain their striking if they were typed again.
pub(super) fn narrowed<'a>(
    text: &str,
    struck: &[[u32; 2]],
    (mut old, mut new): (Range<usize>, &'a str),
) -> (Range<usize>, &'a str) {
    let is_edge = |place: &u32| struck.as_flattened().binary_search(place).is_ok();
    let letters =
        (0..).zip(text.char_indices()).take(struck.last().map_or(0, |it| it[1] as usize + 1));
    let edges = Vec::from_iter(letters.filter(|it| is_edge(&it.0)).map(|(_, (byte, _))| byte));
    for &edge in &edges {
        if old.contains(&edge)
            && let Some(rest) = new.strip_prefix(&text[old.start..edge])
        {
            (old.start, new) = (edge, rest);
        }
    }
    for &edge in edges.iter().rev() {
        if old.start < edge
            && edge < old.end
            && let Some(rest) = new.strip_suffix(&text[edge..old.end])
        {
            (old.end, new) = (edge, rest);
        }
    }
    (old, new)
}
