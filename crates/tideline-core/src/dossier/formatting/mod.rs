//! Formatting: which value each attribute has at each character.
//!
//! Taking in a [`Format`] only files it by rank, so a flood of them costs a logarithm each. What
//! they add up to is worked out when somebody reads the document, in one sweep.
//!
//! Formatting is read and written by *slot*. Slot 0 is a document's root, and slot `n + 1` is the
//! character at position `n`. So the paragraph that starts at position `n` has its style in slot `n`.

mod again;
mod boundary;
mod excluded;
mod first_head;
mod index;
mod layer;
mod left_behind;
mod moved_styles;
mod orphans;
mod records;
mod reformatting;
mod replacing;
mod restoration;
mod revived;
mod rivals;
mod signing;
mod spans;
mod sweep;
mod undoing;
mod unseen_text;

use std::{collections::BTreeMap, ops::Range};

pub use again::FormatAgain;
use boundary::Slots;
pub use excluded::Reformatting;
pub(super) use index::Formats;
use index::Ranked;
pub(super) use layer::{Layer, Layers};
pub(super) use left_behind::OF_WORDS;
pub use orphans::Orphans;
pub(super) use restoration::CopyFormatting;
pub use rivals::RivalFormats;
pub use signing::Replaced;
pub use spans::{Span, Spans};
use sweep::{Segment, sweep};

use super::{Dossier, View};
use crate::{Attribute, Char, Edit, Format, Growth, Op, graph::Effect};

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

    /// What it gives a text that has these characters in reading order, shown or not, by that text's slots.
    pub fn spans_of(&self, root: Char, chars: &[Char]) -> Spans {
        let (formatting, mut spans) = (self.formatting(root), spans::Builder::default());
        for (&attribute, _) in formatting.segments.iter().filter(|it| !it.1.is_empty()) {
            let first = if attribute == Attribute::PARAGRAPH {
                self.head_before(root, chars.first().copied())
            } else {
                root
            };
            for (slot, &char) in (0..).zip([&first].into_iter().chain(chars)) {
                if let Some(format) = formatting.in_force(self.dossier, attribute, char) {
                    spans.push(self.dossier, attribute, slot..slot + 1, format);
                }
            }
        }
        spans.finish()
    }

    /// A function that finds the format in force for an attribute at a character of this document, even
    /// if that is one which removes the attribute.
    pub fn formats_in_force(&self, root: Char) -> impl Fn(Attribute, Char) -> Option<Op> {
        let layers = Attribute::all().map(|it| (it, Layer::new(self, root, it)));
        let layers = BTreeMap::from_iter(layers);
        move |attribute, char| layers.get(&attribute)?.format_at(char)
    }

    /// Whether any format counts in the document with this root, besides records of its lines.
    pub fn has_formats(&self, root: Char) -> bool {
        let formats = self.formats().of(root);
        let mut looks = Attribute::all().filter(|it| !it.is_line_record());
        !formats.is_empty() && looks.any(|it| formats.ascending(it).next().is_some())
    }
}

impl Formatting {
    fn from_formats(dossier: &Dossier, root: Char, formats: Ranked) -> Self {
        let looks = Attribute::all().filter(|it| !it.is_line_record());
        let segments = looks.map(|it| (it, sweep(dossier, root, formats.ascending(it))));
        Self { root, segments: segments.collect(), formats }
    }

    /// The values within some ranges of slots, which must ascend and not overlap.
    pub fn spans(&self, view: &View, ranges: &[Range<u32>]) -> Spans {
        let mut spans = spans::Builder::default();
        if self.formats.is_empty() {
            return spans.finish();
        }
        let slots = Slots::new(view, self.root);
        let needs_head = ranges.first().is_some_and(|it| it.start == 0);
        let head = if needs_head { self.formats.first_head(view, self.root) } else { self.root };
        for (&attribute, segments) in &self.segments {
            let slot_at = |boundary| match attribute {
                Attribute::PARAGRAPH => slots.of_style(boundary, head),
                _ => slots.at(boundary),
            };
            for range in ranges {
                let first = segments.partition_point(|it| slot_at(it.end) <= range.start);
                for segment in &segments[first..] {
                    let start = slot_at(segment.start);
                    if start >= range.end {
                        break;
                    }
                    let shown = start.max(range.start)..slot_at(segment.end).min(range.end);
                    let mut push =
                        |slots| spans.push(view.dossier, attribute, slots, segment.format);
                    match view.dossier.is_for_heads(segment.format) {
                        true => slots.heads(shown).into_iter().for_each(|it| push(it..it + 1)),
                        false => push(shown),
                    }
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
        // The first line's style may be on a hidden character, which has no slot of its own.
        let has_lead = |it: &Self| it.formats.ascending(Attribute::SEAM).next().is_some();
        let first_line = (has_lead(&old) || has_lead(self)).then_some(0..1);
        changed.filter_map(extent).chain(first_line).collect()
    }

    /// The format that gives a character, shown or not, its value for an attribute.
    fn in_force(&self, dossier: &Dossier, attribute: Attribute, char: Char) -> Option<Op> {
        let format = layer::in_force(dossier, self.segments.get(&attribute)?, char)?;
        (!dossier.is_for_heads(format) || dossier.is_head(char)).then_some(format)
    }
}

impl Dossier {
    /// Whether a character is a root or a newline, and so holds the style of the line after it.
    pub(super) fn is_head(&self, char: Char) -> bool {
        self.is_newline(char) || self.root_of(char) == char
    }

    /// Whether any line of a document has a style.
    pub(super) fn has_styles(&self, root: Char) -> bool {
        !self.formats.styles(self, root).is_empty()
    }

    /// The positions that a format covers in the present text, unless it covers nothing.
    pub(super) fn extent_of(&self, format: &Format) -> Option<Range<u32>> {
        let (root, view) = (self.root_of(format.first), self.now());
        let ends = [
            boundary::Boundary::Before(format.first),
            boundary::Boundary::end_of(format, self, root)?,
        ];
        let [start, end] = ends.map(|it| Slots::new(&view, root).at(it).saturating_sub(1));
        Some(start..end)
    }

    /// The style that a head holds, shown or not. Unlike a [`Layer`], this is cheap to ask afresh.
    pub(super) fn style_on(&self, head: Char) -> &str {
        let styles = self.formats.styles(self, self.root_of(head));
        layer::in_force(self, styles, head).map_or("", |it| self.value_of(it))
    }

    pub(super) fn is_newline(&self, char: Char) -> bool {
        self.graph.chars(char..char + 1).eq(['\n'])
    }

    pub(super) fn is_for_heads(&self, format: Op) -> bool {
        self.format_of(format).is_some_and(|it| it.growth == Growth::Heads)
    }

    pub(super) fn format_of(&self, op: Op) -> Option<&Format> {
        match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Format(format)) => Some(format),
            _ => None,
        }
    }

    pub(super) fn value_of(&self, format: Op) -> &str {
        self.format_of(format).map_or("", |format| &format.value)
    }
}
