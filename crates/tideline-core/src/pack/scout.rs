//! Skimming the records ahead of the reader, to see which old operations they will link.
//!
//! It only guesses. It stops at anything but typing, erasing, records and marks, and it misreads a link into a paste,
//! which it cannot tell without the very look-up that it is there to prepare. A wrong guess fetches
//! the wrong memory and hashes the wrong ids, and has no other effect.

use super::{lanes::Lanes, tag};
use crate::{
    Malformed, Salt,
    codec::Reader,
    error::require,
    graph::{Graph, IdCache, Linked},
    limits,
};

/// The first byte of an [`Edit::Seen`](crate::Edit::Seen), and of a mark.
const SEEN: u8 = 6;
const MARK: u8 = 7;

/// How far it looks ahead: until it has read so many records, or found so many links.
const RECORDS: usize = 128;
const LINKS: usize = 256;
/// Of a longer row of erasures only the first are fetched, since the rest take one hash each anyway.
const ERASURES: u32 = 48;

pub(super) struct Scout {
    /// For each lane: how many operations the records that are being skimmed add to it.
    gains: Vec<u32>,
    /// The lanes of those records.
    moved: Vec<u32>,
    /// The links, each with its lane, and counted back from where that was when the skimming began.
    links: Vec<Link>,
}

struct Link {
    lane: u32,
    back: u32,
    count: u32,
    is_text: bool,
}

impl Scout {
    pub fn new(lanes: usize) -> Self {
        Self { gains: vec![0; lanes], moved: Vec::new(), links: Vec::new() }
    }

    /// Has `graph` fetch what the next few records link, and returns how many bytes are left after them.
    pub fn look_ahead(
        &mut self,
        graph: &Graph,
        ids: &mut IdCache,
        lanes: &Lanes,
        records: &[u8],
    ) -> usize {
        let from = &mut Reader::new(records);
        while self.moved.len() < RECORDS && self.links.len() < LINKS {
            let noted = self.links.len();
            let Ok(lane) = self.record(from) else { break };
            // A record that is here already is recognised without the ids of its links.
            let is_held = |(branch, seq): (_, u32)| {
                seq.saturating_add(self.gains[lane]) < graph.branch(branch).seqs.end
            };
            if lanes.likely_head(graph, lane).is_some_and(is_held) {
                self.links.truncate(noted);
            }
        }
        self.moved.drain(..).for_each(|lane| self.gains[lane as usize] = 0);
        let place = |Link { lane, back, count, is_text }| {
            let (branch, seq) = lanes.likely_head(graph, lane as usize)?;
            Some(Linked { branch, seq: seq.checked_sub(back)?, count, is_text })
        };
        graph.fetch_links(&Vec::from_iter(self.links.drain(..).filter_map(place)), ids);
        from.rest().len()
    }

    /// Returns its lane.
    fn record(&mut self, from: &mut Reader) -> Result<usize, Malformed> {
        let tag = from.byte()?;
        let kind = tag & !tag::HAS_AFTER;
        require(kind < tag::PERMISSION, "a rare kind of record")?;
        let lane = from.number()?;
        if tag & tag::HAS_AFTER != 0 {
            self.links(from)?;
            let _salt: Salt = from.array()?;
        }
        let count = if kind == tag::EDIT { self.note(from)? } else { self.keystrokes(kind, from)? };
        let gained = self.gains.get_mut(lane as usize).ok_or(Malformed::Truncated)?;
        *gained = gained.saturating_add(count);
        self.moved.push(lane);
        Ok(lane as usize)
    }

    /// Returns how many they are.
    fn keystrokes(&mut self, kind: u8, from: &mut Reader) -> Result<u32, Malformed> {
        let is_noted = self.link(from, true)?;
        if kind == tag::TYPING {
            let _side = from.flag()?;
        }
        let count = from.number()?;
        if kind == tag::ERASING && count > 1 {
            let backward = from.flag()?;
            if let Some(link) = self.links.last_mut().filter(|_| is_noted) {
                link.count = count.min(ERASURES);
                link.back = link.back.saturating_sub(if backward { 0 } else { link.count - 1 });
            }
        }
        Ok(count)
    }

    /// Reads a record of what was seen that forgets nobody, or a mark.
    fn note(&mut self, from: &mut Reader) -> Result<u32, Malformed> {
        match from.byte()? {
            SEEN => {}
            MARK => _ = self.link(from, true)?,
            _ => return Err(Malformed::Invalid("a rare kind of edit")),
        }
        self.links(from)?;
        require(from.byte()? == 0, "a rare kind of note").map(|()| 1)
    }

    fn links(&mut self, from: &mut Reader) -> Result<(), Malformed> {
        (0..from.count(limits::LINKS, "a set of links")?)
            .try_for_each(|_| self.link(from, false).map(drop))
    }

    /// Notes a link, unless it is to an operation that is being skimmed, or to the head of a lane,
    /// which is at hand. Says whether it did.
    fn link(&mut self, from: &mut Reader, is_text: bool) -> Result<bool, Malformed> {
        let (lane, back) = (from.number()?, from.number()?);
        let gained = *self.gains.get(lane as usize).ok_or(Malformed::Truncated)?;
        let back = back.checked_sub(gained).filter(|_| back > 0 && self.links.len() < 2 * LINKS);
        self.links.extend(back.map(|back| Link { lane, back, count: 1, is_text }));
        Ok(back.is_some())
    }
}
