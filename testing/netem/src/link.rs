//! A host's connection to the rest of the network.

use std::time::{Duration, Instant};

/// The IPv4 and UDP headers, which take up a link's time though no program sees them.
const HEADER_BYTES: u64 = 28;
/// Even a link with next to no delay has a queue this long.
const SHORTEST_QUEUE: Duration = Duration::from_millis(20);

/// Between two hosts the longer round trip and the higher loss apply, and a packet passes the
/// sender's uplink and the receiver's downlink, which all of a host's traffic shares.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// Half of it is added in each direction.
    pub round_trip: Duration,
    /// Bandwidth toward the host.
    pub down_kbit: u64,
    /// Bandwidth from the host.
    pub up_kbit: u64,
    /// The fraction of packets lost, in each direction.
    pub loss: f64,
}

impl Link {
    /// As fast as the machine can forward.
    pub const UNLIMITED: Self = Self::new(0, u64::MAX, u64::MAX, 0.0);
    /// 80 ms and 100 Mbit/s.
    pub const OFFICE: Self = Self::new(80, 100_000, 100_000, 0.0);
    /// 150 ms, 8 Mbit/s and 0.1% loss.
    pub const HOTEL: Self = Self::new(150, 8_000, 8_000, 0.001);
    /// 600 ms, 2 Mbit/s down, 0.5 up and 2% loss.
    pub const FIELD: Self = Self::new(600, 2_000, 500, 0.02);

    /// A link from the four numbers of a script's `link` step.
    pub const fn new(round_trip_ms: u64, down_kbit: u64, up_kbit: u64, loss: f64) -> Self {
        Self { round_trip: Duration::from_millis(round_trip_ms), down_kbit, up_kbit, loss }
    }

    /// The longest wait in either direction. Routers customarily buffer one round trip.
    pub fn queue_limit(&self) -> Duration {
        self.round_trip.max(SHORTEST_QUEUE)
    }
}

/// One direction of a link: packets leave one after another, and a full queue drops new ones.
#[derive(Debug, Default)]
pub struct Queue {
    empty_at: Option<Instant>,
}

impl Queue {
    /// When a packet that arrives at `now` will have left, or `None` if it is dropped.
    pub fn pass(
        &mut self,
        now: Instant,
        payload_bytes: usize,
        kbit: u64,
        limit: Duration,
    ) -> Option<Instant> {
        let start = self.empty_at.map_or(now, |empty_at| empty_at.max(now));
        if start - now > limit {
            return None;
        }
        let bits = (payload_bytes as u64 + HEADER_BYTES) * 8;
        self.empty_at = Some(start + Duration::from_nanos((bits * 1_000_000).checked_div(kbit)?));
        self.empty_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_leaves_at_the_link_rate_and_its_tail_is_dropped() {
        let mut queue = Queue::default();
        let now = Instant::now();
        let mut wait_ms = || {
            let left = queue.pass(now, 972, 800, Duration::from_millis(25));
            left.map(|left| (left - now).as_millis())
        };
        assert_eq!([(); 4].map(|()| wait_ms()), [Some(10), Some(20), Some(30), None]);
    }

    #[test]
    fn a_link_with_no_bandwidth_carries_nothing() {
        assert_eq!(Queue::default().pass(Instant::now(), 1, 0, SHORTEST_QUEUE), None);
    }
}
