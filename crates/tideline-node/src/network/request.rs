//! Syncs that the user asks for, and waits on.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use tideline_core::{Key, OpId};
use tideline_net::{DialError, HubState, Motion};
use tideline_sync::{Opening, Outcome, Progress};
use tokio::{
    sync::Mutex,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    approach::Approach,
    connections::Link,
    stream::{self, Ending},
};
use crate::{
    Error, OpenDossier, Peer, Ticket, Whereabouts,
    dossier::worker::{Urgency, Worker},
    limits,
};

/// Told how a sync is going, on the dossier's thread.
type Observer = Arc<dyn Fn(&Progress) + Send + Sync>;

/// Until this is dropped, no quota applies to what one peer sends of one dossier.
#[must_use]
pub struct Forced {
    worker: Worker,
    peer: Key,
}

impl Drop for Forced {
    fn drop(&mut self) {
        let peer = self.peer;
        self.worker.post_as(Urgency::User, move |open| open.replica.set_forced(peer, false));
    }
}

/// Anyone can make a ticket, so the hubs and addresses on one are used only until this is dropped.
/// Once the copy is here, that says which hubs to use.
pub(crate) struct TicketInUse(Peer, Arc<Ticket>);

impl TicketInUse {
    pub fn new(peer: &Peer, ticket: &Ticket) -> Self {
        let ticket = Arc::new(ticket.clone());
        peer.state().tickets.push(ticket.clone());
        peer.update_hubs();
        Self(peer.clone(), ticket)
    }
}

impl Drop for TicketInUse {
    fn drop(&mut self) {
        let Self(peer, ticket) = self;
        peer.state().tickets.retain(|other| !Arc::ptr_eq(other, ticket));
        peer.update_hubs();
    }
}

impl Peer {
    /// Lifts the quotas on what a peer sends, for a sync that the user wants at any cost.
    pub fn force(&self, id: OpId, peer: Key) -> Result<Forced, Error> {
        self.expect(id);
        let worker = self.worker(id, ())?;
        worker.post_as(Urgency::User, move |open| open.replica.set_forced(peer, true));
        Ok(Forced { worker, peer })
    }

    /// Syncs a dossier with a peer, and returns once each has stored all that the other had for it.
    /// For a dossier that is not here, this fetches a first copy. The two then stay connected, and
    /// sync their other common dossiers too.
    pub async fn sync(
        &self,
        id: OpId,
        key: Key,
        addresses: &[SocketAddr],
        observe: impl Fn(&Progress) + Send + Sync + 'static,
    ) -> Result<Progress, Error> {
        let outcome = self.sync_with_retries(id, key, addresses, Arc::new(observe)).await;
        if outcome.is_err() {
            self.close_if_empty(id).await;
        }
        outcome
    }

    async fn sync_with_retries(
        &self,
        id: OpId,
        key: Key,
        addresses: &[SocketAddr],
        observe: Observer,
    ) -> Result<Progress, Error> {
        self.expect(id);
        // The dossier loads while the handshake is under way.
        self.worker(id, ())?;
        if self.state().summary(id).is_none() {
            // One that was not closed properly must be loaded to say at which hubs to seek the peer.
            self.with(id, |_| ()).await?;
        }
        self.redirect(key, addresses);
        let mut outcome = Err(Error::Interrupted);
        for attempt in 0..limits::SYNC_ATTEMPTS {
            outcome = self.sync_once(id, key, addresses, observe.clone()).await;
            if !matches!(outcome, Err(Error::Interrupted)) {
                break;
            }
            sleep(limits::SYNC_RETRY * attempt).await;
        }
        outcome
    }

    /// Closes a dossier whose first copy never began, so that nothing is left of it.
    async fn close_if_empty(&self, id: OpId) {
        if let Some(worker) = self.open_worker(id).filter(|_| !self.dossiers().contains(&id)) {
            worker.stop();
            worker.stopped().await;
        }
    }

    /// Fetches a first copy from whichever peer on a ticket can give one, or else from its mailboxes.
    pub async fn join(
        &self,
        ticket: &Ticket,
        observe: impl Fn(&Progress) + Send + Sync + 'static,
    ) -> Result<OpId, Error> {
        // Anyone can make a ticket, so it has no lasting say in where a colleague is sought.
        let is_new = |peer: &&Whereabouts| !self.state().has_heard_of(peer.key);
        let unheard_of = Vec::from_iter(ticket.peers.iter().filter(is_new));
        let _in_use = TicketInUse::new(self, ticket);
        let by_mail = async {
            sleep(limits::MAIL_JOIN_DELAY).await;
            if ticket.peers.iter().any(|peer| self.link_to(peer.key).is_some()) {
                // Every such connection may be dead, and not have timed out yet.
                sleep(2 * limits::SOURCE_HEAD_START).await;
                (!self.dossiers().contains(&ticket.dossier)).then_some(())?;
            }
            self.join_by_mail(ticket).await.ok()
        };
        let directly = tokio::select! {
            directly = self.join_directly(ticket, observe) => directly,
            Some(()) = by_mail => Ok(()),
        };
        if let Err(failure) = directly {
            match self.join_by_mail(ticket).await {
                Ok(()) => {}
                Err(Error::NoCopyYet) if matches!(failure, Error::Dial(_)) => {
                    return Err(Error::NoCopyYet);
                }
                Err(_) => return Err(failure),
            }
        }
        self.remember_other_members(ticket.dossier, &unheard_of);
        // A copy is of little use to a peer that does not remember where it came from.
        let peer = self.clone();
        _ = tokio::task::spawn_blocking(move || peer.save_addresses()).await;
        Ok(ticket.dossier)
    }

    /// Keeps a ticket's addresses for the members of whom nothing else is known. They may not have
    /// heard of the user, and so will not dial her if her source goes away.
    fn remember_other_members(&self, id: OpId, peers: &[&Whereabouts]) {
        let mut state = self.state();
        let Some(summary) = state.summary(id) else { return };
        for Whereabouts { key, addresses, .. } in peers {
            if summary.is_member(*key) && *key != self.key() && !state.book.knows(*key) {
                state.book.hint(*key, addresses);
            }
        }
    }

    /// The sources are asked in turn, as they answer a dial. But none waits long for its turn, since the
    /// connection to the one before it may be dead.
    async fn join_directly(
        &self,
        ticket: &Ticket,
        observe: impl Fn(&Progress) + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let (id, observe): (_, Observer) = (ticket.dossier, Arc::new(observe));
        let (mut copies, turns) = (JoinSet::new(), Arc::new(Mutex::new(())));
        for source in ticket.peers.iter().filter(|it| it.key != self.key()).cloned() {
            self.hang_up_elsewhere(source.key, &source.addresses);
            let (peer, observe, turns) = (self.clone(), observe.clone(), turns.clone());
            copies.spawn(async move {
                peer.connect_or_call_for(source.key).await?;
                let turn = timeout(limits::SOURCE_HEAD_START, turns.lock_owned()).await;
                peer.sync_with_retries(id, source.key, &[], observe).await?;
                peer.state().book.remember_source(source);
                let is_complete = peer.with(id, |open| open.is_complete()).await?;
                // Whoever succeeds keeps the turn, so that nobody else is asked.
                if is_complete { Ok(turn) } else { Err(Error::NotShared) }
            });
        }
        let mut failure = None;
        while let Some(Ok(copied)) = copies.join_next().await {
            match copied {
                Ok(_turn) => {
                    copies.shutdown().await;
                    return Ok(());
                }
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        self.close_if_empty(id).await;
        match failure.unwrap_or(Error::NotShared) {
            silence @ Error::Dial(DialError::NoAnswer) => {
                Err(self.hub_trouble(ticket).unwrap_or(silence))
            }
            failure => Err(failure),
        }
    }

    /// Why a ticket's hubs were of no use, if it has some and none of them could be reached.
    fn hub_trouble(&self, ticket: &Ticket) -> Option<Error> {
        let states =
            self.hubs().into_iter().filter(|(hub, _)| ticket.all_hubs().any(|it| it == hub));
        let trouble = states.map(|(hub, state)| {
            let reason = match state {
                HubState::Connected => return None,
                HubState::Connecting => "it did not answer".into(),
                HubState::Unreachable(reason) => reason,
            };
            Some(Error::HubUnreachable { place: hub.place(), reason })
        });
        trouble.collect::<Option<Vec<_>>>()?.into_iter().next()
    }

    /// Syncs briefly with the members who are connected, or being dialled and not known to be away,
    /// and returns those with whom that finished. A peer that does not roam asks nobody.
    pub async fn refresh(&self, id: OpId) -> Vec<Key> {
        self.sync_briefly(id, self.members_at_hand(id)).await
    }

    /// As [`Peer::refresh`], but with these `people`, whether or not they are at hand, and with the hubs.
    pub async fn make_round(&self, id: OpId, people: &[Key]) -> Vec<Key> {
        let peer = self.clone();
        let visits =
            timeout(limits::REFRESH, tokio::spawn(async move { peer.visit_hubs(id).await }));
        tokio::join!(self.sync_briefly(id, people.to_vec()), visits).0
    }

    async fn sync_briefly(&self, id: OpId, people: Vec<Key>) -> Vec<Key> {
        let (mut syncs, mut synced) = (JoinSet::new(), Vec::new());
        for key in people {
            let peer = self.clone();
            syncs.spawn(async move { peer.sync(id, key, &[], |_| {}).await.map(|_| key) });
        }
        let finish = async {
            while let Some(outcome) = syncs.join_next().await {
                synced.extend(outcome.ok().and_then(Result::ok));
            }
        };
        _ = timeout(limits::REFRESH, finish).await;
        synced
    }

    fn members_at_hand(&self, id: OpId) -> Vec<Key> {
        let state = self.state();
        let Some(summary) = state.summary(id).filter(|_| !state.is_manual) else {
            return Vec::new();
        };
        let at_hand = state.contacts.iter().filter(|(_, contact)| {
            !contact.connections.is_empty()
                || (contact.dialling_since.is_some() && contact.failures.is_none())
        });
        at_hand.map(|(&key, _)| key).filter(|&key| summary.is_member(key)).collect()
    }

    /// A ticket to a dossier. It names the dossier's hubs, this peer, and members that it is connected
    /// to, or else admins, whom a hub may find, or else those who answered last.
    pub fn ticket(&self, id: OpId) -> Ticket {
        let (me, addresses) = (self.key(), self.addresses());
        let state = self.state();
        let mut peers = vec![Whereabouts { addresses, ..state.book.whereabouts(me) }];
        let Some((slot, summary)) = state.dossiers.get(&id).zip(state.summary(id)) else {
            return Ticket { dossier: id, peers, hubs: Vec::new() };
        };
        let admins = summary.admins.iter().filter(|_| !summary.hubs.is_empty());
        let others =
            slot.streams.keys().chain(admins).copied().chain(state.book.likely_to_answer());
        for key in others.filter(|&key| summary.is_member(key)) {
            if peers.len() < Ticket::PEERS && peers.iter().all(|peer| peer.key != key) {
                peers.push(state.book.whereabouts(key));
            }
        }
        Ticket { dossier: id, peers, hubs: summary.hubs.clone() }
    }

    /// A ticket to the dossier `new`, to which `mover` has moved the work of `old`. It lists them, and
    /// every member of `old` who may answer, since any may have followed already. So it is too long to hand out.
    pub fn ticket_after_move(&self, old: OpId, new: OpId, mover: Key) -> Ticket {
        let (ticket, connected) = (self.ticket(old), self.connected());
        let state = self.state();
        let is_member = |&key: &Key| state.summary(old).is_some_and(|it| it.is_member(key));
        let mut others = BTreeSet::from_iter(
            connected.into_iter().chain(state.book.likely_to_answer()).filter(is_member),
        );
        others.extend(ticket.peers.iter().map(|it| it.key));
        others.retain(|&key| key != self.key() && key != mover);
        let peers = [mover].into_iter().chain(others).map(|key| state.book.whereabouts(key));
        Ticket { dossier: new, peers: peers.collect(), ..ticket }
    }

    /// Believes the user about where a peer is, over a connection that leads elsewhere.
    fn redirect(&self, key: Key, addresses: &[SocketAddr]) {
        self.state().book.hint(key, addresses);
        self.hang_up_elsewhere(key, addresses);
    }

    /// Closes the connections to a peer that lead to none of these addresses.
    fn hang_up_elsewhere(&self, key: Key, addresses: &[SocketAddr]) {
        let mut state = self.state();
        let mut has_moved = false;
        state.contacts.entry(key).or_default().close("redialling", |link| {
            let is_stale = link.leads_elsewhere(addresses);
            has_moved |= is_stale;
            is_stale
        });
        if !has_moved {
            return;
        }
        for slot in state.dossiers.values_mut() {
            if let Some(stream) = slot.streams.remove(&key) {
                stream.close();
            }
        }
    }

    async fn sync_once(
        &self,
        id: OpId,
        key: Key,
        addresses: &[SocketAddr],
        observe: Observer,
    ) -> Result<Progress, Error> {
        let link = self.meet_at(id, key, addresses).await?;
        let (existing, motion) = self.watch_stream(id, key).unzip();
        let (has_stream, motion) = (existing.is_some(), motion.unwrap_or_default());
        // A session left over from an earlier stream must not be mistaken for the new one.
        self.with(id, move |open| {
            let now = open.peer.now();
            if has_stream {
                open.replica.resync(key, now);
            } else if let Some(queues) = open.send_queues.remove(&key) {
                queues.close();
                open.note_awaited(key);
                open.replica.detach(key, now);
            }
        })
        .await?;
        let ending = async {
            if let Some(ending) = existing {
                ending.await;
                return Ending::Other;
            }
            let (peer, link) = (self.clone(), link.clone());
            let stream = stream::open_reporting(peer, link, id, Opening::Requested, motion.clone());
            tokio::spawn(stream).await.unwrap_or(Ending::Other)
        };
        let progress = tokio::select! {
            biased;
            progress = self.caught_up(id, key, &motion, observe) => progress?,
            ending = ending => return Err(match ending {
                Ending::Refused => Error::NotShared,
                Ending::Other => Error::Interrupted,
            }),
        };
        // A copy of the peer's home may have called meanwhile, and taken over the stream.
        if !addresses.is_empty() && !self.stream_leads_along(id, key, &link) {
            self.redirect(key, addresses);
            return Err(Error::Interrupted);
        }
        self.open_shared_streams(&link, key, |_, _| true);
        Ok(progress)
    }

    /// A connection to a peer that is at one of `addresses`, if any are given. An ordinary dial may be
    /// answered first by another copy of the peer's home, which is still running somewhere else, or
    /// by another key at an address that the peer has left.
    async fn meet_at(&self, id: OpId, key: Key, addresses: &[SocketAddr]) -> Result<Link, Error> {
        let link = match self.meet(id, key).await {
            Err(error @ Error::Dial(DialError::Failed(_) | DialError::OtherVersion(_)))
                if !addresses.is_empty() =>
            {
                return self.dial_exactly(key, addresses).await.ok_or(error);
            }
            met => met?,
        };
        if !link.leads_elsewhere(addresses) {
            return Ok(link);
        }
        let found_at = link.connection.remote_address();
        self.redirect(key, addresses);
        if let Some(link) = self.dial_exactly(key, addresses).await {
            return Ok(link);
        }
        // A peer behind a forwarded port does not know that it is there, but may still answer first.
        let link = self.meet(id, key).await?;
        if link.leads_elsewhere(addresses) {
            self.state().book.hint(key, found_at.as_slice());
            return Err(Error::Elsewhere);
        }
        Ok(link)
    }

    /// A new connection to a peer at one of `addresses` and nowhere else, if it answers soon.
    async fn dial_exactly(&self, key: Key, addresses: &[SocketAddr]) -> Option<Link> {
        let dial = self.0.endpoint.get()?.dial_exactly(key.0, addresses);
        Some(self.keep(timeout(limits::EXACT_DIAL, dial).await.ok()?.ok()?, None))
    }

    /// A connection to a peer, whichever end makes it. If the peer has moved, and calls just as its
    /// old connection is closed, the transport sends every dial to the old address for as long as
    /// that call lasts.
    async fn meet(&self, id: OpId, key: Key) -> Result<Link, Error> {
        // The dial is left to finish, or two peers could each drop theirs for the other's.
        let peer = self.clone();
        let dial = tokio::spawn(async move { peer.connect(key, Some(id)).await });
        let call = async {
            loop {
                sleep(limits::SYNC_RETRY).await;
                if let Some(link) = self.link_to(key) {
                    return link;
                }
            }
        };
        tokio::select! {
            dialled = dial => dialled.unwrap_or(Err(Error::Interrupted)),
            link = call => Ok(link),
        }
    }

    /// Whether the present stream to a peer, if there is one, goes to the same place as `link`.
    fn stream_leads_along(&self, id: OpId, key: Key, link: &Link) -> bool {
        let state = self.state();
        let stream = state.dossiers.get(&id).and_then(|slot| slot.streams.get(&key));
        let mut links = state.contacts.get(&key).into_iter().flat_map(|it| &it.connections);
        let used = stream.and_then(|stream| links.find(|known| known.since == stream.link));
        used.is_none_or(|used| used.connection.remote_address() == link.connection.remote_address())
    }

    /// The end of the present stream to a peer, and its motion, if there is one.
    fn watch_stream(
        &self,
        id: OpId,
        key: Key,
    ) -> Option<(impl Future<Output = ()> + use<>, Motion)> {
        let state = self.state();
        let stream = state.dossiers.get(&id)?.streams.get(&key)?;
        Some((stream.ending(), stream.motion.clone()))
    }

    /// Waits for the end of a sync, for as long as it keeps coming nearer or a long pack is in `motion`.
    async fn caught_up(
        &self,
        id: OpId,
        key: Key,
        motion: &Motion,
        observe: Observer,
    ) -> Result<Progress, Error> {
        let (mut approach, nearing) = (Approach::new(), motion.clone());
        let (mut last, mut has_asked_again) = (None::<Progress>, false);
        let check = move |open: &mut OpenDossier| {
            let progress = open.replica.progress(key)?;
            if last.as_ref() != Some(&progress) {
                observe(&progress);
            }
            if approach.comes_nearer(&progress) {
                nearing.step();
            }
            let outcome = match progress.outcome {
                // The stream was still opening when the sync began, and has only compared tips.
                Outcome::Underway if progress.is_caught_up && !has_asked_again => {
                    has_asked_again = true;
                    open.replica.resync(key, open.peer.now());
                    None
                }
                Outcome::Underway => None,
                Outcome::Done => Some(Ok(progress.clone())),
                Outcome::Blocked(obstacle) => Some(Err(Error::Stuck(obstacle))),
            };
            last = Some(progress);
            outcome
        };
        motion
            .unless_stalled(limits::STALL, self.until(id, check))
            .await
            .ok_or(Error::Stalled)??
    }
}
