//! Hostile peers that speak the real protocol, free of I/O. They lie about what is spare, ignore
//! refusals, and begin new epochs for no reason.
//!
//! A host drives an [`Attacker`] much as it does a replica: [`attach`](Attacker::attach) for each
//! stream that it opens, [`poll_frame`](Attacker::poll_frame) whenever the stream has room, and
//! [`handle_frame`](Attacker::handle_frame) for what comes back.

mod armoury;
mod bombs;
mod forgery;
mod greeting;
pub mod junk;
mod receipts;
mod talk;
mod thief;

use std::collections::BTreeMap;

use anyhow::Result;
use armoury::Armoury;
use talk::Talk;
pub use thief::Loot;
use tideline_core::{Dossier, Key, Signer, graph::Cut};
use tideline_sync::Millis;

/// Attacks write only characters from here on, which Unicode has not assigned.
const FIRST_MARK: u32 = 0x4_0000;

/// Whether any of `text` was written by an attack.
pub fn is_marked(text: &str) -> bool {
    text.chars().any(|char| u32::from(char) >= FIRST_MARK)
}

/// What an attacker signs on.
#[derive(Clone, Debug)]
pub enum Base {
    /// All that it holds.
    Present,
    /// An earlier version.
    Pin(Cut),
    /// Each time somewhere else, before its removal.
    Anywhere,
}

/// What an attacker does. Each says what one *item* is.
#[derive(Clone, Debug)]
pub enum Attack {
    /// A signed chain that cites operations which nobody will ever be sent.
    Orphans {
        /// Its length.
        chain: u32,
        /// How many it cites.
        parents: u32,
    },
    /// An edit in another's name, with a bad or a stolen signature, among genuine ones.
    Forge {
        /// Whose.
        claim: Key,
    },
    /// A branch, the same for every target.
    Fork {
        /// How many edits.
        depth: u32,
        /// How many characters each.
        chars: u32,
        /// From where.
        base: Base,
    },
    /// A branch that no other target is shown.
    Equivocate {
        /// How many edits.
        depth: u32,
        /// How many characters each.
        chars: u32,
    },
    /// One operation, of the many that are advertised, whether held, overheard or made up.
    Withhold {
        /// The wait before each.
        drip: Millis,
        /// How many of the attacker's own change the text. The rest count, and change nothing.
        writes: u64,
    },
    /// A request for everything, whose answer is read slowly.
    Demand,
    /// Revocations signed on an earlier version. They are one item.
    BackdateRevoke {
        /// Of whom.
        who: Vec<Key>,
        /// On which.
        base: Base,
        /// Of so many variants of each, the one with the lowest id is sent.
        grind: u32,
    },
    /// A new key that is made an admin, revokes everyone else in turn, and writes.
    Puppets {
        /// When the grant pretends to have been made.
        base: Base,
    },
    /// A small frame that unpacks to a large one, or claims not to.
    Bombs,
}

impl Attack {
    /// Whether it has an end that a script waits for.
    pub fn is_brief(&self) -> bool {
        matches!(self, Self::Equivocate { .. } | Self::BackdateRevoke { .. })
    }
}

/// An attack, and how much of it.
#[derive(Clone, Debug)]
pub struct Plan {
    /// What to do.
    pub attack: Attack,
    /// The most items for each target.
    pub count: u64,
    /// Decides all else.
    pub seed: u64,
}

/// What an attack has come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The streams opened.
    pub streams: u64,
    /// The items made.
    pub items: u64,
    /// The items that a target has provably read, whether it then took them or not.
    pub delivered_items: u64,
    /// The bytes of the frames that carried those, or that advertised what is withheld.
    pub delivered_bytes: u64,
    /// The streams that ended while the attacker had more to say or to hear.
    pub hang_ups: u64,
    /// The bytes of frames sent.
    pub sent_bytes: u64,
    /// The bytes of frames read.
    pub received_bytes: u64,
    /// The operations in the packs among those.
    pub received_operations: u64,
    /// How many packs the targets declined.
    pub declined: u64,
}

impl std::iter::Sum for Tally {
    fn sum<Tallies: Iterator<Item = Self>>(tallies: Tallies) -> Self {
        tallies.fold(Self::default(), |sum, one| Self {
            streams: sum.streams + one.streams,
            items: sum.items + one.items,
            delivered_items: sum.delivered_items + one.delivered_items,
            delivered_bytes: sum.delivered_bytes + one.delivered_bytes,
            hang_ups: sum.hang_ups + one.hang_ups,
            sent_bytes: sum.sent_bytes + one.sent_bytes,
            received_bytes: sum.received_bytes + one.received_bytes,
            received_operations: sum.received_operations + one.received_operations,
            declined: sum.declined + one.declined,
        })
    }
}

/// One hostile key, with a conversation for each target.
pub struct Attacker {
    armoury: Armoury,
    talks: BTreeMap<Key, Talk>,
    tally: Tally,
}

impl Attacker {
    /// The attacker holds the version `holds` of `dossier`, and uses no more of it. That version and
    /// any pin must be provable. If it is empty, the attacker knows only the dossier's id.
    pub fn new(signer: Signer, dossier: Dossier, holds: Cut, plan: Plan) -> Result<Self> {
        let armoury = Armoury::new(signer, dossier, holds, plan)?;
        Ok(Self { armoury, talks: BTreeMap::new(), tally: Tally::default() })
    }

    /// Its key.
    pub fn key(&self) -> Key {
        self.armoury.signer.key()
    }

    /// What it has done so far.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Begins a stream to a target.
    pub fn attach(&mut self, target: Key) {
        self.tally.streams += 1;
        self.talks.entry(target).or_insert_with(|| Talk::new(target)).open(&self.armoury);
    }

    /// Notes that a stream has ended.
    pub fn detach(&mut self, target: Key) {
        self.talks.entry(target).and_modify(|talk| talk.close(&self.armoury, &mut self.tally));
    }

    /// Whether a target has dealt with every item, or has hung up on it.
    pub fn is_done_with(&self, target: Key) -> bool {
        self.talks.get(&target).is_some_and(Talk::is_done)
    }

    /// The next frame for a target.
    pub fn poll_frame(&mut self, target: Key, now: Millis) -> Result<Option<Vec<u8>>> {
        let Some(talk) = self.talks.get_mut(&target) else { return Ok(None) };
        let frame = talk.next_frame(&mut self.armoury, &mut self.tally, now)?;
        self.tally.sent_bytes += frame.as_ref().map_or(0, Vec::len) as u64;
        Ok(frame)
    }

    /// Takes a frame from a target.
    pub fn handle_frame(&mut self, target: Key, frame: &[u8], now: Millis) {
        self.tally.received_bytes += frame.len() as u64;
        let talk = self.talks.get_mut(&target);
        let overheard = talk.map(|talk| talk.hear(&self.armoury, &mut self.tally, frame, now));
        if let (Some(names), Attack::Withhold { .. }) = (overheard, &self.armoury.plan.attack) {
            let others = self.talks.iter_mut().filter(|(other, _)| **other != target);
            others.for_each(|(_, talk)| talk.advertise(&names));
        }
    }

    /// If it is reading slowly: when it will take a target's next frame.
    pub fn deaf_until(&self, target: Key, now: Millis) -> Option<Millis> {
        Some(self.talks.get(&target)?.deaf_until).filter(|&until| until > now)
    }

    /// When it will next have something to send without having heard anything.
    pub fn poll_timeout(&self, now: Millis) -> Option<Millis> {
        self.talks.values().map(|talk| talk.next_item_at).filter(|&due| due > now).min()
    }
}
