//! Long lines with no stops, which are cut as one [sentence](super::sentence) but may be a list.
//!
//! Where a line breaks, nothing tells an item from prose that was wrapped by hand. The whole does: prose
//! comes to a stop in the end. So whoever changes such lines records them all, as for any sentence, but
//! while they look like nothing but a list, it is enough that each was seen by someone.

use std::{collections::BTreeMap, ops::Range};

use super::{
    change::Cells,
    inquiry::Inquiry,
    sentence::{is_leading_word, is_open_ended, is_space, sentences_parted},
    stretch::Contribution,
};
use crate::limits;

/// Verbs that show a line to be part of a sentence, though its stop has been left out.
const VERBS: [&str; 14] = [
    "shall", "will", "must", "may", "should", "can", "is", "are", "was", "were", "be", "has",
    "have", "had",
];

/// So many lines that each begin with a capital, and never come to a stop, are a list even if they have verbs.
const STATEMENTS: usize = 3;

impl Inquiry<'_> {
    /// Whether it is a list or a row, each of whose items someone changed knowing of exactly what counts there.
    /// It is given the cells of its letters, and what had been done to any cells when it read so. A line
    /// break belongs to both of its items, so that whoever cuts a line answers for both halves.
    pub fn is_list_of_seen_items(
        &self,
        cells: impl Iterator<Item = usize>,
        contributions: impl Fn(&Cells) -> Vec<Contribution>,
    ) -> bool {
        let Some(parting) = parting_of(self.text) else { return false };
        let stretch = self.stretch;
        let cells = Vec::from_iter(cells);
        let breaks = cells.iter().copied().filter(|&cell| stretch.letter(cell) == parting);
        let breaks = Vec::from_iter(breaks);
        let starts = [self.surroundings.start].into_iter().chain(breaks.iter().copied());
        let ends = breaks.iter().map(|cell| cell + 1).chain([self.surroundings.end]);
        let is_newline = |cell: &usize| stretch.letter(*cell) == parting;
        let mut readings = BTreeMap::new();
        starts.zip(ends).zip(cells.split(is_newline)).all(|((start, end), line)| {
            let changes = contributions(&(start..end));
            // Lines may have come and gone beside one that is just as somebody left it.
            stretch.was_seen_whole(&changes)
                || parting == '\n'
                    && stretch.last_sights(&changes).any(|sight| {
                        let read =
                            readings.entry(sight.edit).or_insert_with(|| sight.reading().cells);
                        read.split(is_newline).any(|it| it == line)
                    })
        })
    }
}

/// What parts the items of a sentence that is a list, or the cells of one that is a row. A single tab may be in prose,
/// and two people who fill in parts of a blank row may not mean the same record.
fn parting_of(text: &[char]) -> Option<char> {
    let tabs = text.iter().filter(|&&it| it == '\t').count();
    let is_row = (2..limits::LIST_ITEMS).contains(&tabs)
        && !text.contains(&'\n')
        && !text.split(|&it| it == '\t').any(<[_]>::is_empty);
    if is_row { Some('\t') } else { (items_in(text) > 0).then_some('\n') }
}

/// How many items a sentence has if it is a list, and otherwise none.
pub(super) fn items_in(text: &[char]) -> usize {
    let lines = || text.split(|&it| it == '\n');
    let count = lines().count();
    let is_list = (2..=limits::LIST_ITEMS).contains(&count)
        && lines().all(is_item)
        && (count >= STATEMENTS || !lines().any(has_verb))
        && !lines().take(count - 1).any(ends_in_name);
    if is_list { count } else { 0 }
}

fn has_verb(line: &[char]) -> bool {
    words(line).any(|word| VERBS.iter().any(|it| word.iter().copied().eq(it.chars())))
}

/// Whether a line begins with a capital, and ends in nothing that closes or continues prose.
pub(super) fn is_item(line: &[char]) -> bool {
    words(line).next().is_some_and(|first| first[0].is_ascii_uppercase())
        && words(line).next_back().is_some_and(|last| {
            is_open_ended(last) && !matches!(last, [.., ',' | '.']) && !is_leading_word(last)
        })
}

/// Whether a line may break off within a name, as in "to Harbour", or within a passage in capitals.
fn ends_in_name(line: &[char]) -> bool {
    words(line).next_back().is_some_and(|last| last[0].is_ascii_uppercase())
        || !line.iter().any(char::is_ascii_lowercase)
}

fn words(line: &[char]) -> impl DoubleEndedIterator<Item = &[char]> {
    line.split(|&it| is_space(it)).filter(|word| !word.is_empty())
}

/// The sentences of a text that was cut or pasted, where each line of what may be a part of a list is one. One also ends
/// at each newline whose index `is_parting`.
pub(super) fn sentences_and_items(
    text: &[char],
    is_parting: impl Fn(usize) -> bool,
) -> Vec<Range<usize>> {
    let items = |sentence: Range<usize>| {
        let (lines, mut next) = (text[sentence.clone()].split(|&it| it == '\n'), sentence.start);
        if !lines.clone().all(is_item) {
            return vec![sentence];
        }
        let range = |line: &[char]| {
            next += line.len() + 1;
            next - line.len() - 1..next - 1
        };
        lines.map(range).collect()
    };
    sentences_parted(text, is_parting).into_iter().flat_map(items).collect()
}
