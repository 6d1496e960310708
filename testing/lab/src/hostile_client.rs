//! A client that a test steers one message at a time against a real peer, over real QUIC.
//!
//! A [`Siege`](crate::attack::Siege) runs one of the standard attacks as fast as it can. This client
//! instead sends exactly the packs and questions that it is given, and reports each answer.

use std::time::Duration;

use anyhow::{Context, Result};
use tideline_core::{Dossier, Signer, graph::Name};
use tideline_net::{Config, Connection, Endpoint, FrameReceiver, FrameSender};
use tideline_sync::{Decline, Hello, Message, Query, Tips, credentials, limits};
use tokio::{runtime::Runtime, time::timeout};

use crate::attack::Target;

/// How long a peer may take over one answer.
const PATIENCE: Duration = Duration::from_secs(120);
/// The wait for the connection to close.
const PAUSE: Duration = Duration::from_millis(200);
/// How many streams are tried, if the peer prefers one of its own to each.
const ATTEMPTS: u32 = 10;

/// What a peer did with a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It made no complaint. It may have stored the pack, held it for want of an ancestor, or, if the
    /// sender is no member, dropped it.
    Read,
    /// It declined the pack.
    Declined(Decline),
    /// It ended the stream, as it does on a member's malformed or forged pack.
    HungUp,
}

/// One key's dealings with one peer. It dials when it first speaks, and again after any refusal.
pub struct HostileClient {
    hello: Hello,
    target: Target,
    stream: Option<Stream>,
    last_query: u32,
    endpoint: Endpoint,
    runtime: Runtime,
}

struct Stream {
    sender: FrameSender,
    receiver: FrameReceiver,
    connection: Connection,
}

/// A peer's reply to a query, and any refusal that came before it.
struct Reply {
    bits: Vec<u8>,
    decline: Option<Decline>,
}

impl HostileClient {
    /// A client with this secret key, which shows the credentials that `dossier` gives it.
    pub fn new(secret: [u8; 32], dossier: &Dossier, target: Target) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let endpoint =
            runtime.block_on(Endpoint::bind(Config::new(secret, "127.0.0.1:0".parse()?)))?;
        let signer = Signer::from_seed(secret);
        let credentials = credentials(dossier, signer.key());
        let hello = Hello { dossier: dossier.id(), digest: None, dormant: false, credentials };
        Ok(Self { hello, target, stream: None, last_query: 0, endpoint, runtime })
    }

    /// Offers a pack.
    pub fn offer(&mut self, pack: &[u8]) -> Result<Answer> {
        let pack = Message::Pack { epoch: 0, spare: None, bytes: pack.into() };
        Ok(match self.ask(vec![pack], Vec::new())? {
            None => Answer::HungUp,
            Some(reply) => reply.decline.map_or(Answer::Read, Answer::Declined),
        })
    }

    /// Offers packs in order until one is refused. Returns the last answer.
    pub fn offer_all(&mut self, packs: &[Vec<u8>]) -> Result<Answer> {
        for pack in packs {
            let answer = self.offer(pack)?;
            if answer != Answer::Read {
                return Ok(answer);
            }
        }
        Ok(Answer::Read)
    }

    /// Sends a message, and returns once the peer has dealt with it. It is tried a few times.
    pub fn tell(&mut self, message: &Message) -> Result<()> {
        let mut ask = |_| self.ask(vec![message.clone()], Vec::new()).ok().flatten();
        (0..ATTEMPTS).find_map(&mut ask).map(drop).context("it hung up")
    }

    /// Whether the peer admits to holding each of these operations.
    pub fn probe(&mut self, names: &[Name]) -> Result<Vec<bool>> {
        let Reply { bits, .. } = self.ask(Vec::new(), names.into())?.context("it hung up")?;
        let is_set =
            |index: usize| bits.get(index / 8).is_some_and(|it| it >> (index % 8) & 1 == 1);
        Ok((0..names.len()).map(is_set).collect())
    }

    /// Sends messages and then a query, whose answer shows that all before it has been dealt with.
    /// There is no reply if the peer hangs up.
    ///
    /// A peer that is short of partners may open a stream to us just as we open ours, and keep its own.
    /// That says nothing of the messages, so they are sent again.
    fn ask(&mut self, mut messages: Vec<Message>, names: Vec<Name>) -> Result<Option<Reply>> {
        self.last_query += 1;
        messages.push(Message::Probe(Query { number: self.last_query, names }));
        for _ in 0..ATTEMPTS {
            let (mut stream, greeting) = match self.stream.take() {
                Some(stream) => (stream, Vec::new()),
                None => (self.runtime.block_on(self.dial())?, self.greeting()),
            };
            let frames = Vec::from_iter(greeting.iter().chain(&messages).map(Message::encode));
            let exchange = stream.exchange(frames, self.last_query);
            let reply = self.runtime.block_on(async { timeout(PATIENCE, exchange).await });
            if let Some(reply) = reply.context("the peer never answered")? {
                // After declining a pack, a peer ignores the others of that epoch.
                self.stream = reply.decline.is_none().then_some(stream);
                return Ok(Some(reply));
            } else if !self.runtime.block_on(stream.was_crossed()) {
                break;
            }
        }
        Ok(None)
    }

    fn greeting(&self) -> Vec<Message> {
        let names = Some(Query { number: 0, names: Vec::new() });
        vec![Message::Hello(self.hello.clone()), Message::Tips(Tips { names, ..Tips::default() })]
    }

    async fn dial(&self) -> Result<Stream> {
        let connection = self.endpoint.dial(self.target.key.0, &self.target.addresses).await?;
        let (sender, receiver) = connection.open_stream().await?;
        Ok(Stream { sender, receiver, connection })
    }
}

impl Drop for HostileClient {
    fn drop(&mut self) {
        self.runtime.block_on(async { timeout(PAUSE, self.endpoint.close()).await.ok() });
    }
}

impl Stream {
    /// Whether the peer has opened a stream of its own on this connection, and said hello on it.
    async fn was_crossed(&self) -> bool {
        let hears_hello = async {
            while let Ok((_sender, mut receiver)) = self.connection.accept_stream().await {
                let frame = receiver.receive(limits::FRAME_BYTES).await.ok().flatten();
                if frame.is_some_and(|frame| Hello::decode(&frame).is_ok()) {
                    return true;
                }
            }
            false
        };
        timeout(PAUSE, hears_hello).await.unwrap_or(false)
    }

    async fn exchange(&mut self, frames: Vec<Vec<u8>>, query: u32) -> Option<Reply> {
        for frame in frames {
            self.sender.send(frame).await.ok()?;
        }
        let mut decline = None;
        loop {
            match Message::decode(&self.receiver.receive(limits::FRAME_BYTES).await.ok()??) {
                Ok(Message::Holds(number, bits)) if number == query => {
                    return Some(Reply { bits, decline });
                }
                Ok(Message::Declined { why, .. }) => decline = Some(why),
                _ => {}
            }
        }
    }
}
