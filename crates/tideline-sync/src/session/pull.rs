//! Asking a peer for what it holds, and whether others may count on its answer.

use tideline_core::graph::{Graph, Name};

use super::{Opening, Session};
use crate::{Access, Message, Millis, limits};

impl Session {
    /// What they hold, we lack, and we have not asked them for.
    pub fn on_offer(&self) -> impl Iterator<Item = &Name> {
        self.epoch
            .knowledge
            .unknown
            .iter()
            .filter(|(_, is_asked)| !**is_asked)
            .map(|(name, _)| name)
    }

    pub fn pull(&mut self, graph: &Graph, names: Vec<Name>, now: Millis) {
        // They must first hear what we hold, or they would send that too.
        let news = self.epoch.has_their_tips.then(|| self.news(graph)).flatten();
        self.say_all(news);
        self.pace.pulled(now);
        for &name in &names {
            self.epoch.knowledge.unknown.insert(name, true);
        }
        self.pull_due.get_or_insert(now + limits::PULL_PATIENCE + 2 * self.round_trip);
        self.rounds += 1;
        self.say(Message::Pull(names));
    }

    /// Whether others may leave it to this session to fetch `name`.
    pub fn is_fetching(&self, name: &Name) -> bool {
        self.is_dependable() && self.epoch.knowledge.unknown.get(name) == Some(&true)
    }

    /// Whether an answer to a pull is due from them, and they have not let one fall due.
    pub fn is_dependable(&self) -> bool {
        self.pull_due.is_some() && !self.is_slow
    }

    pub fn is_catching_up(&self) -> bool {
        self.is_dependable() && self.epoch.we_pulled && !self.epoch.they_flushed
    }

    /// Whether we chose this peer and asked it for everything, which has yet to come.
    pub fn may_bring_all(&self) -> bool {
        self.opening == Opening::Chosen && self.is_catching_up()
    }

    /// Whether we asked for everything in this epoch, and took all that came.
    pub fn has_brought_all(&self) -> bool {
        self.epoch.we_pulled && self.epoch.we_declined.is_none()
    }

    pub fn has_brought_us_up_to_date(&self) -> bool {
        self.epoch.they_flushed && self.has_brought_all()
    }

    /// Whether this is a member whom we have not asked for everything.
    pub fn is_in_reserve(&self) -> bool {
        self.access == Access::Member && self.epoch.has_their_tips && !self.epoch.we_pulled
    }

    /// Whether a pull from `other` is ahead of this one's. Nobody who answers promptly waits for
    /// someone who does not.
    pub fn must_wait_for(&self, other: &Self) -> bool {
        other.turn_ends().is_some() && (self.is_slow || !other.is_slow)
    }

    /// Of those that have something on offer, the lowest is pulled from.
    pub fn place_in_line(&self) -> Millis {
        self.pace.pulled_at + limits::DISTANCE_PENALTY * self.round_trip
    }

    pub(super) fn turn_ends(&self) -> Option<Millis> {
        self.pull_due.and(self.pace.turn_ends)
    }
}
