//! The sealed label of a parcel, which says what the parcel does for whom.

use tideline_core::{
    Key, Malformed, OpId,
    codec::{Put, Reader},
    graph::{Cut, Graph, Name},
};

use crate::{
    gap::Assurance,
    limits,
    lost_work::decode_lost_tips,
    shelf::Part,
    wire::{Audience, Serial},
};

/// The byte before the [`Grounds`], with which a label begins. Those of older builds have none.
const GROUNDS_TAG: u8 = 5;
/// The same, in a post that goes on.
const GOING_ON_TAG: u8 = 10;

/// What a poster went by in saying whom a parcel serves, so that readers can tell if that still holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Grounds {
    /// Those of its audience who know its poster, and so will collect it if it serves them.
    pub reached: Served,
    /// The last parcel that the poster had read.
    pub read_through: Serial,
    /// The earliest parcel that those served may need before this one.
    pub rests_on: Serial,
    /// Whether its post is part of a backlog, of which more is to follow.
    pub goes_on: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Label {
    /// The body holds permission operations, ahead of their content. With the rest of its post, and
    /// what those served were left before, it makes these `removals` known.
    Notices { served: Served, removals: Vec<OpId> },
    /// The body holds the operations that go bare with the next parcel's notices, of these `removals`. They are long, and
    /// are needed only if no pack brings them.
    Bare { removals: Vec<OpId> },
    /// The body is a pack, with these last operations. `is_needed` is false for excluded work.
    /// It may be taken only by someone who knows of the `removals`, which its poster has heeded.
    /// If it lists `parts`, it has no body of its own, and stands for [those](crate::shelf).
    Pack { served: Served, ends: Vec<Name>, removals: Vec<OpId>, is_needed: bool, parts: Vec<Part> },
    /// There is no body. Whoever holds these tips has a complete copy, and those served should.
    /// It also answers whoever has a [gap](crate::gap), and says how far its poster speaks for others.
    Copy { served: Served, tips: Vec<Name>, assurance: Assurance },
    /// There is no body. The poster says what they hold, so that others can leave the rest.
    Report(Report),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Report {
    pub tips: Vec<Name>,
    pub is_complete: bool,
    /// Whether the poster has a [gap](crate::gap), and asks for an answer.
    pub has_gap: bool,
    /// The posters whose parcels did not bring what they claimed to.
    pub doubts: Vec<Key>,
    /// Some of the tips that the poster's disk has lost.
    pub lost: Vec<Name>,
    /// Those of its `tips` that are of excluded edits, and within their author's allowance.
    pub spare: Vec<Name>,
}

/// Those of a parcel's audience who have been left all that it builds on: a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Served(Vec<u8>);

impl Served {
    pub fn new(audience: &Audience, is_served: impl Fn(Key) -> bool) -> Self {
        let byte =
            |keys: &[Key]| (0..).zip(keys).map(|(bit, &key)| u8::from(is_served(key)) << bit).sum();
        Self(audience.keys().chunks(8).map(byte).collect())
    }

    pub fn keys<'a>(&'a self, audience: &'a Audience) -> impl Iterator<Item = Key> + 'a {
        let is_set =
            |index: usize| self.0.get(index / 8).is_some_and(|it| it >> (index % 8) & 1 == 1);
        (0..).zip(audience.keys()).filter(move |&(index, _)| is_set(index)).map(|(_, &key)| key)
    }
}

/// The names of the last operations of `cut` on the branches where it goes beyond `base`.
pub(crate) fn ends_beyond(graph: &Graph, cut: &Cut, base: &Cut) -> Vec<Name> {
    let grown = cut.branches().filter(|&id| cut.end(id) > base.end(id));
    let ends = grown.filter_map(|id| cut.last(graph, id)).take(limits::NAMES);
    ends.map(|op| graph.name(op)).collect()
}

pub(crate) fn decode_names(from: &mut Reader) -> Result<Vec<Name>, Malformed> {
    from.list(limits::NAMES, "the names in a label", Name::decode)
}

pub(crate) fn encode_keys(keys: &[Key], out: &mut Vec<u8>) {
    out.put_list(keys, |key, out| out.put(&key.0));
}

impl Label {
    /// What it is called in a log.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Notices { .. } => "notices",
            Self::Bare { .. } => "bare",
            Self::Pack { .. } => "pack",
            Self::Copy { .. } => "copy",
            Self::Report(report) if report.has_gap => "question",
            Self::Report(_) => "report",
        }
    }

    pub fn encode(&self, grounds: &Grounds) -> Vec<u8> {
        let mut bytes = vec![if grounds.goes_on { GOING_ON_TAG } else { GROUNDS_TAG }];
        let out = &mut bytes;
        out.put_bytes(&grounds.reached.0);
        out.put_number(grounds.read_through);
        out.put_number(grounds.rests_on);
        match self {
            Self::Notices { served, removals } => {
                out.put_byte(6);
                out.put_bytes(&served.0);
                out.put_list(removals, |id, out| out.put(&id.0));
            }
            Self::Bare { removals } => {
                out.put_byte(12);
                out.put_list(removals, |id, out| out.put(&id.0));
            }
            Self::Pack { served, ends, removals, is_needed, parts } => {
                out.put_byte(if parts.is_empty() { 1 } else { 11 });
                out.put_bytes(&served.0);
                out.put_list(ends, Name::encode);
                out.put_list(removals, |id, out| out.put(&id.0));
                out.put_byte((*is_needed).into());
                if !parts.is_empty() {
                    out.put_list(parts, Part::encode);
                }
            }
            Self::Copy { served, tips, assurance } => {
                out.put_byte(match assurance {
                    Assurance::OwnCopy => 2,
                    Assurance::HubInUse => 13,
                    Assurance::Gapless => 7,
                });
                out.put_bytes(&served.0);
                out.put_list(tips, Name::encode);
            }
            Self::Report(Report { tips, is_complete, has_gap, doubts, lost, spare }) => {
                out.put_byte(if *has_gap { 8 } else { 3 });
                out.put_list(tips, Name::encode);
                out.put_byte((*is_complete).into());
                encode_keys(doubts, out);
                out.put_list(lost, Name::encode);
                out.put_list(spare, Name::encode);
            }
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<(Self, Grounds), Malformed> {
        let mut reader = Reader::new(bytes);
        let from = &mut reader;
        let served = |from: &mut Reader| {
            from.bytes(limits::RECIPIENTS / 8, "a label").map(|bits| Served(bits.into()))
        };
        let removals = |from: &mut Reader| from.list(limits::REMOVALS, "a label", OpId::decode);
        let mut grounds = Grounds::default();
        if matches!(bytes.first(), Some(&(GROUNDS_TAG | GOING_ON_TAG))) {
            grounds = Grounds {
                goes_on: from.byte()? == GOING_ON_TAG,
                reached: served(from)?,
                read_through: from.number()?,
                rests_on: from.number()?,
            };
        }
        let label = match from.byte()? {
            kind @ (1 | 11) => Self::Pack {
                served: served(from)?,
                ends: decode_names(from)?,
                removals: removals(from)?,
                is_needed: from.flag()?,
                parts: if kind == 1 { Vec::new() } else { Part::decode_list(from)? },
            },
            kind @ (2 | 7 | 13) => Self::Copy {
                served: served(from)?,
                tips: decode_names(from)?,
                assurance: match kind {
                    2 => Assurance::OwnCopy,
                    13 => Assurance::HubInUse,
                    _ => Assurance::Gapless,
                },
            },
            kind @ (3 | 8) => Self::Report(Report {
                tips: decode_names(from)?,
                is_complete: from.flag()?,
                has_gap: kind == 8,
                doubts: from.list(limits::DOUBTS, "a report", Key::decode)?,
                lost: decode_lost_tips(from)?,
                // A report of 0.3.0 ends here.
                spare: if from.rest().is_empty() { Vec::new() } else { decode_names(from)? },
            }),
            4 => Self::Notices { served: Served::default(), removals: removals(from)? },
            6 => Self::Notices { served: served(from)?, removals: removals(from)? },
            12 => Self::Bare { removals: removals(from)? },
            _ => return Err(Malformed::Unknown("kind of parcel")),
        };
        reader.finish().map(|()| (label, grounds))
    }
}
