//! Requests that crossed with steps on their way to the editor.
//!
//! An edit that none of those steps touched is moved along and saved, for the editor is sure to
//! have moved it in the same way. Any other is sent back, so the two sides need agree on no rule for
//! overlaps.

use std::{collections::VecDeque, ops::Range};

use tideline_core::Spans;

use super::protocol::Step;

/// An editor that is further behind than this is better off catching up first.
const REMEMBERED_STEPS: usize = 4096;

/// The last version that the editor was sent, and the steps that led to it.
#[derive(Default)]
pub(super) struct Sent {
    version: Option<u32>,
    /// Each step with the version that its message followed.
    steps: VecDeque<(u32, Shift)>,
}

#[derive(Clone, Copy)]
struct Shift {
    at: u32,
    delete: u32,
    insert: u32,
}

impl Sent {
    /// Nothing that the editor sends from now on can be about an earlier version.
    pub fn at(version: u32) -> Self {
        Self { version: Some(version), steps: VecDeque::new() }
    }

    pub fn is_nothing(&self) -> bool {
        self.version.is_none()
    }

    pub fn is_last(&self, version: u32) -> bool {
        self.version == Some(version)
    }

    pub fn add(&mut self, steps: &[Step], version: u32) {
        let Some(base) = self.version.replace(version) else { return };
        self.steps.extend(steps.iter().map(|&Step { at, delete, ref insert }| {
            (base, Shift { at, delete, insert: insert.chars().count() as u32 })
        }));
        while let Some(&(oldest, _)) =
            self.steps.front().filter(|_| self.steps.len() > REMEMBERED_STEPS)
        {
            self.steps.drain(..self.steps.partition_point(|&(base, _)| base == oldest));
        }
    }

    /// An edit of version `base` as an edit of the last, unless something has touched it.
    /// Its formats are moved with it.
    pub fn carry_edit(
        &self,
        base: u32,
        mut edit: Vec<Step>,
        formats: &mut Spans,
    ) -> Option<Vec<Step>> {
        for theirs in self.since(base)? {
            let mut after_ours = theirs;
            for ours in &mut edit {
                // Of two insertions at one place, the editor puts its own first.
                let is_tie = ours.at == theirs.at && ours.delete == 0 && theirs.delete == 0;
                let is_before = ours.at.checked_add(ours.delete)? < theirs.at;
                if !(is_tie || is_before || ours.at > theirs.at + theirs.delete) {
                    return None;
                }
                if ours.at <= theirs.at {
                    after_ours.at = (after_ours.at + ours.insert.chars().count() as u32)
                        .checked_sub(ours.delete)?;
                }
                ours.at = theirs.carry(ours.at);
            }
            for span in &mut formats.spans {
                span.slots = after_ours.carry_slots(&span.slots);
            }
        }
        Some(edit)
    }

    /// Positions in version `base` as positions in the last.
    pub fn carry<const N: usize>(&self, base: u32, positions: [u32; N]) -> Option<[u32; N]> {
        Some(self.since(base)?.fold(positions, |positions, it| positions.map(|at| it.carry(at))))
    }

    fn since(&self, base: u32) -> Option<impl Iterator<Item = Shift>> {
        let first = self.steps.partition_point(|&(earlier, _)| earlier < base);
        let known = self.steps.get(first).map(|&(version, _)| version).or(self.version);
        (known == Some(base)).then(|| self.steps.range(first..).map(|&(_, shift)| shift))
    }
}

impl Shift {
    fn carry(self, position: u32) -> u32 {
        if position <= self.at {
            return position;
        }
        (position.max(self.at + self.delete) - self.delete).saturating_add(self.insert)
    }

    /// What is left of some slots. Text that is inserted at either end of them stays outside.
    fn carry_slots(self, slots: &Range<u32>) -> Range<u32> {
        let slot_after = |slot: u32, nudge: u32| match slot.checked_sub(1) {
            Some(position) if position.saturating_add(nudge) > self.at => {
                (position.max(self.at + self.delete) - self.delete).saturating_add(self.insert + 1)
            }
            _ => slot,
        };
        slot_after(slots.start, 1)..slot_after(slots.end, 0)
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{Attribute, Span};

    use super::*;

    fn step(at: u32, delete: u32, insert: &str) -> Step {
        Step { at, delete, insert: insert.into() }
    }

    fn crossed(ours: Step, theirs: Step) -> Option<u32> {
        let mut sent = Sent::at(1);
        sent.add(&[theirs], 2);
        sent.carry_edit(1, vec![ours], &mut Spans::default()).map(|edit| edit[0].at)
    }

    #[test]
    fn an_edit_moves_past_what_does_not_touch_it() {
        assert_eq!(crossed(step(5, 1, ""), step(1, 3, "🌊")), Some(3));
        assert_eq!(crossed(step(5, 1, ""), step(7, 3, "x")), Some(5));
        assert_eq!(crossed(step(5, 0, "a"), step(5, 0, "b")), Some(5));
    }

    #[test]
    fn formats_stay_on_their_characters() {
        // Ours types two characters at 5, and formats them and the three that follow.
        let crossed = |theirs: Step| {
            let mut sent = Sent::at(1);
            sent.add(&[theirs], 2);
            let span = Span { attribute: Attribute::BOLD, slots: 6..11, value: 0 };
            let mut formats = Spans { values: vec!["1".into()], spans: vec![span] };
            sent.carry_edit(1, vec![step(5, 0, "ab")], &mut formats).unwrap();
            formats.spans.remove(0).slots
        };
        assert_eq!(crossed(step(1, 3, "x")), 4..9);
        assert_eq!(crossed(step(5, 0, "x")), 6..12);
        assert_eq!(crossed(step(7, 5, "")), 6..10);
        assert_eq!(crossed(step(8, 0, "x")), 6..11);
    }

    #[test]
    fn an_edit_that_was_touched_is_sent_back() {
        for theirs in [step(4, 1, ""), step(5, 0, "x"), step(6, 1, ""), step(7, 0, "x")] {
            assert_eq!(crossed(step(5, 2, ""), theirs), None);
        }
    }

    #[test]
    fn a_version_that_is_forgotten_is_never_half_remembered() {
        let mut sent = Sent::at(1);
        sent.add(&vec![step(0, 0, "x"); REMEMBERED_STEPS], 2);
        sent.add(&[step(0, 0, "x")], 3);
        assert_eq!(
            [1, 2, 3, 4].map(|base| sent.carry(base, [9])),
            [None, Some([10]), Some([9]), None]
        );
    }
}
