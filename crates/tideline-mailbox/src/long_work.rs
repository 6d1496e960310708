//! Leaving others' long excluded work once, and not after every report that lacks it.
//!
//! A colleague who has declined such work, or set it aside, never says that he holds it.

use tideline_core::{
    Digest, Malformed,
    codec::{Put, Reader},
};

use crate::limits;

/// The last time that the user posted such work, if there was one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LongWork(Option<Offer>);

#[derive(Clone, Copy, Debug)]
struct Offer {
    /// The digest of the excluded tips, and of the members for whom they were left.
    what: Digest,
    /// When, in Unix seconds.
    at_s: u32,
    /// Whether all of it has been left, or the hub has refused the rest.
    is_over: bool,
}

impl LongWork {
    /// Whether this very work has been left for these members within a parcel's lifetime.
    pub fn is_left(self, what: Digest, now_s: u32) -> bool {
        let is_recent = |it: Offer| it.at_s.abs_diff(now_s) < limits::FORMER_HUB_S;
        self.0.is_some_and(|it| it.is_over && it.what == what && is_recent(it))
    }

    pub fn note_post(&mut self, what: Digest, at_s: u32) {
        self.0 = Some(Offer { what, at_s, is_over: false });
    }

    pub fn end(&mut self) {
        self.0.iter_mut().for_each(|it| it.is_over = true);
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.put_option(self.0, |Offer { what, at_s, is_over }, out| {
            out.put(&what.0);
            out.put_number(at_s);
            out.put_byte(is_over.into());
        });
    }

    /// Reads what [`LongWork::encode`] wrote. The record of an older build ends before it.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let offer = |from: &mut Reader| {
            Ok(Offer { what: Digest(from.array()?), at_s: from.number()?, is_over: from.flag()? })
        };
        if from.rest().is_empty() { Ok(Self::default()) } else { from.option(offer).map(Self) }
    }
}
