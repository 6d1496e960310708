//! Striking, which decides what a text says although a plain file cannot show it.
//!
//! So a new line is not struck by its neighbours, and a struck phrase or cell stays so in a line that is only put in another order.

use std::{collections::BTreeSet, iter, ops::Range};

use unicode_normalization::UnicodeNormalization;

use super::{Lineage, SEARCHED_CHARS, lines};

/// A line of fewer words may have had them all respelt.
const FEWEST_NEW_WORDS: usize = 4;

impl Lineage {
    /// Corrects the striking that each new character has been given, from that of each `old` one.
    pub(super) fn mend_striking<'a>(&self, old: &[&'a str], values: &mut [&'a str]) {
        let is_lost = self.lost();
        let struck =
            |at: usize| if is_lost[at] && !old[at].is_empty() { self.old[at] } else { ' ' };
        let lost = BTreeSet::from_iter(words((0..self.old.len()).map(struck)));
        let mut replaces_struck = vec![false; self.new.len()];
        for [from, to] in &self.replaced {
            replaces_struck[to.clone()].fill(from.clone().any(|it| struck(it).is_alphanumeric()));
        }
        let mut vacated = vec![false; self.old.len()];
        let mut moved = Vec::new();
        for (line, origin) in iter::zip(lines(&self.new), self.origins_of_lines()) {
            if self.is_fresh(line.clone(), &lost, replaces_struck[line.clone()].contains(&true)) {
                values[line.clone()].fill("");
            }
            let Some(start) = origin else { continue };
            let end = start + self.old[start..].iter().take_while(|&&it| it != '\n').count();
            // Where any word is new or has gone, a like phrase may be one that its writer means.
            let sorted = |text: &[char]| {
                let mut words = words(text.iter().copied());
                words.sort_unstable();
                words
            };
            if !is_lost[start..end].contains(&true)
                || sorted(&self.old[start..end]) != sorted(&self.new[line.clone()])
            {
                continue;
            }
            let added = line.filter(|&it| self.sources[it].is_none());
            let added = Vec::from_iter(added.take(SEARCHED_CHARS));
            for phrase in self.phrases(start..end, old).filter(|it| is_lost[it.start]) {
                if let Some(copy) = self.sole_copy(&self.old[phrase.clone()], &added) {
                    moved.push((copy, old[phrase.start]));
                    vacated[phrase].fill(true);
                }
            }
        }
        // Other words have taken the place of one that has moved, and are no rewording of it.
        for [from, to] in &self.replaced {
            if !from.is_empty() && vacated[from.clone()].iter().all(|&it| it) {
                to.clone().filter(|&it| self.sources[it].is_none()).for_each(|it| values[it] = "");
            }
        }
        moved.into_iter().for_each(|(copy, value)| values[copy].fill(value));
    }

    /// Whether a new line keeps no letter, and most of its words are none of the struck ones that are `lost`.
    fn is_fresh(&self, line: Range<usize>, lost: &BTreeSet<String>, replaces_struck: bool) -> bool {
        if line.clone().any(|it| self.sources[it].is_some() && self.new[it].is_alphanumeric()) {
            return false;
        }
        let words = words(self.new[line].iter().copied());
        let lettered = words.iter().filter(|it| it.contains(char::is_alphabetic));
        (!replaces_struck || lettered.count() >= FEWEST_NEW_WORDS)
            && 2 * words.iter().filter(|&it| lost.contains(it)).count() < words.len()
    }

    /// The struck runs of an old line, without the signs around them. A single word may be written again by
    /// chance, so it is left out unless it is all of a cell.
    fn phrases(&self, line: Range<usize>, old: &[&str]) -> impl Iterator<Item = Range<usize>> {
        let (mut end, has_cells) = (line.start, self.old[line.clone()].contains(&'\t'));
        old[line].chunk_by(|one, next| one == next).filter_map(move |run| {
            let all = end..end + run.len();
            end = all.end;
            let is_letter = |&at: &usize| self.old[at].is_alphanumeric();
            let phrase = all.clone().find(is_letter)?..all.clone().rfind(is_letter)? + 1;
            let is_edge = |at: Option<usize>| {
                at.and_then(|it| self.old.get(it)).is_none_or(|&it| it == '\t' || it == '\n')
            };
            let is_cell = has_cells && is_edge(all.start.checked_sub(1)) && is_edge(Some(all.end));
            (!run[0].is_empty() && (is_cell || self.old[phrase.clone()].contains(&' ')))
                .then_some(phrase)
        })
    }

    /// Where a phrase stands as whole words, if it starts at just one of some `added` positions.
    fn sole_copy(&self, phrase: &[char], added: &[usize]) -> Option<Range<usize>> {
        let is_letter = |at: usize| self.new.get(at).is_some_and(|it| it.is_alphanumeric());
        let mut copies = added.iter().map(|&at| at..at + phrase.len()).filter(|it| {
            self.new[it.start..].starts_with(phrase)
                && !it.start.checked_sub(1).is_some_and(is_letter)
                && !is_letter(it.end)
        });
        copies.next().filter(|_| copies.next().is_none())
    }
}

/// The words of a text, whatever their capitals, and however their accents are composed.
pub(super) fn words(text: impl Iterator<Item = char>) -> Vec<String> {
    let text = String::from_iter(text.nfc()).to_lowercase();
    text.split(|it: char| !it.is_alphanumeric())
        .filter(|it| !it.is_empty())
        .map(Into::into)
        .collect()
}
