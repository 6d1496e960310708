//! The lines that are recorded to stand by themselves: items, headings, rows and the like. They are called clauses here.
//!
//! No [sentence](super::sentence) runs into or out of one, whatever its punctuation. Only between
//! ordinary paragraphs, which may be prose that was wrapped by hand, is that left to be guessed.

use std::{collections::BTreeMap, ops::Range};

use super::sentence::{sentences, sentences_parted};
use crate::{Char, Dossier, limits};

/// A line is searched for its ends so many characters at a time.
const STRIDE_CHARS: u32 = 64;

impl Dossier {
    /// The sentences of some letters of one document, given the character of each. It need not show.
    pub(super) fn sentences_of(
        &self,
        letters: &[char],
        char_at: impl Fn(usize) -> Char,
    ) -> Vec<Range<usize>> {
        if letters.is_empty() || !self.has_styles(self.root_of(char_at(0))) {
            return sentences(letters);
        }
        sentences_parted(letters, |newline| self.parts_clauses(letters, &char_at, newline))
    }

    /// Whether there is a clause on either side of the newline at an index of such letters.
    pub(super) fn parts_clauses(
        &self,
        letters: &[char],
        char_at: impl Fn(usize) -> Char,
        newline: usize,
    ) -> bool {
        let head_above = || match letters[..newline].iter().rposition(|&it| it == '\n') {
            Some(head) => (newline - head <= limits::CLAUSE_CHARS as usize).then(|| char_at(head)),
            None => self.head_before(char_at(0), limits::CLAUSE_CHARS.checked_sub(newline as u32)?),
        };
        self.has_styles(self.root_of(char_at(newline)))
            && (self.is_clause(char_at(newline))
                || head_above().is_some_and(|it| self.is_clause(it)))
    }

    /// Whether the line with this head is a clause.
    pub(super) fn is_clause(&self, head: Char) -> bool {
        let kind = self.style_on(head).split(' ').next();
        !matches!(kind, Some("" | "quote" | "indent"))
    }

    /// The head of the line that a character is in, if that is no more than `reach` positions before it.
    fn head_before(&self, char: Char, reach: u32) -> Option<Char> {
        let (root, mut end) = (self.root_of(char), self.position_of(char));
        let (earliest, reaches_root) = (end.saturating_sub(reach), end < reach);
        while end > earliest {
            let start = end.saturating_sub(STRIDE_CHARS).max(earliest);
            let heads = self.text.chars_at(root, start..end).flatten();
            if let Some(head) = heads.filter(|&it| self.is_newline(it)).last() {
                return Some(head);
            }
            end = start;
        }
        reaches_root.then(|| self.now().first_head(root))
    }

    /// The characters of the lines that may have become clauses, or ceased to be; unless they are more than `room`. Those
    /// are the lines at some `restyled` positions, by root, and the lines after any heads among some `changed` characters.
    pub(super) fn restyled_lines(
        &self,
        changed: &[Range<Char>],
        mut restyled: BTreeMap<Char, Vec<Range<u32>>>,
        mut room: usize,
    ) -> Option<Vec<Range<Char>>> {
        let styled = changed.iter().filter(|it| self.has_styles(self.root_of(it.start)));
        for head in styled.cloned().flatten().filter(|&it| self.is_newline(it)) {
            let at = self.position_of(head);
            let end = at + u32::from(self.text.shown().contains(head));
            restyled.entry(self.root_of(head)).or_default().push(at..end);
        }
        let mut lines = Vec::new();
        for (root, mut all) in restyled {
            all.sort_unstable_by_key(|it| it.start);
            let mut done = 0;
            for Range { start, end } in all {
                let reach = end.saturating_add(limits::CLAUSE_CHARS).min(self.length(root));
                let rest = self.text.chars_at(root, end.max(done).min(reach)..reach).flatten();
                let rest = rest.take_while(|&it| !self.is_newline(it)).count() as u32;
                let line = start.max(done)..end.max(done) + rest;
                (room, done) = (room.checked_sub(line.len())?, line.end);
                lines.extend(self.text.chars_at(root, line));
            }
        }
        Some(lines)
    }
}
