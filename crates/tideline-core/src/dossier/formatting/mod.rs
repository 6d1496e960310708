//! Formatting: which value each attribute has at each character.
//!
//! Taking in a [`Format`] only files it by rank, so a flood of them costs a logarithm each. What
//! they add up to is worked out when somebody reads the document, in one sweep.
//!
//! Formatting is read and written by *slot*. Slot 0 is a document's root, and slot `n + 1` is the
//! character at position `n`. So the paragraph that starts at position `n` has its style in slot `n`.

mod boundary;
mod excluded;
mod index;
mod left_behind;
mod missed_numbers;
mod moved_styles;
mod orphans;
mod records;
mod reformatting;
mod restoration;
mod revived;
mod rivals;
mod signing;
mod spans;
mod sweep;
mod unseen_text;

use std::{collections::BTreeMap, ops::Range};

use boundary::{Boundary, Slots};
pub use excluded::Reformatting;
pub(super) use index::Formats;
use index::Ranked;
pub use orphans::Orphans;
pub(super) use restoration::CopyFormatting;
pub use rivals::RivalFormats;
pub use signing::Replaced;
pub use spans::{Span, Spans};
use sweep::{Segment, sweep};

use super::{Dossier, View};
use crate::{Attribute, Char, Edit, Format, Op, graph::Effect};

/// The formatting of one document. It is tied to characters and not to positions, so it stays right
/// however the text changes, until a format is added or excluded.
#[derive(Clone, Debug)]
pub struct Formatting {
    root: Char,
    /// The formats from which it was worked out.
    formats: Ranked,
    /// The stretches that have a value, in reading order.
    segments: BTreeMap<Attribute, Vec<Segment>>,
}

impl View<'_> {
    /// The formatting of the document with this root.
    pub fn formatting(&self, root: Char) -> Formatting {
        Formatting::from_formats(self.dossier, root, self.formats().of(root))
    }

    /// The same, by slot.
    pub fn spans(&self, root: Char) -> Spans {
        self.formatting(root).spans(self, std::slice::from_ref(&(0..u32::MAX)))
    }

    /// Whether any format counts in the document with this root.
    pub fn has_formats(&self, root: Char) -> bool {
        !self.formats().of(root).is_empty()
    }
}

impl Formatting {
    fn from_formats(dossier: &Dossier, root: Char, formats: Ranked) -> Self {
        let segments = Attribute::all().map(|it| (it, sweep(dossier, root, formats.ascending(it))));
        Self { root, segments: segments.collect(), formats }
    }

    /// The values within some ranges of slots, which must ascend and not overlap.
    pub fn spans(&self, view: &View, ranges: &[Range<u32>]) -> Spans {
        let mut spans = spans::Builder::default();
        if self.formats.is_empty() {
            return spans.finish();
        }
        let slots = Slots::new(view, self.root);
        for (&attribute, segments) in &self.segments {
            for range in ranges {
                let first = segments.partition_point(|it| slots.at(it.end) <= range.start);
                for segment in &segments[first..] {
                    let start = slots.at(segment.start);
                    if start >= range.end {
                        break;
                    }
                    let shown = start.max(range.start)..slots.at(segment.end).min(range.end);
                    spans.push(view.dossier, attribute, shown, segment.format);
                }
            }
        }
        spans.finish()
    }

    /// Whether the same formats count now as when the formatting was worked out.
    pub fn is_current(&self, dossier: &Dossier) -> bool {
        dossier.formats.of(self.root).is_copy_of(&self.formats)
    }

    /// Brings the formatting up to the present, and returns the slots that may have changed.
    pub fn refresh(&mut self, dossier: &Dossier) -> Vec<Range<u32>> {
        if self.is_current(dossier) {
            return Vec::new();
        }
        let formats = dossier.formats.of(self.root);
        let old = std::mem::replace(self, Self::from_formats(dossier, self.root, formats));
        let view = dossier.now();
        let slots = Slots::new(&view, self.root);
        let changed = old.segments.values().zip(self.segments.values()).flat_map(|(old, new)| {
            let same_start = old.iter().zip(new).take_while(|(old, new)| old == new).count();
            let (old, new) = (&old[same_start..], &new[same_start..]);
            let ends = old.iter().rev().zip(new.iter().rev());
            let same_end = ends.take_while(|(old, new)| old == new).count();
            [old, new].map(|segments| &segments[..segments.len() - same_end])
        });
        let extent = |it: &[Segment]| Some(slots.at(it.first()?.start)..slots.at(it.last()?.end));
        changed.filter_map(extent).collect()
    }

    /// The format that gives a character, shown or not, its value for an attribute.
    fn in_force(&self, dossier: &Dossier, attribute: Attribute, char: Char) -> Option<Op> {
        let (segments, place) = (self.segments.get(&attribute)?, Boundary::Before(char));
        let is_reached = |boundary: Boundary| boundary.order(dossier) <= place.order(dossier);
        let segment = segments.get(segments.partition_point(|it| is_reached(it.end)))?;
        is_reached(segment.start).then_some(segment.format)
    }
}

impl Dossier {
    fn format_of(&self, op: Op) -> Option<&Format> {
        match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Format(format)) => Some(format),
            _ => None,
        }
    }

    fn value_of(&self, format: Op) -> &str {
        self.format_of(format).map_or("", |format| &format.value)
    }
}
