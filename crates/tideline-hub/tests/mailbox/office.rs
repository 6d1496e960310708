//! Some laptops, one hub, and the ways in which either can misbehave.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_attacks::Loot;
use tideline_core::{Founding, Key, Notice, OpId, Role, Signer, codec::Put};
use tideline_hub::Store;
use tideline_mailbox::{Mailbox, Reply, Request, Sealer, Step, Visit, VisitError, wire::Serial};
use tideline_sim::laptop::{Home, Laptop};

pub const DAY_S: u32 = 24 * 3600;

pub fn seed(name: &str) -> [u8; 32] {
    blake3::hash(name.as_bytes()).into()
}

pub fn key(name: &str) -> Key {
    Signer::from_seed(seed(name)).key()
}

/// How a hub lies to a visitor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It passes over about half of the parcels without a word.
    Hides,
    /// It flips a bit in about half of the parcels and wraps.
    Corrupts,
    /// It lists the parcels backwards, and each twice.
    Shuffles,
    /// It says that each parcel is somebody else's.
    Misattributes,
    /// It answers a post and does not store it.
    Drops,
    /// It repeats a reply that it once gave to anyone.
    Replays,
}

/// How a member spoils what they post. The labels stay good, so colleagues think the work is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Each body is garbage, properly signed.
    Garbage,
    /// The same, and each label says that its pack is excluded work, which nobody need have.
    OptionalGarbage,
    /// The wraps for this person do not open.
    BadWraps(Key),
}

pub struct Person {
    pub laptop: Laptop,
    pub mailbox: Mailbox,
    pub sabotage: Option<Sabotage>,
}

pub struct Office {
    pub people: BTreeMap<&'static str, Person>,
    pub store: Store,
    pub lie: Option<Lie>,
    /// The parcels that the hub passes over without a word.
    pub hidden: BTreeSet<Serial>,
    /// Whether visitors post large backlogs that they could leave to others.
    pub volunteers: bool,
    pub now_s: u32,
    /// All that the hub was ever sent.
    pub loot: Loot,
    /// The bytes of all that the hub has replied.
    pub replied_bytes: usize,
    pub random: ChaCha8Rng,
    dossier: OpId,
    replies: Vec<Reply>,
}

impl Office {
    /// Ann's dossier. All these people have joined it through the hub, and have heard of each other.
    pub fn with(people: &[(&'static str, Role)], random_seed: u64) -> Result<Self> {
        let laptop =
            Laptop::found(Founding::sole(key("ann"), [7; 32]), Signer::from_seed(seed("ann")))?;
        let mut office = Self {
            dossier: laptop.dossier().id(),
            people: [("ann", Person { laptop, mailbox: Mailbox::default(), sabotage: None })]
                .into(),
            store: Store::open(None, u64::MAX)?,
            lie: None,
            hidden: BTreeSet::new(),
            volunteers: true,
            now_s: 1000 * DAY_S,
            loot: Loot::default(),
            replied_bytes: 0,
            random: ChaCha8Rng::seed_from_u64(random_seed),
            replies: Vec::new(),
        };
        people.iter().try_for_each(|&(name, role)| office.invite("ann", name, role))?;
        office.visits(&["ann"])?;
        office.visits(&Vec::from_iter(people.iter().map(|&(name, _)| name)))?;
        Ok(office)
    }

    pub fn of_editors(names: &[&'static str]) -> Result<Self> {
        Self::with(&Vec::from_iter(names.iter().map(|&name| (name, Role::Editor))), 0)
    }

    pub fn person(&mut self, name: &str) -> Result<&mut Person> {
        self.people.get_mut(name).context("there is no such person")
    }

    /// The serial of the latest parcel, if the hub has dropped none.
    pub fn last_serial(&self) -> Serial {
        self.loot.bodies.len() as Serial
    }

    pub fn text(&self, name: &str) -> String {
        self.people[name].laptop.text()
    }

    /// Grants someone a role, and gives them an empty laptop and a ticket.
    pub fn invite(&mut self, by: &str, name: &'static str, role: Role) -> Result<()> {
        self.person(by)?.laptop.act(0, |view, by| view.plan_grant(by, key(name), role))?;
        let laptop = Laptop::start(Signer::from_seed(seed(name)), self.dossier, Home::default(), 0);
        let mut mailbox = Mailbox::default();
        mailbox.trust_for_first_copy([key(by), key("ann")]);
        self.people.insert(name, Person { laptop, mailbox, sabotage: None });
        Ok(())
    }

    pub fn remove(&mut self, by: &str, name: &str) -> Result<()> {
        self.person(by)?.laptop.act(0, |view, by| view.plan_removal(by, key(name), None))
    }

    pub fn write(&mut self, name: &str, text: &str) -> Result<()> {
        self.person(name)?.laptop.splice(0, 0, text, 0)
    }

    /// Hands all that one laptop holds to another, as if they had met.
    pub fn hand_over(&mut self, from: &str, to: &str) -> Result<()> {
        let graph = self.people[from].laptop.dossier().graph();
        for pack in graph.packs(&mut Default::default(), &graph.whole())? {
            self.person(to)?.laptop.replica.import(&pack, 0)?;
        }
        Ok(())
    }

    /// Tells one laptop of another's removals by notice alone, as if they had met for a moment.
    pub fn tell(&mut self, from: &str, to: &str) -> Result<()> {
        let mut notices = Vec::new();
        let known = self.people[from].laptop.replica.notices_for_members(&Default::default());
        notices.put_list(&known, Notice::encode);
        self.person(to)?.laptop.replica.recall_notices(&notices, 0);
        Ok(())
    }

    /// Loads a laptop afresh from what it would have saved.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        let (dossier, Person { laptop, mailbox, .. }) = (self.dossier, self.person(name)?);
        let saved = mailbox.encode(&laptop.replica);
        *laptop = Laptop::start(laptop.signer.clone(), dossier, laptop.home(), 0);
        *mailbox = Mailbox::restore(&saved, &laptop.replica);
        Ok(())
    }

    pub fn visits(&mut self, names: &[&str]) -> Result<()> {
        names
            .iter()
            .try_for_each(|name| self.visit(name).with_context(|| format!("{name}'s visit")))
    }

    pub fn visit(&mut self, name: &str) -> Result<(), VisitError> {
        let (mut visit, mut sealer) =
            (Visit::new(self.volunteers), Sealer::new(seed(name), self.dossier));
        let (name, mut person) = self.people.remove_entry(name).expect("the visitor has a laptop");
        self.now_s += 60;
        let mut converse = || loop {
            let Person { laptop, mailbox, sabotage } = &mut person;
            match visit.poll(mailbox, &mut laptop.replica, 0, self.now_s)? {
                Step::Again | Step::SaveNotices => {}
                Step::Over(_) => return Ok(()),
                Step::Send(draft) => {
                    let mut request = sealer.seal(draft, &self.random.random());
                    sabotage.inspect(|it| it.spoil(&mut request, name, &self.loot));
                    visit.handle(mailbox, sealer.open(self.ask(laptop.key(), &request)))?;
                }
            }
        };
        let outcome = converse();
        self.people.insert(name, person);
        outcome
    }

    /// The hub's reply, true or not. Both it and the request pass through their encodings.
    pub fn ask(&mut self, caller: Key, request: &Request) -> Reply {
        let mut request = Request::decode(&request.encode()).expect("a request reads back");
        if let Request::Exchange { keys, parcels, .. } = &mut request {
            let wraps = keys.iter().flat_map(|key| key.wraps.iter().map(|&wrap| (key.id, wrap)));
            self.loot.wraps.extend(wraps);
            self.loot.bodies.extend(parcels.iter().map(|parcel| parcel.body.clone()));
            parcels.retain(|_| self.lie != Some(Lie::Drops));
        }
        let mut reply = self.store.answer(caller, &request, self.now_s);
        self.replies.push(reply.clone());
        if let Reply::Page(page) = &mut reply {
            page.parcels.retain(|listed| !self.hidden.contains(&listed.serial));
        }
        self.falsify(&mut reply);
        let frame = reply.encode();
        self.replied_bytes += frame.len();
        Reply::decode(&frame).expect("a reply reads back")
    }

    fn falsify(&mut self, reply: &mut Reply) {
        let random = &mut self.random;
        let mut flip = |bytes: &mut [u8]| {
            if !bytes.is_empty() && random.random_ratio(1, 4) {
                bytes[random.random_range(0..bytes.len())] ^= 1;
            }
        };
        match (self.lie, reply) {
            (Some(Lie::Replays), reply) => {
                *reply = self.replies[self.random.random_range(0..self.replies.len())].clone()
            }
            (Some(Lie::Hides), Reply::Page(page)) => page.parcels.retain(|_| self.random.random()),
            (Some(Lie::Corrupts), Reply::Bodies(bodies)) => {
                bodies.iter_mut().for_each(|it| flip(it))
            }
            (Some(Lie::Corrupts), Reply::Page(page)) => {
                page.keys.iter_mut().for_each(|key| flip(&mut key.wrap));
                for listed in &mut page.parcels {
                    flip(&mut listed.parcel.label);
                    flip(&mut listed.parcel.body);
                }
            }
            (Some(Lie::Shuffles), Reply::Page(page)) => {
                page.parcels.reverse();
                page.parcels.extend(page.parcels.clone());
            }
            (Some(Lie::Misattributes), Reply::Page(page)) => {
                page.keys.iter_mut().for_each(|it| {
                    it.poster = key(if it.poster == key("ann") { "ben" } else { "ann" })
                });
            }
            _ => {}
        }
    }
}

impl Sabotage {
    fn spoil(self, request: &mut Request, name: &str, seen: &Loot) {
        let Request::Exchange { keys, parcels, .. } = request else { return };
        match self {
            Self::Garbage | Self::OptionalGarbage => {
                let new = keys.iter().flat_map(|key| key.wraps.iter().map(|&wrap| (key.id, wrap)));
                let own =
                    Loot { wraps: new.chain(seen.wraps.clone()).collect(), bodies: Vec::new() };
                let signer = Signer::from_seed(seed(name));
                for parcel in parcels {
                    if self == Self::OptionalGarbage {
                        own.relabel(&seed(name), &mut parcel.label, 0);
                    }
                    parcel.body.reverse();
                    parcel.body_hash = blake3::hash(&parcel.body).into();
                    parcel.signature = signer.sign(&parcel.message());
                }
            }
            Self::BadWraps(victim) => {
                for key in keys {
                    key.audience.position(victim).inspect(|&index| key.wraps[index] = [9; 80]);
                }
            }
        }
    }
}
