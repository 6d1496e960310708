//! Serving one client, from its admission until it leaves, falls silent or is evicted.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::pin,
    sync::{Mutex, MutexGuard, PoisonError},
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use iroh_base::PublicKey;
use iroh_relay::protos::relay::{ClientToRelayMsg, Datagrams, RelayToClientMsg};
use tideline_net::desk::{self, Lane, ToDesk};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    clients::{Client, Registration},
    desk::{Desk, Dismissed},
};
use crate::{limits, metrics::Metrics};

pub(super) async fn run<E>(
    registration: Registration,
    desk: Desk,
    frames: impl Stream<Item = Result<ClientToRelayMsg, E>> + Sink<RelayToClientMsg>,
    metrics: &Metrics,
) {
    let (sink, stream) = frames.split();
    let desk = &Mutex::new(desk);
    let mut session = Session { registration: &registration, desk, metrics };
    let client = &registration.client;
    tokio::select! {
        _ = session.read(stream) => {}
        _ = write(client, desk, sink, metrics) => {}
        () = client.is_evicted.notified() => {
            metrics.evicted.inc();
        }
    }
    if registration.is_the_last() {
        for receiver in client.take_receivers() {
            registration.send(&receiver, RelayToClientMsg::EndpointGone(client.key));
        }
    }
}

struct Session<'a> {
    registration: &'a Registration,
    desk: &'a Mutex<Desk>,
    metrics: &'a Metrics,
}

impl Session<'_> {
    async fn read<E>(
        &mut self,
        mut stream: impl Stream<Item = Result<ClientToRelayMsg, E>> + Unpin,
    ) -> Option<Infallible> {
        // Clients that came together must not be pinged together.
        let quiet: Duration = rand::random_range(limits::CLIENT_QUIET);
        loop {
            let message = match timeout(quiet, stream.next()).await {
                Ok(message) => message,
                Err(_) => {
                    self.registration.reply(RelayToClientMsg::Ping([0; 8]));
                    tokio::select! {
                        biased;
                        message = stream.next() => message,
                        () = self.lose_patience() => return None,
                    }
                }
            };
            match message?.ok()? {
                ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams }
                    if dst_endpoint_id == desk::key() =>
                {
                    let message = ToDesk::decode(&datagrams.contents)?;
                    if let ToDesk::More(_) = message {
                        self.registration.reply(RelayToClientMsg::Pong([0; 8]));
                    }
                    locked(self.desk).hear(message).ok()?;
                    self.registration.client.has_queued.notify_one();
                }
                ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams } => {
                    self.forward(dst_endpoint_id, datagrams);
                }
                ClientToRelayMsg::Ping(data) => {
                    self.registration.reply(RelayToClientMsg::Pong(data))
                }
                _ => {}
            }
        }
    }

    async fn lose_patience(&self) {
        let pinged_at = Instant::now();
        let due = || pinged_at + limits::ping_patience(self.metrics.lateness.get());
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
        self.metrics.fell_silent.inc();
    }

    fn forward(&mut self, receiver: PublicKey, mut datagrams: Datagrams) {
        let bytes = datagrams.contents.len();
        self.metrics.received.count(bytes);
        // A frame that cannot be written would end the receiver's connection, not the sender's.
        if !(1..=limits::FORWARDED_BYTES).contains(&bytes) {
            return;
        }
        // A slice would keep the whole of the reader's buffer in memory.
        datagrams.contents = Bytes::copy_from_slice(&datagrams.contents);
        let remote_endpoint_id = self.registration.client.key;
        let message = RelayToClientMsg::Datagrams { remote_endpoint_id, datagrams };
        if !self.registration.send(&receiver, message) {
            // Only whoever was told that they had come, or anyone could watch for anyone.
            if self.registration.client.roll().tell_of(receiver.as_bytes(), false) {
                self.registration.reply(RelayToClientMsg::EndpointGone(receiver));
            }
        } else {
            self.registration.client.add_receiver(receiver);
        }
    }
}

fn locked(desk: &Mutex<Desk>) -> MutexGuard<'_, Desk> {
    desk.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Chooses between the desk's packets and the relayed ones.
struct Outbox<'a> {
    client: &'a Client,
    desk: &'a Mutex<Desk>,
    metrics: &'a Metrics,
    /// How much may be relayed before the desk has its next turn.
    owed_bytes: usize,
}

impl Outbox<'_> {
    /// Alarms and a removal's receipt go first. Other replies have half of the line, and those for the screen four fifths.
    fn next(
        &mut self,
        context: &mut std::task::Context,
    ) -> Result<Option<RelayToClientMsg>, Dismissed> {
        let mut desk = locked(self.desk);
        let ready = desk.poll_ready(context);
        if ready.is_none_or(|lane| lane > Lane::Pressing && self.owed_bytes > 0)
            && let Some(message) = self.client.dequeue()
        {
            if let RelayToClientMsg::Datagrams { datagrams, .. } = &message {
                self.metrics.sent.count(datagrams.contents.len());
                self.owed_bytes = self.owed_bytes.saturating_sub(datagrams.contents.len());
            }
            return Ok(Some(message));
        }
        self.owed_bytes = desk::PART_BYTES / if ready == Some(Lane::Screen) { 4 } else { 1 };
        ready.map(|lane| desk.take_packet(lane)).transpose()
    }
}

async fn write(
    client: &Client,
    desk: &Mutex<Desk>,
    mut sink: impl Sink<RelayToClientMsg> + Unpin,
    metrics: &Metrics,
) -> Option<Infallible> {
    let mut outbox = Outbox { client, desk, metrics, owed_bytes: 0 };
    loop {
        let mut next = {
            let mut queued = pin!(client.has_queued.notified());
            poll_fn(|context| match outbox.next(context) {
                Ok(None) => queued.as_mut().poll(context).map(|()| Ok(None)),
                next => Poll::Ready(next),
            })
            .await
            .ok()?
        };
        while let Some(message) = next {
            sink.feed(message).await.ok()?;
            next = poll_fn(|context| Poll::Ready(outbox.next(context))).await.ok()?;
        }
        sink.flush().await.ok()?;
    }
}
