//! The controller that Tideline first shipped. It is quick on lossy links, and starves CUBIC.
//!
//! The usual controllers start with ten packets and take every loss for congestion. A catch-up is
//! a hundred packets or so, often on a link that loses some at random, so they spend most of it
//! waiting. This one follows three rules:
//!
//! 1. The first window is large, and is guessed from the handshake's round trip.
//! 2. The window grows quickly while no queue is building, and by a packet a round once one is.
//! 3. A loss means congestion only if there is a queue, or if losses are too many to be chance.
//!    The window then shrinks toward what the path was seen to carry, as in TCP Westwood.

use std::{
    any::Any,
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use noq_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

const LARGEST_WINDOW_BYTES: u64 = 8 << 20;
const SMALLEST_WINDOW_PACKETS: u64 = 4;
/// The first window is guessed afresh until this much is confirmed, as one sample may be slow.
const HANDSHAKE_BYTES: u64 = 8 * 1024;
/// A round trip this many times the shortest, plus the jitter, means a queue.
const QUEUE_STRETCH: f64 = 1.5;
const JITTER: Duration = Duration::from_millis(5);
/// Losing more than one byte in this many is not chance.
const RANDOM_LOSS_ONE_IN: u64 = 10;
/// After a cut, the window grows by a quarter each round for this many, before it doubles again.
const WARY_ROUNDS: u32 = 8;
/// A cut leaves this many times what an empty path holds, so that the link stays busy,
const KEPT_OF_EMPTY_PATH: f64 = 1.25;
/// or, if more, this share of what it holds with its queues, which may be the other direction's.
const KEPT_OF_FULL_PATH: f64 = 0.85;
/// CUBIC's factor, for when the observed rate cannot be relied on.
const BLIND_CUT: f64 = 0.7;
const TALLIES_PER_ROUND: u32 = 16;

/// Far links tend to be thin. A wrong guess costs one burst of loss, or a few doublings.
fn first_window_bytes(round_trip: Duration) -> u64 {
    let kib = match round_trip.as_millis() {
        // So near that doubling takes no time, while a larger burst could overflow a socket.
        0..40 => 256,
        40..120 => 1024,
        120..300 => 256,
        300.. => 128,
    };
    kib * 1024
}

pub(crate) struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, packet_bytes: u16) -> Box<dyn Controller> {
        Box::new(Window::new(now, packet_bytes))
    }
}

/// Running totals, as they stood at one moment.
#[derive(Clone, Copy, Debug)]
struct Tally {
    at: Instant,
    confirmed_bytes: u64,
    lost_bytes: u64,
}

#[derive(Clone, Debug)]
struct Window {
    bytes: u64,
    packet_bytes: u64,
    shortest_trip: Duration,
    smoothed_trip: Duration,
    /// The application had too little to send to fill the window.
    is_underused: bool,
    cut_at: Option<Instant>,
    total: Tally,
    /// Samples of `total` over the last round trip, oldest first.
    recent: VecDeque<Tally>,
}

impl Window {
    fn new(now: Instant, packet_bytes: u16) -> Self {
        Self {
            bytes: first_window_bytes(Duration::MAX),
            packet_bytes: packet_bytes.into(),
            shortest_trip: Duration::MAX,
            smoothed_trip: Duration::ZERO,
            is_underused: true,
            cut_at: None,
            total: Tally { at: now, confirmed_bytes: 0, lost_bytes: 0 },
            recent: VecDeque::new(),
        }
    }

    /// If the handshake's last packet is lost, the peer must discard all that follows it, which
    /// looks like the worst congestion and is none. So losses do not count yet either.
    fn is_starting(&self) -> bool {
        self.total.confirmed_bytes < HANDSHAKE_BYTES
    }

    fn is_queueing(&self) -> bool {
        let unexplained = self.smoothed_trip.saturating_sub(JITTER);
        unexplained.as_secs_f64() > self.shortest_trip.as_secs_f64() * QUEUE_STRETCH
    }

    /// A packet sent before the last cut says nothing about the present window.
    fn predates_cut(&self, sent: Instant) -> bool {
        self.cut_at.is_some_and(|cut_at| sent <= cut_at)
    }

    fn smallest_bytes(&self) -> u64 {
        SMALLEST_WINDOW_PACKETS * self.packet_bytes
    }

    fn confirm(&mut self, now: Instant, sent: Instant, bytes: u64) {
        self.shortest_trip = self.shortest_trip.min(now - sent);
        if self.is_starting() {
            self.bytes = first_window_bytes(self.shortest_trip);
        } else if !self.is_underused && !self.predates_cut(sent) {
            self.bytes = (self.bytes + self.growth(now, bytes)).min(LARGEST_WINDOW_BYTES);
        }
        self.total.at = now;
        self.total.confirmed_bytes += bytes;
        self.sample_total();
    }

    fn growth(&self, now: Instant, confirmed_bytes: u64) -> u64 {
        if self.is_queueing() {
            confirmed_bytes * self.packet_bytes / self.bytes
        } else if self.cut_at.is_some_and(|cut| now - cut < self.smoothed_trip * WARY_ROUNDS) {
            confirmed_bytes / 4
        } else {
            confirmed_bytes
        }
    }

    fn sample_total(&mut self) {
        let age = |tally: &Tally| self.total.at - tally.at;
        if self.recent.back().is_none_or(|last| age(last) > self.smoothed_trip / TALLIES_PER_ROUND)
        {
            self.recent.retain(|tally| age(tally) <= self.smoothed_trip);
            self.recent.push_back(self.total);
        }
    }

    /// `is_marked` says that a router reported congestion, which leaves no doubt.
    fn lose(&mut self, now: Instant, sent: Instant, bytes: u64, is_marked: bool) {
        if self.is_starting() {
            return;
        }
        let since = self.recent.front().copied().unwrap_or(self.total);
        self.total.lost_bytes += bytes;
        let confirmed = self.total.confirmed_bytes - since.confirmed_bytes;
        let lost = self.total.lost_bytes - since.lost_bytes;
        let is_certain = is_marked
            || lost > self.smallest_bytes() && lost * RANDOM_LOSS_ONE_IN > confirmed + lost;
        if self.predates_cut(sent) || !(is_certain || self.is_queueing()) {
            return;
        }
        let window = self.bytes as f64;
        let target = if self.is_underused {
            window * BLIND_CUT
        } else {
            let rate = confirmed as f64 / (now - since.at).max(JITTER).as_secs_f64();
            let empty_path = self.shortest_trip.as_secs_f64() * KEPT_OF_EMPTY_PATH;
            rate * empty_path.max(self.smoothed_trip.as_secs_f64() * KEPT_OF_FULL_PATH)
        };
        let most = if is_certain { window * BLIND_CUT } else { window };
        self.bytes = (target.clamp(window / 4.0, most) as u64).max(self.smallest_bytes());
        self.cut_at = Some(now);
    }
}

impl Controller for Window {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        _packet_number: u64,
        is_underused: bool,
        round_trip: &RttEstimator,
    ) {
        self.is_underused = is_underused;
        self.smoothed_trip = round_trip.get();
        self.confirm(now, sent, bytes);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        is_marked: bool,
        lost_bytes: u64,
        _packet_number: u64,
    ) {
        self.lose(now, sent, lost_bytes, is_marked);
        // Nothing got through for several round trips: start again, by doubling.
        if is_persistent {
            self.bytes = self.smallest_bytes();
            self.cut_at = None;
        }
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        self.packet_bytes = packet_bytes.into();
    }

    fn window(&self) -> u64 {
        self.bytes
    }

    fn initial_window(&self) -> u64 {
        first_window_bytes(self.shortest_trip)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
