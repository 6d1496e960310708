//! Where a choice, or its undoing, types a newline again.
//!
//! Typed at the end of the line above, the newline would be a sibling of whatever a colleague adds to
//! that line, and their ids would decide which line those words are in. So it hangs after the hidden
//! head that it stands for, which all such words come before.

use super::super::lines::LEAD;
use crate::{Attribute, Char, Dossier, dossier::formatting::Layer};

/// How many hidden characters are read in search of a head. A colleague can make as many as they like.
const HIDDEN_CHARS: usize = 4096;

/// Finds the hidden heads of one document.
pub(super) struct FormerHeads<'a> {
    dossier: &'a Dossier,
    root: Char,
    seams: Layer<'a>,
}

impl<'a> FormerHeads<'a> {
    pub fn new(dossier: &'a Dossier, root: Char) -> Self {
        Self { dossier, root, seams: Layer::new(&dossier.now(), root, Attribute::SEAM) }
    }

    /// Whether a character is a deleted newline that had a line above it.
    pub fn contains(&self, char: Char) -> bool {
        let text = &self.dossier.text;
        self.dossier.is_newline(char)
            && text.visibility.is_inserted(char)
            && !text.shown().contains(char)
            && text.root_of(char) == self.root
            && self.seams.value_at(char) != LEAD
    }

    /// For some letters that go between two characters: the offset of each newline that has such a head
    /// there, with that head. If the letters are copies, each newline's own original is preferred.
    pub fn of_newlines(
        &self,
        letters: &[char],
        originals: Option<&[Char]>,
        (mut left, right): (Char, Option<Char>),
    ) -> Vec<(usize, Char)> {
        let text = &self.dossier.text;
        let newlines = (0..letters.len()).filter(|&it| letters[it] == '\n');
        let head_of = |offset: usize| {
            let is_early = |&it: &Char| {
                text.root_of(it) == self.root
                    && right.is_none_or(|end| text.address(it) < text.address(end))
            };
            let hidden = text.following(left).flatten().take(HIDDEN_CHARS).take_while(is_early);
            let original = originals.map(|it| it[offset]).filter(is_early);
            let is_head = |&it: &Char| text.address(left) < text.address(it) && self.contains(it);
            left = original.into_iter().chain(hidden).find(is_head)?;
            Some((offset, left))
        };
        newlines.map_while(head_of).collect()
    }
}
