//! Wordings that put letters side by side as nobody had them.
//!
//! Each insertion records which of its letters began and ended a line, and which were one word. A wording is held to
//! that wherever it differs from the present text. A few that are right fail too, and their marks then offer less.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    moves::is_stop,
    sentence::{SIGN, is_space},
};
use crate::{Anchor, Char, Dossier, graph::Effect, limits};

/// A shorter word may well be repeated on purpose.
const REPEATED_LETTERS: usize = 3;
/// A shorter line may well be part of another.
const REPEATED_LINE_BYTES: usize = 2 * limits::MOVED_CHARS;

impl Dossier {
    /// Whether to put a wording in place of the `present` characters would garble them.
    pub(super) fn garbles(&self, present: &[Char], wording: &[Char]) -> bool {
        let runs = Vec::from_iter(self.by_insertion(wording));
        let seams = runs.windows(2).map(|it| [it[0][it[0].len() - 1], it[1][0]]);
        let known = LazyCell::new(|| BTreeSet::from_iter(present.windows(2)));
        let [old, new] = [present, wording].map(|it| self.spell_with_heads(it));
        seams.filter(|&it| self.is_false_seam(it)).any(|it| !known.contains(&it[..]))
            || repeats(&old, &new)
            || new.contains('\n') && self.has_fragment(present, wording)
    }

    /// Some characters, cut wherever the next is not the one that was inserted with it.
    pub(super) fn by_insertion<'a>(
        &self,
        mut chars: &'a [Char],
    ) -> impl Iterator<Item = &'a [Char]> {
        std::iter::from_fn(move || {
            let first = *chars.first()?;
            let together = chars.iter().zip(first..self.graph.origin(first).1.end);
            chars.split_off(..together.take_while(|it| *it.0 == it.1).count().max(1))
        })
    }

    /// The letters before and after a character in its insertion, where that has any.
    fn written_beside(&self, char: Char) -> [Option<char>; 2] {
        let insertion = self.graph.origin(char).1;
        [char.checked_sub(1), Some(char + 1)]
            .map(|it| it.filter(|it| insertion.contains(it)).map(|it| self.letter(it)))
    }

    /// Whether two characters run one line into another, or end one in the midst of words that came and went together.
    fn is_false_seam(&self, [left, right]: [Char; 2]) -> bool {
        let ([one, next], graph) = ([left, right].map(|it| self.letter(it)), &self.graph);
        if is_space(one) {
            return false;
        }
        let (before, after) = (self.written_beside(right)[0], self.written_beside(left)[1]);
        let is_final =
            is_stop(one) || one == ':' || one == SIGN && after.is_none_or(|it| it == '\n');
        if next == '\n' {
            let mut deletions_of = self.counted_deletions_of();
            return !is_final
                && after.is_some_and(|it| it != '\n')
                && !self.text.shown().contains(left)
                && self.counts_char(left)
                && deletions_of(left) == deletions_of(left + 1);
        }
        let ended_line = after.map_or(graph.is_in_lines(left), |it| it == '\n');
        let are_apart = || self.are_concurrent([left, right].map(|it| graph.origin(it).0));
        let began_line = before.map_or_else(|| self.began_document(right), |it| it == '\n');
        next.is_alphanumeric()
            && ((is_final || began_line) && ended_line
                || before == Some('\n') && (is_final || are_apart()))
    }

    /// Whether the insertion of a character was made in a blank document.
    fn began_document(&self, char: Char) -> bool {
        let effect = self.graph.piece(self.graph.origin(char).0).effect();
        matches!(effect, Effect::Pasted { anchor, .. } if anchor == Anchor::after(self.root_of(char)))
    }

    /// Whether a new line is only one word, which was written in the middle of a line or in place of such a one.
    fn has_fragment(&self, present: &[Char], wording: &[Char]) -> bool {
        let known = BTreeSet::from_iter(present.split(|&it| self.letter(it) == '\n'));
        wording.split(|&it| self.letter(it) == '\n').any(|line| {
            let [first, .., last] = *line else { return false };
            let is_replacement = || {
                let former = match self.graph.piece(self.graph.origin(first).0).effect() {
                    Effect::Pasted { anchor, .. } => {
                        Some(anchor).filter(|it| *it == Anchor::before(it.char))
                    }
                    _ => None,
                };
                self.graph.origin(first).1 == (first..last + 1)
                    && former.is_some_and(|it| {
                        self.graph.is_text(it.char)
                            && self.written_beside(it.char)[0]
                                .is_some_and(|it| it == ' ' || it == '\t')
                    })
            };
            !known.contains(line)
                && !line.iter().any(|&it| self.is_blank(it))
                && (self.written_beside(first)[0].is_some_and(|it| it != '\n') || is_replacement())
        })
    }
}

/// Whether a new text has a word twice running, or a line of the old, more often than the old has.
pub(super) fn repeats(old: &str, new: &str) -> bool {
    let stammers = |text: &str| {
        let words = Vec::from_iter(text.split([' ', '\t']));
        let is_word =
            |it: &str| it.chars().filter(|it| it.is_alphabetic()).count() >= REPEATED_LETTERS;
        words.windows(2).filter(|it| it[0] == it[1] && is_word(it[0])).count()
    };
    let mut lines = BTreeMap::<&str, usize>::new();
    let long =
        old.lines().filter(|it| it.len() >= REPEATED_LINE_BYTES && 2 * it.len() <= new.len());
    long.take(limits::TANGLED_LINES)
        .for_each(|it| _ = lines.entry(it).or_insert_with(|| old.matches(it).count()));
    stammers(new) > stammers(old)
        || lines.into_iter().any(|(line, count)| new.matches(line).count() > count)
}
