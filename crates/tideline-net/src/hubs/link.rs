//! The connection to one hub, which is made again whenever it fails. It carries packets for other peers,
//! [requests for the hub itself](super::errands), and [the roll](super::roll) of who else is there.

mod upkeep;

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use iroh::{PublicKey, SecretKey};
use iroh_relay::protos::relay::{ClientToRelayMsg, Datagrams};
use tokio::{
    sync::{Notify, broadcast, mpsc},
    time::Instant,
};

use super::{
    Hub,
    errands::Errands,
    introducing::Introducing,
    proxy::{ProxyFault, ProxyTrouble},
    screening::{Screen, could_be_quic},
    transport::{Arrival, HubId},
};
use crate::{
    Change, Key,
    desk::{CALL, HERE},
    discovery::introduction::is_introduction,
    limits,
};

/// No QUIC packet is as short as these two.
const ANSWER: &[u8] = b"!";
const WHO_ARE_YOU: &[u8] = b"*";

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
    pub errands: Arc<Errands>,
    outbox: mpsc::Sender<ClientToRelayMsg>,
    arrivals: mpsc::Sender<Arrival>,
    changes: broadcast::Sender<Change>,
    /// Says that `Roll::to_call` has grown.
    has_calls: Notify,
    /// Says that `Roll::sought` has changed.
    pub has_other_sought: Notify,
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
    /// Whether the hub has said who is here, on this connection.
    is_told: bool,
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
            errands: Arc::default(),
            has_other_sought: Notify::new(),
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
        let roll = self.roll();
        roll.state == HubState::Connected && roll.present.contains(key)
    }

    /// Whether a key is sought here, and has not been heard. A stranger may always be there.
    pub fn is_absent(&self, key: &Key) -> bool {
        let roll = self.roll();
        roll.sought.contains(key) && !roll.present.contains(key)
    }

    pub fn present(&self) -> Vec<Key> {
        let roll = self.roll();
        roll.present.iter().copied().filter(|_| roll.state == HubState::Connected).collect()
    }

    /// Replaces the keys that are sought here.
    pub fn seek(&self, keys: BTreeSet<Key>) {
        let roll = &mut *self.roll();
        if roll.sought == keys {
            return;
        }
        let new = keys.difference(&roll.sought).filter(|&&key| Some(key) != self.hub.key());
        if new.clone().nth(limits::CALLED_AT_ONCE).is_none() {
            roll.to_call.extend(new);
        }
        roll.to_call.retain(|key| keys.contains(key));
        roll.present.retain(|key| keys.contains(key));
        roll.sought = keys;
        self.has_calls.notify_one();
        self.has_other_sought.notify_one();
    }

    pub fn sought(&self) -> Vec<Key> {
        self.roll().sought.iter().copied().collect()
    }

    pub fn awaits_roll(&self) -> bool {
        let roll = self.roll();
        !roll.is_told && !matches!(roll.state, HubState::Unreachable(_))
    }

    /// Whether nobody is known to be here but the hub's own mailboxes.
    pub fn is_alone(&self) -> bool {
        self.roll().present.iter().all(|&key| Some(key) == self.hub.key())
    }

    /// Calls those of some keys who are not known to be here.
    pub fn call_absent<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        let Roll { to_call, present, .. } = &mut *self.roll();
        to_call.extend(keys.filter(|key| !present.contains(*key)));
        self.has_calls.notify_one();
    }

    /// Takes the hub's word that some are here, and that some have gone.
    pub fn note_presence(&self, here: &BTreeSet<Key>, gone: &BTreeSet<Key>) {
        let Roll { sought, present, is_told, .. } = &mut *self.roll();
        *is_told = true;
        present.retain(|key| !gone.contains(key));
        for &key in here.intersection(sought).filter(|&&key| present.insert(key)) {
            _ = self.changes.send(Change::Arrived(key));
        }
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

    fn enter(&self, state: HubState) {
        let mut roll = self.roll();
        roll.present.clear();
        roll.is_told = false;
        if roll.state != state {
            tracing::debug!(hub = self.hub.place(), ?state, "a hub's state changed");
            roll.state = state;
            _ = self.changes.send(Change::Hubs);
        }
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
        let is_call = contents == CALL || contents == HERE;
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

impl Drop for Link {
    fn drop(&mut self) {
        self.errands.refer_all();
    }
}

fn call_to(key: &Key) -> Option<ClientToRelayMsg> {
    let dst_endpoint_id = PublicKey::from_bytes(key).ok()?;
    Some(ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams: CALL.into() })
}
