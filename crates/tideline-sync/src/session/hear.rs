//! What each of the peer's messages does to a session.

use tideline_core::{
    Digest, Key,
    graph::{Cut, Graph, Name},
};

use super::Session;
use crate::{Decline, Message, Millis, Query, Tips, limits};

impl Session {
    /// If our own tips are owed, they go with `pull`.
    pub fn on_tips(&mut self, graph: &Graph, tips: Tips, pull: bool, now: Millis) {
        let is_new = tips.epoch > self.epoch.number;
        if is_new {
            self.enter(tips.epoch, tips.careful);
        } else if tips.epoch < self.epoch.number || self.epoch.has_their_tips {
            return;
        }
        self.is_welcome = Some(tips.names.is_some());
        self.epoch.has_their_tips = true;
        self.epoch.knowledge.is_complete = tips.names.is_some();
        self.epoch.they_look_elsewhere = !tips.pull;
        self.epoch.requested = if tips.pull { graph.whole() } else { Cut::default() };
        let we_owe_tips = is_new || self.rounds == 0;
        if let Some(Query { number, names }) = tips.names {
            let bits = self.epoch.knowledge.learn(
                graph,
                &names,
                if we_owe_tips { pull } else { self.epoch.we_pulled },
            );
            self.say(Message::Holds(number, bits));
        }
        if we_owe_tips {
            self.open_epoch(graph, pull, now);
        }
    }

    pub fn on_probe(&mut self, graph: &Graph, Query { number, names }: Query) {
        let bits = self.epoch.knowledge.learn_of_probes(graph, &names);
        self.say(Message::Holds(number, bits));
    }

    pub fn on_holds(&mut self, graph: &Graph, number: u32, bits: &[u8]) {
        self.epoch.knowledge.answered(graph, number, bits);
    }

    pub fn on_got(&mut self, graph: &Graph, names: &[Name]) {
        self.epoch.knowledge.learn(graph, names, false);
    }

    pub fn on_pull(&mut self, graph: &Graph, names: &[Name]) {
        for op in names.iter().filter_map(|name| graph.locate(name)) {
            self.epoch.requested.insert(graph, op);
        }
    }

    pub fn on_declined(&mut self, graph: &Graph, spare: Option<Key>, why: Decline, now: Millis) {
        self.declined_by_them = Some(why);
        match (spare, why) {
            _ if why.is_brief() => self.paused_until = Some(now + limits::RETRY_SOON),
            (None, _) => self.paused_until = Some(now + limits::RETRY_LATER),
            (Some(author), _)
                if self.unwanted.len() < limits::DECLINED_AUTHORS
                    && self.unwanted.insert(author) =>
            {
                self.restart(graph, false, now);
            }
            (Some(_), _) => {}
        }
    }

    /// Says whether this ends the present epoch's catch-up. It does not if the sender is to try
    /// again in a moment, and must not be told that all is stored.
    pub fn on_flushed(&mut self, epoch: u32) -> bool {
        let is_current = epoch == self.epoch.number
            && !self.epoch.they_flushed
            && !self.epoch.we_declined.is_some_and(Decline::is_brief);
        if is_current {
            self.epoch.they_flushed = true;
            self.pull_due = None;
            self.say(Message::Stored(epoch));
        }
        is_current
    }

    pub fn on_stored(&mut self, epoch: u32) {
        self.epoch.they_stored |= epoch == self.epoch.number;
    }

    pub fn on_digest(&mut self, digest: Digest, now: Millis) {
        self.their_digest = Some(digest);
        self.last_active = now;
    }

    /// A pack missed an ancestor. After one that we declined that is to be expected, and the sender
    /// will start again by itself.
    pub fn on_orphan(&mut self, graph: &Graph, epoch: u32, now: Millis) {
        if epoch == self.epoch.number && self.epoch.we_declined.is_none() {
            self.restart(graph, true, now);
        }
    }
}
