//! Noticing promptly that a line which was down is up again, or that data is [stuck](crate::progress).
//!
//! QUIC doubles its wait after each probe that goes unanswered. On a path of 80 ms, one goes 1.8 s
//! into a silence and the next at 3.7 s, so a line that is back after two seconds lies unused for nearly
//! two more. While a connection is sending and hears nothing, it therefore sends an empty datagram at a
//! steady pace. The first that is acknowledged shows QUIC what was lost.

use std::sync::Arc;

use tokio::{sync::Notify, time::sleep};

use crate::{
    Key,
    hubs::Detours,
    limits,
    progress::Progress,
    quic::{Quic, WeakQuic},
};

/// Probes a connection whenever it stalls, for as long as it lasts. `has_sent` is told of each frame,
/// so that an idle connection costs no timer.
pub(crate) async fn probe(peer: Key, quic: WeakQuic, has_sent: Arc<Notify>, detours: Detours) {
    let probing = async {
        loop {
            has_sent.notified().await;
            probe_until_idle(&quic, &detours).await;
        }
    };
    tokio::select! {
        () = detours.follow(peer, &quic) => {}
        () = probing => {}
    }
}

async fn probe_until_idle(quic: &WeakQuic, detours: &Detours) -> Option<()> {
    let mut before = Packets::of(&quic.upgrade()?);
    loop {
        let round_trip = quic.upgrade()?.round_trip()?;
        sleep(limits::stall_probe_period(round_trip)).await;
        let quic = quic.upgrade()?;
        let now = Packets::of(&quic);
        match quic.direct_progress() {
            Some(Progress::Stuck) if detours.can_replace(&quic) => detours.give_up(&quic),
            None | Some(Progress::Settled) if now == before => return None,
            _ if now.received == before.received => quic.send_probe()?,
            _ => {}
        }
        before = now;
    }
}

/// How many packets a connection has carried.
#[derive(PartialEq, Eq)]
struct Packets {
    sent: u64,
    received: u64,
}

impl Packets {
    fn of(quic: &Quic) -> Self {
        let stats = quic.stats();
        Self { sent: stats.udp_tx.datagrams, received: stats.udp_rx.datagrams }
    }
}
