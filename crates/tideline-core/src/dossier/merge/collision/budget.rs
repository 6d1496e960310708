//! What a survey may spend on one sentence.
//!
//! A sentence is always read with its neighbours, which costs a survey a fixed multiple of the text. All
//! else that can grow is paid for from one count of steps: comparing notes or deletions in pairs, reading
//! the sentence again as someone had it, and reading any other place. Whatever cannot be paid for is left
//! undone, and its question is answered with a mark, which a choice can settle.
//!
//! Marks therefore depend on the count, so it must be the same on every replica and in every survey. Unlike
//! a [reader's](super::reader) steps, it takes in only operations that count, is paid in the order of
//! the text or of ids, and begins afresh for each sentence. No price may count branches or rows, since
//! replicas cut logs into those as they arrive.

use std::cell::Cell;

use super::{inquiry::Inquiry, reader::Reader, stretch::Stretch};
use crate::{Char, limits, storable::store_fields};

/// A step is the work of reading one character. This is that of asking whether one edit had seen another.
pub(super) const COMPARISON_STEPS: usize = 2;
/// The same for a mark, a choice or a note of a move that is read in another place.
pub(super) const NOTE_STEPS: usize = 64;

/// What all the inquiries into one sentence have spent.
#[derive(Default)]
pub(super) struct Budget {
    spent: Cell<usize>,
    has_read_elsewhere: Cell<bool>,
    is_exhausted: Cell<bool>,
    reach: Cell<Option<Reach>>,
}

/// How far from a sentence and its neighbours a change can alter whether it is marked, though no note leads there.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reach {
    /// The first and the last character of the text that matters, unless that may be anywhere.
    pub ends: Option<(Char, Char)>,
}

store_fields!(Reach { ends });

impl<'a> Inquiry<'a> {
    /// The steps that it takes to read its stretch as one person had it.
    pub fn reading_steps(&self) -> usize {
        self.stretch.counted_chars + self.stretch.notes.len()
    }

    pub fn steps_left(&self) -> usize {
        let all = limits::SENTENCE_STEPS + limits::STEPS_PER_CHAR * self.stretch.counted_chars;
        all.saturating_sub(self.budget.spent.get())
    }

    /// Pays for some work before it is done, unless there are not so many steps left.
    pub fn spend(&self, steps: usize) -> Option<()> {
        let is_affordable = steps <= self.steps_left();
        self.budget.spent.update(|spent| spent + if is_affordable { steps } else { 0 });
        self.budget.is_exhausted.update(|it| it || !is_affordable);
        is_affordable.then_some(())
    }

    /// Does work whose price is known only afterwards, and which takes steps from the number that it is
    /// given. That is half of what is left, so that there is some for the rest if it fails.
    pub fn attempt<T>(&self, work: impl FnOnce(&mut usize) -> Option<T>) -> Option<T> {
        let allowed = self.steps_left() / 2;
        let mut left = allowed;
        let result = work(&mut left);
        // How far it had got on failing depends on the order of arrival.
        self.spend(if result.is_some() { allowed - left } else { allowed })?;
        result
    }

    /// Reads from one character to another in some other place, if it can pay for that.
    pub fn read_elsewhere(&self, ends: [Char; 2], reader: &mut Reader) -> Option<Stretch<'a>> {
        self.budget.has_read_elsewhere.set(true);
        self.attempt(|steps| Stretch::read_within(self.stretch.dossier, ends, steps, reader))
    }

    /// Notes that its mark depends on text that is further off than its neighbours.
    pub fn look_further(&self) {
        self.budget.reach.set(Some(Reach { ends: None }));
    }

    /// Notes that its mark depends on all the text of its document from there to a character.
    pub fn look_as_far_as(&self, char: Char) {
        let address = |it: &Char| self.stretch.dossier.text.address(*it);
        let ends = self.budget.reach.get().map_or(Some((char, char)), |it| it.ends);
        let ends = ends.map(|(one, other)| {
            let mut all = [one, other, char, self.stretch.chars[0]];
            all.sort_by_key(address);
            (all[0], all[3])
        });
        self.budget.reach.set(Some(Reach { ends }));
    }

    pub fn reach(&self) -> Option<Reach> {
        // Less may have to be spent in other places some day.
        let may_afford_more =
            self.budget.is_exhausted.get() && self.budget.has_read_elsewhere.get();
        if may_afford_more { Some(Reach { ends: None }) } else { self.budget.reach.get() }
    }
}
