//! What to send next. A pack is made only when the link can take one, so a slow reader costs nothing.

use std::collections::BTreeSet;

use tideline_core::{
    Digest, Dossier, Key, Op, PackOptions,
    graph::{Cut, Graph},
};

use super::{Session, knowledge::Clarity};
use crate::{
    Access, Decline, Message, Millis, Notice, access::readable_by_former, limits, notice::fitting,
};

/// What a session needs of its replica in order to send.
pub(crate) struct Outgoing<'a> {
    pub dossier: &'a Dossier,
    pub essentials: &'a Cut,
    pub digest: Digest,
    pub is_complete: bool,
    /// Whether the peer's budget allows a pack now.
    pub may_serve: bool,
    /// How many sessions it has.
    pub partners: usize,
    pub now: Millis,
}

impl Session {
    /// The next message, with the number of operations in it.
    pub fn next_message(&mut self, replica: &Outgoing) -> Option<(Message, usize)> {
        let graph = replica.dossier.graph();
        if let Some(message) = self.outbox.pop_front() {
            return Some((message, 0));
        } else if !self.epoch.has_their_tips {
            return None;
        } else if let Some(notices) = self.notices(replica) {
            return Some((notices, 0));
        }
        self.settle_guess(graph);
        let owes = self.paused_until.is_none() && self.owes(replica);
        let pack = if owes && replica.may_serve { self.next_pack(replica) } else { None };
        let is_held_back = owes && !replica.may_serve;
        pack.or_else(|| {
            Some((self.paced_news(replica).or_else(|| self.flushed(replica, is_held_back))?, 0))
        })
    }

    /// Between a member and a former member, permission operations go first and on their own.
    fn notices(&mut self, replica: &Outgoing) -> Option<Message> {
        let (graph, knowledge) = (replica.dossier.graph(), &self.epoch.knowledge);
        let is_cordial = self.access == Access::Member && self.is_welcome == Some(true);
        if is_cordial || knowledge.is_waiting() || self.epoch.noticed == graph.ledger().len() {
            return None;
        }
        let from = std::mem::replace(&mut self.epoch.noticed, graph.ledger().len());
        // A notice is of no use without the permission operations in its past, essential or not.
        let ledger = graph.ledger();
        let mut wanted = BTreeSet::new();
        for (entry, op) in ledger.entries().rev().map(|entry| (entry, graph.op_of(entry))) {
            let is_news = entry.0 as usize >= from && replica.essentials.contains(graph, op);
            if knowledge.confirmed.contains(graph, op) {
                wanted.remove(&entry);
            } else if is_news || wanted.contains(&entry) {
                wanted.insert(entry);
                wanted.extend(ledger.get(entry).links().filter_map(|&id| ledger.find(id)));
            }
        }
        let mut notices =
            Vec::from_iter(wanted.into_iter().filter_map(|entry| Notice::of(graph, entry)));
        notices.truncate(fitting(&notices));
        (!notices.is_empty()).then_some(Message::Notices(notices))
    }

    fn owes(&self, replica: &Outgoing) -> bool {
        match (self.access, &self.epoch.readable) {
            (Access::Member, _) => !self.epoch.knowledge.covers(&self.epoch.requested),
            (Access::Former, Some(readable)) => !self.epoch.knowledge.covers(readable),
            (Access::Former, None) => !self.epoch.knowledge.covers(replica.essentials),
        }
    }

    fn next_pack(&mut self, replica: &Outgoing) -> Option<(Message, usize)> {
        let graph = replica.dossier.graph();
        if self.access == Access::Former && self.epoch.readable.is_none() {
            let held = &self.epoch.knowledge.confirmed;
            let readable = readable_by_former(replica.dossier, self.peer, held, replica.essentials);
            self.epoch.readable = Some(readable);
        }
        // Questions name operations, so a former member is asked only about what it may read.
        let (mut held, presumed) =
            match self.epoch.knowledge.clarity(graph, self.epoch.readable.as_ref()) {
                Clarity::Holds(held, presumed) => (held, presumed),
                Clarity::Waiting => return None,
                Clarity::Probe(ops) => {
                    self.rounds += 1;
                    return Some((Message::Probe(self.ask(graph, ops)), 0));
                }
            };
        let before = held.count(graph);
        let (bytes, spare) = match &self.epoch.readable {
            // What cannot be proven without later operations is withheld from a former member.
            Some(readable) => (graph.next_pack(&mut held, readable).ok()??, None),
            None => self.pack_for_member(graph, replica.essentials, &mut held)?,
        };
        self.epoch.knowledge.was_sent(graph, &held, &presumed);
        Some((Message::Pack { epoch: self.epoch.number, spare, bytes }, held.count(graph) - before))
    }

    /// What is needed goes first. Excluded work follows an author at a time, so that the receiver
    /// can decline one's flood and still take another's.
    fn pack_for_member(
        &self,
        graph: &Graph,
        essentials: &Cut,
        held: &mut Cut,
    ) -> Option<(Vec<u8>, Option<Key>)> {
        let requested = &self.epoch.requested;
        let mut needed = requested.clone();
        needed.intersect(essentials);
        let mut spare = None;
        let mut tips = ends_beyond(graph, &needed, held);
        if tips.is_empty() && self.unwanted.len() < limits::DECLINED_AUTHORS {
            tips = ends_beyond(graph, requested, held);
            spare = tips
                .iter()
                .map(|&tip| graph.author(tip))
                .find(|author| !self.unwanted.contains(author));
            tips.retain(|&tip| Some(graph.author(tip)) == spare);
        }
        let mut want = held.clone();
        if spare.is_none() && essentials.covers(&graph.whole()) && requested.covers(essentials) {
            want = graph.whole();
        } else {
            graph.add_provable_history(&mut want, tips);
        }
        // What a pack lacked may have been a signature that the peer was wrongly thought to have.
        let knowledge = &self.epoch.knowledge;
        let signed = (!knowledge.is_careful).then_some(&knowledge.signed);
        let options = PackOptions { signed, ..PackOptions::default() };
        // A provable history can always be packed. If not, the digests differ and say so.
        Some((graph.next_pack_with(held, &want, options).ok()??, spare))
    }

    /// The news, unless there has just been some. The end of a catch-up never waits.
    fn paced_news(&mut self, replica: &Outgoing) -> Option<Message> {
        let graph = replica.dossier.graph();
        if self.epoch.we_flushed && self.pace.is_hushed(replica.now) {
            if self.pace.news_due.is_none() && !self.epoch.announced.covers(&graph.whole()) {
                self.pace.defer_news();
            }
            return None;
        }
        let news = self.news(graph)?;
        self.pace.announced(replica.partners, replica.now);
        Some(news)
    }

    /// Tells a member what we have gained. For its sender that is the receipt, and for the others an
    /// offer, which they take up from whoever makes it first.
    pub(super) fn news(&mut self, graph: &Graph) -> Option<Message> {
        if self.access != Access::Member {
            return None;
        }
        let whole = graph.whole();
        let mut tips = ends_beyond(graph, &whole, &self.epoch.announced);
        tips.truncate(limits::NAMES);
        self.epoch.announced = whole;
        (!tips.is_empty())
            .then(|| Message::Got(tips.into_iter().map(|tip| graph.name(tip)).collect()))
    }

    fn flushed(&mut self, replica: &Outgoing, is_held_back: bool) -> Option<Message> {
        let is_paused = self.declined_by_them.is_some_and(Decline::is_brief);
        if self.epoch.we_flushed || self.epoch.knowledge.is_waiting() || is_held_back || is_paused {
            return None;
        }
        self.epoch.we_flushed = true;
        let is_member = self.access == Access::Member;
        if is_member {
            self.our_digest = Some(replica.digest);
            self.say(Message::Digest(replica.digest));
        }
        Some(Message::Flushed {
            epoch: self.epoch.number,
            in_full: is_member && replica.is_complete,
        })
    }
}

/// The last operation of `cut` on each branch where it has more than `other`.
fn ends_beyond(graph: &Graph, cut: &Cut, other: &Cut) -> Vec<Op> {
    cut.branches()
        .filter(|&id| cut.end(id) > other.end(id))
        .filter_map(|id| cut.last(graph, id))
        .collect()
}
