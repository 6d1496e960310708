//! Leaving one first copy for any number of newcomers.
//!
//! A poster remembers which of her parcels make up a history from its beginning. For the next newcomer she posts only
//! a label that lists them, each with the key of its body and the hash by which the hub hands that out. Such a key opens
//! one body and nothing else, so it gives away nothing that is written later.

use std::collections::VecDeque;

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
    graph::{Cut, Graph, Name},
};

use crate::{
    differences::{CutReader, CutWriter},
    limits,
    wire::Serial,
};

/// The body of an earlier parcel, which is a pack.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Part {
    pub serial: Serial,
    pub key: [u8; 32],
    pub hash: [u8; 32],
    /// How many operations it and the parts before it hold.
    pub count: u32,
}

impl std::fmt::Debug for Part {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Part({})", self.serial)
    }
}

impl Part {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.serial);
        out.put([self.key, self.hash].as_flattened());
        out.put_number(self.count);
    }

    pub fn decode_list(from: &mut Reader) -> Result<Vec<Self>, Malformed> {
        let parts = from.list(limits::SHELF_PARTS, "the parts of a copy", |from| {
            let (serial, key, hash) = (from.number()?, from.array()?, from.array()?);
            Ok::<_, Malformed>(Self { serial, key, hash, count: from.number()? })
        })?;
        let is_ascending = parts.is_sorted_by(|one, next| one.serial < next.serial);
        is_ascending.then_some(parts).ok_or(Malformed::NotCanonical("the parts of a copy"))
    }
}

/// The history that the user has left at one hub, from its beginning.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shelf {
    pub parts: Vec<Part>,
    /// What they hold.
    pub operations: Cut,
    /// When the first was posted, in Unix seconds.
    since_s: u32,
    /// The ends of the packs in the latest post that go on from there, and the last parcel before it. They are not saved.
    expected: VecDeque<Vec<Name>>,
    expected_after: Serial,
}

impl Shelf {
    /// Empties it if the hub may have lost a part or soon will, or it holds work that has been excluded since.
    pub fn review(&mut self, essentials: &Cut, lost_through: Serial, now_s: u32) {
        let is_sound = self.parts.first().is_some_and(|it| it.serial > lost_through)
            && self.since_s.abs_diff(now_s) < limits::SHELF_S
            && essentials.covers(&self.operations);
        if !is_sound {
            *self = Self::default();
        }
    }

    /// Notes the packs that are about to be posted for it, by someone who has read through this parcel.
    pub fn expect(&mut self, ends: Vec<Vec<Name>>, read_through: Serial) {
        (self.expected, self.expected_after) = (ends.into(), read_through);
    }

    /// Adds a pack of the user's that the hub has listed, if it is the next that is expected.
    pub fn note_pack(&mut self, graph: &Graph, ends: &[Name], part: Part, now_s: u32) {
        let is_next = self.expected.front().is_some_and(|it| it == ends);
        if !is_next || part.serial <= self.expected_after || self.parts.len() >= limits::SHELF_PARTS
        {
            return;
        }
        self.expected.pop_front();
        if self.parts.is_empty() {
            self.since_s = now_s;
        }
        self.operations.merge(&graph.cut_of(ends.iter().filter_map(|it| graph.locate(it))));
        self.parts.push(Part { count: self.operations.count(graph) as u32, ..part });
    }

    pub fn encode(&self, graph: &Graph, out: &mut Vec<u8>) {
        out.put_list(&self.parts, Part::encode);
        CutWriter::default().put(graph, &self.operations, out);
        out.put_number(self.since_s);
    }

    /// Reads what [`Shelf::encode`] wrote. It is empty if the graph has lost any of that work.
    pub fn decode(graph: &Graph, from: &mut Reader) -> Result<Self, Malformed> {
        let (parts, (operations, lost)) =
            (Part::decode_list(from)?, CutReader::default().next(graph, from)?);
        let operations = Cut::clone(&operations);
        let shelf = Self { parts, operations, since_s: from.number()?, ..Self::default() };
        Ok(if lost.is_empty() { shelf } else { Self::default() })
    }
}
