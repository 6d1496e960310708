//! Quoting a part of a document without changing what it says: words and figures stay whole, and what
//! is struck through stays so.

use std::ops::Range;

use tideline_core::{Attribute, Char, View};

use super::redline::word_ends;

/// How far beyond a cut the text is read, to see whether a word or figure goes on there.
const LOOKAHEAD_CHARS: usize = 40;

/// The positions of a document that are struck through, in order.
#[derive(minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub(crate) struct Striking(Vec<Range<usize>>);

impl Striking {
    pub fn of(view: &View, root: Char) -> Self {
        let spans = view.spans(root);
        let struck = spans.iter().filter(|it| it.0 == Attribute::STRIKE && !it.2.is_empty());
        Self(
            struck
                .map(|(_, slots, _)| slots.start.saturating_sub(1) as usize..slots.end as usize - 1)
                .collect(),
        )
    }

    /// Where each struck part of an excerpt starts and ends, counted from the excerpt's start.
    pub fn within(&self, Range { start, end }: Range<usize>) -> Vec<[usize; 2]> {
        let later = &self.0[self.0.partition_point(|it| it.end <= start)..];
        let struck = later.iter().take_while(|it| it.start < end);
        struck.map(|it| [it.start.max(start) - start, it.end.min(end) - start]).collect()
    }
}

/// The whole words among so many characters before `at`.
pub(super) fn words_before(text: &[char], at: usize, chars: usize) -> Range<usize> {
    if at <= chars {
        return 0..at;
    }
    let from = (at - chars).saturating_sub(LOOKAHEAD_CHARS);
    let mut ends = word_ends(&text[from..at]).into_iter().map(|end| from + end);
    ends.find(|&end| end >= at - chars).unwrap_or(at)..at
}

/// The whole words among so many characters after `at`.
pub(super) fn words_after(text: &[char], at: usize, chars: usize) -> Range<usize> {
    let ends = word_ends(&text[at..text.len().min(at + chars + LOOKAHEAD_CHARS)]);
    at..at + ends.into_iter().rfind(|&end| end <= chars).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_length_of_context_cuts_a_figure() {
        for figure in ["£40,000", "1 250 000", "-3.75%", "unlawful"] {
            let text = Vec::from_iter(format!("It is {figure} in all.").chars());
            for chars in 0..=text.len() {
                for part in [words_after(&text, 0, chars), words_before(&text, text.len(), chars)] {
                    let is_inside = |at: usize| at > 6 && at < 6 + figure.chars().count();
                    assert!(!is_inside(part.start) && !is_inside(part.end), "{figure}: {part:?}");
                    assert!(chars < text.len() || part.len() == chars);
                }
            }
        }
    }
}
