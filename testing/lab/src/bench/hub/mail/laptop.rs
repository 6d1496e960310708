//! A laptop as a hub sees it. It has a real peer's link, and parcels of random bytes, since a hub can open none.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::future::try_join_all;
use iroh_base::PublicKey;
use iroh_relay::quic::QuicClient;
use rand::seq::IndexedRandom;
use tideline_mailbox::{
    Reply, Request,
    wire::{
        Alarm, Audience, Collect, Cursor, KeyId, MailboxId, Page, Parcel, WrappedKey, poster_hint,
    },
};
use tideline_net::{Hub, HubState, LoneLink, desk::Lane};
use tokio::{
    task::JoinSet,
    time::{sleep, sleep_until, timeout_at},
};

/// A keystroke's sealed label, and its sealed body, are each padded to about this.
const PART_BYTES: usize = 296;
/// What a peer sends through the hub while it dials its partners, and until it has left their paths there.
const RELAYED_PACKET: [u8; 400] = [0x40; 400];
const RELAYED_PAUSE: Duration = Duration::from_millis(100);
const PARTNERS: usize = 6;

/// What all laptops know.
pub struct Town {
    pub hub: Hub,
    pub audiences: Vec<Audience>,
    /// Asks the hub for their addresses, each on a connection of its own.
    pub observed: QuicClient,
    /// How many packets each relays when it has connected.
    pub relayed_packets: usize,
}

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
    /// For a visit's first request, this runs from then.
    pub delay: Duration,
}

/// How long a laptop waited, from when it was due to connect.
pub struct Return {
    /// For its alarms and the removals that it had missed.
    pub heard: Duration,
    /// For all that was waiting.
    pub collected: Duration,
}

pub struct Laptop {
    pub requests: Vec<Answered>,
    /// How many visits failed, or never had their turn.
    pub unanswered: usize,
    secret: [u8; 32],
    town: Arc<Town>,
    link: Option<Arc<LoneLink>>,
    background: JoinSet<()>,
    agenda: Vec<Visit>,
    mailboxes: BTreeMap<usize, Mailbox>,
}

struct Mailbox {
    dossier: usize,
    cursor: Cursor,
    alarm: Alarm,
    key: Option<KeyId>,
    /// The labels of this laptop's parcels that the hub has acknowledged.
    posted: Vec<Vec<u8>>,
}

impl Laptop {
    /// Leaves its keys in the mailboxes where it will post, as it would have done on an earlier day, and goes away.
    pub async fn prepare(
        secret: [u8; 32],
        town: Arc<Town>,
        dossiers: Vec<usize>,
        agenda: Vec<Visit>,
    ) -> Result<Self> {
        let mut mailboxes =
            BTreeMap::from_iter(dossiers.into_iter().map(|it| (it, Mailbox::new(it))));
        let busy = BTreeSet::from_iter(agenda.iter().filter(|it| it.posts).map(|it| it.dossier));
        let link = LoneLink::open(town.hub.clone(), &secret, BTreeSet::new());
        for (dossier, mailbox) in &mut mailboxes {
            mailbox.exchange(&link, &town, busy.contains(dossier)).await?;
        }
        let (requests, unanswered, link, background) = Default::default();
        Ok(Self { requests, unanswered, secret, town, link, background, agenda, mailboxes })
    }

    /// Connects when that is `due`, unless its link is doing so by itself, and does what a peer does on a new link.
    pub async fn come_back(mut self, due: Instant) -> Result<(Self, Return)> {
        sleep_until(due.into()).await;
        let town = self.town.clone();
        let members = self.mailboxes.keys().flat_map(|&it| town.audiences[it].keys());
        let open =
            || LoneLink::open(town.hub.clone(), &self.secret, members.map(|it| it.0).collect());
        let link = self.link.get_or_insert_with(|| Arc::new(open())).clone();
        let words = self.mailboxes.values().map(|it| ask(&link, Lane::Word, it.word().encode()));
        let (alarms, words) = (ask(&link, Lane::Alarms, Vec::new()), try_join_all(words));
        let hearing = async { tokio::try_join!(alarms, words).map(|_| due.elapsed()) };
        let collecting = try_join_all(self.mailboxes.values_mut().map(async |mailbox| {
            while mailbox.exchange(&link, &town, false).await?.has_more {}
            anyhow::Ok(())
        }));
        let (heard, _) = tokio::try_join!(hearing, collecting)?;
        self.background = JoinSet::new();
        self.background.spawn(learn_address(town.clone()));
        self.background.spawn(dial_partners(link, town.relayed_packets));
        Ok((self, Return { heard, collected: due.elapsed() }))
    }

    pub fn is_connected(&self) -> bool {
        self.link.as_ref().is_some_and(|it| it.state() == HubState::Connected)
    }

    /// Makes its visits one at a time, until they are done or time is up.
    pub async fn play(mut self, start: Instant, end: Instant) -> Result<Self> {
        for visit in std::mem::take(&mut self.agenda) {
            sleep_until((start + visit.due).into()).await;
            let outcome = timeout_at(end.into(), self.visit(visit, start + visit.due)).await;
            self.unanswered += usize::from(!matches!(outcome, Ok(Ok(()))));
        }
        Ok(self)
    }

    /// The labels of all the parcels in a mailbox.
    pub async fn collect_all(&self, dossier: usize) -> Result<BTreeSet<Vec<u8>>> {
        let link = self.link.as_ref().context("it is away")?;
        let (mut mailbox, mut labels) = (Mailbox::new(dossier), BTreeSet::new());
        loop {
            let page = mailbox.exchange(link, &self.town, false).await?;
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
        let link = self.link.as_ref().context("it is away")?;
        let mailbox = self.mailboxes.get_mut(&dossier).context("it is no member")?;
        // A peer asks for its alarms after a lull, and at the dossier's other hub before a post.
        let (_alarms, mut has_more) = (link.ask_desk(Lane::Alarms, Vec::new()), true);
        while has_more || posts {
            let is_post = !has_more && std::mem::take(&mut posts);
            has_more = mailbox.exchange(link, &self.town, is_post).await?.has_more;
            self.requests.push(Answered { due, delay: asked.elapsed() });
            asked = Instant::now();
        }
        Ok(())
    }
}

impl Mailbox {
    fn new(dossier: usize) -> Self {
        let (cursor, alarm, key, posted) = Default::default();
        Self { dossier, cursor, alarm, key, posted }
    }

    fn request(&self, keys: Vec<WrappedKey>, parcels: Vec<Parcel>, collect: Collect) -> Request {
        let mailbox = MailboxId(blake3::hash(&self.dossier.to_le_bytes()).into());
        let collect = Collect { cursor: self.cursor, known_alarm: Some(self.alarm), ..collect };
        let slip = parcels.last().map(|it| Box::new(Parcel { body: Vec::new(), ..it.clone() }));
        Request::Exchange { mailbox, keys, parcels, slip, is_urgent: false, collect }
    }

    fn word(&self) -> Request {
        self.request(Vec::new(), Vec::new(), Collect { is_urgent_only: true, ..Collect::default() })
    }

    /// Lists the next page, perhaps after posting a parcel.
    async fn exchange(&mut self, link: &LoneLink, town: &Town, posts: bool) -> Result<Page> {
        let (audience, key) =
            (&town.audiences[self.dossier], self.key.unwrap_or_else(rand::random));
        let collect = Collect {
            furthest: self.cursor,
            known_audience: audience.id(),
            posters: audience.keys().iter().copied().map(poster_hint).collect(),
            ..Collect::default()
        };
        let keys = (posts && self.key.is_none()).then(|| WrappedKey {
            id: key,
            wraps: vec![[0; 80]; audience.keys().len()],
            audience: audience.clone(),
        });
        let parcel = posts.then(|| {
            let [label, body] = [(); 2].map(|()| rand::random::<[u8; PART_BYTES]>().to_vec());
            Parcel { key, label, body_hash: blake3::hash(&body).into(), signature: [0; 64], body }
        });
        let label = parcel.as_ref().map(|it| it.label.clone());
        let request = self.request(Vec::from_iter(keys), Vec::from_iter(parcel), collect);
        let page = match Reply::decode(&ask(link, Lane::Rest, request.encode()).await?)? {
            Reply::Page(page) if !page.is_restart => page,
            other => bail!("the hub answered {other:?}"),
        };
        (self.cursor, self.alarm) = (page.cursor, page.alarm);
        self.key = self.key.or(posts.then_some(key));
        self.posted.extend(label);
        Ok(page)
    }
}

/// A request whose link breaks is made again, a few times.
async fn ask(link: &LoneLink, lane: Lane, request: Vec<u8>) -> Result<Vec<u8>> {
    let mut reply = Err(anyhow!("it was never asked"));
    for _ in 0..4 {
        reply = link.ask_desk(lane, request.clone()).reply(drop).await.map_err(Into::into);
        if reply.is_ok() {
            break;
        }
    }
    reply
}

async fn learn_address(town: Arc<Town>) {
    let Some(mut socket) = town.hub.mailbox_sockets().pop() else { return };
    socket.set_port(socket.port() - 1);
    if let Ok(connection) = town.observed.create_conn(socket, "hub").await {
        // A peer asks both of a dossier's hubs, and stays with the first to answer.
        if rand::random() {
            connection.closed().await;
        }
    }
}

async fn dial_partners(link: Arc<LoneLink>, packets: usize) {
    sleep(RELAYED_PAUSE).await;
    let present = link.present();
    let partners = present.choose_multiple(&mut rand::rng(), PARTNERS);
    let partners = Vec::from_iter(partners.filter_map(|it| PublicKey::from_bytes(it).ok()));
    for (nth, &partner) in partners.iter().cycle().take(packets).enumerate() {
        link.send(partner, &RELAYED_PACKET);
        if nth % 2 == 1 {
            sleep(RELAYED_PAUSE).await;
        }
    }
}
