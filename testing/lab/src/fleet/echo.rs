//! The machines' own network, measured beside Tideline with bare datagrams: its round trips and
//! losses, how well the clocks agree, and when a split really healed.

use std::{net::UdpSocket, time::Duration};

use anyhow::Result;
use rand::Rng;

use super::{Histogram, Machine, Phase, Record, SECOND, Time};

const INTERVAL: Time = 50;
/// The other side has been silent for this long only if there was a split.
const SPLIT_SILENCE: Time = 5 * SECOND;

/// When it was sent, and once answered, by which machine and when by its clock.
type Echo = (Time, Option<(usize, Time)>);

/// Calls other machines at random, and answers their calls, until the audit.
pub fn measure(machine: &Machine) -> Result<()> {
    let plan = &machine.plan;
    let socket = UdpSocket::bind(machine.socket(machine.port))?;
    socket.set_read_timeout(Some(Duration::from_millis(INTERVAL.into())))?;
    machine.sleep_until(0);
    let (mut next_call, mut heard_across) = (0, None);
    for (phase, span) in plan.timetable.phases().iter().filter(|it| it.1.end > machine.now()) {
        let mut sent = 0;
        let mut round_trips = Histogram::default();
        let mut gaps = Vec::new();
        while machine.now() < span.end {
            if machine.now() >= next_call {
                let host = machine.hosts[rand::rng().random_range(0..machine.hosts.len())];
                let call: Echo = (machine.now(), None);
                // A datagram that cannot be sent counts as lost.
                _ = socket.send_to(&serde_json::to_vec(&call)?, (host, machine.port));
                sent += 1;
                next_call = machine.now() + INTERVAL;
            }
            let Some((sent_at, Some((other, answered_at)))) = listen(machine, &socket) else {
                continue;
            };
            let now = machine.now();
            round_trips.count_rounded(now.saturating_sub(sent_at));
            gaps.push(sent_at.midpoint(now).abs_diff(answered_at));
            if plan.is_cut_off(other) != plan.is_cut_off(machine.index)
                && heard_across.replace(now).is_some_and(|last| now > last + SPLIT_SILENCE)
                && *phase >= Phase::Split
            {
                machine.recorder.write(&Record::Rejoined { at: now });
            }
        }
        let clock_gap = Histogram::from_iter(gaps).quantile(0.5).unwrap_or_default();
        machine.recorder.write(&Record::Echoes { phase: *phase, sent, round_trips, clock_gap });
    }
    Ok(())
}

/// Waits a moment for a datagram, and answers it if it is a call.
fn listen(machine: &Machine, socket: &UdpSocket) -> Option<Echo> {
    let mut buffer = [0; 64];
    let (length, caller) = socket.recv_from(&mut buffer).ok()?;
    let echo: Echo = serde_json::from_slice(&buffer[..length]).ok()?;
    if let (sent_at, None) = echo {
        let answer: Echo = (sent_at, Some((machine.index, machine.now())));
        socket.send_to(&serde_json::to_vec(&answer).ok()?, caller).ok()?;
    }
    Some(echo)
}
