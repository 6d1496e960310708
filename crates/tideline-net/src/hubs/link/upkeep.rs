//! Keeping a [`Link`] connected.
//!
//! A hub that has stopped answering may only be late, and a crowd that hung up on it and called again would make
//! it later still. So a silent connection is kept while the next is being made, and whichever speaks first is used.

use std::{convert::Infallible, io, pin::pin, sync::Arc, time::Duration};

use futures_util::{
    SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{HubState, Link, call_to};
use crate::{
    Cause, Change,
    desk::{self, FromDesk},
    hubs::{
        RelayClient,
        connect::Doorway,
        proxy::ProxyFault,
        relay_protocol::Denied,
        roll,
        tunnel::{FirstHop, Lessons},
    },
    limits,
};

/// What pings carry, and the hub repeats.
const FIRST_PING: [u8; 8] = [1; 8];
const LATER_PING: [u8; 8] = [0; 8];
const PING_AFTER_PAUSE: [u8; 8] = [2; 8];

const SILENT: &str = "it stopped answering";

impl Link {
    pub(super) async fn stay_connected(
        self: Arc<Self>,
        mut outgoing: mpsc::Receiver<ClientToRelayMsg>,
    ) {
        let (mut pause, mut lessons) = (limits::HUB_RETRY_SHORTEST, Lessons::default());
        let mut next = None;
        loop {
            let attempt = async {
                let began = Instant::now();
                let ending = tokio::select! {
                    biased;
                    Err(never) = roll::keep(&self) => Err(never),
                    ending = self.attempt(next.take(), &mut lessons, &mut outgoing) => ending,
                };
                self.errands.close();
                let error = match ending {
                    Ok(doorway) => {
                        next = Some(doorway);
                        self.enter(HubState::Unreachable(SILENT.into()));
                        return true;
                    }
                    Err(error) => error,
                };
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
                    self.errands.close();
                    self.roll().proxy_trouble = None;
                    self.enter(HubState::Connecting);
                    (lessons, next) = (Lessons::default(), None);
                    true
                }
            };
            pause = match is_fresh_start {
                true => limits::HUB_RETRY_SHORTEST,
                false if self.roll().is_accepting => limits::HUB_RETRY_TURNED_AWAY.min(2 * pause),
                false => limits::HUB_RETRY_LONGEST.min(2 * pause),
            };
        }
    }

    /// Uses one connection until it fails, or until the next is ready. If it stalls, its path may be dropping large packets,
    /// so the next to that address has small segments. A hub that noticed the stall first has reset the connection.
    async fn attempt(
        &self,
        doorway: Option<Doorway>,
        lessons: &mut Lessons,
        outgoing: &mut mpsc::Receiver<ClientToRelayMsg>,
    ) -> Result<Doorway, Cause> {
        let doorway = match doorway {
            Some(doorway) => doorway,
            None => {
                let hop = self.reach(lessons).await.inspect_err(|_| lessons.note_outage())?;
                self.roll().round_trip = hop.round_trip;
                let address = hop.address;
                self.hub.approach(hop).await.inspect_err(|error| {
                    lessons.note_handshakes(address, true);
                    // A hub's part of this is short. It stalls in a crowd, to which small segments would only add.
                    if self.hub.key().is_none() {
                        lessons.note_ending(address, is_stall(&**error));
                    }
                })?
            }
        };
        self.errands.open();
        // Those who are being dialled are few, and their answers take longer than the hub's own.
        let calls = std::mem::take(&mut self.roll().to_call);
        let opening = calls.iter().filter_map(call_to).chain(self.errands.take_messages());
        let address = doorway.address;
        let entered = self.hub.enter(doorway, &self.secret, opening.collect()).await;
        lessons.note_handshakes(address, entered.is_err());
        let ending = match entered {
            Ok((client, has_desk)) => {
                if !has_desk {
                    self.errands.refer_all();
                }
                let mut if_stalled = lessons.clone();
                if_stalled.note_ending(address, true);
                self.converse(client, &if_stalled, outgoing).await
            }
            // A hub with no room for a link still answers dials.
            Err(error) if error.is::<Denied>() => {
                self.errands.refer_all();
                Err(error)
            }
            Err(error) => Err(error),
        };
        lessons.note_ending(address, ending.as_ref().err().is_none_or(|it| is_stall(&**it)));
        ending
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

    async fn converse(
        &self,
        client: RelayClient,
        lessons: &Lessons,
        outgoing: &mut mpsc::Receiver<ClientToRelayMsg>,
    ) -> Result<Doorway, Cause> {
        while outgoing.try_recv().is_ok() {}
        self.roll().proxy_trouble = None;
        self.enter(HubState::Connected);
        let (sink, stream) = client.split();
        let (has_sent, is_silent) = (Notify::new(), watch::Sender::new(false));
        tokio::select! {
            biased;
            Err(error) = self.read(stream, &has_sent, &is_silent) => Err(error),
            Err(error) = self.write(sink, outgoing, &has_sent) => Err(error),
            // If small segments do no better, they are not what it needs.
            next = self.make_next(lessons, is_silent.subscribe()) => next.ok_or(SILENT.into()),
        }
    }

    /// Begins another connection whenever this one `is_silent`, and gives that up if it speaks again.
    async fn make_next(
        &self,
        lessons: &Lessons,
        mut is_silent: watch::Receiver<bool>,
    ) -> Option<Doorway> {
        loop {
            _ = is_silent.wait_for(|&it| it).await;
            let next = async {
                let hop = timeout(limits::HUB_DOUBTED, self.hub.reach(lessons)).await;
                let hop = hop.ok().and_then(Result::ok);
                self.roll().is_accepting = hop.as_ref().is_some_and(FirstHop::is_last);
                self.hub.approach(hop?).await.ok()
            };
            tokio::select! {
                biased;
                () = async { _ = is_silent.wait_for(|&it| !it).await } => {}
                next = Box::pin(next) => return next,
            }
        }
    }

    async fn write(
        &self,
        mut sink: SplitSink<RelayClient, ClientToRelayMsg>,
        outgoing: &mut mpsc::Receiver<ClientToRelayMsg>,
        has_sent: &Notify,
    ) -> Result<Infallible, Cause> {
        let mut messages = Vec::new();
        loop {
            tokio::select! {
                _ = outgoing.recv_many(&mut messages, limits::HUB_QUEUE) => {}
                () = self.has_calls.notified() => {
                    let keys = std::mem::take(&mut self.roll().to_call);
                    messages.extend(keys.iter().filter_map(call_to));
                }
                () = self.errands.has_news.notified() => messages = self.errands.take_messages(),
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

    /// Reads until the hub closes the connection. A hub is pinged after a long quiet, or after a short one
    /// if packets have been sent or a pressing reply is owed, so a dead one is noticed when that matters.
    async fn read(
        &self,
        mut stream: SplitStream<RelayClient>,
        has_sent: &Notify,
        is_silent: &watch::Sender<bool>,
    ) -> Result<Infallible, Cause> {
        // The first ping measures the round trip, so that a slow line is given more time.
        let (began, mut round_trip) = (Instant::now(), limits::HUB_CONNECT_TIMEOUT);
        self.ping(FIRST_PING);
        // After a pause, what is read may have come before it. Only the answer to a new ping ends the doubt.
        let mut is_doubted = false;
        // A hub that is growing slow is given more time too.
        let (mut pinged_at, mut last_wait) = (None, Duration::ZERO);
        loop {
            let silence = async {
                let expected = round_trip.max(last_wait);
                if is_doubted {
                    sleep(limits::hub_ping_patience_after_pause(round_trip)).await;
                    is_silent.send_replace(true);
                } else {
                    let quiet = match self.errands.is_pressing() {
                        true => limits::HUB_QUIET_OWING,
                        false => limits::HUB_QUIET_IDLE,
                    };
                    if timeout(quiet, has_sent.notified()).await.is_ok() {
                        sleep(limits::HUB_QUIET_BUSY).await;
                    }
                    self.ping(LATER_PING);
                    pinged_at = Some(Instant::now());
                }
                sleep(limits::hub_ping_patience(expected)).await;
                is_silent.send_replace(true);
                self.set_late(true);
                std::future::pending::<Infallible>().await
            };
            let message = tokio::select! {
                biased;
                message = stream.next() => Some(message),
                () = self.has_paused.notified() => None,
                never = silence => match never {},
            };
            let Some(message) = message else {
                self.ping(PING_AFTER_PAUSE);
                (is_doubted, pinged_at) = (true, Some(Instant::now()));
                continue;
            };
            last_wait = pinged_at.take().map_or(last_wait, |at| at.elapsed());
            let message =
                message.ok_or_else(|| io::Error::from(io::ErrorKind::ConnectionAborted))??;
            if is_silent.send_if_modified(std::mem::take) {
                self.set_late(false);
            }
            match message {
                RelayToClientMsg::Datagrams { remote_endpoint_id: from, datagrams }
                    if from == desk::key() =>
                {
                    FromDesk::decode(&datagrams.contents)
                        .into_iter()
                        .for_each(|it| self.errands.hear(it));
                }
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

    /// Has the hub taken for unreachable, or for connected again. Who is there is remembered meanwhile.
    fn set_late(&self, is_late: bool) {
        let state =
            if is_late { HubState::Unreachable(SILENT.into()) } else { HubState::Connected };
        if std::mem::replace(&mut self.roll().state, state.clone()) != state {
            _ = self.changes.send(Change::Hubs);
        }
    }

    fn ping(&self, data: [u8; 8]) {
        _ = self.outbox.try_send(ClientToRelayMsg::Ping(data));
    }
}

fn is_stall(error: &Error) -> bool {
    let mut kinds = causes(error).filter_map(|it| it.downcast_ref()).map(io::Error::kind);
    kinds.any(|it| matches!(it, io::ErrorKind::TimedOut | io::ErrorKind::ConnectionReset))
}

type Error = dyn std::error::Error + 'static;

fn causes(error: &Error) -> impl Iterator<Item = &Error> {
    std::iter::successors(Some(error), |error| error.source())
}

fn root_cause(error: &Error) -> String {
    causes(error).last().unwrap_or(error).to_string()
}
