//! Finding colleagues on the local network, without telling the rest of it who is there.
//!
//! A laptop multicasts a call when it joins a network, and then ever more seldom. Those whom the
//! call seeks answer it. Everyone who hears a new call also sends the caller their own, because
//! the caller may have been away when they joined the dossier.

mod call;
mod sockets;

use std::{
    net::SocketAddr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tokio::{
    sync::{mpsc, watch},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};

use self::{
    call::{Call, HeardCall},
    sockets::{Packet, Sockets},
};
use crate::{Key, limits};

/// Some people to look for, and the dossier that is shared with them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Circle {
    /// The dossier's id. Only callers who know it are answered.
    pub dossier: [u8; 32],
    /// Whom to call.
    pub colleagues: Vec<Key>,
}

/// A colleague who has answered from the local network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Neighbour {
    /// Who it is.
    pub key: Key,
    /// Where it listens.
    pub addresses: Vec<SocketAddr>,
}

/// A search of the local network, which lasts until this is dropped.
pub struct Discovery {
    circles: watch::Sender<Vec<Circle>>,
    found: mpsc::Receiver<Neighbour>,
    _task: JoinSet<()>,
}

impl Discovery {
    pub(crate) fn start(endpoint: iroh::Endpoint, seed: [u8; 32]) -> Self {
        let (circles, sought) = watch::channel(Vec::new());
        let (report, found) = mpsc::channel(limits::WAITING_CALLS);
        let mut task = JoinSet::new();
        task.spawn(Search { endpoint, seed, sought, report }.run());
        Self { circles, found, _task: task }
    }

    /// Says whom to look for from now on, and about which dossiers to answer.
    pub fn seek(&self, circles: Vec<Circle>) {
        self.circles.send_if_modified(|old| std::mem::replace(old, circles) != *old);
    }

    /// Waits for a colleague to answer, as each does to every call. Cancel-safe.
    pub async fn next(&mut self) -> Option<Neighbour> {
        self.found.recv().await
    }
}

struct Search {
    endpoint: iroh::Endpoint,
    seed: [u8; 32],
    sought: watch::Receiver<Vec<Circle>>,
    report: mpsc::Sender<Neighbour>,
}

/// One call, on one network.
struct Round {
    addresses: Vec<SocketAddr>,
    circles: Vec<Circle>,
    call: Call,
    /// The throwaway keys of the callers who have been sent this call, and of this call itself.
    called_back: Vec<[u8; 32]>,
    next_call_back: Instant,
}

impl Search {
    async fn run(mut self) {
        loop {
            let circles = self.sought.borrow_and_update().clone();
            let (addresses, sought) = (self.addresses(), circles.clone());
            let sockets = Sockets::open(&addresses);
            let Ok(call) = spawn_blocking(move || Call::new(&sought, hour())).await else { return };
            let own = call.packets.first().and_then(|packet| HeardCall::decode(packet));
            let called_back = Vec::from_iter(own.map(|own| own.caller));
            let round =
                Round { addresses, circles, call, called_back, next_call_back: Instant::now() };
            self.hold(round, sockets).await;
        }
    }

    /// Repeats a call and answers others, until it is time for a new call.
    async fn hold(&self, mut round: Round, mut sockets: Sockets) {
        let (mut next_call, mut pause) = (Instant::now(), limits::CALL_PAUSE_SHORTEST);
        let mut next_review = Instant::now() + limits::NETWORK_REVIEW;
        // Unlike `Instant`, the wall clock runs on while the lid is closed.
        let (begun, mut reviewed) = (SystemTime::now(), SystemTime::now());
        let age = |time: SystemTime| time.elapsed().unwrap_or(Duration::MAX);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(next_review) => {
                    if age(reviewed) > limits::SLEEP_NOTICED
                        || age(begun) > limits::CALL_LIFETIME
                        || self.addresses() != round.addresses
                        || self.sought.has_changed().unwrap_or(false)
                    {
                        return;
                    }
                    (reviewed, next_review) = (SystemTime::now(), Instant::now() + limits::NETWORK_REVIEW);
                }
                () = sleep_until(next_call) => {
                    sockets.multicast(&round.call.packets).await;
                    next_call = Instant::now() + pause;
                    pause = limits::CALL_PAUSE_LONGEST.min(pause * 2);
                }
                Some(packet) = sockets.arrivals.recv() => self.hear(&mut round, packet).await,
            }
        }
    }

    async fn hear(&self, round: &mut Round, Packet { bytes, from, reply_by }: Packet) {
        if let Some(neighbour) = round.call.read_answer(&bytes) {
            _ = self.report.try_send(neighbour);
        }
        let Some(heard) = HeardCall::decode(&bytes) else { return };
        if let Some(answer) = heard.answer(&self.seed, &round.circles, hour(), &round.addresses) {
            _ = reply_by.send_to(&answer, from).await;
        }
        if !round.called_back.contains(&heard.caller) && round.next_call_back <= Instant::now() {
            round.called_back.push(heard.caller);
            round.next_call_back = Instant::now() + limits::CALL_BACK_PAUSE;
            for packet in &round.call.packets {
                _ = reply_by.send_to(packet, from).await;
            }
        }
        sleep(limits::CALL_REST).await;
    }

    fn addresses(&self) -> Vec<SocketAddr> {
        self.endpoint.addr().ip_addrs().copied().collect()
    }
}

fn hour() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() / 3600
}
