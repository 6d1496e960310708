//! The text that a rewrite's positions refer to: a document as it is, or as it was when they were taken.

use std::{cell::OnceCell, ops::Range};

use crate::{Anchor, Attribute, Char, Dossier, Splice, View, dossier::formatting::Layer};

pub(super) struct Base<'a> {
    view: &'a View<'a>,
    pub dossier: &'a Dossier,
    pub root: Char,
    pub length: u32,
    /// Its characters, unless it is the present text, whose positions are kept.
    past: Option<Vec<Char>>,
    first_head: OnceCell<Char>,
}

impl<'a> Base<'a> {
    pub fn new(view: &'a View<'a>, root: Char, chars: Option<Vec<Char>>) -> Self {
        let past = chars
            .or_else(|| (!view.is_present()).then(|| view.shown_chars(root).flatten().collect()));
        let length = past.as_ref().map_or_else(|| view.dossier.length(root), |it| it.len() as u32);
        Self { view, dossier: view.dossier, root, length, past, first_head: OnceCell::new() }
    }

    pub fn layer(&self, attribute: Attribute) -> Layer<'a> {
        Layer::new(self.view, self.root, attribute)
    }

    /// Whether the insertion of a character counts, deleted or not.
    pub fn counts(&self, char: Char) -> bool {
        self.view.counts(self.dossier.graph.origin(char).0)
    }

    pub fn shows(&self, char: Char) -> bool {
        self.view.shows(char)
    }

    /// As many characters at some positions as there are, in stretches.
    pub fn chars(&self, positions: Range<u32>) -> impl Iterator<Item = Range<Char>> {
        let present = if self.past.is_none() { positions.clone() } else { 0..0 };
        let past = self.past.iter().flat_map(move |all| {
            all.iter().take(positions.end as usize).skip(positions.start as usize)
        });
        self.dossier.text.chars_at(self.root, present).chain(past.map(|&it| it..it + 1))
    }

    pub fn letters(&self, positions: Range<u32>) -> impl Iterator<Item = char> {
        self.chars(positions).flat_map(|it| self.dossier.graph.chars(it))
    }

    pub fn char_at(&self, position: u32) -> Option<Char> {
        match &self.past {
            Some(all) => all.get(position as usize).copied(),
            None => self.dossier.char_at(self.root, position),
        }
    }

    /// The character in a slot that the text has. That of slot 0 is the head of the first line.
    pub fn char_in(&self, slot: u32) -> Char {
        let first_head =
            || *self.first_head.get_or_init(|| self.view.head_before(self.root, self.char_at(0)));
        slot.checked_sub(1).and_then(|at| self.char_at(at)).unwrap_or_else(first_head)
    }

    /// Where to hang text that is typed at a position.
    pub fn anchor_at(&self, position: u32) -> Anchor {
        let (text, left) = (&self.dossier.text, self.char_in(position));
        match self.past {
            Some(_) => {
                // The text's own next character may have been excluded since, and must still come after.
                let next = self.char_at(position);
                let is_neighbour = |&it: &Char| Some(it) == next || self.counts(it);
                text.anchor_between(left, text.following(left).flatten().find(is_neighbour))
            }
            None => text.anchor_after(left),
        }
    }

    /// What replaces the text at some positions.
    pub fn splice(&self, positions: Range<u32>) -> Splice {
        Splice {
            anchor: self.anchor_at(positions.start),
            deleted: self.dossier.within_insertions(self.chars(positions)),
        }
    }
}
