//! Changes that are proposed, and are no part of the text until someone accepts them.
//!
//! 1. A suggestion is a record, like a comment. It makes no characters, so nothing that reads text can meet it.
//! 2. Whoever accepts one [types it](answering) as their own edit, and then signs an answer that names those
//!    edits. It therefore outlasts the exclusion of whoever suggested it.
//! 3. Of several acceptances that count, one copy shows. The others are *spare*, and hidden: see [`index`].
//! 4. Whoever edits a copy first signs that they rely on it, and such a copy is never spare. So no work
//!    vanishes with one. If two people have each edited their own, both show, and are marked like any collision.
//! 5. An acceptance and a rejection that neither settles are [in dispute](disputes).

mod answering;
mod disputes;
mod index;
mod placing;

use std::ops::Range;

pub use answering::Answering;
pub use disputes::OppositeAnswers;
pub(super) use {answering::Reliance, index::Index};

use super::{ActError, Dossier, View};
use crate::{
    Answer, Char, Edit, Op, OpId, Suggested,
    graph::{Effect, Graph},
};

/// A suggestion that waits for an answer, where it is in the present text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suggestion<'a> {
    /// Its latest wording, which is what an answer names.
    pub op: Op,
    /// Its first wording, by which it is known for life.
    pub original: Op,
    /// What it proposes.
    pub suggested: &'a Suggested,
    /// The root of the document that it is in now.
    pub root: Char,
    /// The text that it would replace.
    pub positions: Range<u32>,
    /// Whether that text has changed since, or an earlier wording has been accepted. It can then only be rejected.
    pub is_outdated: bool,
    /// The characters by which it was placed.
    pub ends: [Char; 2],
}

impl Graph {
    /// What an operation proposes, if it is a suggestion.
    pub fn suggested(&self, op: Op) -> Option<&Suggested> {
        match self.piece(op).effect() {
            Effect::Edit(Edit::Suggest(suggested)) => Some(suggested),
            _ => None,
        }
    }

    /// What an operation says, if it is the answer to a suggestion.
    pub fn answer(&self, op: Op) -> Option<&Answer> {
        match self.piece(op).effect() {
            Effect::Edit(Edit::Answer(answer)) => Some(answer),
            _ => None,
        }
    }
}

impl<'a> View<'a> {
    /// Every wording that counts, answered or not, in order of arrival.
    pub fn every_suggestion(&self) -> Vec<(Op, &'a Suggested)> {
        let counted = self.dossier.catalogue.reviewing.iter().filter(|&&op| self.counts(op));
        counted.filter_map(|&op| Some((op, self.graph().suggested(op)?))).collect()
    }

    /// The wordings whose acceptances count, of those that came from an operation on, in order of arrival.
    pub fn accepted_since(&self, since: Op) -> Vec<Op> {
        let late = self.dossier.catalogue.reviewing.iter().rev().take_while(|&&op| op >= since);
        let answers = late.filter(|&&op| self.counts(op)).filter_map(|&op| self.graph().answer(op));
        let mut all = Vec::from_iter(answers.filter(|it| it.accepts).map(|it| it.suggestion));
        all.reverse();
        all
    }

    /// What each waiting suggestion proposes, after the root of the document that it was made in, listed or not.
    /// This reads no text.
    pub fn waiting_suggestions(&self) -> Vec<(Char, &'a Suggested)> {
        let review = self.review();
        let waiting = review.waiting().filter_map(|op| self.graph().suggested(op));
        waiting.map(|it| (self.dossier.root_of(it.first), it)).collect()
    }
}

impl Dossier {
    /// The suggestion to put `text` in place of what is at some positions. Its time is left for the signer.
    pub fn plan_suggestion(
        &self,
        root: Char,
        positions: Range<u32>,
        text: String,
    ) -> Result<Suggested, ActError> {
        let near = |around| self.chars_at(root, around).collect();
        self.plan_among((root, self.length(root)), near, positions, text)
    }

    /// The same in an earlier text of a document, which is given by its characters.
    pub fn plan_suggestion_in(
        &self,
        (root, chars): (Char, &[Char]),
        positions: Range<u32>,
        text: String,
    ) -> Result<Suggested, ActError> {
        let near =
            |it: Range<u32>| chars[it.start as usize..chars.len().min(it.end as usize)].into();
        self.plan_among((root, chars.len() as u32), near, positions, text)
    }

    fn plan_among(
        &self,
        (root, length): (Char, u32),
        chars_at: impl Fn(Range<u32>) -> Vec<Char>,
        positions: Range<u32>,
        text: String,
    ) -> Result<Suggested, ActError> {
        let (at, delete) = (positions.start, positions.len() as u32);
        if positions.end > length || positions.end < at {
            return Err(ActError::OutOfRange { at, delete, length });
        }
        let chars = chars_at(at.saturating_sub(1)..positions.end.saturating_add(1));
        let (before, rest) = chars.split_at(usize::from(at > 0));
        let (replaced, after) = rest.split_at(delete as usize);
        let first = *replaced.first().or(before.first()).unwrap_or(&root);
        Ok(Suggested {
            first,
            last: *replaced.last().or(after.first()).unwrap_or(&first),
            was: self.spell(replaced),
            text,
            formats: Vec::new(),
            claimed_author: String::new(),
            claimed_at_s: 0,
            replaces: None,
        })
    }

    /// The first wording of a suggestion.
    pub fn original_wording(&self, wording: Op) -> Op {
        self.catalogue.first_of_chain(wording)
    }

    /// The latest wording of the suggestion whose first has this id, if that waits for an answer.
    pub fn waiting_wording(&self, id: OpId) -> Option<Op> {
        self.review.waiting.get(self.catalogue.by_id.get(&id)?).copied()
    }

    /// As [`Dossier::was_accepted`], for the suggestion whose first wording has this id.
    pub fn is_accepted(&self, id: OpId) -> bool {
        self.catalogue.by_id.get(&id).is_some_and(|&it| self.review.has_acceptance(it))
    }

    /// Whether any wording of a suggestion has an acceptance that counts.
    pub fn was_accepted(&self, wording: Op) -> bool {
        self.review.has_acceptance(self.original_wording(wording))
    }
}
