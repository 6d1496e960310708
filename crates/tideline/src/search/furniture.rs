//! What stands among a text's words and is no part of its sentences: the numbers of lines and pages, running
//! heads and feet, footnotes, and the marks of a quoted mail. A phrase may run past those.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// It takes the place of each byte of furniture, and is in no UTF-8.
pub(super) const BLANK: u8 = 0xff;

/// How many rows at each end of a page may be its head or foot.
const EDGE_ROWS: usize = 4;
/// Every line is numbered, or every fifth.
const STEPS: [u32; 2] = [1, 5];
const NOTE_SIGNS: [char; 3] = ['*', '†', '‡'];

/// A line as it is printed.
pub(super) struct Row {
    /// Where it is in the folded text.
    pub bytes: Range<usize>,
    /// The page or paragraph that it is in.
    pub part: usize,
}

/// A number in a margin, and where it is in its row.
type Number = (u32, Range<usize>);

/// A folded text, and a copy of it in which furniture is being blanked.
pub(super) struct Page<'a> {
    folded: &'a str,
    rows: &'a [Row],
    pub bare: Vec<u8>,
}

impl<'a> Page<'a> {
    /// Blanks all but footnotes.
    pub fn new(folded: &'a str, rows: &'a [Row], is_paged: bool) -> Self {
        let mut page = Self { folded, rows, bare: folded.into() };
        let times = Vec::from_iter((0..rows.len()).map(|nth| time_in(page.row(nth))));
        let is_timed = |nth: usize| times.get(nth).is_some_and(Option::is_some);
        for (nth, time) in times.iter().enumerate() {
            let is_one_of_many = is_timed(nth.wrapping_sub(1)) || is_timed(nth + 1);
            time.iter().filter(|_| is_one_of_many).for_each(|it| page.blank(nth, it.clone()));
        }
        page.blank_counting(number_at_start);
        page.blank_counting(number_at_end);
        let is_numbered = |nth| nth < rows.len() && page.bare_row(nth).contains(&BLANK);
        let mut whole = if is_paged { page.heads_and_feet() } else { Vec::new() };
        whole.extend((0..rows.len()).filter(|&nth| {
            is_page_number(page.bare_row(nth))
                && (page.row(nth).contains("page")
                    || is_numbered(nth.wrapping_sub(1))
                    || is_numbered(nth + 1))
        }));
        whole.into_iter().for_each(|nth| page.blank(nth, 0..rows[nth].bytes.len()));
        for nth in 0..rows.len() {
            let row = page.row(nth);
            if row.starts_with('>') {
                page.blank(nth, 0..row.len() - row.trim_start_matches(['>', ' ']).len());
            }
        }
        page
    }

    /// Blanks each page's footnotes too, and their signs. Those are the rows from the first of a run of marks,
    /// each of which follows a word higher on the page.
    pub fn blank_footnotes(&mut self) {
        let all = Vec::from_iter(0..self.rows.len());
        for page in all.chunk_by(|&one, &next| self.rows[one].part == self.rows[next].part) {
            let (mut signs, mut said) = (Vec::new(), BTreeSet::new());
            let (mut start, mut marks) = (usize::MAX, Vec::<&str>::new());
            for &nth in page {
                // Notes of one line each count on, and so may have been blanked as the numbers of lines.
                let row = self.row(nth);
                if let Some(mark) = note_mark(row).filter(|it| said.contains(it)) {
                    let numbers =
                        marks.last().and_then(|it| it.parse::<u32>().ok()).zip(mark.parse().ok());
                    if marks.is_empty()
                        || numbers.is_some_and(|(last, next): (_, u32)| next != last + 1)
                    {
                        (start, marks) = (nth, Vec::new());
                    }
                    marks.push(mark);
                }
                for sign in note_signs(row).filter(|it| self.bare_row(nth)[it.start] != BLANK) {
                    said.insert(&row[sign.clone()]);
                    signs.push((nth, sign));
                }
            }
            for (nth, sign) in signs {
                if marks.contains(&&self.row(nth)[sign.clone()]) {
                    self.blank(nth, sign);
                }
            }
            for &nth in page.iter().filter(|&&nth| nth >= start) {
                self.blank(nth, 0..self.rows[nth].bytes.len());
            }
        }
    }

    fn row(&self, nth: usize) -> &'a str {
        &self.folded[self.rows[nth].bytes.clone()]
    }

    fn bare_row(&self, nth: usize) -> &[u8] {
        &self.bare[self.rows[nth].bytes.clone()]
    }

    fn blank(&mut self, nth: usize, within: Range<usize>) {
        self.bare[self.rows[nth].bytes.clone()][within].fill(BLANK);
    }

    /// Blanks the numbers in one margin that count on with a neighbour's. A figure that merely begins a line stays.
    fn blank_counting(&mut self, margin: fn(&[u8]) -> Option<Number>) {
        let numbers = Vec::from_iter((0..self.rows.len()).map(|nth| margin(self.bare_row(nth))));
        let at = |nth: usize| numbers.get(nth).and_then(|it| Some(it.as_ref()?.0));
        for (nth, found) in numbers.iter().enumerate() {
            let Some((number, place)) = found else { continue };
            let follows = |step: u32| {
                number % step == 0
                    && (at(nth + step as usize) == Some(number + step)
                        || at(nth.wrapping_sub(step as usize)).map(|it| it + step) == Some(*number))
            };
            if STEPS.into_iter().any(follows) {
                self.blank(nth, place.clone());
            }
        }
    }

    /// The rows at the ends of pages that are a page's number, or that recur there but for their figures.
    fn heads_and_feet(&self) -> Vec<usize> {
        let has_words = |&nth: &usize| self.bare_row(nth).iter().any(|&it| !is_gap(it));
        let worded = Vec::from_iter((0..self.rows.len()).filter(has_words));
        let (mut alike, mut found) = (BTreeMap::<Vec<u8>, Vec<usize>>::new(), Vec::new());
        for page in worded.chunk_by(|&one, &next| self.rows[one].part == self.rows[next].part) {
            let edges = page
                .iter()
                .enumerate()
                .filter(|it| it.0 < EDGE_ROWS || it.0 + EDGE_ROWS >= page.len());
            for (_, &nth) in edges {
                let row = self.bare_row(nth).iter();
                let mut shape =
                    Vec::from_iter(row.map(|&it| if it.is_ascii_digit() { b'0' } else { it }));
                shape.dedup_by(|next, one| [*one, *next] == *b"00");
                alike.entry(shape).or_default().push(nth);
                found.extend(is_page_number(self.bare_row(nth)).then_some(nth));
            }
        }
        let recurs = |rows: &Vec<usize>| {
            rows.iter().any(|&it| self.rows[it].part != self.rows[rows[0]].part)
        };
        found.extend(alike.into_values().filter(recurs).flatten());
        found
    }
}

pub(super) fn is_gap(byte: u8) -> bool {
    byte == b' ' || byte == BLANK
}

/// The figure with which some bytes begin, if it has at most so many digits, and the rest.
fn figure(bytes: &[u8], most: usize) -> Option<(u32, &[u8])> {
    let (digits, rest) =
        bytes.split_at(bytes.iter().take(most + 1).take_while(|it| it.is_ascii_digit()).count());
    let value = || digits.iter().fold(0, |sum, it| 10 * sum + u32::from(it - b'0'));
    (1..=most).contains(&digits.len()).then(|| (value(), rest))
}

/// A line's number, alone or after its page's.
fn number_at_start(row: &[u8]) -> Option<Number> {
    let alone = |bytes: &[u8]| {
        let (number, rest) = figure(bytes, 5)?;
        let rest = if matches!(rest, [b'.' | b':' | b')', ..]) { &rest[1..] } else { rest };
        matches!(rest, [] | [b' ', ..]).then_some((number, 0..row.len() - rest.len()))
    };
    match figure(row, 4) {
        Some((_, [b':' | b'.', rest @ ..])) => alone(rest).or_else(|| alone(row)),
        _ => alone(row),
    }
}

fn number_at_end(row: &[u8]) -> Option<Number> {
    let start = row.iter().rposition(|it| !it.is_ascii_digit()).filter(|&it| row[it] == b' ')? + 1;
    Some((figure(&row[start..], 5)?.0, start..row.len()))
}

/// The time at which a line was spoken, at its start or its end.
fn time_in(row: &str) -> Option<Range<usize>> {
    let is_half = |word: &str| matches!(word, "am" | "pm");
    let is_time = |word: &str| {
        let digits = word.strip_suffix("am").or(word.strip_suffix("pm")).unwrap_or(word);
        let shape = digits.bytes().map(|it| if it.is_ascii_digit() { b'0' } else { it });
        digits.len() <= 8
            && ["0:00", "00:00", "0:00:00", "00:00:00"]
                .iter()
                .any(|it| shape.clone().eq(it.bytes()))
    };
    let mut words = row.split(' ');
    if let Some(first) = words.next().filter(|it| is_time(it)) {
        return Some(
            0..first.len() + words.next().filter(|it| is_half(it)).map_or(0, |it| it.len() + 1),
        );
    }
    let (before, last) = row.rsplit_once(' ')?;
    let (before, last) = if is_half(last) { before.rsplit_once(' ')? } else { (before, last) };
    is_time(last).then_some(before.len() + 1..row.len())
}

/// Whether a row is such as "- 3 -", "Page 3" or "3 of 12".
fn is_page_number(row: &[u8]) -> bool {
    const LONGEST_BYTES: usize = 120;
    if row.len() > LONGEST_BYTES || !row.iter().any(u8::is_ascii_digit) {
        return false;
    }
    let (row, is_sign) = (String::from_utf8_lossy(row), |it: char| !it.is_alphanumeric());
    let row = row.trim_matches(is_sign);
    let row = ["page", "pg", "p"].iter().find_map(|it| row.strip_prefix(it)).unwrap_or(row);
    let Some((_, rest)) = figure(row.trim_start_matches(is_sign).as_bytes(), 5) else {
        return false;
    };
    let total =
        ["of", "/"].iter().find_map(|it| rest.trim_ascii_start().strip_prefix(it.as_bytes()));
    rest.is_empty()
        || total.and_then(|it| figure(it.trim_ascii_start(), 5)).is_some_and(|it| it.1.is_empty())
}

/// Whether some characters could be the mark of a footnote. Raised figures are folded to plain ones.
fn is_mark(text: &str) -> bool {
    (1..=3).contains(&text.chars().count())
        && (text.bytes().all(|it| it.is_ascii_digit())
            || text.chars().all(|it| NOTE_SIGNS.contains(&it)))
}

fn is_in_mark(char: char) -> bool {
    char.is_ascii_digit() || NOTE_SIGNS.contains(&char)
}

/// The mark with which a footnote would begin.
fn note_mark(row: &str) -> Option<&str> {
    let rest = row.trim_start_matches(is_in_mark);
    let has_words =
        rest.strip_prefix(' ').unwrap_or(rest).starts_with(|it: char| !it.is_ascii_digit());
    Some(&row[..row.len() - rest.len()]).filter(|it| has_words && is_mark(it))
}

/// Where a row has a mark after a word.
fn note_signs(row: &str) -> impl Iterator<Item = Range<usize>> {
    let ends = row.match_indices(' ').map(|it| it.0).chain([row.len()]);
    ends.filter_map(|end| {
        let before = row[..end].trim_end_matches(is_in_mark);
        let mut last = before.strip_suffix(' ').unwrap_or(before).chars().rev().take(3);
        let follows_word =
            last.find(|it| !".,;:?!)\"'”’".contains(*it)).is_some_and(char::is_alphabetic);
        (follows_word && is_mark(&row[before.len()..end])).then_some(before.len()..end)
    })
}
