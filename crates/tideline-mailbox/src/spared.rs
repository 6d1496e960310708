//! Going back for excluded work that a member's needed pack turns out to build on.
//!
//! A poster leaves out whatever a recipient is [covered](crate::coverage) for. But the recipient may
//! have declined some of that as it was excluded, or set it aside since, and no label says so. The
//! poster has been told that their work is left and may be gone, so the recipient must help herself.

use std::collections::BTreeSet;

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
    graph::Name,
};

use crate::wire::Serial;

/// The members' parcels of excluded work, and the former members' packs, that were left for the user and not taken.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spared {
    /// The first of them since the user's last report, after which nobody counts on them.
    first: Option<Serial>,
    /// Whether they are to be taken as needed, until the mailbox is read to its end. It is not saved.
    pub is_wanted: bool,
    /// The authors whose edits members' packs lack. Neither this nor the next two is saved.
    pub sought: BTreeSet<[u8; 4]>,
    /// Whether this visit has fetched as much as it will of their work.
    pub has_enough_sought: bool,
    /// The same for any other [former members' packs](crate::disowned).
    pub has_enough_disowned: bool,
    /// The first pack that goes on from set-aside work, which is being loaded for it. It is not saved.
    pub awaits_loading: Option<Serial>,
}

impl Spared {
    pub fn note(&mut self, serial: Serial) {
        self.first = Some(self.first.map_or(serial, |first| first.min(serial)));
    }

    /// Whether some of even a shunned poster's packs are to be fetched.
    pub fn wants_disowned(&self) -> bool {
        self.is_wanted
            && !(self.has_enough_disowned && (self.has_enough_sought || self.sought.is_empty()))
    }

    /// Whether the one with these `ends` is.
    pub fn wants(&self, ends: &[Name]) -> bool {
        self.is_wanted && !self.has_enough_disowned || self.seeks(ends)
    }

    /// Whether a pack with these `ends` adds to a log whose edits a member's pack lacks.
    pub fn seeks(&self, ends: &[Name]) -> bool {
        self.is_wanted
            && !self.has_enough_sought
            && ends.iter().any(|it| self.sought.contains(&it.author))
    }

    /// Notes that a pack which is wanted lacks these edits.
    pub fn seek(&mut self, lacking: &[Name]) {
        self.sought.extend(lacking.iter().map(|it| it.author));
    }

    /// Notes that the mailbox has been read to its end.
    pub fn end_search(&mut self) {
        *self = Self { first: self.first, awaits_loading: self.awaits_loading, ..Self::default() };
    }

    pub fn forget(&mut self) {
        self.first = None;
    }

    /// The parcel to go back to, if they are wanted.
    pub fn take_wanted(&mut self) -> Option<Serial> {
        self.first.take_if(|_| self.is_wanted)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_option(self.first, |serial, out| out.put_number(serial));
    }

    /// Reads what [`Spared::encode`] wrote. The record of an older build ends before it.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let first = if from.rest().is_empty() { None } else { from.option(Reader::number)? };
        Ok(Self { first, ..Self::default() })
    }
}
