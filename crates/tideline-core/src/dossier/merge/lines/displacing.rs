//! Telling a line that takes the place of another from a rewording of it.
//!
//! A reworded line keeps its head. If one that has moved in or out did, two clauses would share a head, and two people
//! who sorted one list would run their lines together.

use std::collections::BTreeSet;

use super::{Change, Styling, base::Base};
use crate::limits;

/// The lines that some changes delete in one place and write in another.
#[derive(Default)]
pub(super) struct MovedLines(BTreeSet<String>);

impl MovedLines {
    /// There are none if no change could replace a line, or if the caller does not say which style each is to have.
    pub fn among(base: &Base, changes: &[Change], styling: Styling) -> Self {
        let replaces = |it: &Change| it.delete > 0 && !it.insert.is_empty();
        if styling == Styling::ByLine || !changes.iter().any(replaces) {
            return Self::default();
        }
        let is_telling =
            |line: &&str| line.len() >= limits::MOVED_CHARS && line.contains(char::is_whitespace);
        let written = changes.iter().flat_map(|it| it.insert.split('\n')).filter(is_telling);
        let (written, mut moved) = (BTreeSet::from_iter(written), BTreeSet::new());
        for Change { at, delete, .. } in changes.iter().filter(|_| !written.is_empty()) {
            let old = String::from_iter(base.letters(*at..at + delete));
            moved.extend(old.split('\n').filter(|it| written.contains(it)).map(String::from));
        }
        Self(moved)
    }

    /// If the change at a position replaces whole lines, and the first on either side has moved: the position of the
    /// first head, and the old and the new lines, each after its head. A document's first line has none to give up.
    pub fn displacing(&self, base: &Base, at: u32, texts: [&str; 2]) -> Option<(u32, [String; 2])> {
        if self.0.is_empty() {
            return None;
        }
        let is_break = |at: u32| base.char_at(at).is_none_or(|it| base.dossier.is_newline(it));
        let ends_line = is_break(at + super::length(texts[0]));
        let (at, lines) = match texts.map(|it| (it.strip_prefix('\n'), it.strip_suffix('\n'))) {
            [(Some(old), _), (Some(new), _)] if ends_line => (at, [old, new]),
            _ if at == 0 || !is_break(at - 1) => return None,
            [(_, Some(old)), (_, Some(new))] => (at - 1, [old, new]),
            _ if ends_line => (at - 1, texts),
            _ => return None,
        };
        let firsts = lines.map(|it| it.split('\n').next().unwrap_or_default());
        let is_displaced = firsts[0] != firsts[1]
            && firsts.iter().all(|it| !it.is_empty())
            && firsts.iter().any(|&it| self.0.contains(it));
        is_displaced.then(|| (at, lines.map(|it| format!("\n{it}"))))
    }
}
