//! Growing pauses between repairs, so that a hub which keeps losing parcels keeps nobody busy.

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
};

use crate::limits;

/// How often something has lately happened.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    /// When it last did, in Unix seconds.
    pub last_at_s: u32,
    /// How many times it has, with less than a day between each and the next.
    pub times: u32,
}

impl Backoff {
    /// Notes that it has happened again.
    pub fn note(&mut self, now_s: u32) {
        let is_lone = now_s.saturating_sub(self.last_at_s) > limits::REQUESTS_FORGOTTEN_S;
        let times = if is_lone { 1 } else { self.times.saturating_add(1) };
        *self = Self { last_at_s: now_s, times };
    }

    /// When the pause after the last time ends, if there is none until it has happened `prompt_times`.
    pub fn ends_at_s(&self, prompt_times: u32) -> u32 {
        let pause_s = self.times.checked_sub(prompt_times).map_or(0, |more| {
            limits::REQUEST_PAUSE_LONGEST_S.min(limits::REQUEST_PAUSE_SHORTEST_S << more.min(16))
        });
        self.last_at_s.saturating_add(pause_s)
    }

    /// How much of that pause is left. Nothing is if the clock has been set back.
    pub fn left_s(&self, prompt_times: u32, now_s: u32) -> u32 {
        if now_s < self.last_at_s { 0 } else { self.ends_at_s(prompt_times).saturating_sub(now_s) }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.last_at_s);
        out.put_number(self.times);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { last_at_s: from.number()?, times: from.number()? })
    }
}
