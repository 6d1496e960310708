//! Whether colleagues may have left a hub while this laptop was away.
//!
//! They stay at a hub that an admin has dropped only for as long as a parcel lasts. A laptop that has been
//! away for longer, and has missed parcels, may have missed the drop. So it presumes that they still come
//! only once one of them has posted since its return.

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
};

use crate::{limits, wire::Serial};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Absence {
    /// When the mailbox was last read to its end, in Unix seconds, if it ever was.
    read_at_s: Option<u32>,
    /// While the doubt lasts: the last parcel that was there when this laptop returned. It is the greatest
    /// serial until the mailbox has been read to its end.
    returned_after: Option<Serial>,
}

impl Absence {
    /// Whether nobody may come to this hub any more.
    pub fn is_in_doubt(self) -> bool {
        self.returned_after.is_some()
    }

    /// Notes that parcels are gone which this laptop has never read.
    pub fn note_missed(&mut self, now_s: u32) {
        let is_long = |at_s| now_s.saturating_sub(at_s) > limits::FORMER_HUB_S;
        if self.is_in_doubt() || self.read_at_s.is_some_and(is_long) {
            self.returned_after = Some(Serial::MAX);
        }
    }

    /// Notes that the mailbox has been read through the parcel `last`, and which was the latest from a colleague.
    pub fn note_read(&mut self, last: Serial, last_from_colleague: Serial, now_s: u32) {
        self.read_at_s = Some(now_s);
        self.returned_after =
            self.returned_after.map(|it| it.min(last)).filter(|&it| last_from_colleague <= it);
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
