//! Whether colleagues may have left a hub while this laptop was away.
//!
//! They stay at a hub that an admin has dropped only for as long as a parcel lasts. A laptop that has been
//! away for longer, and has missed parcels, may have missed the drop. So it presumes that a colleague
//! still comes only once they have posted since its return, or all who could have dropped the hub have.

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
};

use crate::{limits, wire::Serial};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Absence {
    /// When the mailbox was last read to its end by a whole copy, in Unix seconds, if it ever was.
    read_at_s: Option<u32>,
    /// While the doubt lasts: the last parcel that was there when this laptop returned. It is the greatest
    /// serial until the mailbox has been read to its end.
    returned_after: Option<Serial>,
}

impl Absence {
    /// Whether a colleague whose latest parcel is this one may have left the hub.
    pub fn doubts(self, latest: Serial) -> bool {
        self.returned_after.is_some_and(|it| latest <= it)
    }

    /// Whether the mailbox has ever been read to its end.
    pub fn has_read(self) -> bool {
        self.read_at_s.is_some()
    }

    /// Notes that parcels are gone which this laptop has never read.
    pub fn note_missed(&mut self, now_s: u32) {
        if self.returned_after.is_some() {
            self.returned_after = Some(Serial::MAX);
        } else if let Some(at_s) = self.read_at_s {
            self.note_away_since(at_s, now_s);
        }
    }

    /// Notes that this laptop has had no news since then.
    pub fn note_away_since(&mut self, at_s: u32, now_s: u32) {
        if now_s.saturating_sub(at_s) > limits::FORMER_HUB_S {
            self.returned_after = Some(Serial::MAX);
        }
    }

    /// Notes that the mailbox has been read through the parcel `last`, and that the hub was still listed
    /// as of the parcel `listed_at`.
    pub fn note_read(&mut self, last: Serial, listed_at: Serial, now_s: u32) {
        self.read_at_s = Some(now_s);
        self.returned_after =
            self.returned_after.map(|it| it.min(last)).filter(|&it| listed_at <= it);
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.put_option(self.read_at_s, |at_s, out| out.put_number(at_s));
        out.put_option(self.returned_after, |serial, out| out.put_number(serial));
    }

    /// Reads what [`Absence::encode`] wrote. The record of an earlier build has only the time of its last visit.
    pub fn decode(from: &mut Reader, visited_at_s: u32) -> Result<Self, Malformed> {
        if from.rest().is_empty() {
            return Ok(Self {
                read_at_s: (visited_at_s > 0).then_some(visited_at_s),
                returned_after: None,
            });
        }
        Ok(Self {
            read_at_s: from.option(Reader::number)?,
            returned_after: from.option(Reader::number)?,
        })
    }
}
