//! The text and the exhibits in stranded blocks: those that are intact, and follow one that a disk has lost.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Pack,
    skim::{Hint, Skimmer, hint},
};
use crate::{Anchor, Attachment, Char, Digest, Edit, Key, Setting, Side, graph::Graph, limits};

/// Something that an author did in stranded blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StrandedText {
    /// A document that was made in them, with its text as they leave it.
    Document {
        /// Its first name.
        name: String,
        /// Its text.
        text: String,
    },
    /// Text that was written at one place, as they leave it.
    Written {
        /// The character beside which it was written, if the graph holds that.
        beside: Option<Char>,
        /// The text.
        text: String,
    },
    /// Characters of the graph that were deleted.
    Deleted(std::ops::Range<Char>),
    /// A comment, a reply, or a new wording of one.
    Remark(String),
    /// A file that they leave on the list. They may hold its only key.
    Exhibit {
        /// How to recognise and decrypt its bytes.
        attachment: Box<Attachment>,
        /// Its last name.
        name: String,
    },
}

impl Graph {
    /// What `author` did in these packs, which are in the order in which they were stored.
    pub fn stranded_text<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a Pack>,
        author: Key,
    ) -> Vec<StrandedText> {
        let mut skimmer = Skimmer::new(self);
        let mut sheet =
            Sheet { first: self.char_count(), author: hint(author), ..Sheet::default() };
        for pack in packs {
            match skimmer.skim(pack) {
                Some(edits) => edits.into_iter().for_each(|(by, edit)| sheet.apply(by, edit)),
                None if pack.witnesses.iter().any(|it| it.author == author) => {
                    let written = |text| StrandedText::Written { beside: None, text };
                    sheet.loose.extend(pack.bare_text().map(written));
                }
                None => {}
            }
        }
        sheet.finish()
    }
}

impl Pack {
    /// What was typed and what looks pasted, without places or corrections. This needs no guess.
    fn bare_text(&self) -> impl Iterator<Item = String> {
        let is_break = |char: char| char.is_control() && char != '\n';
        let runs = self.records.utf8_chunks().flat_map(move |it| it.valid().split(is_break));
        let pasted = runs.filter(|run| run.len() >= limits::SKIM_SHORTEST_TEXT_BYTES);
        std::iter::once(self.typed.as_str()).chain(pasted).map(String::from)
    }
}

/// A stranded character, in a list with its neighbours.
struct Letter {
    /// It is absent if it is deleted, or is another author's, or begins a passage.
    char: Option<char>,
    before: usize,
    after: usize,
}

/// The stranded characters in passages. Each passage is a ring, which begins at a blank letter.
#[derive(Default)]
struct Sheet {
    /// The handle of the first stranded character.
    first: Char,
    author: Hint,
    letters: Vec<Letter>,
    /// The letter of each stranded character.
    by_handle: Vec<usize>,
    /// Each passage's blank letter, and the passage with no text yet.
    passages: Vec<(usize, StrandedText)>,
    deleted: BTreeSet<Char>,
    exhibits: BTreeMap<Digest, StrandedText>,
    /// What has no place in a passage.
    loose: Vec<StrandedText>,
}

impl Sheet {
    fn apply(&mut self, by: Hint, edit: Edit) {
        let is_wanted = by == self.author;
        match edit {
            Edit::NewDocument { name } => {
                let root = self.begin(StrandedText::Document { name, text: String::new() });
                self.by_handle.push(root);
            }
            Edit::Insert { anchor, text } => {
                let mut left = self.left_of(anchor);
                for char in text.chars() {
                    left = self.put_after(left, is_wanted.then_some(char));
                    self.by_handle.push(left);
                }
            }
            Edit::Delete { ranges } if is_wanted => {
                let end = self.first.saturating_add(self.by_handle.len() as u32);
                for char in ranges.into_iter().flat_map(|range| range.start..range.end.min(end)) {
                    match self.letter_of(char) {
                        Some(letter) => self.letters[letter].char = None,
                        None => _ = self.deleted.insert(char),
                    }
                }
            }
            Edit::Comment { text, .. }
            | Edit::Reply { text, .. }
            | Edit::Set { setting: Setting::Remark(_, text), .. }
                if is_wanted =>
            {
                self.loose.push(StrandedText::Remark(text));
            }
            Edit::Set { setting: Setting::Exhibit { attachment, name, is_deleted }, .. }
                if is_wanted =>
            {
                let id = attachment.id();
                match is_deleted {
                    true => self.exhibits.remove(&id),
                    false => self.exhibits.insert(id, StrandedText::Exhibit { attachment, name }),
                };
            }
            _ => {}
        }
    }

    /// The letter after which an insertion goes. One author's insertions are never concurrent, so
    /// each goes right beside its anchor.
    fn left_of(&mut self, Anchor { char, side, .. }: Anchor) -> usize {
        match (self.letter_of(char), side) {
            (Some(letter), Side::After) => letter,
            (Some(letter), Side::Before) => self.letters[letter].before,
            (None, _) => {
                let beside = (char < self.first).then_some(char);
                self.begin(StrandedText::Written { beside, text: String::new() })
            }
        }
    }

    fn letter_of(&self, char: Char) -> Option<usize> {
        self.by_handle.get(char.checked_sub(self.first)? as usize).copied()
    }

    fn begin(&mut self, passage: StrandedText) -> usize {
        let blank = self.letters.len();
        self.letters.push(Letter { char: None, before: blank, after: blank });
        self.passages.push((blank, passage));
        blank
    }

    fn put_after(&mut self, before: usize, char: Option<char>) -> usize {
        let (new, after) = (self.letters.len(), self.letters[before].after);
        self.letters.push(Letter { char, before, after });
        self.letters[before].after = new;
        self.letters[after].before = new;
        new
    }

    fn finish(self) -> Vec<StrandedText> {
        let mut all = Vec::new();
        for (blank, mut passage) in self.passages {
            if let StrandedText::Document { text, .. } | StrandedText::Written { text, .. } =
                &mut passage
            {
                let next =
                    |&letter: &usize| Some(self.letters[letter].after).filter(|&it| it != blank);
                let ring = std::iter::successors(Some(blank), next);
                text.extend(ring.filter_map(|letter| self.letters[letter].char));
            }
            all.push(passage);
        }
        for char in self.deleted {
            match all.last_mut() {
                Some(StrandedText::Deleted(range)) if range.end == char => range.end += 1,
                _ => all.push(StrandedText::Deleted(char..char + 1)),
            }
        }
        all.extend(self.loose);
        all.extend(self.exhibits.into_values());
        all.retain(|it| !it.is_empty());
        all
    }
}

impl StrandedText {
    fn is_empty(&self) -> bool {
        match self {
            Self::Document { text, .. } | Self::Written { text, .. } | Self::Remark(text) => {
                text.is_empty()
            }
            Self::Deleted(chars) => chars.is_empty(),
            Self::Exhibit { .. } => false,
        }
    }
}
