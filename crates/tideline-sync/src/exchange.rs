//! A replica's side of its streams. Inputs are `handle_*`, outputs are `poll_*`, time is an argument.

use std::collections::BTreeMap;

use tideline_core::{Key, Op, Permissions, Refusal, VerifiedPack};

use crate::{
    Access, CopyState, Decline, Disk, Event, Hello, Incoming, Message, Millis, Opening, Preview,
    Progress, Replica,
    access::{chain_leads_to, introducer},
    fair_share::is_mostly_new,
    incoming::Content,
    limits,
    replica::{Delivery, NotTaken, Origin},
    session::{Local, Request, Serving, Session, Timing, Underway},
};

/// Why a stream must be closed, with nothing more said on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// No chain of grants names the peer.
    #[error("the peer is a stranger to this dossier")]
    Stranger,
    /// It sent a message out of phase, or goes on asking without reading the answers.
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
    /// It was a pack that lacks an ancestor, from a peer who has sent a flood of those. The host should
    /// charge its sender, and keep them from filling the link.
    Junk,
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

/// Beginning and ending sessions.
impl<D: Disk> Replica<D> {
    /// Begins a session, in place of any other with this peer.
    pub fn attach(&mut self, peer: Key, opening: Opening, round_trip: Millis, now: Millis) {
        let round_trip = round_trip.min(limits::LONGEST_ROUND_TRIP);
        let mut session = Session::new(peer, self.access(peer), opening, round_trip, now);
        session.delivered = self.dossier.graph().whole();
        self.sessions.remove(&peer);
        self.tree.forget(peer);
        match opening {
            Opening::Accepted => {}
            Opening::Woken => session.restart(self.local(now), Request::Everything),
            Opening::Requested | Opening::Chosen => {
                session.is_source = self.copy_state() != CopyState::Complete;
                let request = match (opening, session.access()) {
                    (Opening::Requested, _) => Request::Everything,
                    (_, Access::Member) if self.sessions.values().any(Session::may_bring_all) => {
                        Request::Offers
                    }
                    _ => self.request_for(peer),
                };
                session.call(self.local(now), self.hello_to(session.access()), request);
            }
        }
        self.sessions.insert(peer, session);
    }

    /// Ends a session. What it had waiting for ancestors stays with the peer.
    pub fn detach(&mut self, peer: Key, now: Millis) {
        self.sessions.remove(&peer);
        self.pull_news(now);
    }

    /// Compares tips with a peer afresh, so that [`Progress::outcome`] speaks of the present.
    pub fn resync(&mut self, peer: Key, now: Millis) {
        self.with_session(peer, now, |session, local| session.restart(local, Request::Everything));
    }

    /// What to tell a peer who is calling, before any session. Only a member is told, and only if
    /// our tips would then ask them for everything.
    pub fn preview_for(&self, peer: Key) -> Option<Preview> {
        let is_wanted = self.access(peer) == Access::Member
            && self.copy_state() == CopyState::Complete
            && self.request_for(peer) == Request::Everything;
        is_wanted.then(|| Preview::of(self.dossier.permissions(), &self.essentials.cut))?
    }

    /// Takes the preview of a peer whom we have called. It is of no use once their hello has come.
    pub fn handle_preview(&mut self, peer: Key, preview: &Preview, now: Millis) {
        self.with_session(peer, now, |session, local| session.on_preview(local, preview));
    }

    /// How the session with a peer is going.
    pub fn progress(&self, peer: Key) -> Option<Progress> {
        Some(self.sessions.get(&peer)?.progress(self.local(0)))
    }

    /// Whether a connected member has sent all that they had to, and holds the same essentials. Unlike
    /// [`Progress::is_in_sync`], this needs no receipt of theirs, which may never be read: their sync is
    /// over once they have queued it, and either side may then stop.
    pub fn has_shown_the_same(&self, peer: Key) -> bool {
        self.sessions.get(&peer).is_some_and(|it| it.has_shown_the_same(self.local(0)))
    }

    /// What a peer has named, and the catch-up with them has yet to bring.
    pub fn unreceived(&self, peer: Key) -> Vec<tideline_core::graph::Name> {
        self.sessions.get(&peer).map(Session::unreceived).unwrap_or_default()
    }

    /// The peers that have sessions.
    pub fn peers(&self) -> impl Iterator<Item = Key> {
        self.sessions.keys().copied()
    }

    /// Whether any session is with an outsider. The host keeps the dossier open meanwhile.
    pub fn has_outsiders(&self) -> bool {
        self.sessions.values().any(|session| session.access() == Access::Outsider)
    }

    fn hello_to(&self, access: Access) -> Hello {
        let hello = self.hello();
        Hello { digest: hello.digest.filter(|_| access == Access::Member), ..hello }
    }

    pub(crate) fn local(&self, now: Millis) -> Local<'_> {
        Local {
            dossier: &self.dossier,
            me: self.signer.key(),
            signer: &self.signer,
            pasts: &self.pasts,
            bare: &self.bare,
            witnessed: &self.witnessed,
            graph: self.dossier.graph(),
            essentials: &self.essentials,
            permissions: self.dossier.permissions(),
            copy: self.copy_state(),
            sendable: self.sendable(),
            listening: self.soundness.listening().filter(|_| !self.lacks_removal()),
            announced: &self.announced,
            barred_by_host: self.soundness.barred_by_host(),
            showings: self.showings.as_ref(),
            bars: self.soundness.bars(),
            no_room_for: &self.no_room_for,
            lost: self.soundness.lost_tips(),
            set_aside: self.manifest(),
            partners: self.sessions.len(),
            is_receiving_bulk: self.is_receiving_bulk(now),
            lateness: self.load.lateness(),
            slack: self.load.slack,
            turn_at: self.load.turn_at,
            now,
        }
    }

    /// Lends the sessions, together with all that they may read.
    pub(crate) fn with_sessions<T>(
        &mut self,
        now: Millis,
        act: impl FnOnce(&mut BTreeMap<Key, Session>, Local) -> T,
    ) -> T {
        let is_receiving_bulk = self.is_receiving_bulk(now);
        let mut sessions = std::mem::take(&mut self.sessions);
        let local = Local { partners: sessions.len(), is_receiving_bulk, ..self.local(now) };
        let outcome = act(&mut sessions, local);
        self.sessions = sessions;
        outcome
    }

    pub(crate) fn with_session<T>(
        &mut self,
        peer: Key,
        now: Millis,
        act: impl FnOnce(&mut Session, Local) -> T,
    ) -> Option<T> {
        self.with_sessions(now, |sessions, local| Some(act(sessions.get_mut(&peer)?, local)))
    }
}

/// Hearing.
impl<D: Disk> Replica<D> {
    /// Takes the next frame from a peer, by either of its streams.
    pub fn handle_frame(
        &mut self,
        peer: Key,
        frame: Incoming,
        now: Millis,
    ) -> Result<Handled, Violation> {
        self.handle_frame_unless(peer, frame, &|| false, now)
    }

    /// As [`Replica::handle_frame`], but puts a pack aside if `is_interrupted` while it is being read.
    pub fn handle_frame_unless(
        &mut self,
        peer: Key,
        frame: Incoming,
        is_interrupted: &dyn Fn() -> bool,
        now: Millis,
    ) -> Result<Handled, Violation> {
        let session = self.sessions.get_mut(&peer).ok_or(Violation::OutOfTurn)?;
        session.on_frame(now);
        let timing = match &frame.content {
            _ if session.is_clogged() => Timing::OutOfPhase,
            Content::Pack { epoch, .. } => session.timing_of_pack(*epoch),
            Content::Other(message) => session.timing(message),
        };
        let handled = match (frame.content, timing) {
            (_, Timing::OutOfPhase) => Err(Violation::OutOfTurn),
            // A stale pack's operations are as good as any.
            (Content::Pack { epoch, spare, pack }, _) => {
                let work = pack.work();
                let handled =
                    self.handle_pack(Arrival { peer, epoch, spare, pack }, is_interrupted, now);
                if !matches!(handled, Ok(Handled::PutAside(_))) {
                    self.note_pack(peer, work, now);
                }
                handled
            }
            (Content::Other(_), Timing::Stale) => Ok(Handled::NoNews),
            (Content::Other(message), Timing::InPhase) => {
                self.handle_message(peer, message, now).map(|()| Handled::NoNews)
            }
        };
        if handled.as_ref().is_err_and(|violation| *violation != Violation::Stranger) {
            self.handle_bad_frame(peer, now);
        }
        self.review_own_work(peer);
        self.hear_trustee(peer, false);
        self.pull_news(now);
        handled
    }

    /// Notes that a pack of so much work has come, whatever became of it.
    pub(crate) fn note_pack(&mut self, peer: Key, work: u64, now: Millis) {
        if self.sessions.get_mut(&peer).is_some_and(|it| it.download.on_pack(work, now)) {
            self.sessions.values_mut().for_each(|it| it.download.end_excuses());
        }
    }

    fn handle_message(
        &mut self,
        peer: Key,
        message: Message,
        now: Millis,
    ) -> Result<(), Violation> {
        if let Message::Probe(query) = &message {
            self.expect_more_of_set_aside(peer, &query.names);
        }
        match message {
            Message::Hello(hello) => return self.handle_hello(peer, &hello, now),
            Message::Notices(notices) => self.handle_notices(peer, notices, now),
            Message::NoticesWithBare(notices, bare) => {
                self.handle_notices(peer, notices, now);
                self.handle_bare(&bare, Some(peer), now);
            }
            Message::Tips(tips) => {
                let request = self.request_for(peer);
                self.with_session(peer, now, |it, local| it.on_tips(local, &tips, request));
                self.compare_set_aside(peer, &tips);
            }
            Message::Flushed(end)
                if self.finish_listening_to(peer, end.status.map(|it| it.copy), now) => {}
            Message::Flushed(end) => {
                let has_sent_all =
                    self.with_session(peer, now, |it, local| it.on_flushed(local, end));
                let is_whole = end.status.is_some_and(|status| status.copy == CopyState::Complete);
                if has_sent_all == Some(true) && is_whole && self.may_complete_copy(peer) {
                    let is_first_copy = !self.is_complete;
                    self.complete_from_source(now);
                    if is_first_copy {
                        self.note_heard_out(peer, true, now);
                    }
                    self.hear_trustee(peer, true);
                }
            }
            Message::Stored(end) => {
                self.with_session(peer, now, |it, local| it.on_stored(local, end));
                if self.progress(peer).is_some_and(|it| it.left_behind.has_ours) {
                    self.events.push_back(Event::WorkLeftBehind(self.owner()));
                }
            }
            Message::Declined { spare, why, .. } => {
                let is_own = matches!(why, Decline::Quota { author, .. } if author == self.owner());
                self.quotas.is_own_work_waiting |=
                    is_own && spare.is_none() && self.access(peer) == Access::Member;
                self.with_session(peer, now, |it, local| it.on_declined(local, spare, why));
            }
            Message::Presence(bytes) if self.access(peer) == Access::Member => {
                self.events.push_back(Event::Presence(peer, bytes));
            }
            Message::Place(place) => self.handle_place(peer, place, now),
            Message::Pong(bytes) if bytes > 0 => self.handle_pong(peer, bytes, now),
            other => drop(self.with_session(peer, now, |it, local| it.on_message(local, other))),
        }
        Ok(())
    }

    fn handle_hello(&mut self, peer: Key, hello: &Hello, now: Millis) -> Result<(), Violation> {
        let id = self.dossier.id();
        let session = self.sessions.get(&peer).ok_or(Violation::OutOfTurn)?;
        let Permissions { ledger, roster, .. } = self.dossier.permissions();
        let knows_nobody = self.dossier.graph().ledger().is_empty();
        let is_chained = chain_leads_to(id, &hello.credentials, peer);
        let is_heard =
            (if knows_nobody { session.is_source } else { session.access() == Access::Member })
                || ledger.names(peer)
                || is_chained;
        let introducer = is_chained.then(|| introducer(roster, &hello.credentials, peer));
        let is_caller = session.opening == Opening::Accepted;
        if hello.dossier != id
            || !is_heard
            || (is_caller && self.is_one_guest_too_many(peer, introducer))
        {
            return Err(Violation::Stranger);
        }
        let reply = is_caller.then(|| self.hello_to(session.access()));
        self.with_session(peer, now, |session, local| {
            session.introducer = introducer;
            session.on_hello(local, hello, reply);
        });
        Ok(())
    }

    /// Whoever was ever an admin can make any number of keys that are heard.
    fn is_one_guest_too_many(&self, peer: Key, introducer: Option<Key>) -> bool {
        let is_guest = |who| self.dossier.permissions().roster.standing(who).is_none();
        let sponsor = self.sponsor_given(peer, introducer);
        let heard = self.sessions.values().filter(|other| other.is_heard() && is_guest(other.peer));
        is_guest(peer)
            && heard.filter(|other| self.sponsor(other.peer) == sponsor).count() >= limits::GUESTS
    }

    fn handle_pack(
        &mut self,
        arrival: Arrival,
        is_interrupted: &dyn Fn() -> bool,
        now: Millis,
    ) -> Result<Handled, Violation> {
        let Arrival { peer, epoch, spare, ref pack } = arrival;
        let origin = Origin::Peer {
            sender: peer,
            needed: spare.is_none_or(|it| self.soundness.has_lost_work_of(it)),
        };
        let view = self.with_session(peer, now, Session::view).flatten();
        let repairs_since = self.sessions.get(&peer).and_then(|it| it.fetch.repairs_since());
        let delivery = Delivery {
            from: Some(peer),
            origin,
            view: view.as_ref(),
            is_first_copy: self.is_copying_from(peer),
        };
        let why = match self.take(pack, delivery, is_interrupted, now) {
            Ok(new) => return Ok(self.follow_up(peer, pack, (new, repairs_since), now)),
            Err(NotTaken::Refused(Refusal::Interrupted)) => {
                let content = Content::Pack { epoch, spare, pack: arrival.pack };
                return Ok(Handled::PutAside(Incoming { content }));
            }
            // An outsider must not learn whether a link was missing, a guess wrong or a proof bad.
            Err(NotTaken::Refused(refusal))
                if refusal == Refusal::MissingAncestor || view.is_some() =>
            {
                let size_bytes = pack.size_bytes();
                self.handle_orphan(arrival, now);
                let is_flood =
                    self.sessions.get_mut(&peer).is_some_and(|it| it.count_orphan(size_bytes));
                return Ok(if is_flood { Handled::Junk } else { Handled::NoNews });
            }
            Err(NotTaken::Refused(refusal)) => return Err(refusal.into()),
            Err(NotTaken::Declined(why)) => why,
            Err(NotTaken::Disk(_)) => Decline::Disk,
        };
        self.note_decline(why);
        if let Decline::Space(_) = why {
            self.note_shortage(now);
        }
        let session = self.sessions.get_mut(&peer);
        if let Some(session) = session.filter(|it| it.timing_of_pack(epoch) == Timing::InPhase) {
            session.decline(spare, why);
        }
        if matches!(why, Decline::Disk | Decline::Space(_)) && self.access(peer) == Access::Member {
            self.overhear_pack(pack, now);
        }
        Ok(Handled::NoNews)
    }

    /// Tells a session that its pack was taken, and applies whatever was waiting for it. So many of its
    /// operations were `new`, and it may be one that [repairs](crate::tree) the tree.
    pub(crate) fn follow_up(
        &mut self,
        peer: Key,
        pack: &VerifiedPack,
        (new, repairs_since): (u32, Option<Millis>),
        now: Millis,
    ) -> Handled {
        if let Some(since) = repairs_since.filter(|_| new > 0) {
            self.blame_parent(since, now);
        }
        let graph = self.dossier.graph();
        let Some(session) = self.sessions.get_mut(&peer) else { return Handled::NoNews };
        session.on_taken(graph, pack, new);
        // Whatever is waiting is read again now, which a mere keystroke must not excuse.
        let is_news = is_mostly_new(graph, pack, &mut session.delivered)
            && session.orphans.work() <= 4 * pack.work();
        if new > 0 {
            session.fetch.pushed_at = now;
            if pack.signed_in(graph).any(|op| graph.author(op) != peer) {
                session.fetch.on_relayed(now);
            }
            let mut orphans = session.orphans.take();
            self.release(&mut orphans, Origin::Peer { sender: peer, needed: false }, now);
            let session = self.sessions.get_mut(&peer);
            if let Some(session) = session.filter(|it| it.access() == Access::Member) {
                session.orphans = orphans;
            }
            self.release_held(now);
        }
        if is_news { Handled::News } else { Handled::NoNews }
    }

    /// Holds a member's pack until its ancestors come, and unless it was a guess or is stale,
    /// compares tips afresh.
    fn handle_orphan(&mut self, Arrival { peer, epoch, pack, .. }: Arrival, now: Millis) {
        let waiting: usize =
            self.sessions.values().map(|session| session.orphans.size_bytes()).sum();
        self.with_session(peer, now, |session, local| {
            if epoch == Message::EARLY {
                session.on_early_orphan(&pack);
            }
            if session.access() == Access::Member
                && waiting + pack.size_bytes() <= limits::ORPHAN_BYTES
            {
                session.orphans.hold(pack);
            }
            if epoch != Message::EARLY && session.timing_of_pack(epoch) == Timing::InPhase {
                session.on_orphan(local);
            }
        });
    }

    /// Remembers whose allowance is used up, so that later tips can say so beforehand.
    fn note_decline(&mut self, why: Decline) {
        if let Decline::Allowance(sponsor) = why
            && !self.no_room_for.contains(&sponsor)
            && self.no_room_for.len() < limits::DECLINED_SPONSORS
        {
            self.no_room_for.push(sponsor);
            self.note_overdrawn(sponsor);
        }
    }
}

/// Speaking, and the clock.
impl<D: Disk> Replica<D> {
    /// Whether a peer is known to have no message waiting, so that a host need not poll for one.
    pub fn is_quiet(&self, peer: Key) -> bool {
        self.sessions.get(&peer).is_none_or(Session::is_quiet)
    }

    /// The next message for a peer's lane: a stream of its own, which the host sends, reads and
    /// hands over ahead of the main one. Call this only when the lane can take a message.
    pub fn poll_lane(&mut self, peer: Key, now: Millis) -> Option<Message> {
        if self.is_quiet(peer) {
            return None;
        }
        let may_serve = self.may_serve(peer, now);
        let long_pasts = self.sessions.values().filter(|it| it.is_sending_long_past()).count();
        let (message, served_bytes) = self.with_session(peer, now, |session, local| {
            session.poll_lane(local, may_serve, long_pasts)
        })??;
        self.charge_serving(peer, served_bytes, now);
        Some(message)
    }

    /// The next message for a peer's main stream. Call this only when the stream can take one.
    pub fn poll_message(&mut self, peer: Key, now: Millis) -> Option<Message> {
        if self.is_quiet(peer) {
            return None;
        }
        let mut underway = Underway::default();
        let others = self.sessions.values().filter(|session| session.peer != peer);
        others.for_each(|session| session.add_upload(&mut underway));
        let (is_allowed, relayable) = (self.may_serve(peer, now), self.relayable(now));
        let (relayable, unshared) = (relayable.as_ref(), &self.unshared_for(peer));
        let serving = Serving { is_allowed, underway: &underway, relayable, unshared };
        let (message, served_bytes) =
            self.with_session(peer, now, |session, local| session.poll(local, serving))??;
        self.charge_serving(peer, served_bytes, now);
        Some(message)
    }

    /// The same for a host that may send the peer nothing yet, but wants its work. No operation is in any of
    /// these, and the rest waits for [`Replica::poll_message`].
    pub fn poll_asking(&mut self, peer: Key) -> Option<Message> {
        self.sessions.get_mut(&peer)?.poll_asking()
    }

    /// If `peer` is an outsider and some members are connected: the user's latest permission operations,
    /// as far as none of those members is known to hold them.
    fn unshared_for(&self, peer: Key) -> Vec<Op> {
        let members = || self.sessions.values().filter(|it| it.access() == Access::Member);
        let is_outsider = self.sessions.get(&peer).is_some_and(|it| it.access() != Access::Member);
        if !is_outsider || members().next().is_none() {
            return Vec::new();
        }
        let graph = self.dossier.graph();
        let own = graph.ledger().authored_by(self.owner()).iter().rev().map(|&it| graph.op_of(it));
        own.take_while(|&op| !members().any(|it| it.holdings().contains(graph, op))).collect()
    }

    fn may_serve(&mut self, peer: Key, now: Millis) -> bool {
        self.account(peer).served.empty_until(limits::SERVED, now).is_none()
    }

    /// When to call [`Replica::handle_timeout`], and then poll every session.
    pub fn poll_timeout(&self, now: Millis) -> Option<Millis> {
        let end = self.dossier.graph().end();
        let ticks = self.sessions.values().filter_map(|session| session.next_tick(end, now));
        let refills = self
            .accounts
            .values()
            .filter_map(|account| account.served.empty_until(limits::SERVED, now));
        let room = self.shortage.map(|shortage| shortage.review_at);
        ticks
            .chain(refills)
            .chain(room)
            .chain(self.next_clearance(now))
            .chain(self.next_overdue(now))
            .chain(self.next_tree_review(now))
            .chain(self.notice_pacer.retry_at)
            .chain(self.next_relay(now))
            .chain(self.next_bare_retry())
            .min()
    }

    /// Says how much longer than usual an answer may take, because this machine has more to do than it
    /// can. Whatever would be done for want of an answer is put off by as much.
    pub fn set_slack(&mut self, slack: Millis) {
        self.load.slack = slack;
    }

    /// Has summaries sent at this time, and every four seconds from it. If that is just before the host
    /// pings its connections, they take the pings' place.
    pub fn set_turn(&mut self, at: Millis) {
        self.load.turn_at = Some(at);
    }

    /// Does whatever has fallen due.
    pub fn handle_timeout(&mut self, now: Millis) {
        let is_over = |_: &Key, session: &mut Session| session.expiry().is_some_and(|at| at <= now);
        self.events
            .extend(self.sessions.extract_if(.., is_over).map(|(it, _)| Event::Dismissed(it)));
        let earliest = self.with_sessions(now, |sessions, local| {
            sessions.values_mut().filter_map(|session| session.tick(local)).min()
        });
        earliest.into_iter().for_each(|due| self.load.on_timer(now - due));
        self.retry_notices(now);
        self.retry_bare(now);
        self.review_shortage(now);
        self.pull_news(now);
    }

    /// Tells the connected members where the user's cursor is.
    pub fn share_presence(&mut self, bytes: &[u8]) {
        if bytes.len() <= limits::PRESENCE_BYTES {
            self.sessions.values_mut().for_each(|session| session.share_presence(bytes));
        }
    }
}
