//! Dropping what would make a flood through a hub dearer for a laptop than for its sender.
//!
//! A hub shares a laptop's inward line fairly, but cannot see what a packet costs there. A roll call
//! costs an answer on the slower outward line, a batch is looked at packet by packet, and each new source
//! takes an [alias](crate::aliases).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use iroh_relay::protos::relay::Datagrams;

use crate::{Key, limits};

/// Who has been heard at one hub in the present second.
#[derive(Debug, Default)]
pub(super) struct Screen {
    since: Option<Instant>,
    strangers: BTreeSet<Key>,
    calls: BTreeMap<Key, u32>,
}

impl Screen {
    /// Whether to hear a key that is not sought.
    pub fn admits_stranger(&mut self, key: Key) -> bool {
        self.renew();
        if self.strangers.len() < limits::STRANGERS_A_SECOND {
            self.strangers.insert(key);
        }
        self.strangers.contains(&key)
    }

    /// Counts a roll call, and says whether to answer it.
    pub fn admits_call(&mut self, key: Key) -> bool {
        self.renew();
        let calls = self.calls.entry(key).or_default();
        *calls += 1;
        *calls <= limits::CALLS_A_SECOND
    }

    fn renew(&mut self) {
        if self.since.is_none_or(|since| since.elapsed() >= Duration::from_secs(1)) {
            *self = Self { since: Some(Instant::now()), ..Self::default() };
        }
    }
}

/// Whether a batch is one that a peer might have sent.
pub(super) fn could_be_quic(datagrams: &Datagrams) -> bool {
    let bytes = datagrams.contents.len();
    let packet_bytes = datagrams.segment_size.map_or(bytes, |size| size.get().into());
    packet_bytes >= limits::SHORTEST_PACKET_BYTES
        && bytes <= packet_bytes * limits::HUB_BATCH_PACKETS.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_who_is_being_heard_is_not_pushed_out_by_fresh_keys() {
        let mut screen = Screen::default();
        let admitted = (0..=u8::MAX).filter(|&name| screen.admits_stranger([name; 32])).count();
        assert_eq!(admitted, limits::STRANGERS_A_SECOND);
        assert!(screen.admits_stranger([0; 32]));
    }

    /// Until her grant has come, nothing tells a newcomer from a former member's made-up keys.
    #[test]
    #[should_panic(expected = "the newcomer is not heard")] // Known bug.
    fn made_up_keys_do_not_use_up_a_laptops_hearing_for_a_newcomer() {
        let mut screen = Screen::default();
        let is_heard_in_a_second = |_| {
            screen.since = None;
            (0..64).for_each(|name| _ = screen.admits_stranger([name; 32]));
            screen.admits_stranger([u8::MAX; 32])
        };
        assert!((0..10).any(is_heard_in_a_second), "the newcomer is not heard");
    }
}
