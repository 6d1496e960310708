//! What the lab asks of a real peer, from any thread and across its restarts.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};
use tideline_api::{
    Concern, Contacts, Excluded, Signed, Status, Summary,
    bundle::{Bundle, Extent},
    spell,
};
use tideline_core::{Key, OpId, codec::Reader, graph::Name};

use crate::{Api, DOCUMENT, Refused};

const NOT_FOUND: u16 = 404;
const LIST_POLL: Duration = Duration::from_millis(25);

/// One peer, as its local API shows it. Clones stay valid when the peer restarts.
#[derive(Clone, Debug)]
pub struct Remote {
    /// The name of its user in a script.
    pub name: String,
    /// Its user's key.
    pub key: Key,
    address: SocketAddr,
    /// `None` while it is stopped or paused.
    api: Arc<RwLock<Option<Api>>>,
}

/// What a peer holds of a dossier at one instant.
#[derive(Default)]
pub struct Holdings {
    /// The last operation of each branch.
    pub tips: Vec<Name>,
    /// The digest of what it shows, if that was asked for.
    pub digest: Option<String>,
}

/// The permission state that a peer shows, by key.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Eq)]
pub struct Members {
    /// Each member's role.
    pub members: BTreeMap<String, String>,
    /// Whether each removal is final or contestable.
    pub removed: BTreeMap<String, String>,
}

/// How much a peer knows of its user's removal, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Awareness {
    /// It has heard nothing of it.
    Unaware,
    /// It holds what removes it, but not all of its past.
    Warned,
    /// It has applied the removal.
    Removed,
}

/// A character, named so that every replica can find it wherever the text has moved to.
#[derive(Clone, Copy, Debug)]
pub struct Landmark {
    /// The operation that inserted it.
    pub op: Name,
    /// Its place in that insertion, in code points.
    pub offset: u32,
}

impl Remote {
    /// A peer that others reach at `address`, and that is not running yet.
    pub fn new(name: &str, key: Key, address: SocketAddr) -> Self {
        Self { name: name.into(), key, address, api: Arc::default() }
    }

    /// Records the API of the running process, or that there is none.
    pub fn reach_through(&self, api: Option<&Api>) {
        *self.api.write() = api.cloned();
    }

    /// Whether it is running and not paused.
    pub fn is_up(&self) -> bool {
        self.api.read().is_some()
    }

    /// Tells it where `others` are, as discovery would.
    pub fn introduce(&self, others: &[Self]) -> Result<()> {
        let others = others.iter().filter(|other| other.key != self.key);
        let card = |other: &Self| json!({"key": other.key.to_string(), "address": other.address});
        self.tell("/network", &json!({"peers": Vec::from_iter(others.map(card))}))
    }

    /// Lets it choose its own partners.
    pub fn roam(&self) -> Result<()> {
        self.tell("/network", &json!({"roaming": true}))
    }

    /// Has it close all its connections.
    pub fn disconnect(&self) -> Result<()> {
        self.tell("/network", &json!({"disconnect": true}))
    }

    /// Returns once both are done. A restored peer is told that the other is still a member.
    pub fn sync(&self, dossier: OpId, with: &Self) -> Result<()> {
        self.sync_with(dossier, &format!("{}@{}", with.key, with.address))
    }

    /// The same with someone named as the command line names them: by key, with or without an address.
    pub fn sync_with(&self, dossier: OpId, with: &str) -> Result<()> {
        self.tell(
            &format!("/dossiers/{dossier}/sync?digest=false"),
            &json!({"with": with, "vouch": true}),
        )
    }

    /// Collects what is waiting at a dossier's hubs, and leaves there what others lack.
    pub fn visit_hubs(&self, dossier: OpId) -> Result<()> {
        self.tell(&format!("/dossiers/{dossier}/sync?digest=false"), &json!({}))
    }

    /// Fetches a first copy with a ticket from `host`, who is said to be still a member.
    pub fn join(&self, dossier: OpId, host: &Self) -> Result<()> {
        let mut ticket: Value = host.ask(|api| api.get(&format!("/dossiers/{dossier}/ticket")))?;
        ticket["still_a_member"] = json!([host.key.to_string()]);
        self.tell("/join", &ticket)
    }

    /// Puts a dossier on its screen, and returns once that is loaded.
    pub fn open(&self, dossier: OpId) -> Result<()> {
        unless_absent(self.focus(dossier).and_then(|()| self.holdings(dossier, false).map(drop)))
    }

    /// Puts a dossier on its screen, and does not wait for that to load.
    pub fn focus(&self, dossier: OpId) -> Result<()> {
        self.tell(&format!("/dossiers/{dossier}/focus"), &json!({}))
    }

    /// Makes it look at every dossier that it has no summary of.
    pub fn survey_dossiers(&self) -> Result<()> {
        self.ask(|api| api.get_bytes("/dossiers")).map(drop)
    }

    /// Asks what it holds of a dossier.
    pub fn holdings(&self, dossier: OpId, with_digest: bool) -> Result<Holdings> {
        #[derive(Default, Deserialize)]
        struct Tips {
            names: Vec<String>,
            digest: Option<String>,
        }
        let path = format!("/dossiers/{dossier}/tips?digest={with_digest}");
        let Tips { names, digest } = unless_absent(self.ask(|api| api.get(&path)))?;
        Ok(Holdings { tips: names.iter().map(|it| decode(it)).collect::<Result<_>>()?, digest })
    }

    /// The packs of all that it holds beyond these tips.
    pub fn packs_beyond(&self, dossier: OpId, tips: &[Name]) -> Result<Vec<Vec<u8>>> {
        let request = serde_json::to_vec(&json!({"names": spell_all(tips)}))?;
        let path = format!("/dossiers/{dossier}/missing");
        let bundle = self.ask(|api| api.post_bytes(&path, "application/json", &request))?;
        Ok(Bundle::decode(&bundle)?.packs.into_iter().map(Vec::from).collect())
    }

    /// Gives it these packs as a bundle.
    pub fn import(&self, dossier: OpId, packs: &[Vec<u8>]) -> Result<()> {
        let packs = packs.iter().map(Vec::as_slice).collect();
        let bundle = Bundle {
            dossier,
            extent: Extent::Whole,
            packs,
            notices: Vec::new(),
            awaited: Vec::new(),
            stranded: Vec::new(),
        }
        .encode();
        let path = format!("/dossiers/{dossier}/bundle");
        self.ask(|api| api.post_bytes(&path, "application/octet-stream", &bundle)).map(drop)
    }

    /// Whether all these operations are stored and decided within `patience`.
    pub fn awaits(&self, dossier: OpId, names: &[Name], patience: Duration) -> Result<bool> {
        #[derive(Default, Deserialize)]
        struct Awaited {
            held: bool,
        }
        let request = json!({"names": spell_all(names), "timeout_ms": patience.as_millis()});
        let path = format!("/dossiers/{dossier}/await");
        self.ask(|api| api.post(&path, &request)).map(|Awaited { held }| held)
    }

    /// The list of its dossiers, which opens none.
    pub fn list(&self) -> Result<Vec<Summary>> {
        self.ask(|api| api.get("/dossiers"))
    }

    /// Watches the list of dossiers, which opens none, until each of these has so many operations.
    /// Returns how many had not by the deadline.
    pub fn awaits_sizes(&self, sizes: &[(OpId, u32)], deadline: Instant) -> Result<usize> {
        loop {
            let list = self.list()?;
            let held = BTreeMap::from_iter(list.into_iter().map(|it| (it.id, it.operations)));
            let is_behind = |(id, size): &&(OpId, u32)| held.get(&id.to_string()) != Some(size);
            let behind = sizes.iter().filter(is_behind).count();
            if behind == 0 || Instant::now() >= deadline {
                return Ok(behind);
            }
            thread::sleep(LIST_POLL);
        }
    }

    /// Has its user do something, and returns the operation once that is durable.
    pub fn sign(&self, dossier: OpId, verb: &str, request: &Value) -> Result<Name> {
        let path = format!("/dossiers/{dossier}/{verb}");
        decode(&self.ask(|api| api.post::<Signed>(&path, request))?.name)
    }

    /// Asks for the permission state.
    pub fn members(&self, dossier: OpId) -> Result<Members> {
        unless_absent(self.ask(|api| api.get(&format!("/dossiers/{dossier}/members"))))
    }

    /// What it tells its user of their removal.
    pub fn awareness(&self, dossier: OpId) -> Result<Awareness> {
        if !self.members(dossier)?.members.contains_key(&self.key.to_string()) {
            return Ok(Awareness::Removed);
        }
        let path = format!("/dossiers/{dossier}/status?digest=false");
        let Status { alerts, .. } = self.ask(|api| api.get(&path))?;
        let is_warned = alerts.iter().any(|alert| alert.concern == Concern::RemovalExpected);
        Ok(if is_warned { Awareness::Warned } else { Awareness::Unaware })
    }

    /// The most requests that it has made in a present session with one of `partners`.
    pub fn rounds(&self, dossier: OpId, partners: &[Key]) -> Result<u64> {
        let path = format!("/dossiers/{dossier}/status?digest=false");
        let status: Option<Status> = unless_absent(self.ask(|api| api.get(&path)))?;
        let sessions = status.into_iter().flat_map(|status| status.peers);
        let is_with = |key: &str| key.parse().is_ok_and(|key| partners.contains(&key));
        Ok(sessions
            .filter(|it| is_with(&it.person.key))
            .map(|it| it.rounds.into())
            .max()
            .unwrap_or(0))
    }

    /// Whether it is connected to some peer without a hub between them.
    pub fn has_direct_partner(&self) -> Result<bool> {
        Ok(self.contacts()?.peers.values().any(|peer| peer.direct))
    }

    /// Every peer that it has talked to since it started.
    pub fn contacts(&self) -> Result<Contacts> {
        self.ask(|api| api.get("/network"))
    }

    /// Asks for the text of the one document.
    pub fn text(&self, dossier: OpId) -> Result<String> {
        let path = format!("/dossiers/{dossier}/documents/{DOCUMENT}");
        Ok(String::from_utf8(unless_absent(self.ask(|api| api.get_bytes(&path)))?)?)
    }

    /// The excluded insertions that its user can read, run together.
    pub fn excluded_text(&self, dossier: OpId) -> Result<String> {
        let mut text = String::new();
        // The list comes in pages, and leaves out the longest authors until they are asked for.
        let mut pages = vec![(String::new(), 0)];
        while let Some((by, skip)) = pages.pop() {
            let path = format!("/dossiers/{dossier}/excluded?skip={skip}{by}");
            let page: Option<Excluded> = unless_absent(self.ask(|api| api.get(&path)))?;
            let Some(page) = page else { break };
            if by.is_empty() && skip == 0 {
                pages.extend(page.left_out.iter().map(|it| (format!("&by={}", it.key), 0)));
            }
            pages.extend((page.more > 0).then(|| (by, skip + page.passages.len())));
            text.extend(page.passages.into_iter().map(|it| it.text));
        }
        Ok(text)
    }

    fn tell(&self, path: &str, request: &Value) -> Result<()> {
        self.ask(|api| api.post::<IgnoredAny>(path, request)).map(drop)
    }

    fn ask<T>(&self, request: impl FnOnce(&Api) -> Result<T>) -> Result<T> {
        let api = self.api.read().clone().with_context(|| format!("{} is down", self.name))?;
        request(&api).with_context(|| self.name.clone())
    }
}

/// The request that types `text` just after a character, or else at the very start.
pub fn typing(after: Option<Landmark>, text: &str) -> Value {
    let from = after.map(Landmark::to_json);
    json!({"document": DOCUMENT, "from": from, "at": u32::from(after.is_some()), "insert": text})
}

/// The request that deletes `count` characters.
pub fn deleting(first: Landmark, count: usize) -> Value {
    json!({"document": DOCUMENT, "from": first.to_json(), "at": 0, "delete": count})
}

impl Landmark {
    fn to_json(self) -> Value {
        json!({"name": spell(&self.op), "offset": self.offset})
    }
}

/// A peer that does not have a dossier shows nothing of it, which is an answer and not a fault.
fn unless_absent<T: Default>(answer: Result<T>) -> Result<T> {
    answer.or_else(|error| match error.downcast_ref() {
        Some(Refused { status: NOT_FOUND, .. }) => Ok(T::default()),
        _ => Err(error),
    })
}

fn spell_all(names: &[Name]) -> Vec<String> {
    names.iter().map(spell).collect()
}

fn decode(name: &str) -> Result<Name> {
    Ok(Name::decode(&mut Reader::new(&hex::decode(name)?))?)
}
