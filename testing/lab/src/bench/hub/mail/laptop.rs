//! A laptop as a hub sees it. Its parcels are random bytes, since a hub can open none.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::{SinkExt, StreamExt};
use iroh_base::SecretKey;
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use tideline_mailbox::{
    Reply, Request,
    limits::FRAME_BYTES,
    wire::{Audience, Collect, Cursor, KeyId, MailboxId, Page, Parcel, WrappedKey},
};
use tideline_net::{Config, Connection, Endpoint, Hub, RelayClient};
use tokio::time::{sleep_until, timeout_at};

/// A keystroke's sealed label, and its sealed body, are each padded to about this.
const PART_BYTES: usize = 296;

/// One visit to a mailbox. It collects what is new, and may then post a parcel.
#[derive(Clone, Copy)]
pub struct Visit {
    /// From the start of the step.
    pub due: Duration,
    pub dossier: usize,
    pub posts: bool,
}

/// One request that was answered.
pub struct Answered {
    /// When its visit was due.
    pub due: Duration,
    /// For a visit's first request, this runs from then, and includes any handshake.
    pub delay: Duration,
}

pub struct Laptop {
    pub requests: Vec<Answered>,
    /// How many visits failed, or never had their turn.
    pub unanswered: usize,
    endpoint: Endpoint,
    hub: Hub,
    connection: Option<Connection>,
    audiences: Arc<[Audience]>,
    agenda: Vec<Visit>,
    mailboxes: BTreeMap<usize, Mailbox>,
}

#[derive(Default)]
struct Mailbox {
    cursor: Cursor,
    key: Option<KeyId>,
    /// The labels of this laptop's parcels that the hub has acknowledged.
    posted: Vec<Vec<u8>>,
}

impl Laptop {
    /// Connects to the relay, and leaves its keys in the mailboxes where it will post, as it would
    /// have done on an earlier day.
    pub async fn arrive(
        secret: [u8; 32],
        hub: Hub,
        audiences: Arc<[Audience]>,
        agenda: Vec<Visit>,
    ) -> Result<Self> {
        let relay = hub.connect(&SecretKey::from_bytes(&secret)).await.map_err(|it| anyhow!(it))?;
        tokio::spawn(answer_pings(relay));
        let endpoint = Endpoint::bind(Config::new(secret, (Ipv4Addr::LOCALHOST, 0).into())).await?;
        let busy = BTreeSet::from_iter(agenda.iter().filter(|it| it.posts).map(|it| it.dossier));
        let (requests, unanswered, connection, mailboxes) = Default::default();
        let mut laptop =
            Self { requests, unanswered, endpoint, hub, connection, audiences, agenda, mailboxes };
        for dossier in busy {
            laptop.exchange(dossier, true).await?;
        }
        Ok(laptop)
    }

    /// Makes its visits one at a time, as a real peer does, until they are done or time is up.
    pub async fn play(mut self, start: Instant, end: Instant) -> Result<Self> {
        for visit in std::mem::take(&mut self.agenda) {
            sleep_until((start + visit.due).into()).await;
            let outcome = timeout_at(end.into(), self.visit(visit, start + visit.due)).await;
            self.unanswered += usize::from(!matches!(outcome, Ok(Ok(()))));
        }
        Ok(self)
    }

    /// The labels of all the parcels in a mailbox.
    pub async fn collect_all(&mut self, dossier: usize) -> Result<BTreeSet<Vec<u8>>> {
        self.mailboxes.entry(dossier).or_default().cursor = Cursor::default();
        let mut labels = BTreeSet::new();
        loop {
            let page = self.exchange(dossier, false).await?;
            labels.extend(page.parcels.into_iter().map(|listed| listed.parcel.label));
            if !page.has_more {
                return Ok(labels);
            }
        }
    }

    /// The labels of its own parcels in a mailbox, which the hub has acknowledged.
    pub fn posted_in(&self, dossier: usize) -> &[Vec<u8>] {
        self.mailboxes.get(&dossier).map_or(&[], |mailbox| &mailbox.posted)
    }

    async fn visit(
        &mut self,
        Visit { due, dossier, mut posts }: Visit,
        mut asked: Instant,
    ) -> Result<()> {
        let mut has_more = true;
        while has_more || posts {
            let is_post = !has_more && std::mem::take(&mut posts);
            has_more = self.exchange(dossier, is_post).await?.has_more;
            self.requests.push(Answered { due, delay: asked.elapsed() });
            asked = Instant::now();
        }
        Ok(())
    }

    /// Lists the next page of a mailbox, perhaps after posting a parcel.
    async fn exchange(&mut self, dossier: usize, posts: bool) -> Result<Page> {
        let (audience, known) =
            (self.audiences[dossier].clone(), self.mailboxes.entry(dossier).or_default());
        let (cursor, key) = (known.cursor, known.key.unwrap_or_else(rand::random));
        let collect = Collect {
            cursor,
            furthest: cursor,
            known_audience: audience.id(),
            ..Collect::default()
        };
        let keys = (posts && known.key.is_none()).then(|| WrappedKey {
            id: key,
            wraps: vec![[0; 80]; audience.keys().len()],
            audience,
        });
        let [label, body] = [(); 2].map(|()| Vec::from_iter(rand::random_iter().take(PART_BYTES)));
        let body_hash = blake3::hash(&body).into();
        let parcel = Parcel { key, label: label.clone(), body_hash, signature: [0; 64], body };
        let request = Request::Exchange {
            mailbox: MailboxId(blake3::hash(&dossier.to_le_bytes()).into()),
            keys: Vec::from_iter(keys),
            parcels: Vec::from_iter(posts.then_some(parcel)),
            slip: None,
            is_urgent: false,
            collect,
        };
        let page = match self.ask(&request.encode()).await? {
            Reply::Page(page) if !page.is_restart => page,
            other => bail!("the hub answered {other:?}"),
        };
        let known = self.mailboxes.entry(dossier).or_default();
        known.cursor = page.cursor;
        if posts {
            known.key = Some(key);
            known.posted.push(label);
        }
        Ok(page)
    }

    /// The hub closes an idle connection, so a failure on the last one is followed by a dial.
    async fn ask(&mut self, request: &[u8]) -> Result<Reply> {
        let (key, password) =
            self.hub.key().zip(self.hub.password()).context("it is a plain relay")?;
        let send = async |connection: &Connection| {
            let (mut sender, mut receiver) = connection.open_stream().await?;
            sender.send(password.0.to_vec()).await?;
            sender.send(request.to_vec()).await?;
            let reply = receiver.receive(FRAME_BYTES).await?.context("there is no reply")?;
            anyhow::Ok(Reply::decode(&reply)?)
        };
        if let Some(connection) = &self.connection
            && let Ok(reply) = send(connection).await
        {
            return Ok(reply);
        }
        let sockets = self.hub.mailbox_sockets();
        let connection = self.endpoint.dial_asking(key, &sockets, &password.0).await?;
        send(self.connection.insert(connection)).await
    }
}

async fn answer_pings(mut relay: RelayClient) -> Result<()> {
    while let Some(message) = relay.next().await {
        if let RelayToClientMsg::Ping(data) = message? {
            relay.send(ClientToRelayMsg::Pong(data)).await?;
        }
    }
    Ok(())
}
