//! The edit that gives a range of characters a value for one attribute, such as bold or a link.

use super::{Char, LinkReader, LinkWriter, Op};
use crate::{
    Malformed, Refusal,
    codec::{Put, Reader},
    limits,
};

/// A property of characters. There are few, so that no character can be given a great many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attribute(u8);

impl Attribute {
    /// A paragraph's style. It is read from the newline before the paragraph, or from the root.
    pub const PARAGRAPH: Self = Self(0);
    /// Bold type.
    pub const BOLD: Self = Self(1);
    /// Italic type.
    pub const ITALIC: Self = Self(2);
    /// Underlining.
    pub const UNDERLINE: Self = Self(3);
    /// Striking through.
    pub const STRIKE: Self = Self(4);
    /// Type of fixed width.
    pub const CODE: Self = Self(5);
    /// The address that text links to.
    pub const LINK: Self = Self(6);
    /// The label of the footnote that a placeholder refers to.
    pub const NOTE: Self = Self(7);
    /// Records that lines were dropped whole, or that words which outlived their line are to stay.
    pub const GONE: Self = Self(8);
    /// Records why a newline was hidden while the words of its line stayed.
    pub const SEAM: Self = Self(9);
    /// The way in which a line or a cell runs, if any of its characters has this.
    pub const DIRECTION: Self = Self(10);
    /// The label by which references find the clause that these words are in.
    pub const ANCHOR: Self = Self(11);

    /// Whether it records what became of a line, and so is no part of how a document looks.
    pub fn is_line_record(self) -> bool {
        self == Self::GONE || self == Self::SEAM
    }

    /// Every attribute that is well formed, including those that have no meaning yet.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..limits::ATTRIBUTES).map(Self)
    }

    /// The attribute's number in the format.
    pub fn number(self) -> u8 {
        self.0
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let number = Some(from.byte()?).filter(|&it| it < limits::ATTRIBUTES);
        number.map(Self).ok_or(Malformed::Unknown("attribute"))
    }

    /// Whether an honest author lets this value [grow](Growth) over text that is typed after it.
    pub fn grows_with(self, value: &str) -> bool {
        match self {
            Self::PARAGRAPH | Self::NOTE | Self::GONE | Self::SEAM => false,
            // A removal grows, or typing at its end would bring the old link back.
            Self::LINK | Self::ANCHOR => value.is_empty(),
            _ => true,
        }
    }
}

/// How far a [`Format`] reaches beyond its last character.
///
/// It can reach only that character's right descendants: what was typed after it by someone who
/// had seen it. A colleague who wrote at the same place meanwhile is not affected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// The format ends at its last character.
    None,
    /// The format covers the descendants that come before this character.
    Until(Char),
    /// The format covers all the descendants.
    Unbounded,
    /// The format ends at its last character, and gives its value only to the root and the newlines
    /// that it covers.
    Heads,
}

/// Sets an attribute over a range. Where formats overlap, the one with the longest chain of
/// `replaces` is in force, and then the one with the highest id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Format {
    /// The first character, which may be a document's root.
    pub first: Char,
    /// The last. If it is before the first, or in another document, the format covers nothing.
    pub last: Char,
    /// What is covered after the last character.
    pub growth: Growth,
    /// What is set.
    pub attribute: Attribute,
    /// The new value. An empty one removes the attribute.
    pub value: String,
    /// The foremost format of this attribute that the author saw in the document.
    pub replaces: Option<Op>,
}

impl Format {
    pub(super) fn encode(&self, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
        links.char(self.first, out);
        links.char(self.last, out);
        match self.growth {
            Growth::None => out.put_byte(0),
            Growth::Unbounded => out.put_byte(1),
            Growth::Heads => out.put_byte(3),
            Growth::Until(next) => {
                out.put_byte(2);
                links.char(next, out);
            }
        }
        out.put_byte(self.attribute.0);
        out.put_bytes(self.value.as_bytes());
        out.put_option(self.replaces, |op, out| links.op(op, out));
    }

    pub(super) fn decode(links: &mut impl LinkReader, from: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self {
            first: links.char(from)?,
            last: links.char(from)?,
            growth: match from.byte()? {
                0 => Growth::None,
                1 => Growth::Unbounded,
                2 => Growth::Until(links.char(from)?),
                3 => Growth::Heads,
                _ => return Err(Malformed::Unknown("growth of a format").into()),
            },
            attribute: Attribute::decode(from)?,
            value: from.text(limits::FORMAT_BYTES, "a format")?.into(),
            replaces: from.option(|from| links.op(from))?,
        })
    }
}
