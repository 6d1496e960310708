//! The gate, which is closed for each dossier until its hubs have been [heard](super::hearing), so that
//! a removal which was left at one is enforced before anything is sent.
//!
//! Whatever sends to a peer takes a [`Clearance`], which only [`Peer::clear`] gives. A post of packs to
//! one hub waits for the others in the same way, in every round of visits. Receiving needs no hub: behind a gate
//! that stays shut, a session [begins all the same](Peer::clear_for_session), and only asks.

use std::{
    collections::BTreeMap,
    sync::{Arc, PoisonError},
    time::{Duration, Instant},
};

use tideline_core::{Key, OpId};
use tideline_net::{Endpoint, Hub, HubState};
use tideline_sync::{Millis, Opening, Preview};
use tokio::time::timeout;

use super::{
    hearing::{Hearing, Word, within_last},
    route::Route,
};
use crate::{
    OpenDossier, Peer, dossier::sending::Sender, limits, network::send_queues::SendQueues,
    peer::Slot,
};

/// Proof that a dossier's hubs have been heard on this network, or have had their time to answer.
#[derive(Clone, Copy)]
pub(crate) struct Clearance {
    dossier: OpId,
    scope: Scope,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// Half a first copy has no work to send, may not know its hubs, and must not be kept from the
    /// other half. So it is cleared without them, but only for as long as it stays a half.
    HalfCopy,
    /// The gate is still shut. A member is told what this copy holds and lacks, and is sent no operation.
    Asking,
    Whole,
}

impl Clearance {
    /// Begins a session with `remote`, in place of any other, whose frames go to `queues`.
    pub fn attach(
        self,
        open: &mut OpenDossier,
        remote: Key,
        queues: SendQueues,
        opening: Opening,
        round_trip: Millis,
    ) {
        // The copy may have been set apart since it was cleared.
        if open.is_evidence() {
            return queues.close();
        }
        self.apply_to_session(open, remote);
        if let Some(replaced) = open.send_queues.insert(remote, queues) {
            replaced.close();
        }
        open.replica.attach(remote, opening, round_trip, open.peer.now());
    }

    /// Has the session with `remote` send under this clearance from now on.
    pub fn apply_to_session(self, open: &mut OpenDossier, remote: Key) {
        debug_assert_eq!(self.dossier, open.dossier().id());
        let Sender { cleared_for_half_copy, only_asked, .. } = &mut open.sender;
        for (scope, peers) in
            [(Scope::HalfCopy, cleared_for_half_copy), (Scope::Asking, only_asked)]
        {
            _ = if self.scope == scope { peers.insert(remote) } else { peers.remove(&remote) };
        }
    }

    /// Whether it lets everything be sent.
    pub fn is_whole(self) -> bool {
        self.scope == Scope::Whole
    }

    /// Waits for the next clearance of a session that has this one, unless this is whole.
    pub async fn successor(self, peer: &Peer) -> Option<Self> {
        match self.scope {
            Scope::Whole => None,
            Scope::Asking => peer.clear(self.dossier).await,
            Scope::HalfCopy => loop {
                let completion = peer.0.mail_heard.notified();
                match peer.clear_for_session(self.dossier).await? {
                    Self { scope: Scope::HalfCopy, .. } => completion.await,
                    next => return Some(next),
                }
            },
        }
    }

    /// What to tell someone who is dialling, ahead of any session.
    pub fn preview(self, open: &OpenDossier, caller: Key) -> Option<Preview> {
        debug_assert_eq!(self.dossier, open.dossier().id());
        open.replica.preview_for(caller).filter(|_| self.is_whole())
    }

    /// Whether `remote` may be told of the dossier's exhibits, or sent one, at this moment.
    pub fn lets_exhibits_reach(self, peer: &Peer, remote: Key) -> bool {
        let summary = peer.state().summary(self.dossier).filter(|_| self.is_whole());
        summary.is_some_and(|it| !it.is_withholding && it.is_member(remote))
    }
}

/// The hearing of one hub that all peers wait for.
pub(super) struct Gate {
    hearing: Hearing,
    /// What that last came to.
    word: Word,
    /// When it first let a peer through.
    opened_at: Option<Instant>,
}

/// How much longer the posts of one round may wait for each hub that has kept one of them waiting.
#[derive(Default)]
pub(super) struct PatienceLeft(BTreeMap<Hub, Duration>);

impl PatienceLeft {
    /// Whether some hub has used all of it.
    pub fn has_run_out(&self) -> bool {
        self.0.values().any(Duration::is_zero)
    }

    fn has_run_out_for(&self, hub: &Hub) -> bool {
        self.0.get(hub).is_some_and(Duration::is_zero)
    }
}

impl Peer {
    /// Waits until no removal can be waiting for a dossier at a hub that answers. There is no clearance
    /// for one that cannot be loaded to say which hubs it has, or that was made from evidence.
    pub(crate) async fn clear(&self, id: OpId) -> Option<Clearance> {
        self.clear_unless(id, || false).await
    }

    /// The same, but no longer than a silent hub would be waited for. A hub that is slow with a removal must not
    /// keep a laptop from its colleagues' work, among which that removal probably is. Nor must a dead one, if a
    /// listed hub has been heard.
    pub(crate) async fn clear_for_session(&self, id: OpId) -> Option<Clearance> {
        let hearing = |route: &Arc<Route>| {
            let is_witness = route.dossier == id && self.is_listed(route);
            let gate = route.gate.lock().unwrap_or_else(PoisonError::into_inner);
            gate.as_ref().map(|it| (it.word, it.hearing.since.elapsed(), is_witness))
        };
        let hearings = || Option::from_iter(self.routes_to_hear(id).iter().map(hearing));
        self.clear_unless(id, || hearings().is_some_and(|it: Vec<_>| may_ask(&it))).await
    }

    async fn clear_unless(&self, id: OpId, may_ask: impl Fn() -> bool) -> Option<Clearance> {
        let endpoint = self.0.endpoint.get()?;
        if self.state().summary(id).is_none() {
            self.with(id, |_| ()).await.ok()?;
        }
        while self.state().summary(id)?.complete {
            let news = self.0.mail_heard.notified();
            if !self.holds_peers_back(endpoint, id) {
                return Some(Clearance { dossier: id, scope: Scope::Whole });
            } else if may_ask() {
                return Some(Clearance { dossier: id, scope: Scope::Asking });
            }
            _ = timeout(limits::MAIL_REVIEW, news).await;
        }
        let summary = self.state().summary(id)?;
        (!self.is_evidence(&summary)).then_some(Clearance { dossier: id, scope: Scope::HalfCopy })
    }

    /// Whether members may be told of each other's addresses at this moment. If they may not yet, the
    /// hubs are asked. Half a first copy waits for no hub, and has only its own to tell.
    pub(crate) fn is_clear(&self, id: OpId) -> bool {
        let is_complete = self.state().summary(id).map(|it| it.complete);
        let (Some(endpoint), Some(is_complete)) = (self.0.endpoint.get(), is_complete) else {
            return false;
        };
        !is_complete || !self.holds_peers_back(endpoint, id)
    }

    /// Waits until no removal that was left before `since` can be waiting at any of these hubs that
    /// answers. The caller has heard one of the dossier's hubs already. The time that each takes
    /// comes out of the patience that is `left` for it. Says whether all that are listed were heard.
    pub(super) async fn await_round(
        &self,
        endpoint: &Endpoint,
        routes: &[Arc<Route>],
        since: Instant,
        left: &mut PatienceLeft,
    ) -> bool {
        let mut hearings =
            Vec::from_iter(routes.iter().map(|it| (it, Hearing::new(self, it, since))));
        loop {
            let news = self.0.mail_heard.notified();
            hearings.retain(|(route, _)| !left.has_run_out_for(&route.hub));
            let (mut is_awaited, mut dawdlers) = (false, Vec::new());
            for (route, hearing) in &mut hearings {
                match hearing.advance(self, endpoint, route) {
                    Word::Heard | Word::Failed => {}
                    Word::Silent(waited) => is_awaited |= self.is_awaited_by_posts(route, waited),
                    Word::Pending(waited) => {
                        is_awaited = true;
                        dawdlers.extend((!self.is_replying(route, waited)).then_some(*route));
                    }
                }
            }
            if !is_awaited {
                return routes.iter().all(|it| it.is_heard_since(since) || !self.is_listed(it));
            }
            let paused = Instant::now();
            _ = timeout(limits::MAIL_REVIEW, news).await;
            for route in dawdlers {
                let rest = left.0.entry(route.hub.clone()).or_insert(self.patience_with(route));
                *rest = rest.saturating_sub(paused.elapsed());
            }
        }
    }

    /// The mailboxes that are heard before anything of a dossier is sent: its own, and those of each dossier
    /// from which it was moved and whose copy may have forgotten a removal.
    pub(super) fn routes_to_hear(&self, id: OpId) -> Vec<Arc<Route>> {
        let (mut routes, mut line) = (self.routes(id), vec![id]);
        for index in 0.. {
            let Some(new) = line.get(index) else { break };
            let origins = self.state().dossiers.get(new).map(Slot::origins).unwrap_or_default();
            for old in origins {
                if !line.contains(&old) {
                    line.push(old);
                    if self.state().summary(old).is_some_and(|it| it.is_withholding) {
                        routes.extend(self.routes(old));
                    }
                }
            }
        }
        routes
    }

    /// Advances the hearing of each of a dossier's hubs, and says whether any is still waited for.
    fn holds_peers_back(&self, endpoint: &Endpoint, id: OpId) -> bool {
        let Some(network_since) = self.state().network_since else { return true };
        let is_manual = !self.is_roaming();
        let mut is_closed = false;
        for route in self.routes_to_hear(id) {
            let mut gate = route.gate.lock().unwrap_or_else(PoisonError::into_inner);
            // A manual peer does not poll its hubs, so what it has heard is good only for as long as a poll.
            let has_expired = |at: Instant| is_manual && at.elapsed() > limits::MAIL_POLL;
            gate.take_if(|it| {
                it.hearing.since < network_since || it.opened_at.is_some_and(has_expired)
            });
            let since = match is_manual {
                true => within_last(limits::MAIL_ANSWER_PATIENCE, network_since),
                false => network_since,
            };
            let gate = gate.get_or_insert_with(|| Gate {
                hearing: Hearing::new(self, &route, since),
                word: Word::Silent(Duration::ZERO),
                opened_at: None,
            });
            gate.word = gate.hearing.advance(self, endpoint, &route);
            if self.is_awaited_by_peers(&route, gate.word) {
                is_closed = true;
            } else {
                gate.opened_at.get_or_insert_with(Instant::now);
            }
        }
        is_closed
    }

    fn is_awaited_by_peers(&self, route: &Route, word: Word) -> bool {
        let is_there = || self.0.endpoint.get().is_some_and(|it| it.is_hub_there(&route.hub));
        match word {
            Word::Heard | Word::Failed => false,
            Word::Silent(waited) if is_there() => waited < limits::MAIL_LINKED_HUB_PATIENCE,
            Word::Silent(waited) => waited < limits::MAIL_ANSWER_PATIENCE,
            Word::Pending(waited) => {
                waited < self.patience_with(route) || self.is_replying(route, waited)
            }
        }
    }

    /// Whether a post goes on waiting for a silent hub. A dead one must not cost every post the whole patience.
    fn is_awaited_by_posts(&self, route: &Route, waited: Duration) -> bool {
        let silent_since = route.client.silent_since().max(self.state().network_since);
        waited < limits::MAIL_DEAD_HUB_PATIENCE
            || silent_since.is_some_and(|at| at.elapsed() < limits::MAIL_ANSWER_PATIENCE)
    }

    /// Whether a listed hub's reply is arriving, so that the wait is the line's doing and not the hub's.
    fn is_replying(&self, route: &Route, waited: Duration) -> bool {
        waited < limits::MAIL_REPLY_PATIENCE && route.client.is_receiving() && self.is_listed(route)
    }

    /// How long a hub that has answered may keep peers waiting, or the posts of one round.
    fn patience_with(&self, route: &Route) -> Duration {
        match self.is_listed(route) {
            true => limits::MAIL_REMOVAL_PATIENCE,
            false => limits::MAIL_FORMER_HUB_PATIENCE,
        }
    }

    fn is_listed(&self, route: &Route) -> bool {
        self.state().mailbox_hubs(route.dossier).iter().any(|(_, hub)| *hub == route.hub)
    }

    /// Another peer has been reached. That counts as a new network if nobody else is connected, and
    /// some dossier's hubs have all failed. An outage beyond the router, or a hotel's login page, ends
    /// with no other sign.
    pub(crate) fn note_contact(&self) {
        let was_alone = {
            let state = self.state();
            state.network_since.is_some_and(|since| since.elapsed() >= limits::MAIL_ANSWER_PATIENCE)
                && state.contacts.values().all(|contact| contact.connections.is_empty())
        };
        let Some(endpoint) = self.0.endpoint.get().filter(|_| was_alone) else { return };
        let has_failed = |route: &Arc<Route>| {
            self.is_down(route)
                || route.progress.borrow().last.is_some_and(|it| it.failure.is_some())
        };
        let mut routes = self.dossiers().into_iter().map(|id| self.routes(id));
        if routes.any(|routes| !routes.is_empty() && routes.iter().all(has_failed)) {
            endpoint.retry_hubs();
            self.state().network_since = Some(Instant::now());
            self.0.network_changed.notify_waiters();
        }
    }

    fn is_down(&self, route: &Route) -> bool {
        let is_down =
            |(hub, state): &_| *hub == route.hub && matches!(state, HubState::Unreachable(_));
        self.hubs().iter().any(is_down)
    }
}

/// Whether sessions may begin behind a shut gate, given what each hub has said, in how long, and whether it is listed.
fn may_ask(hearings: &[(Word, Duration, bool)]) -> bool {
    let has_no_more_to_say = |word| match word {
        Word::Heard | Word::Failed => true,
        Word::Silent(waited) => waited >= limits::MAIL_DEAD_HUB_PATIENCE,
        Word::Pending(_) => false,
    };
    hearings.iter().all(|&(_, age, _)| age >= limits::MAIL_LINKED_HUB_PATIENCE)
        || hearings.iter().any(|&(word, _, is_listed)| is_listed && word == Word::Heard)
            && hearings.iter().all(|&(word, ..)| has_no_more_to_say(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_asks_early_only_if_a_listed_hub_is_heard_and_no_other_may_be_about_to_speak() {
        let [short, long] = [100, 600].map(Duration::from_millis);
        let beside =
            |first, is_listed, second| may_ask(&[(first, long, is_listed), (second, long, true)]);
        assert!(beside(Word::Heard, true, Word::Silent(long)));
        assert!(!beside(Word::Heard, true, Word::Silent(short)));
        assert!(!beside(Word::Heard, true, Word::Pending(long)));
        assert!(!beside(Word::Heard, false, Word::Silent(long)));
        assert!(!beside(Word::Failed, true, Word::Silent(long)));
        assert!(may_ask(&[(Word::Pending(long), limits::MAIL_LINKED_HUB_PATIENCE, true)]));
    }
}
