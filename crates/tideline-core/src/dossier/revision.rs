//! Changes that may be too large to travel in one pack.
//!
//! A colleague can come to hold only the start of such a change: the link breaks, or a revocation
//! keeps no more. Two things make that safe. The author signs every insertion before any deletion,
//! so a part has text too many and never too few. And the author first sets
//! [`Setting::Unfinished`], and clears it last, so whoever holds only a part can tell.

use std::collections::BTreeSet;

use super::{Author, Rewrite, Splice, View, catalogue::Subject};
use crate::{Anchor, Char, Edit, Key, Refusal, Setting, graph::Effect, limits};

/// A change of at most this many bytes and [`ATOMIC_EDITS`] is signed once, and fits in one pack
/// with room to spare. It therefore arrives whole or not at all.
const ATOMIC_BYTES: usize = 64 << 10;
/// How many insertions and deleted ranges such a change may have.
const ATOMIC_EDITS: usize = 1024;

/// What one change does to one document.
#[derive(Clone, Debug)]
pub enum Revision {
    /// Makes a document.
    Make {
        /// The document's name.
        name: String,
        /// Its text, which may be empty.
        text: String,
    },
    /// Changes a document's text and formatting, and records what becomes of its lines.
    Rewrite(Rewrite),
    /// Replaces given characters, shown or not, and treats a newline like any other.
    Replace {
        /// The document's root.
        root: Char,
        /// Each stretch in reading order, with the text that takes its place.
        replacements: Vec<(Splice, String)>,
    },
}

/// A large change of which a version holds the start, and not the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnfinishedChange {
    /// Who was making it.
    pub author: Key,
    /// The root of the document in which it stops. It has not reached any later documents.
    pub root: Char,
}

impl Revision {
    fn bytes(&self) -> usize {
        match self {
            Self::Make { name, text } => name.len() + text.len(),
            Self::Rewrite(rewrite) => rewrite.inserted().map(str::len).sum(),
            Self::Replace { replacements, .. } => replacements.iter().map(|it| it.1.len()).sum(),
        }
    }

    fn edits(&self) -> usize {
        match self {
            Self::Make { .. } => 2,
            Self::Rewrite(rewrite) => rewrite.edits(),
            Self::Replace { replacements, .. } => {
                replacements.iter().map(|(splice, _)| 1 + splice.deleted.len()).sum()
            }
        }
    }
}

impl Author<'_> {
    /// Signs one change to any number of documents.
    pub fn revise(&mut self, revisions: &[Revision]) -> Result<(), Refusal> {
        let is_atomic = revisions.iter().map(Revision::bytes).sum::<usize>() <= ATOMIC_BYTES
            && revisions.iter().map(Revision::edits).sum::<usize>() <= ATOMIC_EDITS;
        let first = self.graph().end();
        if is_atomic { self.revise_at_once(revisions) } else { self.revise_in_parts(revisions) }?;
        self.note_moves(first)
    }

    fn revise_at_once(&mut self, revisions: &[Revision]) -> Result<(), Refusal> {
        for revision in revisions {
            match revision {
                Revision::Make { name, text } => {
                    let root = self.new_document(name)?;
                    self.insert_any(Anchor::after(root), text)?;
                }
                Revision::Rewrite(rewrite) => {
                    let inserted = self.rewrite(rewrite)?;
                    self.claim_retyped(rewrite, &inserted)?;
                }
                Revision::Replace { replacements, .. } => {
                    for (splice, text) in joined(replacements) {
                        self.overwrite(&splice, &text)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn revise_in_parts(&mut self, revisions: &[Revision]) -> Result<(), Refusal> {
        let me = self.key();
        let mut replaces = self.dossier().settings.in_force(Subject::Unfinished(me));
        let mut note_progress = |author: &mut Self, root: Option<Char>| {
            let document = root.map(|root| author.graph().origin(root).0);
            let setting = Setting::Unfinished(me, document);
            author.edit(&Edit::Set { setting, replaces }).map(|op| replaces = Some(op))
        };
        for revision in revisions {
            match revision {
                Revision::Make { name, text } => {
                    let root = self.new_document(name)?;
                    note_progress(self, Some(root))?;
                    self.insert_any(Anchor::after(root), text)?;
                }
                Revision::Rewrite(rewrite) => {
                    note_progress(self, Some(rewrite.root()))?;
                    self.rewrite_deleting_last(rewrite)?;
                }
                Revision::Replace { root, replacements } => {
                    note_progress(self, Some(*root))?;
                    for (splice, text) in joined(replacements) {
                        self.announce(&splice, &text)?;
                        self.insert_any(splice.anchor, &text)?;
                    }
                    let deleted = replacements.iter().flat_map(|(splice, _)| &splice.deleted);
                    for ranges in Vec::from_iter(deleted.cloned()).chunks(limits::DELETE_RANGES) {
                        self.edit(&Edit::Delete { ranges: ranges.into() })?;
                    }
                }
            }
        }
        note_progress(self, None)
    }

    /// Inserts the text, unless it is empty.
    fn insert_any(&mut self, anchor: Anchor, text: &str) -> Result<(), Refusal> {
        if text.is_empty() { Ok(()) } else { self.insert(anchor, text).map(drop) }
    }
}

/// Some replacements, with those that begin at one place as one. Two insertions at one anchor would be put
/// in order of their ids, and so in either order.
fn joined(replacements: &[(Splice, String)]) -> impl Iterator<Item = (Splice, String)> {
    replacements.chunk_by(|one, next| one.0.anchor == next.0.anchor).map(|all| {
        let deleted = all.iter().flat_map(|it| it.0.deleted.iter().cloned()).collect();
        (Splice { deleted, anchor: all[0].0.anchor }, all.iter().map(|it| it.1.as_str()).collect())
    })
}

impl View<'_> {
    /// The large changes whose start counts here and whose end does not, at most one an author.
    pub fn unfinished_changes(&self) -> Vec<UnfinishedChange> {
        let graph = self.graph();
        let unfinished = |&author: &Key| {
            let op = self.settings().in_force(Subject::Unfinished(author))?;
            match graph.piece(op).effect() {
                // A colleague may clear the setting, but only the author's word can set it.
                Effect::Edit(&Edit::Set {
                    setting: Setting::Unfinished(_, Some(document)),
                    ..
                }) if graph.author(op) == author => {
                    Some(UnfinishedChange { author, root: graph.chars_of(document).start })
                }
                _ => None,
            }
        };
        let authors = BTreeSet::from_iter(graph.branches().map(|it| it.1.author));
        authors.iter().filter_map(unfinished).collect()
    }
}
