//! Settling a collision, and taking that back.
//!
//! A choice is signed as a mark, then the edits that change the sentence, then an [`Edit::Choose`]
//! that settles that mark and any earlier ones. Its own mark says where it began and what the sides
//! were, which is all that undoing it needs. A mark at each moved copy in the sentence comes first, to
//! say whose [changes to its source](super::relocation) were offered.

use std::ops::Range;

use super::{Collision, Wording, inquiry::fingerprint_of, sentence::sentences};
use crate::{
    ActError, Anchor, Author, Dossier, Edit, Fingerprint, Key, Op, Refusal, Splice, graph::Effect,
    limits, ranges::union,
};

/// How a collision is to read.
#[derive(Clone, Copy, Debug)]
pub enum Ruling<'a> {
    /// As it does now.
    Merged,
    /// As one of its wordings.
    Wording(&'a Wording),
    /// As this text.
    Text(&'a str),
}

/// A plan from [`Dossier::plan_choice`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Choice {
    collision: Collision,
    replacements: Vec<(Splice, String)>,
    text: Fingerprint,
    /// If that text is several sentences, a choice for each that keeps a character to be signed at.
    parts: Vec<Edit>,
}

/// A plan from [`Dossier::plan_reversal`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reversal {
    replacements: Vec<(Splice, String)>,
    mark: Edit,
}

impl Dossier {
    /// What settles a collision. It changes nothing outside that sentence.
    ///
    /// Where it can, a choice only deletes the other sides' text. The chosen text then stays its
    /// author's, and any number of people can make the same choice at once.
    pub fn plan_choice(&self, collision: &Collision, ruling: Ruling) -> Result<Choice, ActError> {
        let Collision { root, ref positions, .. } = *collision;
        let present = self.text_at(root, positions.clone());
        let (text, offsets) = match ruling {
            Ruling::Merged => (present.as_str(), common_ends(&present, &present)),
            Ruling::Wording(wording) => (wording.text.as_str(), wording.offsets.clone()),
            Ruling::Text(text) => (text, common_ends(&present, text)),
        };
        let letters = Vec::from_iter(text.chars());
        let part = |sentence: &Range<usize>| {
            let kept = offsets[sentence.clone()].iter().flatten().next()?;
            let (at, text) =
                (self.char_at(root, positions.start + kept)?, &letters[sentence.clone()]);
            Some(Edit::Choose { at, marks: Vec::new(), text: fingerprint_of(text) })
        };
        let parts = Some(sentences(&letters)).filter(|all| all.len() > 1);
        let parts = parts.iter().flatten().filter_map(part).collect();

        let (mut replacements, mut done, mut typed) = (Vec::new(), 0, String::new());
        let end = (' ', Some(positions.len() as u32));
        for (letter, offset) in text.chars().zip(offsets).chain([end]) {
            let Some(offset) = offset else {
                typed.push(letter);
                continue;
            };
            if done < offset || !typed.is_empty() {
                let splice = self.splice(root, positions.start + done, offset - done)?;
                replacements.push((splice, std::mem::take(&mut typed)));
            }
            done = offset + 1;
        }
        Ok(Choice {
            collision: collision.clone(),
            replacements,
            text: fingerprint_of(&letters),
            parts,
        })
    }

    /// What takes back a choice that `who` made, and opens its collision again; unless `choice` is no
    /// such thing, or they have marked that place since.
    pub fn plan_reversal(&self, who: Key, choice: Op) -> Option<Reversal> {
        let graph = &self.graph;
        let Effect::Edit(Edit::Choose { at, marks, .. }) = graph.piece(choice).effect() else {
            return None;
        };
        let mut notes = self.collision_index.marks.at(*at..at + 1).map(|(_, op)| op);
        if graph.author(choice) != who || notes.any(|op| op > choice && graph.author(op) == who) {
            return None;
        }
        let own_mark = *marks.last()?;
        let (mut inserted, mut deleted) = (Vec::new(), Vec::new());
        let earlier = std::iter::successors(graph.prev(choice), |&op| graph.prev(op));
        for piece in earlier.take_while(|&op| op > own_mark).map(|op| graph.piece(op)) {
            match piece.effect() {
                Effect::Typed { .. } | Effect::Pasted { .. } => inserted.extend(piece.chars()),
                _ => deleted.extend(piece.chars()),
            }
        }

        let inserted = inserted.into_iter().flatten().filter(|&it| self.text.shown().contains(it));
        let removal = Splice { deleted: self.deletable(inserted), anchor: Anchor::after(*at) };
        let deleted = self.text.sort(union(deleted.into_iter()));
        let gaps = deleted.chunk_by(|one, next| self.text.touches(one.end - 1, next.start));
        let retyped = gaps.map(|gap| {
            let anchor = self.anchor_between(self.text.previous(gap[0].start), Some(gap[0].start));
            let text = gap.iter().flat_map(|chars| graph.chars(chars.clone())).collect();
            (Splice { deleted: Vec::new(), anchor }, text)
        });
        let replacements = retyped.chain([(removal, String::new())]).collect();
        Some(Reversal { replacements, mark: graph.piece(own_mark).edit()? })
    }
}

/// For each letter of `new`, its offset in `old` if it is in the start or the end that they share.
pub(super) fn common_ends(old: &str, new: &str) -> Vec<Option<u32>> {
    let shared = |(one, other): &(char, char)| one == other;
    let [old_length, length] = [old, new].map(|text| text.chars().count());
    let start = old.chars().zip(new.chars()).take_while(shared).count();
    let backward = old.chars().rev().zip(new.chars().rev());
    let end = backward.take(length.min(old_length) - start).take_while(shared).count();
    let offset = |index: usize| match index {
        _ if index < start => Some(index as u32),
        _ if index >= length - end => Some((old_length - (length - index)) as u32),
        _ => None,
    };
    (0..length).map(offset).collect()
}

impl Author<'_> {
    /// Signs a choice, and returns the operation by which it can be [undone](Dossier::plan_reversal).
    pub fn choose(&mut self, choice: &Choice) -> Result<Op, Refusal> {
        let Collision { landmark: at, ref sides, ref open_marks, ref copies, .. } =
            choice.collision;
        let mut marks = open_marks.clone();
        for &copy in copies.iter().filter(|&&it| it != at) {
            marks.push(self.edit(&self.dossier().firm_mark(copy, sides.clone()))?);
        }
        let mut last = self.edit(&self.dossier().firm_mark(at, sides.clone()))?;
        self.recorder().marked.extend(&choice.collision.firsts);
        for (splice, text) in &choice.replacements {
            self.overwrite(splice, text)?;
        }
        choice.parts.iter().try_for_each(|part| self.edit(part).map(drop))?;
        // Its own edits may have signed doubts, which it answers too.
        let is_doubt = |&op: &Op| self.dossier().sides_of(op).is_some_and(<[Op]>::is_empty);
        let signed = self.graph().pieces(last..self.graph().end()).map(|it| it.first());
        marks.extend(signed.filter(is_doubt).chain([last]));
        for marks in marks.chunks(limits::SIDES) {
            last = self.edit(&Edit::Choose { at, marks: marks.into(), text: choice.text })?;
        }
        Ok(last)
    }

    /// Signs the undoing of a choice.
    pub fn reverse(&mut self, reversal: &Reversal) -> Result<Op, Refusal> {
        let mark = self.edit(&reversal.mark)?;
        for (splice, text) in &reversal.replacements {
            self.overwrite(splice, text)?;
        }
        Ok(mark)
    }
}
