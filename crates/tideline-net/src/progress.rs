//! Noticing a path that lets small packets through and drops larger ones, as a tunnel does.
//!
//! QUIC gives up only a path that is silent. On this one the pings are answered, so it would send the
//! same data again for ever. Each path therefore notes which sizes of packet have gone unconfirmed.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use noq_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};
use tokio::sync::Notify;

use crate::{congestion, limits};

/// Packets are told apart by their size in steps of this.
const STEP_BYTES: usize = 64;
const STEPS: usize = 1200 / STEP_BYTES + 1;

/// How a path's packets are faring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    /// Nothing that was sent lately is unconfirmed.
    Settled,
    Waiting,
    /// Packets of some size keep being sent, and none has been confirmed for too long.
    Stuck,
}

/// For each size, the tries at sending a packet at least that large since one was last confirmed.
#[derive(Clone, Debug, Default)]
struct Unconfirmed {
    by_size: [Option<Tries>; STEPS],
    round_trip: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Tries {
    first: Instant,
    last: Instant,
    /// Packets that leave within a round trip count as one try.
    count: u32,
}

impl Unconfirmed {
    fn on_sent(&mut self, now: Instant, bytes: usize) {
        for tries in self.by_size.iter_mut().take(bytes / STEP_BYTES + 1) {
            let tries = tries.get_or_insert(Tries { first: now, last: now, count: 1 });
            if now.saturating_duration_since(tries.last) > self.round_trip {
                (tries.last, tries.count) = (now, tries.count.saturating_add(1));
            }
        }
    }

    /// It settles the next size up as well, since data that is sent again may fill a packet a little less.
    fn on_confirmed(&mut self, bytes: usize, round_trip: Duration) {
        self.round_trip = round_trip;
        self.by_size[..STEPS.min(bytes / STEP_BYTES + 2)].fill(None);
    }

    fn progress(&self, now: Instant) -> Progress {
        let patience = limits::progress_patience(self.round_trip);
        let judge = |&Tries { first, last, count }: &Tries| {
            let [waited, paused] = [first, last].map(|at| now.saturating_duration_since(at));
            // QUIC doubles its pause after each try. After a longer pause it has nothing left to repeat.
            if waited >= patience && count >= limits::STUCK_TRIES && 2 * paused <= waited {
                Progress::Stuck
            } else if paused < patience {
                Progress::Waiting
            } else {
                Progress::Settled
            }
        };
        self.by_size.iter().flatten().map(judge).max().unwrap_or(Progress::Settled)
    }
}

/// Whether any of a path's packets are in flight.
#[derive(Debug, Default)]
pub(crate) struct Flight {
    is_over: AtomicBool,
    ended: Notify,
}

impl Flight {
    /// That of a controller's path.
    pub fn of(controller: Box<dyn Controller>) -> Option<Arc<Self>> {
        Some(controller.into_any().downcast::<Watched>().ok()?.2)
    }

    /// Waits for an acknowledgement after which none are.
    pub async fn lands(&self) {
        self.ended.notified().await;
        while !self.is_over.load(Relaxed) {
            self.ended.notified().await;
        }
    }
}

/// Makes controllers that note what is unconfirmed, since only a controller is told of each packet.
pub(crate) struct Factory(pub Arc<congestion::Factory>);

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, packet_bytes: u16) -> Box<dyn Controller> {
        let controller = self.0.clone().build(now, packet_bytes);
        Box::new(Watched(controller, Unconfirmed::default(), Arc::default()))
    }
}

impl Progress {
    /// That of a controller's path.
    pub fn of(controller: Box<dyn Controller>) -> Option<Self> {
        Some(controller.into_any().downcast::<Watched>().ok()?.1.progress(Instant::now()))
    }
}

/// [Our controller](congestion) within one that notes what is unconfirmed.
pub(crate) fn inner(controller: Box<dyn Controller>) -> Option<Box<dyn Controller>> {
    Some(controller.into_any().downcast::<Watched>().ok()?.0)
}

/// Passes on every event that [our controller](congestion) heeds.
#[derive(Debug)]
struct Watched(Box<dyn Controller>, Unconfirmed, Arc<Flight>);

impl Controller for Watched {
    fn on_packet_sent(&mut self, now: Instant, bytes: u16, _number: u64) {
        self.1.on_sent(now, bytes.into());
        self.2.is_over.store(false, Relaxed);
    }

    fn on_end_acks(&mut self, _: Instant, bytes_in_flight: u64, _: bool, _: Option<u64>) {
        // After a loss nothing may be in flight, and yet the data has to be sent again.
        if bytes_in_flight == 0 && self.1.by_size.iter().all(Option::is_none) {
            self.2.is_over.store(true, Relaxed);
            self.2.ended.notify_waiters();
        }
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        number: u64,
        is_underused: bool,
        round_trip: &RttEstimator,
    ) {
        self.1.on_confirmed(bytes as usize, round_trip.get());
        self.0.on_ack(now, sent, bytes, number, is_underused, round_trip);
    }

    fn on_packet_lost(&mut self, bytes: u16, number: u64, now: Instant) {
        self.0.on_packet_lost(bytes, number, now);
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
        self.0.on_congestion_event(now, sent, is_persistent, is_marked, bytes, number);
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        self.0.on_mtu_update(packet_bytes);
    }

    fn window(&self) -> u64 {
        self.0.window()
    }

    fn initial_window(&self) -> u64 {
        self.0.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self(self.0.clone_box(), self.1.clone(), self.2.clone()))
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    /// How things stand after seven seconds of a ping and a packet of `bytes` every quarter of a second.
    fn after_sending(bytes: usize, arrives: impl Fn(u32) -> bool) -> Progress {
        let (mut path, start) = (Unconfirmed::default(), Instant::now());
        for nth in 0..28 {
            for (bytes, arrives) in [(30, true), (bytes, arrives(nth))] {
                path.on_sent(start + nth * Duration::from_millis(250), bytes);
                if arrives {
                    path.on_confirmed(bytes, ROUND_TRIP);
                }
            }
        }
        path.progress(start + Duration::from_secs(7))
    }

    #[test]
    fn a_path_is_stuck_whatever_size_it_drops_though_pings_pass() {
        for bytes in [130, 300, 700, 1200] {
            assert_eq!(after_sending(bytes, |_| false), Progress::Stuck);
        }
    }

    #[test]
    fn a_path_that_loses_most_packets_is_not_stuck() {
        assert_eq!(after_sending(1200, |nth| nth % 10 == 0), Progress::Waiting);
    }

    #[test]
    fn a_lost_packet_that_is_no_longer_repeated_is_forgotten() {
        let (mut path, start) = (Unconfirmed::default(), Instant::now());
        (0..8).for_each(|nth| path.on_sent(start + 2 * nth * ROUND_TRIP, 1200));
        let after = |seconds| path.progress(start + Duration::from_secs(seconds));
        assert_eq!([after(6), after(8)], [Progress::Waiting, Progress::Settled]);
    }
}
