//! What an author signs whose page, or whose file, lacks some of the text that their peer holds.
//!
//! Their edit cannot hide a collision with what they have not seen. But that may yet be deleted or
//! excluded, and the edit would then pass for a witness of whatever was disputed before.

use std::{cell::Cell, ops::Range};

use super::{Recorder, inquiry::Inquiry};
use crate::{Char, Dossier, Edit, Op};

/// A change is in the surroundings of any sentence that is within so many characters of it.
const REACH_CHARS: usize = 6;
/// So many stretches of text are passed on each side in search of those. A save waits for that.
const STRETCHES: u32 = 128;
/// The most characters in one.
const STRETCH_CHARS: u32 = 64;

impl Recorder {
    /// On each side of a change that has text which the author lacks, a position in the sentence that is next for them.
    pub(super) fn neighbours_beyond_unseen(
        &self,
        dossier: &Dossier,
        root: Char,
        &Range { start, end }: &Range<u32>,
    ) -> Vec<u32> {
        if !self.is_limited {
            return Vec::new();
        }
        let earlier = (0..STRETCHES).map_while(|nth| start.checked_sub(nth * STRETCH_CHARS));
        let earlier = earlier.flat_map(|end| {
            let window = dossier.text.chars_at(root, end.saturating_sub(STRETCH_CHARS)..end);
            Vec::from_iter(window).into_iter().rev()
        });
        let later = dossier.text.chars_at(root, end..end.saturating_add(STRETCHES * STRETCH_CHARS));
        let found =
            [self.reach(dossier, earlier, Iterator::rev), self.reach(dossier, later, |it| it)];
        found.into_iter().flatten().map(|char| dossier.position_of(char)).collect()
    }

    /// The furthest character that a change reaches as the author has the text, if they lack any nearer one.
    /// Each of the `stretches` is read `outwards`.
    fn reach<Chars: Iterator<Item = Char>>(
        &self,
        dossier: &Dossier,
        stretches: impl Iterator<Item = Range<Char>>,
        outwards: impl Fn(Range<Char>) -> Chars,
    ) -> Option<Char> {
        let lacks_any = Cell::new(false);
        let has = |char| {
            let has_it = self.has_char(dossier, char);
            lacks_any.set(lacks_any.get() || !has_it);
            has_it
        };
        // Each character of a stretch hangs from the one before, so whoever lacks the first lacks them all.
        let seen = stretches
            .take(STRETCHES as usize)
            .filter(|it| has(it.start))
            .flat_map(outwards)
            .filter(|&it| has(it));
        seen.take(REACH_CHARS).last().filter(|_| lacks_any.get())
    }

    /// A doubt in a sentence of which the author lacks some change, if it may be disputed without that.
    pub(super) fn doubt_of_the_unaware(&self, inquiry: &Inquiry) -> Option<Edit> {
        let (dossier, chars) = (inquiry.stretch.dossier, &inquiry.stretch.chars);
        let has_rivals = || {
            let sides = self.sides_unless_crossing(inquiry).unwrap_or_default();
            sides.into_iter().filter(|&side| self.has_op(dossier, side)).count() > 1
        };
        let is_due =
            self.doubt_of_colleagues_note(inquiry).is_some() || !inquiry.is_plain() && has_rivals();
        let mut letters = inquiry.shown_cells().take_while(|_| is_due).map(|cell| chars[cell]);
        Some(Edit::Mark { at: letters.find(|&it| self.has_char(dossier, it))?, sides: Vec::new() })
    }

    fn has_char(&self, dossier: &Dossier, char: Char) -> bool {
        self.has_op(dossier, dossier.graph.origin(char).0)
    }

    fn has_op(&self, dossier: &Dossier, op: Op) -> bool {
        let (branch, seq) = dossier.graph.position(op);
        self.has_shown(dossier, branch, seq)
    }
}
