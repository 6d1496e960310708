//! Serving one client, from its admission until it leaves, falls silent or is evicted.

use std::{collections::HashSet, convert::Infallible, time::Duration};

use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use iroh_base::PublicKey;
use iroh_relay::protos::relay::{ClientToRelayMsg, Datagrams, RelayToClientMsg};
use tokio::time::timeout;

use super::clients::{Client, Registration};
use crate::{limits, metrics::Metrics};

pub(super) async fn run<E>(
    registration: Registration,
    frames: impl Stream<Item = Result<ClientToRelayMsg, E>> + Sink<RelayToClientMsg>,
    metrics: &Metrics,
) {
    let (sink, stream) = frames.split();
    let mut session = Session { registration: &registration, metrics, receivers: HashSet::new() };
    let client = &registration.client;
    tokio::select! {
        _ = session.read(stream) => {}
        _ = write(client, sink, metrics) => {}
        () = client.is_evicted.notified() => {}
    }
    if registration.is_the_last() {
        for receiver in &session.receivers {
            registration.send(receiver, RelayToClientMsg::EndpointGone(client.key));
        }
    }
}

struct Session<'a> {
    registration: &'a Registration,
    metrics: &'a Metrics,
    /// Those to whom the client has sent anything. They are told when it leaves.
    receivers: HashSet<PublicKey>,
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
                    timeout(limits::PING_PATIENCE, stream.next()).await.ok()?
                }
            };
            match message?.ok()? {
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
        if self.registration.send(&receiver, message)
            && self.receivers.len() < limits::REMEMBERED_RECEIVERS
        {
            self.receivers.insert(receiver);
        }
    }
}

async fn write(
    client: &Client,
    mut sink: impl Sink<RelayToClientMsg> + Unpin,
    metrics: &Metrics,
) -> Option<Infallible> {
    loop {
        client.has_queued.notified().await;
        while let Some(message) = client.dequeue() {
            if let RelayToClientMsg::Datagrams { datagrams, .. } = &message {
                metrics.sent.count(datagrams.contents.len());
            }
            sink.feed(message).await.ok()?;
        }
        sink.flush().await.ok()?;
    }
}
