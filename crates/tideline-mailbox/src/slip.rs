//! A poster's slip, which names all that she has left in one mailbox and outlives her parcels.
//!
//! Each post of work brings a new one in place of her last. A hub shows it only to those of its audience
//! who have missed a parcel of hers. They then know what they lack, and often that it is nothing.

use tideline_core::{
    Malformed, OpId,
    codec::{Put, Reader},
    graph::{Graph, Name},
};

use crate::{label::decode_names, limits};

/// The first byte of a slip, with which no label begins.
const TAG: u8 = 9;

/// What a poster has left. Whoever holds all that it names has no need of her parcels.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slip {
    /// The last operations of her packs.
    pub ends: Vec<Name>,
    /// The latest permission operations of which she has left word.
    pub removals: Vec<OpId>,
}

impl Slip {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![TAG];
        out.put_list(&self.ends, Name::encode);
        out.put_list(&self.removals, |id, out| out.put(&id.0));
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(bytes);
        if from.byte()? != TAG {
            return Err(Malformed::Unknown("kind of slip"));
        }
        let ends = decode_names(&mut from)?;
        let removals = from.list(limits::REMOVALS, "a slip", OpId::decode)?;
        from.finish().map(|()| Self { ends, removals })
    }
}

/// The last of `ends` on each branch. One that `graph` lacks is kept only if it `is_awaited`.
pub(crate) fn latest(
    graph: &Graph,
    ends: &[Name],
    is_awaited: impl Fn(&Name) -> bool,
) -> Vec<Name> {
    let held = graph.cut_of(ends.iter().filter_map(|name| graph.locate(name)));
    let mut latest = Vec::from_iter(held.tips(graph).into_iter().map(|tip| graph.name(tip)));
    latest.extend(ends.iter().filter(|it| graph.locate(it).is_none() && is_awaited(it)));
    latest.sort_unstable();
    latest.dedup();
    latest
}
