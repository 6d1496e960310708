//! No partner can hold the turn.
//!
//! So that work comes once, one partner is pulled from at a time, one is cleared to send a bulk, and
//! the tree is given time. Each of those turns can be held by a member who seems to be using it. This
//! is the one rule that bounds them all: if what a partner has offered makes no progress for
//! [three seconds](limits::BACKSTOP), it is fetched from that partner, whoever holds the turn.
//!
//! The clock belongs to the session with the partner who waits, so nobody else can set it back. Others
//! can only hold it, for as long as their bytes would fill the thinnest line, and for one pack at most.

use tideline_core::Key;

use crate::{
    Disk, Millis, Replica, limits,
    session::{Request, Session},
};

impl<D: Disk> Replica<D> {
    /// Asks for every offer that is overdue, and clears every sender who is.
    pub(crate) fn fetch_overdue(&mut self, now: Millis) {
        let (patience, is_complete) = (self.load.patience(now), self.is_complete);
        let late = self.sessions.values().filter(|it| it.has_overdue_offers(now));
        for peer in Vec::from_iter(late.map(|session| session.peer)) {
            self.with_session(peer, now, |session, local| match is_complete {
                // Only asking for everything can complete a copy.
                false if session.is_in_reserve() => session.restart(local, Request::Everything),
                _ => session.pull(local, session.on_offer().copied().collect(), patience),
            });
        }
        while let Some(peer) = self.longest_overdue_sender(now) {
            self.with_session(peer, now, Session::clear_to_send);
            // The others probably wait with the same bulk.
            self.sessions.values_mut().for_each(|session| session.download.give_way(now));
        }
    }

    /// When [`Replica::fetch_overdue`] may next have something to do.
    pub(crate) fn next_overdue(&self, now: Millis) -> Option<Millis> {
        let dues = self.sessions.values().flat_map(|session| {
            let clearance = session.download.waiter().map(|waiter| waiter.due);
            [session.fetch.offers_due(), clearance, session.question.due()]
        });
        dues.flatten().filter(|&due| due > now).min()
    }

    /// A long frame's bytes excuse a wait, since no other partner's could have come meanwhile.
    pub(crate) fn excuse_waits(&mut self, bytes: usize, now: Millis) {
        let filled = bytes as Millis * 1000 / limits::THINNEST_LINE_BYTES_A_SECOND;
        self.sessions.values_mut().for_each(|session| session.download.excuse(filled, now));
    }

    fn longest_overdue_sender(&self, now: Millis) -> Option<Key> {
        let overdue = self.waiters().filter(|(_, waiter)| waiter.due <= now);
        overdue.min_by_key(|(_, waiter)| waiter.marked_at).map(|(session, _)| session.peer)
    }
}
