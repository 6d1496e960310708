//! What a session does when time passes: giving up on a pull, trying again, and comparing digests.

use tideline_core::{Digest, graph::Graph};

use super::Session;
use crate::{Access, Message, Millis, limits};

impl Session {
    /// When [`Session::tick`] next has something to do.
    pub fn next_tick(&self, essentials: Digest) -> Option<Millis> {
        let paced = [self.turn_ends(), self.pace.news_due];
        let timers = [self.paused_until, self.pull_due, self.digest_due(essentials)];
        timers.into_iter().chain(paced).flatten().min()
    }

    pub fn tick(&mut self, graph: &Graph, essentials: Digest, now: Millis) {
        self.pace.tick(now);
        if self.pull_due.take_if(|due| *due <= now).is_some() {
            self.is_slow = true;
        }
        if self.paused_until.take_if(|until| *until <= now).is_some() {
            self.declined_by_them = None;
            self.restart(graph, false, now);
        }
        if self.digest_due(essentials).is_some_and(|due| due <= now) {
            if self.our_digest.replace(essentials) == Some(essentials) {
                self.repair_backoff = (2 * self.repair_backoff).min(limits::REPAIR_BACKOFF);
                self.restart(graph, true, now);
            } else {
                self.last_active = now;
                self.say(Message::Digest(essentials));
            }
        }
    }

    /// When to send our digest; or, if theirs differs from the one sent, to compare tips again.
    fn digest_due(&self, essentials: Digest) -> Option<Millis> {
        if !self.is_caught_up() || self.access != Access::Member || self.is_welcome != Some(true) {
            None
        } else if self.our_digest != Some(essentials) {
            Some(self.last_active + limits::STILLNESS)
        } else {
            let differs = self.their_digest.is_some_and(|theirs| theirs != essentials);
            differs.then_some(
                self.last_active + limits::STILLNESS + self.repair_backoff + 2 * self.round_trip,
            )
        }
    }
}
