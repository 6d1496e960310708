//! One peer's stream about one dossier. Its state is here, with how it begins and begins again.
//! `hear` takes messages in, `send` gives them out, and `knowledge` is what the peer is known to hold.

mod early;
mod hear;
mod knowledge;
mod pace;
mod progress;
mod pull;
mod send;
mod timers;

use std::collections::{BTreeSet, VecDeque};

use knowledge::Knowledge;
use pace::Pace;
pub use progress::Progress;
pub(crate) use send::Outgoing;
use tideline_core::{
    Digest, Key, Op, Pack, Pen,
    graph::{Branch, Cut, Graph},
};

use crate::{Access, Decline, Hello, Message, Millis, Query, Tips, limits};

/// How a session begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// The peer opened the stream. Its hello comes next.
    Accepted,
    /// We did, because the user asked.
    Requested,
    /// We did, perhaps with several others, of which only one need bring us up to date.
    Chosen,
    /// Hellos were exchanged while the dossier was closed here.
    Woken,
}

/// What starts afresh whenever the two compare tips.
#[derive(Debug, Default)]
struct Epoch {
    number: u32,
    knowledge: Knowledge,
    has_their_tips: bool,
    guess: Option<early::Guess>,
    /// What they have asked for, or should get without asking.
    requested: Cut,
    /// What they know us to hold.
    announced: Cut,
    /// How many of the ledger's entries have been considered for notices.
    noticed: usize,
    /// For a former member, what they may read, until permissions change.
    readable: Option<Cut>,
    we_declined: Option<Decline>,
    we_pulled: bool,
    they_look_elsewhere: bool,
    we_flushed: bool,
    they_flushed: bool,
    they_stored: bool,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub peer: Key,
    pub access: Access,
    /// We dialled this peer for a first copy, or for what a damaged block held.
    pub is_source: bool,
    pub opening: Opening,
    pub has_hello: bool,
    /// Who answers for it, going by its credentials.
    pub introducer: Option<Key>,
    pub pen: Pen,
    round_trip: Millis,
    epoch: Epoch,
    outbox: VecDeque<Message>,
    queries: u32,
    is_welcome: Option<bool>,

    /// Authors whose excluded work they will not take.
    unwanted: BTreeSet<Key>,
    /// They declined something needed, so nothing is sent until then.
    paused_until: Option<Millis>,
    /// Others need not be asked for what we pulled from here, until then.
    pull_due: Option<Millis>,
    /// They let a pull fall due, so nobody waits for them again.
    is_slow: bool,
    pace: Pace,

    their_digest: Option<Digest>,
    our_digest: Option<Digest>,
    repair_backoff: Millis,
    last_active: Millis,

    received: u64,
    duplicates: u64,
    rounds: u32,
    declined_by_them: Option<Decline>,
}

/// Beginning, and beginning again.
impl Session {
    pub fn new(
        peer: Key,
        access: Access,
        opening: Opening,
        round_trip: Millis,
        now: Millis,
    ) -> Self {
        Self {
            peer,
            access,
            is_source: false,
            opening,
            has_hello: opening == Opening::Woken,
            introducer: None,
            pen: Pen::new(limits::PEN_PACKS, limits::PEN_BYTES),
            round_trip,
            epoch: Epoch::default(),
            outbox: VecDeque::new(),
            queries: 0,
            is_welcome: None,
            unwanted: BTreeSet::new(),
            paused_until: None,
            pull_due: None,
            is_slow: false,
            pace: Pace::new(peer, now),
            their_digest: None,
            our_digest: None,
            repair_backoff: limits::STILLNESS,
            last_active: now,
            received: 0,
            duplicates: 0,
            rounds: 0,
            declined_by_them: None,
        }
    }

    pub fn say(&mut self, message: Message) {
        self.outbox.push_back(message);
    }

    pub fn say_all(&mut self, messages: impl IntoIterator<Item = Message>) {
        self.outbox.extend(messages);
    }

    pub fn is_idle(&self) -> bool {
        self.outbox.is_empty() && self.is_caught_up()
    }

    /// Whether so much is unsent that the peer, which is not reading, should not be heard either.
    pub fn is_clogged(&self) -> bool {
        let names = |message: &Message| match message {
            Message::Pull(names) | Message::Tips(Tips { names: Some(Query { names, .. }), .. }) => {
                names.len()
            }
            _ => 0,
        };
        let names: usize = self.outbox.iter().map(names).sum();
        self.outbox.len() + names / limits::NAMES_A_MESSAGE > limits::UNREAD_MESSAGES
    }

    /// Sends our tips for the present epoch.
    pub fn open_epoch(&mut self, graph: &Graph, pull: bool, now: Millis) {
        self.epoch.announced = graph.whole();
        self.epoch.we_pulled = pull;
        self.pace.turn_ends = None;
        self.pull_due = pull.then_some(now + limits::CATCH_UP_PATIENCE + 2 * self.round_trip);
        self.last_active = now;
        self.rounds += 1;
        let names = (self.access == Access::Member)
            .then(|| self.ask(graph, graph.branches().map(|(_, branch)| branch.tip()).collect()));
        let Epoch { number: epoch, knowledge, .. } = &self.epoch;
        self.say(Message::Tips(Tips { epoch: *epoch, careful: knowledge.is_careful, pull, names }));
    }

    /// Forgets what the peer was believed to hold, and asks again.
    pub fn restart(&mut self, graph: &Graph, careful: bool, now: Millis) {
        self.enter(self.epoch.number.saturating_add(1), careful);
        self.open_epoch(graph, true, now);
    }

    fn enter(&mut self, number: u32, careful: bool) {
        self.epoch = Epoch { number, ..Epoch::default() };
        self.epoch.knowledge.is_careful = careful;
        self.our_digest = None;
    }

    fn ask(&mut self, graph: &Graph, ops: Vec<Op>) -> Query {
        self.queries = self.queries.wrapping_add(1);
        self.epoch.knowledge.ask(graph, self.queries, ops)
    }

    /// A dormant peer's digest is ours, so there is nothing to do until one of us has news.
    pub fn agree(&mut self, hello: &Hello, graph: &Graph, essentials: Digest) {
        let whole = if self.opening == Opening::Accepted {
            graph.whole()
        } else {
            self.epoch.announced.clone()
        };
        self.epoch = Epoch {
            knowledge: Knowledge::agree(whole.clone()),
            announced: whole,
            requested: std::mem::take(&mut self.epoch.requested),
            has_their_tips: true,
            we_pulled: true,
            we_flushed: true,
            they_flushed: true,
            they_stored: true,
            ..Epoch::default()
        };
        self.is_welcome = Some(hello.digest.is_some());
        self.pull_due = None;
        if self.epoch.announced.covers(&graph.whole()) {
            self.their_digest = Some(essentials);
            self.our_digest = Some(essentials);
        }
    }
}

/// Hearing from the replica.
impl Session {
    /// The graph has gained the seqs of `branch` from `from_seq` on.
    pub fn grew(&mut self, graph: &Graph, branch: &Branch, from_seq: u32, now: Millis) {
        self.epoch.knowledge.grew(graph, branch, from_seq);
        self.last_active = now;
        if self.epoch.they_flushed
            && !self.epoch.knowledge.unknown.values().any(|&is_asked| is_asked)
        {
            // All that was asked for has come. If that was in time, they are no longer slow.
            if self.pull_due.take().is_some() {
                self.is_slow = false;
            }
        }
    }

    pub fn on_taken(&mut self, graph: &Graph, pack: &Pack, new: u64, duplicates: u64, now: Millis) {
        for op in pack.signed().filter_map(|name| graph.locate(&name)) {
            self.epoch.knowledge.confirmed.insert(graph, op);
        }
        if new >= limits::BULK_OPERATIONS as u64 && self.is_catching_up() {
            self.pull_due = Some(now + limits::CATCH_UP_PATIENCE + 2 * self.round_trip);
        }
        self.received += new;
        self.duplicates += duplicates;
        if new > 0 {
            self.repair_backoff = limits::STILLNESS;
        }
    }

    pub fn decline(&mut self, spare: Option<Key>, why: Decline) {
        self.epoch.we_declined = Some(why);
        self.say(Message::Declined { spare, why });
    }

    /// Whether the newest `count` operations could be pushed without much of their past, which in a
    /// busy dossier is already on its way from elsewhere.
    pub fn lacks_little_but(&self, graph: &Graph, count: usize) -> bool {
        self.epoch.knowledge.unsent(graph) <= count + limits::PUSHED_PAST
    }

    /// Sends an operation without waiting to be asked.
    pub fn push(&mut self, graph: &Graph, op: Op) {
        let is_far_behind = || {
            graph.whole().count_beyond(graph, &self.epoch.knowledge.confirmed)
                >= limits::BULK_OPERATIONS
        };
        if !(self.epoch.they_look_elsewhere && is_far_behind()) {
            self.epoch.requested.insert(graph, op);
        }
    }

    pub fn permissions_changed(&mut self, graph: &Graph, access: Access, now: Millis) {
        self.epoch.readable = None;
        let is_promoted = std::mem::replace(&mut self.access, access) == Access::Former
            && access == Access::Member;
        if is_promoted && self.rounds > 0 {
            self.restart(graph, false, now);
        }
    }
}
