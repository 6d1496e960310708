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
    pin::pin,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tokio::{
    sync::{mpsc, watch},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};

use self::{
    call::{Call, CallId, HeardCall},
    introduction::Introducers,
    sockets::{Outlet, Packet, Sockets},
};
use crate::{Key, beat, interfaces::Addresses, limits};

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
    introducers: Introducers,
    /// When those that are missing are to be sealed.
    sealing_due: Option<Instant>,
    /// What was last multicast: parts of the introductions, and then the packets of the call.
    packets: Vec<Vec<u8>>,
    /// The calls whose makers have been sent those, and this call itself.
    called_back: Vec<CallId>,
    next_call_back: Instant,
}

impl Search {
    async fn run(mut self) {
        let mut last = None::<Round>;
        loop {
            let circles = self.sought.borrow_and_update().clone();
            self.own.mark_unchanged();
            let (addresses, sought) = (self.addresses(), circles.clone());
            let sockets = Sockets::open(&self.endpoint.bound_sockets());
            let seed = self.seed;
            // Whatever else has ended a round may mean another network.
            let has_stayed = |it: &Round| it.addresses == addresses && it.circles != circles;
            let kept = last.as_mut().filter(|it| has_stayed(it));
            let (mut introducers, due) = kept
                .map(|it| (std::mem::take(&mut it.introducers), it.sealing_due))
                .unwrap_or_default();
            let last_call = last.take().map(|it| it.call);
            let prepare = move || {
                let call = Call::new(&seed, &sought, hour(), last_call.as_ref());
                (introducers.renew(&sought, hour(), limits::WRAPS_AT_ONCE), introducers, call)
            };
            let Ok((is_sealed, introducers, call)) = spawn_blocking(prepare).await else { return };
            let sealing_due =
                (!is_sealed).then(|| due.unwrap_or(Instant::now() + limits::WRAPS_DELAY));
            let (called_back, next_call_back) = (vec![call.id], Instant::now());
            let packets = Vec::new();
            let round = last.insert(Round {
                addresses,
                circles,
                call,
                echoes: Vec::new(),
                introducers,
                sealing_due,
                packets,
                called_back,
                next_call_back,
            });
            self.hold(round, sockets).await;
        }
    }

    /// Repeats a call and answers others, until it is time for a new call.
    async fn hold(&mut self, round: &mut Round, mut sockets: Sockets) {
        let (mut next_call, mut pause) = (Instant::now(), limits::CALL_PAUSE_SHORTEST);
        // Unlike `Instant`, the wall clock runs on while the lid is closed.
        let begun = SystemTime::now();
        let age = || begun.elapsed().unwrap_or(Duration::MAX);
        // iroh learns of a new address a moment after the system has told of it.
        let next_review = async || match age() < limits::NETWORK_SETTLING {
            true => sleep(limits::NETWORK_REVIEW).await,
            false => _ = beat(1).await,
        };
        let mut review = pin!(next_review());
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.own.changed() => return,
                Ok(()) = self.sought.changed() => return,
                () = &mut review => {
                    if age() > limits::CALL_LIFETIME || self.addresses() != round.addresses {
                        return;
                    }
                    review.set(next_review());
                }
                () = sleep_until(next_call) => {
                    let parts = round.introducers.packets(self.calls);
                    round.packets = parts.chain(round.call.packets.iter().cloned()).collect();
                    self.calls += 1;
                    sockets.multicast(&round.packets).await;
                    next_call = Instant::now() + pause;
                    pause = limits::CALL_PAUSE_LONGEST.min(pause * 2);
                }
                Some(packet) = sockets.arrivals.recv() => self.hear(round, packet).await,
                () = sleep_until(round.sealing_due.unwrap_or(next_call)), if round.sealing_due.is_some() => {
                    // A lid has been closed meanwhile, so the laptop is busy again, and probably elsewhere.
                    if round.sealing_due.is_some_and(|it| it.elapsed() > limits::WRAPS_DELAY) {
                        round.sealing_due = Some(Instant::now() + limits::WRAPS_DELAY);
                        continue;
                    }
                    round.seal_the_rest().await;
                    (next_call, pause) = (Instant::now(), limits::CALL_PAUSE_SHORTEST);
                }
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
    async fn seal_the_rest(&mut self) {
        let (mut introducers, circles) =
            (std::mem::take(&mut self.introducers), self.circles.clone());
        let seal = move || (introducers.renew(&circles, hour(), usize::MAX), introducers).1;
        self.introducers = spawn_blocking(seal).await.unwrap_or_default();
        self.sealing_due = None;
    }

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
