//! Where strangers wait, from their first packet until they are admitted.
//!
//! A full lobby does not turn newcomers away, or whoever filled it would lock everyone else out.
//! It pushes out the oldest stranger of the source that holds the most places.
//!
//! A caller's first flight leaves before we know who is calling, so the window that lets a member
//! send a whole catch-up at once also lets each stranger put that much on our link. Only a few such
//! windows are lent at a time. While all are out, the lobby is *besieged*: callers get a narrow
//! window, which costs a member one round trip, and sockets that lately proved to be strangers get
//! no answer at all.

use std::{collections::HashMap, net::SocketAddr, pin::pin, sync::Arc, time::Instant};

use futures_util::FutureExt;
use iroh::{
    TransportAddr,
    endpoint::{Accepting, ConnectingError, ServerConfig},
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use crate::{
    Budget, Connection, Key, Knows, Question,
    addressee::Addressee,
    connection::socket_address,
    hubs::{self, Detours, HubId, Hubs},
    limits,
    question::PendingAnswer,
    quic::Quic,
};

/// Shakes hands with everyone who dials, side by side, until the endpoint closes. `narrow` is the
/// endpoint's own configuration but for a narrow first window.
pub(crate) async fn run(
    own: Addressee,
    hubs: Arc<Hubs>,
    narrow: Arc<ServerConfig>,
    budget: Budget,
    knows: Knows,
    arrivals: mpsc::Sender<Connection>,
    questions: mpsc::Sender<Question>,
) {
    let seed = own.quic.secret_key().to_bytes();
    let mut lobby = Lobby::default();
    let wide_windows = Arc::new(Semaphore::new(limits::WIDE_WINDOWS));
    let mut visits = JoinSet::new();
    let mut forgetting = interval(limits::STRANGER_IGNORED);
    forgetting.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let incoming = tokio::select! {
            biased;
            Some(ended) = visits.join_next() => {
                ended.into_iter().for_each(|(source, departure)| lobby.remember(source, departure));
                continue;
            }
            _ = forgetting.tick(), if !lobby.strangers.is_empty() => {
                lobby.forget_old_strangers();
                continue;
            }
            incoming = own.quic.accept() => incoming,
        };
        let Some(incoming) = incoming else { return };
        if !own.is_meant_by(&incoming) {
            incoming.ignore();
            continue;
        }
        let route = incoming.remote_addr().into();
        let source = Source::of(&route, &hubs);
        let wide_window = wide_windows.clone().try_acquire_owned().ok();
        if wide_window.is_none() && lobby.is_known_stranger(source) {
            incoming.ignore();
            continue;
        }
        if lobby.occupancy() >= limits::LOBBY_CROWDED && !incoming.remote_addr_validated() {
            // Refused only for a packet that already answers a retry, which is then dropped.
            incoming.retry().ok();
            continue;
        }
        // A besieged lobby does no more for a caller than it must.
        let question = wide_window.as_ref().and_then(|_| Question::in_call(&incoming, &seed));
        let handshake = match wide_window {
            Some(_) => incoming.accept(),
            None => incoming.accept_with(narrow.clone()),
        };
        if let Ok(handshake) = handshake {
            let answer =
                question.and_then(|(it, answer)| questions.try_send(it).ok().map(|()| answer));
            let hold = if let Source::Colleague(..) = source { hubs.hold(&route) } else { None };
            let handshake = shake_hands(handshake, route, answer, knows.clone());
            let handshake = handshake.inspect(|_| drop(hold));
            let (place, detours) = (lobby.enter(source), hubs.detours.clone());
            let visit = attend(handshake, place, budget.clone(), detours, arrivals.clone());
            visits.spawn(async move { (source, settle(visit.await, wide_window)) });
        }
    }
}

/// How a caller left the lobby.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Departure {
    Admitted,
    /// It proved its key and its socket, and its connection ended with nobody having admitted it.
    Stranger,
    /// It proved its key, and was pushed out before anyone had judged it.
    PushedOut,
    /// It never finished the handshake, so its source address may have been someone else's.
    Unproven,
}

/// Takes back a caller's wide window, at once only if it was admitted.
fn settle(departure: Departure, wide_window: Option<OwnedSemaphorePermit>) -> Departure {
    if let Some(wasted) = wide_window.filter(|_| departure != Departure::Admitted) {
        tokio::spawn(async move {
            sleep(limits::WASTED_WINDOW_REST).await;
            drop(wasted);
        });
    }
    departure
}

/// Finishes a handshake. If the caller asked a question, the answer goes as soon as it is ready.
async fn shake_hands(
    handshake: Accepting,
    route: TransportAddr,
    answer: Option<PendingAnswer>,
    knows: Knows,
) -> Result<Quic, ConnectingError> {
    let unproven = handshake.into_0rtt();
    let mut finished = pin!(Quic::answered(unproven.clone(), route, knows));
    let Some(mut answer) = answer else { return finished.await };
    let quic = tokio::select! {
        outcome = &mut finished => outcome?,
        _ = answer.send(&unproven) => return finished.await,
    };
    tokio::spawn(timeout(limits::LATE_ANSWER_PATIENCE, answer.send_late(quic.weak_handle())));
    Ok(quic)
}

/// Holds one caller's place, which is given up by dropping `eviction`.
async fn attend(
    handshake: impl Future<Output = Result<Quic, ConnectingError>>,
    mut eviction: Eviction,
    budget: Budget,
    detours: Detours,
    arrivals: mpsc::Sender<Connection>,
) -> Departure {
    let quic = tokio::select! {
        _ = &mut eviction => return Departure::Unproven,
        handshake = handshake => match handshake {
            Ok(quic) => quic,
            Err(error) => {
                tracing::debug!(%error, "a handshake failed");
                return Departure::Unproven;
            }
        },
    };
    let handle = quic.weak_handle();
    let closed = handle.closed();
    let admitted = Arc::new(Notify::new());
    let admission = async {
        if arrivals.send(Connection::new(quic, admitted.clone(), &budget, detours)).await.is_ok() {
            admitted.notified().await;
        }
    };
    tokio::select! {
        biased;
        () = admission => Departure::Admitted,
        () = closed => Departure::Stranger,
        _ = eviction => {
            if let Some(quic) = handle.upgrade() {
                quic.close("too many strangers");
            }
            Departure::PushedOut
        }
    }
}

/// Resolves when the stranger's place has been taken away.
type Eviction = oneshot::Receiver<()>;

/// Where a call comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Source {
    Socket(SocketAddr),
    /// Through a hub, which says that it has this key. This peer seeks that key there. A hub can forge
    /// such a call, so it is kept apart from the same colleague's through another.
    Colleague(HubId, Key),
    /// Through a hub, under some other key.
    Relayed(HubId, Key),
}

impl Source {
    fn of(route: &TransportAddr, hubs: &Hubs) -> Self {
        match (socket_address(route), hubs::hub_and_peer(route).unwrap_or_default()) {
            (Some(socket), _) => Self::Socket(socket),
            (None, (hub, key)) if hubs.seeks(&key) => Self::Colleague(hub, key),
            (None, (hub, key)) => Self::Relayed(hub, key),
        }
    }

    /// What is left of it without the part that costs an attacker nothing: a port, or a fresh key.
    fn host(self) -> Self {
        match self {
            Self::Socket(socket) => Self::Socket((socket.ip(), 0).into()),
            Self::Colleague(..) => self,
            Self::Relayed(hub, _) => Self::Relayed(hub, Key::default()),
        }
    }

    fn hub(self) -> Option<HubId> {
        match self {
            Self::Socket(_) => None,
            Self::Colleague(hub, _) | Self::Relayed(hub, _) => Some(hub),
        }
    }
}

struct Place {
    source: Source,
    held: oneshot::Sender<()>,
}

#[derive(Default)]
struct Lobby {
    /// Oldest first.
    places: Vec<Place>,
    /// The sources that proved to be strangers, and when.
    strangers: HashMap<Source, Instant>,
}

impl Lobby {
    fn remember(&mut self, source: Source, departure: Departure) {
        if departure == Departure::Stranger {
            if self.strangers.len() >= limits::REMEMBERED_STRANGERS {
                self.strangers.clear();
            }
            self.strangers.insert(source, Instant::now());
        }
    }

    fn forget_old_strangers(&mut self) {
        self.strangers.retain(|_, proven_at| proven_at.elapsed() < limits::STRANGER_IGNORED);
        self.strangers.shrink_to_fit();
    }

    fn is_known_stranger(&self, source: Source) -> bool {
        let proven_at = self.strangers.get(&source);
        proven_at.is_some_and(|proven_at| proven_at.elapsed() < limits::STRANGER_IGNORED)
    }

    fn occupancy(&mut self) -> usize {
        self.places.retain(|place| !place.held.is_closed());
        self.places.len()
    }

    fn enter(&mut self, source: Source) -> Eviction {
        if self.occupancy() >= limits::LOBBY_PLACES {
            self.evict_the_greediest();
        }
        let (held, eviction) = oneshot::channel();
        self.places.push(Place { source, held });
        eviction
    }

    /// Hosts are compared first. Then come hubs, since one can forge a call by each colleague, and then
    /// the sources within a host.
    fn evict_the_greediest(&mut self) {
        let mut by_hub = HashMap::<_, usize>::new();
        let mut by_host = HashMap::<_, usize>::new();
        let mut by_source = HashMap::<_, usize>::new();
        for place in &self.places {
            *by_hub.entry(place.source.hub()).or_default() += 1;
            *by_host.entry(place.source.host()).or_default() += 1;
            *by_source.entry(place.source).or_default() += 1;
        }
        let greed = |Place { source, .. }: &Place| {
            (by_host[&source.host()], by_hub[&source.hub()], by_source[source])
        };
        let oldest_last = self.places.iter().enumerate().rev();
        if let Some((index, _)) = oldest_last.max_by_key(|(_, place)| greed(place)) {
            self.places.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const HUB: HubId = HubId([1; 32]);
    const HOSTILE: HubId = HubId([2; 32]);

    #[test]
    fn calls_that_one_hub_forges_do_not_push_out_a_colleague_who_came_through_another() {
        for colleagues in [1, 200] {
            let mut lobby = Lobby::default();
            let mut real = lobby.enter(Source::Colleague(HUB, [0; 32]));
            let forge = |nth| Source::Colleague(HOSTILE, [(nth % colleagues) as u8; 32]);
            let _forged = Vec::from_iter((0..500).map(|nth| lobby.enter(forge(nth))));
            assert_eq!(real.try_recv(), Err(TryRecvError::Empty));
        }
    }

    #[test]
    fn nor_do_they_have_him_ignored_as_a_stranger() {
        let mut lobby = Lobby::default();
        lobby.remember(Source::Colleague(HOSTILE, [0; 32]), Departure::Stranger);
        assert!(!lobby.is_known_stranger(Source::Colleague(HUB, [0; 32])));
    }

    #[test]
    fn fresh_keys_that_flood_through_a_hub_do_not_push_out_a_colleague_who_came_that_way() {
        let mut lobby = Lobby::default();
        let mut colleague = lobby.enter(Source::Colleague(HUB, [1; 32]));
        let mut flood =
            Vec::from_iter((0..500).map(|_| lobby.enter(Source::Relayed(HUB, rand::random()))));
        assert_eq!(flood[0].try_recv(), Err(TryRecvError::Closed));
        assert_eq!(colleague.try_recv(), Err(TryRecvError::Empty));
    }
}
