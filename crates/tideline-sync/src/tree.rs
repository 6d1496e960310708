//! The spanning tree along which live edits are pushed, and its repair.
//!
//! Each member tells its partners which *root* it has and how many hops away that is, and takes as its
//! *parent* the partner nearest to the lowest key. Parent and child push each other all that they gain,
//! so an edit crosses each link once, and in causal order. Other partners only make offers. An offer
//! that the tree does not make good in time is pulled, and a parent that relayed nothing meanwhile is left.
//! It is passed over only for a while, as is any slow partner. Otherwise an overload would leave no parents.
//!
//! Nobody checks what a partner says of its place. A lie can cost only the waits before such pulls.

use tideline_core::Key;

use crate::{Disk, Millis, Place, Replica, Tie, limits, session::Session};

impl<D: Disk> Replica<D> {
    /// Chooses a parent, and tells each member whatever that changes for them.
    pub(crate) fn review_tree(&mut self, now: Millis) {
        self.load.owes_tree_review = now < self.load.tree_rests_until;
        if self.load.owes_tree_review {
            return;
        }
        self.load.tree_rests_until = now + self.load.slack / limits::MOVES_A_SLACK;
        // A parent would push all that is already on its way.
        if !self.is_complete || self.bulk_source().is_some() {
            return;
        }
        let parent = self.best_parent(now);
        let (root, hops) = parent.map_or((self.owner(), 0), |(_, it)| (it.root, it.hops + 1));
        self.with_sessions(now, |sessions, local| {
            for session in sessions.values_mut() {
                let tie = match session.their_place().map(|place| place.tie) {
                    _ if parent.is_some_and(|(key, _)| key == session.peer) => Tie::Parent,
                    Some(Tie::Parent) => Tie::Child,
                    _ => Tie::None,
                };
                session.tell_place(local, Place { root, hops, tie });
            }
        });
    }

    /// When a review that has been put off is due.
    pub(crate) fn next_tree_review(&self) -> Option<Millis> {
        self.load.owes_tree_review.then_some(self.load.tree_rests_until)
    }

    /// Takes a partner's word on its place. One that is restless is taken to have none.
    pub(crate) fn handle_place(&mut self, peer: Key, place: Place, now: Millis) {
        let moves = &mut self.account(peer).moves;
        let is_steady = moves.empty_until(limits::MOVES, now).is_none();
        if is_steady {
            moves.spend(limits::MOVES, limits::MOVE, now);
        }
        self.with_session(peer, now, |session, _| session.on_place(is_steady.then_some(place)));
    }

    /// The tree has failed to bring something that has been on offer `since` then. If our parent has
    /// relayed nothing else either, it is gone or withholding, or has lost its own way to the root.
    /// Even if it has, others probably lack this too, and are offered it without waiting for their turns.
    pub(crate) fn blame_parent(&mut self, since: Millis, now: Millis) {
        let parent = self.sessions.values_mut().find(|session| session.is_parent());
        parent.into_iter().for_each(|parent| parent.fetch.doubt_if_silent(since, now));
        let by = now + self.load.slack * limits::BACKUP_SLACKS;
        self.sessions.values_mut().for_each(|session| session.hurry_news(by, now));
    }

    /// There is none if our own key is the lowest that is in reach.
    fn best_parent(&self, now: Millis) -> Option<(Key, Place)> {
        let placed = || self.sessions.values().filter_map(|it| Some((it, it.their_place()?)));
        let nearest = placed().map(|(session, _)| session.round_trip).min()?;
        let is_fit = |(session, place): &(&Session, Place)| {
            session.is_in_step()
                && place.root < self.owner()
                && place.hops < limits::TREE_DEPTH
                && place.tie != Tie::Parent
                && !session.fetch.is_doubted(now)
                && session.round_trip <= nearest + limits::PARENT_DETOUR + self.load.slack
        };
        let rank = |(session, place): &(&Session, Place)| {
            (place.root, place.hops, !session.is_parent(), session.round_trip)
        };
        placed().filter(is_fit).min_by_key(rank).map(|(session, place)| (session.peer, place))
    }
}
