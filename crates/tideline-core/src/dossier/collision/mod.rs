//! Places where people replaced the same text, none having seen the others' changes.
//!
//! The merge keeps everything that anyone typed, so when Ann changes "400" to "500" and Ben changes
//! it to "900", both read "500900". This module finds such places and plans the edits that choose
//! one wording. It reads only the edits that count, so every replica finds the same collisions, and
//! it never changes what a document shows.
//!
//! An edit does not say what its author had seen. But nobody deletes a character that they see is
//! gone, so two deletions of one character are concurrent. From there:
//!
//! 1. [`history`] keeps each [`burst`] of consecutive deletions that shares a character with another,
//!    and the [`typing`] that came straight after it, straight before, or later into its [`gap`].
//! 2. [`layout`] finds which of those characters lie together in a document, at one *site*.
//! 3. [`replacement`] cuts the bursts by site into *replacements*, and gathers those that overlap.
//! 4. [`side`] joins each author's replacements into a *side*. They are a [`Collision`] as long as
//!    the text reads as none of the sides wrote it, and nobody has settled them.
//! 5. [`choice`] settles them. Settling a side is treated as deleting it, so concurrent choices
//!    overlap in turn, and are a new collision if together they leave a text that nobody chose.
//!
//! Each step sorts or walks its input a fixed number of times, whatever the history.

mod burst;
mod choice;
mod gap;
mod history;
mod layout;
mod replacement;
mod side;
mod typing;

use std::ops::Range;

pub use choice::Choice;

use super::Dossier;
use crate::{Char, Key, Op};

/// A stretch of a document that reads as none of its authors meant it to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collision {
    /// The root of its document.
    pub root: Char,
    /// Its positions in the present text. It is empty if none of the wordings shows.
    pub positions: Range<u32>,
    /// The different ways in which its sides wrote it.
    pub wordings: Vec<Wording>,
    /// The first operation of each replacement that no choice has settled yet.
    pub unsettled: Vec<Op>,
    /// The shown characters that any side typed, in reading order.
    typed: Vec<Char>,
    /// A deleted character at its site, by which a choice says where it applies.
    landmark: Char,
}

/// How one or more sides of a [`Collision`] would have it read. See [`Dossier::text_with`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wording {
    /// Who wrote it.
    pub authors: Vec<Key>,
    /// Those who have since added to what its authors typed, or deleted any of it.
    editors: Vec<Key>,
    /// In reading order, the characters that its side typed and those that only its rivals deleted.
    chars: Vec<Char>,
}

impl Dossier {
    /// The collisions in all documents, by the id of the document and then in reading order.
    pub fn collisions(&self) -> Vec<Collision> {
        let history = history::History::read(self);
        let layout = layout::Layout::of(self, &history);
        let overlapping = replacement::overlapping(&history, &layout);
        let mut collisions = Vec::from_iter(
            overlapping.into_iter().filter_map(|group| side::collision(self, &layout, group)),
        );
        collisions.sort_by_cached_key(|Collision { root, positions, unsettled, .. }| {
            let document = self.graph.id(self.graph.origin(*root).0);
            (document, positions.start, unsettled.first().map(|&op| self.graph.id(op)))
        });
        collisions
    }
}
