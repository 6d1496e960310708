//! Going back for a member's parcels that a quota has declined, once it has had time to refill.
//!
//! A report would have their poster leave them again, but she has been told that they are left, and may be gone.

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
};

use crate::{limits, wire::Serial};

/// The first such parcel, and when it was declined, in Unix seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PutOff(Option<(Serial, u32)>);

impl PutOff {
    pub fn note(&mut self, serial: Serial, now_s: u32) {
        let (first, _) = self.0.get_or_insert((serial, now_s));
        *first = serial.min(*first);
    }

    /// When to go back, in Unix seconds.
    pub fn due_at_s(self) -> u32 {
        self.0.map_or(u32::MAX, |(_, at_s)| at_s.saturating_add(limits::QUOTA_PAUSE_S))
    }

    /// The parcel to go back to, if it is time, or the clock has been put far back.
    pub fn take_due(&mut self, now_s: u32) -> Option<Serial> {
        Some(self.0.take_if(|(_, at_s)| at_s.abs_diff(now_s) >= limits::QUOTA_PAUSE_S)?.0)
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.put_option(self.0, |(serial, at_s), out| {
            out.put_number(serial);
            out.put_number(at_s);
        });
    }

    /// Reads what [`PutOff::encode`] wrote. The record of an older build ends before it.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        if from.rest().is_empty() {
            return Ok(Self::default());
        }
        from.option(|from| Ok((from.number()?, from.number()?))).map(Self)
    }
}
