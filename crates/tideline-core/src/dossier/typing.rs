//! From positions in the present text to edits.

use std::ops::Range;

use super::{ActError, Author, Dossier};
use crate::{Anchor, Char, Edit, Op, Refusal, limits};

/// A stretch of a document to replace, in terms that hold whatever else happens to the text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Splice {
    /// The characters to delete, in ranges that each lie within one insertion.
    pub deleted: Vec<Range<Char>>,
    /// Where new text goes.
    pub anchor: Anchor,
}

impl Dossier {
    /// How many characters the document with this root shows.
    pub fn length(&self, root: Char) -> u32 {
        self.text.length(root)
    }

    /// The character at a position.
    pub fn char_at(&self, root: Char, position: u32) -> Option<Char> {
        self.text.char_at(root, position)
    }

    /// The character before a position, which at the start is the [first line's head](crate::View::first_head).
    pub fn char_in_slot(&self, root: Char, slot: u32) -> Option<Char> {
        slot.checked_sub(1)
            .map_or_else(|| Some(self.now().first_head(root)), |at| self.char_at(root, at))
    }

    /// As many of the characters at some positions as there are.
    pub fn chars_at(&self, root: Char, positions: Range<u32>) -> impl Iterator<Item = Char> {
        self.text.chars_at(root, positions).flatten()
    }

    /// As much of the text at some positions as there is.
    pub fn text_at(&self, root: Char, positions: Range<u32>) -> String {
        self.graph.spell(self.text.chars_at(root, positions))
    }

    /// How many shown characters of its document come before `char`, which may itself be hidden.
    pub fn position_of(&self, char: Char) -> u32 {
        self.text.position_of(char)
    }

    /// Whether two characters of one document hang from two insertions on the same side of one character.
    /// Nobody inserts there after seeing another who has, so those two were made unseen by each other.
    pub fn are_rivals(&self, chars: [Char; 2]) -> bool {
        self.text.are_rivals(chars)
    }

    /// The root of the document that `char` is in.
    pub fn root_of(&self, char: Char) -> Char {
        self.text.root_of(char)
    }

    /// Where to hang text so that it falls between two characters that are neighbours in some
    /// version. `left` may be a root, and no `right` means the end.
    pub fn anchor_between(&self, left: Char, right: Option<Char>) -> Anchor {
        self.text.anchor_between(left, right)
    }

    /// The text of some characters, shown or not.
    pub fn spell(&self, chars: &[Char]) -> String {
        chars.iter().flat_map(|&char| self.graph.chars(char..char + 1)).collect()
    }

    /// Characters as the ranges that a deletion takes, each of which lies within one insertion.
    pub fn deletable(&self, chars: impl IntoIterator<Item = Char>) -> Vec<Range<Char>> {
        self.within_insertions(chars.into_iter().map(|char| char..char + 1))
    }

    /// Finds the `delete` characters from position `at`.
    pub fn splice(&self, root: Char, at: u32, delete: u32) -> Result<Splice, ActError> {
        let length = self.length(root);
        let fits = at.checked_add(delete).is_some_and(|end| end <= length);
        let left = self.char_in_slot(root, at).filter(|_| fits);
        let anchor =
            self.text.anchor_after(left.ok_or(ActError::OutOfRange { at, delete, length })?);
        Ok(Splice {
            deleted: self.within_insertions(self.text.chars_at(root, at..at + delete)),
            anchor,
        })
    }

    /// Stretches of characters as the ranges that a deletion takes.
    pub fn within_insertions(
        &self,
        stretches: impl Iterator<Item = Range<Char>>,
    ) -> Vec<Range<Char>> {
        let mut deleted = Vec::<Range<Char>>::new();
        for mut chars in stretches {
            while !chars.is_empty() {
                let origin = self.graph.origin(chars.start).1;
                let part = chars.start..chars.end.min(origin.end);
                chars.start = part.end;
                match deleted.last_mut() {
                    Some(last) if last.end == part.start && last.start >= origin.start => {
                        last.end = part.end
                    }
                    _ => deleted.push(part),
                }
            }
        }
        deleted
    }
}

impl Author<'_> {
    /// Replaces a stretch of text, and returns the last operation, if there was anything to do. One
    /// keystroke is one operation, but a [record](super::Recorder) of what was seen may come first,
    /// and the note of a [move](crate::Move) may follow a paste or a cut.
    pub fn replace(&mut self, splice: &Splice, text: &str) -> Result<Option<Op>, Refusal> {
        let first = self.graph().end();
        let last = self.overwrite(splice, text)?;
        self.note_moves(first).map(|()| last)
    }

    /// As [`Author::replace`], but with no search for moves.
    pub(super) fn overwrite(&mut self, splice: &Splice, text: &str) -> Result<Option<Op>, Refusal> {
        self.announce(splice, text)?;
        let mut last = None;
        for ranges in splice.deleted.chunks(limits::DELETE_RANGES) {
            last = Some(self.edit(&Edit::Delete { ranges: ranges.into() })?);
        }
        if text.is_empty() { Ok(last) } else { self.insert(splice.anchor, text).map(Some) }
    }

    /// Makes a document, and returns its root.
    pub fn new_document(&mut self, name: &str) -> Result<Char, Refusal> {
        let op = self.edit(&Edit::NewDocument { name: name.into() })?;
        Ok(self.graph().chars_of(op).start)
    }
}
