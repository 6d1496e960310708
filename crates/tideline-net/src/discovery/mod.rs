//! Finding colleagues on the local network, without telling the rest of it who is there.
//!
//! A laptop multicasts a call when it joins a network, and then ever more seldom. Those whom the
//! call seeks answer it, if they seek the caller too. A newcomer also sends an introduction, for
//! colleagues who were away when she joined. Everyone who hears a new call sends the caller their own.

mod call;
pub(crate) mod introduction;
mod sealing;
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
    call::{Call, CallId, HeardCall},
    introduction::Introducer,
    sockets::{Outlet, Packet, Sockets},
};
use crate::{Key, interfaces::Addresses, limits};

/// Some people to look for, and the dossier that is shared with them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Circle {
    /// The dossier's id.
    pub dossier: [u8; 32],
    /// Whom to call, and whose calls to answer.
    pub colleagues: Vec<Key>,
    /// What to show those who may not take us for a member, in parts of at most
    /// [`INTRODUCTION_BYTES`](crate::INTRODUCTION_BYTES). The last are sent most often.
    pub introduction: Vec<Vec<u8>>,
}

/// A part of somebody's introduction to a circle. Anyone who knows the dossier could have made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Introduction {
    /// The id of the circle's dossier.
    pub dossier: [u8; 32],
    /// What was shown.
    pub part: Vec<u8>,
}

/// What a search hears.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// An answer.
    Neighbour(Neighbour),
    /// An introduction.
    Introduction(Introduction),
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
    found: mpsc::Receiver<Found>,
    _task: JoinSet<()>,
}

impl Discovery {
    pub(crate) fn start(endpoint: iroh::Endpoint, own: watch::Receiver<Addresses>) -> Self {
        let seed = endpoint.secret_key().to_bytes();
        let (circles, sought) = watch::channel(Vec::new());
        let (report, found) = mpsc::channel(limits::WAITING_CALLS);
        let mut task = JoinSet::new();
        task.spawn(Search { endpoint, own, seed, sought, report, calls: 0 }.run());
        Self { circles, found, _task: task }
    }

    /// Says whom to look for from now on, and so whom to answer.
    pub fn seek(&self, circles: Vec<Circle>) {
        self.circles.send_if_modified(|old| std::mem::replace(old, circles) != *old);
    }

    /// Waits for a colleague to answer, as each does to every call, or for an introduction. Cancel-safe.
    pub async fn next(&mut self) -> Option<Found> {
        self.found.recv().await
    }
}

struct Search {
    endpoint: iroh::Endpoint,
    own: watch::Receiver<Addresses>,
    seed: [u8; 32],
    sought: watch::Receiver<Vec<Circle>>,
    report: mpsc::Sender<Found>,
    /// How many calls have been multicast, repeats included.
    calls: usize,
}

/// One call, on one network.
struct Round {
    addresses: Vec<SocketAddr>,
    circles: Vec<Circle>,
    call: Call,
    /// The echoes that were sent to callers with other clocks, the latest last.
    echoes: Vec<Call>,
    introducers: Vec<Introducer>,
    /// What was last multicast: parts of the introductions, and then the packets of the call.
    packets: Vec<Vec<u8>>,
    /// The calls whose makers have been sent those, and this call itself.
    called_back: Vec<CallId>,
    next_call_back: Instant,
}

impl Search {
    async fn run(mut self) {
        loop {
            let circles = self.sought.borrow_and_update().clone();
            self.own.mark_unchanged();
            let (addresses, sought) = (self.addresses(), circles.clone());
            let sockets = Sockets::open(&self.endpoint.bound_sockets());
            let seed = self.seed;
            let prepare = move || {
                let call = Call::new(&seed, &sought, hour());
                (sought.iter().map(|it| Introducer::new(it, hour())).collect(), call)
            };
            let Ok((introducers, call)) = spawn_blocking(prepare).await else { return };
            let (called_back, next_call_back) = (vec![call.id], Instant::now());
            let packets = Vec::new();
            let round = Round {
                addresses,
                circles,
                call,
                echoes: Vec::new(),
                introducers,
                packets,
                called_back,
                next_call_back,
            };
            self.hold(round, sockets).await;
        }
    }

    /// Repeats a call and answers others, until it is time for a new call.
    async fn hold(&mut self, mut round: Round, mut sockets: Sockets) {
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
                        || self.own.has_changed().unwrap_or(false)
                        || self.sought.has_changed().unwrap_or(false)
                    {
                        return;
                    }
                    (reviewed, next_review) = (SystemTime::now(), Instant::now() + limits::NETWORK_REVIEW);
                }
                () = sleep_until(next_call) => {
                    let parts = round.introducers.iter().flat_map(|it| it.packets(self.calls));
                    round.packets = parts.chain(round.call.packets.iter().cloned()).collect();
                    self.calls += 1;
                    sockets.multicast(&round.packets).await;
                    next_call = Instant::now() + pause;
                    pause = limits::CALL_PAUSE_LONGEST.min(pause * 2);
                }
                Some(packet) = sockets.arrivals.recv() => self.hear(&mut round, packet).await,
            }
        }
    }

    async fn hear(&self, round: &mut Round, Packet { bytes, from, by }: Packet) {
        let began = Instant::now();
        let answer = round.echoes.iter().chain([&round.call]).find_map(|it| it.read_answer(&bytes));
        if let Some(neighbour) = answer {
            _ = self.report.try_send(Found::Neighbour(neighbour));
            return;
        } else if let Some(heard) = HeardCall::decode(&bytes) {
            Self::answer(round, &heard, from, &by).await;
        } else if let Some(shown) = introduction::read(&bytes, &self.seed, &round.circles, hour()) {
            _ = self.report.try_send(Found::Introduction(shown));
        }
        sleep(limits::call_rest(began.elapsed())).await;
    }

    async fn answer(round: &mut Round, heard: &HeardCall<'_>, from: SocketAddr, by: &Outlet) {
        // Few addresses are kept, and those on the caller's own link are the ones that work.
        let elsewhere = round.addresses.iter().filter(|it| !by.addresses.contains(it));
        let addresses = Vec::from_iter(by.addresses.iter().chain(elsewhere).copied());
        let answer = round.call.answer(heard, hour(), &addresses);
        for packet in answer.iter().chain(round.call_back(heard.id)) {
            _ = by.socket.send_to(packet, from).await;
        }
    }

    fn addresses(&self) -> Vec<SocketAddr> {
        self.own.borrow().offered_by(&self.endpoint)
    }
}

impl Round {
    /// What to send the maker of a call. It is the same whether or not the call was recognised.
    fn call_back(&mut self, heard: CallId) -> &[Vec<u8>] {
        let is_due = !self.called_back.contains(&heard) && !heard.echoes(self.call.id);
        if !is_due || Instant::now() < self.next_call_back {
            return &[];
        }
        self.next_call_back = Instant::now() + limits::CALL_BACK_PAUSE;
        if heard.is_recent(hour()) {
            self.called_back.push(heard);
            return &self.packets;
        }
        // Such a caller heeds nothing else from here, so each repeat of their call is echoed.
        let earlier = self.echoes.extract_if(.., |it| it.id.echoes(heard)).next();
        self.echoes.push(earlier.unwrap_or_else(|| self.call.echo(heard)));
        self.echoes.drain(..self.echoes.len().saturating_sub(limits::ECHOES));
        self.echoes.last().map_or(&[], |it| &it.packets)
    }
}

pub(crate) fn hour() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() / 3600
}
