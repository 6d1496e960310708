//! The library's CUBIC, which is not told of losses that are plainly not congestion.
//!
//! CUBIC takes every loss for congestion, so it uses a tenth of a satellite link that loses one packet
//! in fifty at random. But a router drops packets when its queue is full, and a queue shows in the
//! round trip. So, as in TCP Veno, a loss is passed on only if there is a queue, or if losses are too
//! many to be chance. On a congested link this is just CUBIC, and shares as CUBIC does.
//! `journal/congestion.md` has the measurements.
//!
//! The way through a hub is TCP, which loses nothing, so CUBIC alone would fill it with a whole stream's
//! window. Nothing can overtake what waits there, and a removal cannot take it back. So the window also
//! has a [`Ceiling`], which comes down while packets wait for too long.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use noq_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory, Cubic, CubicConfig},
};

use crate::yielding::Yielding;

/// A wait of this part of the shortest round trip is a queue.
const QUEUE_PART: u32 = 8;
/// Losing more than this share of the packets is not chance.
const RANDOM_LOSS: f64 = 0.05;
/// That share is an average over about this many packets.
const AVERAGED_PACKETS: f64 = 200.0;

/// The longest that packets should wait in queues. A router drops them sooner.
const LONGEST_WAIT: Duration = Duration::from_millis(750);
/// The lowest that a [`Ceiling`] comes.
const LOWEST_CEILING_BYTES: u64 = 16 * 1024;
/// Too little to make a queue that the lowest [`Ceiling`] would shorten.
const TRICKLE_BYTES: u64 = LOWEST_CEILING_BYTES / 4;

/// Gives the first congestion window of each new path: the bytes that are sent before any is confirmed.
pub type FirstFlight = Arc<dyn Fn() -> u32 + Send + Sync>;

/// Makes a [`LossFilter`] for each path.
pub(crate) struct Factory(pub FirstFlight);

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, packet_bytes: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(self.0().into());
        let cubic = Cubic::new(config.into(), now, packet_bytes);
        let (signs, detour) = Default::default();
        let yielding = Yielding::default();
        Box::new(LossFilter { cubic, signs, detour, ceiling: Ceiling::NONE, yielding })
    }
}

/// What a path has shown of congestion.
#[derive(Clone, Debug, Default)]
struct Signs {
    longest_wait: Duration,
    has_queue: bool,
    loss_share: f64,
}

impl Signs {
    /// A router with a very short queue is full at a shorter wait, so half the longest counts too.
    fn on_delivered(&mut self, round_trip: Duration, shortest: Duration) {
        let wait = round_trip.saturating_sub(shortest);
        self.longest_wait = self.longest_wait.max(wait);
        self.has_queue = wait >= (shortest / QUEUE_PART).min(self.longest_wait / 2);
        self.loss_share -= self.loss_share / AVERAGED_PACKETS;
    }

    fn on_lost(&mut self) {
        self.loss_share += (1.0 - self.loss_share) / AVERAGED_PACKETS;
    }

    fn is_congested(&self) -> bool {
        self.has_queue || self.loss_share > RANDOM_LOSS
    }
}

/// The most that a path may have in flight, in bytes.
#[derive(Clone, Copy, Debug)]
struct Ceiling(u64);

impl Ceiling {
    const NONE: Self = Self(u64::MAX);

    /// In a round trip, it comes down to half of the `window` or rises by a quarter.
    fn on_delivered(&mut self, bytes: u64, wait: Duration, window: u64) {
        self.0 = match wait > LONGEST_WAIT {
            true => window.saturating_sub(bytes / 2).max(LOWEST_CEILING_BYTES),
            false => self.0.saturating_add(bytes / 4),
        };
    }
}

/// The delay beyond the shortest round trip that is not of our making, as when the route has grown longer.
#[derive(Clone, Debug, Default)]
struct Detour {
    delivered_bytes: u64,
    /// When that count last passed a multiple of [`TRICKLE_BYTES`], the earlier time first.
    trickled_at: [Option<Instant>; 2],
    /// The waits of the last two packets that had only a trickle ahead. One may have met a paused peer.
    lone_waits: [Duration; 2],
    /// When the second of those was delivered.
    sampled_at: Option<Instant>,
}

impl Detour {
    /// Notes a delivery, and returns the part of its `wait` that was behind our own packets.
    fn own_wait(&mut self, sent: Instant, now: Instant, bytes: u64, wait: Duration) -> Duration {
        if self.trickled_at[0].max(self.sampled_at) <= Some(sent) {
            (self.lone_waits, self.sampled_at) = ([self.lone_waits[1], wait], Some(now));
        }
        self.delivered_bytes += bytes;
        if self.delivered_bytes % TRICKLE_BYTES < bytes {
            self.trickled_at = [self.trickled_at[1], Some(now)];
        }
        self.lone_waits = self.lone_waits.map(|it| it.min(wait));
        wait - self.lone_waits[0]
    }
}

#[derive(Clone, Debug)]
struct LossFilter {
    detour: Detour,
    cubic: Cubic,
    ceiling: Ceiling,
    signs: Signs,
    yielding: Yielding,
}

/// Has a controller's path [yield](crate::yielding) from now on.
pub(crate) fn make_yield(controller: Box<dyn Controller>) -> Option<()> {
    controller.into_any().downcast::<LossFilter>().ok().map(|it| it.yielding.begin())
}

impl LossFilter {
    fn limit(&self) -> u64 {
        self.ceiling.0.min(self.yielding.window())
    }
}

impl Controller for LossFilter {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        number: u64,
        is_underused: bool,
        round_trip: &RttEstimator,
    ) {
        self.signs.on_delivered(round_trip.get(), round_trip.min());
        let wait = now.saturating_duration_since(sent).saturating_sub(round_trip.min());
        let wait = self.detour.own_wait(sent, now, bytes, wait);
        // A small packet that was slow, as to a peer who was paused, says nothing of the window.
        if !is_underused {
            self.ceiling.on_delivered(bytes, wait, self.window());
            self.yielding.on_delivered(bytes, wait, round_trip.min(), self.cubic.window());
        }
        let is_underused = is_underused || self.limit() < self.cubic.window();
        self.cubic.on_ack(now, sent, bytes, number, is_underused, round_trip);
    }

    fn on_packet_lost(&mut self, _bytes: u16, _number: u64, _now: Instant) {
        self.signs.on_lost();
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        is_marked: bool,
        bytes: u64,
        number: u64,
    ) {
        self.signs.has_queue &= !self.yielding.keeps_a_queue();
        if is_persistent || is_marked || self.signs.is_congested() {
            self.yielding.on_congestion();
            self.cubic.on_congestion_event(now, sent, is_persistent, is_marked, bytes, number);
        }
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        self.cubic.on_mtu_update(packet_bytes);
    }

    fn window(&self) -> u64 {
        self.cubic.window().min(self.limit())
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EMPTY: Duration = Duration::from_millis(160);

    /// The signs after packets that waited so many milliseconds, and then so many losses.
    fn is_congested(waits_ms: &[u64], losses: usize) -> bool {
        let mut signs = Signs::default();
        for &wait in waits_ms {
            signs.on_delivered(EMPTY + Duration::from_millis(wait), EMPTY);
        }
        (0..losses).for_each(|_| signs.on_lost());
        signs.is_congested()
    }

    #[test]
    fn a_few_losses_are_congestion_only_while_there_is_a_queue() {
        assert!(is_congested(&[0, 100, 30], 1));
        assert!(!is_congested(&[0, 100, 10], 4));
    }

    /// The line carries 0.5 Mbit/s with a round trip of 60 ms, and never loses a packet.
    #[test]
    fn a_line_that_loses_nothing_is_given_about_a_second_of_packets_and_kept_busy() {
        let (packet_bytes, packet_ms, round_trip_ms) = (1250, 20, 60);
        let (mut ceiling, mut cubic_bytes) = (Ceiling::NONE, 256 * 1024);
        let mut sent_at_ms = std::collections::VecDeque::new();
        for now_ms in (0..60_000_u64).step_by(packet_ms) {
            while (sent_at_ms.len() as u64) * packet_bytes < ceiling.0.min(cubic_bytes) {
                sent_at_ms.push_back(now_ms);
            }
            let flight_ms = now_ms - sent_at_ms.pop_front().unwrap();
            let wait = Duration::from_millis(flight_ms.saturating_sub(round_trip_ms));
            ceiling.on_delivered(packet_bytes, wait, ceiling.0.min(cubic_bytes));
            cubic_bytes += packet_bytes;
            assert!(now_ms < 15_000 || (round_trip_ms..1250).contains(&flight_ms), "{flight_ms}");
        }
    }

    #[test]
    fn a_very_short_queue_counts_once_it_is_half_full() {
        assert!(is_congested(&[0, 8, 5], 1));
    }

    #[test]
    fn many_losses_are_congestion_with_no_queue_at_all() {
        assert!(is_congested(&[0, 100, 0], 12));
    }
}
