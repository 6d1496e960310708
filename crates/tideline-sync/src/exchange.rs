//! A replica's side of its streams. Inputs are `handle_*`, outputs are `poll_*`, time is an argument.

use tideline_core::{Key, Op, Refusal, VerifiedPack};

use crate::{
    Access, Decline, Disk, Event, Hello, Incoming, Message, Millis, Notice, Opening, Progress,
    Replica,
    access::introducer,
    fair_share::is_mostly_new,
    incoming::Content,
    limits,
    replica::{NotTaken, Origin},
    session::{Outgoing, Session},
};

/// Why a stream must be closed, with nothing more said on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// No chain of grants names the peer.
    #[error("the peer is a stranger to this dossier")]
    Stranger,
    /// It said something out of turn, or goes on asking without reading the answers.
    #[error("the peer does not follow the protocol")]
    OutOfTurn,
    /// It sent what no honest peer would have accepted.
    #[error("the peer sent bad operations: {0}")]
    Refused(#[from] Refusal),
}

/// What became of a frame.
#[derive(Debug)]
pub enum Handled {
    /// It was a pack of mostly new operations, so its sender is not charged for the time it took.
    News,
    /// It was anything else. The host should [charge](Replica::charge_time) its sender.
    NoNews,
    /// It was interrupted and nothing has changed. It must come again before the peer's next frame.
    PutAside(Incoming),
}

/// A pack, and what came with it.
struct Arrival {
    peer: Key,
    epoch: u32,
    spare: Option<Key>,
    pack: VerifiedPack,
}

impl<D: Disk> Replica<D> {
    /// Begins a session, in place of any other with this peer.
    pub fn attach(&mut self, peer: Key, opening: Opening, round_trip: Millis, now: Millis) {
        let needs_source = !self.is_complete || self.stranded() > 0;
        let is_source = needs_source && matches!(opening, Opening::Requested | Opening::Chosen);
        let mut session = Session::new(peer, self.access(peer), opening, round_trip, now);
        session.is_source = is_source;
        self.shared = self.shared();
        self.sessions.remove(&peer);
        let graph = self.dossier.graph();
        match opening {
            Opening::Accepted => {}
            Opening::Woken => session.restart(graph, false, now),
            Opening::Requested | Opening::Chosen => {
                let is_needless =
                    |other: &Session| other.opening == Opening::Chosen && other.is_catching_up();
                let pull =
                    opening == Opening::Requested || !self.sessions.values().any(is_needless);
                session.say(self.hello_to(session.access));
                session.open_epoch(graph, pull, now);
                if pull {
                    session.send_early(graph, &self.essentials, self.shared);
                }
            }
        }
        self.sessions.insert(peer, session);
    }

    /// Ends a session. What it had waiting for ancestors stays with the peer.
    pub fn detach(&mut self, peer: Key, now: Millis) {
        self.shared = self.shared();
        self.sessions.remove(&peer);
        self.pull_news(now);
    }

    /// Every operation before this one has been seen held by another member. It is only a hint, of
    /// what to send first, which a host may keep for [`Replica::recall_shared`].
    pub fn shared(&self) -> Op {
        let members = self.sessions.values().filter(|session| session.access == Access::Member);
        members
            .map(|session| session.first_lacking(self.dossier.graph()))
            .fold(self.shared, Op::max)
    }

    /// Takes up a hint from before the dossier was last closed.
    pub fn recall_shared(&mut self, shared: Op) {
        self.shared = shared.min(self.dossier.graph().end());
    }

    /// Compares tips with a peer afresh, so that [`Progress::is_caught_up`] speaks of the present.
    pub fn resync(&mut self, peer: Key, now: Millis) {
        if let Some(session) = self
            .sessions
            .get_mut(&peer)
            .filter(|session| session.has_hello || session.opening != Opening::Accepted)
        {
            session.restart(self.dossier.graph(), false, now);
        }
    }

    /// Takes the next frame from a peer.
    pub fn handle_frame(
        &mut self,
        peer: Key,
        frame: Incoming,
        now: Millis,
    ) -> Result<(), Violation> {
        self.handle_frame_unless(peer, frame, &|| false, now).map(drop)
    }

    /// As [`Replica::handle_frame`], but puts a pack aside if `is_interrupted` while it is being read.
    pub fn handle_frame_unless(
        &mut self,
        peer: Key,
        frame: Incoming,
        is_interrupted: &dyn Fn() -> bool,
        now: Millis,
    ) -> Result<Handled, Violation> {
        let session = self
            .sessions
            .get(&peer)
            .filter(|session| !session.is_clogged())
            .ok_or(Violation::OutOfTurn)?;
        let handled = match (frame.content, session.has_hello) {
            (Content::Other(Message::Hello(hello)), false) => {
                self.handle_hello(peer, &hello, now).map(|()| Handled::NoNews)
            }
            (Content::Other(Message::Hello(_)), true) | (_, false) => Err(Violation::OutOfTurn),
            (Content::Pack { epoch, spare, pack }, true) => {
                let origin = Origin::Peer { sender: peer, needed: spare.is_none() };
                match self.take(&pack, origin, is_interrupted, now) {
                    Err(NotTaken::Refused(Refusal::Interrupted)) => {
                        let content = Content::Pack { epoch, spare, pack };
                        return Ok(Handled::PutAside(Incoming { content }));
                    }
                    outcome => {
                        let arrival = Arrival { peer, epoch, spare, pack };
                        self.follow_up(arrival, outcome, now)
                    }
                }
            }
            (Content::Other(message), true) => {
                self.handle_message(peer, message, now);
                Ok(Handled::NoNews)
            }
        };
        if handled.as_ref().is_err_and(|violation| *violation != Violation::Stranger) {
            self.handle_bad_frame(peer, now);
        }
        self.pull_news(now);
        handled
    }

    /// The next message for a peer. Call this only when its stream can take one.
    pub fn poll_message(&mut self, peer: Key, now: Millis) -> Option<Message> {
        let may_serve = self.account(peer).served.empty_until(limits::SERVED, now).is_none();
        let dossier = &self.dossier;
        let essentials = &self.essentials;
        let digest = self.digest;
        let is_complete = self.is_complete;
        let partners = self.sessions.len();
        let outgoing =
            Outgoing { dossier, essentials, digest, is_complete, may_serve, partners, now };
        let session = self.sessions.get_mut(&peer)?;
        let (message, operations) = session.next_message(&outgoing)?;
        let whole = u64::from(dossier.graph().end().0).max(limits::SERVED_LEAST_OPERATIONS);
        self.account(peer).served.spend(limits::SERVED, operations as u64 * 1_000_000 / whole, now);
        Some(message)
    }

    /// When to call [`Replica::handle_timeout`], and then poll every session.
    pub fn poll_timeout(&self, now: Millis) -> Option<Millis> {
        let ticks = self.sessions.values().filter_map(|session| session.next_tick(self.digest));
        let refills = self
            .accounts
            .values()
            .filter_map(|account| account.served.empty_until(limits::SERVED, now));
        ticks.chain(refills).min()
    }

    /// Does whatever has fallen due.
    pub fn handle_timeout(&mut self, now: Millis) {
        self.sessions
            .values_mut()
            .for_each(|session| session.tick(self.dossier.graph(), self.digest, now));
        self.pull_news(now);
    }

    /// Tells the connected members where the user's cursor is.
    pub fn share_presence(&mut self, bytes: &[u8]) {
        let members = self.sessions.values_mut().filter(|session| session.access == Access::Member);
        for session in
            members.filter(|session| session.is_idle() && bytes.len() <= limits::PRESENCE_BYTES)
        {
            session.say(Message::Presence(bytes.into()));
        }
    }

    /// How the session with a peer is going.
    pub fn progress(&self, peer: Key) -> Option<Progress> {
        Some(self.sessions.get(&peer)?.progress(self.dossier.graph(), self.digest))
    }

    /// The peers that have sessions.
    pub fn peers(&self) -> impl Iterator<Item = Key> {
        self.sessions.keys().copied()
    }

    fn hello_to(&self, access: Access) -> Message {
        let hello = self.hello();
        Message::Hello(Hello { digest: hello.digest.filter(|_| access == Access::Member), ..hello })
    }

    fn handle_hello(&mut self, peer: Key, hello: &Hello, now: Millis) -> Result<(), Violation> {
        let id = self.dossier.id();
        let session = self.sessions.get(&peer).ok_or(Violation::OutOfTurn)?;
        let knows_nobody = self.dossier.graph().ledger().is_empty();
        let is_heard =
            (if knows_nobody { session.is_source } else { session.access == Access::Member })
                || self.lineage.names(peer)
                || Notice::chain_names(id, &hello.credentials, peer);
        if hello.dossier != id || !is_heard {
            return Err(Violation::Stranger);
        }
        let introducer = introducer(self.dossier.roster(), &hello.credentials, peer);
        if session.opening == Opening::Accepted && self.is_one_guest_too_many(peer, introducer) {
            return Err(Violation::Stranger);
        }
        let reply = (session.opening == Opening::Accepted).then(|| self.hello_to(session.access));
        let Some(session) = self.sessions.get_mut(&peer) else { return Ok(()) };
        session.has_hello = true;
        session.introducer = introducer;
        // A dormant peer that answers has compared the digests. One that asks leaves that to us.
        let agrees = match &reply {
            Some(Message::Hello(ours)) => ours.digest.is_some() && ours.digest == hello.digest,
            _ => session.access == Access::Member,
        };
        session.say_all(reply);
        match (hello.dormant, agrees) {
            (true, true) => session.agree(hello, self.dossier.graph(), self.digest),
            (true, false) => session.restart(self.dossier.graph(), false, now),
            (false, _) => {}
        }
        Ok(())
    }

    /// Whoever was ever an admin can make any number of keys that are heard.
    fn is_one_guest_too_many(&self, peer: Key, introducer: Option<Key>) -> bool {
        let is_guest = |who| self.dossier.roster().standing(who).is_none();
        let sponsor = self.sponsor(peer).or(introducer);
        let heard = self.sessions.values().filter(|other| other.has_hello && is_guest(other.peer));
        is_guest(peer)
            && heard.filter(|other| self.sponsor(other.peer) == sponsor).count() >= limits::GUESTS
    }

    fn handle_message(&mut self, peer: Key, message: Message, now: Millis) {
        let graph = self.dossier.graph();
        let pull = self.bulk_source().is_none_or(|source| source == peer);
        let Some(session) = self.sessions.get_mut(&peer) else { return };
        match message {
            Message::Tips(tips) => session.on_tips(graph, tips, pull, now),
            Message::Declined { spare, why } => session.on_declined(graph, spare, why, now),
            Message::Notices(notices) => {
                self.outlook.hold(self.sponsor(peer), notices);
                self.review_access(now);
            }
            Message::Flushed { epoch, in_full } => {
                let is_member = session.access == Access::Member;
                if session.on_flushed(epoch) && in_full && is_member && session.has_brought_all() {
                    self.complete();
                }
            }
            Message::Probe(query) => session.on_probe(graph, query),
            Message::Holds(number, bits) => session.on_holds(graph, number, &bits),
            Message::Got(names) => session.on_got(graph, &names),
            Message::Pull(names) => session.on_pull(graph, &names),
            Message::Stored(epoch) => session.on_stored(epoch),
            Message::Digest(digest) => session.on_digest(digest, now),
            Message::Presence(bytes) if session.access == Access::Member => {
                self.events.push_back(Event::Presence(peer, bytes))
            }
            Message::Presence(_) | Message::Hello(_) | Message::Pack { .. } => {}
        }
    }

    /// Tells a session what became of its pack.
    fn follow_up(
        &mut self,
        Arrival { peer, epoch, spare, pack }: Arrival,
        outcome: Result<u32, NotTaken<D::Error>>,
        now: Millis,
    ) -> Result<Handled, Violation> {
        let penned: usize = self.sessions.values().map(|session| session.pen.size_bytes()).sum();
        let graph = self.dossier.graph();
        let Some(session) = self.sessions.get_mut(&peer) else { return Ok(Handled::NoNews) };
        match outcome {
            Ok(new) => {
                let duplicates = pack.operations() as u64 - u64::from(new);
                session.on_taken(graph, &pack, new.into(), duplicates, now);
                let is_news = is_mostly_new(graph, &pack, new);
                if new > 0 {
                    let mut pen = session.pen.take();
                    self.release(&mut pen, Origin::Peer { sender: peer, needed: false }, now);
                    self.sessions.entry(peer).and_modify(|session| session.pen = pen);
                    self.release_held(now);
                }
                return Ok(if is_news { Handled::News } else { Handled::NoNews });
            }
            Err(NotTaken::Refused(Refusal::MissingAncestor)) => {
                if penned + pack.size_bytes() <= limits::PENS_BYTES {
                    session.pen.hold(pack);
                }
                session.on_orphan(graph, epoch, now);
            }
            Err(NotTaken::Refused(refusal)) => return Err(refusal.into()),
            Err(NotTaken::Declined(why)) => session.decline(spare, why),
            Err(NotTaken::Disk(_)) => session.decline(spare, Decline::Disk),
        }
        Ok(Handled::NoNews)
    }
}
