//! Where some words are in one text.

use std::{cell::LazyCell, collections::BTreeSet, ops::Range};

use memchr::{memchr_iter, memmem};

use super::{
    furniture::{BLANK, is_gap},
    prepared::{Prepared, Source},
    query::Query,
};

/// A longer phrase is looked for only as it is spaced.
const LOOSE_BYTES: usize = 500;

/// A stretch of the folded text.
type Span = Range<usize>;

/// Where the terms stand in a row, and where else the text has them all.
#[derive(Default)]
pub(super) struct Matches {
    pub together: Vec<Span>,
    /// The rarest term in each part that has every one. If none has, and the terms are nowhere together,
    /// wherever the text has that term.
    pub apart: Vec<Span>,
}

impl Matches {
    /// All of them in the order of the text, each with whether the terms are apart there.
    pub fn in_order(self) -> Vec<(Span, bool)> {
        let together = self.together.into_iter().map(|it| (it, false));
        let mut all = Vec::from_iter(together.chain(self.apart.into_iter().map(|it| (it, true))));
        all.sort_by_key(|it| it.0.start);
        all
    }
}

/// A single term is sought only until it has been found `most` times.
pub(super) fn matches(text: &Prepared, Query(terms): &Query, most: usize) -> Matches {
    let bare = LazyCell::new(|| text.bare_readings());
    let find = |wanted: &str, most| find(text, &bare, wanted, most);
    if let [term] = &terms[..] {
        return Matches { together: find(term, most), apart: Vec::new() };
    }
    let found = terms.iter().map(|it| Some(find(it, usize::MAX)).filter(|it| !it.is_empty()));
    let Some(mut found) = found.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) else {
        return Matches::default();
    };
    found.sort_by_key(Vec::len);
    let together = find(&terms.join(" "), usize::MAX);
    let parts_of = |spans: &Vec<Span>| {
        BTreeSet::from_iter(
            spans.iter().flat_map(|it| text.part_at(it.start)..=text.part_at(it.end - 1)),
        )
    };
    let parts = Vec::from_iter(found[1..].iter().map(parts_of));
    let is_listed = |span: &Span| {
        let next = together.partition_point(|it| it.end <= span.start);
        together.get(next).is_some_and(|it| it.start < span.end)
    };
    let has_all = |span: &Span| parts.iter().all(|it| it.contains(&text.part_at(span.start)));
    let apart = Vec::from_iter(found[0].iter().filter(|it| has_all(it) && !is_listed(it)).cloned());
    let is_dispersed = together.is_empty() && apart.is_empty();
    Matches { together, apart: if is_dispersed { found.swap_remove(0) } else { apart } }
}

/// The words may run past furniture, and those of an exhibit may be hyphenated at a line's end.
fn find(text: &Prepared, bare: &[Vec<u8>], wanted: &str, most: usize) -> Vec<Span> {
    let (folded, is_short) = (text.folded.as_bytes(), wanted.len() <= LOOSE_BYTES);
    let may_be_hyphenated = is_short && text.source != Source::Typed;
    let mut all = Vec::new();
    if !may_be_hyphenated {
        all.extend(memmem::find_iter(folded, wanted).take(most).map(|at| at..at + wanted.len()));
    }
    let readings =
        may_be_hyphenated.then_some(folded).into_iter().chain(bare.iter().map(|it| &**it));
    for reading in readings.filter(|_| is_short) {
        let spell = |at| spelt(reading, at, wanted.as_bytes(), may_be_hyphenated);
        all.extend(scan(reading, wanted.as_bytes(), spell).take(most));
    }
    if text.source == Source::Pages && is_short {
        let letters = wanted.replace(' ', "");
        all.extend(
            scan(folded, letters.as_bytes(), |at| loosely_spelt(text.folded, at, &letters))
                .take(most),
        );
    }
    // Of those that overlap, the first is kept.
    all.sort_by_key(|it| it.start);
    all.dedup_by(|next, kept| next.start < kept.end);
    all.truncate(most);
    all
}

/// The matches that `end_of` finds at the places where `wanted` could begin.
fn scan<'a>(
    text: &'a [u8],
    wanted: &'a [u8],
    end_of: impl Fn(usize) -> Option<usize> + 'a,
) -> impl Iterator<Item = Span> + 'a {
    let mut free = 0;
    memchr_iter(wanted[0], text).filter_map(move |at| {
        let next = text.get(at + 1).copied().unwrap_or_default();
        let may_go_on = wanted.get(1).is_none_or(|&it| it == next) || is_gap(next) || next == b'-';
        free = (may_go_on && at >= free).then(|| end_of(at))??;
        Some(at..free)
    })
}

/// Where `wanted` ends if it begins `at` a place, with any gap for each space.
fn spelt(text: &[u8], mut at: usize, wanted: &[u8], may_be_hyphenated: bool) -> Option<usize> {
    let past =
        |at: usize, is: fn(u8) -> bool| at + text[at..].iter().take_while(|&&it| is(it)).count();
    for (nth, &byte) in wanted.iter().enumerate() {
        if byte == b' ' {
            at = Some(past(at, is_gap)).filter(|&end| end > at)?;
            continue;
        }
        if nth > 0 && *text.get(at)? != byte {
            let after_hyphen = at + usize::from(text[at] == b'-');
            let is_broken = may_be_hyphenated
                && text[after_hyphen - 1] == b'-'
                && is_gap(*text.get(after_hyphen)?);
            at = if is_broken { past(after_hyphen, is_gap) } else { past(at, |it| it == BLANK) };
        }
        at = (*text.get(at)? == byte).then_some(at + 1)?;
    }
    Some(at)
}

/// The same whatever spaces the `letters` have, since a PDF has none and its reader guesses them from the gaps.
/// In scripts that part their words, only whole words are found so.
fn loosely_spelt(text: &str, start: usize, letters: &str) -> Option<usize> {
    let is_edge =
        |at: usize| !(text[..at].ends_with(is_parted) && text[at..].starts_with(is_parted));
    let mut rest = &text[start..];
    for letter in letters.chars() {
        rest = rest.strip_prefix(' ').unwrap_or(rest).strip_prefix(letter)?;
    }
    Some(text.len() - rest.len()).filter(|&end| is_edge(start) && is_edge(end))
}

/// A figure, or a letter of a script that puts spaces between its words and breaks lines only there.
fn is_parted(char: char) -> bool {
    let is_unspaced = matches!(
        char,
        '\u{e00}'..='\u{eff}' | '\u{1100}'..='\u{11ff}' | '\u{1780}'..='\u{17ff}' | '\u{2e80}'..='\u{9fff}' | '\u{20000}'..
    );
    char.is_alphanumeric() && !is_unspaced
}

#[cfg(test)]
mod tests;
