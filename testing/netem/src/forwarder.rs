//! The thread that holds packets for as long as their links would, and then sends them on.
//!
//! Each stage is timed from when the one before was due, not from when this thread woke, so
//! lateness never adds up and never costs bandwidth. A packet is never early.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

use bytes::Bytes;

use crate::{
    Host,
    listener::Arrival,
    network::{SharedWorld, World},
};

/// The shortest sleep: packets that fall due within it leave together, in one system call.
const TICK: Duration = Duration::from_micros(200);
/// A process may send before whoever started it has learnt its port and attached it.
const UNCLAIMED_PATIENCE: Duration = Duration::from_secs(2);
const UNCLAIMED_LIMIT: usize = 1024;
/// What one send may carry, as datagrams of equal length.
const BATCH_BYTES: usize = 60_000;

#[derive(Debug)]
struct Packet {
    from: Host,
    to: Host,
    contents: Bytes,
}

#[derive(Debug)]
enum Stage {
    ReachesDownlink,
    LeavesDownlink,
}

#[derive(Debug, Default)]
struct Forwarder {
    /// By due time, and then in the order of scheduling.
    schedule: BTreeMap<(Instant, u64), (Stage, Packet)>,
    scheduled_count: u64,
    /// From sockets that are attached to no host.
    unclaimed: VecDeque<Arrival>,
}

/// Forwards until the listener stops.
pub(crate) fn run(world: &SharedWorld, arrivals: &Receiver<Arrival>) {
    let mut forwarder = Forwarder::default();
    loop {
        let arrival = match arrivals.recv_timeout(forwarder.time_to_sleep()) {
            Ok(arrival) => Some(arrival),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let world = world.read();
        forwarder.retry_unclaimed(&world);
        if let Some(arrival) = arrival {
            forwarder.take(&world, arrival);
        }
        deliver(&world, &forwarder.due_packets(&world));
    }
}

impl Forwarder {
    fn time_to_sleep(&self) -> Duration {
        if !self.unclaimed.is_empty() {
            return TICK;
        }
        let next = self.schedule.first_key_value();
        next.map_or(Duration::MAX, |((due, _), _)| due.duration_since(Instant::now()).max(TICK))
    }

    fn retry_unclaimed(&mut self, world: &World) {
        let now = Instant::now();
        for arrival in std::mem::take(&mut self.unclaimed) {
            if world.attached.contains_key(&arrival.source) {
                self.take(world, Arrival { at: now, ..arrival });
            } else if now - arrival.at < UNCLAIMED_PATIENCE {
                self.unclaimed.push_back(arrival);
            }
        }
    }

    fn take(&mut self, world: &World, mut arrival: Arrival) {
        let Some(&from) = world.attached.get(&arrival.source) else {
            if self.unclaimed.len() < UNCLAIMED_LIMIT {
                self.unclaimed.push_back(arrival);
            }
            return;
        };
        while !arrival.contents.is_empty() {
            let length = arrival.stride_bytes.min(arrival.contents.len());
            let packet =
                Packet { from, to: arrival.to, contents: arrival.contents.split_to(length) };
            if let Some(due) = cross(world, &packet, arrival.at) {
                self.plan(due, Stage::ReachesDownlink, packet);
            }
        }
    }

    fn plan(&mut self, due: Instant, stage: Stage, packet: Packet) {
        self.scheduled_count += 1;
        self.schedule.insert((due, self.scheduled_count), (stage, packet));
    }

    /// A downlink is entered only when the packet gets there: booking it at the time of sending
    /// would make a near sender's packets wait behind those of a far one.
    fn due_packets(&mut self, world: &World) -> Vec<Packet> {
        let now = Instant::now();
        let mut packets = Vec::new();
        while let Some(entry) = self.schedule.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due, _), (stage, packet)) = entry.remove_entry();
            let Packet { from, to, .. } = packet;
            match stage {
                Stage::LeavesDownlink => packets.push(packet),
                Stage::ReachesDownlink => {
                    match world.station(to).pass_downlink(due, packet.contents.len()) {
                        Some(left) => self.plan(left, Stage::LeavesDownlink, packet),
                        None => world.flow(from, to).counters.overflowed_packets += 1,
                    }
                }
            }
        }
        packets
    }
}

/// When a packet sent at `now` reaches the receiver's downlink, if it ever does.
fn cross(world: &World, packet: &Packet, now: Instant) -> Option<Instant> {
    let sender = world.station(packet.from);
    let receiver = world.station(packet.to);
    let mut flow = world.flow(packet.from, packet.to);
    let is_lost = flow.draws_loss(sender.link().loss.max(receiver.link().loss));
    if !world.reach.connects(packet.from, packet.to) {
        flow.counters.blocked_packets += 1;
        return None;
    }
    let Some(left) = sender.pass_uplink(now, packet.contents.len()) else {
        flow.counters.overflowed_packets += 1;
        return None;
    };
    if is_lost {
        flow.counters.lost_packets += 1;
        return None;
    }
    Some(left + sender.link().round_trip.max(receiver.link().round_trip) / 2)
}

fn deliver(world: &World, packets: &[Packet]) {
    let shape = |packet: &Packet| (packet.from, packet.to, packet.contents.len());
    for run in packets.chunk_by(|first, second| shape(first) == shape(second)) {
        let (from, _, length) = shape(&run[0]);
        let segments = world.station(from).public.offload.max_gso_segments().get();
        for batch in run.chunks((BATCH_BYTES / length).clamp(1, segments)) {
            send(world, batch);
        }
    }
}

/// Sends packets of one flow and one length. A barrier also stops what was already under way.
fn send(world: &World, batch: &[Packet]) {
    let Packet { from, to, contents: first } = &batch[0];
    let count = batch.len() as u64;
    let counters = &mut world.flow(*from, *to).counters;
    let destination = world.station(*to).real_address;
    let Some(destination) = destination.filter(|_| world.reach.connects(*from, *to)) else {
        counters.blocked_packets += count;
        return;
    };
    let contents = batch.iter().map(|packet| &packet.contents[..]).collect::<Vec<_>>().concat();
    let transmit = noq_udp::Transmit {
        destination,
        ecn: None,
        contents: &contents,
        segment_size: Some(first.len()),
        src_ip: None,
    };
    let public = &world.station(*from).public;
    if public.offload.try_send((&public.socket).into(), &transmit).is_ok() {
        counters.delivered_packets += count;
        counters.delivered_bytes += contents.len() as u64;
    } else {
        counters.overflowed_packets += count;
    }
}
