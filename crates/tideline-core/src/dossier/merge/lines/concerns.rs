//! What a rewrite claims and marks, when it was worked out from a file and not watched as it was made.

use super::Rewrite;
use crate::{Author, Char, ClaimKind, Edit, Op, Refusal};

/// The text that a rewrite may concern, besides what it inserts and deletes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Concerns {
    /// Passages that it keeps, though they may be others which only read the same.
    pub unsure: Vec<Vec<Char>>,
    /// The places between which words may have moved.
    pub ties: Vec<Tie>,
    /// Where a person must look, whatever colleagues have done.
    pub marked: Vec<Spot>,
}

/// Some places that are one change.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tie {
    /// The passages that it changes, each in reading order.
    pub old: Vec<Vec<Char>>,
    /// Some characters of each passage that it writes.
    pub new: Vec<Spot>,
}

/// A character of the text that results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spot {
    /// One that is there already.
    Kept(Char),
    /// The one that the rewrite inserts at this position.
    Written(u32),
}

impl Rewrite {
    /// The same, to be signed with these claims and marks.
    #[must_use]
    pub fn concerning(self, concerns: Concerns) -> Self {
        Self { concerns, ..self }
    }

    /// Whether it marks any text outright.
    pub fn marks_text(&self) -> bool {
        !self.concerns.marked.is_empty()
    }

    /// The character at a spot, given all that have been `inserted`.
    fn char_at(&self, spot: Spot, inserted: &[Char]) -> Option<Char> {
        let position = match spot {
            Spot::Kept(char) => return Some(char),
            Spot::Written(position) => position,
        };
        let earlier = self.insertions.partition_point(|it| it.0 <= position).checked_sub(1)?;
        let (start, offsets) = &self.insertions[earlier];
        let offset = offsets.clone().nth((position - start) as usize)?;
        inserted.get(offset as usize).copied()
    }
}

impl Concerns {
    /// About how many ranges they come to.
    pub(super) fn edits(&self) -> usize {
        let tied = self.ties.iter().map(|it| 2 * it.old.len() + it.new.len());
        self.unsure.len() + tied.sum::<usize>() + 2 * self.marked.len()
    }
}

impl Author<'_> {
    /// Signs the claims that go before a rewrite, so that no revocation can keep its edits without them.
    pub(super) fn claim_before(&mut self, rewrite: &Rewrite) -> Result<(), Refusal> {
        self.claim(&rewrite.concerns.unsure, ClaimKind::Apart)?;
        rewrite.concerns.ties.iter().try_for_each(|tie| self.claim(&tie.old, ClaimKind::Together))
    }

    /// Signs the claims and marks that name what it has `inserted`.
    pub(super) fn claim_after(
        &mut self,
        rewrite: &Rewrite,
        inserted: &[Char],
    ) -> Result<(), Refusal> {
        let chars = |spots: &[Spot]| {
            Vec::from_iter(spots.iter().filter_map(|&it| rewrite.char_at(it, inserted)))
        };
        for Tie { old, new } in rewrite.concerns.ties.iter().filter(|it| !it.new.is_empty()) {
            self.claim(&[&old[..], &[chars(new)]].concat(), ClaimKind::Together)?;
        }
        for at in chars(&rewrite.concerns.marked) {
            self.claim(&[vec![at]], ClaimKind::Apart)?;
            let claim = Op(self.graph().end().0 - 1);
            self.edit(&Edit::Mark { at, sides: vec![claim] })?;
        }
        Ok(())
    }
}
