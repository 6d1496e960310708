//! Excluded work as a reader meets it: what each author's edits would change if they counted.

use std::{collections::BTreeMap, ops::Range};

use super::{Author, Dossier, Splice, View};
use crate::{
    Char, Edit, Key, Log, Op, Refusal,
    bits::{Bits, stretches},
    graph::{Effect, Piece},
};

/// Text that one author's excluded edits would add or take away at one place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    /// Who wrote it, or deleted it.
    pub author: Key,
    /// The excluded edit responsible for its start.
    pub op: Op,
    /// Whether it is shown text whose deletion is excluded, rather than hidden text whose insertion is.
    pub is_deletion: bool,
    /// The root of its document.
    pub root: Char,
    /// The character before it, shown or not.
    pub left: Char,
    /// Its characters, in reading order. Never empty.
    pub chars: Vec<Range<Char>>,
}

impl<'a> View<'a> {
    /// The edits of one author that do not count.
    pub fn excluded_edits(&self, author: Key) -> Vec<Piece<'a>> {
        let graph = self.graph();
        let mut pieces = Vec::new();
        for &branch in graph.branches_of(author, Log::Edits) {
            let Range { mut start, end } = self.seqs(branch);
            for counted in self.counted(branch).chain(std::iter::once(end..end)) {
                pieces.extend(graph.pieces_on(branch, start..counted.start));
                start = counted.end;
            }
        }
        pieces
    }
}

impl Dossier {
    /// The passages of one author, in reading order. What they deleted themselves, or a counted
    /// edit deleted, would not show even if they counted, and so is left out.
    pub fn excluded_passages(&self, author: Key) -> Vec<Passage> {
        let pieces = self.now().excluded_edits(author);
        if pieces.is_empty() {
            return Vec::new();
        }
        let (changed, deleters) = (self.would_change(&pieces), deleters(&pieces));
        let responsible = |char: Char| match deleters.range(..=char).next_back() {
            Some((_, &op)) if self.text.shown().contains(char) => op,
            _ => self.graph.origin(char).0,
        };
        let roots = self.catalogue.documents.iter().map(|&op| self.graph.chars_of(op).start);
        let passages = roots.flat_map(|root| {
            self.places(root, &changed).into_iter().map(move |(left, chars)| {
                let first = chars[0].start;
                let is_deletion = self.text.shown().contains(first);
                Passage { author, op: responsible(first), is_deletion, root, left, chars }
            })
        });
        passages.collect()
    }

    /// The text of a passage.
    pub fn text_of(&self, passage: &Passage) -> String {
        passage.chars.iter().flat_map(|chars| self.graph.chars(chars.clone())).collect()
    }

    /// What restores a passage. Text is inserted afresh and the original deleted, so that it is not
    /// offered for restoring again, nor shown twice if its author's removal is ever overturned.
    ///
    /// ```
    /// # use tideline_core::{Anchor, Founding, Dossier, Signer};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// # let mut author = dossier.author(&ann, 0);
    /// # let notes = author.new_document("notes")?;
    /// # author.seal()?.commit();
    /// # let dee = Signer::from_seed([2; 32]);
    /// # let mut author = dossier.author(&ann, 0);
    /// # author.deed(&tideline_core::Deed::Grant(dee.key(), tideline_core::Role::Editor))?;
    /// # author.deed(&tideline_core::Deed::Revoke(dee.key(), Vec::new()))?;
    /// # author.seal()?.commit();
    /// // Dee has been removed, so what she signs is excluded.
    /// let mut author = dossier.author(&dee, 0);
    /// author.insert(Anchor::after(notes), "The pier is sold")?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().text(notes), "");
    ///
    /// let passages = dossier.excluded_passages(dee.key());
    /// let restoration = dossier.plan_restoration(&passages[0]);
    /// let mut author = dossier.author(&ann, 0);
    /// author.restore(&restoration)?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().text(notes), "The pier is sold");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn plan_restoration(&self, passage: &Passage) -> Restoration {
        let mut deleted = Vec::new();
        for mut chars in passage.chars.iter().cloned() {
            while !chars.is_empty() {
                let end = chars.end.min(self.graph.origin(chars.start).1.end);
                deleted.push(chars.start..end);
                chars.start = end;
            }
        }
        let anchor = self.anchor_between(passage.left, Some(passage.chars[0].start));
        let text = if passage.is_deletion { String::new() } else { self.text_of(passage) };
        Restoration { splice: Splice { deleted, anchor }, text }
    }

    /// The characters that would appear or vanish if these edits counted.
    fn would_change(&self, pieces: &[Piece]) -> Bits {
        let mut visibility = self.text.visibility.clone();
        let mut changed = Bits::default();
        for piece in pieces {
            visibility.set(&piece.effect(), true);
        }
        for word in visibility.take_touched() {
            *changed.word_mut(word) = visibility.word(word) ^ self.text.shown().word(word);
        }
        changed
    }

    /// Groups the `changed` characters of a document that are alike in being shown or hidden and
    /// have no other shown text between them, each group with the character before it.
    fn places(&self, root: Char, changed: &Bits) -> Vec<(Char, Vec<Range<Char>>)> {
        let shown = self.text.shown();
        let mut places = Vec::<(Char, Vec<Range<Char>>)>::new();
        let mut left = root;
        // While the last group can still grow: whether its characters are shown.
        let mut open_is_shown = None;
        for span in self.text.following(root) {
            let window = |bits: &Bits| bits.window(span.start, span.len() as u32);
            for char in stretches(window(shown) | window(changed), span.start).flatten() {
                if !changed.contains(char) {
                    open_is_shown = None;
                    continue;
                }
                let is_shown = shown.contains(char);
                if open_is_shown != Some(is_shown) {
                    open_is_shown = Some(is_shown);
                    places.push((if char == span.start { left } else { char - 1 }, Vec::new()));
                }
                if let Some((_, chars)) = places.last_mut() {
                    extend(chars, char);
                }
            }
            left = span.end - 1;
        }
        places
    }
}

/// A plan from [`Dossier::plan_restoration`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restoration {
    splice: Splice,
    text: String,
}

impl Author<'_> {
    /// Signs an excluded passage as one's own work.
    pub fn restore(&mut self, restoration: &Restoration) -> Result<(), Refusal> {
        self.replace(&restoration.splice, &restoration.text).map(drop)
    }
}

fn extend(ranges: &mut Vec<Range<Char>>, char: Char) {
    match ranges.last_mut() {
        Some(last) if last.end == char => last.end += 1,
        _ => ranges.push(char..char + 1),
    }
}

/// For each deleted character, the nearest entry at or before it names a piece that deletes it.
fn deleters(pieces: &[Piece]) -> BTreeMap<Char, Op> {
    let mut deletions = Vec::new();
    for piece in pieces {
        match piece.effect() {
            Effect::Erased { chars, .. } => deletions.push((chars, piece.first())),
            Effect::Edit(Edit::Delete { ranges }) => {
                deletions.extend(ranges.iter().map(|chars| (chars.clone(), piece.first())));
            }
            _ => {}
        }
    }
    deletions.sort_unstable_by_key(|(chars, _)| chars.start);
    let (mut starts, mut done) = (BTreeMap::new(), 0);
    for (chars, op) in deletions {
        if chars.end > done {
            starts.insert(chars.start.max(done), op);
            done = chars.end;
        }
    }
    starts
}
