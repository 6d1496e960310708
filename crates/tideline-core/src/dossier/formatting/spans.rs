//! Formatting by slot, as it is read and as it is asked for.

use std::{collections::BTreeMap, ops::Range};

use crate::{Attribute, Dossier, Op, codec::Put};

/// Values of attributes over ranges of slots. Each value is listed once, so a long one that others
/// have cut into many spans takes no more room.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans {
    /// The values. When spans are read, these are in order of first use, and none is empty.
    pub values: Vec<String>,
    /// The spans. When they are read, they are by attribute and slot, and as long as they can be.
    pub spans: Vec<Span>,
}

/// One value of one attribute over a range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    /// The attribute.
    pub attribute: Attribute,
    /// Slot 0 is the document's root, and slot `n + 1` is the character at position `n`.
    pub slots: Range<u32>,
    /// An index into [`Spans::values`].
    pub value: usize,
}

impl Spans {
    /// Each span with its value.
    pub fn iter(&self) -> impl Iterator<Item = (Attribute, Range<u32>, &str)> {
        let value = |span: &Span| self.values.get(span.value).map_or("", String::as_str);
        self.spans.iter().map(move |span| (span.attribute, span.slots.clone(), value(span)))
    }

    /// Adds a span, which prevails over those before it.
    pub fn set(&mut self, attribute: Attribute, slots: Range<u32>, value: &str) {
        self.spans.push(Span { attribute, slots, value: self.values.len() });
        self.values.push(value.into());
    }

    pub(in crate::dossier) fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&self.values, |value, out| out.put_bytes(value.as_bytes()));
        out.put_list(&self.spans, |span, out| {
            out.put_byte(span.attribute.number());
            out.put_number(span.slots.start);
            out.put_number(span.slots.end);
            out.put_count(span.value);
        });
    }
}

#[derive(Default)]
pub(super) struct Builder<'a> {
    spans: Spans,
    by_value: BTreeMap<&'a str, usize>,
    /// Spares comparing a format's value again for each of its spans.
    by_format: BTreeMap<Op, usize>,
}

impl<'a> Builder<'a> {
    /// Gives some slots the value of a format.
    pub fn push(&mut self, dossier: &'a Dossier, attribute: Attribute, slots: Range<u32>, op: Op) {
        if !slots.is_empty() {
            let known = self.by_format.get(&op).copied();
            let value = known.unwrap_or_else(|| self.index_of(dossier.value_of(op)));
            self.by_format.insert(op, value);
            self.join(Span { attribute, slots, value });
        }
    }

    /// Gives some slots a value, which may be empty.
    pub fn push_value(&mut self, attribute: Attribute, slots: Range<u32>, value: &'a str) {
        let value = self.index_of(value);
        self.join(Span { attribute, slots, value });
    }

    pub fn finish(self) -> Spans {
        self.spans
    }

    fn index_of(&mut self, value: &'a str) -> usize {
        *self.by_value.entry(value).or_insert_with(|| {
            self.spans.values.push(value.into());
            self.spans.values.len() - 1
        })
    }

    fn join(&mut self, span: Span) {
        let start = (span.attribute, span.slots.start, span.value);
        match self.spans.spans.last_mut() {
            Some(last) if (last.attribute, last.slots.end, last.value) == start => {
                last.slots.end = span.slots.end;
            }
            _ => self.spans.spans.push(span),
        }
    }
}
