//! The connection to one hub, which is made again whenever it fails, and who else is at that hub.
//!
//! A relay does not say who is connected to it, and a dial to someone who is not costs kilobytes and
//! seconds. So on connecting, a peer holds a *roll call*: it sends one byte to each key that it seeks
//! there, and those that are present send one back. The call also tells them that the caller has come.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use futures_util::{
    SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use iroh::{PublicKey, SecretKey};
use iroh_relay::protos::relay::{ClientToRelayMsg, Datagrams, RelayToClientMsg};
use tokio::{
    sync::{Notify, broadcast, mpsc},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Hub, RelayClient,
    introducing::Introducing,
    proxy::{ProxyFault, ProxyTrouble},
    screening::{Screen, could_be_quic},
    transport::{Arrival, HubId},
    tunnel::{FirstHop, Lessons},
};
use crate::{Cause, Change, Key, discovery::introduction::is_introduction, limits};

/// No QUIC packet is as short as these three.
const CALL: &[u8] = b"?";
const ANSWER: &[u8] = b"!";
const WHO_ARE_YOU: &[u8] = b"*";

/// What pings carry, and the hub repeats.
const FIRST_PING: [u8; 8] = [1; 8];
const LATER_PING: [u8; 8] = [0; 8];
const PING_AFTER_PAUSE: [u8; 8] = [2; 8];

/// How things stand between this peer and a hub.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum HubState {
    /// The first attempt on this network has not ended.
    #[default]
    Connecting,
    /// Packets can pass.
    Connected,
    /// The last attempt failed, for this reason. Another is under way, or soon will be.
    Unreachable(String),
}

#[derive(Debug)]
pub(super) struct Link {
    pub hub: Hub,
    id: HubId,
    secret: SecretKey,
    introducing: Introducing,
    roll: Mutex<Roll>,
    outbox: mpsc::Sender<ClientToRelayMsg>,
    arrivals: mpsc::Sender<Arrival>,
    changes: broadcast::Sender<Change>,
    /// Says that `Roll::to_call` has grown.
    has_calls: Notify,
    /// Says that the network has changed, so that the connection is probably dead.
    pub has_moved: Notify,
    /// Says that this process has stood still for a moment, so that the connection may be dead.
    pub has_paused: Notify,
}

#[derive(Debug, Default)]
struct Roll {
    state: HubState,
    /// As the latest connection measured it when it was made.
    round_trip: Duration,
    /// Whether the latest TCP connection was accepted.
    is_accepting: bool,
    /// How its proxy has failed and since when, unless that has led to it since.
    proxy_trouble: Option<(ProxyTrouble, Instant)>,
    sought: BTreeSet<Key>,
    /// Those of the sought who have been heard, and have not left since.
    present: BTreeSet<Key>,
    to_call: BTreeSet<Key>,
    screen: Screen,
}

impl Roll {
    /// An endpoint that seeks nobody is there to serve strangers, as a hub's mailboxes are.
    fn heeds(&mut self, key: Key, is_call: bool) -> bool {
        (self.sought.is_empty() || self.sought.contains(&key) || self.screen.admits_stranger(key))
            && (!is_call || self.screen.admits_call(key))
    }
}

impl Link {
    /// A link, and the work of keeping it connected, which never ends.
    pub fn new(
        hub: Hub,
        secret: SecretKey,
        introducing: Introducing,
        arrivals: mpsc::Sender<Arrival>,
        changes: broadcast::Sender<Change>,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (outbox, outgoing) = mpsc::channel(limits::HUB_QUEUE);
        let link = Arc::new(Self {
            id: HubId::of(&hub),
            hub,
            secret,
            introducing,
            roll: Mutex::default(),
            outbox,
            arrivals,
            changes,
            has_calls: Notify::new(),
            has_moved: Notify::new(),
            has_paused: Notify::new(),
        });
        (link.clone(), link.stay_connected(outgoing))
    }

    pub fn state(&self) -> HubState {
        self.roll().state.clone()
    }

    pub fn is_accepting(&self) -> bool {
        let roll = self.roll();
        // A proxy hides whether it is there, so it is taken to be until the outcome is known.
        let is_being_tried = match roll.proxy_trouble {
            Some((it, since)) => it.is_passed_over && since.elapsed() < limits::PROXY_PASSING,
            None => roll.state == HubState::Connecting && self.hub.is_proxied(),
        };
        roll.is_accepting || roll.state == HubState::Connected || is_being_tried
    }

    pub fn proxy_trouble(&self) -> Option<ProxyTrouble> {
        Some(self.roll().proxy_trouble?.0)
    }

    fn note_proxy_fault(&self, fault: ProxyFault) {
        let is_passed_over = self.hub.key().is_some()
            && !matches!(self.hub.proxy(), Ok(Some(proxy)) if proxy.resolves_names());
        let trouble = ProxyTrouble { fault, is_passed_over };
        if self.proxy_trouble() != Some(trouble) {
            tracing::warn!(hub = self.hub.place(), "{trouble}");
            self.roll().proxy_trouble = Some((trouble, Instant::now()));
            _ = self.changes.send(Change::Hubs);
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.roll().round_trip
    }

    /// Forgets that the last attempt failed, if it did, and begins another.
    pub fn retry(&self) {
        if matches!(self.state(), HubState::Unreachable(_)) {
            self.enter(HubState::Connecting);
            self.has_moved.notify_one();
        }
    }

    pub fn seeks(&self, key: &Key) -> bool {
        self.roll().sought.contains(key)
    }

    pub fn is_present(&self, key: &Key) -> bool {
        self.roll().present.contains(key)
    }

    /// Replaces the keys that are sought here, and calls the new ones.
    pub fn seek(&self, keys: BTreeSet<Key>) {
        let roll = &mut *self.roll();
        roll.to_call.extend(keys.difference(&roll.sought));
        roll.to_call.retain(|key| keys.contains(key));
        roll.present.retain(|key| keys.contains(key));
        roll.sought = keys;
        self.has_calls.notify_one();
    }

    /// Takes a key for absent, if it is sought here, and asks whether it is.
    pub fn call(&self, key: Key) {
        let mut roll = self.roll();
        if roll.sought.contains(&key) {
            roll.present.remove(&key);
            roll.to_call.insert(key);
            self.has_calls.notify_one();
        }
    }

    /// Packets that do not fit in the queue are lost, as in any router, and QUIC repairs that.
    pub fn send(&self, to: PublicKey, datagrams: Datagrams) {
        _ = self.outbox.try_send(ClientToRelayMsg::Datagrams { dst_endpoint_id: to, datagrams });
    }

    fn roll(&self) -> MutexGuard<'_, Roll> {
        self.roll.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn stay_connected(self: Arc<Self>, mut outgoing: mpsc::Receiver<ClientToRelayMsg>) {
        let (mut pause, mut lessons) = (limits::HUB_RETRY_SHORTEST, Lessons::default());
        loop {
            let attempt = async {
                let began = Instant::now();
                let Err(error) = self.attempt(&mut lessons, &mut outgoing).await;
                error.downcast_ref().into_iter().for_each(|&it| self.note_proxy_fault(it));
                self.enter(HubState::Unreachable(root_cause(&*error)));
                // The pause counts from the start, so a link that had lasted is made again at once.
                // Peers that lost a hub together must not all come back together.
                sleep_until(began + pause.mul_f64(rand::random_range(0.5..1.0))).await;
                began.elapsed() > limits::HUB_CONNECT_TIMEOUT
            };
            let is_fresh_start = tokio::select! {
                has_lasted = attempt => has_lasted,
                () = self.has_moved.notified() => {
                    self.roll().proxy_trouble = None;
                    self.enter(HubState::Connecting);
                    lessons = Lessons::default();
                    true
                }
            };
            pause = match is_fresh_start {
                true => limits::HUB_RETRY_SHORTEST,
                false => limits::HUB_RETRY_LONGEST.min(2 * pause),
            };
        }
    }

    /// Makes one connection and uses it until it fails. If it stalls, its path may be dropping large packets,
    /// so the next to that address has small segments. A hub that noticed the stall first has reset the connection.
    async fn attempt(
        &self,
        lessons: &mut Lessons,
        outgoing: &mut mpsc::Receiver<ClientToRelayMsg>,
    ) -> Result<Infallible, Cause> {
        let hop = self.reach(lessons).await.inspect_err(|_| lessons.note_outage())?;
        self.roll().round_trip = hop.round_trip;
        let (address, entered) = (hop.address, self.hub.enter(hop, &self.secret).await);
        lessons.note_handshakes(address, entered.is_err());
        let Err(error) = match entered {
            Ok(client) => self.converse(client, outgoing).await,
            Err(error) => Err(error),
        };
        let has_stalled =
            causes(&*error).filter_map(|it| it.downcast_ref::<io::Error>()).any(is_stall);
        lessons.note_ending(address, has_stalled);
        Err(error)
    }

    async fn reach(&self, lessons: &Lessons) -> Result<FirstHop, Cause> {
        let mut reaching = pin!(self.hub.reach(lessons));
        let outcome = match timeout(limits::HUB_DOUBTED, &mut reaching).await {
            Ok(outcome) => outcome,
            Err(elapsed) => {
                if self.hub.is_proxied() {
                    self.note_proxy_fault(ProxyFault::Absent);
                }
                self.enter(HubState::Unreachable(io::Error::from(elapsed).to_string()));
                self.roll().is_accepting = false;
                reaching.await
            }
        };
        self.roll()
            .proxy_trouble
            .take_if(|(it, _)| outcome.is_ok() && it.fault == ProxyFault::Absent);
        self.roll().is_accepting = outcome.as_ref().is_ok_and(FirstHop::is_last);
        outcome
    }

    fn enter(&self, state: HubState) {
        let mut roll = self.roll();
        roll.present.clear();
        if roll.state != state {
            tracing::debug!(hub = self.hub.place(), ?state, "a hub's state changed");
            roll.state = state;
            _ = self.changes.send(Change::Hubs);
        }
    }

    async fn converse(
        &self,
        client: RelayClient,
        outgoing: &mut mpsc::Receiver<ClientToRelayMsg>,
    ) -> Result<Infallible, Cause> {
        while outgoing.try_recv().is_ok() {}
        self.roll().proxy_trouble = None;
        self.enter(HubState::Connected);
        let (sink, stream) = client.split();
        let has_sent = Notify::new();
        tokio::select! {
            ending = self.read(stream, &has_sent) => ending,
            ending = self.write(sink, outgoing, &has_sent) => ending,
        }
    }

    async fn write(
        &self,
        mut sink: SplitSink<RelayClient, ClientToRelayMsg>,
        outgoing: &mut mpsc::Receiver<ClientToRelayMsg>,
        has_sent: &Notify,
    ) -> Result<Infallible, Cause> {
        // The first roll call is at once. Later ones make up for calls that a busy hub dropped.
        let (mut next_review, mut pause) = (Instant::now(), Duration::ZERO);
        let mut messages = Vec::new();
        loop {
            tokio::select! {
                _ = outgoing.recv_many(&mut messages, limits::HUB_QUEUE) => {}
                () = self.has_calls.notified() => {
                    let keys = std::mem::take(&mut self.roll().to_call);
                    messages.extend(keys.iter().filter_map(call_to));
                }
                () = sleep_until(next_review) => {
                    let roll = &mut *self.roll();
                    let is_alone = roll.present.iter().all(|&key| Some(key) == self.hub.key());
                    if is_alone || pause.is_zero() || pause == limits::ROLL_CALL_PERIOD {
                        roll.to_call = &roll.sought - &roll.present;
                        self.has_calls.notify_one();
                    }
                    pause = (2 * pause).clamp(limits::ROLL_CALL_PAUSE_SHORTEST, limits::ROLL_CALL_PERIOD);
                    next_review = Instant::now() + pause;
                }
            }
            for message in messages.drain(..) {
                if matches!(message, ClientToRelayMsg::Datagrams { .. }) {
                    has_sent.notify_one();
                }
                sink.feed(message).await?;
            }
            sink.flush().await?;
        }
    }

    /// Reads until the hub closes the connection or falls silent. A hub is pinged after a long quiet,
    /// or after a short one if packets have been sent, so a dead one is noticed when that matters.
    async fn read(
        &self,
        mut stream: SplitStream<RelayClient>,
        has_sent: &Notify,
    ) -> Result<Infallible, Cause> {
        // The first ping measures the round trip, so that a slow line is given more time.
        let (began, mut round_trip) = (Instant::now(), limits::HUB_CONNECT_TIMEOUT);
        self.ping(FIRST_PING);
        // After a pause, what is read may have come before it. Only the answer to a new ping ends the doubt.
        let mut is_doubted = false;
        loop {
            let silence = async {
                if is_doubted {
                    return sleep(limits::hub_ping_patience_after_pause(round_trip)).await;
                }
                if timeout(limits::HUB_QUIET_IDLE, has_sent.notified()).await.is_ok() {
                    sleep(limits::HUB_QUIET_BUSY).await;
                }
                self.ping(LATER_PING);
                sleep(limits::hub_ping_patience(round_trip)).await;
            };
            let message = tokio::select! {
                biased;
                message = stream.next() => Some(message),
                () = self.has_paused.notified() => None,
                () = silence => {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, "it stopped answering").into());
                }
            };
            let Some(message) = message else {
                self.ping(PING_AFTER_PAUSE);
                is_doubted = true;
                continue;
            };
            match message.ok_or_else(|| io::Error::from(io::ErrorKind::ConnectionAborted))?? {
                RelayToClientMsg::Datagrams { remote_endpoint_id: from, datagrams } => {
                    self.hear(from, datagrams).await;
                }
                RelayToClientMsg::EndpointGone(key) => {
                    _ = self.roll().present.remove(key.as_bytes())
                }
                RelayToClientMsg::Ping(data) => {
                    _ = self.outbox.try_send(ClientToRelayMsg::Pong(data))
                }
                RelayToClientMsg::Pong(FIRST_PING) => {
                    round_trip = began.elapsed();
                    self.roll().round_trip = round_trip;
                }
                RelayToClientMsg::Pong(PING_AFTER_PAUSE) => is_doubted = false,
                _ => {}
            }
        }
    }

    fn ping(&self, data: [u8; 8]) {
        _ = self.outbox.try_send(ClientToRelayMsg::Ping(data));
    }

    async fn hear(&self, from: PublicKey, datagrams: Datagrams) {
        let (key, contents) = (*from.as_bytes(), &datagrams.contents[..]);
        if Some(key) == self.hub.key()
            && let Some(Ok(alarm)) =
                contents.strip_prefix(crate::ALARM_PREFIX).map(TryInto::try_into)
        {
            _ = self.changes.send(Change::Alarm(key, alarm));
            return;
        }
        if is_introduction(contents) {
            if self.roll().screen.admits_introduction(key) {
                self.introducing.hear(contents, &self.secret.to_bytes()).await;
            }
            return;
        }
        let is_call = contents == CALL;
        let has_arrived = {
            let mut roll = self.roll();
            let is_heeded = roll.heeds(key, is_call || contents == WHO_ARE_YOU);
            // Their own calls went unanswered, so they must be told that they can be heard now.
            let summoned = roll.screen.take_summoned();
            summoned.iter().filter_map(call_to).for_each(|call| _ = self.outbox.try_send(call));
            if !is_heeded {
                if roll.screen.asks_for_introduction(key) {
                    self.send(from, WHO_ARE_YOU.into());
                }
                return;
            }
            roll.sought.contains(&key) && (roll.present.insert(key) || is_call)
        };
        if has_arrived {
            _ = self.changes.send(Change::Arrived(key));
        }
        match contents {
            // Strangers are answered, since a new member is one until their grant has come.
            CALL => self.send(from, ANSWER.into()),
            WHO_ARE_YOU if self.seeks(&key) => {
                self.introducing
                    .packets_for(key)
                    .into_iter()
                    .for_each(|it| self.send(from, it.into()));
            }
            _ if !could_be_quic(&datagrams) => {}
            _ => _ = self.arrivals.send(Arrival { hub: self.id, from: key, datagrams }).await,
        }
    }
}

fn call_to(key: &Key) -> Option<ClientToRelayMsg> {
    let dst_endpoint_id = PublicKey::from_bytes(key).ok()?;
    Some(ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams: CALL.into() })
}

fn is_stall(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::ConnectionReset)
}

type Error = dyn std::error::Error + 'static;

fn causes(error: &Error) -> impl Iterator<Item = &Error> {
    std::iter::successors(Some(error), |error| error.source())
}

fn root_cause(error: &Error) -> String {
    causes(error).last().unwrap_or(error).to_string()
}
