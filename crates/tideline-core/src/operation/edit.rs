//! Edits. In memory they link by local handle; a [`LinkWriter`] turns handles into ids for hashing,
//! or into short references for a pack, so both encodings come from the one description here.

use std::ops::Range;

use super::{
    Answer, Attachment, Format, Key, KeyCard, OpId, Suggested, Transcription, WithheldHub, hub,
};
use crate::{
    Malformed, Refusal,
    codec::{Put, Reader},
    limits,
};

/// An operation in one replica's graph, numbered in order of arrival, and so ancestors first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Op(pub u32);

/// A character in one replica's graph, numbered in order of arrival. Between replicas it is known
/// by its operation's id and its offset there.
pub type Char = u32;

/// Which side of its anchor an insertion goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    /// As a left child.
    Before = 0,
    /// As a right child.
    After = 1,
}

/// Where an insertion hangs in the tree of characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// Its parent: a character, or the invisible root that a document's creation makes.
    pub char: Char,
    /// Its side of that parent.
    pub side: Side,
    /// Whether it adds whole lines. Those sort after all the ordinary insertions at their anchor, so
    /// words that a colleague adds to the line above stay in that line.
    pub is_line: bool,
}

impl Anchor {
    /// As a left child of `char`.
    pub fn before(char: Char) -> Self {
        Self { char, side: Side::Before, is_line: false }
    }

    /// As a right child of `char`.
    pub fn after(char: Char) -> Self {
        Self { char, side: Side::After, is_line: false }
    }

    /// The same place, for whole lines. Their text must begin with a newline.
    pub fn for_lines(self) -> Self {
        Self { is_line: true, ..self }
    }

    pub(crate) fn encode(self, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
        links.char(self.char, out);
        out.put_byte(self.side as u8);
    }

    pub(crate) fn decode(links: &mut impl LinkReader, from: &mut Reader) -> Result<Self, Refusal> {
        let char = links.char(from)?;
        Ok(if from.flag()? { Self::after(char) } else { Self::before(char) })
    }
}

/// A new value for something that has one value at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setting {
    /// The dossier's name.
    Title(String),
    /// A person's name, which only an admin can give.
    PersonName(Key, String),
    /// That some keys are one person's, which only an admin can record. It is a setting of each of them.
    KeyCard(KeyCard),
    /// The name of the document that this operation created.
    DocumentName(Op, String),
    /// Whether the document that this operation created is deleted.
    DocumentDeleted(Op, bool),
    /// Whether this comment is resolved.
    Resolved(Op, bool),
    /// Whether the members use the hub with this address, which only an admin can say.
    Hub(String, bool),
    /// Whether the link with which this person is let in names the hub with this address. An admin
    /// says so only where the link differs from the list.
    HubOnLink(Key, String, bool),
    /// Either of those two as evidence gives it, with the same id and no address.
    WithheldHub(WithheldHub),
    /// [`Setting::Hub`] as formats up to 7 signed it. Its id covers the address, which cannot be withheld.
    ExposedHub(String, bool),
    /// [`Setting::HubOnLink`], likewise.
    ExposedHubOnLink(Key, String, bool),
    /// The document that this person's large change has reached, or none once it is finished.
    Unfinished(Key, Option<Op>),
    /// Whether a version has this name. That version is the history of the edit that says so.
    Version(String, bool),
    /// Gives a version a name likewise. The edit keeps its signature, and those of all in its `after`,
    /// wherever it goes. So the version can always be proved without anything later.
    ProvenVersion(String),
    /// The text of this comment or reply, which only its author can change.
    Remark(Op, String),
    /// The name that an imported file gives the author of this comment or reply. Only its signer can say so.
    ClaimedAuthor(Op, String),
    /// The dossier that this one has moved to, if any, which only an admin can say.
    MovedTo(Option<OpId>),
    /// The dossier from which this one was moved. It means that only as the founder's first edit.
    MovedFrom(OpId),
    /// That this revocation, in the dossier from which this one was moved, is not to bar this person
    /// here. Only an admin can say so.
    Waived(Key, OpId),
    /// Whether the author's disk has lost a removal of this person, who is to be sent nothing new until
    /// that is repeated. Only an admin can say so.
    RemovalLost(Key, bool),
    /// That the author's disk has kept only the notice of this permission operation of hers, and she
    /// has accepted the loss. Only an admin can say so. It changes nobody's standing.
    GivenUp(OpId),
    /// A permission operation of an earlier dossier, for the members who do not hold that.
    Transcribed(Box<Transcription>),
    /// How an attached file is listed.
    Exhibit {
        /// The file.
        attachment: Box<Attachment>,
        /// Its name.
        name: String,
        /// Whether it is taken off the list.
        is_deleted: bool,
    },
}

/// A change to content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit {
    /// Inserts text. Each character after the first is the right child of the one before.
    Insert {
        /// Where the first character hangs.
        anchor: Anchor,
        /// At least one character.
        text: String,
    },
    /// Deletes text.
    Delete {
        /// Each lies within one insertion.
        ranges: Vec<Range<Char>>,
    },
    /// Makes a document.
    NewDocument {
        /// Its first name.
        name: String,
    },
    /// Comments on a range of text.
    Comment {
        /// The range's first character.
        first: Char,
        /// Its last.
        last: Char,
        /// What is said.
        text: String,
        /// When its author says it was written, in Unix seconds. That is for display only.
        claimed_at_s: Option<u32>,
    },
    /// Adds to the thread of a comment.
    Reply {
        /// The comment, or the last reply that the author saw.
        to: Op,
        /// What is said.
        text: String,
        /// As for a comment.
        claimed_at_s: Option<u32>,
    },
    /// Changes a setting. The longest chain of replacements wins, then the highest id.
    Set {
        /// The new value.
        setting: Setting,
        /// The `Set` that the author saw in force.
        replaces: Option<Op>,
    },
    /// Says how much of some colleagues' logs its author has seen, in place of whatever their log
    /// said of those colleagues before. [Collisions](crate::Collision) are found from these records.
    Seen {
        /// The last edits seen, which stand for all that they reach by `prev`.
        tips: Vec<Op>,
        /// Colleagues of whose edits none is seen any more, because those have been excluded.
        forgotten: Vec<Key>,
    },
    /// Keeps a sentence a collision, whatever is typed in it, until a choice names this mark.
    Mark {
        /// A character of the sentence.
        at: Char,
        /// The edits whose authors' wordings are offered. With none, the mark is a doubt: it holds
        /// only if the sentence was a collision as its author saw it.
        sides: Vec<Op>,
    },
    /// Settles a collision. It changes no text: the edits that carry it out come just before it.
    Choose {
        /// A character of the sentence.
        at: Char,
        /// The marks that it settles.
        marks: Vec<Op>,
        /// How the sentence was chosen to read.
        text: Fingerprint,
    },
    /// Formats a range of text.
    Format(Format),
    /// Says that some text which its author pasted is text which they cut. It changes no text.
    Moved(Move),
    /// Says the same of a run of sentences that its author restored, letter for letter. Its source
    /// lies within one insertion too. It matters only if a colleague restores them as well.
    Restored(Move),
    /// Says the same of whole lines, which were pasted letter for letter. Here the source's `first` is
    /// the newline before them, or their document's root, and is no part of the copy.
    MovedLines(Move),
    /// Says that a change concerns more text than it inserts or deletes. It changes no text.
    Claim(Claim),
    /// Proposes a change to text.
    Suggest(Box<Suggested>),
    /// Accepts or rejects a suggestion.
    Answer(Box<Answer>),
    /// Says that its author is editing the text which this acceptance inserted, so that is never hidden as a second copy.
    Rely(Op),
}

/// Text that a change concerns, whether or not it inserts or deletes that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// Each lies within one insertion. They stand for the whole cells that they are in.
    pub ranges: Vec<Range<Char>>,
    /// What is to be marked there.
    pub kind: ClaimKind,
}

/// What a claim asks to have marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimKind {
    /// A colleague's unseen change, in each cell by itself.
    Apart = 0,
    /// The same, with all its cells settled together, like the two places of a moved line.
    Together = 1,
    /// The exclusion of a colleague's change there, which its author would otherwise have made too.
    Adoption = 2,
}

impl Claim {
    /// How many characters it names.
    pub fn length(&self) -> usize {
        self.ranges.iter().map(Range::len).fold(0, usize::saturating_add)
    }
}

/// Where a sentence, or part of one, was moved from and to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    /// The first character of the source.
    pub first: Char,
    /// The last character of the source.
    pub last: Char,
    /// The edit that deleted the source.
    pub cut: Op,
    /// The characters of the copy, which lie within one insertion; or `first` alone, if it is not known.
    pub copy: Range<Char>,
}

/// The start of the hash of a sentence.
pub type Fingerprint = [u8; 8];

/// One way of writing links.
pub(crate) trait LinkWriter {
    fn op(&mut self, op: Op, out: &mut Vec<u8>);
    fn char(&mut self, char: Char, out: &mut Vec<u8>);

    /// Whether a hub's address is written as its hash alone.
    fn withholds_hubs(&self) -> bool {
        false
    }
}

/// The way back from a [`LinkWriter`].
pub(crate) trait LinkReader {
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal>;
    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal>;
}

impl Edit {
    pub(crate) fn encode(&self, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
        match self {
            Self::Insert { anchor, text } => {
                out.put_byte(if anchor.is_line { 11 } else { 0 });
                anchor.encode(links, out);
                out.put_bytes(text.as_bytes());
            }
            Self::Delete { ranges } => {
                out.put_byte(1);
                out.put_list(ranges, |range, out| encode_range(range, links, out));
            }
            Self::NewDocument { name } => {
                out.put_byte(2);
                out.put_bytes(name.as_bytes());
            }
            Self::Comment { first, last, text, claimed_at_s } => {
                out.put_byte(if claimed_at_s.is_some() { 20 } else { 3 });
                links.char(*first, out);
                links.char(*last, out);
                out.put_bytes(text.as_bytes());
                claimed_at_s.iter().for_each(|&it| out.put_number(it));
            }
            Self::Reply { to, text, claimed_at_s } => {
                out.put_byte(if claimed_at_s.is_some() { 21 } else { 4 });
                links.op(*to, out);
                out.put_bytes(text.as_bytes());
                claimed_at_s.iter().for_each(|&it| out.put_number(it));
            }
            Self::Set { setting, replaces } => {
                out.put_byte(5);
                setting.encode(links, out);
                out.put_option(*replaces, |op, out| links.op(op, out));
            }
            Self::Seen { tips, forgotten } => {
                out.put_byte(6);
                out.put_list(tips, |&tip, out| links.op(tip, out));
                out.put_list(forgotten, |key, out| out.put(&key.0));
            }
            Self::Mark { at, sides: ops } | Self::Choose { at, marks: ops, .. } => {
                out.put_byte(7);
                links.char(*at, out);
                out.put_list(ops, |&op, out| links.op(op, out));
                let text = if let Self::Choose { text, .. } = self { Some(text) } else { None };
                out.put_option(text, |text, out| out.put(text));
            }
            Self::Moved(moved) | Self::Restored(moved) | Self::MovedLines(moved) => {
                out.put_byte(match self {
                    Self::Moved(_) => 8,
                    Self::Restored(_) => 10,
                    _ => 12,
                });
                links.char(moved.first, out);
                links.char(moved.last, out);
                links.op(moved.cut, out);
                encode_range(&moved.copy, links, out);
            }
            Self::Format(format) => {
                out.put_byte(9);
                format.encode(links, out);
            }
            Self::Claim(Claim { ranges, kind }) => {
                out.put_byte(13);
                out.put_list(ranges, |range, out| encode_range(range, links, out));
                out.put_byte(*kind as u8);
            }
            Self::Suggest(suggested) => {
                out.put_byte(14);
                suggested.encode(links, out);
            }
            Self::Answer(answer) => {
                out.put_byte(15);
                answer.encode(links, out);
            }
            Self::Rely(acceptance) => {
                out.put_byte(16);
                links.op(*acceptance, out);
            }
        }
    }

    pub(crate) fn decode(links: &mut impl LinkReader, from: &mut Reader) -> Result<Self, Refusal> {
        Ok(match from.byte()? {
            kind @ (0 | 11) => Self::Insert {
                anchor: Anchor { is_line: kind == 11, ..Anchor::decode(links, from)? },
                text: from.text(limits::INSERT_BYTES, "an insertion")?.into(),
            },
            1 => Self::Delete {
                ranges: from
                    .list(limits::DELETE_RANGES, "a deletion", |from| range(links, from))?,
            },
            2 => Self::NewDocument { name: name(from)? },
            kind @ (3 | 20) => Self::Comment {
                first: links.char(from)?,
                last: links.char(from)?,
                text: remark(from)?,
                claimed_at_s: (kind == 20).then(|| from.number()).transpose()?,
            },
            kind @ (4 | 21) => Self::Reply {
                to: links.op(from)?,
                text: remark(from)?,
                claimed_at_s: (kind == 21).then(|| from.number()).transpose()?,
            },
            5 => Self::Set {
                setting: Setting::decode(links, from)?,
                replaces: from.option(|from| links.op(from))?,
            },
            6 => Self::Seen {
                tips: from.list(limits::SEEN_LINKS, "a record", |from| links.op(from))?,
                forgotten: from.list(limits::SEEN_LINKS, "a record", Key::decode)?,
            },
            7 => {
                let at = links.char(from)?;
                let ops = from.list(limits::SIDES, "a mark", |from| links.op(from))?;
                match from.option(Reader::array)? {
                    Some(text) => Self::Choose { at, marks: ops, text },
                    None => Self::Mark { at, sides: ops },
                }
            }
            kind @ (8 | 10 | 12) => {
                let (first, last) = (links.char(from)?, links.char(from)?);
                let moved = Move { first, last, cut: links.op(from)?, copy: range(links, from)? };
                match kind {
                    8 => Self::Moved(moved),
                    10 => Self::Restored(moved),
                    _ => Self::MovedLines(moved),
                }
            }
            9 => Self::Format(Format::decode(links, from)?),
            13 => Self::Claim(Claim {
                ranges: from.list(limits::CLAIMED_RANGES, "a claim", |from| range(links, from))?,
                kind: match from.byte()? {
                    0 => ClaimKind::Apart,
                    1 => ClaimKind::Together,
                    2 => ClaimKind::Adoption,
                    _ => return Err(Malformed::Unknown("kind of claim").into()),
                },
            }),
            14 => Self::Suggest(Suggested::decode(links, from)?.into()),
            15 => Self::Answer(Answer::decode(links, from)?.into()),
            16 => Self::Rely(links.op(from)?),
            _ => return Err(Malformed::Unknown("kind of edit").into()),
        })
    }

    /// The text that it carries.
    pub(crate) fn text(&self) -> Option<&str> {
        match self {
            Self::Insert { text, .. }
            | Self::Comment { text, .. }
            | Self::Reply { text, .. }
            | Self::NewDocument { name: text }
            | Self::Format(Format { value: text, .. })
            | Self::Set { setting: Setting::Title(text), .. }
            | Self::Set { setting: Setting::PersonName(_, text), .. }
            | Self::Set {
                setting:
                    Setting::Hub(text, _)
                    | Setting::HubOnLink(_, text, _)
                    | Setting::ExposedHub(text, _)
                    | Setting::ExposedHubOnLink(_, text, _),
                ..
            }
            | Self::Set { setting: Setting::Exhibit { name: text, .. }, .. }
            | Self::Set { setting: Setting::Version(text, _) | Setting::Remark(_, text), .. }
            | Self::Set { setting: Setting::ProvenVersion(text), .. }
            | Self::Set { setting: Setting::ClaimedAuthor(_, text), .. }
            | Self::Set { setting: Setting::DocumentName(_, text), .. } => Some(text),
            Self::Suggest(suggested) => Some(&suggested.text),
            Self::Delete { .. }
            | Self::Answer(_)
            | Self::Rely(_)
            | Self::Set { .. }
            | Self::Seen { .. }
            | Self::Moved(_)
            | Self::Restored(_)
            | Self::MovedLines(_)
            | Self::Claim(_)
            | Self::Mark { .. }
            | Self::Choose { .. } => None,
        }
    }

    /// Fails if it is larger than [`Edit::decode`] would accept.
    pub(crate) fn check_size(&self) -> Result<(), Malformed> {
        let text_bytes = self.text().map_or(0, str::len);
        let (size, limit, what) = match self {
            Self::Insert { .. } => (text_bytes, limits::INSERT_BYTES, "an insertion"),
            Self::Delete { ranges } => (ranges.len(), limits::DELETE_RANGES, "a deletion"),
            Self::Comment { .. }
            | Self::Reply { .. }
            | Self::Set { setting: Setting::Remark(..), .. } => {
                (text_bytes, limits::COMMENT_BYTES, "a comment")
            }
            Self::NewDocument { .. } | Self::Set { .. } => {
                (text_bytes, limits::NAME_BYTES, "a name")
            }
            Self::Suggest(suggested) => (usize::from(!suggested.fits()), 0, "a suggestion"),
            Self::Answer(it) => {
                (it.edits.len().max(it.settles.len()), limits::ANSWER_LINKS, "an answer")
            }
            Self::Rely(_) => return Ok(()),
            Self::Format(_) => (text_bytes, limits::FORMAT_BYTES, "a format"),
            Self::Moved(moved) | Self::Restored(moved) | Self::MovedLines(moved) => {
                (moved.copy.len(), limits::COPY_CHARS, "a move")
            }
            Self::Claim(claim) if claim.ranges.len() > limits::CLAIMED_RANGES => {
                (claim.ranges.len(), limits::CLAIMED_RANGES, "a claim")
            }
            Self::Claim(claim) => (claim.length(), limits::CLAIMED_CHARS, "a claim"),
            Self::Seen { tips, forgotten } => {
                (tips.len() + forgotten.len(), limits::SEEN_LINKS, "a record")
            }
            Self::Mark { sides: ops, .. } | Self::Choose { marks: ops, .. } => {
                (ops.len(), limits::SIDES, "a mark")
            }
        };
        if size <= limit { Ok(()) } else { Err(Malformed::TooLarge(what)) }
    }
}

impl Setting {
    /// Whether it takes effect only if an admin seat covers it.
    pub fn needs_admin(&self) -> bool {
        matches!(
            self,
            Self::PersonName(..)
                | Self::KeyCard(_)
                | Self::Hub(..)
                | Self::HubOnLink(..)
                | Self::WithheldHub(_)
                | Self::ExposedHub(..)
                | Self::ExposedHubOnLink(..)
                | Self::MovedTo(_)
                | Self::Waived(..)
                | Self::RemovalLost(..)
                | Self::GivenUp(_)
        )
    }

    fn encode(&self, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
        match self {
            Self::Title(name) => {
                out.put_byte(0);
                out.put_bytes(name.as_bytes());
            }
            Self::PersonName(who, name) => {
                out.put_byte(1);
                out.put(&who.0);
                out.put_bytes(name.as_bytes());
            }
            Self::KeyCard(card) => {
                out.put_byte(26);
                card.encode(out);
            }
            Self::DocumentName(document, name) => {
                out.put_byte(2);
                links.op(*document, out);
                out.put_bytes(name.as_bytes());
            }
            Self::DocumentDeleted(document, is_deleted) => {
                out.put_byte(3);
                links.op(*document, out);
                out.put_byte((*is_deleted).into());
            }
            Self::Unfinished(who, document) => {
                out.put_byte(8);
                out.put(&who.0);
                out.put_option(*document, |document, out| links.op(document, out));
            }
            Self::Resolved(comment, is_resolved) => {
                out.put_byte(4);
                links.op(*comment, out);
                out.put_byte((*is_resolved).into());
            }
            Self::Hub(..) | Self::HubOnLink(..) | Self::WithheldHub(_) => {
                self.encode_hub(links.withholds_hubs(), out);
            }
            Self::ExposedHub(address, is_listed) => {
                out.put_byte(6);
                out.put_bytes(address.as_bytes());
                out.put_byte((*is_listed).into());
            }
            Self::ExposedHubOnLink(who, address, is_named) => {
                out.put_byte(15);
                out.put(&who.0);
                out.put_bytes(address.as_bytes());
                out.put_byte((*is_named).into());
            }
            Self::Version(name, is_named) => {
                out.put_byte(9);
                out.put_bytes(name.as_bytes());
                out.put_byte((*is_named).into());
            }
            Self::ProvenVersion(name) => {
                out.put_byte(16);
                out.put_bytes(name.as_bytes());
            }
            Self::Remark(remark, text) => {
                out.put_byte(11);
                links.op(*remark, out);
                out.put_bytes(text.as_bytes());
            }
            Self::ClaimedAuthor(remark, name) => {
                out.put_byte(17);
                links.op(*remark, out);
                out.put_bytes(name.as_bytes());
            }
            Self::MovedTo(dossier) => {
                out.put_byte(7);
                out.put_option(*dossier, |dossier, out| out.put(&dossier.0));
            }
            Self::MovedFrom(dossier) => {
                out.put_byte(12);
                out.put(&dossier.0);
            }
            Self::Waived(who, revocation) => {
                out.put_byte(13);
                out.put(&who.0);
                out.put(&revocation.0);
            }
            Self::RemovalLost(who, is_lost) => {
                out.put_byte(20);
                out.put(&who.0);
                out.put_byte((*is_lost).into());
            }
            Self::GivenUp(id) => {
                out.put_byte(21);
                out.put(&id.0);
            }
            Self::Transcribed(record) => {
                out.put_byte(14);
                record.encode(out);
            }
            Self::Exhibit { attachment, name, is_deleted } => {
                out.put_byte(10);
                attachment.encode(out);
                out.put_bytes(name.as_bytes());
                out.put_byte((*is_deleted).into());
            }
        }
    }

    fn decode(links: &mut impl LinkReader, from: &mut Reader) -> Result<Self, Refusal> {
        Ok(match from.byte()? {
            0 => Self::Title(name(from)?),
            1 => Self::PersonName(Key::decode(from)?, name(from)?),
            2 => Self::DocumentName(links.op(from)?, name(from)?),
            3 => Self::DocumentDeleted(links.op(from)?, from.flag()?),
            4 => Self::Resolved(links.op(from)?, from.flag()?),
            6 => Self::ExposedHub(name(from)?, from.flag()?),
            7 => Self::MovedTo(from.option(OpId::decode)?),
            8 => Self::Unfinished(Key::decode(from)?, from.option(|from| links.op(from))?),
            10 => Self::Exhibit {
                attachment: Box::new(Attachment::decode(from)?),
                name: name(from)?,
                is_deleted: from.flag()?,
            },
            9 => Self::Version(name(from)?, from.flag()?),
            11 => Self::Remark(links.op(from)?, remark(from)?),
            12 => Self::MovedFrom(OpId::decode(from)?),
            13 => Self::Waived(Key::decode(from)?, OpId::decode(from)?),
            14 => Self::Transcribed(Box::new(Transcription::decode(from)?)),
            15 => Self::ExposedHubOnLink(Key::decode(from)?, name(from)?, from.flag()?),
            16 => Self::ProvenVersion(name(from)?),
            17 => Self::ClaimedAuthor(links.op(from)?, name(from)?),
            20 => Self::RemovalLost(Key::decode(from)?, from.flag()?),
            21 => Self::GivenUp(OpId::decode(from)?),
            26 => Self::KeyCard(KeyCard::decode(from)?),
            tag @ (hub::LISTING | hub::ON_LINK) => Self::decode_hub(tag, from)?,
            _ => return Err(Malformed::Unknown("setting").into()),
        })
    }
}

fn encode_range(range: &Range<Char>, links: &mut impl LinkWriter, out: &mut Vec<u8>) {
    links.char(range.start, out);
    out.put_count(range.len());
}

fn range(links: &mut impl LinkReader, from: &mut Reader) -> Result<Range<Char>, Refusal> {
    let start = links.char(from)?;
    Ok(start..start.saturating_add(from.number()?))
}

pub(super) fn name(from: &mut Reader) -> Result<String, Malformed> {
    from.text(limits::NAME_BYTES, "a name").map(String::from)
}

fn remark(from: &mut Reader) -> Result<String, Malformed> {
    from.text(limits::COMMENT_BYTES, "a comment").map(String::from)
}
