//! The spanning tree along which live edits are pushed, and its repair.
//!
//! Each member tells its partners which *root* it has and how many hops away that is, and takes as its
//! *parent* the partner nearest to the lowest key. Parent and child push each other all that they gain,
//! so an edit crosses each link once, and in causal order. Other partners only make offers. An offer
//! that the tree does not make good in time is pulled, and a parent that relayed nothing meanwhile is left.
//! It is passed over only for a while, as is any slow partner. Otherwise an overload would leave no parents.
//! A partner who lags is not taken as a parent, so withholders need not be tried one by one.
//!
//! A member who is [behind](Replica::set_behind) with its work would hold up all who are beyond it. So the way with
//! the fewest such *laggards* is taken, however much longer. That leaves each a leaf, and a leaf who is behind *rests*: it is
//! pushed one pack in place of several. A root who is behind owns up to that to all its partners but one, its *deputy*.
//!
//! Each move costs copies, and can set off others. Worse, a partner who seems to have a better way may be a descendant
//! who has yet to hear of ours, and taking it cuts off a ring. So such a move, and on an overloaded machine any
//! that is not forced, is made only once it has seemed better for a while.
//!
//! Nobody checks what a partner says of its place. A lie can cost only the waits before such pulls.

use std::collections::BTreeMap;

use tideline_core::Key;

use crate::{Disk, Millis, Place, Replica, Tie, limits, session::Session};

/// Where a member has put itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Spot {
    parent: Option<Key>,
    root: Key,
    hops: u8,
    /// Those between it and the root.
    laggards: u8,
}

/// What a replica remembers of the tree, besides what its sessions do.
#[derive(Debug, Default)]
pub(crate) struct Tree {
    spot: Option<Spot>,
    deputy: Option<Key>,
    /// We do not move again before then. Each move can make every partner move, and when a root has
    /// gone, all who moved at once would take dozens of moves to find that out.
    rests_until: Millis,
    /// When a few quick moves may be made again.
    rested_at: Millis,
    is_review_owed: bool,
    /// Since when some parent has seemed better than the one that can be taken at once, and when to take it.
    temptation: Option<(Millis, Millis)>,
    /// The latest place of each partner who is restless, and when that is to be believed.
    unheeded: BTreeMap<Key, (Place, Millis)>,
}

impl Tree {
    /// Moves to `best`, unless the last move was too recent, and says where we are.
    fn move_to(&mut self, best: Spot, slack: Millis, now: Millis) -> Spot {
        match self.spot {
            Some(spot) if spot == best => {}
            Some(spot) if now < self.rests_until => {
                self.is_review_owed = true;
                return spot;
            }
            Some(_) => {
                self.rested_at = self.rested_at.max(now) + limits::MOVE_REST;
                let burst = limits::QUICK_MOVES * limits::MOVE_REST;
                let rested = self.rested_at.saturating_sub(burst);
                self.rests_until = rested.max(now + slack / limits::MOVES_A_SLACK);
            }
            None => {}
        }
        *self.spot.insert(best)
    }

    pub fn parent(&self) -> Option<Key> {
        self.spot?.parent
    }

    /// A partner's session has ended, or has been replaced.
    pub fn forget(&mut self, peer: Key) {
        self.unheeded.remove(&peer);
    }
}

impl<D: Disk> Replica<D> {
    /// Chooses a parent, and tells each member whatever that changes for them.
    pub(crate) fn review_tree(&mut self, now: Millis) {
        self.tree.is_review_owed = false;
        // A parent would push all that is already on its way.
        if !self.is_complete || self.bulk_source().is_some() {
            return;
        }
        self.heed_places(now);
        let best = match self.next_parent(now) {
            Some((key, Place { root, hops, laggards, .. })) => {
                Spot { parent: Some(key), root, hops: hops + 1, laggards }
            }
            None => Spot { parent: None, root: self.owner(), hops: 0, laggards: 0 },
        };
        let Spot { parent, root, hops, laggards } = self.tree.move_to(best, self.load.slack, now);
        let is_behind = self.load.is_behind;
        self.tree.deputy = (is_behind && parent.is_none()).then(|| self.best_deputy(now)).flatten();
        let is_child = |it: &&Session| it.their_place().is_some_and(|it| it.tie == Tie::Parent);
        let links = self.sessions.values().filter(is_child).count() + usize::from(parent.is_some());
        let deputy = self.tree.deputy;
        self.with_sessions(now, |sessions, local| {
            for session in sessions.values_mut() {
                let tie = match session.their_place().map(|place| place.tie) {
                    _ if parent == Some(session.peer) => Tie::Parent,
                    Some(Tie::Parent) => Tie::Child,
                    _ => Tie::None,
                };
                let is_laggard = is_behind && deputy != Some(session.peer);
                let laggards = laggards.saturating_add(is_laggard.into());
                let rests = is_behind && (tie == Tie::None || links == 1);
                session.tell_place(local, Place { root, hops, tie, laggards, rests });
            }
        });
    }

    /// When a review that has been put off is due.
    pub(crate) fn next_tree_review(&self, now: Millis) -> Option<Millis> {
        let restless = self.tree.unheeded.values().map(|&(_, due)| due).filter(|&due| due > now);
        let owed = self.tree.is_review_owed.then_some(self.tree.rests_until);
        let tempted = self.tree.temptation.map(|(_, due)| due).filter(|&due| due > now);
        restless.chain(owed).chain(tempted).min()
    }

    /// Takes a partner's word on its place. One that is restless is taken to have none, for a while.
    pub(crate) fn handle_place(&mut self, peer: Key, place: Place, now: Millis) {
        let moves = &mut self.account(peer).moves;
        let restless_until = moves.empty_until(limits::MOVES, now);
        match restless_until {
            Some(until) => _ = self.tree.unheeded.insert(peer, (place, until)),
            None => {
                moves.spend(limits::MOVES, limits::MOVE, now);
                self.tree.unheeded.remove(&peer);
            }
        }
        let place = restless_until.is_none().then_some(place);
        self.with_session(peer, now, |session, _| session.on_place(place));
    }

    /// Takes the last word of those who were restless. They may never say another.
    fn heed_places(&mut self, now: Millis) {
        let due = self.tree.unheeded.extract_if(.., |_, (_, due)| *due <= now);
        for (peer, (place, _)) in Vec::from_iter(due) {
            self.handle_place(peer, place, now);
        }
    }

    /// Says that a peer's machine has stopped acknowledging. Until a frame comes from it, it is no parent,
    /// and nobody waits for it. That is quicker than any offer, and unlike those it is not late on a busy machine.
    pub fn handle_silence(&mut self, peer: Key, now: Millis) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.fetch.is_silent = true;
            self.pull_news(now);
        }
    }

    /// An overloaded machine gives the tree seconds to bring what is on offer, which is for a parent who is late.
    /// One who has gone need not be waited for, but a child that only listens would not notice.
    pub(crate) fn sound_parent(&mut self, now: Millis) {
        if self.load.slack > 0
            && self.sessions.values().any(|it| it.fetch.is_left_to_tree())
            && let Some(parent) = self.tree.parent().and_then(|it| self.sessions.get_mut(&it))
        {
            parent.sound(now);
        }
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

    /// Says whether the host is behind with this dossier's work, and should be spared what others can do.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.load.is_behind = is_behind;
    }

    /// A partner who keeps up, and if possible the same as before, since a new one moves the whole tree.
    fn best_deputy(&self, now: Millis) -> Option<Key> {
        let is_fit = |it: &&Session| {
            it.is_in_step()
                && !it.fetch.is_doubted(now)
                && it.their_place().is_some_and(|it| it.root == self.owner() && !it.rests)
        };
        let fit = self.sessions.values().filter(is_fit).map(|it| it.peer);
        fit.max_by_key(|&key| Some(key) == self.tree.deputy)
    }

    /// There is none if our own key is the lowest that is in reach.
    fn next_parent(&mut self, now: Millis) -> Option<(Key, Place)> {
        let since = self.tree.temptation.take().map_or(now, |(since, _)| since);
        let [best, safe] = self.best_and_safe_parents(now)?;
        let slack = match best.1.laggards < safe.1.laggards && !self.load.is_behind {
            true => self.load.slack / limits::ESCAPES_A_SLACK,
            false => self.load.slack * limits::TEMPTATION_SLACKS,
        };
        let due = (since + limits::TEMPTATION + slack).max(self.tree.rests_until);
        if best == safe || due <= now {
            return Some(best);
        }
        self.tree.temptation = Some((since, due));
        Some(safe)
    }

    /// The best parent, and the best that need not be thought over.
    fn best_and_safe_parents(&self, now: Millis) -> Option<[(Key, Place); 2]> {
        let placed = || self.sessions.values().filter_map(|it| Some((it, it.their_place()?)));
        let nearest = placed().map(|(session, _)| session.round_trip).min()?;
        let local = self.local(now);
        let is_fit = |(session, place): &(&Session, Place)| {
            session.is_in_step()
                && place.root < self.owner()
                && place.hops < limits::TREE_DEPTH
                && place.tie != Tie::Parent
                && !session.fetch.is_doubted(now)
                && !session.lags(local)
                && session.round_trip <= nearest + limits::PARENT_DETOUR + self.load.slack
        };
        let rank = |(session, place): &(&Session, Place)| {
            (place.root, place.laggards, place.hops, !session.is_parent(), session.round_trip)
        };
        let fit = Vec::from_iter(placed().filter(is_fit));
        let hops = self.tree.spot.map_or(u8::MAX, |it| it.hops);
        let caution = |it @ (session, place): &(&Session, Place)| {
            let stays = session.is_parent() && place.hops < hops && self.load.slack > 0;
            let may_descend_from_us = place.hops > hops && !session.is_parent();
            (place.root, !stays, may_descend_from_us, rank(it))
        };
        let (best, safe) =
            (fit.iter().copied().min_by_key(rank)?, fit.iter().copied().min_by_key(caution)?);
        Some([best, safe].map(|(session, place)| (session.peer, place)))
    }
}
