//! One edit's journey. The ways differ only in who is sent it unasked, and how soon the rest ask.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, VecDeque},
};

use crate::Network;

/// The time to check an edit and make it durable, before it may be passed on.
const SAVE_MS: u32 = 3;
/// How long a peer has to answer a pull, besides two round trips, as in the real protocol.
const PULL_PATIENCE_MS: u32 = 150;
/// How long a tree's peer, told of an edit, waits for the tree to bring it. Any less than the tree's
/// slowest path, and the tree is forever being rebuilt.
const TREE_PATIENCE_MS: u32 = 250;

/// How an edit is spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Everyone sends it to every partner. Tideline does this for permission operations.
    Flood,
    /// Plumtree: it is sent along the links that have not brought duplicates, and announced on the
    /// others. Pulling puts a link back in the tree.
    Tree,
    /// Only its author sends it. Everyone else announces it, and is pulled from if they were the
    /// first to. Tideline does this for edits.
    Pull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Message {
    Edit,
    Announce,
    Pull,
    Prune,
    /// A peer's own timer: time to ask the next that announced it.
    Impatience,
}

/// What came of one edit, among the honest peers.
#[derive(Default)]
pub struct Outcome {
    pub reached_all_ms: Option<u32>,
    pub copies: usize,
    pub messages: usize,
}

#[derive(Clone, Default)]
struct Peer {
    has_it_at: Option<u32>,
    announcers: VecDeque<usize>,
    is_waiting: bool,
}

pub struct Spreader<'a> {
    way: Way,
    network: &'a Network,
    /// The links that are not in the tree, from sender to receiver.
    pruned: BTreeSet<(usize, usize)>,
    peers: Vec<Peer>,
    /// When, what, from whom and to whom.
    in_flight: BinaryHeap<Reverse<(u32, Message, usize, usize)>>,
}

impl<'a> Spreader<'a> {
    pub fn new(way: Way, network: &'a Network) -> Self {
        let (pruned, peers, in_flight) = Default::default();
        Self { way, network, pruned, peers, in_flight }
    }

    /// A withholder announces an edit like anyone else, which is worse than silence.
    pub fn spread(&mut self, author: usize, is_withheld: bool) -> Outcome {
        self.peers = vec![Peer::default(); self.network.partners.len()];
        self.take(0, author, author);
        let mut outcome = Outcome::default();
        while let Some(Reverse((now, message, from, to))) = self.in_flight.pop() {
            if message == Message::Edit && is_withheld && !self.network.is_honest(from) {
                continue;
            }
            if self.network.is_honest(to) {
                outcome.copies += usize::from(message == Message::Edit);
                outcome.messages += usize::from(message != Message::Impatience);
            }
            self.handle(now, message, from, to);
        }
        let mut times = self.network.honest().into_iter().map(|peer| self.peers[peer].has_it_at);
        outcome.reached_all_ms = times.try_fold(0, |latest, time| Some(time?.max(latest)));
        outcome
    }

    fn handle(&mut self, now: u32, message: Message, from: usize, me: usize) {
        let peer = &mut self.peers[me];
        match (message, peer.has_it_at.is_some()) {
            (Message::Edit, false) => self.take(now, from, me),
            (Message::Edit, true) if self.way == Way::Tree => {
                self.pruned.insert((me, from));
                self.send(now, Message::Prune, me, from);
            }
            (Message::Prune, _) => _ = self.pruned.insert((me, from)),
            (Message::Pull, _) => {
                self.pruned.remove(&(me, from));
                self.send(now, Message::Edit, me, from);
            }
            (Message::Announce, false) => {
                peer.announcers.push_back(from);
                if !peer.is_waiting {
                    self.wait(now + if self.way == Way::Tree { TREE_PATIENCE_MS } else { 0 }, me);
                }
            }
            (Message::Impatience, false) => {
                peer.is_waiting = false;
                if let Some(source) = peer.announcers.pop_front() {
                    self.pruned.remove(&(me, source));
                    self.send(now, Message::Pull, me, source);
                    self.wait(now + PULL_PATIENCE_MS + 4 * self.network.delay_ms(me, source), me);
                }
            }
            (Message::Edit | Message::Announce | Message::Impatience, true) => {}
        }
    }

    fn take(&mut self, now: u32, from: usize, me: usize) {
        let saved = now + SAVE_MS;
        self.peers[me].has_it_at = Some(saved);
        for &partner in self.network.partners[me].iter().filter(|&&partner| partner != from) {
            let is_pushed = match self.way {
                Way::Flood => true,
                Way::Tree => !self.pruned.contains(&(me, partner)),
                Way::Pull => from == me,
            };
            self.send(
                saved,
                if is_pushed { Message::Edit } else { Message::Announce },
                me,
                partner,
            );
        }
    }

    fn wait(&mut self, until: u32, me: usize) {
        self.peers[me].is_waiting = true;
        self.in_flight.push(Reverse((until, Message::Impatience, me, me)));
    }

    fn send(&mut self, now: u32, message: Message, from: usize, to: usize) {
        self.in_flight.push(Reverse((now + self.network.delay_ms(from, to), message, from, to)));
    }
}
