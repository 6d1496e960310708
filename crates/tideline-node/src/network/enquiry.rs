//! A question to a peer that is about no one dossier, and its answer. What they say is the caller's business.
//!
//! The first frame is a tag and a flag, and the second is the question. A stranger is refused after the
//! first, just as for a dossier that is not here. An answer may be put off until it has something new to say.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, OnceLock},
};

use tideline_core::Key;
use tideline_net::{Config, Connection, Endpoint, FrameReceiver, FrameSender};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::timeout,
};

use super::{connections::Link, request::TicketInUse};
use crate::{Error, Peer, PeerTicket, limits};

const TAG: u8 = 0x88;

/// A question that another peer has asked.
pub struct Enquiry {
    /// Who asks.
    pub from: Key,
    /// What.
    pub question: Vec<u8>,
    /// Takes the answer. To drop it is to refuse. It is closed if the caller goes.
    pub reply: oneshot::Sender<Vec<u8>>,
}

/// What a peer's tasks share about enquiries.
#[derive(Default)]
pub(crate) struct Enquiries {
    desk: OnceLock<mpsc::Sender<Enquiry>>,
    /// Changes whenever some dossier's people do.
    pub rosters: watch::Sender<()>,
}

/// Until this is dropped, a peer is sought where its ticket says.
#[must_use]
pub struct Sought(#[expect(dead_code, reason = "it acts by being dropped")] TicketInUse);

impl Peer {
    /// The questions that other peers ask from now on. Only the first caller is given any.
    pub fn enquiries(&self) -> mpsc::Receiver<Enquiry> {
        let (desk, questions) = mpsc::channel(1);
        _ = self.0.enquiries.desk.set(desk);
        questions
    }

    /// Lets these keys ask questions, and long ones, though no dossier here names them.
    pub fn welcome(&self, keys: BTreeSet<Key>) {
        self.state().welcome = keys;
    }

    /// Tells of each change to the people of any dossier.
    pub fn watch_rosters(&self) -> watch::Receiver<()> {
        self.0.enquiries.rosters.subscribe()
    }

    /// Resolves once this peer has shut down, or at once if it is offline.
    pub async fn went_offline(&self) {
        if let Some(endpoint) = self.0.endpoint.get() {
            endpoint.closed().await;
        }
    }

    /// Whether `key` is connected now.
    pub fn is_connected(&self, key: Key) -> bool {
        self.link_to(key).is_some()
    }

    /// Whether there is an address for `key`, or a hub says that it is there.
    pub fn can_find(&self, key: Key) -> bool {
        let is_known = self.state().book.knows(key);
        is_known || self.is_at_a_hub(key)
    }

    /// Whether `key` has ever announced an address, as only a peer with a dossier does.
    pub fn has_address_record(&self, key: Key) -> bool {
        self.state().book.record(key).is_some()
    }

    /// Where `key` has been seen.
    pub fn addresses_of(&self, key: Key) -> Vec<SocketAddr> {
        self.state().addresses_of(key)
    }

    /// Uses the addresses and hubs on a ticket for a while.
    pub fn seek(&self, ticket: &PeerTicket) -> Sought {
        Sought(TicketInUse::new(self, &ticket.as_ticket()))
    }

    /// Asks a peer a question. Unless it `holds_the_line`, that lasts only while a dossier needs the connection.
    pub async fn enquire(
        &self,
        ticket: &PeerTicket,
        question: Vec<u8>,
        holds_the_line: bool,
    ) -> Result<Vec<u8>, Error> {
        let key = ticket.key();
        let is_direct = || self.is_direct(key);
        let mut sought = (!is_direct() && holds_the_line).then(|| self.seek(ticket));
        let link = self.connect_or_call_for(key).await?;
        // A connection through a hub ends when that hub is no longer used.
        sought.take_if(|_| is_direct());
        let _hold = holds_the_line.then(|| self.hold_the_line(key));
        exchange(&link.connection, question, holds_the_line).await
    }

    fn hold_the_line(&self, key: Key) -> Option<Arc<()>> {
        Some(self.state().contacts.get(&key)?.enquiries.clone())
    }

    /// Whether the first `frame` of a stream begins an enquiry that is to be heard.
    pub(super) async fn hears_enquiry(&self, caller: Key, frame: &[u8]) -> bool {
        if !matches!(frame, [TAG, 0 | 1]) || self.0.enquiries.desk.get().is_none() {
            return false;
        }
        let is_known = || {
            let state = self.state();
            state.welcome.contains(&caller) || state.names(caller)
        };
        if !is_known() && self.state().dossiers.values().any(|slot| slot.summary.is_none()) {
            self.glance().await;
        }
        is_known()
    }

    /// Reads the question that follows such a `frame`, and sends the answer.
    pub(super) async fn answer_enquiry(
        &self,
        link: &Link,
        frame: &[u8],
        (mut sender, mut receiver): (FrameSender, FrameReceiver),
    ) -> Option<()> {
        let from = Key(link.connection.remote_key());
        self.adopt(link);
        let _hold = (frame[1] == 1).then(|| self.hold_the_line(from));
        let limit_bytes = match self.state().welcome.contains(&from) {
            true => limits::LONG_ENQUIRY_BYTES,
            false => limits::ENQUIRY_BYTES,
        };
        let exchange = async {
            let question = receiver.receive(limit_bytes).await.ok()??;
            let _charge = link.connection.account().charge(question.len());
            let (reply, answer) = oneshot::channel();
            self.0.enquiries.desk.get()?.send(Enquiry { from, question, reply }).await.ok()?;
            let answer = tokio::select! {
                answer = answer => answer.unwrap_or_default(),
                _ = receiver.receive(0) => return None,
            };
            let _charge = link.connection.account().charge(answer.len());
            sender.send(answer).await.ok()
        };
        timeout(limits::ENQUIRY_PATIENCE, exchange).await.ok()?
    }
}

/// Asks a peer one question under a key that has no home yet. Nothing is written anywhere.
pub async fn enquire_as(
    seed: [u8; 32],
    ticket: &PeerTicket,
    question: Vec<u8>,
) -> Result<Vec<u8>, Error> {
    let (key, addresses) = (ticket.key().0, &ticket.peer.addresses);
    let hubs = Vec::from_iter(ticket.hubs.iter().chain(&ticket.peer.relay).cloned());
    let all = |is: fn(&SocketAddr) -> bool| {
        hubs.is_empty() && !addresses.is_empty() && addresses.iter().all(is)
    };
    let ip: IpAddr = match all(SocketAddr::is_ipv6) {
        true => Ipv6Addr::UNSPECIFIED.into(),
        false if all(|it| it.is_ipv4() && it.ip().is_loopback()) => Ipv4Addr::LOCALHOST.into(),
        false => Ipv4Addr::UNSPECIFIED.into(),
    };
    let endpoint = Endpoint::bind(Config::new(seed, (ip, 0).into())).await?;
    endpoint.set_hubs(hubs.into_iter().map(|hub| (hub, BTreeSet::from([key]))).collect());
    let answer =
        async { exchange(&endpoint.dial(key, addresses).await?, question, true).await }.await;
    endpoint.close().await;
    answer
}

async fn exchange(
    connection: &Connection,
    question: Vec<u8>,
    holds_the_line: bool,
) -> Result<Vec<u8>, Error> {
    let exchange = async {
        let (mut sender, mut receiver) = connection.open_stream().await.ok()?;
        sender.send(vec![TAG, holds_the_line.into()]).await.ok()?;
        // A refusal may cut this short, and is still to be read.
        _ = sender.send(question).await;
        receiver.receive(limits::ENQUIRY_ANSWER_BYTES).await.ok()?
    };
    match timeout(limits::ENQUIRY_PATIENCE, exchange).await {
        Ok(Some(answer)) if answer.is_empty() => Err(Error::NotShared),
        Ok(Some(answer)) => Ok(answer),
        Ok(None) => Err(Error::Interrupted),
        Err(_) => Err(Error::Stalled),
    }
}
