//! Requests that crossed with steps on their way to the editor.
//!
//! An edit that none of those steps touched is moved along and saved, for the editor is sure to
//! have moved it in the same way. Any other is sent back, so the two sides need agree on no rule for
//! overlaps. So is one that crossed with its own author's, unless it is [overtaking](super::overtaking).

use std::{collections::VecDeque, ops::Range};

use tideline_core::Spans;

use super::protocol::Step;

/// An editor that is further behind than this is better off catching up first.
const REMEMBERED_STEPS: usize = 4096;

/// The last version that the editor was sent, and the steps that led to it.
#[derive(Default)]
pub(super) struct Sent {
    version: Option<u32>,
    /// Each step with the version that its message followed. A message with no steps has an empty entry.
    steps: VecDeque<(u32, Option<Shift>)>,
    /// The last version whose steps had an edit by the editor's own user.
    own_version: u32,
}

#[derive(Clone, Copy)]
struct Shift {
    at: u32,
    delete: u32,
    insert: u32,
}

impl From<&Step> for Shift {
    fn from(&Step { at, delete, ref insert }: &Step) -> Self {
        Self { at, delete, insert: insert.chars().count() as u32 }
    }
}

/// Moves successive edits of one text past some steps of it, up to the first edit that those touch. If
/// none is touched, the steps are left as they are after the edits.
pub(super) fn exchange(edits: &[Vec<Step>], theirs: &mut [Step]) -> Vec<Vec<Step>> {
    let carry = |steps: &Vec<Step>| {
        let mut steps = steps.clone();
        for step in theirs.iter_mut() {
            step.at = Shift::from(&*step).cross(&mut steps, &mut Spans::default(), true)?.at;
        }
        Some(steps)
    };
    edits.iter().map_while(carry).collect()
}

impl Sent {
    /// Nothing that the editor sends from now on can be about an earlier version.
    pub fn at(version: u32) -> Self {
        Self { version: Some(version), ..Self::default() }
    }

    pub fn is_nothing(&self) -> bool {
        self.version.is_none()
    }

    pub fn is_last(&self, version: u32) -> bool {
        self.version == Some(version)
    }

    pub fn add(&mut self, steps: &[Step], version: u32) {
        let Some(base) = self.version.replace(version) else { return };
        self.steps.extend(steps.iter().map(|step| (base, Some(step.into()))));
        self.steps.extend(steps.is_empty().then_some((base, None)));
        while let Some(&(oldest, _)) =
            self.steps.front().filter(|_| self.steps.len() > REMEMBERED_STEPS)
        {
            self.steps.drain(..self.steps.partition_point(|&(base, _)| base == oldest));
        }
    }

    /// Notes that the last steps had an edit by the editor's own user.
    pub fn note_own(&mut self) {
        self.own_version = self.version.unwrap_or(0);
    }

    /// Whether any steps since version `base` had.
    pub fn has_own_since(&self, base: u32) -> bool {
        base < self.own_version
    }

    /// Successive edits of version `base` as edits of the last, up to the first that something has
    /// touched. Their formats are moved with them.
    pub fn carry_edits(
        &self,
        base: u32,
        edits: impl IntoIterator<Item = (Vec<Step>, Spans)>,
    ) -> Vec<(Vec<Step>, Spans)> {
        let Some(mut shifts) = self.since(base).map(Vec::from_iter) else { return Vec::new() };
        // The editor may put its user's other typing on either side of its own.
        let wins_ties = !self.has_own_since(base);
        let carry = |(mut steps, mut formats): (Vec<Step>, Spans)| {
            for shift in &mut shifts {
                *shift = shift.cross(&mut steps, &mut formats, wins_ties)?;
            }
            Some((steps, formats))
        };
        edits.into_iter().map_while(carry).collect()
    }

    /// Positions in version `base` as positions in the last.
    pub fn carry<const N: usize>(&self, base: u32, positions: [u32; N]) -> Option<[u32; N]> {
        Some(self.since(base)?.fold(positions, |positions, it| positions.map(|at| it.carry(at))))
    }

    fn since(&self, base: u32) -> Option<impl Iterator<Item = Shift>> {
        let first = self.steps.partition_point(|&(earlier, _)| earlier < base);
        let known = self.steps.get(first).map(|&(version, _)| version).or(self.version);
        (known == Some(base)).then(|| self.steps.range(first..).filter_map(|&(_, shift)| shift))
    }
}

impl Shift {
    /// Moves an edit past this, unless they touch, and returns this as it is after that edit.
    fn cross(self, edit: &mut [Step], formats: &mut Spans, wins_ties: bool) -> Option<Self> {
        let mut after_ours = self;
        for ours in edit {
            // Of two insertions at one place, the editor puts its own first. But how lines are signed
            // depends on what follows them, and after a crash they are looked for as the editor had them.
            let is_tie = wins_ties
                && ours.at == self.at
                && (ours.delete, self.delete) == (0, 0)
                && !ours.insert.contains('\n');
            let is_before = ours.at.checked_add(ours.delete)? < self.at;
            if !(is_tie || is_before || ours.at > self.at + self.delete) {
                return None;
            }
            if ours.at <= self.at {
                after_ours.at = (after_ours.at + ours.insert.chars().count() as u32)
                    .checked_sub(ours.delete)?;
            }
            ours.at = self.carry(ours.at);
        }
        for span in &mut formats.spans {
            span.slots = after_ours.carry_slots(&span.slots);
        }
        Some(after_ours)
    }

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
        sent.carry_edits(1, [(vec![ours], Spans::default())]).pop().map(|edit| edit.0[0].at)
    }

    #[test]
    fn an_edit_moves_past_what_does_not_touch_it() {
        assert_eq!(crossed(step(5, 1, ""), step(1, 3, "🌊")), Some(3));
        assert_eq!(crossed(step(5, 1, ""), step(7, 3, "x")), Some(5));
        assert_eq!(crossed(step(5, 0, "a"), step(5, 0, "b")), Some(5));
    }

    #[test]
    fn successive_edits_are_moved_up_to_the_first_that_was_touched() {
        let mut sent = Sent::at(1);
        sent.add(&[step(5, 2, "x")], 2);
        let ours = [step(0, 0, "abc"), step(7, 0, "d"), step(12, 0, "e"), step(9, 1, "")];
        let edits =
            ours.into_iter().chain([step(0, 0, "f")]).map(|it| (vec![it], Spans::default()));
        let carried = sent.carry_edits(1, edits);
        assert_eq!(Vec::from_iter(carried.iter().map(|it| it.0[0].at)), [0, 7, 11]);
    }

    #[test]
    fn formats_stay_on_their_characters() {
        // Ours types two characters at 5, and formats them and the three that follow.
        let crossed = |theirs: Step| {
            let mut sent = Sent::at(1);
            sent.add(&[theirs], 2);
            let span = Span { attribute: Attribute::BOLD, slots: 6..11, value: 0 };
            let formats = Spans { values: vec!["1".into()], spans: vec![span] };
            let mut carried = sent.carry_edits(1, [(vec![step(5, 0, "ab")], formats)]);
            carried[0].1.spans.remove(0).slots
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
        assert_eq!(crossed(step(5, 0, "a\nb"), step(5, 0, "x")), None);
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
