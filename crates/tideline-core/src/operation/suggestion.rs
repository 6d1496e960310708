//! The edits that propose a change to text, and that answer such a proposal. Neither changes any text.

use std::ops::Range;

use super::{Attribute, Char, LinkReader, LinkWriter, Op, edit::name};
use crate::{
    Malformed, Refusal,
    codec::{Put, Reader},
    limits,
};

/// A change that someone proposes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suggested {
    /// The first character to replace. If none is, it is the one before the place, which may be a root.
    pub first: Char,
    /// The last to replace. If none is, it is the one after the place, or `first` at the end of a document.
    pub last: Char,
    /// How the text to replace read.
    pub was: String,
    /// What is to take its place.
    pub text: String,
    /// How that is to look. Later entries prevail.
    pub formats: Vec<SuggestedFormat>,
    /// The name that an imported file gives its author. It is empty if the signer is the author.
    pub claimed_author: String,
    /// When it is said to have been written, in Unix seconds. That is for display only.
    pub claimed_at_s: u32,
    /// The signer's earlier wording of the same suggestion.
    pub replaces: Option<Op>,
}

/// A value of an attribute for some of a suggestion's text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SuggestedFormat {
    /// What is set.
    pub attribute: Attribute,
    /// Slot `n + 1` is the text's character `n`. Slot 0 has the style of the line in which it begins.
    pub slots: Range<u32>,
    /// The value. An empty one removes the attribute.
    pub value: String,
}

/// Accepts or rejects one wording of a suggestion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// That wording.
    pub suggestion: Op,
    /// Whether it is accepted.
    pub accepts: bool,
    /// The author's own edits that carried an acceptance out, which come just before it.
    pub edits: Vec<Op>,
    /// The opposite answers between which it decides.
    pub settles: Vec<Op>,
}

impl Suggested {
    /// The bytes of all the text that it carries, but for the name.
    pub fn bytes(&self) -> usize {
        let values = self.formats.iter().map(|it| it.value.len());
        self.was.len() + self.text.len() + values.sum::<usize>()
    }

    pub(super) fn encode(&self, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
        links.char(self.first, out);
        links.char(self.last, out);
        out.put_bytes(self.was.as_bytes());
        out.put_bytes(self.text.as_bytes());
        out.put_list(&self.formats, |format, out| {
            out.put_byte(format.attribute.number());
            out.put_number(format.slots.start);
            out.put_number(format.slots.end);
            out.put_bytes(format.value.as_bytes());
        });
        out.put_bytes(self.claimed_author.as_bytes());
        out.put_number(self.claimed_at_s);
        out.put_option(self.replaces, |op, out| links.op(op, out));
    }

    pub(super) fn decode(links: &mut impl LinkReader, from: &mut Reader) -> Result<Self, Refusal> {
        let format = |from: &mut Reader| {
            Ok::<_, Malformed>(SuggestedFormat {
                attribute: Attribute::decode(from)?,
                slots: from.number()?..from.number()?,
                value: from.text(limits::FORMAT_BYTES, "a format")?.into(),
            })
        };
        Ok(Self {
            first: links.char(from)?,
            last: links.char(from)?,
            was: from.text(limits::SUGGESTED_BYTES, "a suggestion")?.into(),
            text: from.text(limits::SUGGESTED_BYTES, "a suggestion")?.into(),
            formats: from.list(limits::SUGGESTED_FORMATS, "a suggestion", format)?,
            claimed_author: name(from)?,
            claimed_at_s: from.number()?,
            replaces: from.option(|from| links.op(from))?,
        })
    }

    /// Whether it is within every limit.
    pub fn fits(&self) -> bool {
        self.bytes() <= limits::SUGGESTED_BYTES
            && self.formats.len() <= limits::SUGGESTED_FORMATS
            && self.formats.iter().all(|it| it.value.len() <= limits::FORMAT_BYTES)
            && self.claimed_author.len() <= limits::NAME_BYTES
    }
}

impl Answer {
    pub(super) fn encode(&self, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
        links.op(self.suggestion, out);
        out.put_byte(self.accepts.into());
        out.put_list(&self.edits, |&op, out| links.op(op, out));
        out.put_list(&self.settles, |&op, out| links.op(op, out));
    }

    pub(super) fn decode(links: &mut impl LinkReader, from: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self {
            suggestion: links.op(from)?,
            accepts: from.flag()?,
            edits: from.list(limits::ANSWER_LINKS, "an answer", |from| links.op(from))?,
            settles: from.list(limits::ANSWER_LINKS, "an answer", |from| links.op(from))?,
        })
    }
}
