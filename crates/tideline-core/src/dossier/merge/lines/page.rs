//! A document as it will read once a rewrite is signed, and which character will be in each slot.

use std::ops::Range;

use super::{Place, base::Base};
use crate::Anchor;

/// So many characters at a time are read in search of the start of a line.
const READ_BACK: u32 = 256;

pub(super) struct Page<'a> {
    base: &'a Base<'a>,
    /// The head of the first line, if the rewrite gives it another.
    pub new_lead: Option<Place>,
    /// All that is inserted, in the order in which it is signed.
    inserted: Vec<char>,
    /// Where each insertion begins in that, and the anchor whose surrounding formats it will be within.
    insertions: Vec<(u32, Anchor)>,
    /// Each stretch of the new text, after its position there.
    stretches: Vec<(u32, Source)>,
    /// How much of the new text has been laid out.
    pub length: u32,
    /// How much of the old text has been kept or passed over.
    done: u32,
}

/// Where a stretch begins.
#[derive(Clone, Copy)]
enum Source {
    /// At this position of the old text.
    Old(u32),
    /// So far into what is inserted.
    New(u32),
}

/// Laying it out, from the start on.
impl<'a> Page<'a> {
    pub fn new(base: &'a Base<'a>) -> Self {
        let (inserted, insertions, stretches) = Default::default();
        Self { base, new_lead: None, inserted, insertions, stretches, length: 0, done: 0 }
    }

    /// Keeps the old text up to a position.
    pub fn keep_until(&mut self, position: u32) {
        self.push(Source::Old(self.done), position - self.done);
        self.done = position;
    }

    /// Keeps the old text up to some positions, and deletes those.
    pub fn delete(&mut self, positions: Range<u32>) {
        self.keep_until(positions.start);
        self.done = positions.end;
    }

    /// Notes an insertion, and returns its offsets in all that is inserted.
    pub fn insert(&mut self, text: &str, anchor: Anchor) -> Range<u32> {
        let start = self.inserted.len() as u32;
        self.insertions.push((start, anchor));
        self.inserted.extend(text.chars());
        start..self.inserted.len() as u32
    }

    /// Shows inserted characters next, and returns their slots.
    pub fn show(&mut self, offsets: Range<u32>) -> Range<u32> {
        let start = self.length + 1;
        self.push(Source::New(offsets.start), offsets.len() as u32);
        start..self.length + 1
    }

    fn push(&mut self, source: Source, length: u32) {
        if length > 0 {
            self.stretches.push((self.length, source));
            self.length += length;
        }
    }
}

/// Reading it.
impl Page<'_> {
    /// The character in a slot. That of slot 0 is the head of the first line.
    pub fn place(&self, slot: u32) -> Option<Place> {
        let Some(position) = slot.checked_sub(1) else {
            return self.new_lead.or_else(|| Some(Place::Old(self.base.char_in(0))));
        };
        let &(start, source) =
            self.stretches.get(self.stretch_at(position)).filter(|_| position < self.length)?;
        match source {
            Source::Old(from) => self.base.char_at(from + position - start).map(Place::Old),
            Source::New(from) => Some(Place::New(from + position - start)),
        }
    }

    /// Each stretch of inserted text that shows: its position, and its offsets in all that is inserted.
    pub fn shown_insertions(&self) -> Vec<(u32, Range<u32>)> {
        let ends = self.stretches.iter().skip(1).map(|it| it.0).chain([self.length]);
        let stretch = |(&(start, source), end): (&(u32, Source), u32)| match source {
            Source::New(from) => Some((start, from..from + end - start)),
            Source::Old(_) => None,
        };
        self.stretches.iter().zip(ends).filter_map(stretch).collect()
    }

    /// Which insertion holds an inserted character, and the anchor that stands for that.
    pub fn insertion_of(&self, offset: u32) -> (u32, Anchor) {
        self.insertions[self.insertions.partition_point(|it| it.0 <= offset) - 1]
    }

    /// The letters from a position on.
    pub fn letters_from(&self, position: u32) -> impl Iterator<Item = char> {
        let later = (self.stretch_at(position)..self.stretches.len())
            .filter(move |_| position < self.length);
        later.flat_map(move |index| {
            let (start, source) = self.stretches[index];
            let end = self.stretches.get(index + 1).map_or(self.length, |it| it.0);
            let within = |from: u32| from + position.saturating_sub(start)..from + end - start;
            let (old, new) = match source {
                Source::Old(from) => (within(from), 0..0),
                Source::New(from) => (0..0, within(from)),
            };
            self.base
                .letters(old)
                .chain(self.inserted[new.start as usize..new.end as usize].iter().copied())
        })
    }

    /// Those of some slots at which a line begins.
    pub fn heads(&self, slots: Range<u32>) -> impl Iterator<Item = u32> {
        let first = slots.start.max(1);
        let newlines =
            (first..slots.end).zip(self.letters_from(first - 1)).filter(|it| it.1 == '\n');
        slots.contains(&0).then_some(0).into_iter().chain(newlines.map(|it| it.0))
    }

    /// The slot of the line after the one that begins at a slot.
    pub fn next_head(&self, slot: u32) -> Option<u32> {
        self.heads(slot + 1..self.length + 1).next()
    }

    /// The slot of the line before it.
    pub fn previous_head(&self, slot: u32) -> Option<u32> {
        let ends = (1..=slot).rev().step_by(READ_BACK as usize);
        ends.map(|end| end.saturating_sub(READ_BACK)..end).find_map(|it| self.heads(it).last())
    }

    fn stretch_at(&self, position: u32) -> usize {
        self.stretches.partition_point(|it| it.0 <= position).saturating_sub(1)
    }
}
