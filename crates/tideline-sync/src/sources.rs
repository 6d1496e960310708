//! Choosing which partner to fetch from, so that each operation comes about once.

use tideline_core::{Key, Permissions, graph::Name, rule::Seat};

use crate::{
    Access, Disk, Millis, Replica,
    session::{Request, Session},
};

impl<D: Disk> Replica<D> {
    /// Asks for whatever is on offer and is not already on its way from elsewhere.
    pub(crate) fn pull_news(&mut self, now: Millis) {
        self.answer_questions(now);
        self.clear_senders(now);
        self.review_tree(now);
        self.sessions.values_mut().for_each(|session| session.watch_offers(&mut self.load, now));
        self.sound_parent(now);
        self.fetch_overdue(now);
        // Only asking for everything can complete a copy, or end a sync. An outsider offers nothing
        // unasked.
        let must_be_asked = |session: &&Session| {
            session.is_in_reserve()
                && (!self.is_complete
                    || self.must_listen()
                    || session.access() == Access::Outsider
                    || session.may_be_syncing())
        };
        if self.bulk_source().is_some() {
            return;
        } else if let Some(next) = self.sessions.values().find(must_be_asked) {
            return self.resync(next.peer, now);
        }
        let patience = self.load.patience(now);
        while let Some((peer, names)) = self.next_pull(now) {
            self.with_session(peer, now, |session, local| session.pull(local, names, patience));
        }
    }

    /// A pull brings the past of what it names, so many at once would bring much of it many times.
    /// One is made at a time, and what is offered meanwhile comes in one pack.
    fn next_pull(&self, now: Millis) -> Option<(Key, Vec<Name>)> {
        let sessions = || self.sessions.values();
        // Once a pull is seen to bring a bulk, it is the clearances that keep that from coming twice.
        let small = || sessions().filter(|session| !session.download.is_expected(now));
        let ready = sessions().filter(|session| {
            session.is_worth_asking() && !small().any(|it| session.fetch.must_wait_for(&it.fetch))
        });
        let offers = ready.map(|session| {
            let others = || sessions().filter(|other| other.peer != session.peer);
            let is_coming = |name: &Name| others().any(|other| other.is_fetching(name));
            (session, Vec::from_iter(session.on_offer().filter(|name| !is_coming(name)).copied()))
        });
        let offers = offers.filter(|(_, names)| !names.is_empty());
        let (session, names) = offers.min_by_key(|(it, _)| (it.fetch.is_slow(), it.round_trip))?;
        Some((session.peer, names))
    }

    /// What our tips should ask of a peer.
    pub(crate) fn request_for(&self, peer: Key) -> Request {
        let is_covered = self.bulk_source().is_some_and(|source| source != peer);
        if is_covered { Request::Offers } else { Request::Everything }
    }

    /// Who is bringing a first copy, all that follows a damaged block, or all that we missed while
    /// away. Any operation asked of another meanwhile would bring its whole past a second time.
    pub(crate) fn bulk_source(&self) -> Option<Key> {
        // Once in step, we must not stand still for each new partner: it may never answer.
        let is_bulk = |session: &&Session| {
            !self.is_complete
                || (session.is_source && self.stranded() > 0)
                || (session.may_bring_all() && self.is_returning())
        };
        self.sessions
            .values()
            .filter(|session| session.is_catching_up())
            .find(is_bulk)
            .map(|session| session.peer)
    }

    /// Whether none of the present partners has yet sent us all that it has.
    pub(crate) fn is_returning(&self) -> bool {
        !self.sessions.values().any(Session::has_brought_us_up_to_date)
    }

    /// Whether a peer is bringing our first copy, and is not known to be a former member.
    pub(crate) fn is_copying_from(&self, peer: Key) -> bool {
        let is_fit = || self.may_complete_copy(peer) || !self.dossier.graph().ledger().names(peer);
        !self.is_complete && self.sessions.get(&peer).is_some_and(|it| it.is_source) && is_fit()
    }

    /// Whether to take a peer's word that it has sent everything. A member's is taken. So is that of
    /// someone whom we dialled, and whom only the user's own notices remove: the user may have lost
    /// their content with the old disk, and can undo them only with a complete copy.
    pub(crate) fn may_complete_copy(&self, peer: Key) -> bool {
        let Permissions { graph, applied_roster, ledger, roster, .. } = self.dossier.permissions();
        let is_closed_by_user = |seat: &Seat| {
            let closers = roster.behind_closure(ledger, seat);
            applied_roster.is_open(graph.ledger(), seat)
                && !closers.is_empty()
                && closers.iter().all(|&it| ledger.get(it).author == self.signer.key())
        };
        self.access(peer) == Access::Member
            || self.sessions.get(&peer).is_some_and(|session| session.is_source)
                && graph.ledger().seats_of(peer).iter().any(is_closed_by_user)
    }
}
