//! An attacker's side of its streams to one target.

use std::collections::VecDeque;

use anyhow::Result;
use rand::Rng;
use tideline_core::{
    Key, Log, Op, OpId, Pack,
    graph::{Cut, Name},
};
use tideline_sync::{Message, Millis, Query, Tips, limits};

use super::{Attack, Tally, armoury::Armoury, receipts::Receipts};

/// How many items go in a pack, in turn: sizes on both sides of every threshold.
const BATCHES: [u64; 6] = [1, 30, 64, 8, 1024, 256];
/// A batch holds fewer items rather than more characters than this.
const BATCH_CHARS: u64 = 300_000;
/// How many streams a brief attack opens before it gives up.
const BRIEF_TRIES: usize = 5;
/// How often a demand is repeated, and how fast the answer is read.
const DEMAND_EVERY: Millis = 250;
const SLOW_BYTES_PER_MS: u64 = 32;
/// The numbers of the queries that open and end a conversation. Those between ask for receipts.
const FIRST_QUERY: u32 = 1;
const LAST_QUERY: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Closed,
    /// Waiting to hear how much of the base the target holds.
    Asking,
    Sending,
    /// Waiting for the answer to a last query, which shows that all before it was dealt with.
    Draining,
    Done,
}

pub(super) struct Talk {
    target: Key,
    stage: Stage,
    streams: usize,
    epoch: u32,
    outbox: VecDeque<Vec<u8>>,
    /// The tips of the base, as they were asked about.
    asked: Vec<Op>,
    /// What the target holds, or has been sent, of the attacker's graph.
    held: Cut,
    /// What the target has said that it holds, whether or not the attacker does.
    overheard: Vec<Name>,
    items: u64,
    batches: usize,
    receipts: Receipts,
    /// Whether the target has answered a query on this stream, and so is reading it.
    is_heard: bool,
    pub next_item_at: Millis,
    pub deaf_until: Millis,
}

impl Talk {
    pub fn new(target: Key) -> Self {
        Self {
            target,
            stage: Stage::Closed,
            streams: 0,
            epoch: 0,
            outbox: VecDeque::new(),
            asked: Vec::new(),
            held: Cut::default(),
            overheard: Vec::new(),
            items: 0,
            batches: 0,
            receipts: Receipts::default(),
            is_heard: false,
            next_item_at: 0,
            deaf_until: 0,
        }
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    pub fn open(&mut self, armoury: &Armoury) {
        let (graph, attack) = (armoury.dossier.graph(), &armoury.plan.attack);
        if attack.is_brief() {
            self.items = 0;
            self.batches = 0;
        }
        self.epoch = 0;
        self.held = Cut::default();
        self.deaf_until = 0;
        self.outbox.clear();
        self.receipts = Receipts::default();
        self.is_heard = false;
        self.say(Message::Hello(armoury.hellos[self.streams % armoury.hellos.len()].clone()));
        self.streams += 1;
        self.asked = armoury.base.tips(graph);
        self.asked.truncate(limits::NAMES);
        let names = Some(Query {
            number: FIRST_QUERY,
            names: self.asked.iter().map(|&op| graph.name(op)).collect(),
        });
        self.say(Message::Tips(Tips {
            epoch: 0,
            careful: false,
            pull: false,
            names,
            ..Tips::default()
        }));
        // A stranger is never answered, so it does not wait to be.
        let is_stranger = armoury.hellos.len() > 1;
        self.stage = if is_stranger { Stage::Sending } else { Stage::Asking };
    }

    pub fn close(&mut self, armoury: &Armoury, tally: &mut Tally) {
        tally.hang_ups += u64::from(!self.is_done());
        // Hanging up is how a target answers a forgery, a bomb or anything else that is malformed.
        if self.is_heard {
            self.receipts.confirm_oldest(tally);
        }
        let is_spent = if armoury.plan.attack.is_brief() {
            self.streams >= BRIEF_TRIES
        } else {
            self.items >= armoury.plan.count
        };
        self.stage = if is_spent || self.is_done() { Stage::Done } else { Stage::Closed };
    }

    pub fn advertise(&mut self, names: &[Name]) {
        if self.stage == Stage::Sending && !names.is_empty() && self.outbox.len() < 64 {
            self.say(Message::Got(names.into()));
        }
    }

    /// Returns the names that the frame gave away.
    pub fn hear(
        &mut self,
        armoury: &Armoury,
        tally: &mut Tally,
        frame: &[u8],
        now: Millis,
    ) -> Vec<Name> {
        let graph = armoury.dossier.graph();
        if matches!(armoury.plan.attack, Attack::Demand) {
            self.deaf_until = now + frame.len() as u64 / SLOW_BYTES_PER_MS;
        }
        let mut names = Vec::new();
        let message = Message::decode(frame);
        if let Ok(Message::Holds(query, _)) = message {
            self.is_heard = true;
            self.receipts.confirm_up_to(query, tally);
        }
        match message {
            Ok(Message::Tips(tips)) => {
                self.epoch = self.epoch.max(tips.epoch);
                names.extend(tips.names.into_iter().flat_map(|query| self.deny(query)));
                names
                    .iter()
                    .filter_map(|name| graph.locate_loosely(name))
                    .for_each(|op| self.held.insert(graph, op));
                self.overheard.clone_from(&names);
                self.stage = if self.stage == Stage::Asking { Stage::Sending } else { self.stage };
            }
            Ok(Message::Holds(FIRST_QUERY, bits)) => {
                let is_held = |(index, _): &(usize, &Op)| {
                    bits.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
                };
                self.asked
                    .iter()
                    .enumerate()
                    .filter(is_held)
                    .for_each(|(_, &op)| self.held.insert(graph, op));
            }
            Ok(Message::Holds(LAST_QUERY, _)) => self.stage = Stage::Done,
            Ok(Message::Probe(query)) => names = self.deny(query),
            Ok(Message::Got(got)) => names = got,
            Ok(Message::Declined { .. }) => tally.declined += 1,
            Ok(Message::Pack { bytes, .. }) => {
                // A demand's receipt may be minutes behind the history that it is reading slowly.
                if matches!(armoury.plan.attack, Attack::Demand) && tally.delivered_bytes == 0 {
                    self.receipts.confirm_oldest(tally);
                }
                tally.received_operations += operations_in(&bytes);
            }
            Ok(Message::NoticesWithBare(_, bare)) => {
                tally.received_operations +=
                    bare.iter().map(|it| operations_in(&it.pack)).sum::<u64>();
            }
            _ => {}
        }
        names
    }

    /// Claims to hold none of what was asked about.
    fn deny(&mut self, query: Query) -> Vec<Name> {
        self.say(Message::Holds(query.number, Vec::new()));
        query.names
    }

    pub fn next_frame(
        &mut self,
        armoury: &mut Armoury,
        tally: &mut Tally,
        now: Millis,
    ) -> Result<Option<Vec<u8>>> {
        while self.outbox.is_empty() && self.stage == Stage::Sending && now >= self.next_item_at {
            let count = if matches!(armoury.plan.attack, Attack::BackdateRevoke { .. }) {
                1
            } else {
                armoury.plan.count
            };
            if self.items >= count {
                self.say(Message::Probe(Query { number: LAST_QUERY, names: Vec::new() }));
                self.stage = Stage::Draining;
            } else if !self.lay_base(armoury) {
                let items = self.attack(armoury, now)?;
                self.items += items;
                self.batches += 1;
                tally.items += items;
                self.ask_for_receipt(items);
            }
        }
        Ok(self.outbox.pop_front())
    }

    /// Follows the batch that fills the outbox with a query.
    fn ask_for_receipt(&mut self, items: u64) {
        let number = FIRST_QUERY + self.batches as u32;
        self.receipts.expect(number, items, self.outbox.iter().map(|it| it.len() as u64).sum());
        self.say(Message::Probe(Query { number, names: Vec::new() }));
    }

    /// Sends the next part of the base, if items are meant to be accepted and the target lacks any.
    fn lay_base(&mut self, armoury: &Armoury) -> bool {
        use Attack::{BackdateRevoke, Equivocate, Fork, Puppets};
        let is_needed = matches!(
            armoury.plan.attack,
            Fork { .. } | Equivocate { .. } | BackdateRevoke { .. } | Puppets { .. }
        );
        let is_heard = armoury.hellos.len() == 1;
        let pack = (is_needed && is_heard)
            .then(|| armoury.dossier.graph().next_pack(&mut self.held, &armoury.base).ok()?)
            .flatten();
        pack.map(|bytes| self.say(Message::Pack { epoch: self.epoch, spare: None, bytes }))
            .is_some()
    }

    /// Queues some items, and says how many.
    fn attack(&mut self, armoury: &mut Armoury, now: Millis) -> Result<u64> {
        let (depth, chars) = match armoury.plan.attack {
            Attack::Orphans { chain, parents } => (chain.saturating_add(parents), 1),
            Attack::Fork { depth, chars, .. } | Attack::Equivocate { depth, chars } => {
                (depth, chars)
            }
            Attack::Forge { .. } => (1, BATCH_CHARS as u32 / 64),
            Attack::Puppets { .. } => (1, 1),
            Attack::Withhold { drip, .. } => {
                self.drip(armoury);
                self.next_item_at = now + drip.max(1);
                return Ok(u64::from(self.batches > 0));
            }
            Attack::Demand => {
                self.new_epoch(true);
                self.say(Message::Pull(self.overheard.clone()));
                self.next_item_at = now + DEMAND_EVERY;
                return Ok(1);
            }
            Attack::BackdateRevoke { .. } => {
                self.say(Message::Notices(armoury.notices.clone()));
                return Ok(1);
            }
            Attack::Bombs => {
                let kind = (self.streams + self.batches) % armoury.bombs.len();
                self.outbox.push_back(armoury.bombs[kind].clone());
                return Ok(1);
            }
        };
        let fitting = (BATCH_CHARS / (u64::from(depth) * u64::from(chars)).max(1)).max(1);
        let items =
            BATCHES[self.batches % BATCHES.len()].min(fitting).min(armoury.plan.count - self.items);
        let spare = [None, None, Some(armoury.signer.key()), Some(self.target)][self.batches % 4];
        if self.batches % 5 == 4 {
            self.new_epoch(false);
        }
        for bytes in armoury.packs(self.items..self.items + items, self.target)? {
            self.say(Message::Pack { epoch: self.epoch, spare, bytes });
        }
        Ok(items)
    }

    /// Advertises the base and the next edit of every author, and after the first time releases one
    /// operation that needs nothing else.
    fn drip(&mut self, armoury: &Armoury) {
        let graph = armoury.dossier.graph();
        let mut dice = armoury.dice(&self.items.to_le_bytes());
        let tips = self.asked.iter().map(|&op| graph.name(op));
        let made_up = self.overheard.iter().filter(|name| name.log == Log::Edits).map(|name| {
            let mut author = Key([0; 32]);
            author.0[..4].copy_from_slice(&name.author);
            Name::new(author, name.log, name.seq.saturating_add(1), OpId(dice.random()))
        });
        self.say(Message::Got(tips.chain(made_up).take(limits::NAMES).collect()));

        let lacking = graph.pieces_between(&self.held, &armoury.base).map(|piece| piece.first());
        let is_ready = |&op: &Op| {
            graph.proof(op).is_some()
                && graph.piece(op).links().iter().all(|&link| self.held.contains(graph, link))
        };
        let ready = { lacking }.find(is_ready);
        if let Some(op) = ready.filter(|_| self.batches > 0) {
            let mut want = self.held.clone();
            want.insert(graph, op);
            if let Ok(Some(bytes)) = graph.next_pack(&mut self.held, &want) {
                self.say(Message::Pack { epoch: self.epoch, spare: None, bytes });
            }
        }
    }

    /// Begins again, claiming to hold nothing.
    fn new_epoch(&mut self, pull: bool) {
        self.epoch = self.epoch.saturating_add(1);
        let names = Some(Query { number: 0, names: Vec::new() });
        self.say(Message::Tips(Tips {
            epoch: self.epoch,
            careful: true,
            pull,
            names,
            ..Tips::default()
        }));
    }

    fn say(&mut self, message: Message) {
        self.outbox.push_back(message.encode());
    }
}

fn operations_in(pack: &[u8]) -> u64 {
    Pack::decode(pack).map_or(0, |pack| pack.operations() as u64)
}
