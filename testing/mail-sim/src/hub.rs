//! A hub that keeps all that it is sent for a thief, and lies about it.

use std::collections::BTreeSet;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use tideline_attacks::Loot;
use tideline_core::Key;
use tideline_hub::Store;
use tideline_mailbox::{Reply, Request, wire::Serial};

/// How a hub lies to a visitor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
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

/// A hub's real store, behind an operator who may be hostile.
pub struct HostileHub {
    /// The mailboxes. Replacing them is the loss of the hub's disk.
    pub store: Store,
    /// How it lies for now.
    pub lie: Option<Lie>,
    /// The parcels that it passes over without a word.
    pub hidden: BTreeSet<Serial>,
    /// All that it was ever sent.
    pub loot: Loot,
    /// The bytes of all that it has replied.
    pub replied_bytes: usize,
    /// Where its choices come from.
    pub random: ChaCha8Rng,
    /// Everyone who has called, in order.
    callers: Vec<Key>,
    replies: Vec<Reply>,
}

impl HostileHub {
    /// An empty hub that is honest so far.
    pub fn new(random_seed: u64) -> Result<Self> {
        Ok(Self {
            store: Store::open(None, u64::MAX)?,
            lie: None,
            hidden: BTreeSet::new(),
            loot: Loot::default(),
            replied_bytes: 0,
            random: ChaCha8Rng::seed_from_u64(random_seed),
            callers: Vec::new(),
            replies: Vec::new(),
        })
    }

    /// The serial of the latest parcel, if there is one mailbox and it has dropped none.
    pub fn last_serial(&self) -> Serial {
        self.loot.bodies.len() as Serial
    }

    /// The hub's reply, true or not. Both it and the request pass through their encodings.
    pub fn ask(&mut self, caller: Key, request: &Request, now_s: u32) -> Reply {
        let mut request = Request::decode(&request.encode()).expect("a request reads back");
        if !self.callers.contains(&caller) {
            self.callers.push(caller);
        }
        if let Request::Exchange { keys, parcels, .. } = &mut request {
            let wraps = keys.iter().flat_map(|key| key.wraps.iter().map(|&wrap| (key.id, wrap)));
            self.loot.wraps.extend(wraps);
            self.loot.bodies.extend(parcels.iter().map(|parcel| parcel.body.clone()));
            parcels.retain(|_| self.lie != Some(Lie::Drops));
        }
        let mut reply = self.store.answer(caller, &request, now_s);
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
                for listed in &mut page.keys {
                    let other = self.callers.iter().find(|&&caller| caller != listed.poster);
                    listed.poster = other.copied().unwrap_or(listed.poster);
                }
            }
            _ => {}
        }
    }
}
