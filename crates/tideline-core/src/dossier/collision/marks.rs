//! Where marks and choices are, and which marks each choice settles.

use std::ops::Range;

use imbl::OrdSet;

use crate::{Char, Edit, Op, bits::Bits, graph::Effect};

#[derive(Clone, Debug, Default)]
pub(super) struct Marks {
    /// Each mark and choice, after the character that it is at.
    placed: OrdSet<(Char, Op)>,
    /// The characters that have any, which few do.
    places: Bits,
    /// Each choice, after each mark that it settles.
    settled: OrdSet<(Op, Op)>,
}

impl Marks {
    pub fn take_in(&mut self, op: Op, effect: &Effect) {
        if let Effect::Edit(Edit::Mark { at, .. } | Edit::Choose { at, .. }) = effect {
            self.placed.insert((*at, op));
            self.places.insert(*at);
        }
        if let Effect::Edit(Edit::Choose { marks, .. }) = effect {
            self.settled.extend(marks.iter().map(|&mark| (mark, op)));
        }
    }

    /// The marks and choices at up to 64 characters.
    pub fn at(&self, chars: Range<Char>) -> impl Iterator<Item = (Char, Op)> {
        let has_any = self.places.window(chars.start, chars.len() as u32) != 0;
        let placed = has_any.then(|| self.placed.range((chars.start, Op(0))..(chars.end, Op(0))));
        placed.into_iter().flatten().copied()
    }

    /// The choices that settle a mark.
    pub fn choices_of(&self, mark: Op) -> impl Iterator<Item = Op> {
        self.settled.range((mark, Op(0))..=(mark, Op(u32::MAX))).map(|&(_, choice)| choice)
    }
}
