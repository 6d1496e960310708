//! Which letters of a collision's texts are struck out, which a plain text cannot show.

use std::ops::Range;

use tideline_core::{Change, Char, Dossier};

use super::diff;

/// The start and end of each stretch of struck characters, by their places among some.
pub(super) fn stretches<T>(
    chars: impl IntoIterator<Item = T>,
    striking: Option<impl Fn(T) -> bool>,
) -> Vec<[u32; 2]> {
    let Some(is_struck) = striking else { return Vec::new() };
    let places =
        Vec::from_iter((0..).zip(chars).filter_map(|(at, it)| is_struck(it).then_some(at)));
    let runs = places.chunk_by(|one, next| one + 1 == *next);
    runs.map(|run| [run[0], run[0] + run.len() as u32]).collect()
}

/// Text that is quoted from a document. Without its striking, cancelled words would read as live.
#[derive(Clone, Default)]
pub(super) struct Quoted {
    pub text: String,
    /// Whether each character is struck out.
    is_struck: Vec<bool>,
}

impl Quoted {
    /// What shows at some positions. `striking` is that of the document.
    pub fn at(
        dossier: &Dossier,
        root: Char,
        positions: Range<u32>,
        striking: Option<impl Fn(Char) -> bool>,
    ) -> Self {
        let text = dossier.text_at(root, positions.clone());
        let is_struck =
            |at| striking.as_ref().is_some_and(|it| dossier.char_at(root, at).is_some_and(it));
        Self { is_struck: positions.take(text.chars().count()).map(is_struck).collect(), text }
    }

    /// Text that no document has.
    pub fn plain(text: String) -> Self {
        Self { is_struck: vec![false; text.chars().count()], text }
    }

    /// A text that is made from some others, and is struck wherever it keeps the struck words of any.
    pub fn made_from(text: String, sources: &[Self]) -> Self {
        let mut made = Self::plain(text);
        for source in sources.iter().filter(|it| it.is_struck.contains(&true)) {
            let mut kept = source.is_struck.clone();
            for Change { at, delete, insert } in
                diff::changes_between(&source.text, &made.text).into_iter().rev()
            {
                kept.splice(at as usize..(at + delete) as usize, insert.chars().map(|_| false));
            }
            made.is_struck.iter_mut().zip(kept).for_each(|(is, was)| *is |= was);
        }
        made
    }

    pub fn and(mut self, more: Self) -> Self {
        self.text += &more.text;
        self.is_struck.extend(more.is_struck);
        self
    }

    /// The start and end of each stretch that is struck out.
    pub fn struck(&self) -> Vec<[u32; 2]> {
        stretches(&self.is_struck, Some(|&is: &bool| is))
    }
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
